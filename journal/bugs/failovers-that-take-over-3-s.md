# Three kinds of failover take over 3 s

**Open.** Found by an outside review of the exceptions in [the guarantees](../../docs/reference/edge-cases.md#when-an-answer-may-be-late), which excuse all three. There was no time to try a fix.

| What happens | Why | What a fix needs |
|---|---|---|
| A leader whose protocol thread is stuck keeps its office for 5 s | With 2 s, [storms deposed busy leaders](storm-deposes-leader.md) | A measured bound on one step at the largest size, now that work goes in slices |
| [A coordinator that starts without the store](restart-without-the-store-delays-the-majority.md) votes only after 2 s | It may have helped to begin a term that it has forgotten | Its last term on its own disk |
| etcd at its default election timeout takes up to 2 s to elect, and nothing says so | The coordinator believes `--etcd-election-timeout`, and asks etcd nothing | Timing etcd's elections, and a ticket for a slow one |

**Tests.** Each has one that is expected to fail.

- `a_stuck_leader_is_given_up_within_the_deadline_of_an_alert`.
- `answers_come_in_time_when_the_majority_returns_with_a_coordinator_that_cannot_read_the_store` judges a saved plan without that excuse. UNCERTAIN is 0.7 s late.
- `alerts_come_in_time_across_an_election_of_an_etcd_with_its_default_timeout` has coordinators 70 ms apart, under loss. Side by side, a small fleet's alerts took 2.6 s.
