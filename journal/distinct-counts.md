# Distinct counts

A botnet of random addresses tripped no rule that could be written. `distinct(field)` counts a field's different values over all sites, within the usual 3 s. [The internals](../docs/internals/distinct.md) say how it works, and [the guide](../docs/guides/distinct.md) how to use it. This entry has the choices, the figures, and what is left.

## The design

The sites' own counts add up to at least the fleet's. So the count is a total like any other to the ledger and to the floors, and a calm key costs nothing new. One new part, between the prover and the kernel, holds a round that has cut a key until the sites' hashes have come. The store and the mirror are unchanged, and the pages only weigh a site's part differently.

The value is the lesser of that total and the count of the union of the hashes. A set counts as its size up to 16,384, and beyond that by its 16,385th smallest hash.

It differs from the first sketch in three ways.

| The sketch | What was built | Why |
|---|---|---|
| Under a limit X over 16,384, count the hashes under 16,384 / X of the range | The smallest 16,385 hashes, whatever the limit is | An edit of a limit or a table refills nothing, and a query has the rule's value |
| Prove FIRING by the limit's number of hashes, with their times | Sites send what changes of the wanted keys' hashes | A firing key costs about 4 bytes a second at each of 800 sites, so a second proof would gain little |
| Last words are not added | The part that only the missing site had is | See the wrong guesses |

## Options that were not built

| Option | Why not |
|---|---|
| Hashes as rows of the ledger | Its book, codec and mirror are made for a few sums a key |
| Running a rule without keys as a keyed one | Its status, series and pages would have had to be translated back |
| Asking for all hashes at each cut, with no state | The lists of keys alone came to about 2 kB a second at a site, on paper |
| A copy of the sets at each tick | Most ticks are never read. Each hash has the ticks at which it counts instead |
| Sets that are rebuilt from the log at each start | A window may be longer than the log |

## The secret

The first version had a setting, `distinct_secret`, and a public key without it. So by default a visitor could choose addresses that an estimate misses, and a team's namespace could not set it at all.

| Option | Outcome |
|---|---|
| Require the setting | It would refuse the plain rule that everybody writes first |
| Derive it from the fleet's id | That is not known when the first rules are seeded, and every page carries it |
| Derive it from the certificate authority | That is public, and a fleet may have none |
| Send it to sites apart from the rules | Sites would need a second way to notice a change and refill, and `audit` a second way to learn it |
| The coordinator draws it, and adds it to the file as a last comment | Built. The store, the wire, the logs and `audit` already carry the file, and a new secret is an ordinary edit |

The setting is gone. `GET /v1/config` and differences leave the comment out. So does an edition's digest, or else no file could mend a store that had lost its secret. The price is that the loss of the whole store refills distinct rules from the logs.
At first `safezone local` began UNCERTAIN for a moment, since its sites start before the coordinator and then had to change secrets. It now writes one into the file that all its nodes start on.

## Keys that a table does not list

Such keys filled the room, and two listed customers with 16,000 clients each were then UNCERTAIN (`keys_that_a_table_does_not_list_take_no_room_from_those_that_it_does`). Keeping no sets for them would leave a key unknown for a window after it gets a row.
Evicting them was dropped on paper: the leader could ask for an evicted key at a past tick, and get too few hashes. Now their bytes never count against a listed key, and they stop at half of the room.
Over 262,144 keys without a set also put every other key in doubt. They now go into filters, as a table's do.

## Many keys at once

| Change | Before | After |
|---|---|---|
| A stream's first packet waits for its turn on the line, as the ledger's does. Lists also got shorter in that commit, `52e0e3d4`, which only spares the way out | In `sim --distinct --seed 64`, 24 sites sent it together over 2.1 Mbit/s. The leader was replaced, and the first alerts came at 6.8 s | In time, and at 2.8 to 3.7 s under four other timings |
| Wanted keys have numbers, so a round reads each site's answer once through, and one request serves all sites (`eda98d53`). That replaced the prefixes that keys shared in a list | Lookups by name were about half of the leader's time. 200,000 keys at three real sites took 0.88 cores, and the first alert 5.6 s | 0.43 cores and 3.9 s, in one run each |

Later, on a far busier machine, the first version and the last ran alternately three times on those 200,000 keys. The leader took 0.96, 0.94 and 0.79 cores against 0.33, 0.39 and 0.36. The first alert took 19.4, 18.3 and 10.8 s against 5.5, 7.0 and 5.7 s, and a later one 3.3, 45.9 and 3.3 s against 1.1, 2.8 and 2.4 s.

