# A clean restart of the coordinators pages a webhook again

**Fixed.** Shown by `coordinator_restart_pages_a_webhook_again`. Found by the outside review of ff81bee6.

**How it showed.** After a lone coordinator was stopped and started on its own disk, three open incidents had been paged under six ids.

**Cause.** A leader that has just started cannot tell its store from a backup, so it sends each open page again. It put the epoch of that moment into the page's id, so no receiver could drop the repeat.

**Fix.** A page's id depends only on its incident and that incident's state. The page is still sent again, under the id that it had. A receiver that keeps each alert's last id drops it, unless it has had the resolution from a store that is gone.
When the sites show that the store is a backup, the incident becomes unknown, and what follows that has a new id, as before.

**Test.** `after_a_cold_start_a_page_is_repeated_once_under_its_own_id_although_the_first_leader_is_lost`, which used to require the new id.

**Cost.** A receiver that keeps the last 1,000 ids of all alerts, in place of each alert's last, drops the repeat even after a resolution. That matters only if a backup holds an incident that has since ended, the failure is back, and no site remembers the end.

**Not chosen.** Sending nothing after a cold start would leave every receiver without a page in that case.
