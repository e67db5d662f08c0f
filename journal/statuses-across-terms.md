# Statuses that outlast a takeover

## The problem

A new leader served a keyed rule only after a whole round of its own. A rule with a long `for` has a round every 9 s and may be served for 20 s after it, so the last leader's proof often had 10 s or more left, and was thrown away.
The first round was also the dearest: every key that fired was cut again, at every site. At the target that left slow rules without a status for 7 to 13 s.

## Handing a status over

The difficulty is that a round may close on silence. The leader that closed it will read a late report and open the key again, but its successor never sees that report.

| Option | Outcome |
|---|---|
| Serve the last read lease for the rule's whole deadline | Wrong. `a_round_that_closed_on_silence_is_not_handed_over_while_a_report_may_be_unread` has a SAFE that would outlast a crossing by over 3 s |
| Have each site tell the new leader whether it has sent a report that nobody acknowledged | Not built. It changes the site, an older site could not say, and an acknowledgement does not show that the report was judged |
| Restate the rule's last change word for word in the new term | Dropped. Calm keys carry the rule's cut, and would have named one that this leader never made |
| **Hand over only the validity of a final round** | Built. A round is final if it is a cut, or if every site has been heard through its tick with nothing unread. That is a fact about the past, so sites are asked nothing |

The handover is one appended section of the view. It holds an instant, an epoch, and a digest of the circumstances. The new leader works the same digest out by itself, from its own leases, so there is no list of cases in which to end an inherited status: any difference does.
A later SAFE in the store needed one more condition, since a site can return, give a cut, and leave again between two views.

Plain rules hand nothing over, because hearing every site is all that their first cut takes. Nor do rules with keys that are not watched, or with an unknown past.
A rule with the 3 s deadline gains little: its last final round is up to 1.5 s old, or a heartbeat old if its sites were silent.

## Keys that fire

Under the same proof of continuity, a key that simply fires gets its stored cut back as evidence. Floors then settle it, as they did for the last leader.
Two things had to change beside that. A key that fires asked for its past after a takeover, although nothing in the past can change a key that is across now. And takeovers in a row must not put off the restating of its value, so its age is taken from the stored cut.

Standbys could also judge as they go, which would spare the new leader the look at each key. That was not built, since it doubles each standby's work in a storm.

## What each gains by itself

- **The handover.** In `takeovers.rs` a new leader needs seconds for its first round. At six phases of a slow rule's rounds, no answer is now missing for over 0.2 s after the old lease, and at least 0.9 s of answers are inherited.
- **Stored cuts.** `the_statements_that_a_new_leader_decodes_do_not_grow_with_the_keys_that_fire` has three sites. With 6,000 keys firing, the new leader decodes 3 statements under the 3 s deadline, against 36,054 without stored cuts, and 2,051 under a long `for`, against 18,530. The counts are the same with 1,500 keys.
  The test's first form passed without the change: its sums stood still, so its keys stayed pushed and a cut cost nothing. A planted bug showed that.

## On real processes

An outside benchmark runs ten keyed rules over 30,000 customers, with delays and 1% loss. It kills the leader twice, and then lets the next run for 5 ms in every 100. These are single runs on four cores, and give the longest time without an answer.

| Build | Sites | Slow rules in a takeover | Beside a starved leader | Cores over 90% busy for 3 s |
|---|--:|--:|--:|---|
| `b222729a`, release | 24 | 1.18 s | 0.29 s | no |
| `b222729a`, release | 48 | 2.04 s | 1.49 s | yes |
| With all four changes, a test build | 24 | 0.51 s | 1.52 s | yes |

So at this size the old leader serves through its starvation, and the runs show no gain from giving way. Whether the 1.52 s came from giving way or from the busy cores was not traced.

With its full 800 sites it ran on a quiet machine of 32 cores, once for each build, with the seed 1. Neither run was starved, and no healthy site was called missing.

| Build | Takeover: plain, 3 s deadline, slow | Beside a starved leader |
|---|--:|--:|
| `b222729a` | 0.95, 1.10 and 2.81 s | 14.09 s |
| `e2c6d3e2`, with all four changes | 0.93, 0.79 and 0.94 s | 2.75 s |

Shortly before `8a1f3814` it gave 1.44, 0.97 and 1.00 s, and 4.12 s, on a slower machine that it reported as starved.

[With a million customers](where-the-time-goes.md) the handover is of less use.

## Checks

The model check has a new leader whose first round never comes. `scripts/planted-bugs.toml` has a bug for each condition of the handover.
The model finds the bug `a-silence-is-inherited` only with eight slots, and with three faults in eight it had not ended after 200 s. So a second check holds the new leader's round up throughout, and tries the other two faults. That is 3,570 states, and the bug shows within 1,505.
With the handover alone, 600 fresh seeds of the simulator and 600 with `--successions` had no wrong answer. One was late, 7500446, and is as late at `b222729a`. With stored cuts too, 300 and 400 had none wrong or late.
