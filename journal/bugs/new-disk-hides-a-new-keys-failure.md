# A site's new disk hides a new key's failure elsewhere

**Partly fixed,** at the price of a false page. A tester of the core found it, with the script `lost-disk-withholds-another-sites-failure`. ff81bee6 has it too.

**How it showed.** One site restarted on an empty disk. A new customer then failed at twice its limit, and paged after 101 s.

**Cause.** That site's few good records of the key were stretched over its whole gap, while the other sites' records of the same young key counted once.

**Fix.** If the site's last word had neither sums nor a floor of the key, its records are not stretched to keep a page from opening. They still are to hold one.

**Test.** `a_new_disk_hides_no_failure_of_a_customer_that_its_site_had_never_had`.

**Cost.** Most calm keys have lent no floor, so they too go by the data at hand until the lost disk has left the window. A tester of the fixes showed a false page of 18 s for an old, healthy customer (`new-disk-pages-an-old-healthy-key`), which ff81bee6 does not give.
The fix was kept, since a true page that is minutes late or never comes is worse. The leader does not know how old a key is, and there was no time to try that. `a_new_disk_pages_no_old_customer_for_a_small_failure_elsewhere` is expected to fail.

**What is left.** A key that the site had vouched for is stretched as before, so its page can still wait.
