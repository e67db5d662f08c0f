# Review of the tests that had no second reader, and of those changed after a1867fe9

A model that wrote none of these read each against the documents. The verdicts come from reading, except where a replay is named.

## Left over from the five redesigns

| Change | Verdict |
|---|---|
| The checker's `held_by_refusals` | **Loosened without cause.** It was for refused records, and came to cover any hole. So after any restart during an incident, SAFE was not owed for a window. The product never says UNCERTAIN for such a hole. The cure is [not merged](#the-stricter-checker-of-keys) |
| `may_hold` in `holds.rs` | **Too loose.** A key that lacked room at any time of a run, even afterward, could be held for any site. Its cure is with the other |
| The rest of `holds.rs`, and a1867fe9 | Accepted. A closed hole is filled until it leaves the window, by rule 1 |
| `findings.rs` | Accepted. Each recovery without a cut must be shown by the ledger, and an empty window by the absences |
| The excuse for a lagging source | Accepted, with a limit. One source of ten excuses `source_down`, so the simulator does not hold the product to `source_tolerance`. One source can have most of a rule's records, so no count of them would do |
| The clause of `checks/unseen.py` for a failing site | Right for a ratio, and too strict for a total. [It was changed](black-box-judges-that-failed-by-chance.md) |
| The dashboard's tests up to 20cb3fbf | Accepted. Words changed, and no assertion went |
| `a_leader_with_no_pause_…` | Accepted. Two slower paces have the old assertions, and the old pace asserts the opposite for the pause |

## Later changes

| Change | Verdict |
|---|---|
| d0911392 and 1b625ccc, the checker and three stories | Accepted: they follow the changed rules. The stretch of a returned site is only ever allowed, so stories alone show that it is owed. A harmless site is still allowed to hold a page, so the checker would miss a relapse there too |
| d93de52e, a recovery under `unknown_past` | Accepted. The ledger must show it |
| e0bf75a2, pairs | Accepted. Either member may go on after a cut between them, and the test still asks for every record and no UNCERTAIN. The plan `first/2-pairs` passed when it was replayed, and should have been kept |
| Alertmanager's replica that steps back | Stricter |
| `gradual.rs` | Accepted. It asks at 3 s where it had to have the answer by then, so it allows the time of one listing more |
| The dashboard's timing in the page, and its waits for counts | Accepted. The limit is the same |
| `settled_keys_are_served_from_the_round_…` | Accepted. Under a `for` it now bounds the time with no answer, whichever lease gives the answers |
| The sources' tests in c92a65e0 and before it | Accepted. The rotations behind nginx have usual names, and the shipper goes on while incidents are read |

## The stricter checker of keys

[For keys the checker mostly accepted either answer](review-of-tests-changed-after-b222729a.md#how-much-the-checkers-may-admits). The cure was built, and **is not merged**: it could not be run over all of CI's seeds on the final code.
It is the commit "Tell the checker which kind of last word the leader has of each key", and the two cures above follow it.

The simulator writes down each key's last word. With none, rule 3 is demanded. With sums, the filled value is exact, but only if the ledger shows that the site had those sums. A floor is as loose as before.

| Planted in the machine, for keyed rules only | Of 16 `--dense` seeds, the old checker fails | The new one |
|---|--:|--:|
| Nothing | 0 | 0 |
| Last words count half | 0 | 5 |
| A site explains a crossing although it has a last word | 0 | 4, of which 3 as late |

210 fresh seeds of `--dense`, `--gaps` and `--never-whole` had no wrong or late answer under it. An earlier draft, which believed every word to be some true sums of its site, passed 453 of 454 keyed saved plans and 209 of 211 of the simulator's tests.
One of those tests only got another complaint for the same false story. The other two failures were `flooded-region-is-doubted-for-anothers-lost-input` and `--crowded` seed 16.
In both a site had lost its disk, and the leader held sums as a key's last word that the ledger does not bear out. In the first a page ended on them, and in the second one opened. Such a word is now judged as loosely as before. **Whether it is right was not traced.**
