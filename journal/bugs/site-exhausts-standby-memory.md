# One site could take all of a standby's memory

**Fixed.** Its reproduction is `site_exhausts_standby_memory`.

Found by the outside review of `010f926`.

**How it showed.** A site sent reports of 110 kB that decode to 47 MB each, on four links. The standby reached 3 GiB in seconds.

**Cause.** A site's allowance counted bytes on the wire, and the queues counted messages. Each link also paid only after it had decoded, and the debt was capped, so more links were read faster.

**Fix.** The decoder says how much memory a message took, and the allowance charges the larger of the two shares. A site's links take turns to decode. Each message counts toward its site's `Backlog` until it has left the driver's queue and the queue of relays, and a site with 8 MiB waiting is not read. The leader keeps the same account of what each standby relays. It drops the excess, since waiting would hold up that standby's pings.

**Tests.** Those in `links/allowance.rs`. They test the new accounts, so they cannot be run on the old code, where the reproduction is the evidence.

**Cost.** An honest site whose messages wait for a busy leader can be read later than before, or have a relayed report dropped and sent again, once 8 MiB of them wait.
