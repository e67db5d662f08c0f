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
| [zones](zones.md), [expression zones](expression-zones.md) | Safe functions that are proved, for any statistic |
| [totals and windows](totals-and-windows.md), [default zones](default-zones.md) | Zones for counts, for several windows, and for keys that nobody has mentioned |
| [many keys](many-keys.md) | Ten thousand alerts for little more than a heartbeat |
| [a ledger](ledger.md) | Statements by id in one resumable stream, what that replaced, and the wrong guesses |
| [what a ledger sends](ledger-traffic.md) | Its code, where its bytes go, the policies that were tried, and why it misses an eighth of push |
| [a site's statements](statements-at-a-site.md) | The margins of a key, what a site says of them and leaves out, and witnesses against silence |
| [exact values](exact-values.md) | Judging quickly, and never guessing |

| Incidents, edits and restores | |
|---|---|
| [incidents](incidents.md), [gaps](gaps.md) | One stored machine decides each incident, on evidence that is never whole |
| [delivery](delivery.md), [the list](list-of-incidents.md), [the dashboard](dashboard-of-incidents.md) | Everything else only renders it |
| [tables](tables.md) | A limit and an owner for each customer, and a rule file for each team |
| [edits](edits.md) | Reconciling, and making a rule before its old version is broken off |
| [witnessed epochs](witnessed-epochs.md), [lost memory](lost-memory.md), [accepting a loss](accept-loss.md), [copying a store](store-copy.md) | What is known after a disk is lost, restored or moved |
| [the store's crate](store-crate.md), [scopes](scope-statuses.md), [batches](store-batches.md), [takeovers](statuses-outlast-terms.md), [storms](storms.md) | Statuses that are stored, and never inferred |
| [one wire version](one-wire-version.md) | Why the older ones went |

| The site | |
|---|---|
| [lines](one-reading-of-a-line.md), [times](times-of-real-logs.md), [envelopes](values-and-envelopes.md), [absent fields](absent-fields.md) | Real logs are read rightly, or refused |
| [fast parsers](parsers-near-the-limit.md), [a shared table](shared-table.md), [a site beside its last release](site-beside-1a9b12ab.md) | What each way in costs |
| [parsing](parsing.md), [accumulation](accumulation.md) | From bytes to exact sums |
| [log](site-log.md), [window](site-window.md), [clock](site-clock.md) | What survives a crash, a change of rules, and a step in time |
| [groups](site-groups.md), [their shared table](shared-table.md), [checkpoints](site-checkpoints.md) | Sums for keys that nobody declared, long windows, and a quick start |
| [a site near its limit](site-near-the-limit.md) | One table for many rules, small batches and 8 cores: what each change gained, and what is missed |
| [a full table](full-table.md) | How a flood of made-up keys hides no busy one |
| [a site's past](site-past.md) | What a site keeps through an edit, silent keys included, and groups on demand |
| [fitting a fleet](fitting-a-fleet.md) | Scraping exporters, importing Prometheus's rules, and sites that add themselves |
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
| [election](election.md), [distance](distance.md), [the beat under loss](beat-under-loss.md), [two routes](two-routes.md), [the mirror](mirror.md), [half-open links](half-open-links.md) | Who takes over and when, across regions, and how sites find them |
| [pages](pages.md), [pages on a bad day](pages-on-a-bad-day.md), [one incident, one page](one-incident-one-page.md), [dashboard](dashboard.md), [credentials](credentials.md) | What on-call sees, and who may connect |
| [any customer](any-customer.md) | The value of a group that no site has mentioned, and counting keys that the leader does not know |
| [demo](demo.md) | How its saving is measured, and the settings in which there was none |

| Checking it | |
|---|---|
| [backtest](backtest.md), [simulator](simulator.md), [real processes](real-process-harness.md), [fuzzing](fuzzing.md) | The test beds, and the bugs that they found |
| [checker](checker.md) | Telling a wrong answer from a late one, and what is still excused |
| [judging pages](judging-pages-by-incident.md), [an ordinary week](ordinary-week.md), [the redesigns from outside](outside-check-of-the-redesigns.md), [the ledger from outside](outside-check-of-the-ledger.md) | Incident by incident, in fleets that are never whole |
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
| [earlier figures](earlier-figures.md), [relays](relays.md) | What the page of performance no longer holds, and 100,000 sites on paper |
| [a fair push](fair-push.md) | The rival gets a range coder, and our lead in bytes shrinks by more than half |
| [Prometheus](prometheus-rival.md) | The rival, run for real |
| [a host's record](test-bed-record.md), [full scale](full-scale.md) | 120 million records a second, and 10,000 sites, on 204 machines: what held and what did not |

## Bugs

One file for each: how it showed, its cause, the fix and its test. [What the fixes cost in all](cost-of-the-fixes.md) has the traffic before and after. They were checked
[from outside](outside-check-of-every-promise.md) (again [after the redesigns](outside-check-of-the-redesigns.md)) and by [sweeps](sweeps-after-the-fixes.md) under [a stricter checker](review-of-the-stricter-checker.md). A few [tests failed by chance](tests-that-failed-by-chance.md).
[Testers](testers.md) then attacked the programs, and each fix that came of that.
A name such as `bad_sector_stops_site`, given as a bug's reproduction or with how it showed, is that of a script of the outside review of `010f926`. Those scripts are not in this repository. Each file ends with the tests that are.

### Open

- [One frame of a site's stream may take a gigabyte at the leader](bug-frame-can-claim-much-memory.md)
- [An incident pages Alertmanager again if etcd is lost a second time](bug-adopted-id-is-lost-with-etcd.md)
- [`audit` can neither confirm nor contradict the SAFE of a forgotten key](bug-audit-cannot-judge-a-forgotten-key.md)
- [After a cold start in a flood, a watched key that crosses is UNCERTAIN until it fires](bug-cold-start-in-a-flood-doubts-watched-keys.md)
- [After every coordinator restarts with a long history, the first answers can be late](bug-cold-start-with-a-long-history-is-late.md)
- [An edit and then a takeover can page a webhook again](bug-edit-and-takeover-repeat-a-page.md)
- [A large flood puts every calm customer in doubt while it lasts](bug-flood-at-several-sites-doubts-all.md)
- [Two seeds with tables are UNCERTAIN for too long, and are not traced](bug-two-untraced-seeds-with-tables.md)
- [Four fresh seeds are late, and are not traced](bug-four-untraced-late-seeds.md)
- [A jammed site holds up a lone coordinator that starts on a wrong clock](bug-jammed-site-holds-up-the-clock.md)
- [A key can be late just after another rule is edited](bug-key-is-late-after-an-edit.md)
- [Single keys are late after a failover under packet loss](bug-keys-are-late-after-a-failover-under-loss.md)
- [On saturated cores with a slow disk, alerts and pages are late](bug-late-on-saturated-cores.md)
- [A rule whose keys change by tens of thousands at once is late, and has no status meanwhile](bug-mass-change-is-slow-to-store.md)
- [A rule whose table does not exist is SAFE](bug-missing-table-is-safe.md)
- [An outage that begins around a takeover or an edit is not paged while a site is missing](bug-outage-around-a-takeover-is-not-paged.md)
- [A partial finding can be a few tenths of a second late after sites return, or after a takeover](bug-partial-finding-is-late-after-a-return.md)
- [Rare seeds give a wrong page or status](bug-rare-wrong-pages.md)
- [A slow keyed rule can have no status for seconds when sites lose power](bug-slow-rule-has-no-status-after-sites-lose-power.md)
- [A takeover soon after a flood puts old keys in doubt](bug-takeover-after-a-flood-doubts-old-keys.md)
- [On a narrow line, statuses are late after a takeover or a site's return](bug-state-outgrows-the-line.md)
- [A storm that meets a failover is late](bug-storm-across-a-failover-is-late.md)

### Limits

Each has two worlds that look the same to the product, and need opposite answers.

- [After a clone was believed, its site can be doubted for longer than is promised](bug-doubt-after-a-duplicate-lasts-too-long.md)
- [A window that is shortened to finer steps is UNCERTAIN for its new length](bug-finer-steps-are-in-doubt.md)
- [An alert that a restored store has forgotten can be SAFE if the sites do not remember it](bug-forgotten-alert-that-no-site-remembers-is-safe.md)
- [A key that finds room stays UNCERTAIN for longer than the guarantees allow](bug-key-that-found-room-waits-out-its-for.md)
- [A leader whose `POST` alone fails at a webhook is replaced late](bug-leader-whose-posts-fail-is-replaced-late.md)
- [A log format's last variable took in the rest of the line](bug-log-format-last-variable-takes-the-rest.md)
- [After a long outage of the coordinators, a value that crossed meanwhile is UNCERTAIN, and not pending](bug-long-outage-doubts-a-new-wait.md)
- [A webhook that takes over a second no longer gets one page at a time](bug-slow-webhook-gets-several-requests.md)
- [`tail` sends a log again if an edit has left nothing of its lines](bug-tail-resends-a-rewritten-log.md)
- [After a flood and two quick edits, a rule is UNCERTAIN for too long](bug-two-edits-prolong-the-doubt-after-a-flood.md)

### Fixed

- [A restart of Alertmanager just after a resolution swallowed it, and the next page too](bug-alertmanager-restart-swallows-next-page.md)
- [After Alertmanager had stalled, a finished alert stayed firing there and hid the next incident](bug-alertmanager-stall-stops-corrections.md)
- [A customer's page resolved when the last of its requests began to fail](bug-all-failing-customer-is-safe.md)
- [An Arrow decimal matched no category, and made a key of its own](bug-arrow-decimal-is-other.md)
- [`audit` vouched for the SAFE of a silent key that may have been forgotten too soon](bug-audit-accepts-a-key-forgotten-too-soon.md)
- [`audit` called a true alert forged if a site had lost an old segment](bug-audit-accuses-a-true-alert-over-a-lost-segment.md)
- [`audit` called the recovery of a forgotten key forged](bug-audit-contradicts-a-forgotten-key.md)
- [`audit` called the end of a region's alert forged](bug-audit-contradicts-ended-group.md)
- [`audit` could be refused while the store lacked an edit](bug-audit-is-refused-while-the-store-is-behind.md)
- [A backtest reported broken promises for a rule that is grouped by site](bug-backtest-accuses-a-rule-by-site.md)
- [`backtest` called a rule SAFE that could see nothing](bug-backtest-blind-rule-is-safe.md)
- [One site without keys excused any doubt in `backtest`'s checker](bug-backtest-checker-excuses-too-much.md)
- [In `backtest`'s checker, the right reason in one region excused a wrong one in another](bug-backtest-checker-mixes-regions.md)
- [One line from the future made `backtest` leave out the rest of a log](bug-backtest-one-future-line-drops-the-rest.md)
- [In `backtest`, the rivals forgot that a rule fires when it had no value for a moment](bug-backtest-rivals-forget-an-alert-in-a-lull.md)
- [A backup from before a rollback passed for intact, and resolved a later incident](bug-backup-from-before-a-rollback.md)
- [A resolution that was waiting in a backup ended a later incident](bug-backup-repeats-a-resolution.md)
- [A resolution that was waiting in a backup closed a page while its rule was UNCERTAIN](bug-backup-resolves-while-uncertain.md)
- [A mistake in one file of the credentials kept a revoked site in](bug-bad-file-blocks-revocation.md)
- [A site never starts again after a bad sector](bug-bad-sector-stops-site.md)
- [A site stamps a batch with a tick that had ended](bug-batch-stamped-early.md)
- [A page resolved when its rule went blind while a site was missing](bug-blind-partial-page-resolves.md)
- [A blind rule was SAFE for a moment when a site was retired](bug-blindness-leaves-with-its-site.md)
- [A blind rule was SAFE as its records moved between regions](bug-blindness-moves-between-regions.md)
- [Beside a missing site, two short spells of blindness add up to `uncertain_for`](bug-blips-add-up-to-uncertain-for.md)
- [A page resolved when the failing site stopped taking records](bug-blocked-site-resolves-page.md)
- [While one site took no records, a second incident paged nobody](bug-blocked-site-swallows-next-page.md)
- [Two edits in a row forget a silent key that had no room](bug-borrowed-table-forgets-a-silent-key.md)
- [A clone that ran just after a link was reset leaves its rules in doubt](bug-brief-clone-is-doubted-for-a-window.md)
- [A burn rate paged nobody while part of its window was unknown](bug-burn-rate-is-mute-over-part-of-its-window.md)
- [Calm keys were UNCERTAIN for a moment when a flooded rule stopped firing](bug-calm-key-is-doubted-as-its-rule-stops-firing.md)
- [A calm key kept a reason that was over, or was another region's](bug-calm-key-keeps-a-stale-reason.md)
- [A calm fleet was asked for all its keys, and that deposed the leader](bug-calm-keys-are-all-asked-for.md)
- [Keys that had only been pending stayed in the store for good](bug-calm-keys-stay-stored.md)
- [The warning that a certificate would end resolved when it did](bug-certificate-alert-ends-too.md)
- [The outside check takes the end of a joined alert for the end of the next incident](bug-check-confuses-a-joined-alert-with-the-next.md)
- [The outside check missed a partial finding that was paged beside its open alert](bug-check-misses-a-joined-partial-finding.md)
- [The simulator's checker failed runs that kept every promise](bug-checker-asks-too-much.md)
- [The simulator's checker passed runs in which clients got a wrong answer](bug-checker-excuses-wrong-answers.md)
- [The checker forbade a resolution for a new `by` that had since been undone](bug-checker-misses-a-new-by-that-was-undone.md)
- [The checker expected a site that was down to recall a key which it had forgotten](bug-checker-recalls-a-forgotten-key.md)
- [The checker expected a new rule to know a key that fell silent while its site was retired](bug-checker-recalls-a-key-of-a-retired-site.md)
- [The checker expected a dip between two looks to end the doubt after late records](bug-checker-sees-a-dip-between-two-looks.md)
- [The checker shortened a wait before the edit that shortened it](bug-checker-shortens-a-wait-before-its-edit.md)
- [After large edits, nobody could lead](bug-claim-outgrows-etcd.md)
- [A step back of a lone coordinator's clock set back its only site, which was then missing](bug-clock-step-at-a-start-sets-back-the-only-site.md)
- [A clone keeps a site on an old disk from getting its new log id, which prolongs the doubt](bug-clone-delays-a-new-log-id.md)
- [A clone's records are left out in silence once the real site restarts](bug-clone-forks-the-log.md)
- [A key that had not been watched was SAFE after a cold start](bug-cold-start-calls-unwatched-key-safe.md)
- [A token that was commented out stayed good](bug-commented-out-token-stays-good.md)
- [A commoner name passes for a rename, and made-up names hide one](bug-commoner-name-passes-for-a-rename.md)
- [A batch that could never be taken was told to try again](bug-compressed-batch-gets-429-for-ever.md)
- [A keyed rule is UNCERTAIN for a moment when the leader loses its direct links as a site is added](bug-crowd-is-doubted-on-dead-links.md)
- [Crowds on the calls that take no turns delayed statuses and pages](bug-crowds-that-take-no-turn.md)
- [A formula that is not linear blamed the wrong sites](bug-curved-formula-blames-wrongly.md)
- [A keyed rule's cut lacks batches after an upgrade and three edits](bug-cut-lacks-batches-after-an-upgrade.md)
- [A key's cut named batches that its value left out](bug-cut-names-uncounted-batches.md)
- [A cut of no site outlasted the return of most sites](bug-cut-of-no-site-outlasts-a-return.md)
- [After three edits, a keyed rule's cut left out batches that its value counted](bug-cut-omits-batches-after-edits.md)
- [A partial finding waited for a site of which neither process was believed](bug-cut-waits-for-a-site-that-runs-twice.md)
- [A store that was damaged among its notes aborted the coordinator with a panic](bug-damaged-notes-panic.md)
- [The test of a store with damaged notes failed now and then](bug-damaged-notes-test-fails-by-chance.md)
- [Behind a proxy, the dashboard showed no group's value](bug-dashboard-403-behind-proxy.md)
- [Under `resolve_on_partial`, the dashboard showed CALM while a page was open](bug-dashboard-calm-with-open-page.md)
- [The dashboard's strip was once measured as green over an outage](bug-dashboard-first-frame-is-green.md)
- [The dashboard painted a time with no coordinator green](bug-dashboard-paints-outage-safe.md)
- [A rule grouped by a field such as `3ds` never reached Alertmanager](bug-digit-field-never-pages.md)
- [A page for a drop in traffic resolved when the outage became total](bug-drop-to-nothing-resolves.md)
- [A dropped field can look just like errors that have ended](bug-dropped-field-looks-like-ended-errors.md)
- [A page could stay open at a webhook for good, after a long stop, a failover and a flood](bug-dropped-resolution-passes-for-delivered.md)
- [The checker asked for the page of an alert that an edit had ended before anyone could page](bug-edit-at-a-takeover-overtakes-a-page.md)
- [A harmless edit throws away a day's sums](bug-edit-drops-long-window.md)
- [An edit of `where` makes a silent customer SAFE](bug-edit-forgets-silent-key.md)
- [An edit in the last seconds of a key's wait can start that wait again](bug-edit-near-the-end-of-a-wait-restarts-it.md)
- [Listing the value that fails as "other" resolves its page](bug-edit-of-a-by-field-resolves-page.md)
- [An edit of a setting put thousands of firing keys in doubt for a moment](bug-edit-of-a-setting-doubts-firing-keys.md)
- [An edit of a limit can resolve a page on a cut from before the edit](bug-edit-resolves-on-an-older-cut.md)
- [An edit resolves a page while a site is missing](bug-edit-resolves-partial-page.md)
- [Quick edits of labels during a flood make a watched key UNCERTAIN for a moment](bug-edits-in-a-flood-doubt-a-watched-key.md)
- [Edits in a row keep a new leader from serving a rule whose keys need many queries](bug-edits-in-a-row-keep-a-new-leader-from-serving.md)
- [Edits in a row kept a returning site missing](bug-edits-in-a-row-keep-a-returning-site-missing.md)
- [Nothing paged while a script made one edit after another](bug-edits-in-a-row-stop-alerts.md)
- [A run of edits of labels keeps a narrow line full, and a keyed rule UNCERTAIN](bug-edits-keep-a-narrow-line-full.md)
- [A site that returned on an empty disk delayed the finding of a rule that had been added](bug-empty-disk-delays-an-added-rules-finding.md)
- [An empty file removed every rule](bug-empty-file-removes-every-rule.md)
- [An alert with an empty label was never corrected in Alertmanager](bug-empty-label-hides-an-alert.md)
- [A pause in one kind of log is taken for a renamed field](bug-ended-traffic-is-taken-for-a-renamed-field.md)
- [Epochs went backward when everything had forgotten the term, and a clock was behind](bug-epoch-goes-back-on-a-slow-clock.md)
- [The estimate could be stale without bound](bug-estimate-is-stale-for-good.md)
- [A coordinator with credentials could talk to etcd in the clear](bug-etcd-in-clear-under-credentials.md)
- [Each coordinator left one more watch open at each member of etcd every 10 s](bug-etcd-watches-pile-up.md)
- [With a whole region missing, the evidence was 57 years old](bug-evidence-is-57-years-old.md)
- [A site whose certificate has ended takes no records, and its rules stay SAFE](bug-expired-site-stays-safe.md)
- [After a renewal that failed, `certs list` showed dates that no certificate had](bug-failed-renew-shows-new-dates.md)
- [A page that failed could be tried again without any pause, and hold up its rule for good](bug-failing-page-is-tried-without-a-pause.md)
- [One site's large updates could stop each leader in turn](bug-fetched-parts-stop-the-leader.md)
- [A flood of firing keys delayed other rules' pages](bug-firing-flood-delays-other-pages.md)
- [A flood of one rule's pages made other rules' pages vanish](bug-firing-flood-loses-other-pages.md)
- [Made-up keys make every site drop its link until a restart](bug-firing-names-cut-every-link.md)
- [An interrupted first start stopped every later one](bug-first-start-spoils-store.md)
- [After a flood, old customers that begin to fail never fire](bug-flood-elsewhere-hides-old-hosts.md)
- [A flood in waves made hundreds of its site's old customers fire late](bug-flood-in-waves-takes-the-names-of-old-keys.md)
- [A flood that fails in waves kept old customers of its site from firing](bug-flood-in-waves-takes-the-room-of-old-keys.md)
- [A healthy key is paged for silence when its traffic moves to a full site](bug-flood-pages-a-healthy-key.md)
- [After the store went back, an alert could fire before its `for` was over](bug-for-goes-on-over-a-forgotten-dip.md)
- [A confirmed edit was lost when the store forgot a claim](bug-forgotten-claim-loses-a-leave.md)
- [A duplicate that had long gone put its site in doubt again after the store went backward](bug-forgotten-duplicate-is-doubted-again.md)
- [The partial page of a silent key stayed open after the key was forgotten](bug-forgotten-key-keeps-its-partial-page.md)
- [A page that a restored store had forgotten lapsed in Alertmanager during its incident](bug-forgotten-page-lapses.md)
- [Under waves of made-up keys, the coordinator's memory never stopped rising](bug-freed-memory-is-kept.md)
- [A fresh event stream left out a rule that had just been edited](bug-fresh-stream-after-edit-omits-rule.md)
- [During a mass change, a fresh stream began with the rule's old SAFE](bug-fresh-stream-begins-with-an-old-safe.md)
- [A fresh event stream left out groups that fire, just after a takeover](bug-fresh-stream-omits-firing-groups.md)
- [A site never recovers from a full Btrfs disk](bug-full-btrfs-wedges-site.md)
- [A key's page resolves when its failures move to a full site](bug-full-site-resolves-page.md)
- [The fuzz targets do not compile](bug-fuzz-targets-compile.md)
- [After a gap in the history, a new leader could tell Alertmanager of a finished incident as new](bug-gap-pages-a-finished-incident.md)
- [Keys that had long gone went on firing, because they outnumbered a query](bug-given-up-key-fires-on.md)
- [A key that had been given up kept its whole rule UNCERTAIN](bug-given-up-key-keeps-an-old-doubt.md)
- [A request that was given up could have the same epoch as its alert's next page](bug-given-up-request-shares-an-epoch.md)
- [Grafana showed no rule firing or pending while a site was missing](bug-grafana-green-while-site-is-missing.md)
- [A region said that another site was filling, for a whole window](bug-group-keeps-a-stale-reason.md)
- [A customer whose every request failed from the start was SAFE](bug-group-that-never-had-a-value-is-safe.md)
- [A group's value over some sites was given as whole](bug-group-value-calls-partial-whole.md)
- [A customer whose traffic had ended fired for ever](bug-group-with-no-records-fires-for-ever.md)
- [Groups that have no value were counted nowhere](bug-groups-with-no-value-are-not-counted.md)
- [An edit or a failover started `keep_firing_for` again](bug-hand-over-restarts-a-wait-to-recover.md)
- [An edit that was followed by a takeover restarted a wait](bug-hand-over-restarts-a-wait.md)
- [A page on which a webhook hung held up the others for 5 s](bug-hanging-page-holds-up-others.md)
- [SIGHUP ended a coordinator or a site without a line in its log](bug-hangup-ends-a-daemon.md)
- [Waiting for links that heal made a partial finding late](bug-healing-links-delay-a-partial-finding.md)
- [Links that healed one by one paged for what was never across](bug-healing-links-page.md)
- [A customer with no errors made its rule UNCERTAIN, and paged](bug-healthy-group-with-no-value-pages.md)
- [Recoveries that the history had forgotten were never paged](bug-history-overtakes-the-pager.md)
- [A formula that rises and falls with its failures blamed a site by chance](bug-humped-formula-blames-by-chance.md)
- [For a moment, a cut trusts the wrong one of two processes of a site](bug-hung-site-is-seen-late-beside-its-clone.md)
- [Keyed rules that match nothing make another rule's storm late](bug-idle-rules-slow-a-storm.md)
- [An incident that fell wholly inside a gap in the history was not paged](bug-incident-inside-a-gap-is-not-paged.md)
- [After the store went back, an alert could recover before its `keep_firing_for` was over](bug-keep-firing-ends-early-after-a-rollback.md)
- [`resolve_on_partial` skipped `keep_firing_for` when the failing site returned](bug-keep-firing-skipped-on-return.md)
- [Under `?key=body`, a retry that was compressed anew counted twice](bug-key-body-gzip-retry-counts-twice.md)
- [A recovered key's epoch goes back once its recovery has left the history](bug-key-epoch-goes-back.md)
- [A key was UNCERTAIN in one region because another region did not watch it](bug-key-is-doubted-for-another-region.md)
- [With `forget_after = "0s"`, a silent key fired for ever](bug-key-is-never-forgotten-after-0s.md)
- [A key that the leader had let go was answered as UNCERTAIN long after its site was back](bug-key-that-was-let-go-stays-uncertain.md)
- [A keyed rule was late when the leader had just been cut off from its sites](bug-keys-recovery-is-late-after-an-edit-and-a-stall.md)
- [Labelling a site that was down resolved its ticket](bug-label-closes-missing-ticket.md)
- [A large backlog of pages was thrown away at a failover](bug-large-backlog-is-thrown-away.md)
- [What a site said of its sums was lost if the report came late](bug-late-report-loses-its-caveats.md)
- [After a restore, a site that came back late could make an alert fire again](bug-late-witness-revives-a-judged-alert.md)
- [A leader that alone could not reach Alertmanager kept its place, and nobody was paged](bug-leader-cannot-reach-receivers.md)
- [A change is late if the leader loses a store that is slow](bug-leader-loses-a-slow-store.md)
- [A page was 11 s late if the leader lost etcd just after storing the alert](bug-leader-loses-store-after-commit.md)
- [A stream on a leader that had lost the store got the next leader's changes a second late](bug-leader-loses-the-store-beside-a-paused-standby.md)
- [One false report keeps a site missing after it has been mended](bug-liar-locks-out-its-successor.md)
- [One site holds every rule at 503, and is never named](bug-liar-never-missing.md)
- [A site that never sends its large updates holds a rule at 503 again and again](bug-liar-returns-to-hold-the-rule-again.md)
- [Listing the value that was "other" muted a rule for silent keys](bug-listing-other-mutes-silence-rule.md)
- [A log format that ended in `$server_name` cut a regular expression short](bug-log-format-cuts-regex-server-name.md)
- [A log format with commas cut nginx's list of upstreams in two](bug-log-format-splits-upstream-list.md)
- [A lone coordinator whose clock was a year ahead answered 503 until it heard a site](bug-lone-coordinator-a-year-ahead.md)
- [A lone coordinator that heard no site answered 503, and its pages lapsed](bug-lone-coordinator-hears-no-site.md)
- [A lone coordinator's pages link to `0.0.0.0`](bug-lone-coordinator-links-to-nowhere.md)
- [A lone coordinator that started on a wrong clock was late with its first statuses](bug-lone-coordinator-on-a-wrong-clock-is-late.md)
- [A lone coordinator that heard no site stopped serving when its clock stepped back](bug-lone-coordinator-whose-clock-steps-back.md)
- [A key that was too long made another UNCERTAIN after a cold start](bug-long-key-doubts-another-after-a-cold-start.md)
- [A key that was too long could be SAFE if the leader that raised the bound in a flood was lost](bug-long-key-is-safe-after-a-flood-and-a-takeover.md)
- [Every key stayed in doubt after a long list of unwatched keys had become short](bug-long-list-is-never-sent-again.md)
- [A list of unwatched keys that takes over half a report puts every calm key in doubt](bug-long-list-of-unwatched-keys-does-not-fit-a-report.md)
- [To the pager, a long stop looked like a backup, and a backup of seconds ago like a restart](bug-long-stop-looks-like-a-backup.md)
- [With too many sites away, a long stop still looks like a backup](bug-long-stop-without-sites-looks-like-a-backup.md)
- [An edit resolved a page on a cut from before it fired](bug-longer-for-resolves-a-firing-host.md)
- [A retry counts twice after a window is lengthened](bug-longer-window-counts-a-retry-twice.md)
- [A longer window paged for every healthy key of a total that fires `below`](bug-longer-window-pages-keys.md)
- [After the store lost one edit, no rule fired until an administrator acted](bug-lost-edit-doubts-every-rule.md)
- [A restore that lacked a label left a page open at a webhook](bug-lost-label-strands-webhook-page.md)
- [After the store is lost, the pages that were open stay open at a webhook](bug-lost-store-strands-webhook-pages.md)
- [A region that was away for maintenance kept its rule from being FIRING](bug-maintenance-hides-rules-firing.md)
- [The 257th edit of a store that was behind acted as `store confirm`](bug-many-edits-confirm-a-lost-store.md)
- [While tens of thousands of one rule's keys change at once, no rule has a status](bug-mass-change-holds-up-other-rules.md)
- [After a mass recovery, tens of thousands of pages stayed open](bug-mass-recovery-stays-open.md)
- [Mending a renamed field resolves the page](bug-mending-a-rename-resolves-the-page.md)
- [A missing site closed a rule's ticket as over](bug-missing-site-closes-rules-ticket.md)
- [A missing site kept a blind rule from getting its ticket](bug-missing-site-hides-blind-rule.md)
- [While a site was missing, keys that were long gone piled up](bug-missing-site-keeps-dead-keys.md)
- [When the site with the keys is missing, a healthy one is accused of lacking a field](bug-missing-site-with-the-keys-opens-rule-ticket.md)
- [The pager's model of Alertmanager accused an alert that truly fired](bug-model-of-alertmanager-miscounts-incidents.md)
- [Keeping one more decimal place paged for a short burst](bug-more-decimals-page-falsely.md)
- [A page resolves if its failure has moved to a site that is lost together with the leader](bug-moved-failure-resolves-with-the-leader.md)
- [Listing one more value of a category pages on steady traffic](bug-new-category-value-pages.md)
- [A site on an empty disk pages for a total that fires `below`](bug-new-disk-pages-a-total-that-fires-below.md)
- [An everyday edit pages for every customer](bug-new-field-pages-everyone.md)
- [A new keyed rule that fires `below` paged for every customer](bug-new-keyed-rule-pages-all.md)
- [A new leader gives up keys that fire, if they do not fit into one query](bug-new-leader-gives-up-keys-that-fire.md)
- [On an empty store, the second leader called a firing alert SAFE and resolved its page](bug-new-store-second-leader-resolves.md)
- [On an empty or old store, sites dropped their sums, and a forgotten site's page resolved](bug-new-store-wipes-rules.md)
- [The repeat of an edit that changed nothing undoes another's edit](bug-no-op-edit-undoes-another.md)
- [With no rules, a new leader is never ready](bug-no-rules-no-lease.md)
- [A group that an edit had ended stayed on show as SAFE](bug-old-group-stays-safe.md)
- [Sites of an earlier release follow a store that has lost edits](bug-old-sites-follow-an-old-store.md)
- [Sites of an earlier release took old rules from a backup of their own term](bug-old-sites-lose-rules-in-their-own-term.md)
- [An old store resolved a later incident in Alertmanager](bug-old-store-resolves-a-later-incident.md)
- [One beat with an empty window let a blind rule be SAFE](bug-one-empty-beat-ends-blindness.md)
- [Every customer is UNCERTAIN for two minutes after a short flood](bug-one-flood-doubts-for-two-minutes.md)
- [One record makes a site drop the rest of its batch, and nothing counts it](bug-one-record-drops-a-batch.md)
- [One site could page on-call with a reminder that it had made up](bug-one-site-forges-a-reminder.md)
- [Going from one coordinator to three during an incident left its page open at a webhook](bug-one-to-three-strands-webhook-page.md)
- [An OTLP backlog counted as new if its records had only an observed time](bug-otlp-backlog-counts-as-new.md)
- [OTLP in JSON lost or changed records that protobuf did not](bug-otlp-json-differs.md)
- [Alertmanager did not get a rule's own annotation named `dashboard`](bug-own-annotation-is-overwritten.md)
- [A grouped rule's own partial finding could be untrue for a moment](bug-own-finding-comes-before-its-keys.md)
- [A keyed rule's own partial finding left out the keys that are not watched](bug-own-finding-leaves-out-unwatched-keys.md)
- [For a formula over one test, a page counted the successes as failures](bug-page-counts-successes-as-failures.md)
- [A page can resolve with no cut while the store lacks an edit](bug-page-resolves-while-the-store-is-behind.md)
- [Other rules' pages were late if the leader was lost in a flood](bug-pages-are-late-in-a-flood.md)
- [A long storm grew each member of etcd by 1 GiB an hour](bug-pages-note-fills-etcds-memory.md)
- [After two failovers in a row, a partial finding paged before its `for` was over](bug-partial-finding-pages-early.md)
- [Keys that fit into a query do not fit with their past ticks](bug-past-ticks-overfill-a-query.md)
- [A coordinator that woke from a pause paged for a rate of 0](bug-pause-pages-for-no-data.md)
- [A leader whose own reads were slow could page after a pause in which it was replaced](bug-paused-leader-with-slow-reads-pages.md)
- [A query that overtook the names of its keys was dropped](bug-query-overtakes-its-names.md)
- [Raising `max_groups` made a failing key SAFE until the next heartbeat](bug-raised-bound-is-safe-until-the-next-heartbeat.md)
- [Raising `max_groups` makes silent keys SAFE](bug-raised-bound-loses-silent-keys.md)
- [Rare runs in which statuses were late](bug-rare-late-seeds.md)
- [A site that was retired and added again was not watched](bug-readded-site-is-not-watched.md)
- [A reader filled a standby's memory with request bodies](bug-readers-bodies-fill-a-standby.md)
- [Readers that took no answers exhausted the leader's memory](bug-readers-exhaust-memory.md)
- [A crowd of readers had each leader in turn replaced](bug-readers-stop-the-leader.md)
- [`/readyz` was 200 while every status got 503](bug-ready-without-the-store.md)
- [An alert that a restored store had forgotten could still be SAFE](bug-recent-backup-calls-a-firing-alert-safe.md)
- [After a takeover, a recovery reached Alertmanager a second later than it could](bug-recovery-waits-for-a-second-listing.md)
- [A batch that was refused counted after the site's restart](bug-refused-batch-counts-after-restart.md)
- [One page that a webhook refused held up all others for good](bug-refused-page-blocks-all.md)
- [Short lists of unwatched keys took the room of a long one](bug-regions-lists-crowd-out-a-flood.md)
- [A site that reported often could reject 0.25% of its records with no ticket](bug-rejected-ticket-needs-more.md)
- [A site whose disk hangs is not seen to run beside its clone](bug-relay-drops-the-sign-of-life.md)
- [A new leader stepped down because its standby's pings waited behind relayed reports](bug-relays-hold-up-the-pings.md)
- [A site that could not save a reminder did not try again](bug-reminder-is-not-saved-again.md)
- [A new leader replaced a site's reminder before it had read it](bug-reminder-is-replaced-before-it-is-handed-over.md)
- [A forgotten alert was SAFE if its sites had restarted, or the store had lost its rule too](bug-reminders-are-lost.md)
- [Sites repeated their reminders until a narrow line was full, and leader after leader was replaced](bug-reminders-fill-the-line.md)
- [A renamed field resolves pages and leaves rules SAFE](bug-renamed-field-is-safe.md)
- [A renamed rule pages for a key that had long been silent](bug-renamed-rule-pages-for-old-silent-key.md)
- [A repeat of an acknowledged batch was refused for its body](bug-repeat-is-refused-for-its-body.md)
- [A repeated `rules apply` silently undid another's edit](bug-repeated-apply-undoes-edit.md)
- [Orders that are sent again jam a narrow line, and healthy sites are then missing](bug-repeated-orders-jam-a-narrow-line.md)
- [Several flooded rules make a report that the coordinator must refuse](bug-report-outgrows-its-link.md)
- [Made-up keys filled the leader's memory with resolved alerts](bug-resolved-alerts-pile-up.md)
- [A restart after a flood leaves every customer UNCERTAIN](bug-restart-after-flood-doubts-all.md)
- [A restart, or 2 s without a leader, dropped a resolution that was waiting](bug-restart-drops-a-waiting-resolution.md)
- [A restart on a full disk resolves pages](bug-restart-ends-blocked-input.md)
- [A customer that is down turns SAFE after a restart that follows an edit](bug-restart-forgets-silent-key.md)
- [After a restart, a page waits for a healthy site](bug-restart-holds-a-page-for-a-healthy-site.md)
- [A short restart of one site pages for a total that fires `below`](bug-restart-pages-a-total-that-fires-below.md)
- [`status --check` passed for a site with no input, after its restart](bug-restart-passes-for-input.md)
- [A site's restart left a failing customer SAFE for up to a minute past its deadline](bug-restart-puts-off-a-slow-alert.md)
- [A restart of Alertmanager resolved a group whose incident went on](bug-restart-resolves-group-that-fires.md)
- [A restart of Alertmanager can resolve a group in which a slower fleet still fires](bug-restart-resolves-slower-fleets-group.md)
- [A restart brings back a key that had been forgotten](bug-restart-revives-forgotten-key.md)
- [A finding can be late if the majority returns with a coordinator that cannot read the store](bug-restart-without-the-store-delays-the-majority.md)
- [A site that restarted while nobody led was called missing, and its rule was late](bug-restarted-site-is-missing-under-two-leaders.md)
- [A site that turns half of its records away can make its rules UNCERTAIN when it restarts](bug-restarted-site-is-mostly-late-at-one-half.md)
- [After a lost store was mended, a key that had fired was answered as SAFE](bug-restore-calls-firing-key-safe.md)
- [After a restore, Alertmanager is told that a long-finished incident fires](bug-restore-pages-alertmanager-for-old-incident.md)
- [The saved rules could not mend a store that had `by` in another order](bug-restore-reorders-by.md)
- [After a restore of the store, an incident that was going on was SAFE, and its page resolved](bug-restore-resolves-a-firing-page.md)
- [A backup from during an incident makes the finished alert fire again](bug-restore-revives-finished-alert.md)
- [After etcd was restored, every finished incident paged again](bug-restored-store-replays-pages.md)
- [The runbook's way to restore the fleet paged for healthy regions](bug-restoring-labels-pages.md)
- [The marks of retired sites could make a claim too large for etcd](bug-retired-marks-outgrow-a-claim.md)
- [A site that lost its disk while it was retired came back as SAFE](bug-retired-site-loses-its-mark.md)
- [Under `recover_at`, a healthy site's return can page a second time](bug-return-pages-inside-recover-at.md)
- [A new leader leaves out a site that had just come back](bug-returned-site-is-still-marked-silent.md)
- [A key fired again on an older cut when its region lost its only site and got it back](bug-returned-site-pages-on-an-older-cut.md)
- [A returning site paged for a key that had been forgotten](bug-returning-site-revives-forgotten-key.md)
- [A revoked coordinator is shown the new admin token, and a revoked etcd is trusted](bug-revoked-coordinator-gets-new-token.md)
- [A coordinator trusts a member of etcd that has been revoked](bug-revoked-etcd-is-trusted.md)
- [Rolling a coordinator back resolved the pages of every rule with `for`](bug-rollback-resolves-pages.md)
- [A grouped rule's own FIRING can name a cut on which no key is across](bug-rule-fires-on-a-cut-with-no-key-across.md)
- [A site that restarted while its answer was being fetched held up a keyed rule for 10 s](bug-rule-is-filling-after-an-edit-and-restarts.md)
- [A keyed rule's own SAFE can name a cut on which a key is across](bug-rule-is-safe-on-a-cut-with-a-key-across.md)
- [`rules test` gave its sites no name](bug-rules-test-has-no-site-name.md)
- [`rules test` passed a rule that could see nothing](bug-rules-test-passes-blind-rule.md)
- [`rules test` took a lull for a recovery](bug-rules-test-restarts-for.md)
- [In `rules test`, a record that never came made a silent key](bug-rules-test-silent-site-makes-a-key.md)
- [A SAFE can name the cut of another region](bug-safe-names-another-regions-cut.md)
- [While a site is missing, the same keys fill every query, and the others wait](bug-same-keys-fill-every-query-while-a-site-is-missing.md)
- [After a restore, the second leader called a forgotten alert SAFE](bug-second-leader-forgets-a-restore.md)
- [A second leader could take a backup for a restart, and resolve a page during its incident](bug-second-leader-trusts-a-backup.md)
- [A changed `--config` replaces a site's rules at its next start](bug-seed-file-replaces-a-sites-rules.md)
- [A typo in `sites` resolved every page of a rule by region](bug-selector-typo-resolves-regions.md)
- [Fleets that shared an Alertmanager hid each other's death](bug-shared-alertmanager-hides-dead-fleet.md)
- [Alertmanager never hears of an incident that ends before it is sent](bug-short-incident-misses-alertmanager.md)
- [After an edit of labels, the dashboard's silence missed the open page](bug-silence-misses-page-after-label-edit.md)
- [One site could end a term every second](bug-site-cuts-coordinators-apart.md)
- [One site could take all of a standby's memory](bug-site-exhausts-standby-memory.md)
- [A field named `rule` or `3ds` spoilt the scrape of a site's sums](bug-site-sums-break-the-scrape.md)
- [A site that returns still failing after more than a window can page again](bug-site-that-returns-failing-pages-again.md)
- [The list of sites could lack one that had just been added](bug-sites-list-lacks-added-site.md)
- [A forgotten page never resolved at an Alertmanager whose clock was behind](bug-skewed-alertmanager-keeps-forgotten-page.md)
- [A slow Alertmanager never got more than a storm's first 500 groups](bug-slow-alertmanager-never-gets-past-500.md)
- [A claim that took over 700 ms threw away the candidate's cut](bug-slow-claim-throws-away-a-cut.md)
- [A lone coordinator that starts on a slow clock sets back sites that have restarted](bug-slow-coordinator-sets-back-restarted-sites.md)
- [A slow disk under etcd stopped statuses](bug-slow-etcd-disk-stops-statuses.md)
- [A page that a webhook answered within its 5 s could come twice](bug-slow-page-comes-twice.md)
- [Slow readers of a site's sums filled its memory](bug-slow-readers-fill-a-site.md)
- [A site that sent each large update just in time held its rule up for good](bug-slow-site-holds-a-rule-each-time.md)
- [The first storm after calm is late if the leader's direct links die](bug-small-storm-is-late-on-dead-links.md)
- [One site's small updates could stop each leader in turn](bug-small-updates-stop-the-leader.md)
- [Some renamed fields go unnoticed](bug-some-renames-go-unnoticed.md)
- [Nobody led while a standby had started without the store](bug-standby-starts-without-the-store.md)
- [`tail` sent a rotated file again that was masked while it was stopped](bug-stopped-tail-resends-masked-rotation.md)
- [A storm that begins at a takeover is in doubt until it fires, although its keys fit](bug-storm-at-a-takeover-overfills-a-query.md)
- [A large storm had a healthy leader replaced](bug-storm-deposes-leader.md)
- [During a growing storm, other alerts lapsed in Alertmanager](bug-storm-lets-other-alerts-lapse.md)
- [One bad record opens a ticket](bug-stray-record-opens-a-ticket.md)
- [A stream that resumed from an epoch ahead of the store looked live, and gave no change](bug-stream-from-ahead-is-silent.md)
- [An event stream goes on after its token is withdrawn](bug-stream-outlives-its-token.md)
- [Thousands of customers that fail together fire after the 3 s](bug-sudden-storm-is-late.md)
- [Two servers with copies of one `--state` lost each other's lines](bug-tail-copied-state-loses-lines.md)
- [`tail` exited for good on a batch that was too large for the site](bug-tail-dies-on-413.md)
- [`tail` left out the first lines of a new log after a burst of retries](bug-tail-drops-burst-at-rotation.md)
- [`tail` leaves out a round of requests that is tried again across a rotation](bug-tail-drops-repeated-round-at-rotation.md)
- [`tail` drops a rotated file that is compressed before its turn](bug-tail-drops-waiting-file.md)
- [`tail` left out new lines of a log without times that had lost its end](bug-tail-ignores-the-order-of-lines.md)
- [`tail` leaves out new lines of a damaged log that it cannot tell from old ones](bug-tail-leaves-out-lines-that-are-alike.md)
- [`tail` loses its place in a log that is damaged or edited](bug-tail-loses-its-place.md)
- [`tail` sent a masked log again if it was stopped, and took a failed round of probes for a masked log](bug-tail-resends-a-masked-log.md)
- [`tail` sends a log's first lines again if a copy has only those](bug-tail-resends-a-stump.md)
- [`tail` sent an edited log with times again if a few of its lines were alike](bug-tail-resends-a-thinned-log.md)
- [`tail` counts a whole log twice after a power loss, or after `sed -i`](bug-tail-resends-log.md)
- [`tail` sent a rotated file again once it had been masked](bug-tail-resends-masked-rotation.md)
- [`tail` sent a trimmed log again if its last lines came in pairs](bug-tail-resends-trimmed-log-of-paired-probes.md)
- [`tail` sends another log that is named like a rotation](bug-tail-sends-sibling-log.md)
- [`tail` left out most of a new log that had the old one's banner and no times](bug-tail-skips-a-new-log-with-a-banner.md)
- [`tail` left out new lines after a log with a header was emptied or rotated](bug-tail-skips-new-lines-after-a-rotation.md)
- [`tail` left out the first lines of a new log that began as the old one had](bug-tail-skips-the-first-lines-of-a-new-log.md)
- [`tail` left out a line after each `copytruncate` of a log that is not appended to](bug-tail-sparse-copytruncate.md)
- [`tail` stalled at each rotation of a large gzip log](bug-tail-stalls-at-gzip-rotation.md)
- [`tail` gave up a file that was renamed while it listed the rotations](bug-tail-start-in-rotation-loses-lines.md)
- [`tail` sends nothing more once a part of a gzip log is cut short](bug-tail-stops-at-cut-gzip.md)
- [`tail` did not find the rotations of a log that it was given by a symbolic link](bug-tail-symlink-loses-rotated-lines.md)
- [`tail` took a new line for a masked one, after an edit that also deleted lines](bug-tail-takes-new-line-for-a-masked-one.md)
- [`tail` takes new lines for ones that it has sent](bug-tail-takes-new-lines-for-old.md)
- [After a takeover, a key that has just recovered fires again on an older cut](bug-takeover-pages-on-an-older-cut.md)
- [A site that was away at a takeover restarted the wait of `uncertain_for`](bug-takeover-restarts-uncertain-for.md)
- [After a takeover, a rule that lacked a field did not page for its next incident](bug-takeover-swallows-next-page.md)
- [Records that are turned away just before a takeover open no ticket](bug-takeover-swallows-rejected-ticket.md)
- [Leaders that replaced each other on a full line started every wait again](bug-takeovers-on-a-full-line-restart-waits.md)
- [After one restart of Alertmanager, each takeover sent the same resolutions again](bug-takeovers-repeat-resolution.md)
- [A client gets a stored change late](bug-three-rare-late-seeds.md)
- [A site's tickets resolved as "over" when it went missing](bug-ticket-over-when-site-goes-missing.md)
- [Tickets appear twice in Alertmanager after a rollback](bug-tickets-appear-twice-after-a-rollback.md)
- [A forgotten `https://` sends the admin token in the clear](bug-token-sent-in-clear.md)
- [A total blamed a site that was just like the rest](bug-total-blames-by-stale-cut.md)
- [A healthy site's return paged after a turn had resolved the page](bug-turn-then-return-pages-falsely.md)
- [Two dead links keep a restarted site missing](bug-two-dead-links-keep-a-restarted-site-missing.md)
- [After a restore, two sites that came back late could page for an alert that was over](bug-two-late-witnesses-revive-a-judged-alert.md)
- [Two more seeds are late when the leader is lost beside a hostile site](bug-two-more-late-seeds.md)
- [Making a string of a category started every wait again](bug-type-edit-restarts-wait.md)
- [The input of a process that was not believed could be left out with no doubt](bug-unbelieved-input-after-a-dated-loss.md)
- [A group that was asked for by a value that no key can have was SAFE](bug-undeclared-value-is-safe.md)
- [A lull counted toward `keep_firing_for`](bug-undefined-spell-ends-keep-firing.md)
- [Eight fresh seeds failed](bug-untraced-seeds.md)
- [A mistake in an unused `--config` stops a start](bug-unused-seed-file-stops-a-start.md)
- [A key that was not watched was answered with a finding that it is not across](bug-unwatched-key-is-answered-as-not-across.md)
- [A key that becomes unwatched has two statuses under one epoch](bug-unwatched-key-keeps-its-epoch.md)
- [A healthy site's return pages if the incident ended while the leader was upgraded](bug-upgrade-gap-pages-falsely.md)
- [A page said `everywhere` if its value had been further across before it fired](bug-value-that-fell-blames-everywhere.md)
- [A key was SAFE past its deadline after the leader had spent a lease on fetching](bug-wait-lapses-while-fetching.md)
- [Links that a thief left waiting locked the real site out](bug-waiting-links-lock-out-a-site.md)
- [Behind a proxy, one dead replica ended `watch` and failed `status`](bug-watch-dies-on-502.md)
- [`watch` printed incidents that were over before it began](bug-watch-replays-old-incidents.md)
- [Correcting a webhook's password dropped the pages that waited for it](bug-webhook-password-strands-page.md)
- [A total that was withheld was answered as not across](bug-withheld-total-is-called-not-across.md)
- [A lone coordinator on a wrong clock named a cut that was days ahead](bug-wrong-clock-dates-a-cut-of-no-site.md)
