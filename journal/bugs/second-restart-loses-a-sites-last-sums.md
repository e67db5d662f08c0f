# A second restart loses a site's last sums

**Fixed.** The outside review of ff81bee6 found it, with the script `second_restart_loses_a_sites_last_sums`.

**How it showed.** A site restarted twice within a heartbeat, and a healthy customer paged.

**Cause.** A cut of one key dropped the stand-in, although a keyed prover has a site's sums again only after a round of all keys.

**Fix.** A stand-in stays until the prover could give another.

**Test.** `a_site_that_restarts_twice_between_two_heartbeats_pages_nobody`.
