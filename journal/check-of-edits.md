# One check for every edit

An edit can end an incident, or open the same one under another name. Each command had its own guard against that, in the API, on a copy that might be behind.
Restoring the fleet or applying rules had none, and a rule with no site kept its incidents in case that was a typo, so [a page could outlive its last site](bugs/page-outlives-its-rules-last-site.md).

Now the leader passes each edit of the rules, the tables or the fleet through one function as it commits it, against the incidents that are open then.

## A rule that loses its last site

| Option | |
|---|---|
| Keep the incidents, and remember whether the operator meant it | What there was. That word had to be stored, and voided by some later edits but not others |
| End them after a time | Late for a right edit, and wrong for a typo that nobody notices |
| **Refuse the edit unless it has `--end-incidents`, and end them in its commit** | Nothing is remembered. A typo is refused, so it resolves nothing. Retiring a site needs no flag, since it cannot be a typo of a selector |

The stored word, the list of retired holders and the held state went, with the stories of their corners. `stories/edit_checks.rs` has one table of edits in their place.

## Renaming

A site's id is its place in the fleet, so `sites rename` changes a name and nothing else. Its incident, stream and witnesses go on.

Adding the new name was how one renamed before, and it paged again. The leader cannot take it for the same site, since a copied directory has the same log.
So it is refused while that name greets with a member's log, and the refusal names both ways out.
Refusing such a site's link was also weighed. It would silence a member that was cloned from an image, which works today.

## New `decimals`

They were refused while the rule had an incident, but an accepted edit waited a window for its switch, and an incident that opened meanwhile paged again at the switch.
The old version now stops with the commit. The cost is that the rule is UNCERTAIN until its sites have read their logs again, as a new rule is.

## Defaults of a namespace's own

Namespaces had to declare a field alike, so [a new import was refused beside an old one](bugs/new-import-is-refused-beside-an-old-one.md).
A default is applied as a rule reads a field, and is not in the log, so namespaces may now differ in it. The type and the parsing must still agree.

## A new field reaches the sites after the answer

The review's `digit_field_never_pages` applies a rule over a new field, and sends records at once. In 1 of 16 runs on a busy machine, and in none of 16 at b222729a, the first batch reached its site before the edit did.
That batch lacked the field for good, so the rule was UNCERTAIN for a window. Both builds have the race, and any script that deploys a rule and then tests it would meet it.
An edit of a field is now answered once every present site runs it, or after the deadline of a cut. Other edits do not wait, since sites work those out from their logs.
