# Links that a thief left waiting locked the real site out

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** 500 links were dialed in a site's name and given up. The real site then could not link for two minutes. 30,000 would have made that two hours, and revoking the thief's certificate did not shorten it.

**Cause.** A site may make four links a second. The others waited for their turn without limit, whether or not anyone was still at the other end, and were admitted without another look at the revocation list.

**Fix.** A link that has no turn within 2 s is refused, and one that was revoked while it waited is not admitted.

**Tests.** `wrong_sites::links_that_a_thief_left_waiting_do_not_lock_out_the_site`, and `a_link_that_is_revoked_while_it_waits_is_not_admitted` in `net/tests/links.rs`.

**Cost.** None.

**Review.** By reading, an honest site that is refused because its own messages are waiting dials again at once, and keeps the links that it has.
