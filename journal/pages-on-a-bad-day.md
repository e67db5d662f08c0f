# Pages on a bad day

Three things went wrong just when pages mattered most. When many alerts fired together, a healthy webhook lost some or all of them.
One missing site opened a ticket for every rule. And while a site was missing, a rule's second incident paged nobody.

## Lost pages

| Rules that fire together | Paged at 25d0f9c | Now |
|---|--:|--:|
| 300 | 256 | 300 |
| 1,000, each with an annotation of 300 bytes | 0 | 1,000 |

The outbox held 256 pages so that [the ledger](pages.md) would fit in one request to etcd. But the alerts were in the ledger too, with no bound. Once
it was too large it could not be saved, and no page leaves unsaved. It was also saved whole after every delivery, which is quadratic.

We weighed three designs on paper:

- **A key for each alert and each page.** etcd takes 128 operations in a transaction, so a storm would be saved in pieces that a failover
  could tear, and a new leader would read thousands of keys before its first page.
- **No saving, only a cursor into the history.** `for` has moved into the status, so crossings now replay exactly. But the alerts about
  sites follow no change, and a lost "resolved" would leave a ticket open for good.
- **The whole ledger, compressed and split into parts, with the deliveries apart.** This is what was built. A delivery saves one number.
  The ledger is still saved whole whenever an alert changes, so that costs time in proportion to the alerts that fire.

With a real Alertmanager and three coordinators, in the test profile, at a load of about 70 on 32 cores
(`cargo test --test fleet pages::bad_day -- --show-output`, one run each), from the batch that crosses:

| 1,000 groups | First page at both receivers | Alertmanager's receiver has all | The webhook has all |
|---|--:|--:|--:|
| no fault | 1.75 s | 3.1 s | 8.4 s |
| the leader and etcd's leader are killed | 1.82 s | 3.2 s | 8.6 s |

The webhook is the slow one: each page waits for a read of the store, and for the write that records the one before. We kept that,
since it is what makes a repeat follow its original directly. With coordinators 70 ms apart it would be about seven pages a second; that is
arithmetic, and was not measured. Batches would be faster, but would change the body that receivers parse.

## A flood of keys still delays other rules' pages

**This is not mended.** [The outside check](independent-check.md) found it, as AK. Four waves of 25,000 made-up keys fire, 5 s apart, and each resolves
after 10 s. The webhook takes 10 ms a page. Then a plain rule crosses. Once that has paged, a second one crosses as the leader is killed.
The figures are seconds from the crossing, in a release build, with three coordinators, etcd, three sites and the receivers all on the same cores.

| Cores | Alertmanager | Webhook | Terms before the kill (1 is right) | With the kill: Alertmanager | Webhook |
|---|--:|--:|--:|--:|--:|
| Four, before | 8.9, 10.7, 6.0 | 10.7, 13.7, 11.0 | 7, 4, 5 | 3.6, 2.5, 2.7 | 5.5, 2.7, 2.8 |
| Four, after | 14.8, 4.8, 3.8 | 16.0, 5.3, 4.7 | 16, 7, 5 | 2.1, 1.9, 3.4 | 2.3, 2.4, 4.0 |
| Two, before | 10.5, 11.9, 13.3 | 13.5, 13.0, 17.4 | 7, 16, 11 | 2.2, 1.3, 1.9 | 2.4, 1.5, 2.0 |
| Two, after | 10.8, 12.6, 7.4 | 11.3, 13.2, 8.9 | 10, 15, 11 | 2.4, 2.0, 1.6 | 2.6, 2.2, 1.8 |

A compiler shared those cores throughout, so they were worth about half their number. We had thought that it would yield under `SCHED_IDLE`, but the kernel's
automatic groups gave it an equal share. "Before" is edac5d3, and "after" is that with the changes below and with timers around the costly steps.
Three earlier runs on four shared cores took 10.2 and 11.5 s (before, under `perf`), 6.3 and 8.0 s (with the first change alone), and 8.8 and 9.6 s (after).
The webhook now follows Alertmanager more closely. **The runs do not show that Alertmanager is told sooner**, and the worst of them is an "after".

The runs with the most terms tend to be the latest, and none was free of needless terms. These are the largest costs that the timers showed:

| Where | Longest on the CPU | Longest by the clock |
|---|--:|--:|
| One step of the leader | 0.27 s | 0.93 s |
| A commit of a wave | | 1.6 s |
| Loading the saved pages, which reach 128 MB of JSON | | 2.1 s |
| Taking in the changes that a new leader restates | 0.8 s | 2.2 s |
| Ranking the alerts for Alertmanager, with the first change alone | 0.4 s | 0.7 s |
| Saving the pages, which a webhook may wait for twice | | 2.2 s |

One step decides a whole wave, and no heartbeat leaves during it. With a third of a core, that outlasts the 400 ms after which a standby takes over.
The next leader restates every key in one step, and goes the same way. Each of them also begins to load the pages and to catch up, which takes longer than
its term lasts and takes the cores from its successor. So the status got through within 3 s in all runs but one (3.5 s, on two cores, after), while pages wait until some term lasts a few seconds.

Paging took 61% of the coordinators' CPU in the one profile, so we began there:

- Every request of 500 alerts ranked all the alerts again, which is quadratic. A ranking now serves until an alert changes, or for a second.
- Each request of a save waited for the task that also ranks and catches up. Saving now has a task of its own.
- A plain rule's page no longer waits for the storms to be described, and a rule that has not asked for pacing keeps no pace.
- A new leader, or an edit, no longer replaces an alert whose annotations are unchanged.

Our guess that these were the largest causes was wrong. What is left to try is, first, a bound on the statuses that one step publishes, and then a saved state
for each rule, so that a plain rule's page need not wait for another's to be loaded. We did not send heartbeats from another thread, since a leader that
hangs would then keep its place. Nor did we lower the priority of paging, which on a busy machine would delay every page.

Of the 24 paging tests on real processes, three missed their deadlines when we ran twelve at once on four cores. Those three passed when run once
with four cores each, as the test profile asks. The crowded run was not repeated without the changes.

## The inhibition

The example routes let a rule's alert inhibit its partial finding, so as not to wake anyone twice. But only SAFE resolves that alert, and
there is no SAFE while a site is missing. So it muted every later incident. We considered muting only a finding that carries straight on
from the alert. That needs a label that changes the finding's identity, and a mistake in it is again a lost page. The inhibition is gone, and
the price is one more page when a site goes missing in the middle of an incident.

## Whose fault it is

A rule gives one reason for being UNCERTAIN. If that names a site, the alert is the site's, and otherwise the rule's. The first version
went by that reason alone. But "missing" outranks most others, so while any site was away, a second site with a full disk had no ticket,
and a rule's own ticket closed and reopened with each outage. Each site's fault is now read from the leader's view of that site, and
a rule's ticket stays open while its reason is hidden. A new reason of a rule's own still opens no ticket until the site is back, [unless the rule is blind](bugs/missing-site-hides-blind-rule.md).

The thresholds (5 s missing, 30 s idle, 0.1% rejected) are judgments, and were not tuned on any data.

## Templates

Prometheus's are Go's. We read only `$value`, `$labels` and the formatting functions, in about 130 lines, and leave anything else as it
was written. A mistake in a template then shows in the page, and cannot stop it.
