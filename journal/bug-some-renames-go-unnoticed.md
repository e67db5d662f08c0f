# Some renamed fields go unnoticed, and one healthy field passes for renamed

**Open.**

**How it showed.** These are what is left of [a renamed field that is SAFE](bug-renamed-field-is-safe.md), and were found by reviewing that fix. Each has a test that is expected to fail. The first three are in `site/src/writer/tests/uncounted.rs`, and the last is a story.

| What happens | Test |
|---|---|
| A field that a third of the records had is renamed, and a `count` over it turns SAFE | `a_field_that_a_minority_of_records_had_is_missed_once_it_is_renamed` |
| A site's first records are an incident's, and nearly all have a field that only errors have. Afterward the rule is UNCERTAIN until the next error | `a_field_that_only_errors_have_is_not_missed_although_the_site_began_in_an_incident` |
| A count that was only just across falls back in the second that a site takes to be sure, so its page resolves before the rule is blind | `a_count_that_was_only_just_across_is_not_back_before_its_field_is_missed` |
| Only the site with the incident renames the field, and the page resolves | `a_page_does_not_resolve_because_one_site_of_several_renames_a_field` |

**Cause.** A site looks only at the fields that the rule file declares. In those, each row has a healthy twin: errors that end, a field that was really removed, a health check between two batches, and a site that has been drained and
still logs its health checks. Moving a threshold only swaps a wrong SAFE for a wrong UNCERTAIN.

**What was considered.** Counting a field as usual within its own kind of log would notice more renames. But errors often lack a field that other records have, and so are a kind of their own, in which the error's code is usual.
A few health checks after an incident would then make a healthy fleet UNCERTAIN. It was not built.

**What is left to try.** A rename brings a new undeclared name into the records as the old one goes, and none of the twins does. The decoder could keep a digest of those names, which the log would have to hold too.

**What no design can do.** A field that no record has ever had may be misspelt in the rule file, or may be an error's code at a fleet that has had no error. The rule and every record can be the same in both cases, and in the second
a count of 0 is right. So such a `count` or `sum` is SAFE. [The runbook](../docs/guides/runbook.md#a-rule-does-not-fire) says how to look for it.
