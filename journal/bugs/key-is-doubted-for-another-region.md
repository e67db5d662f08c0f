# A key was UNCERTAIN in one region because another region did not watch it

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** A rule by customer and region had had a flood in one region, whose old keys were still watched. Another region lost input, or had no room for one of those keys.
The key was then served as UNCERTAIN in both, with the other region's reason, for as long as a window (seeds 880004693, 890000051 and 900006034).

**The cause.** The leader's view had one list of unwatched keys for all of a rule's regions. A region that cannot say which keys it watches made that list "any key".

**The fix.** A flooded region whose list is shorter than the rule's gets its own in the view. Replicas answer from that one, and a new leader goes on from it.

**The test.** The plans `key-is-doubted-for-another-region`, `flooded-region-is-doubted-for-anothers-lost-input` and `900006034`. All fail without the fix.

**What it cost.** A new field in wire version 6, which is empty unless a rule is in doubt in several regions. A view has at most 64 lists, since a link remembers no more. Further regions go by their rule's list, as before.

**How it was attacked.** A reviewer followed the lists through takeovers, changes of labels and links of wire version 5, where a region falls back on its rule's list. Their [share of a view](regions-lists-crowd-out-a-flood.md) was wrong, and is mended.
