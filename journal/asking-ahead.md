# What each message is for, and asking for keys before they open

**The problem.** With 800 real sites, 30,000 customers and the target's ten rules, a calm site exchanged about 2.1 messages a second, where the goal is 1.5. [The last count](fewer-probes-and-scans.md) had 100 sites, and we expected probes to be the rest.

## The count

`9c0995f7` traces every message, and has `scripts/count-messages.py` and a switch for each option below. The runs have 800 sites, 30,000 customers, windows cut to 20 s, coordinators 70 ms apart and 1% loss.
The real one also has eight sites away. Figures are messages for each site and second, both ways, from one run each.

| Cause | Backtest, 72 s | Real processes, 27 s | The same, 81 s later, with both changes |
|---|--:|--:|--:|
| Reports at beats | 1.00 | 0.99 | 0.99 |
| **The 3 s rule's step for all sites, and replies** | **0.53** | **0.55** | **0.15** |
| Its step for the 50 largest | 0.10 | 0.09 | 0.04 |
| The nine slow rules' step for all sites | 0.15 | 0.15 | 0.17 |
| Their other steps, and releases | 0.10 | 0.10 | 0.13 |
| Probes on all routes, and answers | 0.07 | 0.10 | 0.08 |
| Copies of reports, clocks, epochs for witnesses | 0.01 | 0.01 | 0.01 |
| Acknowledgements, repeats for lack of one, lists of sources | under 0.001 | under 0.001 | under 0.001 |
| All | 1.98 | 1.98 | 1.57 |

**The guess was wrong: probes are a twentieth.** Three rounds in ten of the 3 s rule asked all 800 sites, mostly about one or two keys. In the backtest those were mostly small: a dozen errors at a dozen sites, each a debt of 1, against a slack of 10.
The largest sites have too few of such a key's records to prove it. With 100 sites and 15,000 customers that step took 0.06, which is why it was missed.

**The rise from 1.96 to 2.11 may have been chance.** One such step is 0.07 of a figure over 27 s, so the rise is two steps. `b222729a` itself now gave 2.05 to 2.30 on other seeds. The commits between were not compared again.

## The options

An order and its reply cost the same for one key as for a hundred. So a key is now marked **brittle** if its proof has less than twice its noise to spare, and a step for all sites has them push those keys too. It is only advice, so no proof changes.

These are backtests of the 3 s rule alone at 800 sites, over 100 s with the start. Each cell has messages, then bytes. The guards below were not yet built.

| Option | Seed 1 | Seed 2 | Seed 3, a window of 60 s |
|---|--:|--:|--:|
| Before | 1.85, 286 | 2.13, 326 | 1.54, 240 |
| More room before a release, alone | 1.90, 292 | | |
| Ask ahead, within 1 noise | 1.49, 246 | | |
| … 1.5 | 1.43, 243 | 1.44, 246 | 1.42, 241 |
| … 1.5, and in the step for the largest sites too | 1.54, 248 | | |
| **… 2** | 1.47, 263 | | |
| … 2, with twice the room before a release | 1.45, 258 | 1.45, 254 | 1.46, 255 |
| … and no order for a few releases in every 20th round | 1.42, 253 | 1.39, 245 | 1.39, 246 |
| … with next to no releases at all | 1.34, 250 | 1.29, 240 | 1.28, 230 |

So asking ahead gains most, and orders for releases then take a part back. 1.5 and 2 are not told apart. **Never releasing is best here**, but was not kept: sites would push every key that was ever near, and these runs are too short to show that cost.
The second change is milder. While up to 2,000 keys are pushed and one of the last 20 rounds needed orders, releases wait for the site's next order, unless it has 256 or could then fall silent. The built change was not measured without that.

Nothing is asked ahead unless most sites have promised to speak at the next beat, since a site that pushes cannot be silent. Nor is it with over 2,000 keys open, brittle or pushed, and one step adds at most 256. These bounds are reasoned, and not tuned.

| For probes, each for 27 s of the real run | Probes and answers | Outcome |
|---|--:|---|
| As they are | 0.08 to 0.12 | |
| No first probe for a crowd | 0.09, 0.10 | Not kept. No probe on one route showed in the count |
| 200 to 350 ms more for slow rules, confirmations and heartbeats | 0.08 | Not kept |
| … and 550 ms for the 3 s rule's updates | 0.04 | Not kept: a dead link would be found 200 ms later |

Letting slow replies wait for the next beat gained 0.01 in a backtest of 200 sites, and was not kept.

## The result

Real processes ran alternately on an idle machine of 32 cores, with fresh seeds and 45 s of calm. No answer was judged. No healthy site was missing, and no rule went unanswered for over 0.31 s.

| Seeds 21, 22 and 23 | `b222729a` | `bac1b678` |
|---|--:|--:|
| Messages | 2.05, 2.30, 2.21 | **1.58, 1.60, 1.60** |
| Bytes | 255, 268, 269 | 256, 258, 271 |
| The leader's cores | 0.65, 0.73, 0.69 | 0.67, 0.58, 0.65 |

These backtests set the code before beside `bac1b678`. Their answers are judged, and none broke a promise. All but the fourth have loss and distant coordinators.

| | Messages | Bytes |
|---|--:|--:|
| The 3 s rule, 800 sites, seeds 4 and 5 | 1.67 → 1.38, 1.86 → 1.45 | 260 → 248, 287 → 257 |
| … a window of 60 s, seed 6 | 1.50 → 1.27 | 233 → 224 |
| … 200 sites, seed 1 | 1.50 → 1.39 | 248 → 237 |
| `customers --for 0s`, 3,000 of them, 200 sites | 0.83 → 0.79 | 135 → **140** |
| … 800 sites | 1.37 → 1.26 | 235 → **250** |

**The goal of 1.5 is missed by 0.1.** Beyond the beats there remain about 0.27 for the slow rules, 0.2 for the 3 s rule, and 0.08 for probes. The sites that are away are probed about every 2 s instead of every 9, for 0.02, which was not traced.

**This will do nothing at the target**, whose 3 s rule has 5,000 pushed keys. Its 5.5 messages were not counted. If every round there asks all sites, beats and steps alone are about 3.4, and 2.0 needs another design.

## What has been run on `bac1b678`

- Passed: the protocol's unit tests and stories, the lab's `backtest` tests, clippy for the protocol, and `sim --large --seeds 7000..7012`.
- **The saved plans have no verdict.** Their test timed out after 600 s, at idle priority on a full machine. They have since run, with the mends of `64173d97`: 610 pass, 11 fail as is known, four known failures now pass, and none fails anew.
- Not run: the model checks, every other crate's tests, the fleet tests, the fault scripts, a takeover on real processes, and the figures of [the performance page](../docs/performance.md). Those for the 3 s deadline may have moved.
- A backtest of all ten rules at 800 sites did not finish in the time that it was given.
- The new unit test covers only the mark. No test fails if the policy stops asking ahead. The backtest of 200 sites above would do for one, and takes 20 s.
