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
| z-score against the hour before | 3 | 200 |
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

With 1,000 customers that had failed at eight sites for over a minute, on real processes, once:

| | The oldest value on the screen | Messages for each site and second |
|---|--:|--:|
| Nobody looks | 39 s, had there been a screen | 1.2 to 1.3 |
| One browser on the rule's page | 5 s | 1.4 to 1.6 |
| The same, as the storm ebbs from 0.83 to 0.13 | 5 s | 1.6 to 1.8 |

**It does ask every site of the rule**, also one that has none of those customers, since the leader cannot know that without asking. It was not run at 800 sites, where the budget allows 1,000 answers a second.

## A second tester

Someone who had not written the dashboard tried each item in Chromium, behind Alertmanager 0.25, with the opposite input too.

| Item | Tried | Found |
|---|---|---|
| 1 | 110 sites, five dead bystanders, seven that fail and two of those dead | The customer's page named the two. **While the others still failed, the first screen and the rule's page named the five, and "2 more".** Mended. With no failure, none is called failing |
| 2 | The worse of two sites dead, and the other healed. Then a healthy site dead instead | Right both ways, and the page and `sites maintenance` both warn |
| 3 | 16 failing sites | Right: "6 more sites moved it less" |
| 4 | See above | Mended. **A customer that had just recovered also kept its failing value for up to 12 s**, beside NOT FIRING. Its last change now supplies the value |
| 5 | 10, 19 and 20 failed records, and 10 good ones | Right |
| 6 | Silences by team and by a regular expression. Alertmanager down, and back | Right. A rule's own list of groups does not mark those that are silenced |
| 7 | A failover, an unrelated edit, and an edit of the rule's words | Right: 115, 120, 123 and 127 points |
| 8 | 15 texts in the search box, and six in the incidents' | **Enter on `acme` did nothing while `ACME Corp` also matched.** Mended. `rule=NAME` finds no incident, where the name alone does |
| 9 | Each view, for the method's words | **The cost of a trial spoke of sums and keys.** Mended |
| 10 | A quantile, a burn rate and a z-score, with all sites alike and with one that fails | None blamed an innocent site. **The z-score said "everywhere" when one site had all of the failure.** See below |
| 11 | A comparison with last week on a new fleet | UNCERTAIN. **A busy customer was said to have 0 records**, which were last week's, and the advice did not mention `offset`. Both mended |
| 12 | Two lone customers, and then one site that failed for 1,000 | Five incidents in PagerDuty, of which the storm's named the site, and five messages in Slack after 45 s |
| Queries | Twelve questions and trials, five of them with mistakes | **A trial's verdict on "this limit" stayed under an edited form.** Mended. Curly quotes get a message about arithmetic |

**The z-score.** Of 79 recent requests at one site 30 took 2 s, and all others took 10 to 16 ms. Allowing for chance handed the other sites a part of that site's slow time and none of its squares, so their own z-score was the larger.
The draws above had missed it, since their baseline is noisy. A number's sums are now all moved by the same part. That mended 10 slow requests and not 30: the site's extra records counted as chance, and took their slow time to the others. So each side is now evened by itself.

**Tests that failed by chance.** Three did on a busy machine. The causes of the first two are by reading.

| Cause | Cure |
|---|---|
| One late answer took a group's explanation off its page | It stays, since it says when it is from |
| One late answer hid a list for a moment, and the test pressed another list's button | The test names its list. The list also keeps its length through a failover |
| A test that posts once saw INPUT MISSING after 30 s | Those fleets wait an hour for input |
