# A failure elsewhere can page nobody while an incident waits for its site

**Fixed.** Found by [the outside check](../outside-check-of-the-mirror.md), in one of 634 incidents.

**How it shows.** In `checks/week.py --seed 8474` at `e2d42c2f`, a plain rule had `for = "4s"` under a lease of 3 s. The cores were 61% busy, and another site was down throughout.

| At | |
|--:|---|
| 419.2 s | Site 2 fails, which pages |
| 438.2 s | It is killed. The sites at hand have no failure |
| 440.7 s | The leader is lost |
| 444.2 s | The rule's annotations are edited |
| 450.2 s | Site 18 fails, for 19 s. Neither receiver gets a new page |

| 453.4 s | Site 29 returns. It had left at 428.9 s, and never failed |

**The cause.** The new leader had no last sums, so both sites that had left during the incident held it. The first cut with *any* holder resumed an incident whose value was not back,
unless a wait had begun before the cut before. The log has a change on the cut at 453.4 s, and an Open incident cannot page again.
The first guess was site 18's own absence at 422 s, and seven stories built on that showed nothing.

**The fix** is [one rule for resuming](../incidents.md#two-rules-in-place-of-the-patches).

**The test** is `a_holder_that_returns_well_just_as_another_site_fails_swallows_no_page`. The checker had excused every return, which is why no seed found this.
