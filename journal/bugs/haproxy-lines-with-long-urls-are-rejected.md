# HAProxy's lines with long URLs are rejected

**Fixed.** Found by a tester of the connectors, with the script `haproxy_lines_with_long_urls_are_rejected`.

**How it showed.** A third of the requests failed on a query of 1,000 bytes, and the rule was SAFE.

**Cause.** HAProxy ends a line at 1,024 bytes, inside the request, and the two formats needed its closing quote.

**Fix.** Under those formats, a line that ends inside the request counts, with as much of the request as it has and no protocol. HAProxy escapes quotes, so it has one reading.

**Test.** `a_line_that_haproxy_cut_short_in_its_request_counts`.

**Cost.** One more scan of each such line.

The tester also saw nginx's `combined` reject the user `Acme - Prod`, and `$server_protocol` reject a request that ends in spaces. Those stay rejected, and are counted: each looks like a line with more fields than its format.
A tester of the fixes saw that a line which is cut inside its captured headers is still rejected too.
