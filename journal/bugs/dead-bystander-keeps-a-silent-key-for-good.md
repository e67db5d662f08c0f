# Beside a site that has long been dead, a silent key's page never resolves

**Fixed.** A tester of the core found it, with the script `dead-bystander-keeps-a-silent-key-for-good`.

**How it showed.** A customer left 150 s after one of its sites had died. Its page was still open 111 s later, under a `forget_after` of 20 s.

**Cause.** A missing site's last sums kept their keys known, however old they were.

**Fix.** They do so only for as long as that site would itself remember the key: the window, or two minutes if that is longer, and `forget_after`. A site that left during the incident still holds it.

**Test.** `a_silent_customer_is_forgotten_beside_a_site_that_has_long_been_dead`.

**Cost.** The page of a customer whose only site is dead now also ends after `forget_after`.
