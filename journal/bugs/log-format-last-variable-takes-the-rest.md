# A log format's last variable took in the rest of the line

**A stated bias.** An unquoted last text is the rest of the line: `a_further_word_is_part_of_an_unquoted_last_header_and_not_of_a_quoted_one`. [The connectors](../connectors.md) has the design. What follows is from before that.

Under `$status $http_x_cache`, nginx writes `200 Miss oslo` both for the header `Miss oslo` and for `Miss` with a further field that the format does not name.
The two need different readings, so [the format decides](../one-reading-of-a-line.md): its last text is the rest of the line. The case that was found is no longer silent. Where that rest ends as a further field
usually does, in a number, a dash or a quoted text, the line is rejected and `tail` says where the quotes go.
`a_last_header_is_the_rest_of_the_line_unless_that_ends_as_a_further_field_would` tests both sides. What follows is the earlier fix, whose code is gone.

`a_further_word_does_not_join_an_unquoted_last_header` shows what is left, and is expected to fail.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** nginx's log had gained a field at its end, and `--log-format '$msec $status $upstream_cache_status'` had not. Every request was a `MISS`, but the field was `MISS 0.120`,
which counted as `other`. The rule on misses was SAFE at 0, with no warning.

**The cause.** A variable with no text after it ran to the end of the line. That is right for a header, which may hold spaces, and was done for every variable.

**The fix.** There is a list of nginx's variables that are a number or a single word. As the last variable, one of those ends at a space, a tab, `,`, `;` or `|`, other than those of a list of upstreams or of `$time_local`.
A line that fitted its format still does.

**The test.** `a_last_variable_that_is_one_word_does_not_take_in_the_rest_of_the_line`, which fails without the fix.

**What it cost.** The list has to be kept by hand. Any other last variable still runs to the end of the line, since nothing shows whether a space is its own. The guide says to quote it.

**What is left.** After any other last variable, a further field becomes part of its value. That is a [known issue](../../README.md#known-issues), and `checks/odd_input.py NEW_FOLDER last-variable` shows it: 100 misses leave their rule SAFE.
`a_last_variable_that_is_a_header_does_not_take_in_the_rest_of_the_line` shows it too, and is expected to fail.

**Why the line cannot decide it.** Under `$status $http_x_cache`, nginx writes `200 MISS 0.120` both for a header of `MISS` with a new field after it and for a header of `MISS 0.120`.
Real values have spaces, as `Miss from cloudfront` and every browser's name do, so cutting at one would spoil logs that are read rightly today. `tail` does not have the rules, and so cannot ask which values a category declares.
Refusing a format that ends in such a variable would stop each `tail` that has one at its upgrade.
