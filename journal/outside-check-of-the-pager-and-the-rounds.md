# The pager's notes, the holding rule and the keyed rounds, checked from outside

**The problem.** Since [the last check](outside-check-of-the-mirror.md), the pager names the pages that may leave, a held incident resumes only for a holder that is seen to fail,
one rule's ledger is spread over threads, and totals, late rounds, commits and takeovers have changed.
A model that wrote none of that ran [the promises](../checks/promises.md) on real processes, added checks that aim at those changes, and read the changed tests.

It had four to seven cores of a machine whose load was 80 to 300. "Busy" is how full those cores were on average. No fleet had over 30 sites.

## What it found

No run lost an acknowledged record, or had a SAFE or FIRING that was untrue at its cut.

| Find | Shown by | State |
|---|---|---|
| A key's incident waits for a site, which restarts still failing just as the leader dies. The new leader judged a tick from before that start, took the empty window for a recovery, resolved the page and paged again | `failing_site_keeps_crashing`; then `holder_returns_failing_as_the_leader_dies`, in five tries of six | Fixed in `243f37a4` |
| Over 10,000 keys of a total have alerts, a small site dies, and later the leader. That site's last sums had not been stored, so no key paged for two minutes | `many_keys.py`; then `outage_after_a_takeover_beside_many_alerts` | Fixed in `50ef99d3` |
| A key that falls silent with a flood waits behind the flood's pages. It was paged 26 s late and resolved 65 s late, while the stream was in time | `every_key.py` under loss | [Open](bugs/late-on-saturated-cores.md). The reference allows it, and the judge does not |
| In a storm on busy cores, a webhook or Alertmanager hears late | two stories; `groups.py` | [Open](bugs/late-on-saturated-cores.md) |

The first guess for the first find was that the new leader lacked the holder's part of the sums. The cut of the resolution showed otherwise.

## The runs of record

| Build | Run | Busy | Result |
|---|---|--:|---|
| `2da8082a` | `week.py --seed 9201` to `9205` | 48 to 65% | All held, with 319 incidents and 738 outages |
| | `stories.py` | 65% | 51 of 53 held. `failing_site_keeps_crashing` **failed**, for the first find. `bystander_and_leader_die_in_a_storm` **failed**: 690 of 1,200 resolutions had yet to reach the webhook, while Alertmanager and the API had all |
| | `operations.py --seed 9221 --trial power-losses --trial lone-power-losses` | 61% | Held, through 84 losses of power |
| | `every_key.py --seed 9211 --down`; `--seed 9212 --takeovers` | 67%; 69% | Held |
| | `every_shape.py --seed 9241`; `many_keys.py --seed 9251 --down` | 72%; 68% | Held |
| | `groups.py --seed 9231` | 70% | **Failed** 3 of 76,950 checks of Alertmanager's deadline. The key that it lists was told after 4.4 and 7.3 s, each time in a storm just after a takeover. All 168,010 changes were true and in time |
| `833baff4`, with the fix of `243f37a4` | `stories.py --jobs 19` | 73% | 52 of 54 held, with both of the first find. `bystander_dies_in_a_storm` and `bystander_and_leader_die_in_a_storm` **failed** in that way, with 94 and 741 to come |
| | `week.py --seed 9301` and `9302` | 75% | Both held, with 125 incidents and 302 outages |
| `31a54783` | The same two trials with `--seed 9321` | 59% | Held, through 84 losses of power |
| | `every_key.py --seed 9311 --down`; `--seed 9312 --takeovers` | 56%; 53% | Held |
| | `every_shape.py --seed 9341`; `many_keys.py --seed 9351 --down` | 55%; 40% | Held |
| | Four stories of holders, and those two of a storm | 47% | Held. No fix touched the storm's, so their failures stand |

When the storm's stories failed, their webhook took 30 to 200 resolutions a second. Run once more at `2da8082a` to see each delivery, the second took 400 to 570 and held.
A starved receiver fits that, but nothing rules out a slower pager: the two builds were not timed side by side.

Not run: 800 sites, credentials, upgrades, `mass_change.py`, `flood_failovers.py`, `slow_store.py`, `access_log.py`, `odd_input.py`, and most trials of `promises.py` and `operations.py`.

## The earlier runs

"Under loss" means in a network namespace whose loopback dropped 1% of the TCP packets, but for those that open a connection. It added no delay.

