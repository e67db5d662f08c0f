# A page outlives its rule's last site

**Fixed.** The outside review of ff81bee6 found it, with the script `page_outlives_its_rules_last_site`.

**How it showed.** The only site of a rule failed and was retired, and its page stayed open.

**Cause.** A rule with no sites kept its incidents, so that a mistaken label resolves nothing.

**Fix.** They end if the fleet's last change retired all the sites that the rule had. A relabelled last site still holds them, since that looks just like a mistyped label.

**What failed.** Ending them if the rule selects any retired site let [a mistyped label resolve pages](mistyped-label-resolves-pages-once-a-site-was-retired.md). The present fix once failed the plan `holder-is-relabelled-away`, because the checker knew this promise only of regions.

**Test.** `a_page_ends_when_its_rules_last_site_is_retired`.

**Cost.** A site that is added again while it still fails pages anew.

**What is left.** `a_page_ends_when_its_rules_last_site_is_relabelled` is expected to fail. The two edits are the same, so only the operator could tell them apart, and no command for that was built.
