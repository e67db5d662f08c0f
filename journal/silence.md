# Near silence: what each mechanism earns

**The problem.** The [baseline](baseline.md) costs 7.4 messages per site per second when the value hovers at its limit,
eleven times what a plain push every 1.5 s does. Push in turn costs 0.67 when nothing is happening, where heartbeats
alone need 0.11. We wanted the lower of the two at all times, and alerts sooner than push's 0.9 s.

[docs/internals/protocol.md](../docs/internals/protocol.md) says what was built, and [floors.md](floors.md) why it has that shape. Here is what
each part is worth, and how the tuning went. All figures are messages per site per second unless they say otherwise.

## Switching each mechanism off

At commit `8cefcc5`, `OFF=NAME safezone backtest --scenario S --seed N`: 800 sites, 20 minutes, the mean of seeds 31 to 33.
A pair is entropy / correlation. `waves` crosses 20 times. None of the 450 runs broke a promise.

| `OFF` | calm | slow | surge | waves | hover | Median delay | Also |
|---|--:|--:|--:|--:|--:|--:|---|
| nothing | .116 | .130 / .130 | .132 / .134 | .538 / .355 | .679 / .681 | 215 ms | worst 10 s 1.73; 22.6 bytes |
| `late-heartbeat`: every 7.5 s, not 9 s and a probe | **.138** | .152 / .151 | .154 / .155 | .527 / .400 | the same | 215 ms | |
| `slopes`: flat floors only | .116 | .140 / .138 | .145 / .140 | **.714 / .623** | .680 / .684 | **745 ms** | |
| `rebase`: a site keeps its base until a resync | .116 | **.144 / .145** | .140 / .139 | .539 / **.484** | the same | 215 ms | 24.8 bytes |
| `own-slack`: allowances stay as the resync cut them | .116 | **.136 / .138** | the same | .539 / .362 | the same | 215 ms | |
| `extra-cuts` | .116 | .130 / .131 | .133 / .133 | .496 / .400 | the same | **715 ms** | |
| `hover`: forecasts go on while the value keeps crossing | .116 | the same | the same | the same | **.716 / .717** | 215 ms | |
| `purse` | .116 | the same | the same | .526 / .355 | .684 / .690 | 215 ms | worst 10 s **2.50** |
| `purse,strain,bar,hover`: nothing calls for pacing | .116 | .130 / .129 | the same | .523 / .355 | **1.45 / 1.41** | 215 ms | worst 10 s 2.88 |
| `flap-hold` | | | | | | | `flapping` **.181**, not .119 |
| `widening` | .116 | the same | .132 / .133 | the same | the same | 215 ms | 23.5 bytes |
| `motion`: shares go by records alone | .116 | .130 / .129 | .134 / .136 | the same | the same | 215 ms | |
| `strain,bar`: only the purse paces a rule | .116 | .130 / .129 | the same | .536 / .355 | .681 / .683 | 215 ms | worst 10 s 1.80 |

The last three earn almost nothing here. Before removing them we ran traces from a second generator, written apart from the
lab's, whose hover wanders further from the limit (200 sites, one seed, fed through `--panes`):

| | hover, entropy / correlation | ramp, correlation | surge, correlation |
|---|--:|--:|--:|
| everything on | .391 / .454 | .133 | .135 |
| no `strain` | .418 / .471 | .133 | .135 |
| no `bar` | .431 / .483 | .133 | .135 |
| no `motion` | .391 / .471 | .139 | .138 |
| no `widening` | .391 / .454 | .133 | .137 |
| `classic` | 1.40 / 1.55 | .202 | .216 |

So `strain` and `bar` earn 4 to 10% on a gentle hover, and `motion` up to 4%. `widening` earns 4% of the bytes around a
crossing and no messages, and is the next to go. One mechanism, a memory of how much slack a resync had opened with, earned
nothing in an earlier round (`c64bbc8`), and was removed.

## What went wrong on the way

The figures here are from 60 sites, unless they say otherwise.

**A surge cost 0.44 to 0.53 on correlation**, twice the classic protocol. The guess was that allowances were too small. In fact
a zone bends, which costs a site about `drift² / share`, and the few surging sites had shares sized by their old record counts.
They broke every floor at once, and the rule stayed paced. Hence shares by motion. Later changes took over most of that gain.

**We tuned the wrong thing for a while.** Broken floors looked like the cost of a crossing. Counted, they were about one for each
site, and the 14 resyncs were nearly all of it. Each resync only told the sites that the slack had shrunk, which their own
movement already tells them in sum. Letting allowances follow that took `slow` from 0.141 to 0.131.

**One purse was not enough.** With a depth of 12.5 and 1.05 a beat, the bound was right, but a paced fleet saved only 0.05 a beat.
Real processes that started with an empty window spent the purse in seconds, and then stayed paced, at 0.665, with nothing near a
limit. The backtest never showed it, as it starts with a full window. Two pockets give nearly the same bounds and recover in a few beats.

**Bytes needed their own work.** Restating sloping floors at every paced beat cost `many-rules` 326 wire bytes; once a heartbeat, 205.
Doubling the allowance took 64 calm rules from 60 to 43. But that was at 60 sites. At 800 they cost 60 again, since a site's noise
is larger against its share, and half the sites restated a sloping floor for 15 rules at every heartbeat:

| A floor slopes if, in a heartbeat | It is kept flat with room of | 64 calm rules: messages / bytes | `slow`, correlation |
|---|---|--:|--:|
| trend + 3 errors > 0.5 allowances | 0.5 to 2 | .130 / 59.8 | .129 |
| trend + 3 errors > 1 | 0.5 to 2 | .129 / 48.1 | .129 |
| trend + 1 error > 0.5 | 0.7 to 2 | .126 / 52.7 | .128 |
| **trend + 1 error > 0.7** | **0.6 to 3** | **.128 / 45.3** | **.127** |

Keeping a sloping floor for longer saved as many bytes, but cost a surge on the second generator 2 to 4% more messages.

**A start broke the storm target**, at 2.10 in the worst 10 s against 2.0. The purse does not pay for saying hello, and each site said
it to three coordinators and got three answers. It now says it once.

Tried and dropped, as they gained nothing that we could measure: sizing allowances for the slack that is expected later, holding a
paced rule for exponentially longer, a ratchet on the slack, and the median of three trends.

## What is left

- Calm costs 0.116 and heartbeats are 0.111 of that. Only a longer lease can buy more.
- An unbroken hover costs what push does, and alerts as slowly: 0.8 s, where the classic protocol takes 0.44 s at eleven times the price.
- Sites check only at beats, so a step that no trend foretells waits up to 1.4 s. An alarm between beats was not built.
- A site knows what will leave its window next, and forecasts do not use that.
- With a window of seconds, the sums move so fast that even a calm fleet costs about 0.3.
