# Crowds on the calls that take no turns delayed statuses and pages

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** While 40,000 groups fired and 40,000 more were pending, 2,000 connections repeated one call, and another rule crossed. The coordinator, the crowd and Alertmanager shared three cores.

| The call | Why it was costly | The status came after | Now |
|---|---|---|---|
| `/metrics` | It counts every group | 12.1 s | 1.2 to 2.0 s |
| The status of the rule that waits | It looked for the longest wait among all groups | 7.9 s | 1.5 to 2.5 s |
| `/v1/events`, resumed far back | It searched the whole history for a gap, and replayed it without a pause | 7.2 s | 0.3 to 1.2 s |
| `/openapi.json`, which needs no token | The document was built for each call | 6.8 s | 2.1 s |

Each call for a group's silence also had Alertmanager search all its alerts, and it took 6.9 s to show the other rule's.

**Cause.** The [first fix](readers-stop-the-leader.md) made most calls take turns, and took the rest for cheap.

**Fix.** Scrapes take turns among themselves. The longest wait is found once for each change of the store. A stream that resumes over 256 changes back takes a turn, and those that are catching up take turns among themselves.
The document is written once. Alertmanager is asked one question at a time.

**Tests.** `a_crowd_of_scrapes_holds_up_no_other_request` in `net/tests/http.rs`, and in `readers`, `crowds_that_wait_for_no_turn_delay_no_alert_while_many_groups_fire_or_wait` and
`a_crowd_that_asks_about_silences_puts_one_question_at_a_time_to_alertmanager`.

**Cost.** A scrape waits for the scrapes ahead of it. A question about a silence that has no turn within a second is answered with null.

**How far to trust the times.** The machine was overloaded by other work throughout: with no crowd at all, the status took from 0.2 to 3.1 s. With the whole fix, ten crowds on fresh and resumed streams gave 0.3 to 3.1 s.
Before streams took turns to catch up, two crowds gave 5.2 and 6.1 s. In 3 of 32 trials, Alertmanager's list of 40,000 alerts showed the change only after over 16 s, which was not traced. Repeat this on an idle machine.

**Review.** In 16 more trials, on three cores that builds shared at low priority, the change left for Alertmanager within 0.9 s of the status, and was listed there within 4.2 s of the crossing. The 16 s did not come back, even beside a listing of all alerts, and remain untraced.
The test with the 3 s deadline passed 19 runs on that machine. The same crowd, with the crossing at the worst moment of the beat and three busy loops on its cores, gave at most 2.0 s.
