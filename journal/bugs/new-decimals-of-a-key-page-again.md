# New `decimals` on a `by` field page every firing key again

**Fixed.** New decimals now take over in the commit that [the check of edits](../check-of-edits.md) has passed. The test is `a_key_that_fails_around_an_edit_of_its_decimals_pages_once`.

## Before that

Found by the outside review of ff81bee6 as a lead, and shown by a tester of the connectors as the case `decimals` of `leads`.

**How it showed.** The key `1.5` became `1.50`. Its page resolved, and a new one opened.

**Cause.** An incident belongs to its key, and a key is its spelling. Nor need the new key have the same records: `2.2` held those that `2.25` now holds, and others.

**Fix.** The edit is refused while the rule has an open incident. The error says so, and that renaming the rule accepts the new pages.
An edit that only keeps or undoes decimals which wait for their switch is taken, and so is any edit of a store that is behind.

**Test.** `other_decimals_for_a_key_are_refused_while_its_page_is_open`.

**Cost.** A rule under which some key always fires gets other decimals only with a new name.

**What was weighed, and not built.**

| Option | Why not |
|---|---|
| Spell keys without their trailing zeros | The upgrade would page every such key again, and tables, silences and routes have the documented spelling |
| Put the switch off until no page is open | A limit in the same edit might never take effect |
| Move each incident to its new key | With more decimals, nobody knows which of ten keys is failing. The stream and the pager also take an incident's key to be fixed |

**What is left.** More decimals take over only after a window, or 10 minutes, and any wait for `for`. A page that opens meanwhile comes again at the switch.
`a_key_that_fails_while_its_new_decimals_wait_for_their_switch_pages_once` is expected to fail.
