# The wrong pages that are left

**Open.** These were listed at a8ed07c0, and were looked at again once [returned sites spoke for themselves](../returned-sites.md) and [words came from the mirror](../words-from-the-mirror.md). No fix was tried for any of them.

## Seeds of the simulator

`--still` 23008015, `--dense --sources` 21000147 and 9945011, `--tables` 23007098, `--backlogs` 23010041 and `--crowded` 16 now pass. They were not run again at a8ed07c0, so I do not know what mended them.

Five others were shrunk. [One is fixed](safe-beside-an-open-page.md), and the rest are saved as known failures. Their causes are from reading their stories.

| Plan | What happens | What is known |
|---|---|---|
| `growing-hole-hastens-a-regions-death` | A region pages as soon as its only site is missed | That site has had a growing hole for `unseen_for`. A site has one clock for both kinds of absence, and the status reads it too |
| `empty-disk-of-a-late-site-opens-a-page` | A page opens that the filled value does not give | A site loses its disk while it turns its records away. Not traced further |
| `page-opens-beside-a-lying-site` | A true failure pages 1.4 s before the filled value is across | It takes a site that lies |
| `page-is-held-for-a-late-site-beside-a-lying-one` | A page is held 6 s too long | The same. Seed 20011083 of `--backlogs --sources`, 2 s late, was not shrunk |

`--still` 20002028 still pages a calm customer. By its symptom it is [the small floor](pages-still-open-or-end-on-still-data.md).

## Histories that the leader cannot tell apart

| The leader has | One history | The other | It answers |
|---|---|---|---|
| A failing word, under a lease of good records, and then silence | The site has recovered | Its first requests after a start were good, and it fails again | The page stays open |
| A crossing in the first finding after an edit or a restore, and no word of a site that is away | The others have failed | That site's good records made up for them | The ticket, and a page within two minutes |
| A few good records of a key on a new disk, and no word of it | The customer is new, and fails elsewhere | It is old and well, and its records were on the lost disk | [A page](new-disk-hides-a-new-keys-failure.md) |

The sites at hand could settle the second for an edit, by summing the new rule over their logs at the tick when the other left. They keep no sums of past ticks for a new rule, so that needs a new kind of request.

## Not looked at again

- [Two short failures join across a maintenance](maintenance-restarts-a-wait.md), and [a dead site's small part is unknown](keyed-sum-resolves-without-a-dead-sites-part.md).
- [The older saved plans](rare-wrong-pages.md) keep their marks.
- A failing site that pauses for 4 s of every 5 is never back for a lease, so the new rule does not help it. That, and [a fall that was lost beside a short restart](../fixes-after-eda14fda.md#seen-by-the-last-tester-and-not-traced), were not reproduced.
