# First use

Someone who had not seen safezone followed the README, [the guide](../docs/guides/deploy.md) and
[the runbook](../docs/guides/runbook.md), running their command blocks as they stood.

The hosts were six fresh Debian 12 containers (`debootstrap`, `systemd-nspawn`) on one bridge, each with its own systemd
and sshd. etcd, nginx, Alertmanager and Prometheus were Debian's packages, installed from a cache. The containers shared a
kernel and a clock, so NTP, firewalls and distance were not tried. Nor was a browser's login, except with `curl`.

## What tripped

| What happened | What was changed |
|---|---|
| Prometheus had no targets: its copies of `ca.pem` and `read.token` were readable only by root | The guide says to `chown` them |
| The drill's page came 6 s late: a restarted Alertmanager holds pages for 10 s | The guide says to reload it. The page then came 1.6 s after the drill began |
| Idle, each member of etcd logged `ignoring common name` 4 to 6 times a second | `etcd.env` silences that package's warnings |
| The guide said to use your own names, but its `sed` commands looked for `c0` and `oslo`, which would give every node the first one's name | They no longer depend on a name |
| The rolling upgrade had no commands, and the replacement of an etcd member lacked `etcdctl`'s TLS settings | Both are written out |
| A site that was revoked and issued again refused its shipper's token | The runbook says that the token is new |
| `rules apply --dry-run` refused the read token | The rules' page says so |
| A backtest took a gzipped log for a site with no traffic, and gave other times for the alert, with only a warning | It is an error |

The mended guide was followed again on fresh containers, with other names and another domain.

## What held

- The demo, twice. Ctrl-C at three points in it left no process and no file. Closing its terminal left no process, but
  did leave its temporary directory.
- Two rolling upgrades under traffic, to the same build: no UNCERTAIN, no page, and the sites' sums equalled the 6,617
  and 4,371 requests that nginx had served. A rotation of nginx's log under traffic lost none either.
- A shutdown and boot of all five hosts: every service came back, with the same sums.
- The runbook's missing site, with `retire` and `add`; renewing, and revoking a site; replacing a member of etcd; an audit.
- `rules check` and `rules test` on `examples/` and on the samples of the rules' page, and a backtest of nginx's logs.

The demo's calm spell took 96 and 104 messages, where heartbeats alone would be 32. That was left as it is.

## From the package to a page for one customer

A second newcomer had the README, the guide and the pages that it links to. The aim was a page for one customer within ten minutes of
having the package. The machine had no systemd and a load of about 100 on 32 cores. The package was unpacked, and not installed.

| What happened | What was changed |
|---|---|
| `scripts/package.sh` compiled for 5 min 47 s and then failed. A rename in `7694bd7` had also changed the folder in which it looks for cargo's output. The test packages a binary that is already built, so it never ran that line, and still does not | The script names the profile once. The program is now 19.6 MB, and the package 6.1 MB |
| The guide began with `cargo build`, had no rule with `by`, and came to `tail` in step 6 and a page in step 8, on five machines | Step 1 goes from the package to a customer's page, on one |
| The package had no guide | It has the documents |
| **All 200 of a customer's requests failed, and the rule was SAFE.** The example nginx log had no `host`, which the example rules take for the customer. No log line or counter of errors said so | That log has the fields of `examples/traffic.toml`. The guide warns, and the runbook has [a section](../docs/guides/runbook.md#a-rule-does-not-fire) |
| A `SafezoneUncertain` ticket read "More than 1% of API requests fail." when there had been no such request | It leaves out the rule's own summary and description |

The new step 1 was then run by a script, from the copy in the package, with Alertmanager 0.25 and the example routes. The page reached
the receiver 4.5 s after the unpacking began, and 0.8 s after the lines were written. It named only the failing customer, and resolved 60 s later.
That is the machine's share of the ten minutes: nobody was timed reading and typing the three blocks.

The units' own commands were also run by hand, with credentials, one coordinator, nginx and `examples/traffic.toml`. Its
`customer-errors` has `for = "1m"`, and paged 69 s after the failures, 75 s after `certs init`.

Left as they are:

- **Nothing reports a declared field that no record has.** It is an easy first mistake, and leaves a grouped rule SAFE. A count of
  absences for each field would show it.
- The four rules with a field in `by` were still `filling` 8 s after they were applied, over an empty log. The others had filled.
- `europe-is-quiet` paged in a fleet where no site has the label that it selects, since an empty window's rate is 0.

## A day on call

A third newcomer had only the documents, and had to decide whether to page from it. The fleet was `safezone local` at `5fd12bc` on two cores: three coordinators, 12 sites, 3,000
customers with three requests a second each, and Alertmanager 0.25 with the example routes. Two rules watched each customer's share of errors over 30 s, with
`for` of 5 s and of 15 s. Then 600 customers failed 30% of their requests at random and recovered, one failed later, the limit was edited, every site restarted, one stayed down, another
customer failed, the leader was killed, and all recovered.

