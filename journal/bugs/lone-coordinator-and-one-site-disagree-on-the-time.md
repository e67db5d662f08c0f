# A lone coordinator that restarts, and hears only one site, cannot tell whose clock is wrong

**A stated bias.** Found by a sweep of the simulator at 408d672c, with seeds 9910308068 and 9910302023 of `--clocks`. It was not shown on real processes.

Both take a lone coordinator that restarts, a site that has just rebooted, one wrong clock between the two, and every other site out of reach. Both end once a second site is heard.

| The wrong clock | How it shows | Cause |
|---|---|---|
| The coordinator's is hours behind | No status is served, where UNCERTAIN is owed, so a stream's last event stays SAFE. Seed 9910302134 looks the same | The store rules out the coordinator's clock. The site's is only a guess that nothing bounds, so it is not taken either |
| The site's is 12 s ahead | A partial finding is stored for a tick that is still to come, and a later one has an earlier cut, and can page falsely. It did at `b222729a` too, whose checker let that pass | The coordinator [borrows a site's time](one-fast-coordinator-sets-a-rebooted-fleet.md) if that is up to a minute ahead, since the site may have sealed those ticks |

**What was weighed.** No code was tried. Going by the site in the first case would let one site with a wrong or false clock name the terms, for good.
Not going by it in the second would leave it missing whenever it is the coordinator's clock that is a little slow.

**Tests.** The plans `lone-coordinator-on-a-slow-clock-hears-one-site` and `lone-coordinator-borrows-a-fast-sites-time` are expected to fail.
