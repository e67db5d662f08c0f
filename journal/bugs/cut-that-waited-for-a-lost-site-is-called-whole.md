# The cut that waited for a lost site is called whole

**Fixed.** Found by the test `a_cut_that_lacks_a_site_is_called_partial`, which failed in a full run at e4fbe71c.

**How it showed.** Just after a site went missing, `/exact` could give a cut that lacked it with `"partial": false`. The test's steps showed that in 4 of 48 runs. The rule's status was right.

**Cause.** The API went by the status in force at a cut's tick. A cut that waits out a site's lease has a tick from before the rule became UNCERTAIN, and no change names it.

**Fix.** The leader says with each value whether its cut is partial. Standbys and saved charts keep that, and the guess from the history is gone.

**Tests.** That one, as it was before 93567dac, and `a_standby_learns_which_cuts_are_partial`.

**Cost.** About a byte in each heartbeat for each rule whose cut is partial. Cuts that a leader of ff81bee6 took are not marked.

**What failed.** 93567dac made the test allow this failure. A review found that allowance too wide, since it also passed no cut at all, or one from before the loss. It is gone.
