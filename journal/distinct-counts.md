# Distinct counts

A botnet of random addresses tripped no rule that could be written. `distinct(field)` counts a field's different values over all sites, within the usual 3 s. [The internals](../docs/internals/distinct.md) say how it works, and [the guide](../docs/guides/distinct.md) how to use it. This entry has the choices, the figures, and what is left.

## The design

The sites' own counts add up to at least the fleet's. So the count is a total like any other to the ledger and to the floors, and a calm key costs nothing new. One new part, between the prover and the kernel, holds a round that has cut a key until the sites' hashes have come. The store and the mirror are unchanged, and the pages only weigh a last word differently.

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
| A secret that the leader makes and writes into the stored configuration | `rules diff` would then show a change that nobody made. See what is left |

## Wrong guesses

- **A fixed window of 16 to 256 KiB for each site's hashes.** On a line of 880 kbit/s, probes on three routes each brought 7 kB again. Heartbeats were lost, and every new leader began the same way, so a rule had no status for 96 s (`sim --distinct --seed 64`, and 27). Hashes now take their turn on the leader's line, with the ledger's `Grant`. Giving them the ledger's urgent allowance as well still cost two takeovers, since each rule took it.
- **That a missing site's count must not be added, and then that all of it may be.** [An outside check](outside-check-of-distinct-counts.md) showed that the first ends a botnet's page early, and that the second pages for a crowd. The leader now carries the missing fact: which part of that site's values no other had. The filled count is also never under the site's own.
- **That a new key can simply be refused once half of the room is taken.** Made-up keys then hid every customer that came later. Keys now wait with their values, as they do for a table of groups.
- **Turning the prover's "safe again" into "open".** The prover offered it until it was taken, so the leader looped for ever when a site flapped (`--gaps`). A distinct rule now never rests on an earlier cut.
- **That an order with any hashes in it names all streams.** One that had been overtaken ended a newer stream, and its healthy site was missing from then on. That is the plan `overtaken-order-ends-a-stream-of-hashes`.
- **A first bound that allows for four sites for each value.** It made the first answers four times too large. Widening costs a round trip and no bytes.
- **At most 65,536 wanted keys**, so that a place and a hash fit 64 bits. A small limit over many customers left the rest open for good.

## Figures

All are from a development build (opt-level 1), on a shared machine.

**Bytes.** `cargo run --example distinct -- --seconds 40 --limit N` replays 800 uneven sites, of which the largest has 11% of the traffic. There are 100,000 Zipf customers, 500,000 new clients a second and a window of 60 s. A tenth of the clients use two sites. A limit is three times a customer's usual count, or N if that is more. Of the customers with their own, 1.5% hover at it, and 1.5% are attacked as the count begins. The rival pushes each new hash at the same accuracy, and gets its keys' names, expiry and acknowledgements for free. Headers and heartbeats count on both sides.

| Least limit | The rival | Ours, after the first 10 s | Ours, with the fleet's start |
|---|--:|--:|--:|
| 10,000 | 3,740 | 398 (1 / 9.4) | 833 (1 / 4.5) |
| 1,000 | 3,913 | 1,254 (1 / 3.1) | 4,932 (1.3 times) |

Those are bytes for each site and second. A start costs each site about 17 kB and 150 kB once, and a takeover repeats the hashes' part of that. The sketch's million customers and five minutes would take about 100 GB to replay. A longer window turns hashes over more slowly, so it should favour us, but that was not measured. The first row was 1,116 with the start, before the first bound was narrowed. The replay checks every value against whole sets. Its slowest alerts, at 3.9 and 4.3 s, were not traced; it allows a fleet 3 s to come up, and no other alert over 3 s.

**A site**, as a real process under 150,000 records a second, keyed by customer:

| Input | Cores | Peak memory |
|---|--:|--:|
| `count()`, 10,000 Zipf customers | 0.08 | 55 MB |
| `distinct`, the same customers and a million addresses, for 40 s | 0.16 | 135 MB |
| `distinct`, one customer and 10,050,000 addresses | 0.12 | 86 MB |

