# Later guides undid earlier ones

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** The guide to tiers replaced the deployment guide's rule with one that no line of the log counted for. The runbook copied renewed credentials to only one member of a pair, whose partner went on taking withdrawn tokens.

**Cause.** Each guide had been tried by itself.

**Fix.** The example reads `host`, as the others do. The runbook's commands copy to every machine, both members of a pair among them. The guides to tiers and pairs have the steps that they lacked.

**Test.** `the_guides_leave_each_others_alerts_working`. Its first form stopped a pair's member before it restored a rule, and so found [another bug](new-rule-pages-late-after-a-handover.md).
