# A wrong clock keeps a secured site from starting

**Fixed.** Shown by `wrong_clock_keeps_a_secured_site_from_starting`. Found by the outside review of ff81bee6.

**How it showed.** A site restarted with its wall clock two hours before the start of its certificate. It exited, and said that its files were not of one authority.

**Cause.** Certificates were judged by the wall clock alone, and one that was not valid yet was taken for another authority's.

**Fix.** They are judged by the later of the wall clock and the fleet's time, which a site keeps through a restart.

**Test.** `a_site_restarts_although_its_wall_clock_is_behind_the_start_of_its_certificate`.

**Cost.** None.

**What is left.** A coordinator, a new site or one that has rebooted has no other time as it starts. It still exits, and now says that the clock may be wrong. Going by the time of its last stop was tried and taken out, because that lets in any certificate that has ended since.
So does going by the start of its own certificate, or asking a coordinator, since the holder of an old certificate would name an old time. Such a node can therefore trust no link.
A site could still take records meanwhile, which was not built.

**So a set clock is required.** Such a node no longer exits. It says why it waits, and starts within half a second of the clock being set. Its shippers retry meanwhile, and their backlog keeps its time.
See `a_new_node_whose_wall_clock_is_behind_the_start_of_its_certificate_waits_until_that_is_set`.
