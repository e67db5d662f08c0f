# A restored store was SAFE over sites that had been replaced

**Fixed.**

**Found by** the outside review of ff81bee6, with `restore_is_safe_over_sites_that_were_replaced`.

**How it showed.** A rule stayed SAFE at 900 against a limit of 100, over sites that had been retired since the backup.

**Cause.** A retired site never hears of the edit that retires it, and the new sites were refused before they could name their edition.

**Fix.** A greeting has the site's edition, in a line that earlier releases skip. A site that is no member counts as a witness. So does one that was turned away and still follows the edition in force. It takes two, as before.

**Test.** `two_sites_that_cannot_link_show_that_the_store_has_lost_them_and_one_does_not` and `a_store_whose_members_have_all_been_replaced_is_behind`.

**Cost.** Two sites with another fleet's data put the store behind before they are added. Two limits remain. The old members can be judged before the new sites have dialled, which takes them up to half a second. And one new site proves nothing if every retired one has restarted since the restore began.

**Considered.** Believing a single stranger. One retired site could then make every rule UNCERTAIN.
