# A customer whose only site dies never pages

**Partly fixed.** The outside review of ff81bee6 found it, with the script `customer_of_a_dead_site_never_pages`.

**How it showed.** Under a keyed total that fires `below`, the customer of a dead site had not paged after its two minutes.

**Cause.** A key that no site at hand knew was back. The leader had its sums only by its id, and names come from the sites.

**Fix.** The leader asks ahead for the names of keys that at most four sites have. It cuts such a key once those are missing, and a missing site's last sums keep the key known.

At first the key was cut only once, and then dropped. A tester of the core showed that it stayed calm if all sites were down then, or its own was on maintenance or crashed repeatedly (`dead-sites-customer-still-never-pages`).
One cut for each absence passed the stories, and failed two of the three cases on real processes. Now the key is cut at each round until it has an alert, and is kept until its site says that it is gone or would have forgotten it.

A takeover or an edit during the site's maintenance still lost the key, which has no alert then (`takeover-in-maintenance-loses-a-dead-sites-customer`). The last sums now have the names of such a site's keys, and keep its stand-in with them.

The names were at first stored only once the site was away, so a key whose site was lost together with the leader never paged. They are now stored all the time, in whatever room the sums leave of the same 256 KiB.
The story of that case could never have passed, since its dead site linked to the new leader and answered. It is now cut off too.

**What is left.** A key does not page if its site does not push all its keys, if over four sites had it, or beyond 10,000 such keys. The review proposed to require such keys to be rows of a table. That was not built:
a row gives a name, but not which sites had the key, and a row that no site has ever had must not page.

**Test.** `a_customer_whose_only_site_dies_pages`, the four `a_customer_pages_whose_site_…`, `a_customer_pages_whose_only_site_is_lost_together_with_the_leader` and `a_customer_whose_only_site_restarts_pages_nobody`.

**Cost.** Those names travel once for each leader and edit: 2 to 4 kB for a site with 800 short ones. Each such key has an UNCERTAIN of its own while its site is away.

[Later](../pages-after-the-rules.md), the leader came to name the keys of large sites too, and those that over four sites have. Only the bound of 10,000 names is left, and the room in the store. The test is `a_customer_pages_whose_only_site_dies_with_over_a_thousand_keys`. No test has over four sites.
