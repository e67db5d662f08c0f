# A restored store was SAFE over sites that had been replaced

**Fixed.**

**Found by** the outside review of ff81bee6, with `restore_is_safe_over_sites_that_were_replaced`.

**How it showed.** A rule stayed SAFE at 900 against a limit of 100, over sites that had been retired since the backup.

**Cause.** A retired site never hears of the edit that retires it, and the new sites were refused before they could name their edition.

**Fix.** A greeting has the site's edition, in a line that earlier releases skip. The sites that are no members count as one witness together. So does each member that was turned away and still follows the edition in force. It takes two, as before.

**Test.** `strangers_show_that_the_store_has_lost_them_only_beside_a_member_that_was_retired` and `a_store_whose_members_have_all_been_replaced_is_behind`.

**Cost.** Two limits remain. The old members can be judged before the new sites have dialled, which takes them up to half a second. And new sites prove nothing if every old one has been retired and has restarted since it was last turned away.

**Considered.** Believing a single stranger. One retired site could then make every rule UNCERTAIN. Believing two was tried, and [was a bug](two-strangers-stop-every-page-of-a-rule-with-a-table.md).

`a_store_is_not_safe_over_replaced_sites_that_dial_before_the_new_ones` is expected to fail, and shows that it is still SAFE before the new sites are heard.

`a_store_is_not_safe_over_replaced_sites_that_have_all_restarted` is expected to fail, and shows that it stays SAFE if the old ones have restarted.
