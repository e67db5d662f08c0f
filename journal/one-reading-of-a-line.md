# A text line has one reading

**The problem.** A line was split at the first place where the text after each variable appeared. So a value that held that text shifted
every later field, with no warning. Two addresses in `X-Forwarded-For` made a failing host SAFE, a space in a path turned status 200 into 200 seconds,
and Apache's `vhost_combined` passed for `combined`. Two earlier fixes ([lists](bugs/log-format-splits-upstream-list.md),
[last variables](bugs/log-format-last-variable-takes-the-rest.md)) each added a case, and left the kind.

**How large it was.** `every_line_that_nginx_writes_is_read_exactly_or_is_rejected` has a real nginx log 200 requests in 100 random formats for each seed.
A quarter of the requests are a browser's through two proxies, and the rest have separators, quotes and numbers in every place that a client controls.
What each variable held is known from a log that has it alone. These are seeds 1000 to 1199, which had not been run before:

| Of 4,000,000 lines | Read exactly | Read wrongly | Rejected | Format refused |
|---|--:|--:|--:|--:|
| 1a9b12ab, given the directives without their comments | 3,673,980 | **307,316** | 18,704 | 0 |
| One reading | 3,486,813 | **0** | 70,587 | 442,600 |

Of the wrong lines, 46,944 were the browser's. None of the browser's lines is rejected now, nor any line of a format with quotes around every variable.

## The options

| | Why not |
|---|---|
| Split as before, and check each value's type | It rejects the line with a space in its path, which has only one reading. And it passes a first reading that happens to fit, as `/a 200 1 b 503 0.010` does |
| A regular expression for each format, as Vector and Fluent Bit have | A match is one of the readings, chosen by greed. Nothing tells that there was another |
| Refuse every format with a text outside quotes | `$msec $host $uri $status` is common, and nearly all of its lines have one reading. Even `combined` has `$remote_user` |
| **Follow all readings, and take a line that has exactly one** | Chosen |

The first three were not built. Each variable has a kind, which must allow everything that a client can put there: if it ruled out the true reading, a false one could be the only one left.
Readings that meet at the same place are merged, and a variable with over 64 possible ends counts as ambiguous, so the work is linear in the line.

**Refusing a format uses the same reader.** It is given three everyday lines, with no, one and two upstreams. If one has two readings, the format is refused with the variable to quote.
Rejecting those lines one by one would keep `tail` running, but the lines with two upstreams are the failures, and a rule would be SAFE without them.
The price is 11% of the random formats, many of which separate their fields with nginx's own `, ` or ` : `.

## Wrong guesses, all found by nginx

- I took `$host` for a word without quotes. nginx lets a client put `"` and `;` into it, and `"shop\";x"` then had two ends.
- One everyday line, with two upstreams, was not enough. `-` for no upstream fits more kinds than an address does, and `-, 0.000` for a failed connection fits more than two times do.
- A line of nothing but tabs was skipped as blank. With `escape=json` it is a request whose variables are all empty.

## Formats that people use

Then I tried 28 formats in the shape of common ones, such as that of Kubernetes' nginx ingress, and four things were too strict.

- `$http_host $upstream_addr $upstream_status` was refused, since the header could end in the first address. But nginx gives every list of a request as many items, which breaks the tie.
  That is asked only of a line with several readings, so that a log with lists from elsewhere is not rejected for it.
- Apache's `%t` under a name of one's own has a space, so `$u $t` had two readings. The tie-break never parts a time from its zone. Unlike the first, that is a convention and not a proof.
- Apache writes an empty user as `""`, by which any client could have kept its requests from counting.
- An agent such as `Android 10` at the end of a line was rejected as a further field.

## What it cannot know

- [A further word after a last header](bugs/log-format-last-variable-takes-the-rest.md) is part of that header.
- A list of upstreams is never ended at one of its own separators unless a client chooses how the next value begins. A variable of one's own that begins with `: ` would break that.
- A line is read by the format that it is given. If the server writes another whose values have the same kinds, nothing shows it.

## Other servers

Real logs of Apache 2.4, HAProxy 2.6 and Caddy 2.6 are samples in the tests. HAProxy's needed a format of its own. With names of one's own, which may hold any text,
`0/0/0/0/0 200 196 - -` has the status 200 or 196 as soon as captured headers add a word. In the named formats such a variable is one word.
Apache writes `"bytes":-` for `%b` without quotes. That stays rejected, since it is not JSON and the count shows it.
