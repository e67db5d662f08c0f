# A review of nine changes to the black-box judges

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
| FIRING with no page yet, or SAFE with one, if an unseen site explains it (`11010fac`) | Sound, and in paging.md. Its test replaces the explanation by a mock, so only the tests of `unseen.py` guard that part |
| A new wait of `for` beside an open page, after a true recovery at the sites at hand (`d2ad24e9`) | Sound |
| A page that stays open for a customer with a few failing records, while a site that left during it is unseen (`88c37430`) | Sound. That is the second half of rule 5 |

All nine accept more than before. Each failure was a correct answer that the judge had no clause for, and these clauses were found by failures, so more may be missing.
