# A nameless shipper's batch of timeouts looked like a backlog, and Docker's keys had one order

Found by the outside review of a8ed07c0, among the stated biases and the leads.

**How it showed.** HAProxy and Envoy date a request by its start. A batch of nothing but timeouts, from a shipper with no name and no `check_age`, was dropped as late, although each line gave its duration.
And a Docker line whose first key was not `log` was taken as plain JSON, without the fields of the line inside.

**The cause.** The duration of those formats was read only with `check_age=true` and no `time_field`. Docker's lines were known by their first seven bytes.

**The fix.** The duration is read wherever times are. A line that begins with another of Docker's keys is unwrapped if it has those keys and no other.

**What is left.** A log that dates by the start and has no duration, such as Apache's `combined`, writes the same bytes for a timeout and for a backlog.

**The tests** are `a_line_of_haproxy_or_envoy_is_as_old_as_the_end_of_its_request` and `dockers_keys_may_come_in_any_order`.
