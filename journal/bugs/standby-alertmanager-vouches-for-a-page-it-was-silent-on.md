# A short incident could reach nobody while the first Alertmanager could not notify

**Fixed.** Found by running the tests many at a time: `a_short_incident_pages_although_the_first_alertmanager_is_dead_or_cannot_reach_on_call` failed once, and then 20 times in 21 on starved cores.

**How it showed.** Two Alertmanagers form a cluster, and the first cannot reach on-call. An incident opens, and ends within a few seconds. The second replica takes over, but the alert has resolved there too, and on-call is told nothing.

**The cause.** A resolution waits until a replica that notifies has shown its page for 2 s. When a replica takes over, the pages that are being shown count as unheard again. But the feed learned that it was
no longer silent two requests earlier: its release from standby, and a reading of its `/metrics`. Meanwhile it vouched for a page that it had only held inhibited, and let the resolution go. The slower it answers, the likelier that is.

Two siblings let the first replica vouch for such a page. One reading of its `/metrics` that failed counted as proof up to the present. And if the leader first saw it stuck over 6 s after its last proof, its peer got no time to take over.

**The fix.** A replica stops being silent in the same step in which its pages count as unheard. A failed reading leaves the last proof in force, for at most 15 s, by when a peer has taken over. The peer's 3 s count from when the replica was first seen to be stuck.

**Cost.** While a replica's `/metrics` fail, the resolution of a new incident can wait for up to 15 s. A replica that has never shown them is treated as before.

**The tests.** `a_replica_that_is_slow_to_take_over_vouches_for_no_page_that_it_was_silent_on` and `a_replica_that_stops_showing_its_metrics_vouches_for_no_page_until_a_peer_has_taken_over`, which both fail without the fix,
and `a_peer_has_its_time_to_take_over_however_late_a_replica_is_seen_to_be_stuck`. The test of real processes is unchanged, and passed 24 times of 24 with as many copies at once.
