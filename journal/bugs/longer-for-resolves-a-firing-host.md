# An edit resolved a page on a cut from before it fired

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A host had just fired when its rule was given a long `for`, and it was SAFE for all of that time. While a script labelled sites, one incident paged and resolved several times.
The scripts were `longer_for_resolves_a_firing_host` and `edit_resolves_fresh_page`, and the plans `edit-resolves-on-an-older-cut`, `retirement-resolves-on-an-older-cut`,
`longer-for-resolves-a-firing-key` and `seed-236`.

**The cause.** A monitor begins at its last judged tick, which may be older than an alert's last cut: the alert may have changed between two beats, or the rule may now be judged only at heartbeats.
The tick of that cut was not handed on. A new leader had the same fault.

**The fix.** An alert's stored state has the tick at which it last started or stopped firing, and no monitor judges an older one. An edit also hands on the last cut of each key that has no wait.
If an alert changed between two beats, the new monitor asks for that very tick. A plain rule no longer adopts a cut from before it started.

**The test.** The stories `a_longer_for_does_not_resolve_a_key_that_has_just_fired`, `a_new_leader_does_not_go_back_to_the_beat_before_a_key_fired` and
`labels_in_a_row_do_not_resolve_a_rule_that_has_just_fired`, and the four plans. Each fails without the fix.

**What it cost.** A field in the store, which earlier releases pass over. One more query, if an edit or a takeover comes between such a change and the next judged tick.

**Review.** The fix held no tick for a key that had come to rest, so a takeover could [fire it again](takeover-pages-on-an-older-cut.md). That is fixed too.
