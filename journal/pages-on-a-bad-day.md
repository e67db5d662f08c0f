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

## The inhibition

The example routes let a rule's alert inhibit its partial finding, so as not to wake anyone twice. But only SAFE resolves that alert, and
there is no SAFE while a site is missing. So it muted every later incident. We considered muting only a finding that carries straight on
from the alert. That needs a label that changes the finding's identity, and a mistake in it is again a lost page. The inhibition is gone, and
the price is one more page when a site goes missing in the middle of an incident.

## Whose fault it is

A rule gives one reason for being UNCERTAIN. If that names a site, the alert is the site's, and otherwise the rule's. The first version
went by that reason alone. But "missing" outranks most others, so while any site was away, a second site with a full disk had no ticket,
and a rule's own ticket closed and reopened with each outage. Each site's fault is now read from the leader's view of that site, and
a rule's ticket stays open while its reason is hidden. A new reason of a rule's own still opens no ticket until the site is back.

The thresholds (5 s missing, 30 s idle, 0.1% rejected) are judgments, and were not tuned on any data.

## Templates

Prometheus's are Go's. We read only `$value`, `$labels` and the formatting functions, in about 130 lines, and leave anything else as it
was written. A mistake in a template then shows in the page, and cannot stop it.
