# A histogram that gained a bucket counted its past again

**Fixed.** Found by the outside review of ff81bee6. Its script is `scrape_counts_a_histogram_again_when_a_bucket_appears`.

**How it showed.** A million old observations resolved a page.

**The cause.** Any change in the list of buckets was a reset.

**The fix.** Only the bounds that both readings have are compared, and what was sent is shared out over the new buckets. A bucket that falls is still a reset.

**The cost.** None.

**The test** is `a_bucket_that_comes_or_goes_counts_nothing_again` (it uses the new modules, so only the script was seen to fail before the fix).
