# A bad first record lost every indented one after it

**Fixed.** It is rejected alone.

Found by a tester of the connectors, as `bad_first_record_rejects_all_indented_ones`.

**How it showed.** Of 100 indented records the first had a NaN. None was accepted.

**The cause.** A body counted as indented only if its first object was valid.

**The fix.** It also does if that object's end can be found, and its first line is a brace by itself.

**The test.** `the_first_of_several_indented_records_is_rejected_alone`.

**The cost.** None was seen.
