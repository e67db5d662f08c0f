# Testers of ff81bee6

Three testers tried to make ff81bee6 lose data or answer wrongly: one the core, one the connectors, and one the operator's tools. Others then tried to break the fixes.
All were models, and had written none of the code that they tested. They ran the unchanged programs as separate processes. Each find was repeated, and passed with its trigger left out.
[The bugs](bugs/README.md) have the finds. The testers' scripts are not in this repository.

## The core

Seven recorded runs had 3 coordinators, 3 members of etcd, 12 keys and 16 to 28 rules. Sites, leaders and members of etcd were killed and paused, sites were cut off, and rules were edited.

| Sites | Minutes | Faults | Also | Batches | Cuts checked | Pages |
|--:|--:|--:|---|--:|--:|--:|
| 9 | 29 | 63 | Windows to a day, offsets, 20 edits, clocks 200 ppm off | 31,431 | 10,039 | 6,750 |
| 399 | 5.5 | 14 | 2% loss, 500 ppm | 88,139 | 1,309 | 850 |
| 201 | 7 | 17 | 1% loss, 200 ppm | 84,765 | 1,315 | 919 |
| 9 | 5 | 0 | 3% loss, 500 ppm | 5,448 | 710 | 656 |
| 9 | 6.7 | 9 | 10% loss, at etcd too | 7,221 | 1,406 | 949 |
| 9 | 5.5 | 19 | A lease of 3 s, 1% loss | 5,867 | 1,519 | 842 |
| 9 | 5.5 | 15 | A lease of 30 s, 2% loss, 1,000 ppm | 5,941 | 1,041 | 789 |

**What held.** Each acknowledged batch counted once. Cuts, lookups, epochs and waits were right, all replicas had the same stream, no SAFE outlasted a lease, and no page was missed. Seven runs of random formulas against an exact oracle found nothing.

**Not covered.** That checker knows nothing of Alertmanager, tickets, tables, maintenance, restores or security. No run had power loss, jitter, or many keys at hundreds of sites. Wrong clocks came from a preloaded library, and not from real NTP or a suspended machine.

## The connectors

- In four fault runs of 220 s under light load, the sites' counts equalled the 109,040 lines written under real logrotate. Each of 232 incidents fired and resolved at a webhook, a batch webhook and Alertmanager. That checker allows repeats, and judges no deadlines.
- 260 random PromQL formulas on steady counters agreed with Prometheus within 6%, and 24 calls of `explain` were right.
- 12 of 17 ways to rotate a log held, as did 17 odd log lines, 8 Arrow streams and 10 JSON bodies.

**Not tried.** The dashboard in a browser, real nginx and syslog-ng, Vector, Fluent Bit, TLS to receivers, and OTLP as protobuf.

## The operator's tools

All fleets were small, with little or no traffic.

- 14 random runs of four minutes mixed edits of the fleet, wipes, rollbacks and restores. Their only wrong statuses fit [one bug](bugs/restore-forgets-retired-sites.md).
- `audit` called none of about 2,000 cuts false.
- 60 random damages of a site's files gave no wrong SAFE. Counts were exact in 12 runs on a full disk.
- Of 343 damages of a lone coordinator's store, 120 were refused and 215 left the right versions. An empty file counts as an empty store.
- None of 602 concurrent edits was lost while leaders and etcd were killed or paused. Replacing all members of etcd, and `store copy` with 30,000 waiting pages, worked.

**Not tried.** Upgrades, restores at size or under load, limited tokens, and renewal on a running fleet.

## The fixes

One tester took the fixes up to e8315838, and found six bugs that they had caused. These held:

- Two rolling upgrades from ff81bee6, in which a calm rule stayed SAFE and nothing paged.
- 795 acknowledged edits of rows through five wipes of etcd, 266 round trips of awkward rows through CSV, and four restores onto an empty store.
- A pair of Alertmanagers told each of 40 short incidents once, through restarts of either or of the coordinator.

That tester also read the changed tests, and found all as strict but one. `a_backup_and_a_copy_of_the_store_have_its_tables` no longer requires keys with unchanged rows to fire before `store confirm`.

A tester of the site's fixes had only minutes, and found [one change](bugs/large-body-of-the-last-release-gets-413.md).

Another took the connectors at f3ad78f5 and 172c543e, and found eight bugs, of which the fixes had caused seven. Counts were exact in 8 upgrades under kills and logrotate, and in 2 runs of a site that waited to be added.
The fixes for overload, full and damaged disks, cloned directories, weights, Arrow and OTLP were only read.

The last took the protocol up to 172c543e, and found five bugs that the fixes had caused. Three recorded runs of 5 to 12 sites, two of them upgrades, had 114 faults, 9,851 batches and 1,856 pages.
They flagged no lost batch, untrue cut, or late or missed page. The fixes that need a large fleet were only read.

## Leads that are left

None is traced, and none has a test. Most were seen at ff81bee6, and not tried again after the fixes. [Earlier testers](testers.md) left others.

| Where | Seen on real processes |
|---|---|
| Absent sites | About 25 pages or resolutions were on the wrong side while a site was down. Those that were read lay near the limit, or had signed sums. As a site returns, a keyed rule can say `filling`, and once dropped its partial finding for 0.7 s |
| Upgrades | Two runs had 12 false pages, 2 false resolutions and 2 second incidents, all during faults of sites. Which release led was not checked. The worst was a keyed sum that paged at 501 and was truly 27, with a site cut off as the leader died |
| Clocks | A fleet that restarted with one site up, two hours ahead, still had a site missing 15 s after the other began. ff81bee6 did too |
| Load | At 10% loss, 8 of 1,003 changes were up to 1.6 s late. At 399 sites on shared cores, 4 were up to 1.4 s late |
| A lost store | If `--config` has no rules, there is a 503 and no ticket. After `store copy`, pages are doubled. An old page at a webhook was still open 6 s after its incident had paged under a new id |
| Other operations | A coordinator that was paused through a restore listed the lost edits. Adding two sites from another fleet repeated a page. After 7 damages of a store, the leader did not answer a request. A newer list of revocations after an older one in the same file is ignored |
| Edits | New `decimals` on a `by` field, or renaming a site at fault, paged again. An edit of the lease restarted `keep_firing_for`. The outside review saw these |
| `tail` | A HAProxy line that syslog cut short is rejected |
| Other input | `scrape` was 2% and 5% short in two fault runs. A later run was exact through six kills of its site and six pauses, and short only when `scrape` itself was killed, as documented. JSON that is not OTLP gets 200 at `/v1/logs`. After a compact first record, an inner object of an indented one counts as a record |
| Pages | One of a rule with an `offset` says "0 records" beside a rate of 10 |

| Where | Only read in the code |
|---|---|
| Clocks | A site may guess ahead and restart before any contact. A wipe on a slow clock dates its loss too early |
| Receivers | Two webhooks of one origin share one `SafezonePagesUndelivered`. A page that Alertmanager's proxy refuses counts as heard. `SafezoneStandby` under a fleet's former name is not lifted. A lost disk under an older ticket only rewords that |
| The store | A coordinator could shun a peer's new process by a stale view |
| Input | The shared budget for decoding may fail `/readyz` under a load that ff81bee6 took. A shipper with digests that begins its numbers again gets 409 for ever. A killed container's unfinished piece may join the next one's first line |
| `scrape` | `--retire-on-stop` with a slow restart may page a `below` total. A page that only sometimes ends in a newline counts as cut short |
