# Tickets appear twice in Alertmanager after a rollback

**Fixed.** Rollbacks are no longer supported, so no earlier release takes over. In the other direction an open alert keeps its labels, as `they_stay_open_as_they_are_until_their_incident_ends` shows for pages. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a person or a test that was not recorded.

**How it shows.** If an earlier release takes over while a ticket that this one opened is firing, Alertmanager has that ticket twice until the first lapses, 15 minutes later. Pages about rules and webhooks are not affected.

**The cause.** An alert's labels are its identity in Alertmanager. This release [adds `safezone_fleet`](shared-alertmanager-hides-dead-fleet.md) to tickets, and the earlier one cannot.

**What was ruled out.** The earlier release works out a ticket's labels afresh from the site, and resolves any stored ticket that has others. So storing the label would make it resolve the ticket during its incident and open another,
at webhooks too. Changing the labels before a rollback does the same. Leaving the label out lets fleets that share an Alertmanager close each other's tickets again.
So does adding it only once another fleet's watchdog has been seen, if two fleets open a ticket before either has seen the other. A shorter life for such tickets would resolve them during their incidents whenever the coordinators are away.

**The test.** `an_earlier_release_would_repeat_a_ticket_under_the_same_labels` is expected to fail.
