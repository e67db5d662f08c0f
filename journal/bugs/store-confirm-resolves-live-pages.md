# `store confirm` resolves the page of a failure that never stopped

**Fixed.** Found by a tester of the operator's tools, with the scenes `confirm_edit`, `restore_edit`, `confirm_blind`, `confirm_maint` and `confirm_loss_open`. ff81bee6 has it too.

**How it showed.** A backup with open incidents was restored and confirmed. Their pages resolved, and came again later, if the backup lacked an edit of the rule, or the site at fault was blind, wiped or on maintenance.

**Cause.** A confirmation dropped every Unknown incident, unless its `for` was running or a missing site might be at fault. So having no finding counted as a recovery.

**Fix.** The next cut decides. The incident ends if that lacks nothing and is short of the limit, or is back with nothing absent to hold it. Otherwise it goes on as any Unknown one.

**Tests.** `confirming_a_store_resolves_no_page_of_a_rule_that_has_yet_to_be_judged` and `confirming_a_store_resolves_no_page_of_a_site_that_turns_its_records_away`. Both fail without the fix. A later tester confirmed backups beside maintenance and beside a missing field, and no incident that they had resolved.

**Cost.** An incident between its limit and `recover_at` needs a second confirmation if a site is absent at that cut, or a takeover or an edit comes first.
