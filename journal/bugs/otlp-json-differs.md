# OTLP in JSON lost or changed records that protobuf did not

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** `"doubleValue": 503.0` fell into the category `other`, where protobuf gives `503`. A body with names such as `resource_logs` got 200, and none of its records counted. A rule was SAFE over nothing but errors.

**The cause.** A double was read as the text in which it was spelt. Names were known only in camel case, and unknown members are stepped over.

**The fix.** If a category does not list a double as it is spelt, it is read as a binary float, as in protobuf. Names in snake case are read too, as protobuf's own JSON allows.

**What was tried first.** Every double was read as a float. A tester of that fix showed that `1.0` then no longer matched the category `1.0`, so a rule that had worked was silently SAFE.
For the same reason a string field still gets the spelling, as it does from NDJSON.

**What it cost.** The time that the names take was not measured.

**The tests.** `otlp_json_is_read_as_protobuf_would_be_however_it_spells_its_names_and_doubles` and `a_double_in_otlp_json_matches_a_category_that_is_spelt_as_it_is`.
