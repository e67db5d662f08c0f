# An OTLP backlog counted as new if its records had only an observed time

**Open** only for a body with `NaN`, which was found with it. The backlog itself is fixed.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** With `max_age = "30s"`, 5,000 good requests from an hour before reached a site during an incident, and the rule went from FIRING at 1.0 to SAFE at 0.02. They had `observedTimeUnixNano` and no `timeUnixNano`.

**The cause.** Only `timeUnixNano` was read, and a record with no time is taken. OTLP says to use the observed time where the other is missing.
Two smaller mistakes lay beside it. A `null` for the time field in the body erased the record's own timestamp. And a body of JSON that began with a space was taken for plain text, and so had no fields.

**The fix.** A record that has no time once its body and attributes have been read gets its own timestamp, or else the observed one. Space before a body's `{` is skipped.
A body that is not valid JSON, such as one with `NaN`, is still a line of text with no fields, since a log message may begin with a brace.

**The tests.** `an_otlp_record_with_no_other_time_is_as_old_as_when_it_was_observed` and `an_otlp_body_of_json_may_begin_with_a_space`, which fail without the fix. No real collector was run.

**What it cost.** Where ages are checked, a record with no time is walked twice more. That was not measured. A collector's clock must now be right to within `max_age`, as a server's must.

**What is left.** A body with `NaN` is accepted, where the same line of NDJSON is rejected. That is a [known issue](../README.md#known-issues), and `checks/odd_input.py NEW_FOLDER otlp-nan` shows it: 100 errors are accepted, and their rule is SAFE.
