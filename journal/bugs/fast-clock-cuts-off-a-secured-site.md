# A secured site whose clock stepped past the end of its certificate could not link again

**Fixed.**

**Found by** a tester.

**How it showed.** It refused the coordinator's certificate as expired, although it still had the fleet's time.

**Cause.** Certificates were judged by the later of the two clocks. Only the fleet's time was left out when it lay outside the node's own certificate.

**Fix.** Either is left out then, if the other lies within.

**Test.** `a_clock_that_is_outside_the_nodes_own_certificate_gives_way_to_one_that_is_within`.
