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

That tester also read the changed tests, and found all as strict but one. `a_backup_and_a_copy_of_the_store_have_its_tables` had stopped requiring keys with unchanged rows to fire before `store confirm`. That hid [a bug](bugs/lost-row-silences-every-table.md), and it requires that again.

A tester of the site's fixes had only minutes, and found [one change](bugs/large-body-of-the-last-release-gets-413.md).

Another took the connectors at f3ad78f5 and 172c543e, and found eight bugs, of which the fixes had caused seven. Counts were exact in 8 upgrades under kills and logrotate, and in 2 runs of a site that waited to be added.
The fixes for overload, full and damaged disks, cloned directories, weights, Arrow and OTLP were only read.

The last took the protocol up to 172c543e, and found five bugs that the fixes had caused. Three recorded runs of 5 to 12 sites, two of them upgrades, had 114 faults, 9,851 batches and 1,856 pages.
They flagged no lost batch, untrue cut, or late or missed page. The fixes that need a large fleet were only read.

## The second hunt, at 93567dac

Three new testers took the same three parts, on a machine that others kept busy.

### The core at 93567dac

No find repeated in a script. Four recorded runs had 3 coordinators, 3 members of etcd, 12 keys, 35 to 47 rules, and one more site that never came. Nodes were killed and paused, sites were cut off, and rows and limits were edited throughout.

| Sites | Seconds | Faults | Also | Batches | Cuts checked | Pages |
|--:|--:|--:|---|--:|--:|--:|
| 9 | 250 | 6 | Only faults of leaders | 4,357 | 2,152 | 1,595 |
| 12 | 247 | 44 | 1% loss, rolling restarts | 5,596 | 4,430 | 1,522 |
| 210 | 277 | 13 | 1% loss, 200 ppm at 23 nodes | 37,638 | 3,041 | 1,963 |
| 9 | 524 | 26 | 200 ppm, windows to a day, rules added and removed | 9,140 | 6,929 | 4,213 |

