# Staying quiet near the limit

**The problem.** At 25d0f9c a doubt was settled by asking everyone. A value that passed its limit once a minute cost 0.35 to 0.53 messages per site
per second, and a calm one with the limit at its median 0.40 to 0.61, against 0.67 for pushing. A step that no trend foretold waited for the next beat.
[docs/internals/protocol.md](../docs/internals/protocol.md) says what was built, and [docs/performance.md](../docs/performance.md) has the final figures.

## What each mechanism earns

At 6fb5b09 each number of the policy could be set from the environment, as in `MOST=0 safezone-lab backtest --scenario waves-entropy --sites 240
--coordinators 3`. The runs below are of that policy, on seed 1, and none broke a promise. "Rough" is the second generator, with 160 sites. A cell has
messages per site per second, and where it matters the median delay in ms. One seed tells apart about 0.005, and a tenth of a second.

| Switched off | `waves` entropy / correlation | `median` | `shallow` | rough waves | rough median | `jump` | `jump-one` | rough jump, one site | `slow` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| nothing | .236 / .206, 215 | .215 | .247 | .225 | .223 | 215 | 165 | 275 | .132 |
| polls of a few sites (`MOST=0`) | **.567 / .414** | **.339** | **.305** | **.334** | **.390** | 215 | 165 | 275 | .137 |
| cuts between beats (`EXTRA=0`) | .223 / .200, **615** | .210 | .240 | .221 | .220 | **965** | **765** | **715** | .132 |
| alarms (`QUIET=1e12`) | the same | .215 | .247 | .225 | .222 | **665** | **905** | **875** | .132 |
| following a flooding site (`FEW=1000000`) | .234 / .205 | .214 | .246 | .225 | .221 | 265 | **365** | 275 | .132 |
| believing a site's own curvature (`TCAP=0`) | the same | .215 | .247 | .225 | .223 | **365** | 215 | 275 | .132 |
| a site's slack following its own movement (`OWN=0`) | .238 / .210 | .211 | .244 | **.249** | .210 | 215 | 165 | 275 | .134 |
| wider floors once there is room (`WIDEN=1000`) | the same | .214 | .247 | .225 | .220 | 265 | 165 | 275 | .130 |
| two-sided floors after a mere doubt (`BOTH=0`) | the same | .215 | .255 | .229 | .223 | 215 | 115 | 275 | **.127** |

Polls are nearly the whole gain. A fast alert costs 3 to 6% of the messages, which we pay. The last row won on ordinary crossings, so floors are now
two-sided only when a crossing is expected. Widening earns no messages here, but 4 to 15% of the bytes after a crossing, and it is what drops the floor
at the old limit once a rule with `recover_at` has fired. Renewing a reference whose zone has lost a tenth of the slack was added after this table: it
gave .243 on `shallow` and .130 on `slow`.

## Options that lost

| Option | Result |
|---|---|
| Floors that fall away by 2 errors, or 4.5, in place of 3 | `waves` .259 and .272, against .247. Tight floors break, and wide ones draw polls |
| Polling until 60% of the margin is open, in place of 80% | .250 against .234. A second poll is cheaper than a generous first one |
| Flat floors that use 70% of the slack | `slow` .145 against .132 |
| Three quarters of the shares for the sites | no fewer messages, and `slow` alerted after 415 ms in place of 215 |
| A few sentinel sites that check between beats | Not built. When every site raises an alarm it spends the two messages that its broken floor would have cost at the beat, so there was little to save |

## Reports that need no acknowledgement

A broken floor costs two messages, and the model that we started from promised 0.53 in a hover if it cost one. We did not ship that, and built none
of the three ways to it, so there is no measurement here.

- **Do without.** A report that is lost then reads as a proof until the next heartbeat shows the gap, up to 9 s later. That breaks the first promise whenever
  one link fails, which is the very case that the acknowledgement is for.
- **Trust TCP's acknowledgement.** It costs no message, but it comes from whatever ends the connection. A proxy, a load balancer or the kernel of a paused
  leader acknowledges bytes that nobody will read.
- **Send to the leader and a standby.** That is two messages again.

Pushing already is the report with no acknowledgement, since the leader expects it and asks again if it is late. So a hover costs what pushing costs. The
operator's options do far better than 0.53: a `for` or a `recover_at` brings a hover down to about the cost of the heartbeats.

## Slow rules

A rule with a `for` of a lease or more could keep floors like any other. But its sums ride on the heartbeats for no message, while an order costs as
much as a whole heartbeat. So a slow rule is never polled: at the first doubt it is pushed. A file with at most 64 sums is pushed
throughout, and floors are kept only to save bytes.

## Wrong guesses

- **Short windows needed wider floors.** 64 rules over one minute cost anywhere from 0.21 to 0.55, and no width changed that steadily. Three other things did.
  Noise raised alarms, and one tick's slope was then stretched over a heartbeat. Polls of the same few sites for 64 rules were each charged to the budget, which
  then ran out. And [a proof that was taken back](kernel.md#what-went-wrong) made every rule resync. We found each by printing every order, after two sweeps of
  constants had found nothing.
- **A site's trend should be its effect on the fleet.** That is right when it moves alone, and it made `jump` slower, 415 ms against 265: when all sites
  move together, their curvature is real. A site now believes its own margin, up to twice its effect.
- **An income of 1.012 a beat is enough.** It gives the bound of 0.70, but a budget that a cold start had emptied then needed twelve minutes to pay for the
  order that ends pushing. The demo showed it. Keyed rules no longer draw on this budget, and a calm fleet gets a grant. At first
  only a wholly calm one did, and on one seed of `many-rules` 63 calm rules stayed pushed beside the one that hovers: 444 bytes in place of 160.
