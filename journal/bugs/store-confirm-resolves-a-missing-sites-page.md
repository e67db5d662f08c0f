# `store confirm` resolves the page of a missing site

**Fixed.** A tester of the operator's tools found it, with the script `store_confirm_resolves_a_missing_sites_page`.

**How it showed.** After a restore, the command resolved the page of a failing site that was down. It paged anew when the site returned.

**Cause.** A confirmation dropped every unknown incident that was not across again, whichever sites were absent.

**Fix.** One for which a missing site may be at fault stays, and ends on evidence like any other.

**Test.** `confirming_a_store_resolves_no_page_of_a_missing_site`.

**Cost.** Such a page waits until its site returns, is excused or is retired.
