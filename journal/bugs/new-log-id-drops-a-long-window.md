# A new log id dropped a long window

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** After `accept-loss`, a member that lacked nothing threw away its checkpoint, and with it a day's sums and keys. A tester found the same at a handover within a minute of any new id. A lone site that died within seconds of a new id would have done so too.

**The cause.** A checkpoint was used only under the id that it was written under.

**The fix.** The state lists the log's last four ids, and the checkpoint and the shippers' file hold under any of them.

**The test.** `an_accepted_loss_gives_up_nothing_that_the_checkpoint_has`, and `releases::pair` on real processes.
