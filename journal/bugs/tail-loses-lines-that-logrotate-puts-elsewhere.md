# `tail` lost the lines that logrotate put elsewhere

**Fixed.** It finds its file by content, and tells the site if that is gone.

Found by the outside review of ff81bee6, as `tail_loses_lines_that_logrotate_puts_elsewhere`.

**How it showed.** With `olddir`, `extension`, a `dateformat` that begins with `_`, or xz, a rotation while `tail` was down lost 100 lines of 300. Only its own log said so.

**The cause.** It knew three shapes of name, in one directory, and only gzip. It had no way to report a loss.

**The fix.** A cursor whose file is under no usual name searches the nearby directories for its content, and an open file is asked for its path. The name that is found becomes a `Naming`, by which further rotations are known. A link's last target is saved. bzip2, xz and zstd are read. Lines that are gone, a skipped batch, and a log that cannot be read for 2 s are reported with `?gap_ms=`. `tail` no longer exits on such a log.

**The test.** Those of `tail/tests/elsewhere.rs`, and `a_rule_is_not_safe_when_lines_are_gone_or_the_log_cannot_be_read`. The random test now also asserts that no ordinary rotation is reported as a loss.

**The cost.** Two more libraries. A log that is deleted while `tail` is down makes the site's rules UNCERTAIN for a lease, even if it had no new line. A distant `olddir` that `tail` has never seen a rename into needs `--olddir`.

**What was weighed.** Taking every name of those shapes would send `access.2.log`, which may be another log. Reporting `lost_input` would have delayed pages for a whole window; these lines were never acknowledged, so they are a refused gap, like late ones.
