# Sweeps of fresh seeds after the fixes

Seeds are counted as they first came out. There were 10,252, of which only 2,702 ran after the last change to `protocol`. That is far short of the 100,000 that a change to the kernel calls for,
and a defect that shows in one run of 5,000 could well have been missed.

| Commit | Seeds | Kind | Count | Wrong | Only late |
|---|---|---|---|---|---|
| `3878bbd` | 880000000..880002500 | shipped policy | 2,500 | 1 | 2 |
| `ecacfd6`, with the [reviewed checker](review-of-the-stricter-checker.md) | 880002500..880003100 | `--policy none` | 600 | 0 | |
| The same | 880003100..880005600 | shipped policy | 2,500 | 0 | 1 |
| The same | 880005600..880006300 | `--policy random` | 700 | 0 | |
| The same | 880006300..880006550 | `--crowded` | 250 | 0 | 0 |
| `5a3b292` | 880010000..880011000 | shipped policy | 1,000 | 0 | 1 |
| `0e0628f` | 880011000..880011100 | `--crowded` | 100 | 0 | 0 |
| `0e0628f` | 880011100..880012100, 880012702..880013702 | shipped policy | 2,000 | 0 | 0 |
| `0e0628f` | 880012100..880012400 | `--policy none` | 300 | 0 | |
| `0e0628f` | 880012400..880012700 | `--policy random` | 300 | 0 | |
| `0e0628f` | 880012700..880012702 | `--large` | 2 | 0 | 0 |

None crashed. One more range, from 880006550, was stopped for a newer build after a minute, with no failure, and is not counted.

| Seed | What it showed |
|---|---|
| 880002373 | Wrong: [a key fires on an older cut](bugs/returned-site-pages-on-an-older-cut.md). The simulator of `010f926` cannot run its plan, so whether it is new is not known |
| 880001177, 880010161 | [Late](bugs/rare-late-seeds.md), by 0.5 s and by 3.1 s |
| 880000829 | One answer about a key was UNCERTAIN while [the line was full](bugs/state-outgrows-the-line.md). It was not shrunk |
| 880004693 | One answer about a key was UNCERTAIN with `lost_input`, when the checker saw no more cause for it. Shrinking did not finish in 45 s, and it is not traced |

The checker and the generator are harsher than at `010f926`, so these rates cannot be compared with [the earlier ones](last-wrong-answers.md).

`scripts/plant-bugs.py` caught all 24 of its bugs on `ecacfd6` with the reviewed checker. Later commits were only checked for whether its edits still fit.

A later sweep of 18,000 seeds, after the last of these fixes, is in [its own file](bugs/untraced-seeds.md).

## After the second set of fixes

These are under the shipped policy. Each fix had its own sweep of 1,500 seeds or more as well, which are not counted here. That is still far short of 100,000, and only the last row is from after the last change to `protocol`.

| Commit | Seeds | Count | Wrong | Only late |
|---|---|--:|--:|--:|
| `928f132`, before those fixes | 910000000..910004000 | 4,000 | 1 | 4 |
| `08046af` | 920000000..920012000, 921000000..921006000 | 18,000 | 0 | 4 |
| `2495329b` | 922000000..922008000 | 8,000 | 1 | 1 |
| `c576ea75` | 923000000..923004000 | 4,000 | 1 | 4 |

The wrong answer at `928f132` (910002898) is mended. Of the four late seeds at `08046af`, 921005783 is mended, and the others are [calm keys that are doubted for a moment](bugs/calm-key-is-doubted-as-its-rule-stops-firing.md).
The two at `2495329b` are older defects that are still open: [922001923](bugs/keep-firing-ends-early-after-a-rollback.md) and [922004706](bugs/edit-at-a-takeover-overtakes-a-page.md).
Those at `c576ea75` are open too: [a doubt that lasts too long](bugs/two-edits-prolong-the-doubt-after-a-flood.md), and [four late ones](bugs/four-untraced-late-seeds.md).

## After the third set of fixes

