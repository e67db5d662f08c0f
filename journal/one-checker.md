# One checker and one network, for waits and 10,000 groups

## The problem

At 25d0f9c the backtest had an audit and a network of its own, and the simulator and the real processes had the promise checker and a
model of TCP. `for`, `recover_at` and groups would have had to be taught to both checkers, which already disagreed: the audit excused
UNCERTAIN for a minute after any outage, and the checker only after a repeated one. The checker also slid a whole window for each cut,
and kept a verdict for each tick. With 10,000 groups that is 120 million verdicts in 20 minutes.

## What we chose

**The backtest writes the record that a simulated run does.** Its sites keep no logs, so in place of a cut each epoch has the sites that
it left out. Everything after that is the same code.

**The oracle slides once.** One sweep moves every key's sums together, looks only at the keys that changed, and keeps the ticks at which
a key changed sides. All cuts that leave out the same sites share one more sweep. A rule without groups is the case of one key.

**A wait is checked from both ends, and the checker does not run the product's state machine.** It must fire once the value has been
across for `for` plus the grace. It may fire only if the value was across at every tick that had to be judged, back to `for` before the cut.
We did not try predicting the exact tick: that depends on extra cuts and failovers that no client can see.

**Expressions are worked out in exact fractions.** In `f64`, `variance(x / 0.7)` of a constant was not 0, and the backtest accused the
right answer. A wider tolerance would have had to grow with the data, and would then hide real errors.

**The network moved to a crate of its own, with the jitter as a setting.** We expected the backtest to slow down and its figures to
shift. On `waves` and `sites-down-crossing` at 200 sites, all four protocols' printed figures were the same, and the processor time was
35.1 and 28.9 s before, and 36.9 and 27.7 s after. Sixty simulator seeds gave the same totals.

## Push, in its best form

Numbered keys with differences still take three bytes for each changed key: its number, and two sums. But nearly half of all keys change in
a beat and few errors do. So each sum is a column of its own, marked by a bitmap or by steps, whichever is shorter. That is a harder rival than
the targets were set against, and we kept it. We did not try a general compressor. This was not its best form: [a range coder](fair-push.md) later took off more than half.

`customers`, 800 sites, 20 minutes, seed 1, for each site and second. The first row is at a0495a8, and the others at 0085251.

| | Messages | Wire bytes |
|---|--:|--:|
| `push`, at 3 s | 0.667 | 4,871 |
| `push`, `for = "1m"` | 0.111 | 1,310 |
| The product, `for = "1m"`, three coordinators | 0.132 | 57 |

The last run took 166 s on six threads, 588 s of processor time and 8.0 GiB. A profile at 100 sites was flat: drawing the traffic was the
largest item, at 14 to 19%. But that run kept only two threads busy, because sites went to threads 50 at a time. With groups they now go 8 at a time.

## What the simulator found

Half of its seeds now draw options. Of the first 390, 12 failed. Five were the checker's own mistakes:

- We took a key with no records to be not across. For `rate()` with `below`, a silent key is across for as long as sites remember it, and
  the checker cannot know that if the key fell silent before the stretch that it is judging.
- We judged a wait over the sites that the fleet had at each past tick. After a site joins, the leader rightly asks for past ticks again with
  the new site in them. Now only ticks with the same sites as the cut count against a wait.

The other seven showed the product late, or UNCERTAIN without cause. In three of them a healthy site turned missing with no fault in force. All
seven passed after the protocol's next changes. Of 780 seeds then, one failed: 401.

## What is weaker than we would like

- Near a fault nobody outside knows which sites a tick was judged over, so a wait that ends too soon there passes.
- That a wait goes on through UNCERTAIN is held by one named story, and not by the checker.
- A backtest of `customers` gets its input every 1.5 s, just before each beat. Its median and worst delays at 3 s were both 0.21 s, which
  says nothing about real traffic.
