# After a lost store, a short absence pages a low total

**Fixed.** Testers of the core and of the operator's tools found it, with the scripts `store-restore-cuts-an-absence-to-a-lease` and `lost_away`. It came with 38ae240b.

**How it showed.** A store was lost while a site was down. After `store restore`, a new label or a second leader, low totals paged 11 to 18 s into the absence.

**Cause.** A member that no leader had heard was [taken never to have run](added-site-blinds-low-totals.md) once its rule had any past. A new store has heard nobody.

**Fix.** Each such member's time is settled once, and stored with the last sums. It is a lease only if the leader saw the member added to a fleet that it knew. Any other gets two minutes.
A first try forgot a member once it counted as present, which a new one does before it has answered.

**Test.** `a_site_that_a_new_store_has_never_heard_keeps_its_two_minutes`. `a_takeover_gives_a_new_member_that_has_never_run_no_two_minutes` guards the earlier fix.

**Cost.** The stored sums have one more kind of entry. The script `lost_away` still pages as its site returns, since [its shipper drops its backlog](restart-withholds-a-real-fall.md).
