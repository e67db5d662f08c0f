# The journal

One file for each decision: the problem, what was tried and what it measured, and where we guessed wrong. Figures are those of the commit
that each names. [docs/](../docs) says how things are now.

Older entries use the names that the code had then:

| Then | Now |
|---|---|
| purse, pocket | message budget, token bucket |
| word, vouch | read lease, serve a status |
| pulse, knock | the leader's heartbeat, link probe |
| seat, roll | site progress, site tracker |
| gathering, outlook, habits, strain | pending cut, forecast, cost statistics, resync rate |
| paced, twin, mark | pushing, duplicate site, high-water mark |
| ledger (of pages), ledger (of a site) | paging state, sequencer |
| era, harm, doctor | generation, fault, mutate |

| The method | |
|---|---|
| [baseline](baseline.md) | The classic protocol, which everything is measured against |
| [floors](floors.md) | Why sites check at beats and write their own floors |
| [silence](silence.md) | What each mechanism earns, and how the tuning went |
| [kernel](kernel.md) | One small part that alone can say SAFE, and what a wait does while sites are missing |
| [one kernel](one-kernel.md) | Merging the keyed kernel into it, the bugs that the merge had, and what still fails |
| [near the limit](near-the-limit.md) | Polls in place of resyncs, bands, alarms, waits, and what each earns |
| [ablation](ablation.md) | Each part of the policy switched off in turn, and the five that went |
| [wire](wire.md) | Reports as lean as a bare push, and versions that let a fleet be upgraded a node at a time |
| [zones](zones.md), [expression zones](expression-zones.md) | Safe functions that are proved, for any statistic |
| [totals and windows](totals-and-windows.md), [default zones](default-zones.md) | Zones for counts, for several windows, and for keys that nobody has mentioned |
| [many keys](many-keys.md) | Ten thousand alerts for little more than a heartbeat |
| [exact values](exact-values.md) | Judging quickly, and never guessing |

| The site | |
|---|---|
| [parsing](parsing.md), [accumulation](accumulation.md) | From bytes to exact sums |
| [log](site-log.md), [window](site-window.md), [clock](site-clock.md) | What survives a crash, a change of rules, and a step in time |
| [groups](site-groups.md), [checkpoints](site-checkpoints.md) | Sums for keys that nobody declared, long windows, and a quick start |
| [a site's past](site-past.md) | What a site keeps through an edit, silent keys included, and groups on demand |
| [bad input](bad-input.md), [tail](tail.md) | Records that are flawed, late, refused or sent twice |
| [costs](site-costs.md), [estimates](estimates.md) | Processor, memory and disk, and how well `rules check` foresees a rule's cost |

| Trusting the sites | |
|---|---|
| [fleet time](fleet-time.md) | Why no node goes by its own wall clock |
| [duplicates](duplicate-sites.md), [bounds](site-bounds.md) | Two processes with one name, and a site that lies |
| [floods](floods.md) | Keys from the internet: fair shares of the leader, reports that fit, and doubting only the keys that were turned away |
| [large updates](large-updates.md) | A new leader was flooded. Sites now announce what is large, and the leader fetches it as fast as its line allows |

| The coordinator | |
|---|---|
| [store](store.md), [under load](coordinator-under-load.md) | Terms, epochs and failover |
| [a store for groups](store-for-groups.md), [charts](charts.md) | Thousands of changes at once, formats with versions, and a day of history |
| [election](election.md), [distance](distance.md), [half-open links](half-open-links.md) | Who takes over and when, across regions, and how sites find them |
| [pages](pages.md), [pages on a bad day](pages-on-a-bad-day.md), [one incident, one page](one-incident-one-page.md), [dashboard](dashboard.md), [credentials](credentials.md) | What on-call sees, and who may connect |
| [any customer](any-customer.md) | The value of a group that no site has mentioned, and counting keys that the leader does not know |
| [demo](demo.md) | How its saving is measured, and the settings in which there was none |

| Checking it | |
|---|---|
| [backtest](backtest.md), [simulator](simulator.md), [real processes](real-process-harness.md), [fuzzing](fuzzing.md) | The test beds, and the bugs that they found |
| [checker](checker.md) | Telling a wrong answer from a late one, and what is still excused |
| [saved plans](saved-plans.md) | Failures that outlive their seeds, the shrinker, and where a sweep's time goes |
| [the late seeds](late-seeds.md) | The seeds that are late with no loss, by cause |
| [missing sites](missing-sites.md) | One rule, in place of six, for how long a new leader waits for a site |
| [every failing seed](triage.md) | The wrong answers of 50,000 seeds by cause, and the rule that each lacked |
| [the last wrong answers](last-wrong-answers.md) | The rare causes that were left, the latest sweeps, and what still fails |
| [the edges](edges.md) | Seeds with string keys, tiny bounds and edits, and how many it takes to find each known fault |
| [network model](network-model.md) | TCP packet by packet, and how close it comes to real machines |
| [blind rules](blind-rules.md) | Learning that no site has a key, without a message from the quiet ones |
| [model check](model-check.md) | Every order of a few faults, on the shipped code |
| [planted bugs](planted-bugs.md) | Showing that the tests can fail, and the bug that only a lucky seed had caught |
| [one checker](one-checker.md) | Judging waits and 10,000 groups, and push with groups |
| [independent check](independent-check.md), [first use](first-use.md) | From outside, with fresh eyes |
| [packaging](packaging.md) | A static binary and a Debian package, the upgrade, and what CI tests of them |
| [a fair push](fair-push.md) | The rival gets a range coder, and our lead in bytes shrinks by more than half |
| [Prometheus](prometheus-rival.md) | The rival, run for real |
| [a host's record](test-bed-record.md), [full scale](full-scale.md) | 120 million records a second, and 10,000 sites, on 204 machines: what held and what did not |
