# Four testers, and the testers of their fixes

At `1551cbac`, four testers who had written none of the code attacked the unchanged programs for about an hour, as separate processes and through the interfaces that users have.
They were given the promises and the known bugs. A find had to repeat, and to pass with its trigger left out.

| Part | New bugs |
|---|--:|
| The core: statuses, cuts, waits and edits | 11 |
| Clients and connectors: ingest, `tail`, streams and Alertmanager | 17 |
| The operator's tools: backup, restore, upgrade, `backtest` and certificates | 9 |
| [A record of clients' requests](outside-check-of-every-promise.md), held against the promises | 3 |

None of them lost a record that a site had acknowledged, and random kills, pauses and partitions found little. The bugs came from edits, restores, restarts of Alertmanager and unusual input.
**The testers had not run out of bugs when they stopped**, so expect more in those places. Each bug has [its file](README.md#bugs), which says who found it.

## What the fixes broke

Each fix then went to a new tester, who compared it with `1551cbac`. Most of what they found had been caused by a fix. Four fixes were undone, since the bug that they brought was worse or wider than the one that they mended.

| The fix that was undone | What it broke |
|---|---|
| [A wait for a site that may be restarting](bug-restart-pages-a-total-that-fires-below.md) | A short outage beside a paused site was never paged |
| [No turn while failures may be unseen](bug-edit-resolves-partial-page.md), for three bugs | The next incident paged nobody |
| [Keeping a backup's incidents from Alertmanager](bug-restore-pages-alertmanager-for-old-incident.md) | True pages did not arrive after a cold start |
| [A later epoch for a recovered key](bug-key-epoch-goes-back.md) | Every calm key lost its cut |

The first three held something back to avoid a false page or a false resolution, and so lost a true page. Each had passed its own tests. A later attempt should begin with a test that a second incident still pages.

## Changes to checkers

Each was read by someone who did not write it.

| Change | Verdict |
|---|---|
| `1a846af3`, `9624bdb5`, `19f5ac93`, `a7e9a294` | At least as strict. `a7e9a294` has not been seen to catch its bug; a story does that |
| `9d7b9f46`, `4428f9be`, `753889fc` | The old checker asked for more than is promised. The new one is no wider than the cause, and a falsified record still fails |
| `77ca0655` | The old checker was wrong, but the new one excused too much. `fcdb9b9f` and `d49f438f` narrowed it, and were read in turn. A doubt with the right reason in one region still excused a spell in another, until [a later fix](bug-backtest-checker-mixes-regions.md) |

## Leads that nobody followed

These come from reading or from a single sight, and none is known to be a bug.

- OTLP JSON with names in snake case may get 200 and count nothing.
- `watch` may exit on a proxy's 502, and is silent for a misspelt rule.
- `input_blocked` may hide `lacks_field`, and so page for a total that fires `below`.
- A `certs renew` that fails may still advance the dates in `certs list`, and a `certs revoke` that fails halfway may be undone by the next.
- Coordinators with different lists of webhooks may lose resolutions.
- A site that still runs its `--config` has no `rules.toml`, where the runbook says to fetch it.
- Once, `SafezoneSiteMissing` came 5 s late across a takeover. It could not be reproduced.
