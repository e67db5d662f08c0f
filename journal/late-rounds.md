# Rounds that fall behind

**The problem.** In [the run at the target](run-at-the-target.md), the rule with no `for` and two totals mostly had no status. Only 60 sites with no loss had been replayed, with a leader whose work took no time.

## Seeing it on one machine

The backtest now traces each round, and can charge the leader's processor time to simulated time.

    safezone-lab backtest --scenario S --config RULE --loss 1% --coordinators-apart 70ms --timing --trace-rounds --work-factor N

`S` is `scenarios/target.toml` without its steered rule, and with `count = 100000`, `limit = 0.05`, `step = "1s"` and `judge_one_in` set to the sample. So it has 800 sites, of which eight are away.
With a third of the keys, a factor of 6 stands for all of them on one core at half the speed. It overcharges the cost of messages, and the runs of a pair were made side by side, since a busy machine changes it too.

| Rule, sample and factor | Code | First status | None after that | Median round | Messages | Bytes |
|---|---|--:|--:|--:|--:|--:|
| `customer-outage`, 1/10, free; traffic with two more rules | `87260837` | 1.8 s | 2.0 of 100 s | 1.2 s | 3.37 | 685 |
| | the first six changes below, alone | 1.8 s | 0.4 s | 0.5 s | 1.70 | 414 |
| `customer-outage`, 1/3, 6 | `66844e2d` | 4.6 s | **48 of 70 s** | 2.7 s | 3.51 | 713 |
| | `c285cb40` | 2.1 s | 0 | 0.5 s | 1.82 | 296 |
| `error-rate`, 1/3, 6, with `--step 3s` | `66844e2d` | **48 s** | 4.9 of 130 s | 9.7 s | 1.29 | 665 |
| | `c285cb40` | 17 s | 0 | 3.8 s | 0.91 | 363 |
| `customer-outage`, 1/10 of a million with `broken = 0.006`, 9 | without the last two changes below | 8.4 s | **51 of 70 s** | 2.4 s | 3.08 | 877 |
| | with those | 12 s | 0.7 s | 0.8 s | | |
| | `61db3692` | 5.5 s | 0.8 s | 0.7 s | 2.94 | 529 |
| The same, 20: the leader needs two cores and has one | `61db3692` | **never** | | | 2.40 | 636 |

Each is one run. `c285cb40` also has a leader that takes about half the processor time, and closer floors for totals.

All eleven rules were replayed at `2da8082a` with `--scenario target --duration 200s --seed 88211`, which has 5,000 of the million keys, and a leader whose work is free.
No promise broke. After their first statuses, nine keyed rules always had one, and `customer-outage` lacked one for 0.5 s. Sites sent 2.06 messages a second.

## The causes

| What the trace showed | Now |
|---|---|
| Under 1% loss about eight updates of every round wait for TCP, so the last comes after 550 ms. The step that asks only the largest sites had to begin by 400 ms, so **it was never taken**. Every open key went to all 800 sites, whose last reply took 650 ms more. A round took 1.2 s of a 1 s beat, with a leader that worked in no time | That step is taken after 200 ms, beside the wait for the last updates |
| A round waited for every reply, although a site's statements hold without it | It closes once nothing is open |
| A leader that was one or two rounds behind settled each in turn, and so began each one too late to serve it | A round that needs a step gives way to a later one that is at hand, or if it has lapsed |
| To pass a tick made every waiting key lack its past. The query for that, of keys times sites times ticks, took longer than the rounds that were spared | The book has those sums as it goes through the ticks, and gives them to the kernel |
| While a site was missing, every firing key was pushed. For a total that is a tenth of all keys | Floors keep a partial finding as they do a whole one |
| A site that returned opened 4,900 keys, which made the round seem large and be given up. It also reset the count of rounds that had been given up | It is asked alone first, and a step's size is counted in directives |
| By reading, and then in a story: a site that restarted made a round void, and the kernel then asked for every firing key | While sites are missing, those keep their last cuts |
| By reading, and then in a story: a long step asked for a tick that the sites had dropped. Each then left the round, which cost its last word. That is the likely source of the fifth of the leader in `last_words.rs` | The rest of such a step asks for the latest tick, and the round is given up before any site leaves it |
| The last few sites were probed after 350 ms | After 200 ms, if the round holds up the next |
| On many machines, a round waited over 2 s for one site, whose order of 700 bytes no probe would repeat | A probe of one of the last few repeats up to 4 KiB each way, on the other routes. On the same link too, that made sites miss their deadline at 312 kbit/s |
| There too, rules with `for = "30s"` lapsed when a round was 5 s old. Such a wait ends 6 s before its heartbeat, and may have begun 9 s before it was seen | Those keys are cut as soon as the updates are in, and do not wait for the open ones |
| A late round's replies waited in the inbox behind all the next tick's updates, for 2 s a step | The sites that it awaits are read first |
| With firing floors mended, the 3 s rule still lacked a status a tenth of the time at a million keys, mostly with no key open. Restating the values of its 1,470 firing keys, 128 at a time, was a step of all sites | With the 3 s deadline, the round asks for those sums and does not wait |
| That rule had 85,000 keys pushed. By reading, a loaded leader judged its rounds after 400 ms, and so put all open keys to all sites | The first step is taken at any age, in place of 50,000 to a million directives |

## Options that were not built

| Option | Why not |
|---|---|
| Rounds that overlap, with a side tally for the open keys of the last | A 3 s rule must close each round within 2 s of its tick in any case. The next round's updates are not in until 1.55 s, so overlap would help only between those two |
| Giving the kernel a round with some nameless keys still open | A calm key's SAFE names its rule's cut, and would not be known to be true there. So one undecided key still holds up its rule's round, for at most six steps, or ten under a long `for` |
| Floors for keys that wait out their `for` | The wait ends on a cut, for which every site must push the key again, and it lasts only a few rounds |
| A late slow round that skips its cheap steps | It saves 1.5 s, and has all sites push keys that 30 would have proved |

## Wrong guesses

- **Always giving up a tick that the sites have dropped** starved a leader whose survey alone took that long: it never asked for the names. After two such rounds it asks for what is lacking as it moves on.
- **Giving up every round that lapses in its step** starved one too: no round closed for 20 s. Those now count among the two.
- **The simulator's late keys under loss have another cause.** Of 2,063 late changes, 2,004 were in seed 2000004974: a cold start with 1,000 keys at each of 24 sites, on a line that is full for 5 s. They are still late.
  In seed 2000007353, whose rules have no keys, the fleet's time is 10.5 s behind.

## What is left

[The bug's page](bugs/keyed-rules-fall-behind-at-the-target.md) lists it. The late first step and the earlier probes need hundreds of sites, and have no test in CI.
