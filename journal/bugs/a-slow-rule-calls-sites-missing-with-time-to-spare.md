# A slow rule calls sites missing although it has time to spare

**Fixed.** `a8ed07c0` has it. No answer was wrong.

Found by the outside review of `a8ed07c0`, with its benchmark of the leader.

**How it showed.** A hiccup of 1.4 s at a slow tick, when sites have most to do, made 243 of 400 sites missing. Every rule turned UNCERTAIN, and each departure cost the leader work. The log blamed a rule whose status had ten more seconds to run.

**The causes.** Every rule waited 1.4 s for a site, which is what the 3 s deadline leaves. And a lease was judged by the leader's clock, although its renewal might be in the leader's own queue.

**The fix.** A slow rule waits 3 s while it has half of its spare time left. It may not wait longer: a wait of `for` must be shown within a lease and 3 s of the crossing, and rounds are a second less than a lease apart.
A lease now makes its site missing only once the leader has read all that came before its end. The read lease still ends with it, so clients get 503 in between, and never SAFE.

**The cost.** A site that dies under slow rules alone is called missing up to 1.6 s later, and never after its lease. A rule with the 3 s deadline still gives up a site after 1.4 s, for every rule.

**The tests.** `a_slow_rule_waits_for_a_site_for_as_long_as_a_wait_can_still_be_shown_in_time` and `a_lease_whose_renewal_is_in_the_leaders_queue_ends_the_status_and_makes_no_site_missing`.
