# A leader that alone could not reach Alertmanager kept its place, and nobody was paged

**Fixed.** Its reproduction is `leader_cannot_reach_receivers`.

Found by the outside review of `010f926`.

**How it showed.** Only the leader's way to Alertmanager was cut. Both standbys could have paged, but it led for ever.

**The cause.** Delivery had no bearing on the election.

**The fix.** Once its requests have not got through for 200 ms, the leader writes a question to the store. Each coordinator sends the receivers a `HEAD` request, and the standbys answer with how many they reached. The leader gives way only if one reached more ([`reach.rs`](../../crates/notify/src/reach.rs)). So a receiver that is down for everyone ends no term.

**The test.** `a_leader_that_cannot_reach_its_receiver_gives_way_only_to_a_standby_that_can`, and `a_leader_that_cannot_page_is_replaced_within_a_second_and_stands_again_only_if_nobody_else_does` for the election.

**What it cost.** Each standby reads one small note from etcd five times a second. While a receiver is down, the coordinators send one `HEAD` request a second each, and write as many small notes.

**What was ruled out.** Giving way blindly, with a back-off, costs a failover for each coordinator whenever a receiver restarts. Asking over HTTP needs a token, which coordinators do not hold.

**The wrong standby.** At first the standby that was next in the list took over, which might not be the one that had answered. It then gave way in its turn, and pages waited for a second failover.
A standby now reads the other answers too. If one is better than its own, it stands 1.5 s later than it would have. The tests are `a_standby_that_cannot_reach_the_receiver_stands_back_only_for_one_that_can` and
`a_standby_that_cannot_page_lets_the_other_take_over_and_stands_if_that_is_gone`. That costs a few more reads of the store while a receiver is out of reach, and those 1.5 s if the better standby cannot take over after all.

**Review.** A webhook that took 0.2 to 1.3 s over every request, `HEAD` too, caused four takeovers and 102 probes in 40 s. The leader now allows for twice what the receiver has just been taking (`a_receiver_that_is_always_slow_is_not_taken_for_out_of_reach`). The same run then had 13 probes and one takeover: a leader's first request has no such allowance. A leader that alone was answered 401, 403 or 407 kept its place, and now gives way (`a_leader_that_its_receiver_denies_gives_way_to_a_standby_that_it_admits`). One whose `POST` fails while its `HEAD` is answered like the standbys' [gives way too, but at a webhook late](leader-whose-posts-fail-is-replaced-late.md).
