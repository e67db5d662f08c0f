# What on-call is told

A tester used the product as on-call would, in a browser and behind a real Alertmanager, and found twelve faults. Most were wording, or a fact that the API had and the page did not show. These four took a decision.

## Blame

**The problem.** With 21 slow requests spread 4, 5, 4 and 8 over four equal sites, a p99's page said "at tokyo". Burn rates and z-scores did the same. A stored change had only each site's value, so the pager inverted the formula to recover a count of failures, which works for one test over one window and for nothing else.

**The fix carries the missing fact:** a named site's sums are stored with the change. The three searches that inverted formulas are gone.

- A quantile is compared by its share of records beyond the limit, with the G-test that shares already had.
- For any other formula, each of a site's sums is moved toward the fleet's average by as much as chance explains, and scaled to the fleet's size. The site must still be worse than the rest by a quarter.
- Chance is known for counts, and for a number whose squares the rule adds up over another window. For a plain mean it is not, and a site with over 30 records is still compared by its value alone.

Four equal sites with 150 recent requests each, in 200 draws (`a_quantile_a_burn_rate_and_a_z_score_…` in `wording.rs`):

| Rule | Blamed though all are alike | Blamed when it fails alone |
|---|---|---|
| p99 | 1 | 200 |
| Burn rate over two windows, of failures or of successes | 0 | 200 |
| z-score against the hour before | 2 | 200 |
| z-score against the last hour | 0 | 200 |

**Wrong guesses.** The first z-score took the baseline's variance plus the square of the rest's shift, and blamed 27 of 200: a failure is a few very slow requests, which scatter far more than that. Now a site may differ from the rest by as much as those have moved.
Sums stored in each site's own message took a storm from under 132 to 140 bytes a group, which a test refused. One list for all of a change's sites fits.

## Storms in PagerDuty and Slack

**The problem.** Alertmanager makes one PagerDuty incident of each group of alerts, by labels. Grouped by rule, an acknowledged customer hid the next. Grouped by customer, one failing site is 400 incidents.

| Option | Why not |
|---|---|
| A summary alert that inhibits its rule's pages | Alertmanager mutes an inhibited alert's resolution too, so the first few incidents would never close. Not built |
| The blamed site as a label | Two lone customers at one site would share an incident, and a storm with no site would be one for each customer. Not built |
| The pager labels a page by the open pages before it | Built, and it passed against a real Alertmanager. The pager's random fault test then failed on 7 of 300 seeds: a replica that starts afresh lacks some earlier changes, gives an unsaved page another label, and pages again. 8ac83ba0 has it |
| **The leader decides as it numbers the incident, and stores that with it** | Chosen. The pager only renders it |

The fifth incident of a rule within a minute begins a storm, if the other four are still open. Counting open incidents without the minute was rejected: among a million customers five are always failing, and the sixth would page nobody.
A customer that fails amid a storm for another reason looks like part of it, unless its sites were compared and the storm's site did not move its value. It then joins. That is the bias, and the guide states it.

**A wrong guess: that those five could vote on the site.** That passed a test whose customers had 30 failures each. Then 500 customers of uneven size ran at eight sites, one of which failed 80% of its requests, and in two runs of two the storm had no site.
The first to cross are the smallest, with three to six failures, and each alone says "everywhere". So the five are added up, and a site that moved at least three is judged on their sum. In 200 draws of such customers, that names the site 197 times, and never one by chance.

The same traffic, once each, through Alertmanager 0.25 on the shipped routes and timings. The tester had 80 Slack messages for 427 alerts in 54 s.

| For 55 s | Incidents | In PagerDuty | Slack messages meanwhile | The storm names |
|---|---|---|---|---|
| One site fails | 597 | 5 | 8, and 11 once all had resolved | that site |
| The same, with another seed | 560 | 5 | 6 | that site |
| All sites fail alike | 579 | 5 | 5 | no site |

PagerDuty keeps an incident's first title, so a storm's title has its site and its start, and no count. Slack wants `&`, `<` and `>` escaped, and Alertmanager turns an empty `mrkdwn_in` into its default, so the routes list a field that they do not use.

## The sites to check

The report expected `waiting_for` to be the answer. It is empty while other sites still fail, and a held incident also lists healthy sites that had the customer's records and left during it: all seven of seven, in the new test.
So the dashboard names the unseen sites that were past the limit by themselves, at the incident's first cut or its last failing one, and falls back on `waiting_for`.

## Old values in a storm

A key that has been far across for minutes is proved by floors, so the leader has no new sums of it until the review cuts it, after 40 s. The list showed that value with no age for 30 s. It now has its age from 5 s on.

Asking for the rows in view does not converge: in an ebb each falls down the list once it is fresh, and a stale one takes its place. Cutting every firing key each 10 s while someone looks would let a screen on a wall put four times the review's work on the leader, in a storm.

**So the leader asks for the worst rows, as a query does.** The answer is exact, and its last row bounds every other group, so the stale ones rank after it. That is done only while a value on the screen is over 4 s older than its rule's last check,
which takes a storm of over 200 keys that are on floors. A calm fleet, a small storm and a storm that nobody looks at cost no message. All viewers share one question, and one budget that is not on-call's own. A list that is searched is left with its ages.
