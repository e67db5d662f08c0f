# After one restart of Alertmanager, each takeover sent the same resolutions again

**Fixed.** It came with [the fix for a swallowed resolution](alertmanager-restart-swallows-next-page.md). `010f926` repeats no resolution after a restart.

Found by a tester of the clients and connectors, with a real Alertmanager.

**How it showed.** An incident ended, Alertmanager restarted, and the leader sent the resolution once more, as it should. Then each of three takeovers sent it again, and each of those could notify on-call.

**The cause.** A new leader repeats the resolutions from before Alertmanager's start. Nothing told it that the last leader had done so.

**The fix.** Once Alertmanager has taken all of the repeated resolutions, the leader saves a note with Alertmanager's start and the epoch from which it trusted its own resolutions.
A new leader repeats nothing if that note has the same start, and it trusts no earlier resolution. If the note is absent, or is not read within 250 ms, it repeats them as before, since a lost resolution can swallow the next page.

**What it cost.** The store has one more small note for each Alertmanager that has restarted, which earlier releases ignore. Each term reads it once, beside the pages and not before them.
A leader that is lost between the repeat and the note still causes one more repeat.

**The tests.** `a_new_leader_does_not_repeat_the_resolutions_that_the_last_has_repeated` fails without the fix. `a_new_leader_repeats_the_resolutions_that_the_last_had_no_time_to` guards the other side. In both, a second incident still pages.
