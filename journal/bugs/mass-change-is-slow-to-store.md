# A rule whose keys change by tens of thousands at once is late, and has no status meanwhile

**Open**, for storms of well over 100,000 keys. [The performance page](../../docs/performance.md#failovers-and-storms) has the figures, and [the journal](../storm-timeline.md) what was done. Other rules no longer get 503, since directions go in pieces.

What is left is **a new incident of the same rule**. It goes past the changes that wait for the store, but its round waits until the storm's is published, at 4 to 7 µs a key.
The kernel would have to take a round while the last is half published. No single stage is to blame: of the leader's 11 µs a key, decoding has 1.6, the survey 1.7, judging and publishing 2.3, and the commits 2.5.

`checks/mass_change.py --keys 700000` exits with 2, and `a_rule_whose_changes_take_many_commits_fires_in_time` is expected to fail.
`checks/silent_flood.py --rule silent` held at `5edf1cb2`, in one run on three cores, with no status for 2.5 s.

## As it was found

Nothing is lost, and no wrong status is served on request.

Found by the outside check in `checks/`, as a part of [a mass change that held up every rule](mass-change-holds-up-other-rules.md).

**How it shows.** 26,000 keys of 250 bytes fall silent under each of two rules. With the whole cluster on three cores, those two rules answered 503 for 3.3 to 5.1 s, and their last changes came as late.
It is the same when the keys recover or are forgotten. A real key of such a rule waits behind the made-up ones. [Other rules no longer do](mass-change-holds-up-other-rules.md).
A stream that is open stays open for their sake, and gets the rule's own change only after those of its keys. A fresh one [gets 503](fresh-stream-begins-with-an-old-safe.md).
From reading, a rule that keeps changing faster than the store can write would have no status for as long as that lasts, and no ticket would say so.

In `checks/groups.py --seed 5401`, one resolution of a flooded rule also reached Alertmanager 2 s late, of 41,691 checks. It was stored in time, 40 ms before the leader was cut off, and the next leader sent it 4.6 s after its claim.
That was not traced further. The same seed had such a one at c576ea75.

**The cause.** Every change is stored, with its name and its alert's state, before its rule may be served again. That went at 7,000 to 30,000 changes a second.
From reading, each record also makes every replica copy the states of all alerts, so records take longer the more keys fire.

**What is left to try.** Sharing the states between copies would make records quicker. Giving a rule's older keys their turn first would put real keys before made-up ones, but the rule's own change must still follow those of its keys.
A lower `max_groups` on such a rule bounds how many keys can change at once.

**The tests.** `a_rule_whose_changes_take_many_commits_fires_in_time` is expected to fail. It shows the queue, with fewer keys and a slower store.
Real processes show it with `python3 checks/silent_flood.py NEW_FOLDER --rule silent`, which is expected to fail on a few cores, and runs only on request.

There has been no time to try overlapping two rounds.
