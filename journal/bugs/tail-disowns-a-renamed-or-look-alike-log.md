# `tail` never read a log that had been renamed, or that began as its sibling did

Found by a tester.

**How it showed.** Under `*.log`, `shop.log` was renamed to `store.log`, and after the next restart none of its lines came. And `access_8080.log` was never read once it had begun with the same dozen health checks as `access.log`. The source was up in both cases.

**The cause.** A log's file that was taken for another log's stayed so for good, even when nobody followed it.

**The fix.** A renamed file takes its cursor along to its new name. A file that was taken for a copy is watched as one with a rotation's name is, and is read from its start once it has lines of its own.

**The tests** are `a_log_that_is_renamed_to_another_match_goes_on_whenever_tail_restarts` and `a_log_that_begins_as_its_sibling_does_is_read_once_it_differs`.
