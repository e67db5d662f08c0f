# A standby with a wrong `--partner` was ready, and refused every batch

The outside review of a8ed07c0 suspected it, and a tester showed it on real processes.

**The cause.** Member a dials the link, so b can be in sync without ever using its own `--partner`. It needs that only to forward.

**The fix.** Each member dials until it has reached its partner, and a standby is ready only while its last dial has succeeded.

**The test.** `a_standby_that_cannot_dial_its_partner_is_not_ready_although_it_is_in_sync`.
