# A clone that ran just after a link was reset leaves its rules in doubt

**Fixed.** `1551cbac` has it too.

Found by a sweep of the simulator.

**How it shows.** In seed 950420239 a site's link to the leader is reset, and a clone of the site runs for the next 0.75 s. Its rules then stay UNCERTAIN with `lost_input` for 3 to 4.5 s more than a lease beyond any fault, which the checker calls wrong.
No SAFE or FIRING is untrue.

**The cause.** The leader had also just stopped hearing its standbys. The site answered its probe through them, and only the clone could answer directly. After 0.35 s the leader took the site's process for gone, and believed the clone.
It then rightly doubted the site's input for a window. A leader forgets its probes once it has lost its majority, but that takes 0.4 s to notice.

**The fix.** A leader that has been out of touch with a majority for 0.3 s does not take an unanswered probe for proof that a process has gone. It only believes a new process later, never sooner.

**What it does not cover.** If the standbys fall silent after the probe was sent and before a slow answer has passed them, the clone can still be believed. The doubt is then the window that [the guarantees](../../docs/reference/edge-cases.md#when-an-answer-may-be-late) allow for a clone that was believed.

**The cost.** While pings between the coordinators are being lost, a site that has restarted can be believed one probe later, which is 0.35 s.

**The test.** The plan `brief-clone-after-a-reset-is-doubted-for-a-window`. It failed under 4 of 30 timings, and now under none.
