# A decimal comma split a number into the next column

**Fixed.**

**Found by** the outside review of ff81bee6, with `decimal_comma_splits_into_the_next_column`.

**How it showed.** `acme,0,05,` under a header of three gave the limit 0 and the owner "05".

**Cause.** Empty cells at a row's end were dropped before the cells were counted.

**Fix.** A row with more cells than the header's line, empty or not, is refused if two of its cells would be one number with a comma between them.

**Test.** `what_could_be_read_in_two_ways_is_refused_before_any_rule_reads_it`.

**Cost.** None. A row that also leaves its last cell out, as `acme,0,05`, has the right number of cells, and nothing tells it from a limit of 0.

**Considered.** Refusing every row with a cell too many. Some programs end each row with a delimiter.
