# Some pages still open or end while the data stand still

**Open,** in part. Found by the simulator's `--still`, in about one fresh seed of 50 at `d254b763`. [It was one in four](still-data.md) when that sweep was written. One like `12-still` [has been shown on real processes](../outside-check-of-0.3.0.md#what-broke).

| Plan | Cause | Fix |
|---|---|---|
| `6300403033-still` | A site was excused while it was on its way back, which counted as giving it up | A site that is being heard, or whose absence began on maintenance, is not given up |
| `6300401067-still` | A maintenance ran out, which made a key of that site known again. Its crossing passed for a failure elsewhere | A total that fires on silence has no failure elsewhere, for a kept page as for a held one |
| `negative-part-returns-as-a-fall` | A site with a negative sum returned, which looked like a fall of the whole total, and shrank a missing site's last sums | Negative parts stay in the total that a fall is measured from |
| `9500108-still` | A site was excused while a new leader still expected it. Its absence was dated from the takeover, so it passed for one that was missing already | A site that the last leader had, and that this one has yet to miss, is not given up |
| `6300402027-still` | **Open.** A calm key pages, since the floors of two missing sites were under their true margins. They had been lent while a third was away | None |
| `12-still` | **Open.** A calm key pages, since its site was lost with the leader, and the store had no floor of it | None |

A floor is only a lower bound, so the last two look just like a real failure at the sites at hand. To wait for every site whose sums are unknown would put off the first page of every key in a large fleet, where some site is always away.
That was not built. Both plans are expected to fail.

Each plan stands for several seeds, which were sorted by their faults and not traced: 6300401046, 6300401097 and 6300403016 for the first; 6300402028 and 6300403022 for the second; and 6300403060, 6300403069 and 6300400007 for the open ones. Seeds 6300420049 and 6300420081 were not sorted.

**The rate.** 4 of 150 fresh seeds failed just after the first three fixes, and 2 of 450 in a later sweep. Seeds 9500051, 9500142 and 8800500015 open a key's page, and are not traced.
In the plan `8800504018-still`, which is expected to fail, a missing site returns while no coordinator runs, is excused, and leaves again. No leader heard it, so to the next one the operator has given up a missing site, and its page ends.

## Under the nine rules

`12-still` passes under 30 timings. `8800504018-still` is what rule 8 gives, since no coordinator saw the site return, and is now a stated bias. It keeps its mark, as the check of still data knows nothing of the rules.

`6300402027-still` passes under its own three timings, and fails under 5 of 30. A floor counts as a last word, so its site explains nothing, however small that floor was.
It could explain a crossing that the first finding without it already shows. But a key that fails just as a site leaves would then page two minutes late, and the rules already miss more failures than b222729a did. That was not built.

Nine plans of pages that were expected to fail, this file's `12-still` among them, pass under 30 timings each and have lost their marks. `--unmark` asks for 300, for which there was no time.

[A narrower form of that](../pages-after-the-rules.md#what-failed) was built later. The plan passed, and true pages were lost, so it was taken out again.
