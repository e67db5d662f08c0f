# `tail` skipped a file behind a link that had moved on twice

**Partly fixed.** Found by a tester of the connectors, with the script `tail-skips-a-file-behind-a-link`.

**How it showed.** The log was a link to `access.HOUR.log` or `HOUR/access.log`, as cronolog keeps it. During a stop it moved twice. The hour between had all the failures, was never sent, and the rule was SAFE.

**Cause.** `tail` looked only for the link's last target, its present one, and their rotations.

**Fix.** If those two paths differ only in their digits, each path of that shape which lies between them is taken for a rotation. As any other, it is sent only if it was made during the stop, and copies no file that is known.

**Test.** `a_link_that_moves_on_by_several_dated_files_during_a_stop_loses_nothing`.

**Cost.** If a link goes from `app-1.log` to `app-3.log` during a stop, an `app-2.log` that was made meanwhile is sent.

**What is left.** Other names do not show which files the link has led to. Reporting a loss at every move during a stop would mostly be false.
`a_link_that_moves_on_by_several_undated_files_during_a_stop_is_a_loss` is expected to fail.
