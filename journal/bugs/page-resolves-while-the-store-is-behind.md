# A page can resolve with no cut while the store lacks an edit

**Fixed.** Found by [the outside check](../outside-check-of-the-redesigns.md).

**How it shows.** The store has lost an edit, so every rule is UNCERTAIN with `store_behind`. An incident is held for a site, and that site returns well.
The incident then ends on a change that has no finding and names no cut, and its page resolves at both receivers.

The value was truly back each time. But such a store may lack the very site that is failing, which is why no page may resolve until it is mended.

**The fix.** A lost edit hides an incident just as refused input does, so it is held, and a new failure replaces it. The test is `no_incident_ends_while_the_store_is_behind_and_the_next_still_pages`.

**To see it.** `python3 checks/promises.py --seed 8103 --duration 150 --trial disasters` fails in `a_lost_edit_is_never_taken_for_calm` and `incidents_follow_the_findings`.
