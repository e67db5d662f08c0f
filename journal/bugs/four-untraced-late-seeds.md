# Four fresh seeds were late

**Fixed.** Three are, and 923000096 is a case of [an open bug](partial-finding-is-late-after-a-return.md). `safezone-lab sim --seeds 923000000..923004000` found them at `c576ea75`. Each is saved under its number.

Found by a sweep of the simulator.

| Seed | What it showed | Of four timings, it fails at `928f132` | At `c576ea75` |
|---|---|--:|--:|
| 923000096 | A partial finding is 43 ms late | 0 | 1 |
| 923000637 | A watched key is UNCERTAIN with `too_many_groups` for 0.2 s, while the line is full | 0 | 1 |
| 923000772 | A key that has all its sites is UNCERTAIN with `missing_sites` for 0.7 s, while the line is full | 0 | 1 |
| 923003073 | A watched key is UNCERTAIN with `too_many_groups` in one answer | 2 | 2 |

The first three may have come with a fix, or the fixes may only have moved the simulator's dice. Four timings are too few to tell.

923000637 was [a rule that stops firing in a flood](calm-key-is-doubted-as-its-rule-stops-firing.md), and 923003073 [a key that is too long at a start with no view](long-key-doubts-another-after-a-cold-start.md). Both are fixed.

923000096 is [a wait for a site that does not follow](partial-finding-is-late-after-a-return.md), which is open. 923000772 was [a line full of reminders](reminders-fill-the-line.md), which is fixed.

A later seed is shrunk and not traced. In the plan `key-is-doubted-for-missing-sites-that-are-back`, a key is UNCERTAIN with `missing_sites` for 0.1 s, 20 s after the last site has returned.

923000096 is now shrunk and traced. Two of three sites are missing, for separate reasons. One becomes reachable, and takes 1.85 s to make a new link. The leader then holds its partial finding for 1.2 s,
[in case the other follows](healing-links-page.md). A shorter hold would bring back the false pages that it prevents, so it was left.

`key-is-doubted-for-missing-sites-that-are-back` now passes under 300 timings, though nothing was aimed at it. 923000096 still fails under 2 of 12.
