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
