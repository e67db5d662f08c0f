# Two unclosed quotes swallowed the rows between them

**Fixed.**

**Found by** the outside review of ff81bee6 ("Two unclosed quotes swallow the rows between them").

**How it showed.** The rows became part of one cell, so a key over its own limit was SAFE. Text after a closing quote joined its cell.

**Cause.** The `csv` crate reads on past a quote that is out of place, and the check around it only counted quotes.

**Fix.** A small strict reader splits the file, and refuses text after a closing quote. One stray quote can still close another in a valid file, so a record is refused too if several of its lines have as many cells as the header. A file whose header is in quotes is from a program, and is exempt.

**Test.** `what_could_be_read_in_two_ways_is_refused_before_any_rule_reads_it`.

**Cost.** A real cell of several lines that each look like a row needs the header in quotes.

**Considered.** The same review had three leads. A row that no key can match, being no value of a category or longer than `max_key_bytes`, is now refused (`a_row_that_no_key_can_match_is_refused`). 30,000 rows with one key are now refused for that, and not as too large. One team's rule still blocks an edit of another's table that would take away its column: allowing that would put every key of that rule at the default without a word. The error names the rule. But a running rule that no longer suits its table now blocks no edit of other rules.
