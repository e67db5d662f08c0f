# Stretching a returned site hides a failure, or pages a healthy customer

**Fixed.** A tester of the fixes found both. They came with [the rule for returned sites](../returned-sites.md), and no release had them.

| How it showed | Cause | Fix |
|---|---|---|
| A healthy site returned, and its client sent its backlog. Another site then failed, and the page came 30 s late | An undated backlog counts as it arrives. The site had the hole's records already, and they were stretched over it again | While the holes are long, a page also opens if the value is across with the last word |
| A customer that sends every 20 s paged 11 s after its site's return, on unchanging data | No records were stretched to no records, and the word was ignored | Until the site has records of the key, its word stands, for up to `unseen_for` |

**Tests.** `the_backlog_of_a_site_that_returns_well_hides_no_failure_elsewhere` and `a_site_with_no_records_of_a_customer_yet_keeps_its_word_for_unseen_for`.

**Cost.** After a long hole, a key's word may be only a floor. If errors elsewhere outgrow that, the key pages although the stretched value is calm, as it did at a8ed07c0. So `a_site_that_returns_well_is_stretched_over_its_hole_and_pages_nobody` now has a hole of 25 s in five minutes, where it had one of 100 s. A site's total count of records could tell a backlog from steady traffic, but a word does not have it.

The checker allows the page by the word, and does not yet demand it.
