# Several flooded rules make a report that the coordinator must refuse

**Fixed.**

Found by reading. Who read it was not recorded.

**How it showed.** By reading, as a sibling of `firing_names_cut_every_link`. Each keyed rule could put 4 MiB into a report, and a link carries 16 MiB. Five rules
with much to say at one beat would have had the coordinator close the site's link, again at each attempt. The leader's view had the same flaw: it holds up to 1 MiB of
unwatched keys for each rule, and goes to the standbys in one message.

**Fix.**

- All keyed rules together take at most 6 MiB of a report, which also keeps its lists within the 48 MiB of memory that the reader allows. The rest is announced, and fetched
  in pieces. A leader that speaks wire version 3 or 4 cannot fetch, and is sent the rest at the next ticks.
- The unwatched keys of all rules take at most 8 MiB of a view. A rule with more than its equal part of that says only that any key may be unwatched.

**Test.** `the_rules_of_one_report_fit_into_a_message_together`, in `site/keyed/mod.rs`, which fails without the fix. `the_unwatched_keys_of_all_rules_fit_into_a_view_and_a_small_flood_keeps_its_list`, in `leader/view.rs`, tests the bound on the view.

**Cost.** One more round trip for the rules that do not fit.
