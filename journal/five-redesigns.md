# Five redesigns at once

The outside review of b222729a put its 113 known issues down to a few causes. [Sources](sources.md) and [dated batches](dated-batches.md), [the nine rules](nine-rules.md), [the connectors](connectors.md) and [the import](import-of-vectors.md),
[generations](generations.md) with [the pager's cells](pager-cells.md), and [takeovers](statuses-across-terms.md) were built side by side to remove those. This file has what concerns them all.

## The shared change of formats

We could break the wire once, or append sections that an older node skips. Everything fitted into appended sections, so the version is still 7, and a fleet upgrades one node at a time.
The store has only new tags. The site's log has one new kind of frame, and checkpoints have format 4. Two archives of b222729a were checked in before any of that changed, one of them with open, held, kept, withheld and waiting pages.

`Gaps` stayed the only thing that the sources tell the rules for pages. A gap gained its size, so that one dead server of thirty is filled in as a thirtieth of its site.

## What the list of known issues says

At 85a93405, 75 of the 113 rows had left the list. **That is not 75 fixes.** About 20 became [stated biases](../docs/guarantees.md#the-biases) or documented limits, where the product behaves as it did or nearly so. Fifteen rows are new, and at least four of those are regressions.
Most of the fixes rest on tests by their own authors. The sources, the connectors and the import have had one short outside test, and the other redesigns none. [The review of the replaced tests](review-of-tests-changed-after-b222729a.md) read only a part of them, and found loosenings that are not justified, and one weakening of the first promise.

## What was wrong when they first met

The whole suite first ran at afb7d7b0: 2,605 tests passed and 21 failed, and both black-box checks failed. At 85a93405 2,639 passed and 2 failed, which are the first two rows below.

| What fails | What is known |
|---|---|
| The saved plans `negative-part-returns-as-a-fall` and `returned-site-shrinks-a-missing-sites-part` | Each has a false page, and b222729a passed both. They are regressions, so they are not marked as known failures, and the test of saved plans fails |
| `a_fleet_outlives_the_links_that_heavy_loss_ends_and_its_lateness_is_counted` | It needs a change after 200 s under 30% loss. b222729a has one in 8 of 8 seeds, and this code in 5 of 7, which is too few to tell a regression from chance |
| `checks/promises.py --short`, in some runs | A page is held for a site that died just before the failure ended elsewhere. The machine compares one cut with the next, where rule 6 asks about the other sites at the tick of the departure |
| The review's scripts `still_data` and `rules_test_resolves_a_key_while_its_rule_is_blind` | Both were closed at b222729a. `waits_run_on_through_ticks_that_nobody_judged` failed once, on starved cores |

`checks/week.py` had a stuck page in one of four runs, for a bystander that was lost with the leader. f4ab5301 is meant to mend that. Both black-box checks passed their one run at 85a93405.
The review's `restore_resolves_a_firing_page` fails as the design says that it must, and [a mended copy](generations.md) passes. Its `digit_field_never_pages` races with an edit, also at b222729a.

The commits from 804c4fff on mend those. The test under heavy loss leant on its dice: over 60 seeds b222729a makes 13.5 ± 0.5 changes, and this code 13.6 ± 0.4.
The early page after a pause was in b222729a too: a cut from before the pause was judged again if a site was missed just after it.

## What a tester found

These showed on real processes at 85a93405. All are mended. The files on [sources](sources.md), [the connectors](connectors.md) and [the nine rules](nine-rules.md) have the cures.

| Harm | How to see it |
|---|---|
| A page resolves | A server with half of its site's traffic fails for part of a window, and then goes dark. The rule is UNCERTAIN |
| A wrong SAFE | Of two clones with one name, the large and failing one dies. The small one restarts with its own state, and takes the dead one's place |
| A wrong SAFE | A server joins with half of the traffic, and dies. Its share seems to be taken over the whole window, and so is within the tolerance |
| A false page | A log of two days ago is unpacked beside a log that is named by the day, and counts as current |
| Input counts twice | A log is copied to a name under `tail`'s pattern. Or `tail` or `scrape` starts on an older copy of its state, and sends time that is covered |
| A late resolution | A held page and `source_down` outlast `sources retire` by nearly a window |

Counts stayed exact through 40 kills and pauses with rotations, backlogs paged nobody, and true failures inside them paged.

## What is left

The whole suite and both black-box checks passed at ce1326cf, in 26 minutes. Of the review's 232 scripts, 230 were closed there. The other two are the cases of `restore_resolves_a_firing_page`, which fail by design.

| Work | Missed |
|---|---|
| [Sources and connectors](sources.md#where-each-condition-stands) | 4,309 lines, for 3,487 |
| [The nine rules](pages-after-the-rules.md) | 2 of 630 fresh seeds were wrong, and [8 of 1,756 more](outside-check-of-storms-and-restarts.md) wrong or late. On 180 plans there were 8 false pages for b222729a's 5, and 29 stuck for 22. For keys the checker mostly accepts either answer |
| [Restores and the pager](pager-cells.md) | 7,847 lines, for 7,500. A new key in a takeover among a million takes over 6 s |
| [Takeovers](where-the-time-goes-after-the-mends.md) | At the target a rule had no answer for 7.7 s, and 31 healthy sites were called missing. The row 26 has had no fix |
| [Traffic and scale](fewer-probes-and-scans.md) | 4.7 messages at the target, for 2.0. At 30,000 customers they have risen by 8%. With 4,000 sites, two takeovers of three broke promises |
| [Pairs](outside-check-of-storms-and-restarts.md) | Two faults that each take two bad disks. A lone site restarts to become a pair |
| [Queries](queries.md) | A top 10 from the logs takes 3.6 to 5.4 s. Acknowledgements under queries are not measured, and the simulator draws no query |

## Failures of the whole suite

On 5525b31d, `a_page_that_waits_for_a_site_is_listed_and_excusing_that_site_says_what_it_does` failed, and again in 7 of 8 repeats. Since 1f27a67f, a site that was excused within two ticks of being missed was still awaited, so its page stayed open.
20cb3fbf mends that by asking whether the site had been seen missing. With it that test and the story of 1f27a67f passed six times of six.

At a1867fe9 `checks/promises.py --short` failed in two of four runs, beside other work.
In one, a key's page was held for a site that had been dead for 8.5 s, 0.3 s after its return, and `checks/unseen.py` found no rule for that. In the other, a regional keyed rule's own finding said that it was across, and the judge of its groups disagreed.
[The first was the judge's fault, and the second the product's](black-box-judges-that-failed-by-chance.md).

## Wrong guesses

- We expected the machine and its checker to meet in the simulator, and that to be enough. They agreed on fresh seeds while `still_data` failed on real processes for every kind of event, since the checker accepts any set of awaited sites.
- We expected fewer lines. `notify` fell from 9,734 to 7,922, short of 7,500, and the connectors grew from 3,487 to 4,064.
- Several changes had had only the linter since their last rebase. The whole suite first ran too late to mend all that it found.
