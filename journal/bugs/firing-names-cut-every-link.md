# Made-up keys make every site drop its link until a restart

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** `firing_names_cut_every_link`: 27,000 made-up paths fired a rule. At the next edit the leader named them all in one order of over 16 MiB. Every site closed its link, again
and again, and no rule had a status.

**Cause.** The quota for names did not count a key that has an alert, one that came from the store and so has no owner, or the eight most urgent keys of each query.

**Fix.** Every directive counts toward one bound, which is 12 MiB for all rules. Keys within their owner's quota may fill three quarters of a rule's part of that. Keys with an alert, the
most urgent keys and old keys may each go a twelfth further, so that a flood which uses up one claim leaves room for the next. A key that finds no room is given up, and is UNCERTAIN.
[The other direction](report-outgrows-its-link.md) had the same flaw.

**Test.** `an_order_does_not_name_more_firing_keys_than_fit` in the stories. Without the fix its order has 18 MB.

**Cost.** None, short of the bound.
