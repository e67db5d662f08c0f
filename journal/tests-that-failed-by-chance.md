# Tests that failed by chance

**`a_day_with_a_gradual_storm_keeps_to_20_notifications…`** gave Alertmanager 3 s to have every alert, counted from another rule's page. But the last customers are held back until 2 s after they
fire, and may fire a beat later than that page. Release builds of `010f926` and of the fixed code both took 2.2 s from the last firing, and the old one passed 3 s from that page in 2 runs of 14.
That this was the cause of the one failure is inferred from those runs. The test now also requires the last customer to fire within 3 s, and counts from whichever is later. Its limits and
workload are the same, and a second person reviewed the change. On an overloaded machine a debug build has taken 3.2 s from the last firing, so it still needs cores to spare.

**`the_zone_for_the_other_side_rejects_a_value_that_has_not_quite_crossed`** checked that tripling a point triples its margin. For a standard deviation that is near zero beside its mean, the margin is
little but its allowance for rounding, and tripling rounds differently. That statistic alone failed within 15 s in each of eight runs. The test now multiplies by four, with the same tolerance, and
eight runs of 40 s did not fail. The product did not change.

**`damaged_bytes_are_an_error_or_a_message_that_can_be_relayed`** found a real fault in the new ages of keys: damaged bytes decoded to an update that did not survive a relay. The decoder was mended.

**`a_small_fleet_meets_the_traffic_targets…`** was stopped by the test runner after ten minutes, in a run on twelve busy cores. It is deterministic, and had not hung: in a release build its runs take 871 s of processor time at `1551cbac`,
and 905 s at `8f27b89c`. The runner now starts it first, and gives it 25 minutes. Its targets and its workload are the same.

**Four tests were then mended or tried together.** Each passed 50 runs of 50 at `f175f06d`, on four cores that they shared with each other, with builds and with other tests. No limit changed.

| Test | Cause | Change |
|---|---|---|
| `a_new_leader_pages_for_another_rule_while_it_waits_for_a_floods_checkpoint` | [A storm took the whole window](bugs/fresh-storm-blocks-a-webhook.md) | The product keeps room |
| `crowds_that_wait_for_no_turn_delay_no_alert…` | By reading: a status waited for many pipelined requests of each of 400 connections | Pipelined requests take turns. `a_crowd_that_pipelines_its_requests_holds_up_no_client_that_asks_one_at_a_time` counts them |
| `epochs_rise_though_a_lone_coordinator…`, and its twins on etcd | The test wiped the store while its clients were still fetching a cut | It waits for those cuts |
| `a_day_with_a_gradual_storm…` | Not traced. It failed once on a starved machine, and did not fail here | None |

## After CI had refused `eda14fda`

Running many copies of one test at once showed more than running the suite again. Two of the failures were the product's.

| Test | How often | Cause | Change |
|---|---|---|---|
| `the_safe_of_a_forgotten_key_matches…` | 30 of 160 | [A start wiped the history of silent keys](bugs/restart-forgets-when-keys-were-forgotten.md) | The product. 0 of 200 since |
| `a_short_incident_pages_although_the_first_alertmanager…` | 20 of 21 on starved cores | [A page was lost](bugs/standby-alertmanager-vouches-for-a-page-it-was-silent-on.md) | The product. 0 of 24 since |
| `epochs_rise_though_all_of_etcd…` | 1 of 50 | By reading: after one client had seen FIRING, a slow answer brought another the SAFE before it, which the test took for the recovery | `Trial::sight` passes over a status that was replaced before the call. The checker still judges that answer |
| `a_renewal_brings_a_new_certificate…` | Once | The node read its directory between the new token and the new certificate | The test waits for both |

A model that had not written the last two changes read them, and found the tests as strict as before.

**The seven tests that used to fail** were run on seven cores that they shared with builds and other tests, while the machine's load was 150 to 590 on 32 cores. No limit changed, and there was no retry.

| Test | Passed at `eda14fda` | Passed at `2c7b230d` |
|---|---|---|
| The three tests of the pager in a storm | 50 of 50 each | 50 of 50 each |
| `epochs_rise_though_a_lone_coordinator…` | 49 of 50. The machine's disk was full in one | 50 of 50 |
| `epochs_rise_though_all_of_etcd…` | 49 of 50, as above | 50 of 50 |
| `crowds_that_wait_for_no_turn_delay_no_alert…` | 49 of 50 | 14 of 16, and then stopped. The alert took up to 4.5 s |
| `a_day_with_a_gradual_storm…` | 9 of 24, and then 44 of 50 with a larger share of those cores | 1 of 25 at the highest load, and then stopped |

So **the last two have not passed 50 times in a row: they fail when starved.** The last has under a second to spare, since the storm's end is held back for 2 s of its 3. In those runs one listing by Alertmanager took up to 2 s.
Neither failed in 13 runs of the real-process tests on all 32 cores, at twice CI's parallelism and a load of 90 to 280.

**Others that failed only on starved cores** were left as they are. That is from their logs, and none was traced further.

- `charts_and_edits_survive…` takes a 503 for a failure, and gives a new coordinator 1 s to load 85 notes in turn. With 20 copies at once it failed 58 times in 60.
- `a_reference_that_reaches_only_half…` found no reference in the first order in 5 of 43 runs. In the three that were timed, that order came about a second late.
- `both_leaders_freezing…70_ms_apart` and `by_default_alertmanager_is_told_at_once…` were each late once.
- `checks/promises.py --short` failed once in 16 runs. No replica answered for 8.5 s after a cut healed, while etcd took up to 0.3 s for each read. Nothing was wrong. The failure beside an old disk did not come again.

**What did not fail.** The other 2,517 runs of single real-process tests, 996 of the pager's delivery tests, and 9 of `checks/week.py --seconds 100`. Nor did 11,000 runs of the property tests, though the slowest got only a few.
At `743f46d5`, the four properties of incidents passed 15, 63, 67 and 67 times. They draw new cases in each run, so a rarer failure is still possible.

**The real-process test of one paused site of 800 stays ignored.** It holds 800 processes of a debug build to 3 s, and tests of four sites already miss that when they are starved. No idle machine was free to show that it cannot fail by chance.
Its twin with eight sites, and the simulated one with 800, run in CI.

## `charts_and_edits_survive…`, traced

It passed 20 times of 20 with ten copies on four shared cores, and failed 19 times of 20 with twenty copies on two. CI gives one copy four cores. The test is unchanged.

| Failures | Cause |
|--:|---|
| 11 | A new coordinator [reads 85 notes in turn](bugs/chart-lacks-its-past-after-a-start.md), and the test's call waits 1 s |
| 8 | A starved coordinator answered an edit with 503, or not at all |

Reading four notes at a time did not make it pass when starved: with fourteen copies on two cores it failed 6 times, twice for the first cause.

## After CI had refused `372f0c80`

`viewers_share_one_exact_value` failed 13 times of 300, with 60 copies at once. In those runs the leader's first cut came before the test's record, so the start cost a second resync, and 5 s later its budget for messages could not yet pay for a viewer's cut.
The viewer was given a value of 4 s before at once. It now waits for the budget, within the patience that it has for the cut. The test is unchanged, and then failed 0 times of 240.

`every_path_in_the_openapi_document_is_served` once got 503 for `/v1/sources`. The leader read those lists from the store up to 250 ms after its first status. A call that comes sooner now reads them itself.
