# A harmless edit throws away a day's sums

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** Lowering `max_groups`, shortening a window or reordering a category's values left a rule with a window of a day UNCERTAIN with `short_log`
for the rest of that day, and its crossing paged nobody (`edit_drops_long_window`).

**Cause.** Old sums were used only if their keys, lookbacks and bounds were identical. A key hashes a category's whole ordered list. Everything else came from the log, which keeps minutes.

**Fix.** Keys are stored, in checkpoints and in the fingerprints of alerts, so they stay as they are. Beside its key each sum now has a meaning (`rules/src/sums/meaning.rs`), which says how
to get it from older sums. A rule without keys begins new totals over the panes of older generations (`window/sources.rs`). A keyed rule keeps its table if it would have built the same one, and otherwise
converts the old one (`window/keyed/handover.rs`). Where the old sums are not the whole answer, the site also reads its log, and takes whichever reaches back further.
[site.md](../../docs/reference/editing.md#what-an-edit-keeps) lists the cases.

**Two siblings.** An edit of a category's list also restarted the wait of every rule that reads the field, since a wait's fingerprint covered the keys. For such rules it now covers the meanings, and a stored
fingerprint of the old kind is still recognised (`a_wait_survives_an_edit_of_a_categorys_other_values_and_an_upgrade`). And a keyed rule that the log had filled only in part named all the batches of another rule's longer window
in its cuts (`a_new_keyed_rule_names_only_the_batches_that_the_log_gave_it`).

**What cannot be kept.** Nobody knows which records that were "other" had a newly listed value. A window that slides in shorter steps than the old one did starts inside an old pane, as after an edit from `1d` to `1h`.
Counting the whole pane would give a value that is not the rule's. So the pane is left out and the rule says `short_log`, with all its other sums. A site with steady traffic says so for one length of the new window.

**Tests.** `writer/tests/long_windows.rs`, which also reads a checkpoint that a site of 010f926 wrote, and `writer/tests/random`. The latter mixes every kind of edit with restarts, checkpoints and fills, on 600 keys and
windows of up to five hours. Its oracle adds up the records by itself, and knows from which tick on the site must have every sum.
It found two mistakes in the first version of this fix: a second edit before a fill narrowed the search for silent keys, and a newly listed value was taken to be empty although "other" had been turned away. Each now has a test of its own.

**Cost.** Converting a long keyed window is one pass over its panes, on the thread that builds the fill. Only a second edit before that is over makes the site wait for it. Until the fill is done the site holds that window twice. Checkpoints have more at their end, which the last release ignores.

**Review.** Converting 12 hours of 100,000 keys took 1.9 s in a test build, and its first seal 0.4 s more, while the site sealed nothing. Every site would have gone missing at once. The builder of the fill now does both,
and the edit took 10 ms (`an_old_table_is_converted_by_the_builder_of_the_fill_and_not_by_the_edit`). Windows with offsets were put through 3,000 random runs of edits, restores and fills from a short log, and no sum without a caveat was wrong
(`window/tests/short_log.rs` keeps 200). A real site of 010f926 started on this release's checkpoint and `state`, without its old log, and had every sum. After an edit that it could not have carried over itself it said `short_log`,
and this release had every sum again on the same disk.

[A window with finer steps](finer-steps-are-in-doubt.md) is still open for keyed rules. A newly listed value is not, since no design can do better within bounds: a site would have to count every text that a category's field has ever held,
and the list of values is there to spare it that. Two fleets whose "other" records differ only in those texts have the same sums and the same log, and their true values differ.
