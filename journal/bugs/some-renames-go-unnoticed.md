# Some renamed fields go unnoticed

**Fixed.** The healthy field in the table's second row is [still open](dropped-field-looks-like-ended-errors.md).

Found by a person or a test that was not recorded.

**How it showed.** These were left of [a renamed field that is SAFE](renamed-field-is-safe.md). The first three tests are in `site/src/writer/tests/uncounted.rs`, and the last is a story.

| What happened | Test |
|---|---|
| A field that a third of the records had was renamed, and a `count` over it turned SAFE | `a_field_that_a_minority_of_records_had_is_missed_once_it_is_renamed` |
| A site's first records were an incident's, with a field that only errors have. Afterward the rule was UNCERTAIN until the next error | `a_field_that_only_errors_have_is_not_missed_although_the_site_began_in_an_incident` |
| A count that was only just across fell back in the second that a site took to be sure, so its page resolved | `a_count_that_was_only_just_across_is_not_back_before_its_field_is_missed` |
| Only the site with the incident renamed the field, and the page resolved | `a_page_does_not_resolve_because_one_site_of_several_renames_a_field` |

**Cause.** A site looked only at the fields that the rule file declares. In those, each row has a healthy twin: errors that end, a field that was really removed, a health check between two batches, and a site that has been drained and
still logs its health checks.

**Fix.** A rename brings a new name into the records as the old one goes, and the twins do not. Every decoder now counts the records that have a value under each undeclared name (`ingest/src/names.rs`), and the log keeps those counts.
`window/renames.rs` looks for a name that begins as a field ends and takes over its share of the records. [The reference](../../docs/reference/rules.md#required-fields) has the numbers.
The site's report says that the field is renamed, and that makes the rule blind although other sites have the field.

**A wrong guess.** The first version took a new name that had come *beside* an error's code for its successor, once the errors had been over for long enough. The two together must keep the field's old share while both come
(`errors_that_end_are_no_rename_although_new_names_come`).

**More tests.** In the same file, from `a_rename_is_known_for_one_through_restarts_until_it_is_mended` on; `every_format_gives_the_same_undeclared_names` in `ingest`; and the story
`one_sites_rename_keeps_a_rule_blind_through_a_takeover_an_edit_and_a_restart_until_it_is_mended`. The story in the table now has its site say that the field is renamed. Without that it is the drained site's, which must be SAFE.

**Cost.** Each write to the log has 4 more bytes, and 5 to 7 for each undeclared name, in a place that older releases skip. A report has one more bit for each rule that lacks records, in version 6 of the wire.

**What is left** is [what no site can tell apart](dropped-field-looks-like-ended-errors.md).

**Attacked.** With healthy records that gain a field, and with made-up names. That found [two mistakes](commoner-name-passes-for-a-rename.md). The bounds held: a write logs at most 512 names, in about the bytes that they came in,
and a site keeps under 4,608 names, and 16 candidates for each field. Values and keys of groups play no part.
