# A pair's only live member resolves a true page when it restarts on a damaged log

**Open.** Found by a tester of the fixes after 632c4af9, which has it too.

**How it showed.** A sum over a day was 106 against a limit of 100, and had paged. The standby had just died. The active member was killed, one byte of its log was spoiled, and it restarted 2 to 5 s later.
The webhook was told that the page had resolved, at a sum of 11, while the status was `lost_input`. That came in 11 of 27 runs of 39afdbb8 and 3 of 16 of 632c4af9, on a crowded machine.
It never came with a stop of 13 s, with no damage, or at a site that is no pair.

**Cause.** It has not been traced. The restarted member's first sums may replace its last word before the site has been missed, so look at `LastWords::filled`.

There has been no attempt at a fix, and there is no test.
