# A key's page resolves when its failures move to a full site

**Fixed.** A full site [keeps room](../gaps.md#the-reserve) for the keys that have an alert, and one that has turned a key away all the same holds its incident. A failure elsewhere then pages anew.
The tests are `an_incident_does_not_end_when_its_failures_move_to_a_full_site` and, on real processes, `a_key_whose_failures_move_to_a_full_site_is_resolved_only_once_they_end`.

What follows was written while it was open.

Found by a tester who followed other testers' leads, on real processes.

**How it showed.** Made-up keys had filled one of two sites' tables (`max_groups = 100`). A customer failed at the other site, and paged. Its failing requests then moved to the full site, which acknowledged them.
A window later its page resolved, although 95% of its requests still failed and no site was missing. The status stayed UNCERTAIN with `too_many_groups`, and `SafezoneUncertain` was open.
The rule's own alert does that only with `resolve_on_partial`. A `SafezonePartialFinding` does it with no option. Without the made-up keys, the page stayed open.

**The promise.** A page does not [resolve during its incident](../../docs/reference/edge-cases.md#what-counts-as-wrong).

**The cause.** A site that has turned a key away is left out of that key's findings. The finding was across and then back over the same sites, so `take` in `crates/notify/src/paging/findings.rs` took it for a turn.

**What a fix needs.** The leader hears the same when the customer really recovers. Holding the page open would swallow the next incident, as it did for [a site that takes no records](blocked-site-resolves-page.md).
Until then, set `max_groups` well above the number of true keys.

**The test.** `a_finding_does_not_turn_when_the_failures_move_to_a_full_site` is expected to fail.
