# A takeover keeps its statuses when the missing sites differ

## The problem

A new leader served its predecessor's statuses only if it had heard the very same sites. In a large fleet some site is always missing, and one more may fall silent with the leader.
Every status was then dropped, and each slow rule had none until a whole first round was over. The outside review's benchmark of the leader measured 4.5 to 7.8 s at 400 sites, and it broke at 16 sites and 10,000 keys.

## The options

| | |
|---|---|
| Inherit the leases too, and serve SAFE for a site that has not been heard | Not built. The last leader may have learnt of a doubt that it had no time to store, and only the site can say so again |
| Serve any stored UNCERTAIN for as long as the first round takes | Not built. Its findings over the sites at hand have a deadline too, and a status that nothing proves only hides the silence |
| **Leave the sites of a region that lacked one out of the digest** | Chosen. UNCERTAIN rests on no lease, and the round that was final stays so. [Step 10](../docs/internals/safety.md#across-terms-and-for-one-key) has the argument |

The new leader tells which regions those were from the view's list of missing sites, so the wire is unchanged. For a whole fleet the digest is that of `a8ed07c0`. Between releases, a rule that lacks a site is not handed over.

Plain rules were never handed over, since a leader that has heard every site has a cut of its own. That no longer holds when it need hear nobody, so they are now, if they lack a site and their last round was final.
Under floors that takes a recent word from every site, so a fleet that is wholly silent hands over no plain rule.

## What it gains

The longest time with no status, in seconds, in single runs on busy cores. One site is away throughout, and another is paused as the leader is lost.

| 16 sites, 10,000 keys | Plain | Quick | Slow |
|---|--:|--:|--:|
| The leader is killed: before | 1.6 | 1.6 | 2.8 |
| … after | 0.3 | 0.3 | 0.2 |
| It is paused: before | 1.6 | 1.6 | 2.5 |
| … after | 0.4 | 0.4 | 0.2 |

| 200 sites, 40,000 keys | Plain | Quick | Slow | Late crossings |
|---|--:|--:|--:|--:|
| The leader is killed: before | 1.8 | 2.4 | 3.3 | 0 of 12 |
| … after | 0.8 | 1.4 | 0.3 | 0 of 9 |
| … after, with 40% of the coordinators' time taken | 0.9 | 0.9 | 0.9 | 0 of 19 |

A calm fleet shows 0.3 s, which is the benchmark's own polling. The runs after had [goodbyes](goodbyes.md) and the slow rules' longer wait too, neither of which bears on a takeover, and none of the other work on the leader.
In the simulator's `bench-failovers --seed 102 --runs 12`, no rule answered for 0.69 s at the median, against 1.13. The worst stayed at 1.44 s, and a change took as long as before.

## The first round does not stand idle

At 200 sites, every other site had answered 1.1 s after the leader's death, and the silent one was called missing at 1.8 s. Only then were the others asked for the keys that were open, and the quick rule's round closed at 2.3 s.
A first round now takes those steps once its last few sites have left two questions unanswered. If such a site does answer, some keys have been pushed for nothing.
`a_first_round_takes_its_steps_while_it_waits_for_a_site_that_has_left_with_the_leader` shows the round closing as the site is called missing. Its gain has not been measured on real processes.

## An overloaded leader feeds its mirror

A leader that was behind sent no snapshots, so a standby that had restarted stayed empty for as long as the overload lasted. It now sends a quarter of what a busy leader does.
In `a_leader_that_is_behind_still_sends_snapshots` the standby has a rule's 15,000 statements after 1.5 s, against none. What that costs a saturated leader has not been measured.

## What stands in the way

- **A crossing from the last second before the leader's death is late if a site falls silent with it.** The finding over the sites at hand needs that site to be missing. That takes 0.4 s to stand and 1.4 s of waiting, and a commit follows, so the crossing shows 2.0 s after the death at the earliest.
  A shorter wait would call healthy sites missing under loss: the last healthy site took 0.95 s in the run above.
- **SAFE is not kept for a site that has not been heard.** A whole fleet that loses a site with its leader has no status until its first round: 1.8 s for the quick rule and 2.6 s for the slow ones at 16 sites, before that round took its steps ahead. To say UNCERTAIN as the site is called missing would need a stored cut for every key that fires, which a key that is recovering lacks. It was not built.
- **With no mirror, the leader's processor is the limit.** At 200 sites with 40% of its time taken, the plain, quick and slow rules had no status for 4.2, 7.4 and 18.3 s. Its steps took 0.1 to 0.3 s throughout, and the slow rules came back one by one from 10.5 s on.
