# What was still wrong under the nine rules

[The rules](nine-rules.md) ended fewer pages early than `b222729a`, but [missed more failures and left more pages open](judging-pages-by-the-rules.md#again-with-sites-that-report-their-downtime), and some fresh seeds were still wrong.
Each was traced with a line for every finding, which had each absent site's word, weight and verdict.

## The causes

| It showed as | Cause | Fix |
|---|---|---|
| A region's outage did not page beside a dead site (`--never-whole` 9100044) | The other sites' total was that of when the dead site's sums last *changed*. They had stood still through an earlier outage, so the others seemed never to have had half | The leader keeps two leases of totals, and takes that of the site's last report |
| A page stayed open for a healthy site | All sites that left together took the failure. So when the failing one of two returned, that was not over half | A site whose word is harmless takes nothing, if the others' words show the failure |
| The same (`--never-whole --sources` 9300058), by reading | A taker that had returned stayed on the list, and counted as unseen when it next left | It leaves the list, and a stored count says how many have |
| `waiting_for` named healthy sites, and retired ones | It had every site that left during the page, and stood while `keep_firing_for` ran | The same test of a word. A site that no longer counts leaves the list |
| A ticket came without its wait (`--still` 9100013) | A new leader judged ticks from before the site had left, and dated the wait by those | The wait starts no sooner than the departure, as that of rule 7 did |
| The same (9100126) | In the shrunk plan it was the checker, which tried only the last crossed tick as the ticket's cut | It tries each. The seed passes |
| Pages moved when a restarted site was put on maintenance | Rule 8 gave up any unseen site, and a site is unseen until its first batch | It gives up only a missing one. That deletes a case |
| A key's page ended without a dead site's small part | A small debt names only its bucket, and last words dropped those | They keep them. The store does not |
| A customer of a dead site with over 1,000 keys did not page, nor one of over four dead sites | The leader asked only for the names of keys that few small sites had | It also names the keys that large sites vouch for. Within the same 10,000, the others give way to the rare ones |
| A new rule waited two minutes for a dead site | Last words went by the rule's name | A rule without keys takes those of any rule with the same sums and sites |

**Harmless** means that the value would be back if every one of the sites had said the same. "Not across by itself" would clear each of seven sites that only together are over a total's limit. The fewest sites whose absence ends the page would list four of those seven.

The names cost their bytes once for each leader and edit, and room in the store. That was not measured.

## Why more pages were missed or stuck

Both builds played the plans from 7100000 on, and the marks were compared plan by plan. Most of the difference had one cause. **A failing site returned well, and its old word went on filling its hole for a whole window.**
So the page stayed open, and the next failure joined it. With a window of ten minutes that is up to ten minutes, although the manual said that the page ends. The mirror of it made a site that returned failing page late.

A site's own records, stretched over the hole, now stand in for its word once it has had a lease of them. Either reading may end a page. Only a statistic of records opens one so, since traffic comes back slowly.
A site that has lost acknowledged input keeps its word, because that input is still a part of the true value.

| 150 plans of `--never-whole` | False | Missed | Repeated | Early | Stuck |
|---|--:|--:|--:|--:|--:|
| `b222729a` | 15 | 41 | 15 | 4 | 23 |
| The rules before | 8 | 51 | 14 | 0 | 40 |
| With the mends, after a lease | 8 | 45 | 16 | 2 | 35 |
| … after 2 s | 8 | 45 | 17 | 2 | 25 |
| … after 1 s | 8 | 40 | 17 | 4 | 24 |

| 300 plans of `--gaps` | False | Missed | Repeated | Early | Stuck |
|---|--:|--:|--:|--:|--:|
| `b222729a` | 11 | 34 | 42 | 53 | 26 |
| With the mends, after a lease | 0 | 46 | 13 | 17 | 21 |
| … after 2 s | 0 | 44 | 14 | 19 | 16 |

Those are of drafts that only ended pages so. Four of the missed in `--gaps` came of the attempt about floors, below.
**We kept the lease, although a second scores as well as `b222729a`.** What it gains is pages that end a few seconds sooner, where the score's bound happens to fall. It would judge ten minutes by a site's first batch, while a shipper with no name may still be backing off.

The final build and `b222729a` then played 180 fresh plans from 12100000 on: 90 of `--gaps`, 50 of `--never-whole` and 40 plain ones, with 4,240 failures.

| | False | Missed | Late | Repeated | Early | Stuck |
|---|--:|--:|--:|--:|--:|--:|
| `b222729a` | 5 | 50 | 4 | 25 | 24 | 22 |
| Now | **8** | 45 | **15** | 9 | 5 | **29** |

**So it is still not as good in every count.** Each has stuck pages in 13 plans. The 1,300 earlier plans were not all played again.

### Where it is still worse

| Case | Plans |
|---|---|
| A failing site returns, and within a lease it leaves again or a new failure begins. The old page goes on | `--never-whole` 7100016, 7100095, 7100096; `--gaps` 7100062 |
| The score's bound falls within a lease of such a return | `--never-whole` 7100063, 7100090, 7100125, by their times alone |
| A short failure begins beside a missing site, just as its rule is edited, or while its own site has a hole. It pages late or not at all | `--never-whole` 7100082; `--gaps` 7100171, 7100213 |
| Not traced to a cause | False: `--never-whole` 12100048 and `--gaps` 12100052. Stuck: `--gaps` 12100022, 12100029 and 12100032, and `--never-whole` 12100040. Late: `--never-whole` 12100009, 12100016 and 12100027, and `--gaps` 12100046 |

The simulated sites of `b222729a` report no holes, so it ends a page at the first batch after a return. That is also why it ends so many early.

## What failed

| Attempt | It gained | It lost |
|---|---|---|
| A floor that was lent before another site's return is no answer to rule 3. It is in the commit before 17ae5f51 | `6300402027-still` passed under 30 timings, where 5 had failed | Four true failures never paged, in 2 of 300 plans (`--gaps` 7100141 and 7100201). In the second, a site returns failing and the others leave 0.7 s later, which looks just like that plan. It stays the stated bias of a customer that fails at the sites at hand |
| A full site that cannot list its keys explains a crossing, as one that lists the key does | The healthy customer of `…_turned_away_and_cannot_list` did not page. 36 saved plans of floods passed | A failing customer with no records at that site paged after 11 s, where the promise is 3. Any visitor could do that to every small customer |
| Dropping the second narrowing of `waiting_for`, as the test of a word seemed to cover it | Five lines | A site that had restarted during the failure was listed for its old word, and its next failure got no page. Three tests on real processes caught that |
| Taking a new disk's word although it owns up to no loss, in 11d3c98f | `--never-whole --sources` 11000116, in which the old disk's failing word holds later pages | The first sums of a new disk can pass for complete, so a page ended 3 s early in `site-that-was-seen-well-holds-a-page`. It needs to know when the loss was found, and is a known issue |

**After a restore, or an edit to sums that no rule had, a failure still waits for a dead site.** The fact that would decide it is the other sites' new sums at the tick at which that site left. Only their logs have it, so it takes a query of the past from the kernel. That was not built.
A site's size would bound what it can explain, but only for counts, and no backup knows it as of now.

Two cases of [a keyed total](bugs/keyed-sum-resolves-without-a-dead-sites-part.md) are biases, each with a test of both histories. A site says nothing while its part stays within its share of the limit, or within its floor.

## What was run

630 fresh seeds were run as the mends went in, and two were wrong. That is far short of 5,000 of each kind. Only those from 13000000 on had the final build.

| Kind | From 11000000 | From 13000000 | Wrong |
|---|--:|--:|---|
| Plain | | 80 | |
| `--gaps --sources` | 160 | | |
| `--never-whole`, the first with `--sources` | 150 | 30 | 11000116, above. 13000007, below |
| `--still`, likewise | 40 | 20 | |
| `--dense` | 100 | | |
| `--tables` | | 30 | |
| `--rolling` | | 20 | |

In 13000007 two sites with 480 of 1,680 each are lost, and the rest then fall to nothing. The machine drops a word only if the sites at hand had half of the whole, as the manual says, so it does not page for 14 s or more.
The checker asks only that they had as much as that one site. Its reading pages sooner, and was not tried. The build before these mends fails the same way.

`still_data`, with no opening excused, was clean in 38 of 40 runs of the first mends, five for each of eight events. The other two did not finish, since the stopped sites were not all back within 40 s. Six fleets and a sweep shared four cores, and that was not traced.
It was clean in 16 of 16 runs of a later build, which had every mend and also 11d3c98f. That build passed the script of section 13 too, and the test of the incidents that `b222729a` stored.

`monitor/pages` has 1,496 lines. About 60 that decide nothing were moved out to keep it so: the type of a last word, and the choice of a hole to name. Its second copy of the rules was deleted.

## Tests that were replaced

| Test | Why |
|---|---|
| `a_crossing_that_needs_the_records_of_an_awaited_site_is_the_same_incident` | Its site was healthy, and is no longer awaited. The failing one now returns, and the old story expects a new page, as [a reader had](outside-check-of-the-redesigns.md#can-the-manual-be-read) |
| `a_failing_site_that_refills_its_window_beside_a_missing_bystander_has_one_page` | Its site had no error for 20 s, which is now a recovery. The errors come each second |
| `a_site_that_left_before_a_rule_was_applied_explains_…` | The old rule had the same sums, and so now lends its word. It has others |
| `a_page_resolves_once_it_is_only_just_back_…`, an expected failure | It is a test of the bias |
| The search's model, and the checker | They follow the changes to rules 1, 4, 6, 7 and 8. The checker's were made by the machine's author, for its own author to read |
