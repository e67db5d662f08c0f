# A healthy customer pages because a full site has turned its records away

**Open.** Found by `checks/full_tables.py`, in which about a fifth of all pages are false: 46 of 236, and 46 of 212. Each says that its data is incomplete.

**How it shows.** A customer's traffic moves to a site whose table is full. The records that are left at the other sites are across a limit, and all of them together are not.

**Cause.** The key has a partial finding without the full site, and that pages at once. An absent site has last sums to stand in for it, but a full one has none for the key.

`a_customer_does_not_page_for_the_records_that_a_full_site_has_turned_away` shows it, and is expected to fail.

**Tried.** Both attempts trade false pages for late ones, and so break a promise that is tested.

| Attempt | False pages | What it broke |
|---|---|---|
| No partial finding until the site has counted the key, for at most a window or two minutes | 2 of 254 | `a_full_site_casts_doubt_only_on_the_keys_that_it_turned_away` and `a_key_that_a_full_site_once_turned_away_is_paged_for_silence` |
| [The same finding](full-site-pages-a-healthy-customer.patch), with its page withheld in `Reading::uncounted` for at most a window and a lease, or two minutes. A total waited only if 16 records could take it back | 0 of 475 | The checker's `OnePage`, in 2 of 400 seeds, such as 197: pages were up to 2.6 s late |

**Not tried.** A site says nothing of a key until the records that it dropped have left the window. It could state what it has counted since, and how many it dropped, so that a page waits only if those could matter.
