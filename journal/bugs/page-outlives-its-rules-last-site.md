# A page outlives its rule's last site

**Open.** The outside review of ff81bee6 found it, with the script `page_outlives_its_rules_last_site`.

**How it showed.** The only site of a rule failed and was retired, and its page stayed open. Removing the rule ends it.

**Cause.** A rule with no sites keeps its incidents, so that a mistaken label resolves nothing.

**What was tried.** Ending them if the rule selects any retired site let [a mistyped label resolve pages](mistyped-label-resolves-pages-once-a-site-was-retired.md).
Ending them only if the fleet's last regrouping retired the rule's sites passed both stories, but failed the plan `holder-is-relabelled-away`. There the page resolved at UNCERTAIN, and the failing key was SAFE once its site had joined again.

**Test.** `a_page_ends_when_its_rules_last_site_is_retired` is expected to fail.
