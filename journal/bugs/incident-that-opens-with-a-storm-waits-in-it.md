# An incident that opens with a storm waits in its backlog

**Open.** Found by the outside review of ff81bee6, by reading.

**How it shows.** A plain webhook gets one page at a time. If it takes five a second, the last of 1,000 groups that cross together is paged after 200 s. Alertmanager and `--batch-webhook` are not affected.

**Cause.** A lane has one request open unless it is retrying, and its retries and its progress rest on that.

**What was weighed.** No code was changed. Open requests must share one epoch, since the receiver may take them in any order and drops a lower one. Sending groups side by side needs that, and lanes that track several first tries. It helps only a receiver that works in parallel.
Pacing Alertmanager's updates by default was also asked for, but it would give up the promise that Alertmanager gets each change at once.

**Test.** `the_groups_of_a_storm_are_paged_side_by_side` is expected to fail.
