# A lone coordinator's fast clock ends a maintenance for a moment

**Open.** The simulator found it at e110ca23, with seed 73 of `--clocks`.

**How it shows.** A lone coordinator reboots 97 days ahead, and leads by that time. It calls a site on maintenance missing until it hears a site, so a status is 0.7 s late.

It has not been seen on real processes. [The fix for two other seeds](one-fast-coordinator-sets-a-rebooted-fleet.md) does not claim it. The plan `presumed-time-ends-maintenance` is expected to fail, and does under 1 of its 12 timings.