**What held.** Batches, cuts, epochs, the stream and the order of pages were right. The wrong statuses and pages are among [the leads](#leads-that-are-left).
In 20 runs of one incident under 18 rules, disturbed every 5 to 10 s, each rule paged and resolved once and in time, but for a keyed low total beside a site that had died before any record.

**Not covered.** Deadlines were not judged near a fault of a rule's site. A run of 41 minutes was void through a fault of its harness, so no window over 10 minutes slid. There was no jitter, power loss or large number of keys.

### The connectors at 93567dac

This tester showed eight bugs with scripts, and three lesser ones without. These held:

- 1,350 random rules agreed with an exact oracle over JSON, Arrow, OTLP and text logs. So did 1,872 changes of 810 more, with tables and `recover_at`.
- 24 shippers sent 791 batches of 6,304,653 records in all, through 13 kills and 11 full disks. Each batch counted once. Overload was barely reached.
- In one run of 150 s with kills, pauses and edits, three streams agreed on 544 events, all 129 incidents reached Alertmanager and a webhook, and 501 cuts passed `audit`. That checker allows adjacent repeats, and judges no deadlines.
- The dashboard took 378 random clicks in Chromium, and 44 links with odd keys. Receivers worked with TLS, and each of 44 silences matched just its alert.
- Of 455 lines from real nginx, in 13 formats, 3 were rejected. None of 88 forms of a table and a rule file had a number silently misread.

**Not tried.** Vector, Fluent Bit, syslog-ng, `watch` and limited tokens. `tail` under rotation, and the import, were only read.

### The operator's tools at 93567dac

This tester showed nine bugs, one of which the tester of the connectors found too. Most runs had 4 sites and 15 rules, were made once, and had their timelines read without a checker. These held:

- Six kinds of upgrade from ff81bee6 gave no new page, and `tail` delivered 8,960 of 8,960 lines. Nor did one with 30 sites and 3,800 keys, of which 1,800 fired.
- About 25 restores, and a saved table of 150 MB.
- Six random runs of 300 s, with wipes, rollbacks, renames and restores, had no SAFE over an unaccepted loss in 154 checks.
- Seven renewals on a running fleet, revocations, and 5 tokens on 7 edits at 3 replicas.

**Not tried.** Replacing a member of etcd, a full etcd, the package and its units, expiry of certificates, and restores with Alertmanager.

### The fixes after 93567dac

Three more testers tried to break these. What was then changed for their finds was hardly tested by them again.

| Part | Finds | What held | Not tried |
|---|---|---|---|
| Connectors, up to b7c889f2 | 15, of which the fixes had caused 13 | 659 of 659 records under real logrotate, in 6 configurations of 19 rotations. 95 imported alerts beside a real Prometheus, but for a documented difference and two that were then fixed. Five faults around a pair of Alertmanagers, once each. 14 bodies of JSON and OTLP | `replaced_incident`, when a metric counts as idle, and the totals of `__line__` |
| Protocol, up to 3b133147 | 9, of which the fixes had caused 7 | Kept and withheld pages through takeovers, restarts, edits and a wipe, at 4 sites under 21 rules, mostly once each. 12 rollbacks of unheard sites were noticed, and 12 controls were SAFE | Switches, `store confirm`, edits before sites dial, retiring a rule's last site, full disks, late records, mixed coordinators, and a recorded run of random faults |
| Site, up to 52c5fd7d | 3, all caused by the fixes. One is also among the protocol's | In 8 runs on wrong clocks, each of 1,000 records counted once. Plain sums in two upgrades, two rollbacks, 40,000 keys in 1 MiB, and restores with tables. No run had over 4 sites, or etcd | Slewing, reboots, a shipper that numbers anew, and times in OTLP and Arrow |

## Leads that were followed

Three more testers followed the leads at f9bd6531. These reproduced. Each bug's file says whether it is fixed.

| Where | Lead |
|---|---|
| Absent sites | A keyed sum of signed records resolves without a dead site's part. A low total pages late beside a site that keeps crashing on maintenance |
| Operations | [An appended revocation list](bugs/appended-revocation-list-is-ignored.md), [a renamed column in a restore](bugs/restore-stops-at-a-renamed-column.md), and [a lost store with no rules](bugs/lost-store-with-no-rules-opens-no-ticket.md) |
| Edits and pages | [New `decimals` on a `by` field page again](bugs/new-decimals-of-a-key-page-again.md). [A page says "0 records"](bugs/page-counts-the-past-window.md) |
| Sources | [A restart with `--retire-on-stop`](bugs/restart-with-retire-on-stop-pages.md), [a wiped site](bugs/wiped-site-forgets-a-dead-source.md), [a site that wakes from a pause](bugs/paused-site-pages-as-it-returns.md), [two `tail`s of one name](bugs/cloned-servers-are-one-source.md), and [two `scrape`s of one address](bugs/scrape-replaces-another-hosts.md) |
| Input | [A killed container's piece](bugs/killed-containers-piece-spoils-a-line.md), [a field that vanishes with its test](bugs/field-vanishes-with-its-test.md), [a metric that appears as another recovers](bugs/scrape-drops-a-count-as-another-collector-recovers.md), and [records of weight 0](bugs/weight-zero-hides-blind-sites.md) |

These were written off:

| Lead | Why |
|---|---|
| Pages are doubled after `store copy` | In one run, a webhook got one repeat with the same incident, and Alertmanager notified nobody |
| Slow rules never resolve on maintenance | They resolved, once only after about 27 s. Two runs ended too soon to tell |
| A wait restarts in an upgrade | The true value had dipped. With a longer window it went on, in 4 runs of 4 |
| An edit of `lease` restarts `keep_firing_for`, or upsets `forget_after` | Neither happened in one run |
| An unclosed string takes good lines along | 84 bodies lost none, but for two broken arrays, which get the documented 400 |
| `scrape` is a few percent short | Only when it is itself killed or stopped, as documented |
| The dashboard's trend ignores `partial_ticks` | By reading, it uses them |
| A table's key in NFD does not match NFC | That is so, with no warning, but nothing promises otherwise |

## Leads that are left

None is traced, and none has a test. Many were seen once, at ff81bee6 or 93567dac, and not tried again. [Earlier testers](testers.md) left others.

| Where | Seen on real processes |
|---|---|
| Absent sites | Four pages near the limit fit the documented last sums only by estimate. As a site returns, a keyed rule can say `filling`, and drop its partial finding for 0.7 s. Under a long `for`, the customer of a site that died 22 s after an edit did not page in 3 runs of 4 |
| Old disks | When a site returned on one as the leader stopped, 61 partial cuts named its old log with few batches, three had wrong values, and a rule paged for 1.7 s. That was not run again after [the likely fix](bugs/old-disk-answers-for-a-tick-before-its-start.md) |
| Refused input | A low total paged 6.6 s into malformed input, and comparisons with the past paged in refusals of 2 to 5 s |
| Maintenance | Under heavy load, pages repeated in one run of three, and under light load in none. A key whose only site was away had no page in 150 s. After a restart, a FIRING rule was SAFE for a whole `for` while its page stayed open. Four polls had empty `excluded_sites` beside two excused sites |
| Waits | A slow rule that starts with no records twice stayed `too_few_records` for 9 s, and its wait began that late |
| Upgrades | Two runs had 12 false pages, 2 false resolutions and 2 second incidents, all during faults of sites. The worst was a keyed sum of signed records that paged at 501 and was truly 27. Eleven later upgrades had none, but had no such sums. Some keyed sums once read low afterwards. A new `scrape` at a site of ff81bee6, which is against the order of upgrades, holds pages open |
| Clocks | Once a site's wrong guess is put right, a repeated `Idempotency-Key` gets another `tick` than at first. That is the one in which its batch now counts |
| Load | At 10% loss, 8 of 1,003 changes were up to 1.6 s late. At 399 sites on shared cores, 4 were up to 1.4 s late. On shared cores there were eight 503s with no fault of a coordinator, and a page after 3.4 s |
| The store | An old page at a webhook was still open 6 s after its incident had paged under a new id. After 7 damages of a store, the leader did not answer a request. Of 286 later ones, one made every commit fail, and none gave a wrong status. After a lost store, a ticket once stayed open at a webhook |
| The fleet | Adding two sites from another fleet repeated a page |
| Receivers | On overloaded cores, a second Alertmanager once did not list `SafezoneStandby` throughout a trial |
| What is shown | Two counts from `/exact`, marked `fresh: false`, were a batch short, which 654 later lookups did not repeat. `explain` lists rows with 0 records, and the dashboard offers a split by `__line__` |

| Where | Only read in the code |
|---|---|
| Receivers | Two webhooks of one origin share one `SafezonePagesUndelivered`. `SafezoneStandby` under a fleet's former name is not lifted. A lost disk under an older ticket only rewords that |
| The store | A coordinator could shun a peer's new process by a stale view, which two runs did not show |
| What is shown | Under a leader of ff81bee6, a new standby has no `partial_ticks` |
