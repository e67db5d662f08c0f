# A stopped `scrape` paged for a drop in traffic

**Fixed** by [the nine rules](../nine-rules.md), with a stated bias. A fall that the hole explains has a ticket, and pages after `unseen_for`. The rest of this file is from before that.

The outside review of ff81bee6 found it, with the script `stopped_scrape_raises_a_page`.

**How it showed.** One of three scrapers was stopped for ten seconds, and a `below` total paged after eight. A full disk, late records and a lacking field did the same.

**Cause.** A refused gap was never filled to tell whether an incident opens.

**Fix.** A total still fires, but [its page waits](../absent-sites.md#input-that-no-status-counts) while it would not be across with the site as it was before the gap.

**What failed.** c8ab5343 stretched a site's records over a source's gap, for every kind of value and for the status too. [That hid real crossings](ended-gap-of-a-shipper-hides-a-crossing.md). Now no site gets more than it had, and a mean is never filled.

**Test.** `a_scraper_that_is_stopped_for_a_while_pages_for_no_low_total`, and each cause in `stories/uncounted.rs`.

**Cost.** If an exporter is down because its service has died, a total that needs it pages two minutes after that is noticed, [unless it had most of the total](outage-with-its-exporters-pages-nobody.md). The site's ticket does not wait.

**What is left of that cost.** The true page first waited out its `for` again, and waited even if the other sites showed the same fall. Now refused records put off the page and not its wait, and the guess at them falls as the other sites do.
The tests are `a_page_that_refused_records_have_put_off_has_no_second_wait` and `a_site_that_refuses_records_hides_no_fall_that_the_others_show`.
The two minutes remain where the unseen input alone explains the fall, since a stopped scraper and a dead service give the leader the same sums. `an_outage_that_takes_one_sites_source_down_pages_by_its_deadline` was expected to fail.
