# After a restore, a page that had opened since the backup resolved while its failure went on

**Fixed.** The pager's own timers are gone. In [a generation](../generations.md) an old page ends once its alert is SAFE and each site has been heard since the restore, even one on maintenance:
`an_old_page_waits_for_a_site_that_is_missing_or_on_maintenance_unless_an_operator_confirms_the_store`.
On real processes it still ended 0.12 s before the one repeat, when the failing site returned with an empty window half a second before its shipper.
A site now counts as seen only once it has no growing hole, and the rule has been judged since: `an_old_page_waits_for_a_site_that_has_returned_until_its_shippers_have_too`.
Waiting until the hole has left the window was weighed. After a power cut every site has one, so every finished page would stay open for up to a day. What is left is a bias in the guarantees.

## Before that

Found by a tester of the operator's tools, with the scenes `early maint`, `early away` and `early nofield edit confirm` of `restore`.

**How it showed.** Seven alerts paged after a backup, which was then restored. They resolved, and paged again later, if the failing site was on maintenance, returned with an empty window, or had just stopped turning its records away.

**Cause.** Only the pager knows of such a page, and it ended that at the rule's first SAFE. But the kernel holds an incident open through a SAFE that may lack a failing site's input, and does so only for the incidents that the store has.

**Fix.** The pager follows what each rule's changes lack. A forgotten page outlasts a site's first two minutes of maintenance, the first 4 s after a site's return (and up to a lease more under a `for`, since such a rule is judged less often), and one window after a refusal, up to two minutes.

**What failed.** The first fix took a site for back when a cut had its inputs, and its tests passed. But the pager's changes come with their inputs left out, so it saw no return, as the tester showed with `early away`.

**Tests.** Those in `paging/tests/lacks.rs`. `a_group_that_the_leader_has_forgotten_resolves_once_its_rule_is_certain` required the resolution at the very SAFE with which a site returned. It now requires it exactly 4 s later.

**Cost.** Nobody knows which site was at fault, so a forgotten page whose incident is over waits as long, for any site of its rule. Each new leader starts the two minutes again. Under a `for` just short of the lease, the wait after a return can take a resolution a few seconds past its deadline.

**What is left.** A failure that takes longer than those times to show again pages anew, and so does one whose site's absence or refusal had ended before the rule's first status.
`a_forgotten_page_waits_for_a_long_window_to_fill_after_a_refusal` is expected to fail. To wait for a whole window would keep a finished page open for up to a day after one short refusal.

A site that is back from maintenance still holds finished pages for the rest of its two minutes, as a tester of the fix showed with `back_from_maint`. A rule that stays SAFE has no change at that return, and the pager hears only of changes.
That came with the fix, which stays, since a page that resolves in its failure is worse. The pager could go by the read lease's excluded sites instead.
