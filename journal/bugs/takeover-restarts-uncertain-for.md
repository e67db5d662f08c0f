# A site that was away at a takeover restarted the wait of `uncertain_for`

**Fixed.** `010f926` has it too.

Found by a tester who checked a record of clients' requests against the promises.

**How it showed.** A rule with no records had `uncertain_for = "20s"`. After 15 s its site paused and the leader was killed. `SafezoneUncertain` came after 36 s.

**The cause.** A missing site hides a rule's own trouble, which then goes on only if the leader has seen it or its ticket is open. A new leader did not count the waits that it had inherited, and used those only at its first look.

**The fix.** An inherited wait goes on while it is hidden. The wait for a window to fill must start again after such a spell, and the store does not say which kind a wait is. So it starts again if the rule is filling when this leader first sees its trouble.

**What it cost.** Nothing. A rule whose site both is away at the takeover and comes back with a window to fill still waits afresh.

**The tests.** `a_site_that_is_away_at_a_takeover_does_not_restart_the_wait_of_an_uncertain_rule`. `a_site_that_is_away_at_a_takeover_still_restarts_the_wait_for_a_window_to_fill` guards against an early ticket.
