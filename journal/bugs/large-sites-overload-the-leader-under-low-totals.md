# Large sites overloaded the leader under low totals

**Fixed.** Found by a tester of the core's fixes, with the script `large_sites_overload_the_leader_under_low_totals`. By reading, it came with edc7db6f. It was never released.

**How it showed.** Six sites had 30,000 busy keys each, under ten keyed `below` rules, on five cores of a loaded machine. The rule gave 503 for 43 s. Of 16 crossings, 3 were never paged and 9 were late. The leader took 0.60 cores in place of 0.09.

**Cause.** To mend [the silent key that waits for a large site](silent-key-waits-for-a-large-site.md), a site could push up to 32,000 keys under each rule.

**Fix.** d254b763 undid that change. No test was added, and the tester did not run the script again.

**Cost.** The silent key waits again.
