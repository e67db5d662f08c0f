# A restore forgot the retired sites

**Fixed.**

**Found by** a tester of the operator's tools, with `restore_forgets_retired_sites`.

**How it showed.** After a lost store had been mended, `sites add` gave a retired site no labels, so its region's rule was SAFE over its failure. With `--admit-sites` it joined by itself.

**Cause.** The saved list had only the members.

**Fix.** `GET /v1/sites` lists the retired sites with their labels and accepted losses, and a restore puts them back.

**Test.** `a_restore_is_one_edit_although_a_site_left_with_other_labels`.

**Cost.** That answer grows with the names that have been retired.

**Considered.** Having editions cover retired sites. No status rests on them, and a store could then no longer be mended by hand.
