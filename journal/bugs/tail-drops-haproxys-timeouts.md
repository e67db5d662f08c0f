# `tail` left HAProxy's timeouts out of a short rule

**Fixed.** Found by a tester of the connectors, with the script `tail-drops-haproxys-timeouts`. ff81bee6 has it too.

**How it showed.** 30% of requests timed out after 65 s. With no `max_age`, a rule over a minute was SAFE at 0.

**Cause.** `tail` has ages checked, and HAProxy dates a request by its start. Only `duration_field` made up for that, although the named formats have the duration.

**Fix.** Under `haproxy`, `haproxy_raw` and `envoy`, a line is as old as the end of its request, unless the rule file has a `max_age`. A written one is promised to go by the fields that the file names.

**What was weighed.** Reading `duration_ms` from any record would put a long request that is dated by its end, with no zone, into the future, where it is late.

**Test.** `a_line_of_haproxy_or_envoy_is_as_old_as_the_end_of_its_request`.

**Cost.** One more column while a body of `tail` is read.

**What is left.** Apache's `common` and `combined` have no duration, and look like nginx's, which are dated by their end. Its timeouts still need a format with the duration, and `duration_field`. So do those of a log in JSON.

**The fix that lasted.** A line counts whatever time it gives, since [its batch has one date](../dated-batches.md), which `tail` supplies. `a_timeout_in_apaches_combined_log_counts` passes.
A written `max_age` still goes by each line's text, and the examples no longer set one.
