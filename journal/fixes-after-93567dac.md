# The fixes after 93567dac

These were aimed at the wrong answers that [the first fixes](first-fixes-after-ff81bee6.md) had left. They did not finish them: [the known issues](../README.md#known-issues) have the rest.

## What was run

| Run | Code | Result |
|---|---|---|
| The 209 outside reproductions | 144 at 3b133147, and 65 at 241f0b61, among them all on absent sites and on input | 207 closed |
| `short_absence_pages_a_failing_customer_again` | 241f0b61 | **Open:** 1 of 879 customers that were across throughout got a second page. It is not traced |
| `firing_flood_loses_other_pages` | Both, on busy cores | **Open** in 4 of 4 runs of a test build: other rules' pages were not all among a webhook's first 1,000. A test build from before these fixes failed 1 of 2, and release builds from before and during them passed 4 of 4. It is not traced |
| `checks/promises.py --short`, 23 runs, up to 14 at once | 241f0b61 | It showed [a page that an excused site holds](bugs/excused-bystander-holds-a-page.md). In one run, 0.7 s after a site returned on an old disk, a partial cut named its old log and no batch, and an incident ended on that. [It has since been traced](bugs/old-disk-answers-for-a-tick-before-its-start.md) |

## What they cost

A site's processor time for a million nested lines of 1 KB, in seconds. Release builds ran in turn on a machine that ran nothing else.

| Against | ff81bee6 | The fixes |
|---|---|---|
| 9c5870ca, while the host withheld time in the last two pairs | 1.78, 2.04, 2.33 | 1.73, 2.58, 2.55 |
| The same with a million keys and short lines | 1.38, 1.94, 2.03 | 1.35, 2.06, 2.07 |
| 49f54b2d | 1.49, 1.76, 1.87 | 2.00, 1.55, 1.94 |

The last median is 10% higher, and the ranges overlap. Traffic and the leader's time have not been compared.

## What went wrong

- Testers found that about twenty-five problems came from these fixes. The worst were a rule that crashed the coordinator, an import that cut off sites of ff81bee6, a wrong SAFE from checking ages by default, and true pages that were withheld. Those are mended.
- Having large sites push every key of a low total overloaded the leader, and was undone.
- [A page may now part from its status](absent-sites.md#input-that-no-status-counts), and the checker had to follow. [The review](review-of-tests-changed-after-93567dac.md) found that it now allows more than that needs. **Its excuses in `pages.rs` and `guesses/uncounted.rs` are still too wide.** What was narrowed after that review has not been reviewed.
- Running the slow simulations for each change apart saturated the cores, so the largest changes reached their testers late.

## Not done

- No tester has tried the mends of their own finds, from 8affb34f on. Their scripts were run again, apart from the one on large sites and three that need an Alertmanager.
- No record of clients' requests has been checked against the promises since these fixes.
- Many new tests were not seen to fail without their fix.
- Nothing was run at 800 sites, and nothing was done about lateness.
