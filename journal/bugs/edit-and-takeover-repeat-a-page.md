# An edit and then a takeover can page a webhook again

**Fixed.** Found by [the outside check](../outside-check-of-the-ledger.md).

**How it shows.** In `checks/groups.py NEW_FOLDER --seed 7311` at `f47811d9`, a rule's limit was edited, and the leader was killed at once. Nine seconds later a webhook got an open incident's page again,
with the same labels and a new `id`. The judge counted five alerts with a page too many. [The reference](../../docs/reference/webhooks.md#what-it-can-rely-on) allows that only after a restart of every coordinator.
A receiver that knows an alert by its labels sees one incident.

**The cause.** A leader took itself to have started cold if the pager's checkpoint was from before its own first term. A large checkpoint is saved seldom, and outlasts many terms.
So a few failovers with restarts looked like a restart of every coordinator. Nothing showed until something restated the keys, as an edit does. This was traced in a test, and not in the run's record, which was not kept.

**The rules now.**

- Each leader puts its term in a note as it takes over, and so vouches for the checkpoint. Only notes that no leader has signed since this process began to follow are doubted.
- A page's `id` names its incident and its state, and not its evidence. Whatever else makes a leader send it again, it is a repeat. Only a page that is sent anew because the store is in doubt has another.

**What stays.** A leader that has just started, and has followed no leader that saved a note, cannot tell its store from a backup. It sends its open pages again, [under their own ids](coordinator-restart-pages-a-webhook-again.md). Without that, an incident whose resolution
was lost with the store, and with the sites' disks, would fire with no open page. A store that is put back under running coordinators is still doubted too, since their copy can lack the last commit.

**The tests.** `coordinators_that_restart_one_by_one_page_no_incident_again_and_still_page_the_next`, `a_page_keeps_its_id_when_the_notes_are_lost_under_running_coordinators`
and `after_a_cold_start_a_page_is_repeated_once_under_its_own_id_although_the_first_leader_is_lost`.

That seed was run once with the fix. Its judge of the webhook was not tried, since a flood's finished pages had been dropped. In its record, no page came again with a new `id`. It [failed for lateness](late-on-saturated-cores.md).
