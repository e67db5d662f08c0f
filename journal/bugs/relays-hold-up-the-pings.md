# A new leader stepped down because its standby's pings waited behind relayed reports

**Fixed.** It is why an alert took 4.45 s in [the run at 800 sites](storm-across-a-failover-is-late.md).

Found by a run of `checks/fleet_failovers.py` at 800 sites.

**How it showed.** The leader and etcd's leader were killed 0.4 s before a crossing, with 1% packet loss and coordinators 70 ms apart. The next leader stored FIRING 1.9 s after the crossing, which is in time.
But it had not been in touch with the only standby for over a second, so it granted no read lease, and then stepped down. Clients heard of the alert only in the term after that.

**Cause.** There were two. Both standbys had stood, as they usually do while etcd elects, and each had asked all sites for their keys. The one that lost took in 2.8 MB within 0.6 s, and relayed it to the winner,
which can use none of it. A relayed piece also makes the leader think that the site's direct link is dead, and send more that way.

A coordinator's own messages were meant to overtake what it relays. But the kernel takes up to 4 MB of a connection's writes at once, so that queue was always empty, and the pings waited in the kernel instead.
The logs show the silence and the bytes that the standby took in. They do not list the messages on that link.

**Fix.** A link between coordinators leaves at most 16 KiB unsent in the kernel (`TCP_NOTSENT_LOWAT`). And a standby does not relay the keyed sections that answer its own requests.

**Cost.** None is known. One relayed message is still written whole, so a ping can wait for that.

**Tests.** `a_coordinator_does_not_queue_megabytes_in_the_kernel` and `a_candidate_that_has_lost_does_not_relay_the_keys_that_it_asked_for`. Each fails without its half of the fix, the second with 52,000 bytes relayed.

**Review.** Only the dialer of a link sends on it, so the bound is on the right end. What now waits in the coordinator's queue counts toward its site's backlog, which has room for twice what the kernel took, and a stuck link ends after 2 s.
That was read and not run. A run at 800 sites, with coordinators 70 ms apart and 1% loss, then had nothing late in 20 failovers.
