# A log format with commas cut nginx's list of upstreams in two

**Open** for a format that has nginx's own separator after the list. It is fixed for the others.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** With `--log-format '$msec,$upstream_response_time,$status,$uri'`, half of the requests got 502 after nginx had tried two upstreams. The error rate was SAFE at 0.

**The cause.** nginx writes such times as `0.003, 0.120`. The list's separators were told from the variable's end only if that end was a single space. So the list was cut at its own comma, and `$status` got ` 0.120`.

**The fix.** Whatever text ends the variable, it is not the end where it begins inside `, ` or ` : `. That also mends formats with `:`, `: ` or ` - ` between the variables.

**The test.** `a_list_of_upstreams_is_not_cut_where_its_own_separator_looks_like_its_end`, which fails without the fix.

**What it cost.** If a bare comma follows an `$upstream_…` variable and the next value begins with a space, that value is now taken for part of the list. nginx strips such spaces from headers.

**What is left.** If the variable's end begins with a whole separator, a line can have two readings. Under `$upstream_status, $status, $http_user_agent`, the line `502, 200, 200, x` has either one upstream or two,
since a client chooses its own name. The first separator is taken for the end, as before. Refusing such formats would stop a `tail` that works wherever nginx has one upstream, and guessing from the shapes of the values was not tried.
`a_list_of_upstreams_is_read_although_its_own_separator_follows_it` shows it, and is expected to fail.
