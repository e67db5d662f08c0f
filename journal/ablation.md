# What each part of the policy earns

**The problem.** The policy grew by one mechanism for each costly trace, and only [eight of them](near-the-limit.md#what-each-mechanism-earns) had been switched off to see what they
earn, all on a clean network. Each part costs a reader something, so one that earns less than a few percent should go.

**The method.** In a copy of f6a0d66 with [two mends](one-kernel.md#what-it-costs), every mechanism and nearly every number could be switched from the environment. Each was switched off
alone in `safezone-lab backtest --scenario NAME --sites N --coordinators 3 --json`, and the candidates were then switched off together. No run broke a promise.

| Set | Scenarios | Sites | Seeds |
|---|---|--:|--:|
| clean | `waves` on both statistics, and `median`, `shallow`, `slow`, `surge`, `step`, `opposing`, `jump`, `jump-one` and `hover-recover` on one | 100 | 1 |
| storms | `hover`, `pinned`, `square-wave`, `median` | 100 | 2 |
| lossy | `waves`, `jump` and `hover`, with `--loss 1% --coordinators-apart 70ms` | 100 | 2 |
| large | `jump` and `jump-one`; for the candidates together also `surge` and `waves` | 240, 400 | 2, 1 |
| many rules | `many-rules`, and `many-calm --window 1m`, for 10 minutes | 24 | 1 to 4 |
| keys | `customers`, `customers-sparse` and its bad day, with and without `for`, for 10 minutes | 16 to 400 | 1 |

These are smaller fleets and fewer seeds than the suite's. One run tells apart about 3% on a clean network and 6% on a lossy one, and a tenth of a second.
Every figure is the change **without** the mechanism, in messages unless it says otherwise. "Mean" is over the clean set, or over the keys without `for`.

## Removed

| Mechanism | Mean | Elsewhere |
|---|--:|---|
| Shares by how fast a site's floors move | +0.5% | `jump-one` +3%; lossy +2%; at 400 sites +0.5% |
| A new reference once its zone has lost a tenth of the slack | −0.3% | lossy +0.3%; many rules 0.0% |
| A poll of over 70% of the sites becomes a resync | 0.0% | lossy −0.5%. A poll of all of them still does |
| A poll of over 5% becomes pushing, if another rule is pushed | | many rules +0.1% |
| Cuts between beats for a rule that is pushed | 0.0% | storms −0.3%, lossy 0.0%, and no alert was later |

That is 46 lines and 6 constants. No wire field served only these. The policy is under a tenth of `protocol`, so no ablation of it can make that crate much smaller.

## Kept, for plain rules

| Mechanism | Mean | Where it earns |
|---|--:|---|
| Floors fall away by three errors | +23% | `waves` +72 to +86% |
| A poll tells the site the present slack | +11% | `opposing` +102% |
| Floors for both sides before a crossing | +6.6% | `waves` +27% |
| A second poll | +4.4% | `jump` +20%, `waves` +8 to +13% |
| … that goes further than the first | +0.9% | `jump` +9% |
| A poll ahead of the beat | +1.5% | bytes +5%, and +18% on `step` |
| … only above 90% of the margin, and then down to 80% | +0.3% | `many-rules` had more bytes on all four seeds, +30% |
| Flat floors | −0.9% | bytes +7%, and +19% on `surge` |
| … renewed when they are too near or too far | +2.1% | `shallow` +10% |
| A tenth of the shares is equal | +2.1% | `jump` +9% |
| Dropping the floor for the other side | +0.4% | bytes +4%; +17% on `step` and +13% on `hover-recover` |
| Wider floors once the slack has tripled | 0.0% | `opposing` +3.6% over three more seeds, and +7% on one |
| A new reference once its zone has lost half the slack | +0.4% | `jump` +7% |
| A site's slack follows its own movement | +0.4% | **lossy: `waves` +22%, `hover` +16%** |
| A floor's slope is a chord over a heartbeat | +0.2% | **lossy: `jump` +16%** |
| No resync while the last is on its way | | lossy +13% |
| A release looks three beats ahead | −0.2% | lossy `hover` +6% |
| A release waits for savings | −0.4% | lossy `hover` +11% |
| Cuts between beats | −3.2% | alerts come 300 to 950 ms later |
| … one tick after the forecast crossing | +2.9% | `waves` +9% |
| Alarms | −1.2% | alerts of a jump come 440 to 580 ms later |
| … that noise does not raise | +2.7% | `waves` +8 to +12% |
| … after which floors follow the last tick | −0.2% | alerts of a jump come 200 ms later |
| Polling a flooding site at every tick | −0.7% | `jump-one` at 240 sites +15% |
| A site believes at most twice its effect on the fleet | +0.1% | `jump-one` at 240 sites +11% |
| Probing the last few sites of a cut early | | lossy: alerts come 50 to 65 ms later, of about 650, for up to 4% fewer messages. That is a part of the 3 s in a failover |
| Pushing once floors have cost more than it | −1.5% | `square-wave` −14%, but its alerts come 200 ms later, and `many-rules` has half as many bytes again |
| Rules share an order | | `many-calm` +7%; `many-rules` bytes +85% |
| A grant to end pushing; the costliest rule is pushed first | 0.0% | `many-rules` bytes +136%; +100% |
| Beside a pushed rule, only bytes count | | `many-rules` bytes +25% |

The bytes of `many-rules` are weak evidence. With nothing switched off they were 163, 167, 423 and 230 on four seeds, at this size and length.

## Kept, for keys

| Mechanism | Mean | Where it earns |
|---|--:|---|
| A directive to keep floors for a released key | +17% | bytes +249% |
| Keys whose floors are running out ride on an order | +19% | `customers` +50% |
| … judged by how fast they fall; by their margin when released | +6%; +4% | |
| An order of its own for such a key; more room before a release, the more sites move the key; no release while its margin falls | −1%; 0%; 0% | **The three together: `customers` at 400 sites +13%** |
| A large query waits for new lenders, and skips to their round | −3%; 0% | bytes +7% and +13%, and +133% on `customers` with `for` |
| More lenders when many keys need cover | 0.0% | bytes +12% on the bad day with `for` |
| More lenders for keys that no lender has | −0.2% | +4% at 400 sparse sites |
| A larger burst of orders, the more keys there are | −2.5% | bytes +38% on the bad day |
| A query travels with the next heartbeat | | +4% on the bad day with `for` |
| An incident is cut at once, so that it shows as pending | | It costs 10 to 16% with `for`, and is a feature |

## Kept, although these runs show no gain

- **What bounds a case that the scenarios do not have.** These are the storm of orders with its smaller budget and doubling spells ([thin traffic](many-keys.md#the-choices) needs it), the cap on the number of lenders (sites of
  equal size), letting lenders go and releasing calm keys by an order of their own (days, not minutes), and ending a keyed rule's pushing (a fleet that turns wholly calm).
  So are the least depth and fall of a sloping floor, and the least depth of an alarm (traffic without noise). Each changed the mean by 0.6% or less.
- **A slow rule with few sums is always pushed.** Floors took 25% *fewer* bytes on `calm-entropy`, and as many on `waves`. That is two runs, and to change it would change how most real rules are watched,
  failovers included. It is the best candidate that is left.
- **Four conditions of a line or two each.** A site whose heartbeat is due is not polled (+0.7%), a site believes its own curvature (0.0%, though it once gained 150 ms on `jump`), a doubt turns to pushing where that is free (+0.1%),
  and a long calm rule may spend more of the budget (bytes +4% on `many-rules`).

The message budget was not switched off, since the bound on traffic rests on it. Nor were the sites' choices of floors for keys.

## Wrong guesses

- **That a site's slack need not follow its own movement.** The earlier table said so, and the clean set agreed. Ten candidates together then cost up to 21% under loss, and this one and the chord were the cause.
  A mechanism has to be measured on the lossy network too.
- **That polling a flooding site earns nothing.** At 100 sites it does not. At 240 it does.
- **That three parts of the keyed policy earn nothing.** On runs of up to 100 sites, or of sparse traffic, they did not, and they had been deleted when the one run of 400 dense sites came in.
  They are back. Which of them matters was not found out.
- **That whatever earns nothing alone can go together.** Eight such switches raised the bytes of `many-rules` by a third, and three of them were kept for that.
