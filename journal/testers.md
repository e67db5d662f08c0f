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
| [A wait for a site that may be restarting](bugs/restart-pages-a-total-that-fires-below.md) | A short outage beside a paused site was never paged |
| [No turn while failures may be unseen](bugs/edit-resolves-partial-page.md), for three bugs | The next incident paged nobody |
| [Keeping a backup's incidents from Alertmanager](bugs/restore-pages-alertmanager-for-old-incident.md) | True pages did not arrive after a cold start |
| [A later epoch for a recovered key](bugs/key-epoch-goes-back.md) | Every calm key lost its cut |

The first three held something back to avoid a false page or a false resolution, and so lost a true page. Each had passed its own tests. A later attempt should begin with a test that a second incident still pages.

## Changes to checkers

Each was read by someone who did not write it.

| Change | Verdict |
|---|---|
| `1a846af3`, `9624bdb5`, `19f5ac93`, `a7e9a294` | At least as strict. `a7e9a294` has not been seen to catch its bug; a story does that |
| `9d7b9f46`, `4428f9be`, `753889fc` | The old checker asked for more than is promised. The new one is no wider than the cause, and a falsified record still fails |
| `77ca0655` | The old checker was wrong, but the new one excused too much. `fcdb9b9f` and `d49f438f` narrowed it, and were read in turn. A doubt with the right reason in one region still excused a spell in another, until [a later fix](bugs/backtest-checker-mixes-regions.md) |

## Four more testers, at `e27d5a00`

Four new testers attacked the same parts in the same way, for about an hour.

| Part | Finds |
|---|--:|
| The core | 11 |
| Clients and connectors | 22 |
| The operator's tools | 9 |
| [A record of clients' requests](outside-check-of-every-promise.md), held against the promises | 6 |

One of the nine was [a wider trigger of a known bug](bugs/lost-label-strands-webhook-page.md), so 47 were new. That is more than the first four found, and many came from edits of fields and rules, tickets and `tail`.

Nine more testers then tried to break the fixes, and compared them with `e27d5a00`. They made 38 finds, of which 30 had been caused by a fix and 8 were older or had been left by one. Six fixes were undone, and their bugs are open.

| The fix that was undone | What it broke |
|---|---|
| [Counting older "other" records when a value is listed](bugs/new-category-value-pages.md) | A flood's page resolved or did not come, and other rules paged falsely |
| [A caveat for a doubt about silent keys alone](bugs/listing-other-mutes-silence-rule.md) | Older coordinators closed the sites' links, and an unrelated incident paged nobody |
| [Forgetting a renamed rule's silent keys](bugs/renamed-rule-pages-for-old-silent-key.md) | A customer who died at a site that was cut off stayed SAFE |
| [Links to a lone coordinator's machine name](bugs/lone-coordinator-links-to-nowhere.md) | An open page could lapse once the store was lost and the name had changed |
| [No blame by a cut of long ago](bugs/total-blames-by-stale-cut.md) | Nearly every page for a total lost its blame |
| [A silence from the labels of the open page](bugs/silence-misses-page-after-label-edit.md) | It missed the next incident, and sometimes the page that had just been sent |

Most of the other regressions were mended. These stay, since the older bug was worse, and each is a known issue:

- [A retry across a rollback counts twice](bugs/key-body-gzip-retry-counts-twice.md) under `?key=body`, and [a rollback drops waiting pages](bugs/webhook-password-strands-page.md) once a webhook's password has been changed.
- [An edit of `decimals` can page](bugs/more-decimals-page-falsely.md) for a limit within the old rounding.
- `tail` [sends a linked log's rotation again](bugs/tail-resends-masked-rotation.md) after some edits, and [a burst at a log's end](bugs/tail-takes-new-line-for-a-masked-one.md) after one that masks and deletes.
- [Listing a value while a key is pending](bugs/edit-of-a-by-field-resolves-page.md) puts its rule in needless doubt.
- Three needless tickets: for [two short spells of blindness](bugs/blips-add-up-to-uncertain-for.md), for [a site that seldom has a key](bugs/missing-site-with-the-keys-opens-rule-ticket.md) and for [a few rejected records](bugs/stray-record-opens-a-ticket.md).
- [A resolved page can be listed as open](bugs/dashboard-calm-with-open-page.md).

So does [a 503 for some edits of a run](bugs/edits-in-a-row-keep-a-new-leader-from-serving.md), which breaks no promise.

### Their changes to checkers, plans and tests

A tester who wrote none of them read each.

| Change | Verdict |
|---|---|
| `7df468ca`, [a judge of the outside check](bugs/check-confuses-a-joined-alert-with-the-next.md) | As strict, and no wider than its cause |
| `68f23bbe`, [the checker of a replay of logs](bugs/backtest-checker-mixes-regions.md) | Stricter on reasons. From reading, a true spell in a region with no doubts of its own is now always excused |
| `cd863023`, two plans' timings | Their excuses are unchanged. `flooded-leader-rarely-doubts-too-long` [had come to pass again](bugs/state-outgrows-the-line.md), and its mark allowed more than the lateness that it described |
| `46d71ea1`, a plan's timing | Looser than its parent: five timings were cut to one, and the failing one was marked as wrong and not just late. It is as strict as `e27d5a00`, which fails in the same way under timing 21 |
| `66c0d114`, a marked plan's seed | Replacing the seed left the fix with no test. `2e339fb9` saved the old one as a plan that must pass |
| The tests that `5dffee67`, `ba061495` and `20869770` changed | As strict, and no wider |
| `3e8e3cba`, the threat model | It matches the code, and so admits that [a lying site can do more than was promised](bugs/long-stop-without-sites-looks-like-a-backup.md). The liar who makes a backup pass for intact has no test |

## Leads that nobody followed

These come from reading or from a single sight, and none is known to be a bug. Three others were followed, and are open bugs: [a full site resolves a page](bugs/full-site-resolves-page.md),
[an unwatched key keeps its epoch](bugs/unwatched-key-keeps-its-epoch.md), and [a repeated edit undoes another](bugs/no-op-edit-undoes-another.md).
Three more repeated, and are as the documents have them. A new `path` for a field in `by` pages for every old silent key. A total's page can resolve when late records end. A `certs revoke` that has failed halfway is undone by the next,
so it must be run again.

**Statuses and edits**

- `input_blocked` may hide `lacks_field`, and so page for a total that fires `below`.
- Once an unwatched key has room again, its SAFE may name a cut on which it was across.
- After an edit of a category, a rule with five keys said `too_many_groups`. Under `lacks_field`, means over a handful of records page and resolve by chance.
- A site that speaks every 0.35 s may be sent repeats of [a large order](bugs/crowd-is-doubted-on-dead-links.md) that takes over 1.4 s to arrive.
- Nobody has measured the leader's load with 800 sites and hundreds of totals, now that [heartbeats carry their sums](bugs/estimate-is-stale-for-good.md).

**Pages and tickets**

- Coordinators with different lists of webhooks may lose resolutions. Two identical `--webhook` URLs that are changed to distinct ones may share one outbox.
- Switching all receivers off and on once replayed finished incidents, and sent one page twice.
- Once, `SafezoneSiteMissing` came 5 s late across a takeover. It could not be reproduced.
- Once, a site that had been late and returned on a new disk got no new ticket for its lost input, since [the old one was still open](bugs/ticket-over-when-site-goes-missing.md).

**Input, clients and tools**

- Arrow streams with union or run-end columns that are not declared sometimes get 400.
- `tail` has not been tried with a link that is pointed to a directory with rotations of its own, or with masking straight into a `.gz` file. Fluent Bit's stock `json` parser may drop `time`.
- A rule's `/exact` and its chart leave out missing sites without saying so. The dashboard ignores a site's `fault`.
- `watch` is silent for a rule that is misspelt or removed.
- One backtest was UNCERTAIN with `too_many_groups` for 615 ms, without cause.
- The runbook's steps for revoking a coordinator leave out the member of etcd beside it, and the webhooks' secret.
- This release and the last both call themselves 0.1.0, so the runbook's check of the version cannot tell them apart.
