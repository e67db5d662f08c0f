# One false report keeps a site missing after it has been mended

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** `liar_locks_out_its_successor`: a site said once that its process starts in a thousand years. After it was restarted as an honest
process, it stayed missing until the leader changed.

**Cause.** `Identity::admit` noted the start of the believed process before the report was refused for its date. Every later process then looked like
the predecessor of that one, and was ignored.

**Fix.** A start that has not come yet is never noted. The same already held for the last tick that a process ran at.

**Test.** `a_start_in_the_future_does_not_lock_out_the_next_process`, in `sites/tests.rs`. It fails without the fix. The fix costs nothing.
