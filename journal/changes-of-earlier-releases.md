# What earlier releases changed

These lists stood in the changelog, which now has only what a user must do and what they gain. Each describes its own release, and much of it has since been replaced.

## In 0.3.0

### Pages

- [Nine rules](../docs/paging.md) decide when a page opens and ends. A site's last word counts for `unseen_for`, and a crossing that only unseen sites keep from paging opens the ticket `SafezoneUnconfirmed`.
- A low total pages once all of its region's sites have been dead for `unseen_for`. So does a customer whose only site is lost together with the leader.
- A page is held only for the sites that keep it open, and ends 10 s after they have returned well.
- No page comes before its `for` is over after a pause of the leader, and an edit ends no page while the logs cover less than `unseen_for` of the window.
- No finished incident is dropped in silence: past a bound, a summary stands for those that were never sent. A page that a proxy refuses is tried until it is taken.
- A plain webhook gets a storm's summary first. A restart of every coordinator repeats nothing. Pages carry `fleet_id`, `key` and `generation`.
- A cluster of Alertmanagers no longer pages an ended incident after a reload.
- A rule's `labels` may set `alertname`.
- A self-signed certificate is trusted if it is given as `--pages-ca`, `--exporter-ca`, `--ca` or etcd's authority.

### On call

- [Routes and templates for PagerDuty and Slack](../docs/guides/on-call.md): a lone customer is an incident of its own, and a storm is one that names its site. In Alertmanager, a storm's pages have the new label `safezone_storm`.
- Quantiles, burn rates and z-scores no longer blame a site by chance. An open page from before the upgrade has no `blame` until its next change. The lines of `explanation` are reworded.
- An open page stops naming a missing site once that is back.
- [The dashboard](../docs/guides/dashboard.md) names the sites that a page waits for, keeps a long storm's values fresh, and shows silences, receivers that are down, too few records, and the age of a value. It has a search on its first screen, filters for incidents, and plainer words. There is [an example of a load balancer](../deploy/nginx/dashboard.conf) for it.

### Pairs

- [A site can be two machines](../docs/guides/pairs.md) that keep one log. Either may die, or be upgraded, with no acknowledged record lost. A pair with only one member in sync has the ticket `SafezonePairDownToOne`. Upgrade every coordinator first.
- `safezone local --pairs` tries one, `audit --member` checks a cut at either, and `certs renew --host` gives a certificate another host.

### Queries

- [`safezone query`](../docs/reference/queries.md) and `POST /v1/query` give the top rows of any value that a rule may have. `rules preview` says what a file's rules would find now. The dashboard's tab Ask does both.
- Each token has its own budget for queries, explanations and the values of calm groups. Past it, a group with no known value gets 429, and not a null. A calm group's chart begins when you open it.
- Until a site is upgraded, those name it as missing.
- A rule with `shadow = true` has statuses and incidents, and pages nobody.

### Input

- [A source says which time it has covered](../docs/reference/sources.md), and a batch leaves the window by its own time. So a backlog is neither a dip nor a surge, and timeouts count.
- A few dead servers no longer make a site's rules UNCERTAIN. Each has the ticket `SafezoneSourceLagging`, and is retired after `source_expiry`. `safezone sources list` and `sources retire` work at any coordinator.
- `--retire-on-stop` retires a source after `unseen_for`, so a restart pages nobody.
- A buffered log no longer pages a low total or hides a true fall, and giving `scrape` a further metric pages no ratio.
- A site with a million keys restarts in half the time.
- A rule with `by` and an `offset` is UNCERTAIN until some site has that past.
- `tail` follows a pattern and logs that are named by the day, reads padded columns and lines behind syslog's header, and steps over servers' own messages. It has `--name`, `--rotated` and `--skip`.
- `scrape` follows redirects, and reads gzip, OpenMetrics and UTF-8 names. A bad line or a NaN costs only its own series. With `--state`, a restart loses nothing.
- On an older copy of its `--state`, neither `tail` nor `scrape` counts anything twice.
- [The import](../docs/guides/import.md) takes the burn-rate alerts of Sloth, Pyrra and the Kubernetes mixin, `without`, alerts for each series, and two alerts of one name. Every counter counts with its fractions.
- `backtest --records` reads logs of any size. The package has the units `safezone-tail@NAME` and `safezone-scrape@NAME`.

