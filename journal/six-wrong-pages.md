# Six wrong pages, and an explanation that outlasted its failure

**The problem.** [A black-box check](black-box-judges-that-failed-by-chance.md#in-the-product) saw a customer with 89% errors page 12 s late, and six runs of the simulator were wrong, four of them in [an outside check](outside-check-of-storms-and-restarts.md#the-simulator).
Each run was shrunk, and the pages were traced with a line for every finding.

## The late page

**Our diagnosis was wrong.** A site that has a last word explains nothing, even if that word leaves the key out. In 18 simulated imitations of the run, the page came within 3 s of the kill.
The run was of 11010fac, which still had [an attempt that was taken out](pages-after-the-rules.md#what-failed) in f80ba084: a floor was no word if another site had just returned. In the record, one had, 3.4 s before the kill.
That is by reading, since the old build was not run again. A story of that history now guards it, and has never been seen to fail.

The complaint did hold for a site with no word at all, as after a restore, an edit of the value, or its loss together with the leader. Nothing at the other sites could end its explanation.

| Way | |
|---|---|
| The site explains the excess at the first cut, and no more | Not built. Noise would end half of all explanations at the second cut |
| It is taken to be no larger than the sites at hand | Not built. A small failing site would page on still data once a large one was lost |
| **It ends once the sites that lack nothing have doubled their value, or halved it under `below`** | It is the factor that rule 4 already has for a low total's last word. Still data never end it |

The value must also be beyond twice the limit, or half of it. What it is compared with is not stored, and is noted afresh whenever a site comes or goes.
Its price is a false page where a failure at the sites at hand doubles, and the unseen site had enough good records to cover even that.

## The six runs

Each is now a saved plan, which fails at b5766923.

| Seed | Cause | Fix | The opposite input |
|---|---|---|---|
| `--restores` 9910010 | It was no fault of the restore. No fingerprint has `unseen_for`, so an edit of that alone never reached a running rule's explanations | Such an edit begins a new monitor, as one of `resolve_on_partial` does | A story also prolongs it |
| `--still` 9929088 | A site with a negative part had left before another, and so was not in the total of that one's word. Its return passed for a halving | The part is added to that total. If the site returns with a hole, it is not taken out of it | A true fall pages, in the same story |
| `--dense --sources` 9945012 | Under a comparison of windows, a site was stretched over its hole and its floor filled that too. A floor does not say which window it is of, so a debt held one page and a credit put off another | A site that is stretched has no floor added | A site that lacks a whole window keeps its floor, by reading |
| `--never-whole --sources` 11000116 | A new disk's word was refused once its loss had left the window, as one that hides a loss | It is taken if it is a whole window after the loss that the leader found | The plan `site-that-was-seen-well-holds-a-page`, which the last attempt broke |
| `--clocks` 9947045 | A lone coordinator on a wrong clock took the middle of three times. That was a site's guess from before the store's last time, although its wall clock had been set since | Such a guess votes by its wall clock | The saved plans of clocks |
| 1036 | **The checker.** The status had recovered after its full `keep_firing_for`, while a hole still held its page. The checker allowed that only while the hole was in the window | It looks back by `keep_firing_for` | None was added. It still asks that the value was back for that long |

The checker also follows the new end of an explanation: it allows a page there, and does not demand one. The search's model has it too. **The machine's author made these three changes, and nobody else has read them.**

`monitor/pages` has 1,498 lines. Sixteen that only said when to store the last sums were moved out.

## What is left

The shrunk run and the five seeds below [have since been traced](last-wrong-pages.md).

- A failure that is at its worst by the first cut never doubles, and neither does a share of over a half. It looks just like still data. In a fleet where some site comes or goes every few seconds, the comparison keeps starting again.
- A new disk's word is still refused if its loss has been accepted, and the store keeps the old disk's word until the site leaves. Both are by reading.
- In a shrunk form of 9945012, one page stays open for 30 s or more. A paused site first reports a tick from within its pause, which becomes its word. The checker seems not to allow for such a word. That was not mended, and the saved plan is the whole seed.
- Under a keyed low total, a floor that was lent while a negative part was away still pages when that returns. It is [the known case of a small floor](bugs/pages-still-open-or-end-on-still-data.md), so the story has no keys.
- Five of 700 fresh seeds were wrong or late, and each was wrong at b5766923 too. None was traced: `--gaps --sources` 14004019 and `--still` 14100020 hold a page for the wrong sites, `--clocks` 14102055 pages before its `for`, and `--clocks` 14102044 and 14102078 stay UNCERTAIN too long.

## What was run

| On | What |
|---|---|
| The final code | All 685 stories. All 623 saved plans: 608 pass, 11 fail as is known, and 4 marked ones pass, as they do at b5766923. The six runs, seeds 0..200, 320 fresh seeds of four kinds, and clippy |
| The same logic before its last tidying | The 191 unit tests of `protocol`, with the search of three sites. 380 fresh seeds of seven kinds. The score of 70 seeds of `--gaps` and `--dense`, which equals that of b5766923 in every count, so it says little of the doubling |
| Nothing | Any test on real processes, the black-box checks, the tests of the other crates (the checker's and the lab's among them), `pair_model` and `model`, and the planted bugs |

The stories of the doubling, of the edit and of the negative part were seen to fail with their fixes switched off. The last was seen to fail only in its half with no hole, so **the fix for a return with a hole has not been shown to be needed**.
The story in which another site leaves or returns is an opposite input, and passes with or without the doubling.
