# A collector that had always failed hid the failure of its whole exporter

**Fixed.** Found by a tester of the fixes, with `scrape same`.

**How it showed.** In an incident, the exporter's page became only `nginx_up 0` and a declaration. The source stayed up, the rule was SAFE, and its page resolved.

**Cause.** A failure was new only if the page told of more failures than before, and both pages told of one.

**Fix.** It is also new when the whole exporter goes down.

**Test.** `the_failure_of_a_whole_exporter_is_new_although_a_collector_had_always_failed`.
