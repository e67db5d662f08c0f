# Fleets that shared an Alertmanager hid each other's death

**Fixed.** Its reproduction is `shared_alertmanager_hides_dead_fleet`.

Found by the outside review of `010f926`.

**How it showed.** One fleet's watchdog kept the dead man's switch quiet after the other had died, and each closed the other's tickets about a site of the same name.

**The cause.** No label named the fleet.

**The fix.** The watchdog, and tickets that are about no rule, have `safezone_fleet` in Alertmanager: `--fleet-name`, or a digest of the coordinators' URLs. A leader resolves only such tickets as have its own. A ticket keeps the name it began with, so one that is open during an upgrade stays the same alert.

**The test.** `fleets_that_share_an_alertmanager_have_watchdogs_of_their_own`.

**What it cost.** A new label. Each fleet still needs a route and a switch of its own. If an earlier release takes over while a ticket of the new one is open, Alertmanager has that ticket twice for up to 15 minutes.

**Review.** Three coordinators were upgraded from 010f926 one by one, with two alerts and a ticket open in a real Alertmanager and at a webhook. Neither was told anything. After a rollback, the tickets that the new release had opened were in Alertmanager twice, as said above, and on-call was told nothing.
