# A withheld page skips its `for`

**Fixed.** A tester of the core's fixes found it, with the script `withheld_page_skips_its_for`. It came with 525ecaec.

**How it showed.** While `keep_firing_for` kept a status whose page was withheld, a dip of 3 s or a plain restart paged at once.

**Cause.** The page was let go at the first cut that no excused site or refusal explained.

**Fix.** It waits out `for`, and allows for missing sites too.

**Test.** `a_withheld_page_waits_out_its_for` and `a_page_stays_withheld_once_its_site_is_missing`.

**Cost.** An excused site that stays away pages a low total after two minutes and `for`, as a missing one does.
