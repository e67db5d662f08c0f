# Saying why, while the records stay at the sites

## The problem

In a trial every failure was a 504 from one origin on one path. All three were declared fields, and the page named none of them.
The sites' logs had the answer. [The reference](../docs/reference/queries.md#an-explanation) says what was built.

## Where the rows come from

| Option | Cost | |
|---|---|---|
| Keep sums for each combination of `explain_by` all the time | A table like a keyed rule's, at every site, for a question that is seldom asked. It answers no other split | Not built |
| The leader calls each site over HTTP, as `audit` does | Sites dial out, and many cannot be called. It needs a token at every site | Not built |
| Scan the log when asked, and carry the rows on the links | Nothing until asked. Standbys relay it | **Chosen** |

The links carry the messages as bytes, so the protocol's threads never decode a row. A site's answers count against the same allowance as its
reports, and seven answers of 32 KiB use almost half of its burst. So the leader paces rounds by that allowance, also across explanations.

## What ranks a row

A threshold algorithm needs a score that adds up over sites.

| Score | |
|---|---|
| The row's own value | One failed request comes before an outage |
| How far the value moves without the row | It does not add up. If every origin fails alike, it ranks noise |
| The row's sums, weighed so that all rows add up to the distance from the limit | **Chosen.** It is exact for means, ratios and quantiles, and of first order for the rest |

The first version showed each score as a share of that distance. In the first screenshot the culprit had "135%", since healthy rows are negative.
Rows now give the value without them, which needs no explaining.

## Finding the top

Sending whole tables would be a million rows from each of 800 sites. Cao and Wang's TPUT assumes that scores are not negative. Here a healthy row's is,
and that helps: once a site has sent its failing rows, its bound on the rest is below zero, and the healthy million never travel.

TPUT asks for everything above its threshold in its second round. We complete the likely rows first, which raises the threshold and often ends the search:
a million paths of which 20 fail take 520 bytes a site. With errors spread evenly the search goes deep, and takes 1,470 bytes in five rounds.
That case had only 25 failing rows at each site. With thousands, the tail of the top cannot be proved, and the answer says how many rows are.

## The scan

One site with 90 million records, on three cores of a busy machine, three calls each. The two versions ran one after the other, and were not alternated.

| Split | A lookup for each row as it comes | 64 rows looked up together |
|---|--:|--:|
| One customer, by origin and status | 0.66–0.77 s | 0.68–0.82 s |
| All records, by a million paths | over 10 s, so no answer | 4.1–4.7 s |
| One customer, by a million paths | 4.3–6.4 s | 1.9–2.6 s |

Both skip the columns and dictionaries that the question does not read, and spell each combination once for each batch. Those gains were not measured alone.
We had guessed 4 to 5 s for the first version's worst case. Each row costs four dependent cache misses there.

The second version still takes about 150 ns of a core for each record with a million paths, where three overlapped misses would be some 60. It has not been profiled.
Each thread has its own table of about 70 MiB. Sharing the keys out among the threads, and 64-bit sums, are the next things to try.

## Pages

Explaining each open page every minute would add 0.033 messages for each site and second, which is nearly a third of a calm fleet's traffic, for each page.
So the interval doubles up to 15 minutes, the words carry their time, and a rule has a token bucket.
