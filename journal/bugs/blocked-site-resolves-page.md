# A page resolved when the failing site stopped taking records

**Fixed.** A full disk is a refused gap. In [the incident machine](../incidents.md) such a gap at a failing site holds the page, and a failure elsewhere pages anew. The tests are `a_failing_site_that_refuses_its_input_holds_its_incident` and `the_next_incident_pages_although_every_site_has_a_gap_and_the_leader_is_replaced`.

The rest of this page is from before that.

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** Only one site failed, and it began to refuse every batch, as it does on a full disk. When its failures had left the window, the page resolved.
That took `resolve_on_partial`, or else another site that was missing.

**The cause.** A site with `input_blocked` stays in the cut, with the same log. So the finding was back over the same sites and passed for a turn, although that site had taken the failures with it.

**The first attempt.** A fix was made and undone. While a site took no records, a partial finding that had fired was not found to be back, unless it had been across with none of that site's records in the window.
That also held open an incident that had really ended at other sites, for as long as the site stayed blocked, and so [the next one paged nobody](blocked-site-swallows-next-page.md).
A page that never comes is worse than one that resolves early while the status is UNCERTAIN and names the site.
