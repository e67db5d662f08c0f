# `tail` skips a file behind a link that has moved on twice

**Fixed.** It is read under `--rotated`, and is a loss without: `a_link_that_moves_on_by_several_files_during_a_stop_is_a_loss`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors, with the script `tail-skips-a-file-behind-a-link`. ff81bee6 loses the lines too, but logs a warning.

**How it shows.** The log is a link to `access.HOUR.log` or `HOUR/access.log`, as cronolog keeps it. During a stop it moves twice. The hour between has all the failures, is never sent, and the rule is SAFE.

**Cause.** `tail` looks only for the link's last target, its present one, and their rotations.

**What failed.** If those two paths differed only in their digits, each new path of that shape which sorted between them was taken for a rotation. A tester of the fixes showed with `tail-sends-a-neighbours-log` that
`10/web1.log` lies between `09/web2.log` and `10/web2.log`. So every rotation also sent a neighbour's log, which is worse, and the fix was undone. `a_link_that_moves_on_takes_no_neighbours_log_along` guards against that.

**What was weighed.** Paths do not show which of their digits are a date. Reporting a loss at every move during a stop would mostly be false.

**Test.** `a_link_that_moves_on_by_several_files_during_a_stop_is_a_loss` is expected to fail.
