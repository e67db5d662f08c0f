# With too many sites away, a long stop still looks like a backup

**Fixed.** A resolution names its incident and can close no later one, so it is always sent, and the bookmarks are gone. The test is `a_long_stop_of_every_coordinator_loses_no_resolution_that_was_waiting`, in which no site takes part. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a person or a test that was not recorded. It was written down with the bookmarks, in `1359ed5f`.

**How it shows.** A resolution waits for a webhook, and every coordinator stops for over 10 s. When they start, three sites or half of all have no link to the leader, or none has a bookmark, as after an upgrade.
The resolution then waits until its alert is SAFE, and is dropped if the alert fires first. The webhook hears two firings, and holds the alert open, which is right.
With no bookmark to be had, a backup that is under 10 s old also passes for a restart. And if the sites' disks are put back with the store, a backup of any age passes for intact, and its resolution is repeated.
So does a backup that was made before a rollback and restored as the coordinators are upgraded again, if the sites were rolled back too, since an earlier release knows no bookmarks.
With sites that stay on this release, [that is fixed](backup-from-before-a-rollback.md).

One site that lies can do either harm, although [the threat model](../../docs/reference/threat-model.md#what-one-site-can-say) otherwise lets it only be missing. A later bookmark that no other site has leaves the leader unable to tell, as if none had answered.
And from reading, an earlier one makes a backup pass for intact, if the liar is one of the three that keep it and the other two are away. An honest site on an old disk would say the same.

**Why no fix is possible.** All that the leader can reach is then the same as after a restore, in which the webhook had that resolution long ago and holds a later incident open. Sending it would resolve a page during its incident.
Waiting for the sites would hold up the next incident's page. More keepers would change how many sites must be away, and cost a message each.

**Why the bookmarks stay.** Before them, an old backup was doubted in the last two cases, so those are their cost. But any stop of over 10 s could lose a page, with nothing restored at all, and `010f926` repeated the resolution of every backup.

**The test.** `a_long_stop_after_which_no_site_answers_loses_no_resolution_that_was_waiting` is expected to fail. So are `one_site_that_makes_up_a_bookmark_costs_no_resolution_after_a_long_stop`, `a_backup_of_seconds_ago_resolves_no_later_incident_although_no_site_answers`
and `an_old_backup_resolves_no_later_incident_although_the_sites_disks_are_put_back_too`.