No notification was false, and none came from the edit, the restarts or the failover. The lost site was one ticket, and its shipper's backlog another. A silence held.
But the storm was loud. [The test of this day](one-incident-one-page.md#what-an-incident-is) counts 5 notifications, with or without `for`, because its 600 customers
cross in one batch. Real ones cross one after another, and the routes notified at each second in which any did.

| Notifications to on-call, one run each | `for = "5s"` | `for = "15s"` |
|---|--:|--:|
| The storm | 18 | 5 |
| The whole day | 22 | 9 |
| The whole day, with `updates = "every-minute"` on the rule | 6 | 6 |

A longer window spreads the crossings further, so it should be worse. That was not run.

| Option | |
|---|---|
| A `group_interval` of a minute for every rule | A rule without groups has no storms, and its resolution would wait for nothing |
| The leader holds back a storm's news | Alertmanager would no longer know what fires within 3 s, and it can do the waiting itself. [What the label does now](one-incident-one-page.md#a-storm-that-grows-slowly) |
| The leader labels the alerts that begin in a storm, for a slower route | Needs no setting, and leaves a lone customer's page prompt. But a storm's first few alerts would be notified apart from the rest, and labels are an alert's identity. Built later, and withdrawn |
| **A label on the rule chooses a slower route** | Chosen then. A rule that lacked it was as loud as before |

The label has a price. The first notification said that 7 groups fired, and the next, with 542, came a minute later. The customer that failed just after the storm waited about 24 s
for that route's next turn.

| What else happened | What was changed |
|---|---|
| The command line could not show one customer, and the values in its list were those from when each had fired | `safezone status RULE customer=acme` |
| While a site was down, a failing customer's page began "is UNCERTAIN: site-2 is missing", and so did its resolution. Both read as news of the site | They begin "is FIRING on incomplete data" and "is not firing on incomplete data", and end with the site |
| A page gave 11 of 90 as 0.12222222 | Four digits, or as many as show the side of the limit |
| The notification that resolved the last of a storm said "292 groups fire" | A resolved alert has no `storm` in Alertmanager |
| The page said "everywhere", and the dashboard's "What broke" named one site of three that were all failing | It says that the others may be across too |
| Every site was said to have 19,483 records, and had 22,500 | The figure is called rough, which with only keyed rules it is |
| After the failover, the lost site had been "never heard" | "Not heard by this leader" |
| The link to a silence led nowhere, as Debian's Alertmanager has no web pages | The documents say so |
| The runbook said that a quick restart causes no UNCERTAIN. During an incident, restarts of 1.5 s did | It says when |

Left as they are:

- The count in `storm` can disagree with its notification, as 600 did with 274 firing alerts. Alertmanager can notify while it is taking in a storm's changes.
- A storm's customers are ranked as of when each fired. The dashboard and `status` listed them by name. Both have since been mended.
- A failover empties a group's chart, but for the values at its changes of status.
- A group's page now says that it is silenced, but the list of groups does not.

## A second day on call

A fourth newcomer played such a day from the documents, after 5c4e146, with 12 sites and two rules over a minute's window: one with no `for`, and one with `for = "1m"`. The same 600 customers
failed under both, and on-call had 25 and 22 notifications, which is over the 20 that we aim for. None came while nothing changed. The API showed a change after 0.7 s at the median.
The newcomer would not yet have paged from it.

| What happened | What was changed |
|---|---|
| Six customers failed for 20 s, and 200 more began 10 s in. When the six recovered, on-call got "resolved" for the rule | [A storm is one notification again](one-incident-one-page.md#a-storm-that-grows-slowly) |
| A site was excused for a restart, as the runbook advised. A customer that failed only there was resolved, and paged again | That is what maintenance means, so it stays. The runbook says when not to use it, the command warns if alerts are open, and a page says which sites it leaves out |
| The five "worst" customers of a page ranked 55th to 189th, since each was counted when it crossed | A page ranks by the latest counts |
| The overview said CALM and "none firing", and `status` listed nothing, while a page was open and waited for a site | Both list it, and the rule is not shown as CALM |
| `status RULE customer=…` showed SAFE beside 0.2222 and a limit of 0.08. The value was 8 s old | It says so when the two disagree, and gives the newer value that the status rests on |
| An edit of the limit restarted the pending waits without a word | `rules apply` warns of it |
| The README promised 3 s, and customers that joined a storm took up to a minute | The default keeps the 3 s, and the README says what the label gives up |

Left as they are, and now in the documents:

- An edit of the limit empties a group's chart, but for the values at its changes of status.
- A group with fewer than `min_records` is SAFE, and the count of watched keys does not say how many such there are.
- One state has four names: ACROSS, a partial finding, "FIRING on incomplete data" and UNCERTAIN. The glossary ties them together.
- The lists of the dashboard and `status` rank a storm as of each group's last change.

We played that day's script once more, with the storms held back as `updates = "every-minute"` now does. On-call had 34 and 21 notifications, so it is still too loud. The first rule
had 16 for the large storm and one unrelated customer, and 10 while a second storm of 40 grew. Without the label it would be louder.

A rule's own alerts and its partial findings are separate notifications, with different `alertname`s. So one of them can still resolve while the other has other customers open.

## The tests on two cores

`taskset -c 30,31 ./test.sh`, in a fresh clone, on a machine of 32 cores whose load was at first 2 to 19.

| Commit | Result |
|---|---|
| `0004b74` | 311 of 313. Neither failure was for want of cores. One test planted an alert without its rule's labels, so it could never pass, and was replaced. The other was the simulator's seed 11759, since fixed |
| `29131ca` | All 314, in 15 minutes |
| `360003b`, without `cargo-nextest` | All passed, in 17 minutes, though the load rose to 115 |
