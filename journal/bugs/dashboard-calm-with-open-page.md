# Under `resolve_on_partial`, the dashboard showed CALM while a page was open

**Fixed.** Every change of an alert carries its stored incident, and [the dashboard renders that](../dashboard-of-incidents.md), so nothing is inferred.
`nothing_looks_calm_while_a_page_waits_for_its_failing_site` tests a rule and a key in a browser. What follows is the earlier fix, whose code is gone.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A rule with `resolve_on_partial` fired, and then the site that had the failures died. The page stayed open, as it should. The dashboard showed the rule as grey CALM, which promises that no page is open.

**The cause.** `is_unresolved` in `crates/coordinator/src/served_rule.rs` was always false under that option. But such a page resolves only if its partial finding turns back over the same sites, and not when a site takes the failures with it.
The last change and the alert's stored state are often the same in both cases.

**The fix.** Under the option, a page is listed as open in the two cases in which a replica can be sure of that.

- The stored state has `paged_over`, which the kernel keeps until a turn.
- No partial finding has been across since the alert was FIRING, so none can have turned. Each replica notes that as it takes in the changes, and forgets it if some are lacking.

**What it cost.** A replica holds the name of each such alert that has no key. One that has just started may leave out `unresolved` where another gives it.
A tester of the fix found the opposite mistake in one case. A finding turns back, the site returns within `keep_firing_for`, another site goes, and an edit then adds the option. That resolves the page, which is still listed as open.
The fix stays, since CALM over an open page is the commoner and the worse of the two. `a_page_that_an_edit_has_resolved_is_not_listed_as_open` is expected to fail.

**What is left.** Without `paged_over`, the look is still CALM for a key, after the partial finding has been across (as when another site was missing first), and on a replica that started after the history lost the alert's FIRING.
A replica keeps nothing of a key that is not across, since keys come from outside. And whether a finding came back over the same sites takes each cut's inputs, which a replica leaves packed.
The kernel could keep `paged_over` for every alert that fires. But that field also decides when an alert fires, which is too much risk for a look.

**The tests.** `a_page_that_resolve_on_partial_has_left_open_is_listed_as_open` fails without the fix. `a_page_that_resolve_on_partial_has_resolved_is_not_listed_as_open` and
`a_replica_that_starts_after_a_sweep_does_not_take_a_turn_that_it_lacks_for_none` guard against the opposite mistake. `a_keys_page_that_resolve_on_partial_has_left_open_is_listed_as_open` is expected to fail.
