# A review of six changes to the black-box judges

`checks/promises.py --short` failed in about half of its runs. The commits `11af7f4d^..b03f3d88` change its judges, and a model that had not written them read each against the documents.
Each has a test in which the wrong behaviour is still caught.

| The judge now accepts | Verdict |
|---|---|
| A page that is held for a site with its share of a total's failure | Sound. That is rule 6 |
| The first cut that really lacks a site, as the first without it | Sound |
| `late_records` in place of SAFE, for a lease after late lines were most of a window | Sound, and documented |
| A silence beside a measured stall of over 700 ms | Sound. That is outside the timing model |
| A first page with newer evidence, and 2 s more at Alertmanager for a page that was under 2 s old at a takeover | It is what the product documents, but is a later resolution than before. The edge cases did not list it |
| No partial finding while a last word explains the crossing | The contract and b222729a's guarantees allow that. Today's documents had lost the sentence |
