# A partial finding waited for a site of which neither process was believed

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** A site restarted beside its clone. The status was UNCERTAIN with `duplicate_site` at once, but a partial finding that was the same without that site came 0.3 s late (seed 700052389).

**The cause.** The believed process was gone, and neither of the two others can be believed while both have links. The site still counted as present, and looked calm, until its lease ended or a cut had waited for it.

**The fix.** A site that runs twice is missing once its believed process has left a probe unanswered for 1.4 s while another speaks. Its rules are UNCERTAIN by then anyway.

**The test.** The plan `cut-waits-for-a-site-that-runs-twice`, which fails without the fix.

**What it cost.** Nothing.

**How it was attacked.** A reviewer read for a healthy site that is lost this way. It takes two processes within the last lease, and probes that a leader sent without its majority do not count.
