# `watch` printed incidents that were over before it began

**Fixed.** Its reproduction is `watch_replays_old_incidents`.

Found by the outside review of `010f926`.

**How it showed.** At its first reconnection, `watch` printed FIRING for a host that had recovered before it was started. After a 410 it had the opposite fault: a group that recovered in the gap stayed FIRING in its output.

**Cause.** It resumed after the last epoch among the current statuses, which can be far behind the stream. And a fresh stream does not mention a group that is not across.

**Fix.** A fresh stream has the header `Safezone-Current-Through`. The client gives out the first statuses only once all have come, and resumes from that epoch. After a 410, `watch` looks up each group that it had shown across and that the fresh stream lacks.

**Tests.** `readers::a_stream_that_reconnects_replays_no_incident_from_before_it_began` and `readers::watch_says_which_groups_recovered_in_a_gap_of_the_history`.

**Cost.** One more header. Against an older coordinator, `watch` resumes as it did.
