# A dropped field can look just like errors that have ended

**Open.** No fix is possible from the records. It is what is left of [renames that went unnoticed](bug-some-renames-go-unnoticed.md).

**How it shows.** In each row the two stories give the same rule file and the same records, byte for byte. One needs SAFE and the other UNCERTAIN, so any monitor is wrong in one of them.

| The records | One story | The other | The answer |
|---|---|---|---|
| A minority have `x`, and then none | Errors ended | A shipper dropped `x` | SAFE |
| From the site's start all have `x` and all count, and within an hour none has it | The site began in an incident | A shipper dropped `x` in an incident | SAFE, and the site logs a warning |
| The same, after over an hour | A very long first incident | A shipper dropped `x` | UNCERTAIN |
| `x` comes now and then; much later `y` does | Another kind of event | `x` was renamed while none came | SAFE |
| None has ever had `x` | There has been no error | The rule file misspells it | SAFE |
| `x` ends just as `y` begins, in as many records | A release ends the errors and adds a field | `x` was renamed | UNCERTAIN |
| Up to four records have `y` in place of `x` | The first errors, which have a code and no latency | `x` has just been renamed | Counted as they are, so a count within four of its limit can be back first |

**The choice.** Where the healthy story is an everyday one, the answer is SAFE, since a fleet with a rare field must not be UNCERTAIN after each incident. Where it takes a coincidence, the answer is UNCERTAIN, which hides nothing.
[The runbook](../docs/guides/runbook.md#a-rule-does-not-fire) says how to look for a field that is not there.

**What would mend it.** Only knowledge from outside the records, such as a way to declare that a field is required. That would be a new feature of the rule file.

**Test.** `a_field_that_a_minority_of_records_had_is_missed_once_it_is_dropped` is expected to fail. `errors_that_end_are_no_rename_although_new_names_come` requires the opposite of the same records.
