# A log format with commas cut nginx's list of upstreams in two

**Fixed.** [A line has one reading](../one-reading-of-a-line.md), or it is rejected. A format whose everyday lines have two is refused, with the place for the quotes.
`a_format_whose_everyday_lines_have_two_readings_is_refused_until_it_has_its_quotes` and `every_line_that_nginx_writes_is_read_exactly_or_is_rejected` test it.
What follows are the two earlier fixes, whose code is gone.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** With `--log-format '$msec,$upstream_response_time,$status,$uri'`, half of the requests got 502 after nginx had tried two upstreams. The error rate was SAFE at 0.

**The cause.** nginx writes such times as `0.003, 0.120`. The list's separators were told from the variable's end only if that end was a single space. So the list was cut at its own comma, and `$status` got ` 0.120`.

**The fix.** Whatever text ends the variable, it is not the end where it begins inside `, ` or ` : `. That also mends formats with `:`, `: ` or ` - ` between the variables.

**The test.** `a_list_of_upstreams_is_not_cut_where_its_own_separator_looks_like_its_end`, which fails without the fix.

**What it cost.** If a bare comma follows an `$upstream_…` variable and the next value begins with a space, that value is now taken for part of the list. nginx strips such spaces from headers.

## A list that is followed by its own separator

**How it showed.** Under `$upstream_response_time, $status, $uri`, the line `0.003, 0.120, 502, /` had the status `0.120`. The first separator was always taken for the list's end.

**The fix.** nginx writes one item for each upstream into every list of a request. So such a line is read as that of one upstream, then of two, and so on up to 32. The first reading is taken in which
each status has three digits, each time has a decimal point, each length is a whole number, and no address is a number. If there is none, the line is read as before.
A line whose old reading nginx can have written keeps it, so a client cannot shift the fields with text of its own after them.

**What it cost.** Under such a format each line is split at least twice, and up to 33 times if no reading fits. That was not measured. Other formats are split once, as before.

**The tests.** `a_list_of_upstreams_is_read_although_its_own_separator_follows_it`, which used to be expected to fail, and `the_numbers_after_a_list_of_upstreams_show_how_long_it_is` fail without the fix.
`a_client_cannot_make_a_list_of_upstreams_longer` has the lines that must keep their reading.

**What is left.** Under `$upstream_status, $status, $http_user_agent`, the line `502, 502, 200, x` has either two upstreams, or one and a client that calls itself `200, x`. No reader can tell, and preferring the
longer list would let any client choose its status. Refusing such formats would stop a `tail` that works wherever nginx has one upstream.
`a_list_of_upstreams_is_read_although_only_its_like_and_free_text_follow_it` shows it, and is expected to fail.