| Build | Run | Busy | Result |
|---|---|--:|---|
| `e6dd074e` | Nine new stories of holders and of the pager | 88% | Seven held. Two storms **failed** their first form, which gave a starved receiver 46 s for 3,600 pages |
| | Two of those with each of etcd's syncs 100 ms slower, and `storm_through_pauses` | 75% | Held |
| | `many_keys.py --seed 9101 --down`, in its first form | 76% | **Failed.** Beside nine stories, its rules had no status for most of its first minute. Later 388 keys waited two minutes, which fits the second find |
| | `--seed 9102 --keys 6000`, also at `e552eec8` | | **Failed** in both, for a site that was lost with the leader, which the guarantees allow |
| | `--seed 9101 --down`, in its second form | 66% | Held |
| | `outage_after_a_takeover_beside_many_alerts`; `holder_returns_failing_as_the_leader_dies` | 77%; 56% | **Failed**, for the two finds |
| | `customers_have_their_own_limits_and_owners` | 77% | Held |
| | `every_key.py --seed 9111 --down`, with only floods and takeovers | 63% | Held |
| | `--seed 9112 --down`, under loss | 69% | **Failed** 8 of 428 checks of resolutions, for the third find |
| | `groups.py --seed 9121 --seconds 150`; `promises.py --short` | 69%; 63% | Held |
| | `operations.py --seed 9131 --trial receivers-refuse --trial rolling-restart` | 67% | Held |
| `f221c1f0` | `many_keys.py --seed 9103 --down --keys 100000`, in its second form | 68% | **Failed**: 273 keys waited two minutes. The site died 6 s after the start, which the guarantees allow. It also fits the second find |
| | `week.py --seed 9151 --seconds 240`, under loss | 94% | Held, with 39 incidents and 94 outages |
| | `every_key.py --seed 9113 --takeovers --down`; `every_shape.py --seed 9141`; `silent_flood.py`; `storm.py` | 65 to 98% | Held |
| | `promises.py --seed 9161 --duration 90 --trial options-failovers` | 78% | Every promise held. One mutation was **missed**, and is corrected below |

## What changed in the checks

- `many_keys.py` is new, and so are thirteen stories.
- Five judges of epochs and one of repeats became `judge_order.py`. The week, the stories, `every_key.py`, `groups.py` and `storm.py` now also hold each repeat to the last 1,000 ids.
  Every falsehood and mutation that the records above suit is still caught. The judges of what is owed are not merged, since their records and excuses differ.
- `cold_start.py` is now the end of `silent_flood.py`.

A second model read these three corrections, and accepted them:

- The mutation `one_page_is_lost` had removed a new leader's second page of an open incident, which nobody is owed. It now removes an owed one.
- `many_keys.py` now kills its site 12 s after the first round and 15 s before any takeover, which keeps it clear of two cases that the guarantees exempt.
- The two new storms wait for as long as pages keep coming, since a slow receiver is promised no deadline. A pause of 3 s fails them.

## The review

| Change | Verdict |
|---|---|
| A repeat need not be among the last 1,000 ids once requests have failed | **Narrower than `1a9b12ab`**, which offered those ids as enough. By its own account of failing pages it cannot have kept that either. Receivers are now told to keep each alert's last id, and the changelog has the step |
| The checker took a site that a status does not name as missing for one in its cut | **Rejected**, since a silent site is in neither. It now asks the cut |
| One tick without records made a whole refusal partial | **Wider than needed**, and narrowed to the ticks after it |
| Nine other corrections of the checker: a wait that begins without a full site, a fleet on the wrong time, two kinds of blame, a brief absence, a holder's relapse, a rule's shorter window, a rule that was briefly removed, a disk lost twice | Each follows from the guarantees. They were read, and their plans were not replayed |
| A failure during `keep_firing_for` pages anew; a total that has halved pages at once | Stronger. They restore the two promises that the last review found weakened |
| The test of repeats in a storm has its old assertion; the simulator charges for relayed messages; `mass_change.py` restarts both in a storm and after it | Stricter |
| The pager's test world stores a note that only names pages at once | Less strict about a slow store in its scripted tests. The random test stores it at random, and two stories held with a slow etcd |
| A floor of −44 for −48; the book's reference gives back idle shares; a story's bounds for a late reply | They follow their mechanisms |
| The threat model no longer bounds the key numbers that one site makes the leader go through, at 12 million a second | **Narrower than `1a9b12ab`**. The ledger bounds a site's messages, bytes and statements instead |
| Two plans of known failures have new seeds | That keeps them failing |

Two open bugs have no test that CI expects to fail: [a late key after an edit](bugs/key-is-late-after-an-edit.md) and [lateness on saturated cores](bugs/late-on-saturated-cores.md).

## The weeks again

At `6d7ef379`, `checks/week.py` with the fresh seeds 9711 to 9715 had 322 incidents and no complaint.
