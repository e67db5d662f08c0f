# A restart of Alertmanager can resolve a group in which a slower fleet still fires

**Fixed.** Every page has `safezone_fleet`, and the example routes group by it, so two fleets share no notification. `a_repeated_resolution_does_not_resolve_the_notification_of_a_slower_fleet` shows that with a real Alertmanager. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester who tried to break [the mend of that fix](restart-resolves-group-that-fires.md), with a real Alertmanager.

**How it shows.** Two fleets share an Alertmanager under the example route. A rule fires in both, and recovers in one. Within 15 minutes Alertmanager and the other fleet's coordinator restart, and that coordinator is 8 s slower.
On-call is told "resolved", and is then paged again. It happened in 6 of 6 restarts.

**The cause.** The first fleet repeats its recent resolutions while Alertmanager has not yet heard again of the other's alert, so the group holds nothing that fires.

**What was tried.** The resolutions wait until 3 s after everything that fires has been sent, which mends it for senders that are up. A fleet cannot know who else has alerts in a group, or when they will be back.
A longer wait is no cure either, since an incident that begins during the wait gets no new page.

A wait for the other sender was then built. The leader remembered the alerts that Alertmanager had listed before the restart, and held its resolutions until those were back, or for two minutes.
That mended this bug, and lost a page. A sender whose alert has ended meanwhile looks just like a slow one, so an incident that began 10 s after the restart reached Alertmanager with no resolution before it. The change was undone.

**Why the fix stays.** The older bug lost the page of a whole incident. Here on-call is paged again as soon as the other sender is back.

**Until then,** put a label that differs between the senders into the route's `group_by`.

**The test.** `a_repeated_resolution_does_not_overtake_the_alerts_of_a_slower_sender` is expected to fail. Its other sender is away for 65 s, and the resolution must come once it is back.
`a_second_incident_follows_a_repeated_resolution_although_another_sender_never_returns` is the test that the wait failed, and any fix must pass both.
