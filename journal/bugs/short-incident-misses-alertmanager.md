# Alertmanager never hears of an incident that ends before it is sent

**Fixed.** The store records which incidents Alertmanager has heard of, and a resolution waits until its incident has been shown there for 2 s. The tests are `an_incident_that_ends_before_a_new_leader_pages_still_fires_at_alertmanager` and, with a real one, `an_incident_that_begins_and_ends_while_alertmanager_is_down_still_pages`. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by the outside check in `checks/`.

**How it showed.** In `checks/groups.py --seed 9040` at b7264784, a key fired 0.1 s before every coordinator was killed. It was SAFE 8 s later, just as the new leader began to page.
Alertmanager got only the resolution, which notifies nobody. The webhook got both pages. That breaks [promise P1](../../checks/promises.md).

**The cause.** Alertmanager is sent each alert's latest state, and not a queue of pages. By the code, an incident that begins and ends while Alertmanager is away goes the same way.

**What a fix needs.** An alert that Alertmanager has not been sent as firing could be sent so first, and resolved once its `group_wait` is over. The leader would have to know which those are, across a takeover,
or it would page again for incidents that are over. Until then, a webhook beside Alertmanager gets every page.

**The test.** `an_incident_that_ends_before_a_new_leader_pages_still_fires_at_alertmanager` is expected to fail.
