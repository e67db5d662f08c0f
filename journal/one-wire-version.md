# One wire version

**The problem.** A node spoke versions 3 to 6, and each link agreed on one. Every new field needed a gate, a meaning for its absence, and a story for a rollback. Five open bugs existed only between releases,
and two more fixes had been given up because they needed new bytes. No test ran a real earlier program: they held the new one back with a flag.

| Option | Why not |
|---|---|
| Add version 7 to the four | Each feature would still need a fallback, such as the made-up editions for old sites, which were a source of bugs themselves |
| Speak 6 and 7 | A site of version 6 reports no gaps and no epoch, so the leader would have to keep the old guesses for it |
| Tagged fields, as in the store | A routine report is a few bytes because a field that is as predicted takes one bit. A tag takes eight |

**The choice.** Only version 7. Another version is refused with the node's name and counts as missing, which is a state that the product must handle anyway. A reader skips what follows the end of a message or a greeting,
so a later release can append fields and still roll. Only the end of a whole message can grow: a length before each nested part would cost bytes in every report.

**What it gains alone.** 826 lines went and 269 came. The made-up editions went with [the reminders](witnessed-epochs.md).

**What it costs.** This once, every rule is UNCERTAIN from the coordinators' upgrade until its last site's. Coordinators go first, so that the new rules for missing sites hold the pages meanwhile.
A new leader knows nothing of sites that it has never heard, so a total that fires `below` can page during a slow upgrade.

**The tests.** `scripts/build-release.sh` builds the last release from the repository's history, without optimisation, and keeps only the program.
`a_running_fleet_is_upgraded_with_no_record_change_or_page_lost` upgrades three coordinators and three sites from it, with a webhook and a real Alertmanager.
Two archives hold what `25d0f9c` and `1a9b12ab` wrote, with their own answers about it. Real processes open them on clocks that are set back, so those tests depend on no type of ours, and do not age.
