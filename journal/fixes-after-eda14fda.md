# The fixes after eda14fda

These were aimed at small wrong answers, and at a test of `audit` that failed by chance because of [a real bug](bugs/restart-forgets-when-keys-were-forgotten.md). They came in two batches, and the first ends at 408d672c.
[Their changes to tests](review-of-tests-changed-after-eda14fda.md) and [their cost](cost-of-the-fixes.md#all-fixes-since-ff81bee6) have pages of their own.

## Every run at 800 real sites

These are full runs of the outside review's `at_size` rig, [as before](fixes-after-f9bd6531.md#every-run-at-800-real-sites), on 32 cores. Those of ff81bee6 and eda14fda had the machine to themselves.

| Code | Customers | Result |
|---|--:|---|
| ff81bee6, three runs | 100,000 | One passed. One had late changes, and no answer for 5.2 s. One served an old SAFE |
| eda14fda, three runs | 100,000 | All passed. Two had one page that took 3.1 s while sites were away. The longest time with no answer was 1.6 s |
| cb2ddc53, beside a tester's fleets | 100,000 | **Failed.** Just before the storm the machine's load went from about 25% to 87%, for a cause that was not found, and healthy sites went missing. 1,705 of 5,035 pages were late, by up to 1.4 s. A keyed rule had no answer for 6.6 s, and two incidents were paged twice. No value was untrue |
| cb2ddc53, with priority over one build | 100,000 | Passed, with a load of at most 39%. One page took just over 3 s while a site was away. The longest time with no answer was 1.6 s |
| cb2ddc53, alone | 1,000,000 | It ran to its end, but **was not judged**: the rig's checker was stopped after six minutes, at 96 GB |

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

## The second batch

After cb2ddc53 the product changed only in [one condition](bugs/short-absence-pages-a-failing-customer-again.md). Three testers of 408d672c showed 23 bugs, and by their runs ff81bee6 has nearly all of them.
Four testers of the fixes showed 14 more, and all but one of those were caused, widened or brought back by a fix. Three fixes were undone: [files behind a link](bugs/tail-skips-a-file-behind-a-link.md), [rare batches](bugs/strays-beside-rare-batches-blind-a-site.md) and [the keys of a site on maintenance](bugs/maintenance-parts-a-status-from-its-page.md).
Where the old bug was the worse, the fix was kept, and the new bug is a known issue. At least two of those are worse than ff81bee6: [a page that repeats after a restore](bugs/restore-swallows-a-failure-elsewhere.md), and [a share whose divisor is NaN](bugs/one-nan-series-blinds-scrape.md).

| Run | Code | Result |
|---|---|---|
| The 209 outside reproductions | d94fb880 | 208 closed. In `coordinator_restart_pages_a_webhook_again` the rule did not fire within 20 s of the restart, which that script counts as a failed set-up. It closed in 200 further runs, and the cause was not found |
| The upgrade from ff81bee6, with 41 open pages and 7 waits | cb2ddc53 | Nothing was lost or repeated |
| 2,000 fresh imported alerts against promtool | ade6836c | All agree. They draw no NaN, no log lines, and no fractions but those of seconds |
| [Sweeps of every kind](sweeps-of-every-kind.md#the-sweep-at-408d672c) | 408d672c to f294c2e6 | No wrong SAFE |

### The record against the promises

A tester's rig ran on cb2ddc53: four fleets of 9 to 240 sites with 314 faults, among them kills, pauses, cuts, empty disks, maintenance, edits, 1% loss and wall clocks that step and drift. One site was dead throughout the faults. Its checker shares no code with the product.

| What was checked | Cases | Broke |
|---|--:|--:|
| A cut holds exactly the acknowledged batches | 917,123 | 0 |
| A status names a cut whose value and side are true | 30,616 | 0 |
| Epochs never go back | 440,217 | 0 |
| Never SAFE past a lease | 348,211 | 0 |
| A status comes by its deadline, without loss and with it | 9,383 and 3,605 | 0 |
| Every lasting failure is paged | 1,557 | 0 |
| A page comes by its deadline | 1,172 | 0 |
| No page ends or repeats in its incident | 4,722 | 0 |
| A page ends once all is back | 6,174 | 0 |
| No false page | 3,460 | **24** |

21 of those are [keys beside an absent site of which the leader has no last sums](bugs/takeover-during-a-site-restart-pages-falsely.md), and one is [a surge after a lost disk](bugs/new-disk-pages-a-surge.md). Two were not traced: a mean over two windows, and a low key, each a partial finding beside absent sites.
The rig's other 24 checks held. It does not check the connectors, `explain`, namespaces, restores, credentials or the traffic, which only the testers' own runs of 408d672c and the tests cover. So **not every promise was checked from outside on that code**.

### Leads of its testers

Each was seen once, or only read in the code.

- At 240 sites on busy cores, changes were 3.5 s late after a leader's pause beside the loss of a member of etcd. A site that never had a key died with the leader, and held that key's page for 20 s.
- A failing site that is down for longer than the window, with shippers that do not retry, resolves its page as it returns, and pages again.
- A key of one site pages briefly as that site returns from a long maintenance.
- A site that is killed within 5 s of the return of a source which it never marked as down may forget that gap.
- `store restore` refuses a saved rule named `SafezoneStandby` that an upgraded store still runs.
- An import cannot read a histogram's bound of over 9.2e12, ignores the labels of recording rules under `and`, and lets `.` match a newline.
- HAProxy's lines are rejected if a captured cookie has a space or a quote. A Docker line with its keys in another order is taken without its inner fields.
- `the_top_of_a_million_values_is_exact` failed once under a load of 166. It and five other tests on real processes fail when they are starved of cores.

## Seen by the last tester, and not traced

408d672c has these too. They have no expected failure.

- A site's exporter is down for 4 s, its traffic then truly falls, and the site is stopped for 3 s. [The page of that fall against the past](bugs/overlapping-restarts-page-a-low-total.md) was lost in 1 of 3 runs, and in 2 of 3 at 408d672c.
- A failing site that is paused or down for 4 s of every 5 pages no mean until that ends, and the mean is SAFE for some seconds afterwards.
- An exporter that was down for 6 s paged a low total and a fall. So did a site that returned together with the only coordinator after 8 s, in 4 of 4 runs. Both are probably known issues.
