# HAProxy's lines with long URLs are rejected

**A stated bias.** A user whose first or last word is a dash is rejected and counted: `a_user_whose_last_word_is_a_dash_is_rejected_and_counted`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors, with the script `haproxy_lines_with_long_urls_are_rejected`.

**How it showed.** A third of the requests failed on a query of 1,000 bytes, and the rule was SAFE.

**Cause.** HAProxy ends a line at 1,024 bytes, inside the request, and the two formats needed its closing quote.

**Fix.** Under those formats, a line that ends inside the request counts, with as much of the request as it has and no protocol. HAProxy escapes quotes, so it has one reading.

**Test.** `a_line_that_haproxy_cut_short_in_its_request_counts`.

**Cost.** One more scan of each such line.

The tester also saw nginx's `combined` reject the user `Acme - Prod`, and `$server_protocol` reject a request that ends in spaces.
A tester of the fixes saw that a line which is cut inside its captured headers was rejected too.

Such a line now counts, and so does such a user if `$remote_logname` is a dash. Spaces after `$request` are in none of its parts. The tests are `a_line_that_haproxy_cut_short_in_its_captured_headers_counts`,
`a_user_may_have_a_dash_in_its_name_but_a_line_with_more_fields_is_rejected` and `spaces_after_a_request_are_in_none_of_its_parts`.

A line that has no reading is read once more, with spaces allowed after `$server_protocol`. Allowing them at once would give `"$uri $server_protocol"` a second reading, and reject lines that count today.
The test is `a_protocol_that_ends_in_spaces_is_read`. It costs a second scan of each rejected line, in formats that have the variable.

**What is left.** A user whose first or last word is a dash looks like a line with more fields, so the two cannot both be read rightly. `a_user_whose_last_word_is_a_dash_is_read` is expected to fail.
