# A page outlives its rule's last site

**Fixed.** The outside review of ff81bee6 found it, with the script `page_outlives_its_rules_last_site`.

**How it showed.** The only site of a rule failed and was retired, and its page stayed open.

**Cause.** A rule with no sites kept its incidents, so that a mistaken label would resolve nothing.

**Fix.** They end if the rule selects a retired site. A rule that selects none at all still keeps them.

**Test.** `a_page_ends_when_its_rules_last_site_is_retired`.
