# Keys that were last cut at many ticks held up every rule

**Found by** the outside review of `a8ed07c0`. With 100,000 customers, a finding waited behind 2.8 s of commits while the leader was 70% idle.

**How it showed.** 21,600 customers fire that began at 240 different ticks, and one of 650 sites goes missing. Each key turns UNCERTAIN with its own last cut. No rule had a status until all were stored, and a plain rule's crossing waited too.

**The cause.** A commit's room counted 64 bytes for a change, and nothing for its cut, which takes 16 bytes for each site. So all went into one commit. A record is full at 75 such cuts, and the keys were in no order, so that commit took hundreds of records.

**The fix.** Cuts count toward the room, so a commit is about one record, and any other rule's change goes into the next. A rule's waiting changes are put in the order of their cuts, so each cut is stored about once.

The review's case was run with 420 sites on two busy cores, once each. The plain rule's crossing took 3.6 s before, all of it with no status, and 0.6 s after, with 0.3 s between answers. With its 650 sites the fleet did not start on those cores.

**Test.** `keys_with_many_old_cuts_hold_up_no_other_rule_and_each_cut_is_stored_about_once`.
