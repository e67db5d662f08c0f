# Variants of the fixed bugs, on real processes

The bugs that had been fixed were approached again by other roads, with real processes of `c576ea75` and of the fixes after it, a real etcd and a real Alertmanager.

## What was found

- [A customer whose traffic had ended fired for ever](bugs/group-with-no-records-fires-for-ever.md), and [so did one under `forget_after = "0s"`](bugs/key-is-never-forgotten-after-0s.md).
- [A page for a drop in traffic resolved when the outage became total](bugs/drop-to-nothing-resolves.md).
- After a restore, [a reminder could be lost](bugs/reminder-is-replaced-before-it-is-handed-over.md), [a forgotten page lapsed](bugs/forgotten-page-lapses.md), and [the runbook's commands paged](bugs/restoring-labels-pages.md).
- [A backtest accused a rule by site](bugs/backtest-accuses-a-rule-by-site.md).
- [A burn rate paged nobody while part of its window was unknown](bugs/burn-rate-is-mute-over-part-of-its-window.md).
- [An empty file removed every rule](bugs/empty-file-removes-every-rule.md), and [`audit` contradicted a forgotten key](bugs/audit-contradicts-a-forgotten-key.md).
- [One bad record could open a ticket](bugs/stray-record-opens-a-ticket.md), and [an alert with an empty label was never corrected](bugs/empty-label-hides-an-alert.md).
- A total that fires `below` can page [during a site's restart](bugs/restart-pages-a-total-that-fires-below.md), and [after a site has lost its disk](bugs/new-disk-pages-a-total-that-fires-below.md). Both are still open.

The simulator draws only a few formulas, and has no Alertmanager and no runbook. Most of these lay there.

## What held

| What was tried | How much |
|---|---|
| Random formulas over signed data at three sites, with and without groups, against plain arithmetic | 550 rules, and 57,000 checks |
| Random edits, undone edits, relabelling, retiring, maintenance, restarts, pauses and restored stores, while one key always failed and one never did. Some runs kept the key short of `recover_at`, and some audited up to 120 changes | 26 runs of 50 s |
| Windows of up to a day, offsets and silent keys, through edits, restarts, retries and stops of up to 5 hours, which were made by shifting every clock | 12 runs of 14 steps |
| Keys that fail and fall silent among edits, wiped sites and restarts. Nothing of them was left in the API, the webhook or Alertmanager | 5 runs of 30 rules |
| A rollback to `010f926`, an edit there and an upgrade, with sites away, retired or rolled back too | 6 orders |
| Edits of a field's type, decimals, values, name and path while its groups fired | 36 rules |
| Odd bodies, headers, times, numbers, keys, labels, durations, limits and expressions, and a lease of 70 s | No crash, and nothing taken in silence but an OTLP body with no known field |

## What is as designed, and may surprise

- A key with no records goes on firing if 0 is beyond its `recover_at`.
- An edit of the `decimals` of a field in `by` changes the keys, so their pages resolve and others open.
