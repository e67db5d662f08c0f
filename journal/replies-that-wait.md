# Two messages for a slow round

**The problem.** With many keys every round asks every site about some key. An update, an order and a reply in each 9 s make 0.333 messages, so the cold start took `for = "1m"` to 0.344–0.350, against a target of 0.34.
[The performance page](../docs/performance.md#many-keys) has the results now.

Unless it says otherwise, a figure here is from a build with counters, which is not in the tree, on seed 1. It replays a sample of the keys, narrows the buckets and scales the policy's bounds to match.
Some runs used a second generator, with log-normal sites and other homes for the keys.

## Options

| Option | Result |
|---|---|
| A site that lacks the keys stays silent | Not built. Its silence looks like a lost order, and with 400 keys in an order every site has one |
| The smallest sites send no update, and are pulled by the order | Not built. Their news opens another key in most rounds, and that costs every site two more messages |
| Rounds of 9.5 s | Not built. It halves the time in which a late heartbeat can be probed |
| Keys are asked for before they open | Not built for calm keys. A small key opens from nowhere within 9 s, and the rounds with none must be many |
| **The reply goes with the next heartbeat** | Kept |

That last option was [once a bug](bugs/restart-puts-off-a-slow-alert.md): a site that restarts loses the sums, the wait starts a round late, and the key fires after 9 + 9 + 63 = 81 s.
The leader now knows when that may have happened, and cuts such waits as they end, after 78.5 s. A new leader knows from when the sites' processes began.

## What each part gains alone

Messages in a round, with a million keys. The 267 sites of the earlier steps still take three.

| | Messages |
|---|--:|
| Before | 3.00 |
| Replies wait, and the revised round also refreshes values | 4.2 |
| … and leaves that to the next round | 2.34 |

A firing key that opens cannot wait. With those foreseen, five opened in 55 rounds of a sample of one in 32, each at a few sites. With three times the room at a release it was three, for the same bytes, and twice was kept.
The gain of foreseeing them was not measured alone.

| Other changes | Without | With |
|---|--:|--:|
| Sums are predicted from the floors that they replace: bits for a key that fired on floors | 12.1 | 7.9 |
| … for one that had a debt | 17.0 | 14.6 |
| … the streams' bytes, 100,000 keys within 3 s, over 200 s | 255 | 247 |
| … those of `error-count`, over 180 s | 517 | 510 |
| A total skips the steps for a few large sites: steps in a round | 6 | 2 |

Two changes were not measured alone. The first step of a 3 s round now carries the keys that are to be refreshed, which spares its sites a second order.
And a site that has 256 releases due gets an order for them, although the largest sites settle every round.

## Where the bytes go

A million keys with `for = "1m"`, one in 128, over ten minutes, before these changes. Ids and the messages' own bytes are left out.

| | Bytes a second | Bits each | The least for such a set |
|---|--:|--:|--:|
| Naming 37,000 keys to a site in the first 100 s | 98 | 12.9 | 12.3 |
| Naming 250 more in each round | 52 | 18.4 | |
| Directives for keys that have had one | 17 | 7.4 | |
| Pushed rows that change, and which they are | 125 | 5.4 | |
| New debts | 50 | 18.7 | |
| Replies | 44 | | |
| Floors that change | 36 | | |

So the largest list is within 5% of its entropy, and most bytes are what a cut needs: every site must hear of every key that crosses, and push it through its `for`.
A sample of one in seven multiplies the 128 refreshed values of a round by seven, and adds 2.8 bits to each new bucket. It gave 0.128 of push before these changes, and gives 0.127.
So the 0.114 with all keys is a better measurement, and hardly a gain. Much the same goes for the totals, whose sample is now a third and was a sixteenth.

| Tried | Result |
|---|---|
| Buckets of 25 bits | 3% fewer bytes. Not kept: twice as many keys share a bucket, and those can never be released |
| Keeping small cells of a firing key pushed | On paper 4% with 100,000 keys within 3 s. Not built: the leader would review every firing key in each round |
| A whole share for each site under a total | Not built. [It opens 2.5 times as many keys](kinds-of-rules.md#totals-in-the-model) in the first round, which is where a total hurts most |

## What is still missed

- **With the 3 s deadline, three messages a beat are 2.0**, and the cold start comes on top. No reply can wait, and at a million keys some key crosses at every beat.
- **All of a million keys with `for` take 0.361 messages over five minutes.** Another seed took 45 messages in its first 100 s, so the start is up to 20 and a later round about 2.8, where samples have 2.34.
  That was not traced. Likely causes are firing keys that open unforeseen, and names that are asked for only as a pushed key crosses. Before these changes it would have been about 0.39, which was not measured.
- **Totals under 1% loss, with sites coming and going, take 0.37 to 0.39 messages.**
- **Totals.** Two thirds of the bytes of `error-count` go in the first 100 s, on naming the eighth of the keys that fire to every site, and pushing them through their `for`.

## A hover of a plain rule

A report took 46.3 bytes for 30 sums and 6 for the rest. [A sum is now predicted](../crates/protocol/src/wire/trend.rs), with two fits of one weight each. These are bytes for the sums of a report, replayed from eight sites' links.

| | Entropy | Correlation |
|---|--:|--:|
| The last sum | 46.3 | 20.5 |
| … with its own trend, and the surprise in the sum before | 41.3 | 18.2 |
| … and the growth of all before it | 40.8 | 18.0 |
| … in a Rice code | 40.4 | 17.9 |

At 800 sites, `hover-entropy` with seed 6 then took 118.6 bytes against push's 111.5. With seed 73519 at `905e2b19` it took 117.5 against 110.1.

Those include two bytes that a report saves by one bit for its unchanged parts. Calm rules, whose sums travel seldom, lose a little: `many-calm` went from 40.9 to 41.7 bytes at eight sites.
