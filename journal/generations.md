# A restore begins a generation

A restored store used to be half believed. Its alerts became unknown but kept their incidents, its outbox was partly sent, and the pager guessed
which old page a new incident continued. Each guess had a case in which it [swallowed a failure](bugs/restore-swallows-a-failure-elsewhere.md)
or [repeated a page](bugs/restored-store-replays-pages.md), and each fix was another guess.

Now a restore keeps the configuration and the history, and nothing else. Whatever is across pages once more, under a new id.
[The store's internals](../docs/internals/store.md) say how. This page has the choices.

## Where a generation begins

| Option | |
|---|---|
| In the middle of a term, when the witnesses arrive | Not built. The leader's monitors, each replica's copy, the sites' streams and the pager's cells would each need a way to forget, and a standby could see the change half done |
| **With a claim** | A leader that learns of a restore claims a new term, whose first checkpoint has no alerts. Every reader already starts again from a claim's checkpoint, so none has code for restores. It costs one more takeover when only the sites know |

A generation is named by the epoch at which it began. Epochs come from the clock, so a backup that is restored twice gets two names with no counter that the backup could rewind.

## Who can tell

| Witness | Enough? |
|---|---|
| A coordinator's own file, `served.json` | One. It has the highest epoch served, the edition and the fleet's id. It is read before any site has dialled, so the backup's incidents are never served |
| Sites | Two, as before. [One faulty disk](witnessed-epochs.md) must not make the whole fleet page again |
| A running coordinator's copy | It mends the store, and no generation begins |

With the file, the cases that took two witnesses and had one are decided: a backup from during a finished incident, a fleet whose sites were all replaced,
and `store save` on a lost store that no site has reached. Their tests were expected to fail, and now pass.

**What cannot be told.** If every disk goes back together, each byte is as after a long stop, and it counts as one.

## The fleet's id

Pages are swept by it, so it must outlive the store. Coordinators have it in their files and sites hear it on their links, so a store that is made anew takes the id that they remember.
A copy that is to be another fleet looks exactly like a restore, so the operator says so with `store fork`.

## Nothing is SAFE too soon

An alert that was firing is not in the new generation, and may be between its limit and `recover_at`, or inside `keep_firing_for`.

- Under `keep_firing_for` the rule is blind for that long, counted from when each site has been heard. This had been tried before and removed, since it leaves every calm key UNCERTAIN for that time.
  It is back because an old page now ends on that SAFE. One wait for the rule replaces a wait for each key.
- Under `recover_at` sites first stated every key. **Wrong guess:** that they could go on until an operator confirms. A site with more keys than it may push does not watch those that it leaves out,
  so the rule would have been blind to new failures. They were made to stop, and keys that nobody had mentioned stayed unknown until `store confirm`. At 800 sites that was any rule with over 40,000 keys at one site, however healthy.
- Now the stream's terms carry `recover_at`, and a site pushes only the keys that would have a debt if that were the limit. A key that is beyond it over all sites is so at one of them, so healthy keys cost nothing.
  Putting the floors themselves under `recover_at` was weighed. It changes what a statement means, for the mirror and for last words too, while a pushed row means the same under any terms.
  A site says that it had the term, since an earlier release drops it. The stop is left for a site that has no room even for those keys, or is flooded just then.
- A key that sites still pushed was also taken to have had an alert, under `keep_firing_for`. That was from before the whole rule waited. If its records had all left, no site had its name any more, and each round asked for it six times.
  Seed 97 of `sim --restores` was 1.6 s late for that. The clause is gone, and the plan is `restore-asks-for-the-name-of-a-key-that-has-left`.

## What rests on a lost edit

A store that lacks an edit of a table knows only that the tables' digest differs. Sites used to keep the limits that they had followed, on disk too, and disputed each key whose restored row was tighter,
so that [the other keys could page](bugs/lost-row-silences-every-table.md). That [still paged falsely](bugs/restored-row-pages-falsely.md) past 50,000 rows or under a `by` of several fields, and cost each site up to 850 kB a second while rows were edited.

It is deleted, some 280 lines. Every crossing of such a rule is unconfirmed: a ticket, and a page as soon as the table is put back. So is one over sites that a lost edit may have changed.
**The cost is real:** a true failure under an unchanged row pages only once somebody has mended the store, for which `SafezoneUncertain` has already asked. One site's word alone holds back no page.

**The status first waited too**, which made the first promise weaker: a key whose row had never changed was UNCERTAIN. It now goes by the row that the store has, and serves, and only its page waits.
So a key whose row had been loosened is FIRING, with no page, where b222729a said UNCERTAIN. Telling it from the others takes the deleted disputes, and with them the false pages.
`a_store_that_has_lost_a_row_calls_no_key_safe_…` demanded that UNCERTAIN, and now demands FIRING and that the key never pages, also once the row is back.

## The history

Statuses of the lost generation end with no change of their own. A client that resumes from before a restore which dropped a key's status gets 410, as it does past the history's start, and reads the statuses again.
The other way was a change for every key in the backup, which is a storm of up to a million for no news.

## What it costs

- One page more for each alert that is across, after each restore.
- A coordinator writes a small file as epochs rise, so each replica needs `--data`.
- Calm keys are UNCERTAIN for `keep_firing_for`.

## How it is checked

`sim --restores` puts backups back under the usual faults, and asserts after every transaction that a generation begins only after the store went back, that it begins empty,
that no incident crosses into it, and that nobody leads in the old generation on a store that lacks what they served.

**One script gave way.** `restore_resolves_a_firing_page` failed on any resolution after a restore, and the old page must now resolve. A mended copy has the same workload, and watches 15 s longer.
It follows each incident that on-call is told of, and fails if none is open at any moment, if there is more than one repeat, or if an old page is left open. With `running` or `control` it allows no repeat.
It also fails if a page fires after its resolution, resolves twice, or is notified again unchanged. All four cases pass. On-call had the new page 23 to 25 s after the restore, under a `for` of 20 s, and the old one's resolution 3 s later.

The product cannot pass the original without giving up the design. That takes either the old page's id, which is adoption, or an old page that stays open beside its successor, so that a receiver holds two pages for one incident.
`on_call_has_a_page_open_all_through_a_restore_which_repeats_it_once_and_a_restart_never` is the repository's own test of this, behind a real Alertmanager, and allows only two sequences of notifications.

A test on real processes found that `store save` still took a lost store in the second before its first claim. The API now goes by the coordinator's file until then.

## Fresh seeds

Of 1,000 seeds of `sim --restores`, five were wrong.

| Seed | Finding | Cause, and what was done |
|---|---|---|
| 7420159 | `OnePage` | A rule was regrouped just after a restore, and its old pages waited for the whole review, which a dead site can put off for good. A page that the store itself has was of one of its rules, so only an edit can have taken that away. It now ends with the edit, unless the store is known to lack a later one. The plan is `old-page-outlasts-a-new-by` |
| 7420014 | `TrueAtCut` | The checker. A key had been back for its `keep_firing_for` and its incident ended, while its rule could not be SAFE yet. The checker knew of such recoveries only in a blind rule. It still asks the ledger whether there was one. The plan is `checker-key-recovers-while-its-past-is-unknown` |
| 7420096 | `EpochsRise` | Outside the third promise's condition, and now a stated bias. Two claims in 2 s among five coordinators had put the term 6 s ahead of the clock. The store was then wiped, every `served.json` was lost, and both sites were out of reach |
| 7410369, 7410203 | `NoFalsePage`, `HeldWhenBack` | Neither fails any more, under any of 13 timings. The rules for pages have been mended since, and which change did it was not traced |

Three cures for 7420096 were weighed. Serving no term before the clock reaches it adds up to 4 s to each failover of five coordinators. Starting a minute ahead when there is no file only shifts the clock, for the next such loss.
Waiting a lease for a site delays every new fleet and every first upgrade, and the lead of a term has no bound that a wait could rest on.

Of 600 further seeds, from 7430000, one was wrong. In 7430555 a rule was SAFE again after a restore, its leader was lost 4 s later, and the next one waited out `keep_firing_for` once more. A guess that a relabelled site caused it was wrong, and it is not traced.
