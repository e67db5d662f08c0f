# Why the two black-box checks failed by chance

**The problem.** `checks/promises.py --short` failed in two of four runs at a1867fe9, and CI runs it and `checks/week.py --seconds 100`.
A seed chooses the faults but not the scheduling, so CI's one seed takes another course each time.

Both were run in a loop on four busy cores, half of the time with seed 1, and each failure was traced from its record. The judges and the product changed as the loop went on.

| Check | Runs | Failed | In the product | In the judge |
|---|--:|--:|--:|--:|
| `promises.py --short` | 54 | 14 | 2 | 12 |
| … of those, with seed 1 | 27 | 5 | 0 | 5 |
| `week.py --seconds 100` | 33 | 2 | 2 | 0 |

The last build that was run is 11010fac, so later changes to pages and sources were not. **Failures had not stopped**: the last 15 or so runs of `promises.py` had three, each for a new reason.

## In the product

| What happened | Cure |
|---|---|
| A keyed rule's own finding was across on a cut with no key across. A doubt had ended, and the key crossed on a cut between two rounds. The rule named the round before, at which that key was *settled*, but not across | It names a round only if the key has not been cut since |
| The reverse: it was back on a cut between two rounds, which is only of the keys that were asked for. Another key was across at that tick | Such a cut no longer ends the rule's own firing or doubt. The next round does, with one more query if that closed on floors |
| Twice in `week.py` a page stayed open after its failing site had returned. A healthy site had died within a second of it, and the page ended just after that one's return | [Harmless sites no longer hold a page](pages-after-the-rules.md). The 16 runs since had no complaint |
| A customer went from no errors to 89% at every site, and crossed 0.2 s after one site was killed. The first cut without that site was across, so the site explained the crossing, and the page came 12 s late | **Open.** Rule 3 allows the first cut, since the leader has no earlier sums of a calm key. The judge still objects, and was left so. [The cause was later found to be another](six-wrong-pages.md#the-late-page) |

## In the judges

[The review](review-of-the-black-box-judges.md) lists the nine changes. Each let the judge know something that the manual already said, and has a test in which the wrong behaviour is still caught.
With the first eight, a record of seed 1 still had each of the 56 mutations caught that it gave an occasion for.

One came from reading. A stall of the shared disk for over 700 ms is outside the promises, and the judges did not know. With the disk frozen eight times for 0.3 to 2.5 s, the old judges made four complaints and the new ones none.
A run that stalled throughout would now pass with few checks, which its report shows. `week.py` has no such meter, and has about 3 s of slack.

**Wrong guesses.** We expected slow fsyncs to be the cause. No failure had to do with one: the worst stall in a failing run was 308 ms.
And we took the first cut that a change without a site names for a cut without that site. It may be the last one with it.

**What would end this.** `unseen.py` does not follow the nine rules. It looks for some excuse for a page that parts from its status, so each case that it lacks is found by a failure. It has no clause for a key's explanation by the first cut, or for rule 1's stretch of a returned site.

## A finding that lacks lost records

The short check failed at b9366982, after every other test had passed. A site had returned on an old disk, and a customer's errors were 26.2% without its lost records, for a limit of 25%.
With them they were 24.3%, and the page rightly waited for the next cut, 0.2 s later. The judge's sums count every acknowledged record, so it took the finding for one that was not across, and saw nothing to explain.
It now accepts such a page if the finding says `lost_input`, a site has lost its disk, and the value at that very cut is on the page's side both in truth and with that site's last word.
A second reader found that our first version, without the last word, would have accepted a withheld page. The product did not change.
