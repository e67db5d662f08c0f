# A coordinator that slept through a restore acknowledged an edit that it did not make

**Fixed.** Found by a tester of the operator's tools, with the scene `paused_versions`.

**How it showed.** One coordinator was paused while the others were stopped and etcd was restored. It went on listing the lost edits. Once it led, it answered the repeat of one with 200, by its `Idempotency-Key`, and changed nothing.

**Cause.** Its copy followed the restored rules, and kept its list of edits beside them.

**Fix.** A record with an earlier version of the rules, the fleet or the tables drops the edits that made later ones.

**Test.** `a_coordinator_that_sleeps_through_the_loss_of_the_store_forgets_the_edits_that_went_with_it`.

**Cost.** None. Its history still has the changes of status that the store has lost, which did happen.
