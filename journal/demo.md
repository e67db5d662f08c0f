# The demo

The first demo had two fleet-wide rules and a window of 5 s. It was silent for half a minute, and its push was a multiplication. The
product wins by most where there are many customers, so the demo now has 2,000, at 16 sites that each take 2,000 requests a second.

## Measuring push

Push's bytes here are in its earlier code. [With a fair one](fair-push.md) they are fewer, so the shares of bytes below no longer hold. For the whole story, one run at `010f926` printed 115% of push's bytes, where the last table here has 39%.

With groups, push's bytes depend on which keys changed, so no formula gives them. The demo records every request that a site
acknowledged, and the loss of the site, and replays them through the backtest's `push`. That sends only the sums that changed, and sends those of a rule
with a long `for` only once in a heartbeat. The demo fails if the replay breaks a promise.

safezone's side is counted on the real links. The counters do not show packets, so it is charged for the most that its messages can have
taken. A replay pays for its own start, so push's cost over a stretch is the difference of two replays that start together.

## The first try lost

I expected an easy win, and gave the customers `for = "5s"` to keep the story short. These are safezone's costs as a share of push's,
one run each, at 2342a3a and shortly before. "First calm" is 18 s in which the 30 s windows are still filling, and "last calm" is 18 s after the incident.

| `for` | Customers | Usual errors | First calm: messages, bytes | Last calm | From the start to the recovery |
|---|--:|--:|---|---|---|
| 5 s | 2,000 | 0.3% | 300%, 66% | | 334%, 102% |
| 5 s | 2,000 | 0.01% | 283%, 38% | 192%, 111% | 265%, 59% |
| 5 s | 500 | 0.1% | 300%, 116% | 167%, 66% | 231%, 80% |
| 5 s | 500, of more even sizes | 0.01% | 175%, 62% | 108%, 37% | 153%, 46% |
| 10 s | 2,000 | 0.3% | 148%, 99% | | 127%, 66% |
| 10 s | 500 | 0.1% | 142%, 133% | 25%, 32% | 67%, 50% |
| 10 s | 2,000 | 0.01% | 142%, 39% | 25%, 17% | 68%, 23% |

- **A `for` under the lease keeps the 3 s deadline, and that is dear on so little traffic.** The grouped rule alone cost 1.5 to 2.3 messages per site per
  second with no incident. The likely cause is that a site has about 7 requests of the median customer in its window, so one error puts that
  key outside its zone there.
- **The two fleet-wide rules pushed, though they were far from their limits.** Beside a grouped rule that matched no record they cost 0.11 from
  the first heartbeat on. Beside the real one they pushed for the first 27 s, and at 0.3% errors for the whole run. All rules share one message budget,
  and the grouped rule's orders seem to drain it.

The demo has `for = "10s"` and 0.1% errors. Nearly all real alerts have a `for`, but those settings were also chosen after seeing this table, so
read the demo as an illustration, and [performance](../docs/performance.md) as the measurement. It prints the last calm and the whole story, which includes the
cold start, the incident and the lost site.

`./demo.sh` in a fresh clone of 11c8b8b built for 3 min 25 s on a busy machine, and played for 101 s:

| | Messages | Push's | Bytes | Push's |
|---|--:|--:|--:|--:|
| The last calm, 18 s | 48 | 192 | 37,470 | 94,114 |
| The whole story | 584 | 1,077 | 377,692 | 1,018,703 |

## After keyed orders left the shared budget

The table led to two changes in the protocol: a grouped rule's orders are no longer paid from the other rules' budget, and it can fall back on pushing.
At 697af6e, with 2,000 customers and one run each:

| `for` | Usual errors | Last calm: messages, bytes | The whole story |
|---|--:|---|---|
| 10 s | 0.1% | 25%, 42% | 54%, 39% |
| 10 s | 0.3% | 25%, 57% | 53%, 49% |
| 5 s | 0.1% | 167%, 134% | 287%, 85% |

So the other rules are no longer held pushing, but **the 3 s deadline on thin traffic still loses to push.**

The failing customer fires in every run, but in both of these runs with `for = "10s"`, and in the one at 11c8b8b, it was never shown as pending first.
The leader may put off asking about a key until the last heartbeat at which it could fire, and a wait of two heartbeats is then over when it is found.

## With the ledger

Against the fair push, the demo of 2,000 customers had come to 140% of push's bytes. It now has 20,000 customers and 5,000 requests a second at each site, which a laptop still carries.
One run of a debug build on a busy machine, just after the ledger became the only keyed path. The old setting was not run again, so the two changes are not told apart.

| | Messages | Push's | Bytes | Push's |
|---|--:|--:|--:|--:|
| The last calm, 18 s | 38 | 192 | 10,983 | 217,226 |
| The whole story | 552 | 1,058 | 121,739 | 1,262,486 |
