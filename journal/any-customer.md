# Any customer, now

Someone who tried safezone with 3,000 customers could not answer the first question of any support call: how is this customer
doing? A calm customer had no value, a firing one had no chart, and a mistyped name was as SAFE as a healthy one. The cause is the method
itself. No site mentions a calm key, so the leader does not know that it exists, nor how many there are.

## Where a value comes from

| Option | Judgement |
|---|---|
| Have the kernel cut the key, as it does an open one | Not built. A viewer's typing would enter the leader's table of keys and be pushed from then on, in the one part that decides statuses |
| Have the leader call each site's `/v1/sums` | Not built. Sites dial out and may not be reachable, and each call would need a connection and a token |
| A question and an answer on the links, which the kernel never sees | **Built**, as wire version 5. The site's side takes `&Site`, so it cannot change a floor. A story shows that every other message is the same with a lookup as without |

A site keeps its tables for the last eight judged ticks anyway, so one question asks for all of them. With a `for` of a minute, a chart
starts with 63 s of history. With the 3 s deadline it starts with only three points. Keeping more would cost each site a table of every key
for each point, to serve the one key that somebody might open.

Groups that fire or are pending do not use lookups. Asking for them every 10 s, for Prometheus, would add 0.2 messages per site per second
whenever any customer was pending, and among 10,000 one usually is. Sites push those keys already, so the leader reads them out of the kernel.

## What it costs

12 sites at 5,000 records a second, three coordinators, and `safezone-lab load customers-calm --seed 41`: 10,000 customers, with a window and
a `for` of a minute. fc11f08 ran beside 94a19e2 on the same records, with nobody looking at it. Each row is one stretch of 90 s, from the coordinators'
`safezone_link_*` counters, per site per second.

| Who looks | Messages, fc11f08 | Messages, now | Bytes, fc11f08 | Bytes, now |
|---|--:|--:|--:|--:|
| Nobody | 0.156 | 0.156 | 285.2 | 285.4 |
| The list of rules is opened, which counts the keys once | 0.124 | 0.146 | 189 | 200 |
| One calm customer's page stays open | 0.158 | 0.361 | 252 | 260 |
| A script asks for 19 new names a second | 0.133 | 0.777 | 198 | 210 |

So one open page more than doubles a calm fleet's messages, though it adds only 3% to its bytes. That is why a hidden tab does not ask, and typing in the
search box does not either. The script got 29 answers for 1,738 calls: the burst of 12, and one in 5 s. On loopback each took under 30 ms.
None of this was measured on a lossy network.

In the same run, the old dashboard showed 0.033 messages where the heartbeats alone are 0.111. It counted the leader's links, and a calm site sends its
heartbeats through the standbys. The leader now asks the standbys for their counts, and the page showed 0.133 for the last minute.

## Counting keys

The sum of the sites' counts is wrong by a factor of up to the number of sites, and the largest count is wrong when sites see different customers.
So each site sends its count and the 256 lowest hashes of its keys. That is exact below 256 keys, and has a standard error of 6% above. While one site has
most of the sample, its exact count is scaled up instead, which gave 2,995 to 3,008 for 3,003 keys. The browser test, whose sites overlap less, got 9,317 for 9,557.
HyperLogLog would be about twice as accurate in the same bytes, but is never exact, and "3 keys" should be 3.

## Wrong guesses

- **That the leader's route to a site is good enough to ask on.** The first story with a dead direct link lost that site's answer. Its heartbeats
  were arriving through the standbys as usual, so the leader had no reason to doubt its own link. A late site is now asked once more, on every route.
- **That a firing key's chart needs no lookup.** With many keys and a long `for`, the leader may first hear of a key as it fires, and the browser test once found
  a chart of one point. The first look at a short chart now asks the sites for the past.
- **That a region's chart should show the leader's estimates**, as a rule's does. In the first screenshot the estimate stood at about 0.011 between exact values of
  0.026, and the line was a saw. A group's chart now has only exact values. Prometheus still gets the estimate for a group of site labels whose last cut is old.
- **That a site with no accepted record has no input.** One whose shipper was 90 s behind had turned away 57,900 records, and the page said to check whether any were being sent.

## What is left

A group's chart is in the leader's memory, so a failover leaves only the values at its changes, and what an open page holds. The lists of groups, on the
dashboard and in `status`, still give the value at each group's last change, since any replica serves those.
