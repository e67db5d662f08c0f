# First use

Someone who had not seen safezone followed the README, [the guide](../docs/deploy.md) and
[the runbook](../docs/runbook.md), running their command blocks as they stood.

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

## The tests on two cores

`taskset -c 30,31 ./test.sh`, in a fresh clone, on a machine of 32 cores whose load was at first 2 to 19.

| Commit | Result |
|---|---|
| `0004b74` | 311 of 313. Neither failure was for want of cores. One test planted an alert without its rule's labels, so it could never pass, and was replaced. The other was the simulator's seed 11759, since fixed |
| `29131ca` | All 314, in 15 minutes |
| `360003b`, without `cargo-nextest` | All passed, in 17 minutes, though the load rose to 115 |