### Restores, edits and failovers

- After a restore every alert is judged afresh, and **whatever is across pages once more**, so no failure is swallowed. While the store lacks an edit of a table, rules with limits from a table fire by the backup's rows, and open a ticket in place of a page.
- An edit of a field is answered once the reachable sites have it. A site that misses an edit of a `path` knows that although other edits have followed.
- `sites rename` keeps a site's identity, and `store fork` makes a copy of a store another fleet. `sites add` refuses a site that has a member's log, and `store save` an empty store that a coordinator doubts.
- Namespaces may give a field different defaults.
- A new leader goes on serving a keyed rule's statuses while the last leader's proof holds, and does not cut the keys that fire again. A leader that gets too little processor time gives way.
- A busy leader no longer calls healthy sites missing, and a rule that is late no longer takes away the other rules' answers.
- Large storms reach clients sooner, and a takeover during one stores no alert again.
- A settled key is answered while a storm's other keys are being stored.
- `rules apply` and `sites add` warn of a load beyond what has been measured.
- A node whose clock is before the start of its certificate waits for the clock, and does not exit.

## In 0.2.0

### Incidents and pages

- A rolling restart of the sites no longer hides a crossing. A large table, an edit in a storm or a short outage of most sites no longer stops the leader, and an overload of the network no longer feeds itself.
- A short pause of many sites no longer stalls the keyed rules of a large fleet. A keyed rule with a long `for` is served while a storm is being cut, if no key fires yet. One whose leader fell over 4.5 s behind answers 503 where it served an old status. A site on an old disk no longer answers for a time before its start.
- The store keeps every rule's last sums, so far fewer restarts, absences and takeovers open, end or repeat a page. A wait counts only ticks that were judged, and a silent key is remembered until its page is due.
- A restart on maintenance opens and ends no page, and neither restarts nor serves a `for` that is running. The page of a `below` total waits if it fires only for input that a site turned away or missed, which can delay a true one by over two minutes.
- A rule whose failing site returns from maintenance is FIRING again at once, with no new `for`.
- A customer whose only site dies pages, if that site has few keys. Pages end when their rule's last site is retired, or relabelled with `--end-incidents`. A short absence, or a value that hovers beside a missing site, no longer pages again and again.
- A refusal no longer pages a fall against the past. One site's new disk no longer hides a new customer's failure at another, though a healthy customer may then page.
- A new rule no longer pages on its first few records, or opens a ticket at once. An upgrade keeps the waits of a rule with `or`, a restart puts off no switch, and no wait begins before its row's edit.
- A cluster of Alertmanagers no longer pages again after each resolution. Pages and resolutions outlast an outage of Alertmanager, and open pages one of the coordinators.
- A short incident pages although the first Alertmanager of a cluster is stuck. So does one that ends while a proxy before Alertmanager refuses its page.
- A storm just before a takeover holds back no other rule's pages. Turning paging on again replays no old incident.
- A page of a comparison with the past gives the present window's records, or none. A rule is not SAFE when its field vanishes with the one that its `required` tests.
- A webhook that falls behind gets up to six groups' pages at once, within its eight open requests, if that makes it faster. One that has hung gets its pages soon after it is back.
- When the leader cannot reach a receiver, the standby that can is the one to take over.
- `explain` holds the last batches of a site whose clock is ahead. Each call waits 0.4 s for that.
- A site whose disk is slow just after a restart is no longer called missing some seconds later.
- A keyed rule's own FIRING no longer names a cut that was only of other keys. Keys that have left a site no longer grow the leader's memory past its bound.
- A webhook's URL may end in a name, such as `#pager`, by which it keeps its waiting pages when it moves.
- A customer whose traffic moves to a full site no longer pages for the records that are left, and a site that wakes from a pause pages nobody. At a cold start, the only site that is up is heard although its clock is slow.
- One wrong clock no longer sets a new fleet's time, or moves a maintenance or a switch. A site that has started on a wrong clock moves its batches to their true ticks. Where it cannot, input that was stamped over 10 s early gives `lost_input`. NTP's slewing is left out of the fleet's time.

