# A healthy customer paged because a full site had turned its records away

**Partly fixed.** Found by `checks/full_tables.py`, in which about a fifth of all pages were false: 46 of 236, 46 of 212 and 49 of 299.

**How it showed.** A customer's traffic moved to a site whose table was full. The records that were left at the other sites were across a limit, and all of them together were not.

**Cause.** The key had a partial finding without the full site, and that paged at once. An absent site has last sums to stand in for it, but a full one has none for the key.

**Fix.** Such a crossing opens no incident and starts no wait, and has no partial finding, like one that only an absence causes. The site is asked for room at once, and has usually counted the key a round later.
For a lease, the key waits if 1,024 records at each such site could take it back. After that, and under a low total, it waits only if 16 could, and for at most a window and a lease, or two minutes.
The seeds 1 to 3 of the check now give no false page, of 605.

**Test.** `a_customer_does_not_page_for_the_records_that_a_full_site_has_turned_away` and `a_failure_that_no_few_records_could_explain_pages_without_the_full_site`.

**Cost.** Such a key's true page is a round later, or a lease if the site has dropped records of it. Within 16 records of its limit that is up to two minutes. It is UNCERTAIN meanwhile, and a shorter failure pages nobody. A takeover starts those two minutes again.

**What failed.**

| Attempt | False pages | What it broke |
|---|---|---|
| Dropping the key's finding | 2 of 254 | Clients heard nothing of the key, and a silence that no few records could explain waited too |
| Giving the partial finding, and withholding its page | 0 of 475 | A status that is across is owed its page, which was up to 2.6 s late in 2 of 400 seeds |
| Waiting for two minutes whatever the margin | 0 of 1,447 | One dropped record kept 20,000 failures from paging. A tester of the fixes showed that with `one-lost-record-withholds-a-page` |
| Waiting also for a full site that holds the key's incident | not run | A failure elsewhere did not page |

**What is left.** The key still pages on the data at hand in these cases. The last case of the test above shows the first.
`a_customer_does_not_page_for_the_records_that_a_full_site_has_turned_away_and_cannot_list` is expected to fail for the second, and `a_small_failure_pages_in_time_although_a_full_site_has_dropped_one_of_its_records` for the cost.

- The site has dropped one of its records, and so hides all of them for longer than that wait. That takes an edit of the value, or over 65,536 keys between two of its records. The site could say how many it hides, which needs a change of the wire.
- The site cannot list the keys that it has turned away. Every failing customer that has no records there would otherwise be late.
- It is a total that only negative records could take back, or a low total that is over 16 short after two rounds.
- Over 1,024 of its records wait at a site whose busy keys have raised the bar for room. A tester of the core saw a page of 2 s, with 10,000 (`full-site-pages-a-key-with-many-waiting-records`). No fix was tried.

[Waiting for a site that cannot list its keys](../pages-after-the-rules.md#what-failed) was then tried. It mended the second case, and a failing customer paged after 11 s.
