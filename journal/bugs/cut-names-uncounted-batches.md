# A key's cut named batches that its value left out

**Fixed.**

Found by [the outside check](../independent-check.md), as its finding AA, and then taken up by the outside review of `010f926`.

**How it showed.** A site with a full table turned a key's records away. The key's partial finding named that site's batches all the same, and was untrue over them (`cut_names_uncounted_batches`).

**The cause.** All keys of a round shared its cut.

**The fix.** The prover lists every site that may lack a key, and the key's cut leaves those out. The exception has gone from guarantees.md.

**The test.** The story `a_keys_cut_leaves_out_a_site_that_had_no_room_for_it`, which fails without the fix.

**What it cost.** A stored cut for each set of such sites, in place of one for the round.