### Edits, tables and restores

- Every edit heeds `?dry_run=true` and `If-Match`. A repeat with the same `Idempotency-Key` gets the first answer.
- A table's file with stray quotes or ambiguous numbers is refused by its line. A key with its own limit keeps its wait through a switch and its room in a flood, and is shown as pending and recovering.
- `store save` and `store restore` handle the whole configuration. Sites notice a store that has lost rows, accepted losses or a switch. They do so even if they were replaced, or if edits come before they dial. Until it is mended, a key is held back if a site remembers a looser limit for it, which it now does through a restart.
- A lost store that begins with no rules opens a ticket.
- Well after a restore, a failure elsewhere notifies at Alertmanager, although the page of a missing site is still open. So does an incident that only `recover_at` or `keep_firing_for` held then, when it crosses again beside a missing site.
- A coordinator that slept through a restore forgets the lost edits.
- A page that a restored store has forgotten stays open while a site is on maintenance, has only just returned, or has lately refused input.
- A new site whose `--config` has another `weight_field` than the fleet says `lost_input` for the records that it has taken by that.
- Coordinators refuse members of etcd that are not one cluster, and sweep a full etcd so that `defrag` frees its space.
- `sites accept-loss` fails if there is nothing new to give up, and hides no later damage. A site's rollback is noticed although no leader had heard it.
- `store confirm` resolves a page only if the next cut shows a recovery. After a restore or a lost store, a site that is briefly away pages no low total.
- A key's page no longer resolves without the failing part of a site that died before it opened. A site's full disk pages no low total with a short window.

### Input

- `tail` finds its place under logrotate's `olddir`, `extension` and `dateformat`, and in bzip2, xz and zstd. It joins lines that a rotation splits, and reports lost ones as `source_down`.
- A site waits for each `scrape` and `tail` until it is retired, also through a restart, and also if cloned servers give the same name. A `tail` that is dead, stuck or behind for 5 s gives `source_down`.
- `scrape` no longer counts an exporter's long past as new, and reads as often as the shortest window needs, whatever `--every` says. It heeds `NAME_up 0`, and reads its token's file for each page.
- Each rule judges a record's age for itself, so one rule's short window drops no records for another. A record without its duration counts, as does a line that HAProxy has cut short. An inner object of indented JSON no longer does.
- A rule is not SAFE, and its page stays open, while a site rejects most records, or a required field is steadily too large for it.
- Imported alerts give Prometheus's verdict for absent labels, division by zero, small bounds, a single `le` and a histogram's top bucket. They tell absent series from those that stand still, and their files may have keys with no value. A further import leaves earlier rules alone, unless the commonest metric changes, which `--log-metric` prevents.
- An imported alert on a counter of seconds counts fractions of a second.
- With no `max_age`, a timeout in a log of HAProxy or Envoy is not late for having been dated by its start.
- One series that is NaN or negative no longer keeps `scrape` from counting the others.
- A token's file may begin with a byte-order mark.
- Under overload the oldest upload always finishes. Another shipper's batch under the same number gets 409, and one whose weights could overflow a sum 413.
- A site keeps its checkpoint through a full disk, and its log if its `rules.toml` is cut short. It refuses to start on a copy of another site's records. A new one asks for the running rules before it takes any, and counts no field that it has read by another `path`. Sums are rebuilt when a field changes between a string and a category of numbers.

