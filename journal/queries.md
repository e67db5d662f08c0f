# Asking the fleet, and trying a rule

## The problem

A candidate rule paged on-call for nine customers 1.7 s after it was applied, since there was no other way to try it. Nobody could ask which customers had the most errors: [`explain`](explain.md) ranks against a limit.
Of 20 [lookups](any-customer.md) of calm customers in a row, 11 came back null. [The reference](../docs/reference/queries.md) says what was built.

## Who knows that an incident is a shadow

| Option | |
|---|---|
| The pager skips the incidents of a rule that is a shadow now | Not built. A replica reads old changes under the present rules. After the rule began to page, or was removed, it would page for shadows that had long ended |
| The pager makes the pages, and owes them to nobody | Not built. Storms, summaries and sweeps all read those pages |
| The incident says so itself | **Chosen.** The pager has one more condition. `shadow` is in the rule's fingerprint, so taking it away restates each open incident, under its old id |

An incident that has paged stays a page when its rule becomes a shadow, since an edit never resolves a page by itself.

## What a site is asked

`explain` named a running rule. A query has none, and a preview's fields may be declared nowhere. So a question is a rule in text, with its fields, and the log's translation between two sets of fields does the rest, and says what the log lacks.

The running sums could be had at the last judged tick, as a lookup had them. That misses up to 9 s of acknowledged records. So the leader names a tick that is still to come, and the site seals that rule's table once more.
Tables are exact only at every fifth tick, so a call takes 0.4 to 0.9 s before any round trip. We thought of cutting the 0.4 s for clocks that are ahead by each site's measured lag. A slow report hides a fast clock, so that could lose a record, and was not built.

A site that falls back on its log in any lane could hold eight tables of 512 MiB. It says instead that it needs its log, and the leader asks again in the one lane for that.

**What was lost:** a lookup brought a group's last eight judged ticks, so a chart began with some past. It now begins with one point.

## A top of ratios

TPUT needs a score that adds up, and a ratio has none. But "this row beats the tenth" is a rule with the tenth's value for its limit, and the product proves such rules safe all day. So the score is the margin of that rule's
[default zone](default-zones.md), which also covers quantiles, entropy and burn rates with no new mathematics. A statistic with no zone is ruled out only by its records.

The zone ignores `min_records`, and a customer whose one request at a site failed is outside it. For a mean, a row that beats `t` with `m` records has `(t − u) m` errors beyond any lower ratio `u`, and that does add up. It is a third score.

800 stand-in sites with a million customers, of which 30 fail at 5% to 60%, and the rest at 0.2%:

| Question | Rounds | Bytes a site | Found | Proved |
|---|--:|--:|--:|---|
| Most errors | 2 | 921 | 10 of 10 | yes |
| Highest ratio, of 1,000 records or more, without the third score | 5 | 3,099 | 10 of 10 | no |
| The same with it, and one round of guesses less | 4 | 2,214 | 10 of 10 | no |
| The same of 10,000 or more, with it | 2 | 1,286 | 10 of 10 | yes |
| Preview of a ratio above 0.04, of 1,000 or more, without it | 7 | 11,426 | 30 of 30 | no |
| The same of 100,000 or more, with it | 3 | 1,331 | 24 of 24 | yes |

At 800 real processes, the round less took the highest ratios from 1.68–2.02 s to 1.33–1.58 s.
The third score was not measured alone at this size. At eight sites, `single_failures_at_each_site_are_ruled_out_by_the_records_that_a_row_needs` fails without it.
With about one record for each site, a customer could hide its errors one to a site, and no short message rules that out.

## What the scan lost

A scan now always goes through the log's translation, which copies the columns that it reads. At one site with 90 million records, alternated with b222729a, nine calls of `explain` each:

| Split | b222729a | Now |
|---|--:|--:|
| One customer, by origin and status | 0.90–1.17 s | 0.96–1.24 s |
| The same by site, which the running rule now answers | 0.80–0.98 s | 0.42–0.86 s |
| All records, by a million paths | 3.5–4.4 s | 3.3–4.4 s |

A site at work is asked again twice a second, and each repeat has the query's text, so those calls take up to twice the bytes: 1.6 to 1.9 kB for the last.

## An outside test

Someone who had not read the code put 388 random queries to eight real sites at 25d5b8c0, with an oracle of their own: 14 statistics, uneven customers, absent fields, a site killed, a site paused and a failover. Every row was exact, and every top was proved and true. In earlier runs that oracle had wrongly asked that a record have the fields of both totals of a quotient.
Of 34 bad or odd queries, two had a misleading answer: a selector that matches no site, and an `offset` from before the fleet's first input, each gave a proved 0.
The first now gets 400. The second has no value and names the cause, by the test that a keyed rule goes by.

At 448344ee, 48 random shadow rules had just as many groups across in the preview, in that oracle and in their incidents. In the run whose receivers were read in full, none of twelve reached one through a takeover and a site's absence, and each incident paged once when `shadow` was taken away.
But that edit made the rule that was watched UNCERTAIN for 0.1 s, since a site was "still filling this rule's window from its log", and that was the summary of its page. Every edited rule is so until its first cut.
We could have kept the incident a shadow until that cut, but a rule that gets no cut would then never page. So a page with no finding now gives the value at which its incident began.

## Wrong guesses

- **That a limit 10⁻¹⁰⁰ beyond the bar would rule out ties at 0.** A zone allows just that much for rounding, so the lowest error ratio was never proved.
- **That 192 KiB a site would do in a small fleet.** With 14,000 keys at the largest of four sites, 85 of 100 random queries were proved. It is now 512 KiB, which is spent only if the sites' counts say that it will do.
- **That random fleets would test a bar that falls**, as it does when a site is given up. Of seven planted bugs in the bounds, that one survived 720 of them, and now has a test of its own.
- **That only real sites answer lookups.** The lab's stand-ins did too, through the code that was deleted.
