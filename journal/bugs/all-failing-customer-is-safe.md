# A customer's page resolved when the last of its requests began to fail

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A group that fired on `ratio(errors, successes)` turned SAFE once it had no successes (`all_failing_customer_is_safe`).

**The cause.** A group with no value counted as back, whatever the reason.

**The fix.** A group that has paged goes on firing, with no value, while it has `min_records` and its statistic is undefined. `audit` and the checker know that, and the checker now
refuses a recovery there. A group that has not fired yet still needs a value that is across.

**The test.** The story `a_key_goes_on_firing_when_its_last_success_has_gone`, which fails without the fix.

**What it cost.** Such a group's page stays open until it has a value again, or too few records.

**What else was weighed.** To call every such group UNCERTAIN would put the whole rule in doubt whenever a small customer's only request had failed.

**Review.** A group that has not fired yet was still SAFE when all of its requests failed. That has [its own fix](group-that-never-had-a-value-is-safe.md).
