# One site holds every rule at 503, and is never named

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** `liar_never_missing`: a site announced a large update for each of two keyed rules, sent a byte of them now and then, and kept its sums to
itself. Every rule was answered with 503 for as long as it liked, and a customer that failed elsewhere was not paged.

**Cause.** The leader called its line full whenever any one stream had no bytes on their way. One site's first stream could take the room of its second. While the
line is full no site is late, and the 10 s that a large update may take do not run.

**Fix.**

- The line is full only if some *site* gets no room at all.
- One site takes at most half of the window from the others, so it cannot make the line full by itself.
- A site's 10 s run whenever the line has room for that site, even while it has none for others.

**Tests.** `a_site_that_announces_large_updates_and_never_sends_them_is_missing_after_ten_seconds` in the stories, which fails without the fix, and
`one_site_cannot_fill_the_line_however_many_rules_it_announces_parts_for` in `transfers.rs`.

**Cost.** While one site holds more than half of the window, the bytes on their way can be one and a half windows.

**Review.** The site was left to run on, and also made to restart, to dial again, and to hold back only its answers. It was missing after 10 s each time, but [came back for another 10 s](liar-returns-to-hold-the-rule-again.md), which is fixed too.
The script and its control pass. A site that delivered each update just within its 10 s was [waited for each time](slow-site-holds-a-rule-each-time.md), which is fixed as well.
