# What became of the leads about pages and restores

The outside review of ff81bee6 saw some things only once, and named others from reading. It also listed promises that had been narrowed. These are the ones about delivery and the store.
Runs were on real processes, on two busy cores.

## Pages

| Lead | What was tried | Outcome |
|---|---|---|
| Short incidents while the first Alertmanager is down | Real clusters | [Fixed](bugs/alertmanager-replicas-page-again-after-each-resolution.md) |
| In a storm at start-up, Alertmanager lacked open pages | 3,000 keys fired while Alertmanager started, while it and the coordinator started, and while it started twice | Not reproduced. It listed all after 5.4, 3.8 and 2.1 s, and on-call heard of all. A request holds 500, so a listing in those seconds lacks some |
| After a rollback, a resolution of a page that never fired | etcd was put back under running coordinators, with the webhook up and down | Reproduced, but only for an incident that began and ended while the webhook was down. The record of deliveries is lost with the store, so the two runs leave the same notes. Sending the firing page too [pages every finished incident again](bugs/restored-store-replays-pages.md) in the commoner one |
| "Resolved" 900 s after the coordinators are lost | | [Fixed](bugs/alertmanager-resolves-pages-of-lost-coordinators.md) |
| Stale words in a page | | [Fixed](bugs/page-has-stale-words.md) |
| New `decimals` on a `by` field | | [Its own file](bugs/new-decimals-of-a-key-page-again.md) |
| Renaming a site at fault | Three orders of the steps | [Open in two of them](bugs/renamed-site-pages-again.md) |

## Restores and new sites

| Lead | Outcome |
|---|---|
| An edition does not cover tables | [Fixed](bugs/restore-by-the-runbook-leaves-out-tables.md), but for [some rows](bugs/restored-row-pages-falsely.md) |
| A restore brings back removed tables | [Fixed](bugs/restore-brings-back-removed-namespace.md) |
| An empty store whose seeds are all retired | [Fixed](bugs/restore-is-safe-over-sites-that-were-replaced.md): `a_store_whose_members_have_all_been_replaced_is_behind` |
| An `--etcd` URL of another cluster, and a snapshot from several endpoints | [Fixed](bugs/etcd-restore-by-the-runbook-splits-the-store.md) |
| Renaming a site on its own directory | [It goes on working](bugs/site-cloned-under-a-new-name-counts-records-twice.md), as the runs of a rename above showed |
| A seed's `weight_field`, `max_age` and defaults | [The first was a wrong SAFE](bugs/old-seed-file-weighs-records-otherwise.md) |
| A site that is added again | [Fixed, unless it restarts just then](bugs/new-site-reads-records-by-its-old-seed-file.md) |
| `certs renew` replaces an ingest token | [Fixed](bugs/revocation-has-gaps.md) |
| `sites restore` makes two edits | [Fixed](bugs/restoring-labels-pages.md) |
| etcd's expiry metric stays old | [Fixed](bugs/etcds-expiry-metric-stays-old.md) |

## Narrowed promises

| Promise | Outcome |
|---|---|
| An incident that opens with a storm does not wait in it | [A sixth as long](bugs/incident-that-opens-with-a-storm-waits-in-it.md) |
| A restart pages nobody under a new id | [Fixed](bugs/coordinator-restart-pages-a-webhook-again.md) |
| The last 1,000 ids suffice | [No sender can ensure that](bugs/repeats-past-a-thousand-ids.md) once answers are lost |
| A webhook that moves keeps its pages | Fixed by a name in its URL. With no Alertmanager, [no node knows the pages of a lost store](bugs/lost-store-strands-webhook-pages.md) |
| A storm does not notify every second | Pacing was built, and [cut 48 notifications to 12](one-incident-one-page.md). It stays off by default, since a page that it holds back misses its 3 s |
| An incident keeps its id when the store goes backward | It does while a coordinator keeps running, which writes its incidents back. In the rollbacks above, the open page came again under its own `id` and `incident`. With no coordinator and no witness left, [no node knows](bugs/restore-revives-finished-alert.md) |
