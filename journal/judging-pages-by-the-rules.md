# Judging pages by the rules, and scoring them by the truth

## The problem

The [last checker of pages](judging-pages-by-incident.md) tried every fair guess for an absent site, shared out blame, and passed either answer in between.
Each new mechanism of the product got an excuse of its own there. So a green sweep said little, and nobody could say what it had asked for.

[Nine rules](../docs/paging.md#the-rules) now decide pages. That leaves two questions, which need two judges.

| Question | Judge | It knows | A bad answer |
|---|---|---|---|
| Does the product follow the rules? | The promise checker | What a leader had of each site, and every site's true sums | Breaks a promise |
| Are the rules any good? | The score, `sim --score` | All that shippers offered. Nothing of the rules | Is counted |

The checker was written from the rules' text, without reading the machine. Where the text could be read in two ways, the reading was agreed and is now in the manual.

## What the checker is told

| Option | Why, or why not |
|---|---|
| The machine's own filled value | A bug in it would pass. Not built |
| Only the plan's faults | It must guess when a site was missed and what was last heard. That is the old checker. It is kept, in a small form, for records of real processes |
| **Which sites each finding covered, with their gaps, and when a leader got sums of each** | The sums themselves come from the ledger, so a wrong sum is caught |

What is left open is timing: in which of two findings a site was first lacking, and of which tick its last word is. So the checker asks whether the filled value *may* be across, and whether it may be back.
Up to 256 ways to choose are all tried. Beyond that it searches.

It is looser than the rules in these places:

- A held page may name any sites that lacked something during its incident. So a wrong set is caught only where the data stand still.
- After a takeover, an edit or a restore, a site may have an older last word or none. The rules allow both.
- An ending may take a lease more while a site lacks something.

`sim::tests::paging` plays a story for each rule, and retells it with a false, missed, early, stuck or repeated page. The true telling must pass and each false one must be caught.

## The score

Both builds played the same saved plans, drawn by `b222729a` from seed 7100000 on. Those have the default `unseen_for`.
Each cell is `b222729a`, and then the nine rules. One run with many keys can give dozens of marks.

| Kind | Plans | Failures | False | Missed | Late | Repeated | Early | Stuck |
|---|---|---|---|---|---|---|---|---|
| Plain | 400 | 14,768 | 15, **16** | 22, **23** | 5, **7** | 48, 35 | 31, 30 | 21, 19 |
| `--gaps` | 300 | 3,009 | 11, 9 | 34, 29 | 26, 15 | 42, **62** | 53, **63** | 26, 25 |
| `--never-whole` | 150 | 1,450 | 15, 10 | 41, **50** | 6, 5 | 15, **16** | 4, **5** | 23, 18 |
| `--rolling` | 100 | 446 | 0, 0 | 11, 11 | 0, 0 | 19, 10 | 4, **7** | 3, 3 |
| `--successions` | 100 | 2,956 | 0, 0 | 0, 0 | 1, 0 | 13, **19** | 12, **16** | 4, 3 |
| `--clocks` | 100 | 1,746 | 1, 1 | 13, 11 | 5, 2 | 28, 17 | 9, **14** | 5, 1 |
| `--still` | 150 | 4,122 | 1, 1 | 0, 0 | 0, 0 | 4, 4 | 4, 4 | 0, 0 |
| All seven | 1,300 | 28,497 | 43, 37 | 121, **124** | 43, 29 | 169, 163 | 117, **139** | 82, 69 |

**So the rules are about level with what they replace, and not better in every count.** They end a fifth more pages early, and miss about as many.
The first four kinds were played just before the rules reached `main`, and the last three at `afb7d7b0`. Later mends are not in the table.

Plans in which they are worse, none of them traced:

| Worse in | Seeds |
|---|---|
| Early, and then repeated | `--gaps` 7100038 (7 times), 7100282, 7100230, 7100173; `--rolling` 7100010; plain 7100322 |
| Missed | `--never-whole` 7100076, 7100141, 7100124; `--gaps` 7100213; plain 7100189, 7100366 |
| False | Plain 7100247, 7100177, 7100393; `--gaps` 7100202; `--never-whole` 7100009 |
| Stuck | `--rolling` 7100063; `--gaps` 7100100, 7100236, 7100247 |

### Again, with sites that report their downtime

The first of those plans that was traced showed a fault of the simulator: its sites came back from a restart with an empty window and no hole. So the same 1,300 plans were played again with `shippers = "nameless"`, after [the later mends](nine-rules.md#still-data-beside-sites-that-have-restarted).
The figures of `b222729a` are those above, and its sites have no such holes. The seeds are no longer fresh, as about ten plans were traced and one led to a fix.

| Kind | False | Missed | Late | Repeated | Early | Stuck |
|---|---|---|---|---|---|---|
| Plain | 15, **16** | 22, **23** | 5, 5 | 48, 36 | 31, **36** | 21, 21 |
| `--gaps` | 11, 0 | 34, **39** | 26, 26 | 42, 16 | 53, 14 | 26, 25 |
| `--never-whole` | 15, 8 | 41, **52** | 6, **9** | 15, 13 | 4, 0 | 23, **43** |
| `--rolling` | 0, 0 | 11, **12** | 0, **4** | 19, 0 | 4, 0 | 3, 1 |
| `--successions` | 0, 0 | 0, **2** | 1, 1 | 13, 4 | 12, 1 | 4, 4 |
| `--clocks` | 1, 1 | 13, 12 | 5, 3 | 28, 17 | 9, **11** | 5, 1 |
| `--still` | 1, 1 | 0, 0 | 0, 0 | 4, **6** | 4, **6** | 0, 0 |
| All seven | 43, 26 | 121, **140** | 43, **48** | 169, 92 | 117, 68 | 82, **95** |

**So the rules have about two fifths fewer false, repeated and early pages, and a sixth more missed and stuck ones.** The aim of being no worse in any count was not met.

- Of five plans with missed failures that were traced, four are low totals whose last page was still open, since dead or restarted sites had kept the total across. In the other a site left just before an edit, and explained the crossing.
- Many of the stuck pages come just after the run's last sites return. By reading, a failing last word then fills its site's hole for a window, which is what prevents the early endings.
- Both `--still` plans put a site on maintenance just after its return, which rule 8 takes for giving it up.

Only `b222729a` was scored on these:

| Kind | Plans | Failures | False | Missed | Late | Repeated | Early | Stuck |
|---|---|---|---|---|---|---|---|---|
| `--dense` | 300 | 24,487 | 69 | 237 | 74 | 604 | 473 | 394 |
| `--tables` | 150 | 5,108 | 9 | 2 | 0 | 86 | 53 | 3 |
| `--checkpoints` | 100 | 1,397 | 7 | 5 | 0 | 6 | 4 | 2 |

## What the sweeps found

The aim was 5,000 fresh seeds of each kind with no wrong answer. **That was not met.** These were run from seed 7200000, as they first came out, on drafts of the machine and of the checker:

| Kind | Seeds | Wrong |
|---|---|---|
| Plain | 160 | 2 |
| `--dense` | 120 | 5 |
| `--gaps` | 120 | 0 |
| `--still` | 50 | 3 |
| `--never-whole` | 40 | 1 |
| `--restores` | 60 | 2 |
| `--rolling` | 30 | 0 |

Some were the checker's mistakes and some the machine's. At `d407e612`, 314 fresh seeds from 7300000 on had no wrong or late answer: 100 plain, 60 `--gaps`, 40 `--dense`, 40 `--restores`, 30 `--never-whole`, 24 `--still` and 20 `--rolling`.

**On real processes, pages at first moved while the data stood still.** Records were sent once into a long window under 118 rules, and sites were then stopped, killed and paused, with an edit or a takeover in some absences.
Every opening or ending counts as wrong. About 370 incidents are open in a run.

| Machine | Runs | Clean | Ended, in a run | Opened |
|---|---|---|---|---|
| As it reached `main` | 8 | 0 | 0 to 33 | 7 to 32 |
| Once no return beside a site with a hole is a new page | 16 | 3 | 0 to 6 | 0 to 10 |

In the one run that was traced, of the first machine, held pages were replaced as two sites that had left together returned. What is left was not traced, and happens with no edit or takeover too.

## After the mends for still data

[Three causes](nine-rules.md#still-data-beside-sites-that-have-restarted) were behind what was left on real processes. With those mended, 40 of 40 runs were clean: five fresh seeds each with no event, a takeover, a restart, and an edit of a label, an annotation, a limit, the window or the lease.
No opening was excused.

764 fresh seeds of the simulator were then run, and five were wrong. That is far short of 5,000 of each kind. All but the plain, `--restores` and 40 of the `--dense` seeds had `--sources`.

| Kind | Seeds | Wrong | |
|---|---|---|---|
| Plain | 150 | 0 | |
| `--gaps` | 200 | 2 | 9300052 ends a page whose filled value is 0.098 against a limit of 0.1, by a last word that the checker does not allow. 9300061 holds a page for a site that left again during it, with its earlier hole still growing. Either may be the checker's mistake |
| `--dense` | 120 | 0 | |
| `--still` | 100 | 2 | 9300019 and 9300059 put a site on maintenance while its downtime's hole still grows. Rule 8 then drops its last word, so a page moves on still data |
| `--never-whole` | 84 | 1 | In 9300058 a healthy site that left while a page was held counts as having taken the failure, and holds it for 25 s more |
| `--restores` | 80 | 0 | |
| `--rolling` | 30 | 0 | |
