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

## The tests on two cores

`taskset -c 30,31 ./test.sh`, in a fresh clone, on a machine of 32 cores whose load was at first 2 to 19.

| Commit | Result |
|---|---|
| `0004b74` | 311 of 313. Neither failure was for want of cores. One test planted an alert without its rule's labels, so it could never pass, and was replaced. The other was the simulator's seed 11759, since fixed |
| `29131ca` | All 314, in 15 minutes |
| `360003b`, without `cargo-nextest` | All passed, in 17 minutes, though the load rose to 115 |
