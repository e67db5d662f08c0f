# Overload and the holding of pages, checked from outside

**The problem.** Since [the last check](outside-check-of-the-pager-and-the-rounds.md), an overloaded leader holds its sites, shares out its time anew, and gives way to a standby with a mirror.
The rules for holding a page and the pager's order have changed too. A model that wrote none of that ran [the promises](../checks/promises.md) on real processes, and read the changed judges and tests.

It had two cores of a busy machine, and six for the runs of record. "Busy" is how full those were on average. No fleet had over 30 sites.

## What it found

No run lost an acknowledged record, or had a SAFE or FIRING that was untrue at its cut. **It did find a wrong page, which is only partly mended, and a week of record had a false page.**

| Find | State |
|---|---|
| A total's page resolves as its first culprit dies with the leader, and pages again | Mended in `f3bbda01` if one leader saw the whole rise. [Open](bugs/early-culprit-of-a-total-holds-no-page.md) otherwise |
| A keyed total's page resolves as its holder restarts with the leader, and pages again. Seen once | [Open](bugs/early-culprit-of-a-total-holds-no-page.md), with no test of its own |
| Rules are UNCERTAIN for a moment as a site on maintenance goes away | [Open](bugs/maintenance-is-briefly-uncertain.md) |
| The test bed's report could not see most missed alerts of nine of the target's ten keyed rules | Mended in `bdc3ee1b` |

## The runs of record

All are of `83205b65`, and each was made once.

| Run | Busy | Result |
|---|--:|---|
| `stories.py` | 75% | 57 of 59 held. The two of the open bugs above **failed**, as expected |
| `week.py --seed 9911` | 72% | Held, with 63 incidents and 151 outages |
| `week.py --seed 9912 --seconds 240` | 44% | **Failed**: both receivers had a false page of `sales`, at 277.7 s. [That was a mistake of the check](bugs/week-stops-its-traffic-before-its-end.md) |
| `groups.py --seed 9231` | 74% | **Failed**: [a silent key waited for a large site](bugs/silent-key-waits-for-a-large-site.md), and one of 71,948 checks of Alertmanager found a resolution 1 s late |
| `groups.py --seed 9902` | 63% | **Failed** 2 of 8,116 checks of the webhook. In the one that was read, the record has the page that the judge lacks. It seems to drop a replacing page as a repeat after a blackout |
| `every_key.py --seed 9931 --overloads --down` | 51% | Held |
| `operations.py --seed 9921 --trial power-losses` | 59% | Held, through 39 losses of power |

## The earlier runs

| Build | Run | Busy | Result |
|---|---|--:|---|
| `32091c4a` | `storm.py` | 55% | Held |
| | `promises.py --seed 9801`: `options-stragglers`, `maintenance` | 90% | **Failed** two checks: the third find, and a mistake of the judge |
| | `--seed 9802`: `lost-stores`, `lone-ambushes`, `clocks` | 80% | **Failed** the history's check, and so missed its mutation, by a mistake of the client |
| `3ffa3949` | `many_keys.py --seed 9811 --down`; `every_key.py --seed 9812 --overloads --down` | 99%; 61% | Held |
| | `every_key.py --seed 9813 --overloads` | 33% | **Failed**: six true pages came up to 17 s late while the coordinators were starved |
| | `groups.py --seed 9231` | 76% | **Failed**: [a silent key waited for a large site](bugs/silent-key-waits-for-a-large-site.md), and 2 of 70,604 checks of Alertmanager were late, the listed one by 1.2 s |
| `302620ed` with a draft of the holding rules | `week.py --seed 9821 --seconds 300` | 28% | Held, with 44 incidents |
| `28c82d70` | 16 stories of holders | 67% | Held |
| `b123c156` | Nine stories and drafts of storms and of culprits that die with the leader | 46% | Four **failed**, for the first two finds. `32091c4a` has the first too. Another failed until its limit, which equalled its value, was lowered |
| | `every_key.py --seed 9814 --takeovers --down` | 34% | Held |
| `8fe7eb73` with three drafts | `every_key.py --seed 9815 --overloads --down`; `groups.py --seed 9832 --seconds 150` under 1% loss | 76% | Held |
| | `promises.py --seed 9803` and `9804`, six trials | 94% | Held |

## The test bed's report

For [the last million customers at `6d7ef379`](run-at-the-target.md) it had found 161 late changes, while polls showed minutes with no answer.

- A status's deadline starts again whenever a site comes or goes, which there is each minute. So, once the outages had begun, no rule with a `for` of 30 s or more owed an alert.
- The judge whose waits run through outages needs pages, and the test bed had none.
- A 503 left no trace.

It now judges each incident as clients were told of it, and times each rule's silences. The same record gives **584 missed pages** and 129 late ones more, and six rules with no answer for 291 to 328 s.
A page is counted once for each stretch between two outages. Older records were polled too seldom to show a silence of under 9 s. Their verdicts on those nine rules' alerts, also at 100,000 customers, showed nothing.

## One oracle and one judge

Every check that adds up records now does so in `oracle.py`. Deadlines, waits, exact values, silences and the printed summary were each written up to five times, and are now in `verdicts.py`.
What is true and excused still differs by record, so each `judge*.py` keeps that. The week and the stories count staged incidents, and need no sums. No rig was deleted: each has a fault or a size that no other has.

On eight real records, and on a falsified copy of each, the old and new judges made as many complaints of each kind, but that a silence is now one complaint. All 72 mutations and 32 falsehoods are caught.

A second model accepted three corrections:

- An incident that is held is across again beyond `recover_at`, and not only beyond the limit.
- The client read the history before the last 15 ms of changes had reached anybody. It now waits for them.
- `every_key.py` took a page for false if it came 12 s after its crossing. Under the new `--overloads`, that now counts from before the starving.

## The review

| Change | Verdict |
|---|---|
| A silent key pages beside a missing site, and a story's key had 7 records in place of 1,000 | **Rejected**: it traded an allowed delay for a false page. Both are undone. The delay is a choice of cost, since a small site sends all its keys |
| `unknown_past` is excused by any guess that is across | **Wider than needed**, and narrowed to the data at hand |
| `0b618f49`, eight other corrections of the checker, two of the simulator's clients, and the benchmarks' thread for cuts | Accepted. They were read, and their plans were not replayed |
| The plan `7300047-tables` became a known failure | Accepted, on its author's count of 4 failures in 20 timings both before and after |
| Cuts of ended waits, firing on floors, steady keys, held rounds and skipped surveys | No fault found, by reading |
