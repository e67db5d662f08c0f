# A customer whose only site dies never pages

**Partly fixed.** The outside review of ff81bee6 found it, with the script `customer_of_a_dead_site_never_pages`.

**How it showed.** Under a keyed total that fires `below`, the customer of a dead site had not paged after its two minutes.

**Cause.** A key that no site at hand knew was back. The leader had its sums only by its id, and names come from the sites.

**Fix.** The leader asks ahead for the names of keys that at most four sites have. It cuts such a key once those are missing, and a missing site's last sums keep the key known.

At first the key was cut only once, and then dropped. A tester of the core showed that it stayed calm if all sites were down then, or its own was on maintenance or crashed repeatedly (`dead-sites-customer-still-never-pages`).
One cut for each absence passed the stories, and failed two of the three cases on real processes. Now the key is cut at each round until it has an alert, and is kept until its site says that it is gone or would have forgotten it.

A takeover or an edit during the site's maintenance still lost the key, which has no alert then (`takeover-in-maintenance-loses-a-dead-sites-customer`). The last sums now have the names of such a site's keys, and keep its stand-in with them.

**What is left.** The names are stored only once the site is away. So a key still does not page if its site is lost together with the leader or just after an edit, if that site does not push all its keys, if over four sites had it, or beyond 10,000 such keys. Storing every name all the time would mend the first two, at up to 300 kB every 10 s. That was not built.

**Test.** `a_customer_whose_only_site_dies_pages`, the four `a_customer_pages_whose_site_…`, and `a_customer_whose_only_site_restarts_pages_nobody`. `a_customer_pages_whose_only_site_is_lost_together_with_the_leader` is expected to fail.

**Cost.** Those names travel once for each leader and edit: 2 to 4 kB for a site with 800 short ones. Each such key has an UNCERTAIN of its own while its site is away.
