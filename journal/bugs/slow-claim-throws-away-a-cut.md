# A claim that took over 700 ms threw away the candidate's cut

**Fixed.** This is one cause of the late alerts in `fleet_failovers --loss 1 --apart 70 --faults "kill both,pause both"`. That run was not repeated, and its claims of up to 2.8 s were not traced.

Found by the outside review of `010f926`.

**How it showed.** When the leader and etcd's leader were lost together, 3 of 28 failovers were late, by up to 1.8 s.

**The cause.** A candidate takes its first cut while the store elects. If the claim took over 700 ms, `Leader::handle_claimed` began again, which cost another round trip to every site.

**The fix.** The cut stands until a cut's deadline of 1.4 s. No standby relays for a candidate, so the sites that it has not heard by then get their whole time anew.

**The test.** `a_cut_that_was_taken_during_a_slow_claim_is_stored_as_soon_as_the_claim_is`.

**The cost.** None that was measured. A claim of over 1.4 s still begins again.
