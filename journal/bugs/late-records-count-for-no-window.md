# A late record counted for no rule, even inside its window

**Fixed.** Found by the outside review of ff81bee6, in the documents. A written `max_age` still does this, as it is promised to.

**How it showed.** Beside a rule of one minute, an outage of ten minutes left nine out of a window of an hour. With `max_age = "30s"` it left nine and a half.

**Cause.** One age held for all rules.

**Fix.** By default [each rule has its own age](another-teams-short-window-drops-records.md), so the hour gets all ten minutes and the minute gets its own. The tests and the cost are given there.

**What cannot change.** A record that is older than a written `max_age` is promised to be answered as `late` and to count for nothing. Shippers and checks of their records rely on that.
It is also the only way to keep a backlog out of a long total: a record counts from its arrival, so after that outage the hour will for a while hold up to 70 minutes of traffic. The shipped rule file keeps its 30 s for that reason.

**What was weighed.** Counting each old record at its own time would avoid that excess. But a request that timed out after 30 s, and is dated by its start, would then stay in a window of a minute for half as long as a good one.
A fifth of failures would read as a ninth, and a page could be missed. That was worked out, and not built.