The flood's estimate was 10,216,422.

**The simulator.** `safezone-lab sim --distinct` gives good requests a small crowd of clients that use every site, and failed ones a botnet. The oracle keeps the records of each of 64 values as sums, so it hashes nothing, and all of the checker's promises apply. Counts over 16,384 are not simulated under faults.

| Sweep, with `--distinct` | Seeds | Failed | When |
|---|---|---|---|
| Alone | 0..150 | 3. Two were the full line above. On the last commit 27 passes, and 64 is still 0.8 s late. The third was not read | The first version |
| `--dense --checkpoints --tables` | 1000..1060 | 1036, which fails with `count()` too | Before the changes to last words |
| `--successions --backlogs --sources` | 150..230 | 152, which fails with `count()` too | The same |
| `--pairs --restores --checkpoints` | 300..350 | None | The same |
| `--gaps` | 400..460 | None. Before those changes 450 did, and does with `sum()` too | After them |

The checker lets a missing site's count add anything from none to all of it. Only `checks/distinct_stories.py` holds the product to the right part.

## The conditions

| | State |
|---|---|
| 1. Every promise, and the simulator | Met in those sweeps and in the outside check, as far as they go. `--large`, `--never-whole`, `--rolling` and `--clocks` were not run. An edit of a long window loses its past |
| 2. The thin botnet, and the crowd at three sites | Met in a replay of 400 sites (`backtest/src/distinct/tests.rs`). `fleet distinct::` has both on three real sites |
| 3. Under an eighth of the rival's bytes | Met once the fleet runs, on a smaller model than the sketch's. Missed if a start is counted over 40 s |
| 4. A site's speed and memory | Met. A key with no room is UNCERTAIN (`window/tests/distinct.rs`) |
| 5. `rules check`, refusals and `query` | Met. The estimate's constants are worked out from the sizes of the structures, and not fitted |
| 6. An example, a guide and the threat model | The guide says what leaves a site. The threat model and the references have yet to |

## What is left

Before it lands, run the first sweep again, the kinds that were not run, all saved plans, `checks/distinct_stories.py`, and the full suite. None of those has run on the last commit.

- **The secret is optional.** Without `distinct_secret` the hashes have a public key. That changes no verdict under a limit of up to 16,384, and `rules check` warns of larger ones. It should be made for each fleet. Requiring it would refuse files that must work.
- **`sim --distinct --seed 64` is late.** As its fleet starts, 2,000 keys at 24 sites need their hashes over a line of 2.1 Mbit/s. The line is full for 3 s, the leader is replaced once, and the first alerts are 0.8 s late.
- **A round waits for all of its keys' hashes.** With a limit of 1.5, 200,000 customers and three sites, the first statuses came 7.5 s after the start. Sites whose own counts already prove a key across could spare the wait, if its value need not be exact.
- **A takeover fetches hashes afresh**, which adds one or two round trips to its first round.
- **An edit of the window refills the sets from the log**, where other rules keep their sums.
- **Keys that a table does not list get sets too**, as they get slots.
- **The list of a rule's worst groups is a query every 4 s while somebody looks**, and fetches the hashes of 50 keys or more. That was not measured.
- **A replay checks no distinct rule that selects or groups sites**, and draws no plot of one.
- **The sites that moved a value most** are ranked by their own counts.

The manual must gain these, beside a link to each of the two new pages:

| File | What to add |
|---|---|
| reference/rules.md | `distinct(field)` among the functions, with `above` only; `distinct_secret`; `varying` in a test's input; at most 32 such rules |
| reference/threat-model.md | The guide's section "What leaves a site" |
| guarantees.md | A count over 16,384 is an estimate. After a takeover, a missing site's last count is added in full |
| the command line | `rules check --values` and `--sites`; `sim --distinct` |
| the API | An audit's testimony has `hashes`. For a distinct count, `value_without` is null, and so is the `value` of several rows together |
| CHANGELOG.md | Upgrade every site and coordinator before you apply a distinct rule |
