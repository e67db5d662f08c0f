# After a mass recovery, tens of thousands of pages stayed open

**Fixed.** Its reproduction is `mass_recovery_stays_open`.

Found by the outside review of `010f926`.

**How it showed.** 60,000 hosts were paged and then recovered together. The webhook got only the last 25,000 resolutions.

**The cause.** A full outbox dropped resolutions whether or not the receiver had been paged.

**The fix.** Each page says whether the receiver is sure not to hold its alert open. A resolution is dropped only with a page that has never been tried, or that was refused.

**The test.** `every_page_that_was_delivered_is_resolved_however_many_recover_at_once`, and the randomised test.

**What it cost.** An outbox can exceed its bound by one page for each alert that the receiver holds open.
