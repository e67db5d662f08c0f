# `backtest` called a rule SAFE that could see nothing

**Fixed.**

Found by a tester of the operator's tools. `010f926` has it too.

**How it showed.** nginx's default log has no `$host`. On such a log, a rule by customer was SAFE throughout while every request failed. A fleet says UNCERTAIN with `no_keys`.

**The cause.** The replay handed each site's window only sums. The window was never told of the records that lacked a key or a field, or were late.

**The fix.** A replay of logs hands the window each batch just as a site does.

**The test.** `a_rule_that_cannot_count_the_lines_of_a_log_is_not_safe`, which fails without the fix.

**What it cost.** A replay of logs sums each batch twice: once for the window and once for the checker.
