# A `scrape` that keeps dying before its second reading leaves its rules SAFE

**Fixed.** A first reading covers nothing, and `--state` keeps the last one: `a_restart_is_a_hole_without_a_state_and_loses_and_doubles_nothing_with_one`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors, with the script `crash-looping-scrape-is-safe`.

**How it shows.** `scrape --every 5s` is killed 3 s after each start, and started again a second later. After 1,500 errors against a limit of 100, the rule is SAFE.

**Cause.** A first reading counts nothing, but says that the source is up. Each start leaves a gap that has ended, which holds pages but lets a rule be SAFE.

**What was weighed.** Nothing was built. A start could leave the source's patience running from its last batch with input. But every restart by SIGTERM would then need a state of its own, between stopping and up, in the site's saved list.

**Test.** `a_source_that_only_ever_starts_is_down` is expected to fail.
