# Three fresh seeds fail, and are shrunk but not traced

**Open.** No fix has been tried. `safezone-lab sim --seeds 950150000..950186000` found them at `496c8e73`, and each fails at `c576ea75` too. Each plan is marked as a known failure.

| Seed | Plan | What it shows |
|---|---|---|
| 950150131 | `watched-key-is-doubted-after-a-takeover-in-a-flood` | The leader is lost beside a paused standby, during a flood of long names. A watched key is UNCERTAIN with `too_many_groups` for 0.8 s |
| 950181172 | `clone-and-an-old-disk-are-doubted-too-long` | A site is cloned and restarts on an old disk, while two leaders are lost. Its rule is UNCERTAIN with `lost_input` for 2 s too long. It may be [the doubt after a duplicate](bug-doubt-after-a-duplicate-lasts-too-long.md) |
| 950150770 | `keyed-rule-is-late-after-edits-beside-a-hostile-site` | The fleet is edited three times as one site turns hostile. A firing rule turns UNCERTAIN 0.2 s late, and 10.7 s late in the seed itself |

The checker calls the first two wrong, since the doubt outlasts every fault by a lease.
