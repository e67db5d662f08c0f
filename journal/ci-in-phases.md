# Tests in phases, and judges that excuse less

**The problem.** Two of the last four runs of CI had failed, mostly by chance, and the cure had been to loosen judges. The outside review of a8ed07c0 named five causes: real deadlines on shared cores, staging by sleep, fresh dice, a judge that looked for excuses, and new lints.
All figures below are from a machine of 32 cores that had other work, with a load of 30 to 480.

## What the tests need

We ran the 388 tests on real processes twelve at a time on four cores, with optimised daemons. They lasted 5,800 s in all, and used about 1,300 s of processor time. So most need a quarter of a core.
384 passed even so. Three storms were late for lack of cores, and one failure was [a race in the test bed](bugs/test-bed-stops-a-member-before-the-last-batch.md).

They used to have four cores each, on paper, beside simulations that were counted as one and used every core. Now they run after the simulations. Most have two cores, browsers and storms have four, and the dashboard of 800 sites has the machine.

| Step | Seconds at 5459c2a4, beside other work |
|---|--:|
| The build, at `opt-level = 2` (55 minutes of processor time) | 380 |
| Beside it: Clippy, the fuzz targets, the scripts | 173, 80, 38 |
| The simulated tests | 771 |
| The tests on the real clock | 519 |
| Both black-box checks | 153 |
| In all, with every test passed | 1,830 |

**Wrong guesses.**

- We gave every simulation four threads. The saved plans then took 499 s, where the runner allows 600, so they now have a thread on every core. The traffic targets take 453 s on their four, and are what is left to shorten.
- A profile of its own for the tests would have built every dependency twice. Variables in `test.sh` change only our own crates.
- A pinned toolchain would make everyone download it. Clippy's warnings bind under the `rust-version` instead.

## Staging

| Test | Change | Runs since |
|---|---|---|
| `a_leader_that_dies_half_way_through_a_thousand_pages…` | The receiver kills the leader at its hundredth page | 9 of 9 |
| `a_clone_that_answers_a_new_leader_first…` | The real site also waits until the clone has an order | 12 of 12 |
| `an_alertmanager_that_the_leader_cannot_reach…` | One try in place of three. It is no race: Alertmanager's timers bring the repeat, always after about 65 s | 84 of 84 |

**The torn reference still has three stagings.** Its first order was no reference in 3 of 16 runs on busy cores. In those the leader logged no resync, and sent an order of 9 to 14 bytes, 0.4 to 0.8 s after the crossing.
By reading, that is the plain cut that `cut_at_crossing` falls back on when it has no zone at the newest sums. Waiting for the next reference would then not help, since by that time standbys relay it. A wire that closes at the first long order would always tear one, but sometimes after the alert, which is a weaker story.

**The paused site of 800 is still ignored.** No idle machine was free to show that it is steady. One try on four cores ended as it started, on a port that was taken.

The review's other suspects hold a true deadline, or have a sleep with a second or more to spare. They are unchanged, and passed on a third of a core each.

## The black-box judges

- **A stall prolongs a deadline by its overlap.** It was an outage of every node. We froze all processes for 0.8 to 2.5 s about ten times in a run. In three such runs no answer was late or wrong by the new judges.
- **One of those runs showed [a cause of chance failures](bugs/judge-takes-sums-after-the-end-for-zero.md)** in the old judge too.
- **A judge that has checked nothing fails the run.** Two of the frozen runs now fail so, since the stalls covered their maintenance. The short trial exempts six judges, whose occasions it does not stage or leaves to its dice.
- **`unseen.py` works out the filled value,** from each site's hole, word and own records. A record does not show which report the leader had last, nor a hole's very ends, so it tries those within what the record allows. Rules 3 and 6 are still clauses beside that value.
  A new judge holds each opening and end of a page against it, 2 to 15 times in a short run. It does not judge customers, of which the leader may have no word.
- Our first version took any outage of a coordinator for a takeover, and then allowed the store's older word. A second reader found that this would pass a crossing that a takeover hides. It now needs a new term, and no mirror.

| Check, on the rules in which a returned site speaks for itself | Runs | Failed |
|---|--:|--:|
| `promises.py --short` | 43 | 1 |
| `week.py --seconds 100` | 5 | 0 |

A record of seed 1 still has each of the 56 mutations caught that it gives an occasion for.

The one failure was on starved cores: two leaders in a row stepped down for lack of processor time, and two pages came 4.5 s after their change. Nothing was wrong.
