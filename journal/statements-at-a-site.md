# What a site states of a million keys

The site's half of [the ledger](ledger.md). The path before it spent 270 ms a beat at a million keys, although 13% of them had changed.
It took 1,295 MiB, and after one restart the rule never recovered.

## The choices

| Choice | In place of | Why |
|---|---|---|
| The unit and the tilt come from the slopes of the default zone | a case for each statistic | Errors, successes, ratios, quantiles and burn rates all get the same 20 units of slack from 5% of 1,000 records. They only tune, so a wrong guess costs bytes |
| A tilt of 0.1 where a harmless record weighs as much as a bad one | 0.4 everywhere | A healthy mean latency is often at two thirds of its limit, and every key would owe. Reasoned, not measured |
| A unit is a billionth more than one record | exactly one | Rounding down would make one error a debt of two |
| Ids are kept by the dictionary that rules share, and follow it backward as well as forward | an index for each table, or for each past tick | A key is hashed once for a hundred rules, and a query of a past tick hashes only the keys that differ |
| A tick with no table says nothing of any key | stating zeros, as before | One missed tick would withdraw every statement, and the next would send them all again |
| A site that is out of window finishes its frame and skips ticks | starting a new stream | Slowness must not throw progress away |
| Credit goes half to the heaviest keys and half to the oldest | the oldest alone; the heaviest alone | The first hides a new heavy client. The second lets a flood with a few records for each key hide real ones |
| A mode with no key is retired after one or two hours, on ticks that its bucket picks | a lifetime from the directive | Sites then mostly retire a bucket together, and the leader asks them in one round |

None of these was measured alone.

## Floods

Two sites each took 100,000 made-up failing keys a second, past their 2 million. A real key that began to fail fired after 1 to 2 s, and so did a new client with 10,000 requests a second under a limit of 500.
While the tables grew, and again as the first keys left them, there were seconds of 503 and of missing sites. The machine was overloaded, and the profile is of cache misses in every table that holds a key.

Past 262,144 keys a site can only say that it may lack any. A firing key that one flooded site had no records of then had only a partial finding. The site's Bloom filter knows better, once it has the name.
So it now pushes a row of zeros for such a key, and drops the rows of zeros that it keeps only to save an id. Calm keys are [still in doubt](bugs/flood-at-several-sites-doubts-all.md).

## Silence

A rule such as `count()` below 1 had no zone, so every site pushed every key. Now a site that has enough records by itself says nothing,
and one that remembers a key without them names it. In the story `witnesses.rs`, three sites with 50 busy keys send at most 21 messages a minute in place of 120 or more.

- **Tried on paper: debts.** Each site that remembers a silent key would owe the whole limit, so k such sites need k times the cover. A floor of 0 with the key's id needs it once.
- **The price.** The leader has no sums of a site that only witnessed a key. If that site goes missing, its absence must not page. So such a key begins no wait
  for two minutes, as after a takeover. A key that went across earlier is pushed everywhere, and does not wait.
- **So a site with up to 1,000 keys still pushes them all.** That is cheap, and keeps the pages of small rules as they were. It begins with witnesses and changes after the first round.
  The other order would have every new leader take in a million rows from each site.
- **A failure.** The old path knew every name, and had a full site keep room for all keys of such a rule. The ledger knows a name only once the key is across,
  and `a_key_whose_traffic_moves_to_a_full_site_is_paged_only_once_it_is_silent` paged falsely. The key is now left out for two rounds while the site lets it in.

## On real processes

Single runs with one rule, 8 sites at 150,000 records a second, a million keys and a window of a minute, on a machine that other work kept busy. Figures are of the calm phase.
Each had two leaders killed, a storm of 1,000 keys and a site's restart, with no answer wrong or late.

| | Messages; bytes, for each site and second | Site's cores; MiB |
|---|--:|--:|
| Before, with no `for` | 12; 82,353 | 1,295 MiB |
| No `for`, with the first policy | 2.1; 2,877 | 0.09; 157 |
| … with floors for firing keys, and storms pushed unasked | 2.0; 2,764 | 0.11; 163 |
| `for = "1m"`, with the first policy | 0.55; 3,063 | 0.08; 165 |
| … with the later one | 0.95; 4,586 | 0.06; 172 |

The site's figures include a cheaper table, which came at the same time. A calm phase has only two rounds with that `for`, so those figures are rough.
Why they are above the others was not traced.

## A hundred rules: a miss

A hundred rules over 10,000 keys at four sites had failed with no fault at all. They now cost 0.65 messages and 1,660 bytes when calm, and pass two takeovers and a storm of 100 keys, which is 10,000 alerts, in 1.5 s.
A storm of 1,000 keys is 100,000 alerts, and [is late](bugs/mass-change-is-slow-to-store.md): on saturated cores the first came after 2.1 s, half after 9.3 s and the last after 16 s. None was wrong or lost.
A crossing at the next takeover took 3.7 to 15 s.

One pass over that storm took the leader's thread 2.9 s, where about 1.2 s would keep the promise. This was before the work was cut into slices, and one step of 2 s then deposed each leader in turn.

| Work | ms |
|---|--:|
| Filling commits | 750 |
| Decoding frames | 650 |
| Making statuses | 450 |
| The rest of the kernel, the book and the driver | 600 |
| Finding movers | 200 |
| Queueing | 200 |

Reading an id sixteen bits at a time was aimed at a fifth of the decoding, and was not timed alone.
