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
| [explain](explain.md) | Splitting a window by any field, from the logs, in a few rounds |
| [queries](queries.md) | A top of any value, previews, and how an incident is known to be a shadow |
| [query scans](query-scans.md) | The roofline of a query that reads the log, and acknowledgements and alerts beside it |
| [query faults](query-faults.md) | Queries in the simulator, and the wrong rows that it found |
| [zones](zones.md), [expression zones](expression-zones.md) | Safe functions that are proved, for any statistic |
| [totals and windows](totals-and-windows.md), [default zones](default-zones.md) | Zones for counts, for several windows, and for keys that nobody has mentioned |
| [many keys](many-keys.md) | Ten thousand alerts for little more than a heartbeat |
| [a ledger](ledger.md) | Statements by id in one resumable stream, what that replaced, and the wrong guesses |
| [what a ledger sends](ledger-traffic.md) | Its code, where its bytes first went, and the tuning that gained nothing |
| [a third fewer bytes](ledger-bytes.md) | Five steps, withheld ids and rules in step; what each mechanism gains alone, and what is still missed |
| [every kind of keyed rule](kinds-of-rules.md) | Why totals were pushed for good; whole shares, close floors, spare lenders, and what each gains alone |
| [two messages for a slow round](replies-that-wait.md) | Replies that go with the next heartbeat, where a ledger's bytes go, and shorter reports in a hover |
| [distinct counts](distinct-counts.md), [their outside check](outside-check-of-distinct-counts.md) | Totals as a bound, hashes only beyond it, and the wrong guesses |
| [the leader's cost](leaders-cost.md) | A million keys at 800 sites: the roofline, a book with running totals, rules side by side, and what is still missed |
| [the leader's cores](leaders-cores.md) | Why a leader that was behind had idle cores and steps of seconds, and how its steps are shared out and fitted to the machine |
| [a site's statements](statements-at-a-site.md) | The margins of a key, what a site says of them and leaves out, and witnesses against silence |
| [exact values](exact-values.md) | Judging quickly, and never guessing |

| Incidents, edits and restores | |
|---|---|
| [returned sites](returned-sites.md), [words from the mirror](words-from-the-mirror.md) | Why a closed hole and a takeover no longer hide a crossing |
| [nine rules](nine-rules.md), [what was still wrong](pages-after-the-rules.md), [six more](six-wrong-pages.md), [the last ones](last-wrong-pages.md) | What decides a page in place of shares of blame, and why more pages were missed or stuck |
| [generations](generations.md), [the check of edits](check-of-edits.md) | A restore keeps the configuration and the history, and nothing else. Every edit goes through one check |
| [the pager's cells](pager-cells.md) | The pager keeps a state, and not a queue |
| [incidents](incidents.md), [gaps](gaps.md) | One stored machine decides each incident, on evidence that is never whole |
| [delivery](delivery.md), [the list](list-of-incidents.md), [the dashboard](dashboard-of-incidents.md) | Everything else only renders it |
| [tables](tables.md) | A limit and an owner for each customer, and a rule file for each team |
| [edits](edits.md) | Reconciling, and making a rule before its old version is broken off |
| [witnessed epochs](witnessed-epochs.md), [lost memory](lost-memory.md), [accepting a loss](accept-loss.md), [copying a store](store-copy.md), [leads about pages and restores](leads-of-pages-and-restores.md) | What is known after a disk is lost, restored or moved |
| [the store's crate](store-crate.md), [scopes](scope-statuses.md), [batches](store-batches.md), [takeovers](statuses-outlast-terms.md), [waits](stored-waits.md), [storms](storms.md), [their timeline](storm-timeline.md), [their keys side by side](storms-side-by-side.md), [their pages](pages-in-a-storm.md) | Statuses that are stored, and never inferred |
| [one wire version](one-wire-version.md) | Why the older ones went |

| The site | |
|---|---|
| [sources](sources.md), [dated batches](dated-batches.md) | Shippers say what they cover, and a batch leaves the window by its own time |
| [connectors](connectors.md), [the import](import-of-vectors.md) | `tail` and `scrape` count their input or leave a hole, and the import models PromQL's vectors |
| [lines](one-reading-of-a-line.md), [times](times-of-real-logs.md), [envelopes](values-and-envelopes.md), [absent fields](absent-fields.md) | Real logs are read rightly, or refused |
| [fast parsers](parsers-near-the-limit.md), [a site beside its last release](site-beside-1a9b12ab.md) | What each way in costs |
| [pairs](pairs.md) | A site of two machines, and the holes that its design had |
| [pairs-and-bad-disks](pairs-and-bad-disks.md) | What a pair does about files that are deleted, damaged or old, and how lost batches count again |
| [quick-restart](quick-restart.md) | Where the restart of a site with a million keys goes, and how it was halved |
| [parsing](parsing.md), [accumulation](accumulation.md) | From bytes to exact sums |
| [log](site-log.md), [window](site-window.md), [clock](site-clock.md) | What survives a crash, a change of rules, and a step in time |
| [groups](site-groups.md), [their shared table](shared-table.md), [checkpoints](site-checkpoints.md) | Sums for keys that nobody declared, long windows, and a quick start |
| [a site's processor time](site-processor-time.md) | Prefetching, threads for a large tick, and a check of many keys at once: each gain, and the distance from the roofline |
| [a site near its limit](site-near-the-limit.md) | One table for many rules, small batches and 8 cores: what each change gained, and what is missed |
| [a full table](full-table.md) | How a flood of made-up keys hides no busy one |
| [a site's past](site-past.md) | What a site keeps through an edit, silent keys included, and groups on demand |
| [fitting a fleet](fitting-a-fleet.md) | Scraping exporters, importing Prometheus's rules, and sites that add themselves |
| [bad input](bad-input.md), [tail](tail.md), [absent series](absent-series.md) | Records that are flawed, late, refused or sent twice |
| [costs](site-costs.md), [estimates](estimates.md) | Processor, memory and disk, and how well `rules check` foresees a rule's cost |

| Trusting the sites | |
|---|---|
| [fleet time](fleet-time.md) | Why no node goes by its own wall clock |
| [duplicates](duplicate-sites.md), [bounds](site-bounds.md) | Two processes with one name, and a site that lies |
| [floods](floods.md) | Keys from the internet: fair shares of the leader, reports that fit, and doubting only the keys that were turned away |
| [large updates](large-updates.md) | A new leader was flooded. Sites now announce what is large, and the leader fetches it as fast as its line allows |

| The coordinator | |
|---|---|
| [statuses across terms](statuses-across-terms.md), [a starved leader](starved-leader.md), [the validity of a key](validity-of-a-key.md) | Why a takeover or a storm need take no status away |
| [store](store.md), [under load](coordinator-under-load.md) | Terms, epochs and failover |
| [a store for groups](store-for-groups.md), [charts](charts.md) | Thousands of changes at once, formats with versions, and a day of history |
| [election](election.md), [distance](distance.md), [the beat under loss](beat-under-loss.md), [two routes](two-routes.md), [the mirror](mirror.md), [overload](overload.md), [half-open links](half-open-links.md) | Who takes over and when, across regions, and how sites find them |
| [pages](pages.md), [pages on a bad day](pages-on-a-bad-day.md), [one incident, one page](one-incident-one-page.md), [dashboard](dashboard.md), [on call](on-call.md), [credentials](credentials.md) | What on-call sees, and who may connect |
| [any customer](any-customer.md) | The value of a group that no site has mentioned, and counting keys that the leader does not know |
| [demo](demo.md) | How its saving is measured, and the settings in which there was none |

| Checking it | |
|---|---|
| [judging pages by the rules](judging-pages-by-the-rules.md) | The checker of the nine rules, and their score beside that of b222729a |
| [five redesigns at once](five-redesigns.md), [their changes to tests](review-of-tests-changed-after-b222729a.md), [an outside check](outside-check-of-the-redesigns.md) | What was run on them together, what failed, and what is left to do |
| [an outside check of 0.3.0](outside-check-of-0.3.0.md) | Every promise on the last builds, the upgrade from 0.2.0, and five late changes with their opposites |
| [backtest](backtest.md), [simulator](simulator.md), [real processes](real-process-harness.md), [fuzzing](fuzzing.md) | The test beds, and the bugs that they found |
| [checker](checker.md) | Telling a wrong answer from a late one, and what is still excused |
| [judges that excuse less](judges-that-excuse-less.md), [tests that went with rewrites](tests-that-went-with-rewrites.md) | The excuses that were taken out of the checker, and what covers the faults whose scripts no longer run |
| [sweeps of every kind](sweeps-of-every-kind.md) | The latest fresh seeds, and each that failed |
| [wrong seeds](wrong-seeds.md) | Sweeps, and the cause of each wrong seed |
| [judging pages](judging-pages-by-incident.md), [an ordinary week](ordinary-week.md), [the redesigns from outside](outside-check-of-the-redesigns.md), [the ledger from outside](outside-check-of-the-ledger.md) | Incident by incident, in fleets that are never whole |
| [saved plans](saved-plans.md) | Failures that outlive their seeds, the shrinker, and where a sweep's time goes |
| [the late seeds](late-seeds.md) | The seeds that are late with no loss, by cause |
| [missing sites](missing-sites.md) | One rule, in place of six, for how long a new leader waits for a site |
| [every failing seed](triage.md) | The wrong answers of 50,000 seeds by cause, and the rule that each lacked |
| [the last wrong answers](last-wrong-answers.md) | The rare causes that were left after that |
| [the edges](edges.md) | Seeds with string keys, tiny bounds and edits, and how many it takes to find each known fault |
| [network model](network-model.md) | TCP packet by packet, and how close it comes to real machines |
| [heavy loss](heavy-loss.md) | Why a fleet that loses 30% of its packets is judged by its rate of findings |
| [blind rules](blind-rules.md) | Learning that no site has a key, without a message from the quiet ones |
| [model check](model-check.md) | Every order of a few faults, on the shipped code |
| [planted bugs](planted-bugs.md) | Showing that the tests can fail, and the bug that only a lucky seed had caught |
| [one checker](one-checker.md) | Judging waits and 10,000 groups, and push with groups |
| [the mirror](outside-check-of-the-mirror.md), [the pager and the rounds](outside-check-of-the-pager-and-the-rounds.md) and [overload](outside-check-of-overload.md), from outside | The latest runs on real processes, and the review of the changed tests |
| [testers of ff81bee6](testers-of-ff81bee6.md) | What they tried on that release, on 93567dac and on the fixes of each, what held, and the leads that are left |
| [fixes after 93567dac](fixes-after-93567dac.md), [their changes to tests](review-of-tests-changed-after-93567dac.md) | What was run on them, what they cost, and what went wrong |
| [fixes after f9bd6531](fixes-after-f9bd6531.md), [their changes to tests](review-of-tests-changed-after-f9bd6531.md) | The same, with every run at 800 real sites |
| [fixes after eda14fda](fixes-after-eda14fda.md), [their changes to tests](review-of-tests-changed-after-eda14fda.md) | The same, with the latest record against the promises |
| [first fixes after ff81bee6](first-fixes-after-ff81bee6.md), [their changes to tests](review-of-tests-changed-after-ff81bee6.md) | What was run on them, what was undone, and what is left |
| [storms and restarts](outside-check-of-storms-and-restarts.md), from outside | A rolling upgrade in storms, pairs with two bad disks, fresh seeds, and what the changed tests no longer cover |
| [every promise](outside-check-of-every-promise.md), [testers](testers.md), [attacks on the edge](attacks-on-the-edge.md), [variants](variants-of-the-fixed-bugs.md) | Earlier checks from outside, and attacks on the fixes that came of them |
| [sweeps after the fixes](sweeps-after-the-fixes.md), [their cost](cost-of-the-fixes.md) | What those fixes mended, and the traffic before and after |
| [the stricter checker](review-of-the-stricter-checker.md), [three changes to tests](review-of-three-changes-to-tests.md), [chance failures](tests-that-failed-by-chance.md) | Reviews of tests that were changed |
| [the black-box checks' chance failures](black-box-judges-that-failed-by-chance.md), [tests changed after a1867fe9](review-of-tests-changed-after-a1867fe9.md) | 87 runs traced, a second reading, and a stricter checker of keys |
| [the checker after the merge](checker-after-the-merge.md) | What it now demands, where it asked for too much, and the last sweeps and scores |
| [independent check](independent-check.md), [first use](first-use.md) | From outside, with fresh eyes |
| [packaging](packaging.md) | A static binary and a Debian package, the upgrade, and what CI tests of them |
| [the layout of the protocol](layout-of-the-protocol.md) | Provers, statuses and pages with no circle between them, what is left, and two installs from outside the checkout |
| [a review of the black-box judges](review-of-the-black-box-judges.md) | Nine changes, and why each is sound |
| [tests in phases](ci-in-phases.md) | What the tests on real processes need, and judges that excuse less |
| [what earlier releases changed](changes-of-earlier-releases.md) | The lists that the changelog no longer holds |
| [a shorter manual](shorter-manual.md) | From 83,000 words to 45,000: what was cut, what moved where, and what was checked |
| [a first reading of the manual](first-reading-of-the-manual.md) | Ten stories predicted and played, a fleet set up from the guides, and what was put back |
| [earlier figures](earlier-figures.md), [relays](relays.md) | What the page of performance no longer holds, and 100,000 sites on paper |
| [a fair push](fair-push.md) | The rival gets a range coder, and our lead in bytes shrinks by more than half |
| [Prometheus](prometheus-rival.md) | The rival, run for real |
| [a host's record](test-bed-record.md), [full scale](full-scale.md) | 120 million records a second, and 10,000 sites, on 204 machines: what held and what did not |
| [the run at the target](run-at-the-target.md) | A million customers under ten rules at 800 real sites, and how to judge that |
| [a busy leader](a-busy-leader.md) | Why each rule has its own end in the read lease, and why long steps count against no site |
| [fewer probes and scans](fewer-probes-and-scans.md) | What the messages under ten rules are, why slow rules share one tick, and what a step looks at |
| [asking ahead](asking-ahead.md) | Each message counted by its cause, and keys that are asked for before they open |
| [takeovers and restarts at the target](takeovers-and-restarts-at-the-target.md) | Why a new leader called healthy sites missing, what a restart costs a round, and what is still late |
| [where the time goes](where-the-time-goes.md), [and after the mends](where-the-time-goes-after-the-mends.md) | Each phase of the run at the target beside its limit, what it waits for, and what stands in the way |
| [the goals for silence and storms](goals-for-silence-and-storms.md) | Each goal's figure, roofline and obstacle, and what is worse than in 0.2.0 |
| [every site restarts](every-site-restarts.md) | The run at the target with pairs and a restart of all 800 sites, and its messages by kind |
| [the target on the changed leader](the-target-on-the-changed-leader.md) | The latest run on many machines, where its time goes, and what stands in the way |
| [holes and last words](holes-and-last-words.md), [goodbyes](goodbyes.md), [takeovers when sites differ](takeovers-when-sites-differ.md) | What a site's leaving costs the leader, and what each change gained |
| [the cost of a statement](cost-of-a-statement.md) | The book and the coder, and why the leader cannot yet fit in 4 GiB |
| [errands](errands.md), [hysteresis](hysteresis.md), [families](families.md) | Slow rules on threads of their own, fewer questions about keys near their limits, and sharing sums between rules, which lost |
| [where 0.3.0 stands](where-0.3.0-stands.md) | What was met and missed, what was run on the last code, and what to do next |
| [rounds that fall behind](late-rounds.md) | Why keyed rules had no status under loss and with sites away, and how a late round catches up |
| [holding the sites](holding-the-sites.md) | Why a leader that was behind never caught up, and what an overloaded round costs now |

## Bugs

[bugs/](bugs/README.md) has one file for each: open, fixed, or a limit of what can be known. [The fixes after a8ed07c0](fixes-after-a8ed07c0.md) has what they closed, caused and cost.
