# The fixes after eda14fda

These were aimed at small wrong answers, and at a test of `audit` that failed by chance because of [a real bug](bugs/restart-forgets-when-keys-were-forgotten.md). They came in two batches, and the first ends at 408d672c.
[Their changes to tests](review-of-tests-changed-after-eda14fda.md) and [their cost](cost-of-the-fixes.md#all-fixes-since-ff81bee6) have pages of their own.

## Every run at 800 real sites

These are full runs of the outside review's `at_size` rig, [as before](fixes-after-f9bd6531.md#every-run-at-800-real-sites), on 32 cores that ran nothing else.

| Code | Customers | Result |
|---|--:|---|
| ff81bee6, three runs | 100,000 | One passed. One had late changes, and no answer for 5.2 s. One served an old SAFE |
| eda14fda, three runs | 100,000 | All passed. Two had one page that took 3.1 s while sites were away. The longest time with no answer was 1.6 s |

## The first batch

| Run | Code | Result |
|---|---|---|
| The 209 outside reproductions | b143952b | 207 closed, and one could not set itself up. [One is open](bugs/short-absence-pages-a-failing-customer-again.md), and shows in 5 runs of 32 |
| A tester's own record, in six runs of up to 240 sites | eda14fda | No acknowledged batch was lost, no value was untrue, and no epoch went back. In the longest run four pages resolved in an incident, eight were late, and two statuses named the wrong cut |
| The upgrade from ff81bee6, with alerts firing and waiting | eda14fda and later | Nothing was lost or repeated with all sites present. [One page was false](bugs/upgrade-beside-an-absent-site-pages.md) beside an absent site |
| `checks/`, with a load of 240 to 750 | 2c7b230d | `every_shape`, `full_tables`, `access_log`, `groups`, `many_keys`, `flood_failovers`, `silent_flood` and `week` passed. `stories` and `every_key --seed 41 --down` broke on [repeats past 1,000 ids](bugs/repeats-past-a-thousand-ids.md), and the second on a resolution behind a flood too. `storm` and `mass_change` were late. Sixteen trials of `operations` passed, and the rig of its two power losses failed |
| The tests on real processes, 13 times under load | Various | The test of `audit` and one of the dashboard each failed once |

Three testers of eda14fda showed 27 bugs. Four testers of the fixes showed 18 more, and about 16 of those were caused by the fixes.
Six fixes were undone, since they did more harm than their bugs: three of the pager, and one each for [a drained site](bugs/maintenance-restarts-a-wait.md), [a short window over a long one](bugs/gap-pages-a-comparison-of-windows.md) and [stray lines in an outage](bugs/outage-beside-strays-is-never-paged.md).
[One was kept](bugs/new-disk-hides-a-new-keys-failure.md) although it can page falsely, since its bug lost a page.

The wrong guess was that a small fix is a safe one. Nearly every rule that withholds a false page beside a gap also withheld a true one, and only a tester who tried the opposite input found that.

## Seen by the last tester, and not traced

408d672c has these too. They have no expected failure.

- A site's exporter is down for 4 s, its traffic then truly falls, and the site is stopped for 3 s. [The page of that fall against the past](bugs/overlapping-restarts-page-a-low-total.md) was lost in 1 of 3 runs, and in 2 of 3 at 408d672c.
- A failing site that is paused or down for 4 s of every 5 pages no mean until that ends, and the mean is SAFE for some seconds afterwards.
- An exporter that was down for 6 s paged a low total and a fall. So did a site that returned together with the only coordinator after 8 s, in 4 of 4 runs. Both are probably known issues.
