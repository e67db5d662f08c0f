# Two servers with one host name were one source

**Fixed.** Found by a tester of the connectors, with `same-name-sources tail`.

**How it showed.** Two `tail`s had the same host name and path. One died in an incident, the rule was SAFE and its page resolved. ff81bee6 waited for no `tail` at all.

**Cause.** A source was known by that name alone. So was a `scrape` with no `--name`.

**Fix.** Each request also says which shipper it is from: the boot with [the log](second-tail-leaves-a-phantom.md), or with the network's namespace. A shipper that starts takes over the stalest entry of its name, as it must after a reboot.
If the one that held it lives, it is heard again, and gets an entry of its own, such as `NAME #2`. After a restart of the site, the saved holder is only a preference.

**What was weighed.** With the boot in the name, every reboot would leave a dead source that must be retired. Trusting a saved holder would do the same if the site died just after a shipper's reboot.

**What failed.** At first a shipper that had lost its entry always opened a new one, which did not know it by its `--state`. A tester of the fixes showed with `namesakes` that a reboot beside a paused clone, or a renaming, then left an entry that nobody held, and that a restarted clone took a dead one's.
It now takes an entry that has been silent since that takeover, and each entry knows its holder.

**Tests.** `a_dead_tail_is_missed_beside_another_of_its_name`, and those in `sources/namesakes.rs`.

**Cost.** A namesake that leaves must now be retired, as any other source must.

**What that left.** Cloned `scrape`s that are given other metrics get a new name, and only one takes its old entry along. The site is UNCERTAIN until the others are retired.
`cloned_scrapers_that_get_another_metric_leave_no_entry_behind` was expected to fail.

**What cannot be known.** A namesake that starts while another is dead looks like its reboot, and takes its place. Clones of a running machine's memory share their boot, and are one source.

**The later fix.** [Sources now say what they cover](../sources.md). A name no longer depends on the metrics that are read. The test is `a_restart_with_another_metric_leaves_no_entry_behind_and_shows_when_that_metric_began`.
