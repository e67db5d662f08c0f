# A flood of firing keys delayed other rules' pages

**Fixed.** Its reproduction is `firing_flood_delays_other_pages`, which is the outside check's finding AK.

Found by [the outside check](../independent-check.md), as its finding AK, and then taken up by the outside review of `010f926`.

**How it showed.** Waves of 25,000 made-up hosts fired one rule, with three coordinators, etcd and the receiver on four cores. Other rules were decided within 1.6 s, but their pages took up to 13 s.

**The cause.** There were two, found by timing each part of the pager.

- All its loops share one task, and a page needs about ten turns of that to leave. In a flood, one turn took up to 1.5 s to make pages of a wave, 1.3 s to give up the outdated ones, and 0.3 s to rank the storm.
  Another rule's change waited behind them all, and in time the pager fell so far behind that it met a gap in the history.
- The leader has no read lease while a wave is decided and stored. No page left without one, and after 2 s the pager started afresh, which meant loading all the flood's pages from the store.

**The fix.** No turn grows with the flood. A rule with over 2,000 changes gets a [queue](../../crates/notify/src/paging/intake.rs), which is worked off in slices while other rules' changes go past it. Outdated pages are given up in slices too,
and storms are ranked on another thread. The pager keeps its state for as long as the coordinator leads the term, and sends once the store has confirmed that. Another rule's page now leaves within about 0.2 s of being stored.

**The test.** `another_rules_page_does_not_wait_for_a_flood_to_be_taken_in`, `a_floods_outdated_pages_are_given_up_a_slice_at_a_time` and `pages_go_on_while_a_flood_keeps_the_read_lease_lapsed`. The randomised test of the pager now also runs
in small slices. `python3 checks/flood_failovers.py NEW_FOLDER --keep-leader` is the whole case.

**What it cost.** A checkpoint has a new field, for the rules that are ahead of a flood. An earlier release ignores it, and if it takes over in the middle of a flood it repeats those rules' last pages.
A leader that is stuck without a lease sends the watchdog for 10 s more. In a flood, the words about the storm in a webhook's page can be a moment old.

**What is left.** Changes are stored in order, so another rule's is stored only after the wave before it. That is most of the 2 s that the slowest pages still take.

**Review.** With leaders killed and paused in mid-flood, no epoch went back and no page was out of order, but [pages were late](pages-are-late-in-a-flood.md), which is fixed. Paging without a lease [let a paused leader page](paused-leader-with-slow-reads-pages.md) if its reads were slow, which is fixed.
