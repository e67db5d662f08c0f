# The mirror and the stored last sums, checked from outside

**The problem.** Standbys now mirror the ledgers, keyed rules run on worker threads, the store keeps the sites' last sums, and the store, the pager and a site's sums were made faster.
A model that wrote none of that ran [the promises](../checks/promises.md) on real processes, added faults and stories that aim at those changes, and read the changed tests.

It had four to nine cores of a busy machine. "Busy" below is how full those were on average. No fleet had over 30 sites, and no link lost packets.

## What it found

No run lost an acknowledged record, or had a SAFE or FIRING that its judge found untrue at its cut. Four kinds of page were wrong, and two still are.

| Find | Shown by | State |
|---|---|---|
| While a site is down, a typo in a rule's table and its correction page an incident again | the story `table_is_missing` | [Fixed](bugs/missing-table-is-safe.md) in `2cf4fa6c` |
| Sites return, and restart 4 s later together with the leader. A total that fires `below` then pages, since their empty windows were stored | `second_absence_has_its_own_two_minutes` | [Fixed](bugs/outage-around-a-takeover-is-not-paged.md) in `bdcaadf5` |
| A real key's resolution waits at a webhook behind a flood of its rule | `every_key.py` | [Fixed](bugs/resolution-waits-behind-a-flood.md) |
| While a failing site is dark, a failure elsewhere gets no page | one week of ten | [Fixed](bugs/failure-elsewhere-is-swallowed.md) since |
| Sites that return after more than a window have empty sums until their shippers catch up. A total with no `for` fired for that 1.3 s | the first form of that second story | The value was truly across, so the guarantees allow it. Such a restart does page |

## The runs of record

| Build | Run | Busy | Result |
|---|---|--:|---|
| `9b094f97` | `week.py --seed 8451` to `8455` | 67% | All held, with 315 incidents and 739 outages |
| | `operations.py --seed 8461 --trial power-losses --trial lone-power-losses` | 72% | Held, through 84 losses of power |
| | `every_key.py --seed 8462 --down` | 63% | **Failed** 6 of 266 checks of resolutions, behind a flood. Those traced were up to 43 s late, and two pages that opened with a flood's were up to 19 s late. Every status, list, value and explanation held |
| | `every_shape.py --seed 8463` | 72% | Held |
| | `stories.py` | 54% | 40 of 41 held. The other is the flood's expected failure |
| `e2d42c2f` | `week.py --seed 8471` to `8475` | 62% | Four held. **Seed 8474 missed a page**, in 319 incidents and 770 outages |
| | The same two trials with `--seed 8481` | 64% | Held, through 84 losses of power |
| | `every_key.py --seed 8482 --down` | 70% | Held |
| | `every_shape.py --seed 8483 --window 30d --down` | 41% | **Failed** its first two rounds, for five totals that silence takes across, and then held. A site and the leader were lost seconds after the rules began, so this fits the two minutes that the guarantees allow |
| | `stories.py` | 74% | The same 40 of 41 held |
| | Eight trial stories for the missed page, which were not kept | 29 to 100% | None showed it |

The second build has one later fix of the leader. Not run: packet loss, credentials, upgrades, `mass_change.py`, `slow_store.py`, `access_log.py`, and most trials of `promises.py` and `operations.py`.

## The earlier runs

