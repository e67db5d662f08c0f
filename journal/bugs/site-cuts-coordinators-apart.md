# One site could end a term every second

**Fixed.** Its reproduction is `site_cuts_coordinators_apart`.

Found by the outside review of `010f926`.

**How it showed.** A site sent a message that a standby could just decode. The leader refused the relayed copy, closed its link from that standby, and lost its majority.

**Cause.** A message's lists may take more memory the longer it is. Each link predicts numbers from its own past, so the same message has another length on the next link. By the same cause a relay could be longer than the 16 MiB that a link carries.

**Fix.** A message between coordinators may take as much memory as the longest message of a site could. A large relay is encoded on trial, and left out if it does not fit.

**Tests.** `what_a_standby_has_decoded_the_leader_can_decode` and `a_relay_that_is_too_long_for_its_link_is_left_out_and_spoils_no_later_message`, in `protocol/tests/wire`.

**Cost.** No bytes change. A coordinator, which is trusted, can make another decode up to 312 MiB at once.
