# A paused site pages as it returns

**Open.** A tester of the core's fixes found it, with the script `paused_site_pages_as_it_returns`.

**How it shows.** A site is paused for longer than the window, and its shipper retries everything. As it returns, low totals with no `for` page, and resolve a second later. Its open page can likewise resolve and come again.

**Cause, by reading.** Shippers get their second to catch up only after a site's process has started.

**A fix to try.** Give it to any returning site whose sums are under its stand-in's. None has been tried.

**Test.** `a_paused_site_pages_nobody_before_its_shippers_have_caught_up` is expected to fail.
