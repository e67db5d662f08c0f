# What earlier releases changed

These lists stood in the changelog, which now has only what a user must do and what they gain. Each describes its own release, and much of it has since been replaced.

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

- [A rule can have a million groups](../docs/groups.md), for [far fewer bytes](../docs/performance.md#many-keys). One rule can use eight cores of a coordinator, and [an overloaded leader](../docs/internals/ledger.md#overload) still pages and catches up. A site whose table of keys is full still lets a busy key in. With many keys and a long `for`, a group can show as pending a heartbeat later.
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
