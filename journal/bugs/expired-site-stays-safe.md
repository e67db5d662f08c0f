# A site whose certificate has ended takes no records, and its rules stay SAFE

**Fixed.** This covers `expired_site_stays_safe`.

Found by the outside review of `010f926`.

**How it showed.** Its shippers refused the certificate, so no failure was counted. Its links stayed up, so it was present.

**The cause.** A link's certificate was checked at the handshake and at a reload, and at no other time.

**The fix.** Each end closes a link when either certificate runs out. The site cannot link again, and is missing after its lease. The wait is on the steady
clock, so a step of a wall clock closes nothing. A link that was made before a renewal would close then too, and all of a fleet's at once. So a node that has been
renewed closes each such link earlier, at a random time in the second half of what is left, and it is made again with the new certificate.

**The test** is `a_link_closes_when_a_certificate_ends`.

**The cost.** One more handshake for each link and renewal.

**Review.** A link went by the certificate that it was made with, while shippers are shown the newest. So a site that was given one that ends *sooner* stayed present after that end.
It now closes its links then. The test is `a_link_closes_when_a_certificate_ends_that_has_replaced_a_longer_one`.
