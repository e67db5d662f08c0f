# A harmless edit throws away a day's sums

**Fixed.**

**How it showed.** Lowering `max_groups`, shortening a window or reordering a category's values left a rule with a window of a day UNCERTAIN with `short_log`
for the rest of that day, and its crossing paged nobody (`edit_drops_long_window`).

**Cause.** Old sums were used only if their keys, lookbacks and bounds were identical. A key hashes a category's whole ordered list. Everything else came from the log, which keeps minutes.

**Fix.** Keys are stored, in checkpoints and in the fingerprints of alerts, so they stay as they are. Beside its key each sum now has a meaning (`rules/src/sums/meaning.rs`), which says how
to get it from older sums. A rule without keys begins new totals over the panes of older generations (`window/sources.rs`). A keyed rule keeps its table if it would have built the same one, and otherwise
converts the old one (`window/keyed/handover.rs`). Where the old sums are not the whole answer, the site also reads its log, and takes whichever reaches back further.
[site.md](../docs/reference/site.md#what-an-edit-keeps) lists the cases.

**Two siblings.** An edit of a category's list also restarted the wait of every rule that reads the field, since a wait's fingerprint covered the keys. For such rules it now covers the meanings, and a stored
fingerprint of the old kind is still recognised (`a_wait_survives_an_edit_of_a_categorys_other_values_and_an_upgrade`). And a keyed rule that the log had filled only in part named all the batches of another rule's longer window
in its cuts (`a_new_keyed_rule_names_only_the_batches_that_the_log_gave_it`).

**What cannot be kept.** Nobody knows which records that were "other" had a newly listed value. A window that slides in shorter steps than the old one did starts inside an old pane, as after an edit from `1d` to `1h`.
Counting the whole pane would give a value that is not the rule's. So the pane is left out and the rule says `short_log`, with all its other sums. A site with steady traffic says so for one length of the new window.

**Tests.** `writer/tests/long_windows.rs`, which also reads a checkpoint that a site of 010f926 wrote, and `writer/tests/random`. The latter mixes every kind of edit with restarts, checkpoints and fills, on 600 keys and
windows of up to five hours. Its oracle adds up the records by itself, and knows from which tick on the site must have every sum.
It found two mistakes in the first version of this fix: a second edit before a fill narrowed the search for silent keys, and a newly listed value was taken to be empty although "other" had been turned away. Each now has a test of its own.

**Cost.** Converting a long keyed window is one pass over its panes, during which the site seals nothing. That was not measured. Until the fill is done the site holds that window twice. Checkpoints have more at their end, which the last release ignores.
