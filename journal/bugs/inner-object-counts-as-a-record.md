# An inner object counts as a record

**Fixed.** Found by a tester of the connectors, with the script `inner_object_counts_as_a_record`.

**How it showed.** After a record of one line, an indented one was rejected line by line. An object inside it counted, and fired a mean of 1.5 at a limit of 100.

**Cause.** A body's first record decided whether all were lines.

**Fix.** A line that is only an opening brace, before an indented line, begins one record, wherever it stands.

**Test.** `an_indented_record_counts_once_among_those_of_one_line`.

**Cost.** One comparison for each line. After one such record whose end cannot be found, the rest are lines, which keeps the work linear.
