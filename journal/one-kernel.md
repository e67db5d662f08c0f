# One kernel for every rule

**The problem.** At fc11f08 keyed rules had a kernel of their own, written beside the plain one without its guards. It gave several false SAFEs, and
most had one cause: a key was calm unless something remembered to look at it. A quiet key could stay SAFE over a crossing with no fault at all.

**The choice.** A prover only says what it knows of each key at a tick, and one kernel owns cuts, alerts and how long a status is served. A key is open
until a round settles it, and a plain rule is one key. [docs/internals/safety.md](../docs/internals/safety.md) has the argument. Patching the keyed kernel was not tried,
since each patch would have been a copy of a guard that the plain one already had.

The kernel is 1,501 lines, or 1,113 without comments and blank lines. The provers have 407 and 1,498 on that second count. `protocol` as a whole
**grew**, from 15,152 lines to 18,116, since it also took on quotas for keys, blind rules and lookups.

| Twins at fc11f08 | Now |
|---|---|
| `Cadence` and `Rounds` | `Cadence` |
| `PendingCut` and `PendingQuery` | One generic `PendingCut` does the waiting. `PendingQuery` remains as that and the layout of a query's rows |
| `History` and `Snapshots` | [`History`](site-past.md#one-history) |
| `MessageBudget` and `Storm` | Both spend from one `TokenBucket`. They remain two types, since they buy different things when it runs dry |

## Waits

The old rule let a partial finding start the alert's own wait, so `for` could fire after a fraction of its time. Now only a whole finding starts it. A partial one
that is across keeps it going, and one that is back does not count. The partial finding has a wait of its own, and once that has paged, a whole cut that is across fires at once.

## What the merge got wrong

The first sweep of the new kernel was not clean. Each of these was a missing rule, and was mended as one.

| What happened | Found by | The rule that was missing |
|---|---|---|
| A leader that was always late never cut its open keys, and the first mend then held up every round | seeds | A round is held up for one query at most |
| A key's page resolved because another key fired | seed 8010970 | A group that is not SAFE keeps a stored state, even a calm one |
| A key read SAFE for 0.1 s after a site returned | seed 19001077 | Findings become whole only once every key is settled |
| Unwatched keys read SAFE after an edit, or as they found room | 15 of 12,000 seeds with no advice | "Not watched" lasts until every key is settled |
| A wait ended although an earlier tick was open, and back | seed 9007330 | No exception for plain rules: an open key's wait cannot end |
| A partial page was taken back by a tick older than itself | seed 9105105 | Only a cut changes whether the partial finding fires |
| A partial page resolved once the failing site was away too | the model check | The kernel stores over which sites it paged |
| With more alerts than fit one query, UNCERTAIN never ended | the model check | A whole cut is asked only for the keys that lack one |
| A forgotten key with `keep_firing_for` fired for good | the outside check | A key is remembered if a site names it, and not because it has an alert |
| A page resolved when a blind rule could see again | the outside check | It stays UNCERTAIN until a later cut finds it back |
| Two leaders had one term after the store went backward | plan 5030183 | Each coordinator has terms of its own |

The model check found two bugs that 66,000 seeds had not, and the outside check found more than that. None of the three replaces another.

Terms of its own have a price. A coordinator that is cut off and stands again and again moves its term by the number of coordinators each time, and so ahead of the clock.
The clock then protects epochs less well, should the store and every node lose their memory soon after it wins. That was not measured.

## Wrong guesses

- **That a recovery while blind should be a partial finding.** It mended 11 seeds in 3,000 and broke more than a dozen, since `keep_firing_for` then ran twice. Blindness only hides a SAFE.
- **That a checker's complaint about an empty cut was noise.** A cut of no sites is a finding while sites are missing, and must be none once they are back.
- **That a flooded seed which passes is mended.** See below.

## What the sweeps and the outside check still found

These were open at 5c04668, or came out of later sweeps. Each has a story or a [saved plan](../crates/lab/plans).

| What happened | Found by | The rule that was missing |
|---|---|---|
| `checked_through_tick` ran past a lost site, or was 0 | the outside check | A monitor that replaces another inherits the age of its statuses with them. It had none, so the other regions' was shown |
| A keyed rule was UNCERTAIN when a site returned within its maintenance | the outside check | A query that is under way asks a site that returns too |
| It was UNCERTAIN at an edit or a takeover, soon after a site's restart | the outside check | A void cut with nothing in doubt changes no status until the old ones are about to run out. That replaced the skipping of blank rounds |
| A silent key's page resolved | seeds 30015830, 9600354 | Only streams that can speak for a key may forget it |
| A key that had been unwatched was SAFE while it waited anew | seed 9001671 | It is *unconfirmed* until it fires or is back. So is an alert that stopped firing while its rule was blind, and the store holds both |
| A wait went on over a dip | seeds 30008334, 30016363, 40130492 | No judged tick is skipped: not when a rule sees again, not for a later cut, and not in an edit |
| A fleet whose cuts all took over a beat had no read lease | seed 30142591 | A late cut still settles its key through its own tick |
| A rule fired after its last region had recovered | seed 30115774 | A rule with no keys has no open key to wait for |
| A key was SAFE for one more `for` after a takeover | seed 30004877 | A change of labels limits the waits only of the regions that it moves a site between |
| A wait was dated back to before a missing site had leave | seed 40016693 | The fleet stores when each leave began |
| A region that lacked a site was SAFE for a moment | seeds 30012063, 41218753 | The read lease names a region by a site, so a replica allows for that site's former labels |

**Putting `by` in another order** resolved a rule's pages. To compare the names as sets would not have been enough: keys, stored alerts, waits and a site's memory of silent keys are all laid out
in that order. To sort the names would change those for running rules, and two releases would disagree during an upgrade. So an edit keeps the running order, in the stored file itself, and nothing else needs to know.

**A site that is back from maintenance** counts at the past ticks that are cut from then on (seed 30019044). The checker took that for an early wait. To refuse those ticks would put off a true alert by all of its `for`, so the checker was changed.

**Two gaps are left.** Under loss, a wait can start on a proof whose broken floor is still being sent again. The status is right, but `pending_since_tick` is untrue until that report comes (seed 41203567). And a new leader learns which keys were unwatched from the last read lease. After a cold start it has none, and a key that finds room just then is SAFE while it waits. To assume that all keys had been
unwatched was tried. It made old customers UNCERTAIN for a whole `for` at every start during a flood.

More wrong guesses:

- **That `checked_through_tick` was wrong because a round closes on silence.** dbf1e1c mended that, which was real. But the failures that remained all came within a second of an edit of the fleet.
- **That a key needs marking only when its wait starts.** A site can be lost between the round that has the key again and its cut. The mark has to outlast partial findings, an edit and a takeover, and each of those took a seed to find.
- **That the read lease needed a new field** to say which labels it speaks of. A replica that disagreed could then only answer UNCERTAIN for every region, and a saved plan became late.
- **That nothing compared the stored fleet with the one that was asked for.** The API did, so every call for maintenance hung from b66e4a8 to bd2db0f. The simulator does not go through the API, and the tests on real processes had not been run.

The kernel's six files **grew** from 1,379 lines to 1,503. `Cut::digest` now serves the pager too. `AlertState::paged_over` still has 0 as a special value, since that is what stores hold.

## What it costs

`safezone-lab backtest --scenario NAME --seed 41` at 800 sites, on the suite's cases, 1206719 against the kernel shortly before d586c88. That is **before** the
[bounds on keys](floods.md) landed. The rows of 10,000 sites were not run, and 14 of the 172 cases did not finish on both sides.

| Network | Cases | Over 5% dearer | Notes |
|---|--:|--:|---|
| clean | 82 | 0 | The worst is 0.6% more bytes |
| 1% loss, 70 ms apart | 76 | 2 | `customers` with `for` fell from 4.85 messages to 0.76, and from 324 broken promises to none |

One of the two is `median-correlation`, which tips into pushing by chance: over 21 seeds it costs 0.416 before and 0.405 after. The other is
`customers-sparse-bad-day` with `for`. Three seeds of five are dearer, and the means go from 1.96 messages and 1,218 bytes to **2.17 and 1,432**.

### After the bounds on keys and the announced transfers

All 172 cases were played again, 1206719 against f6a0d66, but on smaller fleets: `safezone-lab backtest --scenario NAME --seed 41 --coordinators 3 --sites 100`, with 50 sites for the `many-…` scenarios and
`--duration 10m` for the `customers…` ones. **Nothing was run at 800 or 10,000 sites.** A case is dearer if its messages or its bytes are.

| Network | Cases | Over 5% dearer | Median, messages and bytes |
|---|--:|--:|--:|
| clean | 86 | 2 | 0.0% and +0.2% |
| 1% loss, 70 ms apart | 86 | 31 | +4.2% and +4.2% |

That was not chance. It had two causes, both mended in 350fa5f.

- **Every probe made a standby suspect for ten heartbeats**, each of which then went twice (c9bb69e). A site cannot tell a lost packet from a paused standby, and under loss nearly every probe is for a lost packet.
  The first loss now costs one copy, and only a second in a row costs ten. Over three seeds, lossy `calm-correlation` went from 0.129 messages to 0.134, and now takes 0.128.
- **A keyed update that went on two links was only announced**, if it had over 350 bytes. Fetching it cost two messages and made the site late, so it was probed, and its standby stayed suspect for good.
  Now it goes unasked if its copies together fit the allowance.

With those mends, and for plain rules after [the ablation](ablation.md), the medians are +0.1% and +0.3% on the clean network, and +0.6% and +0.6% under loss. No case broke a promise. The dense `customers…` cases without `for`
and the clean `many-calm` ones were not played again. Four `opposing` cases were 5 to 8% dearer while widening had been removed, and are within 3% now that it is back. Two lossy `surge-entropy` cases are at 5%. The one with `for` is within 2% on three other seeds, and the other was not tried again.

| Messages and bytes, with `for = "1m"` unless it says otherwise | 1206719 | f6a0d66 | Mended |
|---|--:|--:|--:|
| `customers-bad-day` | 0.162, 542 | 0.191, 495 | 0.167, 497 |
| `customers-sparse-bad-day` | 0.145, 81 | 0.155, 85 | 0.150, 84 |
| `customers`, lossy, three seeds | 0.183, 81 | | **0.198**, 70 |
| `customers-sparse-bad-day`, lossy, four seeds of 20 minutes | 0.189, 105 | | **0.205**, 94 |
| `customers-bad-day`, lossy | 7.2, 33,636 | 0.482, 593 | 0.363, 841 |
| `customers`, lossy, without `for` | 13.4, 151,381 | 2.91, 565 | |

**Two lossy cases still take 8% more messages**, for over a tenth fewer bytes, and they do so on every seed. The cause was not isolated. A fetched part costs two messages, but on the bad day those explain at most a third of the difference.
The likely rest is that one packet lost between two coordinators makes dozens of relayed reports late at once, and each of those sites is probed and then sends copies.

## A flood that got worse

Seed 106 has keys of 1,000 bytes and a line of 568 kbit/s. A new leader asks every site to start its stream, the line fills, standbys miss the leader's heartbeat and stand,
and each asks for the streams again. The old kernel did this too. But more keys are now watched and pushed, so a start names 15 keys where it named 9, and the line stays full.

| The plan of seed 106 | Timings with a wrong answer |
|---|---|
| 1206719 | 1 of 30 |
| 9729ff3 | 7 of 7 |
| A site waits longer before each further copy of a bulky update | 8 of 12 |
| It also sends bulk to one candidate in 5 s | 3 of 12 |
| The wait is at most a tick for each packet, or else plan 5025246 is late (5c04668) | **15 of 30** |

**This regression is not mended.** It needs no loss, and the checker changed between the first row and the rest, which may account for a part of it.
Under its own timing the seed breaks no promise outright, but 82 of its changes are late (150 at 1206719). That is over the rate that
`the_first_200_seeds_break_no_promise` allows, so **that test fails**. A mark that left the seed out of the rate was reviewed, rejected and reverted.
The cure is that bulk never delays a heartbeat, and that a new leader need not ask for whole streams.

## What still fails

This section is from before these seeds were traced. [Their causes](triage.md) and [the latest sweeps](last-wrong-answers.md) have pages of their own.

Fresh seeds at 5c04668, as they first came out: `safezone-lab sim --seeds A..B --policy P`. None crashed. A seed counts under each promise that it broke.

| | shipped | none | random |
|---|--:|--:|--:|
| First seed | 30000000 | 30100000 | 30200000 |
| Seeds | 50,016 | 50,016 | 50,016 |
| **With a wrong answer** | **154** | **97** | **113** |
| Only late | 176 | not judged | not judged |
| `AlertInTime` | 49 | 22 | 29 |
| `UncertainOnlyWithCause` | 55 | | |
| `InputKept` | 31 | 26 | 23 |
| `NeverSafeWhileBlind` | 29 | 24 | 37 |
| `ConsistentCut` | 11 | 6 | 10 |
| `TrueAtCut` | 3 | 14 | 3 |
| `NeverSooner` | 5 | 2 | 9 |
| `RecoveryInTime` | 2 | 4 | 5 |
| Others | 1 | 1 | 1 |

For comparison, the old kernel had a wrong answer in 253 of 2,000 seeds, with `--without bounds`.

| Class | Seeds | What is known |
|---|---|---|
| A second process with a site's name is believed | 30001030, 30000022, 30000345 | Of 24 failures with an untrue or empty cut, 23 draw a clone or a duplicate. Only a few were read |
| The line into a coordinator is full | 44 of the shipped 154, such as 30000369 | The flood above |
