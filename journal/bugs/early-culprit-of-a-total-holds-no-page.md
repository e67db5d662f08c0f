# The page of a total can resolve while one of its culprits is dark

**Fixed.** The stories on real processes found it.

**How it showed.** Three sites began to fail one after another, and `rate(failed)` was across only with all of them. The first died together with the leader, and the next leader resolved the page.

**Cause.** No site is across by itself, and one that was failing already has no part of the last move. So it had no blame, and the next leader had no sums of it.

**Fix.** [The store keeps every rule's last sums](takeover-during-a-site-restart-pages-falsely.md), and a site with none holds the page. The story had not been run since that change, and passes.

**A relative.** A keyed total resolved on a cut from 40 ms after its holder had restarted together with the leader. That was seen once. By reading, [a restart now turns no alert](site-restart-pages-before-its-shipper-catches-up.md) that the stored sums would not.

**Test.** `checks/stories.py --story culprit_from_before_a_takeover_dies_with_the_next_leader`.
