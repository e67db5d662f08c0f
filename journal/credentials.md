# Credentials

## Choices made without a race

- **Two authorities.** etcd admits any certificate of its authority. With one, any site's key would open the store.
- **A name in the certificate, not an address.** A dialer always asks for one reserved name, which only coordinators
  hold, so links work through any address or proxy.
- **Hashes of tokens on the nodes**, and an ingest token for each site. Otherwise one stolen site gives away the fleet's.
- **Basic authentication for browsers**, for reading only. `EventSource` cannot send a header, a token in a URL ends up
  in logs, and a cookie needs a login page. The browser's own prompt needs no code in the dashboard.

## The defaults were slow

When a coordinator starts, the whole fleet dials it at once, with 5 s to finish. I expected that to be no trouble.
`cargo run --release -p safezone-net --example fleet_dials -- --sites N --tls`, with the listener on two threads, on a
busy machine (load 80 to 150 on 32 cores), so trust the CPU time more than the wall's:

| | CPU, 800 sites | CPU, 10,000 | all 10,000 up | each idle link |
|---|---|---|---|---|
| no TLS | | 0.7 s | 0.5 to 1.7 s | 2.4 KiB |
| the libraries' defaults (6b28743) | 2.8 s | | over 30 s | 16.7 KiB |
| P-256 certificates (b142cdd) | 0.8 to 1.1 s | 12 to 15 s | 6 to 8 s | 16.1 KiB |
| and X25519 key exchange | 0.3 to 0.4 s | 4.2 to 4.3 s | 2.7 to 3.9 s | 16.2 KiB |

My first guess was that handshakes were timing out together and starting over. `perf` showed P-384 arithmetic instead:
rcgen makes such keys by default, and rustls offers that group first. Each had to be found by itself. More than 10,000
sites have not been tried.

## Hellos from the dead

While a coordinator is paused, its kernel accepts a connection for each attempt that a site makes and gives up. On
waking it would admit them, and each would displace the site's live link. The first guard polled the stream once for its
end. Its test failed: the runtime had not yet been told of the close. It now asks the kernel.

## Following the guide

docs/guides/deploy.md was run as written, its shell blocks extracted by a script, on five network namespaces with private
`/etc` and `/var`, real etcd, nginx, Alertmanager and Prometheus. `ssh`, `scp`, `apt-get` and `systemctl` were stand-ins,
the last running each unit's command as its user, without its sandbox. The program was a debug build. The
runbook's audit, renewal, revocation and retirement were run there too, but not its upgrade. What tripped:

- The drill's one request made the example rule fire, and paged on-call for real. The rule now has `min_records`.
- `curl`'s progress meter ran into the site's answer.

Seen while writing it: nginx's lines had nothing unique in them, so `?key=body` could have taken two like batches for a
retry. They now carry the request's id.
