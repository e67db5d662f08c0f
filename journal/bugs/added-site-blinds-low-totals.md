# A site that is added blinds low totals

**Partly fixed.** A tester of the core's fixes found it, with the script `added_site_blinds_low_totals`. It came with 525ecaec.

**How it showed.** For two minutes after `sites add`, no total that fires `below` paged.

**Cause.** A member that had never run got the two minutes of a site with an unknown share.

**Fix.** It gets a lease, if [the leader saw it added](lost-store-cuts-an-absence-to-a-lease.md).

**Test.** `a_member_that_has_never_run_puts_off_a_low_total_for_only_a_lease`.

**Cost.** A site that is renamed, and is away for over a lease, can page a low total.
