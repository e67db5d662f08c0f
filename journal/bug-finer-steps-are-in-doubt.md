# A window that is shortened to finer steps is UNCERTAIN for its new length

**Open.**

**How it showed.** It is what is left of [an edit that throws away a day's sums](bug-edit-drops-long-window.md). After an edit from `1d` to `1h`, a site with steady traffic says `short_log` for up to an hour. The rule has all its
other sums, but is never SAFE in that time. An edit from `1d` to `12h` or `6h` keeps the step, and has no such doubt.

**Cause.** A day slides in steps of a minute, and an hour in steps of 10 s. The new window's start comes to lie inside an old step, whose records the site has added up and no longer has in its log.

**What was considered.** Counting that whole step would make records leave up to a minute late, where [the reference](../docs/reference/rules.md#windows) promises 10 s. Keeping finer steps for the newer part of
every long window would fix it, and costs memory for every key of every such rule, edited or not.

**What is left to try.** The old step bounds what is missing. A site could report that bound, and the rule would then be in doubt only when the missing part could decide it. That needs new bytes on the wire.

**Test.** `a_window_that_is_shortened_to_finer_steps_is_never_in_doubt` is expected to fail.
