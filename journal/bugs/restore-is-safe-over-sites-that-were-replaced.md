# A restored store was SAFE over sites that had been replaced

**Fixed.** A coordinator's own file now shows the restore, and begins [a generation](../generations.md). `a_store_is_not_safe_over_replaced_sites_that_were_never_turned_away` passes.
If that file goes back too, the case below counts as a long stop.

## Before that

**Found by** the outside review of ff81bee6, with `restore_is_safe_over_sites_that_were_replaced`.

**How it showed.** A rule stayed SAFE at 900 against a limit of 100, over sites that had been retired since the backup.

**Cause.** A retired site never hears of the edit that retires it, and the new sites were refused before they could name their edition.

**Fix.** A greeting has the site's edition, in a line that earlier releases skip. The sites that are no members count as one witness together. So does each member that was turned away and still follows the edition in force. It takes two, as before.

A site saves the edition under which it was turned away, so a restart changes nothing. A coordinator keeps such a member's word for its first term. For the first 2 s of a term, by when the new sites have dialled, that member alone keeps its rules from being SAFE.

**Test.** `strangers_show_that_the_store_has_lost_them_only_beside_a_member_that_was_retired`, `a_store_is_not_safe_over_replaced_sites_that_dial_before_the_new_ones` and `a_store_whose_members_have_all_been_replaced_is_behind_although_those_have_restarted`.

**Cost.** If coordinators ran on an empty store before the right one was put back, its members have been turned away too. Their rules then say `store_behind` for those 2 s.

**Considered.** Believing a single stranger. One retired site could then make every rule UNCERTAIN. Believing two was tried, and [was a bug](two-strangers-stop-every-page-of-a-rule-with-a-table.md).

**What is left.** All of the old sites may have been down from before their retirement until after the restore. The leader then gets the same bytes as a sound one that another fleet's sites dial by mistake, so no fix is possible without the bug above.
`a_store_is_not_safe_over_replaced_sites_that_were_never_turned_away` is expected to fail.
