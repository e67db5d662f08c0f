# A second `tail` of one log leaves an entry that blinds the site

**Open.** Found by a tester of the fixes, with `namesakes twice long`.

**How it shows.** An operator runs another `tail` on the same host and log, with its own `--state`, and ends it. Two minutes later `NAME` is down, and the site's rules are UNCERTAIN until it is retired.

**Cause.** Since [a fix for clones](cloned-servers-are-one-source.md), the second takes the entry `NAME`, and the first moves to `NAME #2`.

**What was tried.** Nothing: there was no time. Two of one boot and one name are no clones, and could share an entry.

**Test.** `a_second_tail_that_is_run_for_a_moment_leaves_no_entry_behind` is expected to fail.
