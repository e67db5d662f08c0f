# A failure elsewhere can page nobody while an incident waits for its site

**Open.** Found by [the outside check](../outside-check-of-the-mirror.md), in one of 634 incidents, and not traced. It is a wrong answer.

**How it shows.** In `checks/week.py --seed 8474` at `e2d42c2f`, a plain rule had `for = "4s"` under a lease of 3 s. The cores were 61% busy, and another site was down throughout.

| At | |
|--:|---|
| 419.2 s | Site 2 fails, which pages |
| 438.2 s | It is killed. The sites at hand have no failure |
| 440.7 s | The leader is lost |
| 444.2 s | The rule's annotations are edited |
| 450.2 s | Site 18 fails, for 19 s. Neither receiver gets a new page |

The first page stayed open. The logs have changes of that rule's status at 441 and 455 s, and do not give their phases.
Site 18 had itself been down from 422.5 to 428.9 s, about when the first incident opened, which may matter.
Stories without that absence did not show it: six with the same takeover and edit at other phases, and one with eight edits.

**The test** is that run, whose timing varies. CI has none.