| Build | Run | Busy | Result |
|---|---|--:|---|
| `ecc3b4c2` | Nine new stories of last sums and rolling restarts | 86% | Held |
| | `every_key.py --seed 8401 --down --seconds 150` | 80% | **Failed**: resolutions came up to 26 s late behind floods. All else held |
| `936ae991` | Four more stories | 70% | **Three failed**, for the finds above |
| | `every_key.py --takeovers --seed 8402` | 69% | **Failed** for two mistakes of the judge, which are below. The same record then held |
| | `--takeovers --seed 8403 --down` | 69% | Held |
| `6d7587c7` | Three stories | 51% | The second absence **failed** again, with a `for` that outlasts the true dip |
| | `operations.py --seed 8411`, both trials of power losses | 57% | Held, through 84 losses of power |
| | `every_shape.py --seed 8431 --window 30d --down` | 82% | Held |
| | `promises.py --seed 8441 --duration 100 --trial options-failovers`; `storm.py` | 84%; 40% | Held |
| | `groups.py --seed 8421 --seconds 180` | 78% | **Failed** on [known](bugs/storm-across-a-failover-is-late.md) [lateness](bugs/late-on-saturated-cores.md). The leader was paused in a storm of 44,000 changes, and one key fired 1.5 s late. Alertmanager's stand-in timed out, and was told late in 18,506 of 58,392 checks, by up to 30 s among those listed. All 112,539 changes were true |
| `f51799ce` | `every_key.py --seed 8401 --down --seconds 150` | 84% | **Failed**: the open find |
| | `--takeovers --seed 8404 --apart 70ms --seconds 100`, in a copy with 12,000 keys | 86% | Every status, list and value held. The judges of pages **failed**, since 300 pages a second were due and the receiver took 40 to 350 |
| | `--seed 8401 --down` twice, in a copy whose receiver has its own process | 83%, 87% | The first drew no flood, and the second had no quiet spell in which to judge resolutions. Its receiver took 40 to 650 a second, so the backlog is not only the check's doing |
| | Two stories of floods and storms | 86% | Held |
| | Two tries at a story for the open find | 86%, 97% | A flood that only grows did not show it. One that ends did |
| `6978f7b3` | The two stories of the fixed finds; `flood_failovers.py`; `silent_flood.py --rule silent` | 100% | Held |
| | `flood_failovers.py --keep-leader` | 100% | **Failed**: two of eight pages were 0.1 and 0.3 s late |
| | `cold_start.py` on one core | 63% | Held, at 2.7 s |
| | `odd_input.py` | | `last-variable` and `split-batch` **failed**, as at `3df884b9`, for [two](bugs/log-format-last-variable-takes-the-rest.md) [limits](bugs/tail-resends-a-rewritten-log.md) of `tail`. Their controls and the other two cases held |

## What changed in the checks

- The judge of `every_key.py` wanted the value across exactly one `for` before an opening. Seed 8402 had a dip of 0.4 s just there, between two beats, which the guarantees allow.
  It now allows a dip of a beat there, and refuses one of over a lease inside the wait. It also did not know that one of the new faults wipes a disk. A second model read both changes.
- Until `3bb977df` a seed did not fix the faults of `every_key.py`, since another thread drew from the same dice.
- Four judges now share `oracle.py`. One real record for each got the same verdicts from the old code and the new. The judges were not merged: their records and excuses differ, and nothing would have shown that a merged one is as strict.
- `firing_flood.py` is gone, since `flood_failovers.py --keep-leader` sends the same waves and judges both receivers. Every other script is the only check of some bug.

## The review

| Change | Verdict |
|---|---|
| A story of a site that was gone before an incident | **Deleted by mistake**, and restored |
| The checker excused a site with over 1,000 keys, counting those that came after its absence | **Beyond the guarantees**, and narrowed |
| A failure during `keep_firing_for` may join the old incident for a lease longer | **Beyond the guarantees**, which now state it. That is a weaker promise |
| A total with an unknown part no longer pages once it has halved | **Weaker** for a rule that is newer than the absence. Takeovers and edits excuse far less than before |
| Stored sums may be 10 s old | Stated in the guarantees. It allowed the second find, which was fixed all the same |
| With a sample of the keys, a keyed rule's own FIRING and SAFE are not owed or traced to a group | **Less strict**, in the test bed at a million keys alone |
| Thirteen other excuses of the checker: who may be at fault, what a lost disk or a moving site may have had, silent keys, rollbacks and skew | Each follows from the guarantees or the reference. They were read, and their seeds were not replayed |
| A leader is given up only for one stuck step or write; long work is not taken for a pause | As the guarantees say. A leader whose every step takes 4 s is now never replaced |
| The restored tests of a frame's memory and of a flood under many rules | As strict as at `da35922e` |
| The model of a line sends no more than is waiting | Sound. It subtracted below zero, and its limits are the same |
| A story of large streams loses the mirror's messages; `audit` of a forgotten key; outages; a cold start in a flood | As strict, or stricter |
| A slack of 10 for 20; the tests of `malloc_trim` and of the old table of states | They follow their mechanisms |
| The test of a blind recovery has a plan with 12 sites for 4; the simulator dates a site's start from its disk | The same assertion; a shorter log, which the guarantees list |
| Two plans of known failures have new seeds | That keeps them failing |
| `--no-pages`, `--successions` and `--busy` did not say why they are off | They do now |

The checker's changes from `1a9b12ab` to `3df884b9` were read again, and showed no unlisted excuse. For `case.rs`, `findings.rs` and parts of `served.rs` and `blind.rs`, that relies on [the last review](outside-check-of-the-ledger.md#the-review).