What remains at 800 sites is the transfer, since the value that opens an incident must be exact. The largest site has 11% of the hashes, and its window grows with each round trip.
Two ways were weighed and not built. Letting sites send up to 128 KiB unasked would save about two round trips, but such room has cost takeovers on narrow lines. Fetching hashes before the total crosses would cost bytes for every customer near its limit.

## Wrong guesses

- **A fixed window of 16 to 256 KiB for each site's hashes.** On a line of 880 kbit/s, probes on three routes each brought 7 kB again. Heartbeats were lost, and every new leader began the same way, so a rule had no status for 96 s (`sim --distinct --seed 64`, and 27). Hashes now take their turn on the leader's line, with the ledger's `Grant`. Giving them the ledger's urgent allowance as well still cost two takeovers, since each rule took it.
- **That a missing site's count must not be added, and then that all of it may be.** [An outside check](outside-check-of-distinct-counts.md) showed that the first ends a botnet's page early, and that the second pages for a crowd. The leader now carries the missing fact: which part of that site's values no other had. The filled count is also never under the site's own.
- **That a new key can simply be refused once half of the room is taken.** Made-up keys then hid every customer that came later. Keys now wait with their values, as they do for a table of groups.
- **Turning the prover's "safe again" into "open".** The prover offered it until it was taken, so the leader looped for ever when a site flapped (`--gaps`). A distinct rule now never rests on an earlier cut.
- **That an order with any hashes in it names all streams.** One that had been overtaken ended a newer stream, and its healthy site was missing from then on. That is the plan `overtaken-order-ends-a-stream-of-hashes`.
- **A first bound that allows for four sites for each value.** It made the first answers four times too large. Widening costs a round trip and no bytes.
- **That a log's id ties hashes to a count.** A site gave its count, and came back on an older disk with the same id. Its fewer hashes then ended a page. An answer now says how far its log goes. That is the plan `hashes-come-from-an-older-disk-than-their-count`.
- **That the value without a site is the fleet's less that site's.** Others may have the same values, so their new failure reopened a held page and paged nobody. The leader now counts their hashes. That is the plan `shared-values-hide-a-new-failure-from-a-held-page`.
- **At most 65,536 wanted keys**, so that a place and a hash fit 64 bits. A small limit over many customers left the rest open for good.

## Figures

All are from a development build (opt-level 1), on a shared machine.

**Bytes.** `cargo run --example distinct -- --limit N` replays 800 uneven sites, of which the largest has 11% of the traffic. There are 100,000 Zipf customers, 500,000 new clients a second and a window of 60 s. A tenth of the clients use two sites. A limit is three times a customer's usual count, or N if that is more. Of the customers with their own, 1.5% hover at it, and 1.5% are attacked as the count begins. The rival pushes each new hash at the same accuracy, and gets its keys' names, expiry and acknowledgements for free. Headers and heartbeats count on both sides.

| Least limit | Run | Ours, after the first 10 s | The rival, running | Ours, with its start | The rival, with its start |
|---|---|--:|--:|--:|--:|
| 10,000 | Seed 33, 60 s | 373 (1 / 9.9) | 3,695 | 665 (1 / 10.3) | 6,814 |
| 1,000 | Seed 32, 40 s | 1,281 (1 / 3.1) | 3,912 | 4,941 (1 / 1.7) | 8,637 |

Those are bytes for each site and second. An earlier table set our start against a rival that had its first window for free, and called the eighth missed. Its leader starts as empty as ours, so the last column now counts that window.
**That is a change of the measure, and no gain of the product.** By the earlier measure we still send 1 / 5.6 of the rival's bytes over 60 s, and 1.3 times them under limits of 1,000. A start costs each site about 18 kB and 150 kB, so that ratio would pass an eighth after about 200 s.

The sketch's million customers and five minutes would take about 100 GB to replay. The replay checks every value against whole sets. Its slowest alerts took 3.9 and 4.3 s, and were not traced. It allows a fleet 3 s to come up, and no other alert over 3 s.

**Bursts.** With `--customers 300 --rate 2000 --window 10 --seconds 17 --storm N --storm-ticks 1`, N customers each get 12,000 clients in one tick. One fired after 1.1 to 2.4 s, by where in the beat that fell. At the worst place, 5 took 2.8 s, 10 took 3.005 s, 40 took 4.0 s and 100 took 4.8 s. One with 240,000 clients took 2.6 s.

