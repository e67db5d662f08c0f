# The fixes after f9bd6531

These were aimed at the wrong answers that [the last fixes](fixes-after-93567dac.md) had left or caused, at the checker's excuses, and at lateness. Most of the lateness got only a test that is expected to fail.

## Every run at 800 real sites

The outside review's `at_size` rig has 800 processes on one machine of 32 cores, 20 to 160 ms away, here with 100,000 customers. Its full run has hovering values, eight lost leaders, a paused site and a storm of 5,000 keys.
**No run had the machine to itself.** Each had priority over builds and other tests.

| Code | Phases | Result |
|---|---|---|
| f9bd6531 | Full | **Collapsed** a few seconds after the paused site returned. Up to 684 sites were missing for the last 37 s, and 4,801 of 5,002 pages were late or never came |
| f9bd6531 | The paused site and the storm | No promise broke |
| f9bd6531 | All coordinators on one core for 15 s, then all sites on three | The first broke nothing. The second made up to 59 sites missing, and five changes up to 2.1 s late. It recovered by itself |
| f9bd6531 | Full | **Collapsed** at the same point, for 16 s. 3,641 of 5,046 pages were late. Two takeovers on saturated cores were late too |
| f9bd6531 | One site paused, then 480 | No promise broke |
| f9bd6531 | Hovering, then 480 sites paused | Healthy sites were briefly UNCERTAIN |
| 91ee02aa | The same, with four such pauses | No promise broke |
| 06137b64 | Full | No collapse and no wrong answer. **As the storm began, 147 of 4,897 pages were up to 0.14 s late**, 5 resolutions up to 0.35 s, and the keyed rule had no status for 0.4 s |

In the second collapse the whole machine stalled for a second, and most sites went missing. The leader then used 3.5 cores for 20 s, and its round took no step for 12 s.
91ee02aa mends the likely cause: each site that left cost a row for every key that had a name. One full run without a collapse does not prove that.

## What else was run

| Run | Code | Result |
|---|---|---|
| The 209 outside reproductions | c954fd59 | 207 closed, and none open. Two could not set themselves up, and closed when run again. One had found its port taken, and the other's fleet was not calm, which is not traced |
| `checks/promises.py --short`, four at once | 39c34567 | One failed, by a mistake of [its judge](review-of-tests-changed-after-f9bd6531.md) |
| A tester's own record, of 195,862 batches and 311 faults at up to 240 sites | f9bd6531 and 327063e8 | No batch on a kept disk was lost. That tester showed ten bugs |
| 150 fresh seeds of `--still` | The incident machine's fixes | Four are wrong, as they are at f9bd6531 |

## What went wrong

- A tester of the fixes found that six of them had caused a new bug. Five were mended, and [one was undone](bugs/one-dead-source-counts-as-its-whole-site.md).
- `on_steady_traffic_no_short_absence_opens_closes_or_repeats_a_page` draws new cases in each run, and found a real bug in one. It can fail again in that way.

## Seen, and not traced

- A keyed rule was once FIRING on a cut with no key across, 1.3 s after a restarted site returned from maintenance. [That is now fixed](bugs/keyed-rule-fires-on-a-cut-of-other-keys.md).
- On cores that were seven times oversubscribed, one run of `checks/promises.py --short` broke the judges of acknowledgements and of cuts, beside a site on an old disk.
- Rows of zeros grew the leader's book by 17,000 statements a second, to 3.9 million. No run was long enough to see that stop. [They are now bounded](bugs/rows-of-zeros-outgrow-the-book.md).

## Not done

- No tester has tried the mends of those six, the pages that leave side by side, `store confirm`, or any fix after a22205d9. No record of clients' requests has been checked since the fixes.
- A million customers were not run. Traffic and the leader's time have not been compared with ff81bee6.
- The tests that used to fail by chance were not run 50 times. The pager's and the checker's new tests were not seen to fail without their changes.
