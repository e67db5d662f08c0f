# A confirmed edit was lost when the store forgot a claim

**Fixed.** This covers the plans `forgotten-claim-loses-a-leave` and `5418145`.

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** A standby's claim was stored, and the store then went backward and forgot it. The old leader went on, and stored a site's maintenance. The standby claimed again, and the maintenance was gone.

**The cause.** A copy never moves back, so the standby's took in no record of the old term. Its next claim restated the rules and the fleet from that copy.

**The fix.** A claimant that finds the store behind its copy first reads the records that it has never seen, and keeps their rules and fleet if the versions are later. The simulator's
model of the writer does the same, through the same function.

**The tests.** The plans, and `a_claim_keeps_the_edits_that_the_store_took_after_it_forgot_an_earlier_one`.

**The cost.** One more read of the store in such a claim, and none in any other.