**A site**, as a real process under 150,000 records of 250 bytes a second for 67 s, by `checks/distinct_load.py`:

| Input | Cores | Peak memory | The largest customer |
|---|--:|--:|---|
| 10,000 Zipf customers and a million addresses | 0.26 | 140 MiB | 101,051 of 101,861 |
| One customer and 10,050,000 addresses | 0.20 | 73 MiB | 9,969,516 |
| The 10,000 customers and 10,050,000 addresses | 0.36 | 539 MiB | 1,033,738 of 1,023,759 |
| The same with `--max-group-memory 128MiB`, a few commits earlier | 0.31 | 290 MiB | UNCERTAIN |

**The simulator.** `safezone-lab sim --distinct` gives good requests a small crowd of clients that use every site, and failed ones a botnet. The oracle keeps the records of each of 64 values as sums, so it hashes nothing, and all of the checker's promises apply. Counts over 16,384 are not simulated under faults, nor is a change of the secret, which a test of real processes has.

| Sweep, with `--distinct` | Seeds | Failed | When |
|---|---|---|---|
| Alone | 0..150 | 64, which is mended | The first version |
| `--never-whole`, `--rolling`, `--clocks`, `--restores`, `--pairs`, `--large` | 16, 16, 50, 50, 50 and 4 | None | The same |
| Alone, `--gaps`, and `--successions --sources --backlogs` | 0..150 and 7000..7100, 80 and 50 | None | Before the last two wrong guesses were mended |
| `--dense`, a part of them with `--tables --checkpoints` | 250 | Three for those two guesses, and 7266, 7629 and 7648 | The same, or between them |
| Alone, and `--pairs --restores` | 8000..8080 and 8100..8130 | None | The last version |
| `--dense` | 7700..7820 | 7718, 7769 and 7780 | The same |
| Alone, `--never-whole`, `--rolling`, `--clocks` and `--large` | 0..150, and 12, 12, 25 and 3 from 9000 on | 9008 | The same |

Of the dense seeds, 7629 fails with `count()` too, and 7780 is about an entropy. In 7266, two edits just after a takeover put a recovery off by 0.2 s, before any hash was asked for.
7718 and 9008 are partial findings that are 0.14 and 0.09 s late after a takeover, likely by the round trip for hashes. 7648 is one that is 0.07 s late, and was not read. In 7769 a new leader pages from the past ticks of a site that has returned, on a cut from before its own term. The checker seems not to allow for that, but this was not confirmed.

The checker lets a missing site's count add anything from none to all of it. Only `checks/distinct_stories.py` holds the product to the right part. Its seven stories held just before the last two mends, and `checks/distinct.py --seed 6` after them.

**Beside 0.2.0**, on real processes, once: an old leader refuses the rule. With a new one, an old standby answers 503 and logs that it must be upgraded, and an old site is missing for every rule. Nothing was SAFE meanwhile, and the count was exact once that site had been upgraded.

## The conditions

| | State |
|---|---|
| 1. Every promise, and the simulator | Met but for the first three points below |
| 2. The thin botnet, and the crowd at three sites | Met in a replay of 400 sites (`backtest/src/distinct/tests.rs`). `fleet distinct::` has both on three real sites, and the story `botnet` on 24 |
| 3. Under an eighth of the rival's bytes | Met, on a smaller model than the sketch's |
| 4. A site's speed and memory | Met |
| 5. `rules check`, refusals and `query` | Met. The estimate's constants are worked out from the sizes of the structures, and not fitted |
| 6. An example, a guide and the threat model | Met |

## What is left

- **A round waits for all of its keys' hashes.** So it can be late once over about 100,000 are new, and other keys of that rule with it.
- **A takeover fetches hashes afresh**, which adds one or two round trips to its first round.
- **An edit of the window refills the sets from the log**, where other rules keep their sums.
- **`rules apply` does not refuse a distinct rule while a node runs 0.2.0.** Nodes do not tell each other their releases.
- **The list of a rule's worst groups is a query every 4 s while somebody looks**, and fetches the hashes of 50 keys or more. That was not measured.
- **The dashboard calls a count of over 16,384 exact.**
- **A replay checks no distinct rule that selects or groups sites**, and draws no plot of one.
- **The sites that moved a value most** are ranked by their own counts.
- **No distinct rule has run on more than one machine.**
