# `backtest` called a rule SAFE that could see nothing

**Fixed.**

Found by a tester of the operator's tools. `010f926` has it too.

**How it showed.** nginx's default log has no `$host`. On such a log, a rule by customer was SAFE throughout while every request failed. A fleet says UNCERTAIN with `no_keys`.

**The cause.** The replay handed each site's window only sums. The window was never told of the records that lacked a key or a field, or were late.

**The fix.** A replay of logs hands the window each batch just as a site does.

**The test.** `a_rule_that_cannot_count_the_lines_of_a_log_is_not_safe`, which fails without the fix.

**What it cost.** A replay of logs sums each batch twice: once for the window and once for the checker.

## It also accused right answers

**How it showed.** `broken_promises` was not empty for a group that had no value, or for a rule with more keys than its `max_groups`. With the fix above, the same would have gone for a rule that cannot see.

**The cause.** The replay took an outage to be the only cause of an UNCERTAIN, and the only reason for a cut to leave out a site. It did not tell the checker the reasons, or that it had not kept each site's sums.

**The fix.** It changes what the replay excuses, in these ways and no others:

- The checker gets each change's reason. The replay's own test, that no UNCERTAIN comes before an outage, skips the five reasons that blame the records. The checker still judges those against the records.
- A cut may leave out a site that was never down if the reason is `too_many_groups` or `key_too_long`. In a replay of logs with a keyed rule, the value of such a partial finding is not judged, as under random loss.
  And while there are too many keys, any of them may be the one that a site has no room for, since the replay does not keep which site had which.
- A rule need not be SAFE while a site's window says that it has records which it cannot count. Here the checker relies on the site's code, since a replay's ledger has no record of late lines or absent fields. A rule must still fire then. This excuse was too wide at first, and [has been narrowed](backtest-checker-excuses-too-much.md).

**The tests.** `a_doubt_that_the_records_give_cause_for_is_no_broken_promise`. `a_doubt_that_blames_healthy_records_is_a_broken_promise` shows that such a reason alone excuses nothing.
