# Keys that fit into a query do not fit with their past ticks

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** The plans `900017372`, `past-ticks-overfill-a-query` and `past-ticks-overfill-a-query-after-an-edit`. After a takeover or an edit, a rule with `for` asks for each open key at up to eight ticks. The
keys are fewer than the leader has room for, but their rows are not. One is given up, and is UNCERTAIN with `too_many_groups` until the next query, for under a second in these plans.

**Cause.** A query's bound counts rows, and a key whose deadline comes while it waits for the next query is given up.

**What was weighed.** The bound could count keys, with the past ticks held packed. But it also bounds the work of one step: at 800 sites the leader would add up eight times as many sums at once, and could
lose its term over it. Adding up each answer as it comes would mend that, but a site that goes missing during a query must then be taken out again. Neither was built.

**Fix.** If the keys fit and their past ticks do not, the least urgent keys that have no wait are asked for at the latest tick alone. One that is still on its side is settled by that, as a pushed key is.
One that has changed sides stays open, and the next query asks for its past.

**Cost.** Such a key takes one more round trip, and its status is served no longer than before. If more keys wait or change sides than a query holds with their past, the rest still take turns.

**Tests.** The three plans.

**Review.** Takeovers were tried with 6 to 20 open keys and room for 20 rows, with and without the fix. It never added a doubt, though a storm can take two more queries. Keys that stay on their side were never in doubt.
Those that cross [can still be](storm-at-a-takeover-overfills-a-query.md).
