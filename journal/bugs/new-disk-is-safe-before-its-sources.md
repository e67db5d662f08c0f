# A site on a new disk was SAFE for a second without its dead source

A lead of the outside review of a8ed07c0, which a tester repeated.

**How it showed.** The site started on an empty directory while the coordinator was down for over a window. The rule was then SAFE until the site had been given its list of sources.

**The cause.** Only `lost_input` kept a new disk from being SAFE meanwhile, and that had left the window.

**The fix.** A new disk that has met no leader within half of the shortest window waits for the list, as one that has lost it does. To have every new site wait would slow each new fleet's first status.

**The test** is `a_new_disk_that_meets_its_leader_only_after_a_window_waits_for_the_list`.
