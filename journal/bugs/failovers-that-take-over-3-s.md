# Three kinds of failover take over 3 s

**Open.** Found by an outside review of the exceptions in [the guarantees](../../docs/guarantees.md#when-an-answer-may-be-late), which excuse all three. There was no time to try a fix.

| What happens | Why | What a fix needs |
|---|---|---|
| A leader whose protocol thread is stuck keeps its office for 5 s | With 2 s, [storms deposed busy leaders](storm-deposes-leader.md) | A measured bound on one step at the largest size, now that work goes in slices |
| [A coordinator that starts without the store](restart-without-the-store-delays-the-majority.md) votes only after 2 s | It may have helped to begin a term that it has forgotten | Its last term on its own disk |
| etcd at its default election timeout takes up to 2 s to elect, and nothing says so | The coordinator believes `--etcd-election-timeout`, and asks etcd nothing | Timing etcd's elections, and a ticket for a slow one |

**Test.** `a_stuck_leader_is_given_up_within_the_deadline_of_an_alert` is expected to fail. The other two have none.
