# A paused site pages as it returns

**Open.** Found by a tester of the core's fixes, with the script `paused_site_pages_as_it_returns`. It is older than those fixes.

**How it shows.** A site is paused for 25 s, and its shipper retries everything. As it returns, low totals page, and resolve a second later. An open page of that site can likewise resolve and repeat. It takes a rule with no `for`, and a pause that is much of the window. It showed in 3 runs of 3, and in neither of 2 with a kill and a restart.

**Cause, by reading.** Shippers get [a second to catch up](site-restart-pages-before-its-shipper-catches-up.md) only if their site has restarted.

No fix has been tried, and no test shows it.
