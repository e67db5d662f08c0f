# A missing site closed a rule's ticket as over

**Fixed.** Its reproduction is `missing_site_closes_rules_ticket`.

Found by the outside review of `010f926`.

**How it showed.** A rule had too few records throughout. Its `SafezoneUncertain` was closed whenever a site went missing, and opened again at its return.

**The cause.** A missing site hides a rule's own reason. The leader remembered only some kinds of reason meanwhile, and its successor none.

**The fix.** While a site's trouble hides the rule's, the rule's ticket stays as it is, whatever it was for and whoever leads.

**The test.** `a_missing_site_does_not_close_the_ticket_of_a_rule_with_too_few_records`.

**What it cost.** Such a ticket closes only once the site is back, excused or retired.