These are under the shipped policy, and none crashed. Only the last row is from after the last change to `protocol`. The sweeps of single fixes are not counted here.

| Commit | Seeds | Count | Wrong | Only late |
|---|---|--:|--:|--:|
| `c576ea75`, before those fixes | 950000000..950074000 | 74,000 | 4 | 18 |
| `de9477f5` | 950074000..950116000 | 42,000 | 0 | 14 |
| `c361c6f1` to `8834a3f2` | 950116000..950150000 | 34,000 | 0 | 14 |
| `496c8e73` | 950150000..950186000 | 36,000 | 2 | 8 |

Three of the four wrong seeds at `c576ea75` are mended (950005493, 950008549 and 950063617), and the fourth was [the checker's mistake](bugs/checker-recalls-a-key-of-a-retired-site.md).
The two at `496c8e73` are doubts that last too long, [after a flood](bugs/long-list-of-unwatched-keys-does-not-fit-a-report.md) and [after a clone](bugs/clone-delays-a-new-log-id.md). The sweeps of single fixes found two more wrong seeds: 951001404, whose wrong SAFE is mended,
and [978000389](bugs/slow-coordinator-sets-back-restarted-sites.md), which is open. One late seed is [a new bug](bugs/repeated-orders-jam-a-narrow-line.md).

Most of the late seeds of the last three rows have not been shrunk, so they may hold causes that have no file. Those of the last row are 950150770, 950150897, 950154240, 950155687, 950169021, 950169829, 950170696 and 950178721.
`--policy none` and `--policy random` ran 2,000 seeds each, and `--crowded` 200, at `c576ea75` and with no failure.

Seven of those late seeds have since been shrunk, and not traced. Five are needless doubt of a key or a keyed rule, and two are partial findings that were up to 0.7 s late.

## After the testers' fixes

These are under the shipped policy, and none crashed. Only the last row is from after the last change to `protocol`. The other policies and `--large` were not run.

| Commit | Seeds | Count | Wrong | Only late |
|---|---|--:|--:|--:|
| `6ffdd712` | 950186000..950258000 | 72,000 | 4 | 18 |
| `4716fd12` to `8f27b89c` | 950258000..950296000 | 38,000 | 1 | 12 |
| `da4692e5` | 950400000..950428000 | 28,000 | 1 | 2 |

Of the first four wrong seeds, 950198362 and 950226596 were the checker's mistakes, 950188895 is mended, and 950197218 is open. The later two are open too: [950273740](bugs/edits-keep-a-narrow-line-full.md)
and [950420239](bugs/brief-clone-is-doubted-for-a-window.md). Each of the three that are open is an UNCERTAIN that lasts too long.

Every seed that failed does so at `1551cbac` too, but for [950424199](bugs/crowd-is-doubted-on-dead-links.md). That one and 950188644, which is mended, are the only late ones that were shrunk.

`scripts/plant-bugs.py` caught all 24 of its bugs at `1551cbac`.

## After the second testers' fixes

None crashed. Only the last three rows are from after the last change to `protocol`. Their seeds are runs of 1,000 from 960066000 to 960111000. `--large` was not run.

| Commit | Policy | Count | Wrong | Only late |
|---|---|--:|--:|--:|
| `e27d5a00` | `random` | 26,000 | 0 | 0 |
| `e27d5a00` | `none` | 16,000 | 0 | 0 |
| `37f7a5c9` and `443d97b0` | shipped | 22,000 | 0 | 4 |
| `b7264784` | shipped | 28,000 | 0 | 3 |
| `b7264784` | `none` | 9,000 | 0 | 0 |
| `b7264784` | `random` | 8,000 | 0 | 0 |

Under `none` and `random`, lateness is no failure. The last three late seeds fail at `e27d5a00` too, and are saved: [a wait that starts again](bugs/edit-near-the-end-of-a-wait-restarts-it.md), and [two beside a hostile site](bugs/two-more-late-seeds.md).
The earlier four fail there too. They are needless doubt of at most 26 ms, and have not been shrunk: 960048242, 960048693, 960056706 and 960058562.
