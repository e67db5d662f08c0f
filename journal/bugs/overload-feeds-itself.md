# A short overload of the sites' paths fed itself

**Open**: it no longer feeds itself, but recovery takes longer than a lease. Seen once by the outside review of ff81bee6, in `at_size`: hundreds of healthy sites stayed missing, at 29 messages a second each.
`probes_take_every_route_within_a_lease_of_a_full_queue_moving_again` is expected to fail, and shows the cost below. So is `every_site_is_back_within_a_lease_of_a_full_queue_moving_again`, in which 604 of 800 sites are still missing then. There was no time to try a quicker recovery. Later collapses of that rig had [another cause too](leaving-sites-cost-by-every-name.md).

**Reproducing it.** Starving the leader did not: a standby took over, and the fleet recovered. Nor did the simulator's slow reader, which also holds up the election.
What did was a queue that the sites share and the leader cannot see, as the proxies of that rig are on busy cores. With 200 real sites, the proxies were held to 9 messages a second for each, where the fleet needs 2.5,
and for 2 s to only 2. All sites were then missing for the remaining 35 s. That the review's run had this cause is likely, and not shown.

**Cause.** A site that is late is probed on three routes every 350 ms, and a missing one whose answers are late every 800 ms. Each late answer's clock looks wrong, which takes two more messages.
That is several times the usual traffic, so the queue never drained, and no answer came in time to renew a lease.

**Fix.** When most reports have come late for 1.4 s, from many sites, probes slow down to 32 in 350 ms, on one route each, and speed up again only gradually (`sites/probes.rs`).
In one run of the same trial, every site was back 16 s after the overload, and stayed.

**Test.** `probes_do_not_keep_a_queue_full_that_has_made_every_site_missing`.

**Cost.** For up to 40 s after such an overload, sites that return together take longer to join, and one whose direct link dies may be missed although a standby could reach it. Fleets of up to 32 sites are not affected.

**What failed.** Slowing the probes on all three routes left the queue full. Speeding up by a quarter every 350 ms brought all sites back, and then filled it again.

**What is left.** The probes of the first 1.4 s fill the queue for several seconds, since until an answer comes it looks like a leader that is cut off.
