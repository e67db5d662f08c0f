# A page can resolve with no cut while the store lacks an edit

**Open.** Found by [the outside check](outside-check-of-the-redesigns.md) at `a3951bd1`. No fix has been tried.

**How it shows.** The store has lost an edit, so every rule is UNCERTAIN with `store_behind`. An incident is held for a site, and that site returns well.
The incident then ends on a change that has no finding and names no cut, and its page resolves at both receivers.

The value was truly back each time. But such a store may lack the very site that is failing, which is why no page may resolve until it is mended.

**To see it.** `python3 checks/promises.py --seed 8103 --duration 150 --trial disasters` fails in `a_lost_edit_is_never_taken_for_calm` and `incidents_follow_the_findings`.
