# A healthy customer paged because a full site had turned its records away

**Fixed.** Found by `checks/full_tables.py`, in which about a fifth of all pages were false: 46 of 236, 46 of 212 and 49 of 299.

**How it showed.** A customer's traffic moved to a site whose table was full. The records that were left at the other sites were across a limit, and all of them together were not.

**Cause.** The key had a partial finding without the full site, and that paged at once. An absent site has last sums to stand in for it, but a full one has none for the key.

**Fix.** Such a crossing opens no incident and starts no wait, and has no partial finding, like one that only an absence causes. The site is asked for room at once, and has usually counted the key a round later.
Records that it has dropped are waited out for a window and a lease, or two minutes at most. A total waits only if more records could take it back. The seeds 1 and 2 of the check now give no false page, of 248 and 225.

**Test.** `a_customer_does_not_page_for_the_records_that_a_full_site_has_turned_away`.

**Cost.** Such a key's true page is a round later, or up to two minutes if the site has dropped records of it. It is UNCERTAIN meanwhile. A takeover starts those two minutes again.

**What failed.**

| Attempt | False pages | What it broke |
|---|---|---|
| Dropping the key's finding | 2 of 254 | Clients heard nothing of the key, and a silence that no few records could explain waited too |
| Giving the partial finding, and withholding its page | 0 of 475 | A status that is across is owed its page, which was up to 2.6 s late in 2 of 400 seeds |
| Waiting also for a full site that holds the key's incident | not run | A failure elsewhere did not page |

**What is left.** The key still pages on the data at hand in these cases. Only the first has a test, in the last case of the one above.

- Its dropped records are still in the window after two minutes. That takes a flood of over 65,536 keys between two of its records.
- The site cannot list the keys that it has turned away. Every failing customer that has no records there would otherwise be late.
- It is a total that only negative records could take back, or a low total that is over 16 short after two rounds.
