# A dropped field can look just like errors that have ended

**Fixed.** The rule file [says which records must have a field](../gaps.md), so the two stories in each row below have different files. A field with `required = false` can still be dropped
unnoticed, which is what that setting asks for. The tests are `a_required_field_is_missed_whether_it_is_renamed_dropped_unreadable_or_never_came` and `a_rare_field_is_missed_only_in_the_records_that_are_declared_to_have_it`.

What follows was written while it was open.

Found by a person or a test that was not recorded.

**How it shows.** In each row the two stories give the same rule file and the same records, byte for byte. One needs SAFE and the other UNCERTAIN, so any monitor is wrong in one of them.

| The records | One story | The other | The answer |
|---|---|---|---|
| A minority have `x`, and then none | Errors ended | A shipper dropped `x` | SAFE |
| From the site's start most have `x`, and then none | The site began in an incident | A shipper dropped `x` | UNCERTAIN |
| `x` comes now and then; much later `y` does | Another kind of event | `x` was renamed while none came | SAFE |
| None has ever had `x` | There has been no error | The rule file misspells it | SAFE |
| `x` ends just as `y` begins, in as many records | A release ends the errors and adds a field, or a visitor who can choose names sends one | `x` was renamed | UNCERTAIN |
| Up to four records have `y` in place of `x` | The first errors, which have a code and no latency | `x` has just been renamed | Counted as they are, so a count within four of its limit can be back first |

**The choice.** Where the healthy story is an everyday one, the answer is SAFE, since a fleet with a rare field must not be UNCERTAIN after each incident. Where it takes a coincidence, the answer is UNCERTAIN, which hides nothing.
[The runbook](../../docs/guides/runbook.md#a-rule-does-not-fire) says how to look for a field that is not there.

**What was tried for the second row.** For a while a field counted as dropped only if the rules had counted under half of the records that had it, or it had been there for an hour. That ended the needless doubt, and made a rule SAFE
whose field was really dropped in that hour: any `sum` with no `where` counts every record. A false SAFE is worse, so it was taken out again (`a_field_that_most_records_had_is_missed_once_it_is_dropped_however_young_the_site_is`).
Nothing else tells the two apart. The alert is firing in both, and the other fields can be the same in both. Another site that has the field already keeps the rule from being blind.

**Names that visitors choose.** That is possible only where the log has them at its top level or beside a declared field, as request headers can be. To imitate a rename, a visitor must match the share of a field that has just stopped at that site
(`a_name_that_a_visitor_sends_as_often_as_errors_came_is_no_rename`, expected to fail). That stops no alert from firing. A visitor who keeps sending over 16 new names between two of the renamed records, or 512 in one tick,
makes a rename look like a drop, since a site follows no more than those.

**What would mend it.** Only knowledge from outside the records, such as a way to declare that a field is required. That would be a new feature of the rule file.

**Test.** `a_field_that_a_minority_of_records_had_is_missed_once_it_is_dropped` is expected to fail. `errors_that_end_are_no_rename_although_new_names_come` requires the opposite of the same records.
For the second row, `a_field_that_only_errors_have_is_not_missed_although_the_site_began_in_an_incident` is expected to fail.
