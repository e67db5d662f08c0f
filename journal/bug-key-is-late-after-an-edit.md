# A key can be late just after another rule is edited

**Open.** It is not traced, and no fix has been tried.

**How it showed.** The outside check saw it three times. Each time an edit of another rule met a fault, and a key's change was published about 2 s or more after the tick of its cut.

| Run | What else happened | Late by |
|---|---|---|
| `groups.py --seed 5101` at 928f132 | A site was missing | 125 ms, for a partial finding |
| The same | A site had just restarted, and the leader was paused 0.6 s after the edit | 1.1 s |
| `promises.py --trial options-partitions --seed 5103` at 05e9f1e | The leader was cut off from the sites, which it could still reach through the others | 180 ms. A plain rule fired on a cut of the same tick 2 s sooner |

An edit of other rules excuses nothing. Nothing stalled near any of them, but the cores were busy.

**Where to look.** How soon the first keyed round after an edit names the keys that have newly crossed.

**The test.** There is none yet. Those runs depend on the scheduling.
