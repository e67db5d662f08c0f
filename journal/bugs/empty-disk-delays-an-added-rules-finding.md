# A site that returned on an empty disk delayed the finding of a rule that had been added

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** The site started with the rules from its flags, was sent the running ones, and filled the added rule's window. That rule's partial finding came just after its deadline.

**The cause.** The site said that it had finished filling only at its next beat, up to 1.5 s later, and no cut is of use until then.

**The fix.** It says so at once.

**The test.** The plan `empty-disk-delays-an-added-rules-finding`.

**The cost.** The report comes earlier, so a site that would have spoken at that beat anyway sends one more after an edit.
