# A review of the judge of excused sites

Someone who wrote none of it read `only_an_excused_sites_records_hold_a_page` and `checks/excused.py`, as they were at `157a94da`. The verdicts come from reading.

| Part | Verdict |
|---|---|
| The excused site has to matter | It stands. The true value must be on the page's side with that site's records from around its departure, and on the other side without them |
| The judge lost its mark | Stricter. While it was marked, no held or withheld page beside an excused site could fail CI |
| A held page's deadline runs only while the true value is back at `recover_at` | It stands. It accepts more than before, but only what promise 7 demands, and an excused site's true records must still have held the page |

Three weaknesses are left. None was mended, since a changed judge needs runs of real processes and a review of its own.

- **Another site that is missing counts with its draining records**, and not with its last sums. With two sites away the judge can thus accuse a right page, or pass a wrong one. Each missing site should count as of its own departure.
- **Only changes of status are judged.** A page that parts rightly, and then never follows, makes no change and passes. Each parted status should also be judged at its end. The simulator's checker [does that](judges-that-excuse-less.md#pages-that-part-from-their-status).
- **A leave is looked up only at the outage's start.** One that is granted later explains nothing, and one that has run out still does.
