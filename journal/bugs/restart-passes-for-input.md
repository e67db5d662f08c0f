# `status --check` passed for a site with no input, after its restart

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** It was seen once, and had no script. A site whose shipper had stopped was restarted, and its input was `flowing` again for 30 s.

**Cause.** The time without a record was counted from the start of the process.

**Fix.** The site saves that time with its state, every 5 s, and goes on from it. The time that it was down is left out, since that has a ticket of its own. Going by the last batch in the log was tried first, and failed the test: a batch whose records were all rejected is logged too.

**Test.** `readers::a_restart_does_not_pass_for_new_input`.

**Cost.** One more field in the site's state file, which an older release ignores.
