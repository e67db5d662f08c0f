# A key that finds room stays UNCERTAIN for longer than the guarantees allow

**Open.**

**How it shows.** The plan `key-that-found-room-waits-out-its-for`. `max_groups` is raised, and a key that had been turned away is across at the next whole round. It is UNCERTAIN until its `for` is over, which is
later than the end that [guarantees.md](../docs/guarantees.md) gives to the doubt after a flood.

**Cause.** The leader does not know for how long the key has been across, so it may neither fire nor be SAFE. The site has refilled its window from the log, but keeps no past ticks of that key to answer from.

**What was weighed.** Serving it as SAFE and pending would pass the plan, and could hide a customer that has been failing all along. The mend is for a site to rebuild its past ticks when it fills a window. That was not built.

**What no fix can reach.** The log goes back 10 minutes, so the past of a longer `for` is nowhere, and the key can be neither SAFE nor FIRING. For a shorter one the site would need a table for each past tick, replayed from the log.
