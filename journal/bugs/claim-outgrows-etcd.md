# After large edits, nobody could lead

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A large rule file and 800 sites with 16 long labels each were stored and confirmed. After the leader was lost, every claim was over etcd's 1.5 MiB, and no edit could undo that.

**The cause.** A claim restates the rules, the fleet and the marks in one request, and each edit was checked only by itself.

**The fix.** Before an edit, the leader packs the rules and the fleet as a claim would, and refuses with 400 if that leaves under 512 KiB for the rest. An edit that makes them smaller is always taken.

**The test.** `edits_are_refused_before_a_claim_outgrows_etcd`.

**The cost.** On etcd, the rules and the fleet may take 1 MiB together, compressed. A store that an earlier release has already overfilled needs a higher `--max-request-bytes` for etcd.

**Review.** The test fails with the check taken out. It calls the check directly, so it does not show that the API makes it.
