# During a mass change, a fresh stream began with the rule's old SAFE

**Fixed.** It came with [the rules' turns in the store](mass-change-holds-up-other-rules.md), and was never released.

Found by a reviewer who tried to break the fix for [a mass change](mass-change-holds-up-other-rules.md).

**How it showed.** 6,000 keys of one rule crossed at once, with commits made so small that storing them took 9 s. `GET /v1/rules` gave no status for the rule, as it should.
But `GET /v1/events` without `Last-Event-ID` began with its SAFE from before, as current. During the recovery it began with the old FIRING.

**The cause.** A fresh stream began with every stored status of the term, whether or not the read lease covered its rule. A mass change used to end the whole lease, and now leaves only its own rule out.
A rule's own change is stored after those of its groups.

**The fix.** [A fresh stream gets 503](../../crates/store/src/serve/mod.rs) while the last stored changes are of the groups of a rule that has a status in this term, and that the lease leaves out.
Leaving that status out of the beginning would not do, since the mass change need not end in a change of the rule itself.

**What it cost.** No fresh stream begins during a mass change, for any rule, just as before the rules took turns. Streams that are open or that resume go on, and bring the other rules' changes in time.
They bring the flooded rule's [late](mass-change-is-slow-to-store.md).

**The test.** `a_fresh_stream_does_not_begin_with_the_old_safe_of_a_rule_whose_groups_are_still_being_stored`.
