# A mistyped label resolves pages once a site was retired

**Fixed.** A tester of pages found it, with the script `mistyped_label_resolves_pages_once_a_site_was_retired`. It came with 92d6f255.

**How it showed.** The label of a rule's only live site was mistyped. Its pages resolved in their incidents, and came again once the label was mended.

**Cause.** A rule with no site ended its incidents if it selected any retired site, however long ago that had left.

**Fix.** That is undone, so a rule with no site keeps its pages.

**Test.** `a_mistyped_label_resolves_nothing_although_a_site_was_once_retired`.

**Cost.** [A page outlives its rule's last site](page-outlives-its-rules-last-site.md) again. That file has the narrower fix that failed.
