# Under `resolve_on_partial`, the dashboard shows CALM while a page is open

**Open.** The page and the status are right. Only the look, and the field `unresolved` behind it, are wrong.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A rule with `resolve_on_partial` fired, and then the site that had the failures died. The page stayed open, as it should. The dashboard showed the rule as grey CALM, which promises that no page is open.

**The cause.** `is_unresolved` in `crates/coordinator/src/served_rule.rs` is always false under that option. But such a page resolves only if its partial finding turns back over the same sites, and not when a site takes the failures with it.

**Why it is not fixed.** What a replica serves from, the last change and the alert's stored state, is the same in both cases: the alert fires over all its sites, and its partial finding does not. Three ways were worked through on the code, and none was built.

- Dropping the exception would say "its page stays open" of every page that the option has resolved, which is the option's ordinary case.
- The pager tells the two apart by the sequence of changes. A replica could replay those, but its history is bounded, and lists of groups are served without it so that they hold up no commit.
- `paged_over` in the stored state follows exactly this, but only for a page that a partial finding raised. Keeping it for an alert that fires is the likely fix.
  It changes the kernel, and the meaning of a stored field that also decides when an alert fires, which is too much risk for a look.

**The test.** `a_page_that_resolve_on_partial_has_left_open_is_listed_as_open`, which is expected to fail.