### What is shown

- `/exact` has `partial`, `/series` has `partial_ticks`, `/v1/rules` has `last_change`, `/v1/config` has `store_behind`, and events have `replaced_incident`. An event with `rule_removed` ends each incident of a removed rule.
- Prometheus can scrape a coordinator while a rule that is grouped by `__name__` fires.
- A coordinator gives 503 for a chart until it has read the saved points.
- On the dashboard, Enter opens the name that was typed, and an incident is drawn with the limit that paged. Partial values, keys with no limit and rules that are yet to be judged are marked.
- The cut of a rule whose windows all have an `offset` ends at that offset. `audit` accepts a true cut of regions, and judges a forgotten key after a site's restart. `backtest` and `rules test` agree with a fleet on blind rules, records of weight 0 and logs that begin in the repeated hour.

## From 1a9b12ab to ff81bee6

### Incidents

- [One incident is one page](../docs/reference/pages.md). It resolves once the sites at fault are back and well, whichever others are missing. Its value and blame are kept up to date.
- A restart or an empty disk no longer pages for a total that fires `below`. A wait of `for` goes on while sites come and go.
- A page stays open after its site has turned a few seconds of records away as late, until those would have left the window.
- A new incident's page overtakes a storm's backlog. `--batch-webhook` sends 500 pages in a request. Templates in `labels` are filled in.
- `GET /v1/incidents` lists incidents, and the [dashboard](../docs/guides/dashboard.md) opens on them.
- [`explain`](../docs/reference/queries.md#an-explanation) splits a window by any fields, and `explain_by` adds the top rows to a page.
- `sites accept-loss` lets rules be SAFE again after a site has lost its disk.

### Customers and teams

- [A rule can have a million groups](../docs/internals/groups.md), for [far fewer bytes](../docs/performance.md#many-keys). One rule can use eight cores of a coordinator, and [an overloaded leader](../docs/internals/ledger.md#overload) still pages and catches up. A site whose table of keys is full still lets a busy key in. With many keys and a long `for`, a group can show as pending a heartbeat later.
- Standbys [mirror](../docs/internals/mirror.md) what sites have said of their keys, so sites need not repeat it at a takeover.
- A [table](../docs/reference/tables.md) gives each key its own limit and owner, from a CSV file or the API.
- Each team applies its own rules with [`--namespace`](../docs/reference/namespaces.md). A token can be limited to a namespace, a table or maintenance.

### Edits and restores

- An edit touches only the rules and sites that it changes. One that needs new sums takes over once sites have them, within ten minutes. Rename the rule to switch at once.
- After a restore, an alert whose past is unknown is UNCERTAIN with `unknown_past`. `store confirm` starts it afresh.
- `store copy` carries a lone coordinator's store into etcd.
- A takeover repeats no unchanged key in the event stream, unless the store may have lost changes.
- A lone coordinator that starts on a clock which is far ahead no longer passes that time to the sites once the clock is right. Nor does its edit of the fleet keep rules with `for` from firing.

### Input

- [`scrape`](../docs/guides/prometheus.md) reads a Prometheus exporter, and `rules import prometheus` translates alerts. With `weight_field`, a sampled record counts as many.
- Nodes take [certificates from your own authority](../docs/guides/joining.md), and `--admit-sites` lets sites add themselves.
- `--log-format` takes nginx's whole directive, and knows HAProxy, Envoy and CloudFront. Container logs, concatenated JSON, and maps and lists in Arrow and OTLP are read.
- `tail` loses and doubles nothing at any rotation. It no longer traces edits of a log, but [warns of a break](../docs/guides/ingest.md#rotation-and-restarts).
- `backtest --cells` replays up to ten million keys.

### Cost

- A site with many keyed rules takes about a quarter of the processor time and a sixth of the memory. It parses on up to 8 cores, or `--threads`.
- Sites and the leader work on up to eight keyed rules at once. A storm of 100,000 keys reaches the API within 3 s, and holds up no other rule. Coordinators start sooner on a long history.
- A keyed limit on a count or a sum no longer has sites push keys that are far from it.
- A busy leader keeps the lead. One that is stuck is replaced after 5 s, where that was 2.
- With `coordinators_apart` from 51 to 80 ms, a rule that hovers sends half as many messages.

### To upgrade from 1a9b12ab

Stores, logs, checkpoints and `tail`'s state open as they are. There is no rollback.

1. **Upgrade all coordinators together, then the sites, and then any servers that run only `tail`**, by [the runbook's steps](../docs/guides/runbook.md#an-upgrade-to-another-wire-version).
   Only wire version 7 is spoken, so remove `--max-wire-version`. An old site goes on taking records, and counts as missing. Open pages stay open.
2. **Declare rare fields.** Fields are now required. Right after the upgrade, give each field that only some records have `required = false`, a test such as
   `required = "status >= 500"`, or a `default`. Until then its rules may be UNCERTAIN. They still fire.
3. **In Alertmanager, add `safezone_fleet` to `group_by`**, and never `incident`. Remove the routes for `SafezonePartialFinding` and `paged_as` once
   the pages that were open at the upgrade have resolved.
4. **Have webhooks match a resolution to its page by the label `incident`.** A new incident's page can come before the old one's resolution.
   Order is promised for each group, and no longer for each rule. **Have them drop repeats by the last `id` of each alert**: the last 1,000 ids of all suffice only while no request fails.

These affect only some users:

| If you | Then |
|---|---|
| want a page to stay open until every site is there | Set `resolve_on_partial = false` |
| use `\w` or `\d` for text that is not ASCII | Write `\pL` or `\pN`, as in RE2 |
| rely on a record counting only if it has every field of an `or`, or of several totals | Say so in `where` |
| have a label or a `by` field named `incident` or `safezone_fleet` | Rename the label. The field's label gets `group_` in front |
| have a `--log-format` whose lines can be read in two ways | Add the quotes that `tail` names, in the server and in the flag |
| log times without a zone | Set `TZ` for the site. A record whose time cannot be read is now late |
| follow a Docker log of free text | Give `--log-format '$message'` |
| read the refusals of `/v1/logs` | Read `message` in place of `error` |
| wait for a new site's `/readyz` | Add the site first. One that is no member is not ready |
| rely on `max_groups` being 120,000 | Set it. It is now 2,000,000, and a flood can take [that much memory](../docs/reference/rules.md#cost) |
| give the read token to people who must not see a field's values | Withdraw it, since `explain` shows them |
| have rules that are grouped by a record field | Give each standby as much memory as the leader |
| rely on one site costing the leader at most 12 million key numbers a second | Revoke a site that overloads it. [The bounds](../docs/reference/threat-model.md#what-one-site-can-say) are now on each report, and on their rate |
| move to etcd 3.6 | Run `certs renew` for its members, and point both `*_CRL_FILE` at `etcd-revoked.crl` |

You can delete `reminder.json` and `bookmark.json` at sites, and the `.lines` and `.old-lines` files beside `tail`'s state.

### From a build before 1a9b12ab

Besides the steps above:

- Run an odd number of coordinators, since only a majority leads. If they are over 10 ms apart, set `coordinators_apart`.
- Set `ETCD_SNAPSHOT_COUNT=10000`. A proxy before etcd must pass HTTP/2.
- Take the routes for tickets from [the example](../deploy/alertmanager/alertmanager.yml).
- `for` and `keep_firing_for` apply to the status, so cases for `rules test` must allow for them.
- `bench`, `sim` and the scenarios are in `safezone-lab`. The metric `safezone_vouching` is `safezone_serving`, and the API's mode `paced` is `pushing`.
- Remove a state of `tail` that it refuses. It then begins at the end of the log, and its unit reads `/etc/safezone/tail.env`.
