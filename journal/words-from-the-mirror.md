# A new leader takes last words from its mirror

## The problem

A new leader had only the store's words. Those are up to 10 s old, and there is room for 10,000 rows. That made two opposite errors when a site was lost together with the leader:

- With no stored word, the site explained [any crossing at the takeover](bugs/paused-site-hides-a-crossing-at-a-takeover.md).
- With an old one, the leader reasoned that a site which had lent nothing had no part in the proof. But floors are lent as they are needed, so [a calm customer paged](bugs/site-lost-with-the-leader-pages-a-calm-value.md).

## The options

| Option | Result |
|---|---|
| Count a stored floor or omission as no word | By itself it swaps the false page for a late one. Kept for a leader with no mirror. An omission still counts under a rule whose sites give all their keys |
| Take every site's word from the mirror as the term begins | That costs sites times keys at each takeover. Not built |
| Take a site's word from the mirror when that site is missed or restarts | Chosen |
| Add each site's tick, log and gaps to the mirror's messages | Not needed. The stream's codec has the last frame's tick and gaps, and the store has the log. So the wire is unchanged |

A plain rule has no mirror. Its leader now stores the sites' sums at once when a cut is calm, and would be across with some site's stored sums in place of its new ones. Storing at every cut would write once a second for each rule that pushes.

## What failed

The first version let the mirror's word replace the stored one. `still_data leader 5`, a reproduction on real processes, then opened and replaced pages of rules with a long `for`, in two runs of three. By reading, there were three causes. Mending the first did not end it, and it passed three runs of three with all mended:

- The stored word had sums of keys for which the mirror had only floors. It now adds those, as an older word does under a leader that lasts.
- A mirror that began from a snapshot has not seen the sums that came before a firing floor, and I took them for zeros.
- A mirror's totals include sites that left earlier, which looked like a halving of the others.

## What is left

A standby does not know that its mirror is far behind, unless the store has a newer word of the same site. Such a mirror can give the false page that the store's word did.

A site that was away before the takeover gets its word from the mirror too, at the cost of one pass through its own statements. That was not timed with hundreds of such sites.

## The stored format

The last sums have one more kind of entry, `Doubts`. It lists the sites whose word came from the store, and those whose log has never covered the window. It is written last, so that 0.3.0 reads all the others before it stops. What 0.3.0 wrote has no such entry, and reads as it did.
