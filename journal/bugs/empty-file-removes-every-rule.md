# An empty file removed every rule

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** The runbook's command for a backup left an empty `rules.toml` in place of the last good one, if the first coordinator was down. `rules apply` took such a file, and so did a `PUT /v1/config` whose body was forgotten.
Every page then resolved, and the sites dropped their sums and stopped logging every field.

**The cause.** A file with no rules and no fields is valid.

**The fix.** The leader refuses one that has nothing but white space. A file with a comment still removes everything. The runbook's commands replace a backup only once the new one has come.

**The test.** `a_dry_run_or_a_bad_file_changes_nothing_and_a_good_one_is_versioned`.

**What it cost.** Nothing.
