# Renaming a site at fault pages again

**Fixed.** `sites rename` keeps the site, and [the check of edits](../check-of-edits.md) refuses the new name as another one.
The test is `a_site_at_fault_cannot_be_added_under_a_new_name_and_keeps_its_page_when_it_is_renamed`.

## Before that

Found by the outside review of ff81bee6 as a lead, and shown on real processes in three orders.

| After the site has restarted under its new name | On-call is told |
|---|---|
| `sites retire`, and then `sites add` | firing, resolved, firing |
| `sites add`, and then `sites retire` | firing, firing, and the first resolves |
| One call that adds and retires | firing |

**Cause.** The fleet has no renaming. The old name holds the incident, and the new one is another site, whose failure gets a page of its own.

**What was weighed.** The leader could take a new member with a missing member's log id for the same site. But a copy of a directory has that id too, and if the original is only cut off, two failures would pass for one.
So nothing was built, and the runbook gives the one call.

**Test.** `a_site_at_fault_that_is_added_under_a_new_name_pages_nobody` is expected to fail.
