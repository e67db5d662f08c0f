# The page of a total can resolve while one of its culprits is dark

**Open.** It is a wrong page: it resolves during its incident, and pages again.

**How it shows.** Three sites begin to fail one after another, and `rate(failed)` is across only with all of them. The first dies together with the leader, and the next leader resolves the page.

**The cause.** No site is across by itself, and one that was failing already has no part of the last move. Since `f3bbda01` it is blamed for its rise over ten minutes.
But only a leader that had heard two windows of its calm knows of that rise. So a takeover in between still hides it, as should a failure that is older.

**A relative.** A keyed total was held for one of its two culprits, which then restarted together with the leader. The page resolved on a cut from about 40 ms after that start, and paged anew 0.15 s later.
By reading, `awaits_first_records` waits only for a window that is empty or across by itself, and a total's first batch is neither. It was seen once, and no test reproduces it.

**The test** is `checks/stories.py --story culprit_from_before_a_takeover_dies_with_the_next_leader`, which is expected to fail.
