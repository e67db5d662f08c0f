# Epochs went backward when everything had forgotten the term, and a clock was behind

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** In a fleet of one site, both the site and the store lost their disks, and the coordinator started with a clock that was 20 days behind. It named its term after that clock.

**The cause.** Two nodes have no majority, so the coordinator's time stands. The site's right clock had been heard, and was ignored.

**The fix.** Nothing can tell which clock is right, and the coordinator's still stands. But on a store with no marks its term is now above the site's clock too, by up to a year.

**The test.** The plan `epoch-goes-back-on-a-slow-clock`.

**The cost.** If it is the site's clock that is wrong at such a start, terms are ahead of the time from then on.
