# A restart on a full disk resolves pages

**Fixed.**

Found by a person or a test that was not recorded.

**How it showed.** A site's disk was full, so its rules were UNCERTAIN with `input_blocked` and their pages stayed open. The site was killed and started on the same disk. The rules were SAFE for a lease, and three pages resolved, although it had taken no batch.

**Cause.** The site kept its refusals only in memory, so a new process needed a lease of its own to count as blocked.

**Fix.** The state file, whose saves need no free space, says for how long the site has been refusing every batch. A new process goes on from there, until it takes a batch or has refused none for a lease.
If its disk is still full, it counts as refusing without waiting for a shipper to try.

**Tests.** `input_stays_blocked_through_a_restart_until_a_batch_is_taken` and `a_restarted_site_that_refuses_nothing_is_blocked_for_only_a_lease`.

**Cost.** A blocked site that is mended and restarted stays UNCERTAIN and not ready until its first batch, or for a lease. The state has one more field, which older releases ignore. A disk that hangs can save nothing, and there a restart still forgets.

**Attacked.** By reading, for ways to stay blocked wrongly. A saved refusal that is out of date lasts a lease at most, and a batch in the log after the save cancels it. The fault for a full disk is set only while under 1 MiB is free,
and ends with the first batch or as soon as there is room. Only a site that restarts more often than once a lease, and takes no batch, stays blocked for longer.
