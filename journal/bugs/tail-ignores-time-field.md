# `tail` ignored the rule file's `time_field`

Found by a tester.

**How it showed.** With `time_field = "ts"`, a backlog was spread evenly over the absence. Fresh errors were dropped as late, old ones paged, and an edited log counted twice.

**The cause.** `tail` read times only from `time`, and nothing told it otherwise.

**The fix.** The site's answer to a source names `time_field` and `duration_field`. `tail` keeps them in its state, so it has them for the backlog of its next start. It also dates a line of HAProxy or Envoy by its request's end, as the site does.

**The test** is `a_backlog_is_dated_by_the_fields_that_the_site_has_named`.
