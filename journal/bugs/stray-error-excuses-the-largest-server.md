# One stray error excused the largest server, and replaced servers halved a dead one's share

Found by the outside review of a8ed07c0.

**How it showed.** A rule counted errors. A server with 5% of the requests logged one, and the shipper of the other 95% then died. The rule stayed SAFE, even with `source_tolerance = 0`.
After three servers had been replaced by three others, one new server died, and was tolerated as a sixth of the site.

**The cause.** A share went by the rule's own records as soon as there was one, and a share of 0 was never waited for. Sources that had left stayed in the total, and no share was worked out twice.

**The fix.** A share is the greatest of those of the rule's records and of all records of the source's kind, in the window and in the last seconds. Sources that are leaving are in no other's total.
Together with those that lag already, a source has at least its share among the live ones. Once another source has left, the share is also worked out at each tick against what the others have brought in ten minutes.

**What else was weighed.** Shares used to compare counts in the window. Without the servers that have left, the one old server that a rollout spares would then have had 70% where it has 10%, so they compare rates.
Working every share out at each tick would let one dead server of thirty grow to the whole site in an outage, and hold back the outage's page.

**The cost.** A dead server that had over a fifth of the records is now waited for by rules that it never fed. A source keeps one more tally for each length of window.

**The tests** are in `site/src/sources/tests/shares.rs`. One opens a file that a8ed07c0 wrote with the share 0.
