# A page resolved when the failing site stopped taking records

**Open.** A fix was built, and undone because it lost pages.

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** Only one site failed, and it began to refuse every batch, as it does on a full disk. When its failures had left the window, the page resolved.
That took `resolve_on_partial`, or else another site that was missing.

**The cause.** A site with `input_blocked` stays in the cut, with the same log. So the finding was back over the same sites and passed for a turn, although that site had taken the failures with it.

**It is still open.** A fix was made and undone. While a site took no records, a partial finding that had fired was not found to be back, unless it had been across with none of that site's records in the window.
That also held open an incident that had really ended at other sites, for as long as the site stayed blocked, and so [the next one paged nobody](bug-blocked-site-swallows-next-page.md).
A page that never comes is worse than one that resolves early while the status is UNCERTAIN and names the site.

**What a fix needs.** The leader must know whether the blocked site was the one that failed, and the totals that it judges do not say. Or else a page must be able to stay open and still notify again at the next crossing.

**The test.** `a_finding_does_not_turn_because_a_site_takes_no_records` is marked as expected to fail.
