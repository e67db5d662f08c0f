# The test bed stops a pair's member just as its last batch is due

**Fixed.** Found by running the tests on real processes on starved cores.

**How it showed.** `the_hosts_records_merge_into_one_verdict_though_one_host_is_killed` failed after 163 s, since a host could not deliver a batch to a pair's second member.

**Cause.** By reading: the load and the nodes both ended 5 s after the story. A host with only that member had no load to wait for, so the last batch had a tick to reach it.

**Fix.** The nodes outlast the load by 5 s more. That test is unchanged, and has passed since. No test forces the race.

**Cost.** A run of the test bed is 5 s longer.
