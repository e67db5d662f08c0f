# An OTLP backlog counted as new if its records had only an observed time

**Fixed**, and so is a body with `NaN`, which was found with it.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** With `max_age = "30s"`, 5,000 good requests from an hour before reached a site during an incident, and the rule went from FIRING at 1.0 to SAFE at 0.02. They had `observedTimeUnixNano` and no `timeUnixNano`.

**The cause.** Only `timeUnixNano` was read, and a record with no time is taken. OTLP says to use the observed time where the other is missing.
Two smaller mistakes lay beside it. A `null` for the time field in the body erased the record's own timestamp. And a body of JSON that began with a space was taken for plain text, and so had no fields.

**The fix.** A record that has no time once its body and attributes have been read gets its own timestamp, or else the observed one. Space before a body's `{` is skipped.

**The tests.** `an_otlp_record_with_no_other_time_is_as_old_as_when_it_was_observed` and `an_otlp_body_of_json_may_begin_with_a_space`, which fail without the fix. No real collector was run.

**What it cost.** Where ages are checked, a record with no time is walked twice more. That was not measured. A collector's clock must now be right to within `max_age`, as a server's must.

## A body with `NaN` was accepted without its fields

**How it showed.** In `checks/odd_input.py NEW_FOLDER otlp-nan`, 100 errors were accepted and their rule was SAFE. The same lines of NDJSON are rejected, which opens a ticket.

**The cause.** Any body that was not valid JSON was a line of text, since a log message may begin with a brace. That also hid a bad escape, and a line that was cut short.

**The fix.** A record is rejected if its body begins with `{` and a quote, is not valid JSON, and has the keys of a declared field that the record lacks, with a value that is not `null`, `NaN`, infinite, empty or a text that ends in a dash.
At first any text in quotes would do. A tester of that fix showed that `"level":"error"` then passed for the field `error`, and errors that had counted were rejected. Two more testers showed the same for nginx's `"-"` and `"-, -"`.
Rejecting every such body would lose records that count rightly today, because a collector or a logger has put their fields into the attributes too.

**What it cost.** If the attributes have some of the fields that a broken body names and lack another, the record is now rejected, where it used to count for the rules over the former. A key of that name at another depth counts as naming it.
A body that is cut short before it names any field is still taken, as a record without them.

**The tests.** `an_otlp_body_of_broken_json_is_rejected_and_not_taken_without_its_fields` fails without the fix.
`an_otlp_record_counts_if_its_body_is_text_or_its_attributes_have_what_its_broken_json_names` has the records that must go on counting.
