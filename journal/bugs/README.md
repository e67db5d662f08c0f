# Bugs

One file for each: how it showed, its cause, the fix and its test. [What the fixes cost in all](../cost-of-the-fixes.md) has the traffic before and after. They were checked
[from outside](../outside-check-of-every-promise.md) (again [after the redesigns](../outside-check-of-the-redesigns.md)) and by [sweeps](../sweeps-after-the-fixes.md) under [a stricter checker](../review-of-the-stricter-checker.md). A few [tests failed by chance](../tests-that-failed-by-chance.md).
[Testers](../testers.md) then attacked the programs, and each fix that came of that. [Others](../testers-of-ff81bee6.md) did so with `ff81bee6`.
A name such as `bad_sector_stops_site`, given as a bug's reproduction or with how it showed, is that of a script of a tester or an outside review. Those scripts are not in this repository. Each file names the tests that are.

## Leads

[Some leads](../testers-of-ff81bee6.md#leads-that-are-left) were seen once, or only read in the code. So were [a few more](../fixes-after-f9bd6531.md#seen-and-not-traced), and [the latest](../fixes-after-eda14fda.md#leads-of-its-testers).
No test needs [the kernel's own limit on a status while a key is open](../planted-bugs.md#after-the-five-redesigns), since the prover has one too.
What is left of [a pair with two bad disks](../pairs.md#two-bad-disks) is the expected failure `a_log_that_has_lost_only_its_last_batch_beside_a_damaged_disk_is_found_to_lose_it`.

## Open

- [A site whose servers had long lagged pages a low total as soon as it goes missing](restart-beside-lagging-servers-pages.md)
- [A pair's only live member resolves a true page when it restarts on a damaged log](damaged-member-resolves-a-true-page.md)
- [`tail` doubles a busy log that is appended to its archive](tail-doubles-a-log-that-is-appended-to-its-archive.md)
- [A pair kept `lost_input` after the lost batches had come back](loss-outlasts-its-batches-return.md)
- [A failing customer was SAFE for a moment beside its open page](safe-beside-an-open-page.md)
- [Beside a log, series were left out with no doubt](series-are-left-out-with-no-doubt.md)
- [A site that started on a snapshot of its whole disk was trusted](snapshot-of-a-whole-disk-is-trusted.md)
- [`scrape` ignored timestamps, and paged for steady traffic](scrape-ignores-timestamps.md)
- [A site that is added blinds low totals](added-site-blinds-low-totals.md)
- [Adding a `--metric` makes a site's rules UNCERTAIN for good](adding-a-metric-to-scrape-blinds-the-site-for-good.md)
- [An alert on a metric that is new to `scrape` pages for most of a window](alert-on-a-newly-scraped-metric-pages.md)
- [A cluster of Alertmanagers pages again after each resolution](alertmanager-replicas-page-again-after-each-resolution.md)
- [Some bulk work was done outside the budget of the leader's step](bulk-work-escapes-the-steps-budget.md)
- [After every coordinator restarts with a long history, the first answers can be late](cold-start-with-a-long-history-is-late.md)
- [A total that fires below a large limit outgrows the leader's book](count-below-a-large-limit-outgrows-the-book.md)
- [A customer whose only site dies never pages](customer-of-a-dead-site-never-pages.md)
- [After a clone was believed, its site can be doubted for longer than is promised](doubt-after-a-duplicate-lasts-too-long.md)
- [An edit of a setting put thousands of firing keys in doubt for a moment](edit-of-a-setting-doubts-firing-keys.md)
- [Three kinds of failover take over 3 s](failovers-that-take-over-3-s.md)
- [A window that is shortened to finer steps is UNCERTAIN for its new length](finer-steps-are-in-doubt.md)
- [A large flood puts every calm customer in doubt while it lasts](flood-at-several-sites-doubts-all.md)
- [After a flood, old customers that begin to fail never fire](flood-elsewhere-hides-old-hosts.md)
- [A healthy customer paged because a full site had turned its records away](full-site-pages-a-healthy-customer.md)
- [HAProxy's lines with long URLs are rejected](haproxy-lines-with-long-urls-are-rejected.md)
- [Held incidents of many sites stall the leader](held-incidents-of-many-sites-stall-the-leader.md)
- [A key can be late just after another rule is edited](key-is-late-after-an-edit.md)
- [A key that finds room stays UNCERTAIN for longer than the guarantees allow](key-that-found-room-waits-out-its-for.md)
- [A keyed rule has no status while its leader cannot keep up](keyed-rules-fall-behind-at-the-target.md)
- [Single keys are late after a failover under packet loss](keys-are-late-after-a-failover-under-loss.md)
- [A body that ff81bee6 took gets 413](large-body-of-the-last-release-gets-413.md)
- [Under packet loss, a large fleet has more late changes than the 1% that may be](large-fleets-are-late-under-loss.md)
- [A restart of hundreds of sites overloads the leader](restarts-of-many-sites-overload-the-leader.md)
- [On saturated cores with a slow disk, alerts and pages are late](late-on-saturated-cores.md)
- [A change is late if the leader loses a store that is slow](leader-loses-a-slow-store.md)
- [A leader whose `POST` alone fails at a webhook is replaced late](leader-whose-posts-fail-is-replaced-late.md)
- [A log format's last variable took in the rest of the line](log-format-last-variable-takes-the-rest.md)
- [A lone coordinator that restarts, and hears only one site, cannot tell whose clock is wrong](lone-coordinator-and-one-site-disagree-on-the-time.md)
- [After a long outage of the coordinators, a value that crossed meanwhile is UNCERTAIN, and not pending](long-outage-doubts-a-new-wait.md)
- [A restart on maintenance starts `for` again](maintenance-restarts-a-wait.md)
- [A rule whose keys change by tens of thousands at once is late, and has no status meanwhile](mass-change-is-slow-to-store.md)
- [A site's new disk hides a new key's failure elsewhere](new-disk-hides-a-new-keys-failure.md)
- [An outage that begins around a takeover or an edit is not paged while a site is missing](outage-around-a-takeover-is-not-paged.md)
- [An outage that takes its exporters along pages nobody](outage-with-its-exporters-pages-nobody.md)
- [A short overload of the sites' paths fed itself](overload-feeds-itself.md)
- [Some pages still open or end while the data stand still](pages-still-open-or-end-on-still-data.md)
- [A lone coordinator's fast clock ends a maintenance for a moment](presumed-time-ends-maintenance.md)
- [Rare seeds give a wrong page or status](rare-wrong-pages.md)
- [A restart withholds the page of a real fall](restart-withholds-a-real-fall.md)
- [A finding can be late if the majority returns with a coordinator that cannot read the store](restart-without-the-store-delays-the-majority.md)
- [A metric's first burst was dropped](scrape-drops-a-metrics-first-burst.md)
- [A clock that NTP slewed quickly made a site missing, or moved the fleet's time](slewing-clock-makes-a-healthy-site-missing.md)
- [The second Alertmanager pages an ended incident again, and never resolves it](standby-alertmanager-pages-again-and-never-resolves.md)
- [On a narrow line, statuses are late after a takeover or a site's return](state-outgrows-the-line.md)
- [A storm that meets a failover is late](storm-across-a-failover-is-late.md)
- [A table keeps no room for its keys under a rule with two fields in `by`](table-keeps-no-room-under-two-fields.md)
- [`tail` sends a log again if an edit has left nothing of its lines](tail-resends-a-rewritten-log.md)
- [Thousands of sites overload the simulated leader](thousands-of-sites-overload-the-leader.md)
- [After a flood and two quick edits, a rule is UNCERTAIN for too long](two-edits-prolong-the-doubt-after-a-flood.md)
- [A keyed sum resolves without a dead site's part](keyed-sum-resolves-without-a-dead-sites-part.md)
- [An edit resolves the page of a rule whose `offset` reaches beyond the log](edit-resolves-an-offset-rules-page.md)
- [A damaged member that died as it got the lead needed `accept-loss`](damaged-member-dies-as-it-gets-the-lead.md)
- [Epochs repeated after the store and every coordinator's memory were lost](epochs-repeat-after-a-lost-store.md)
- [Pages that a webhook failed held up their rule's others for a second each](failing-pages-hold-up-their-rules-others.md)
- [Imported alerts differed from Prometheus in ways that were not listed](import-differs-in-unlisted-ways.md)
- [A short incident was lost while the service behind Alertmanager failed](lone-alertmanager-loses-a-page-while-its-pager-fails.md)
- [A site that loses its checkpoint resolves a true page](lost-checkpoint-resolves-a-true-page.md)
- [A site that had missed an edit of a `path` dropped all its sums of that field](missed-path-edit-drops-the-window.md)
- [After both members lost power, a pair could answer 503 until a coordinator led](pair-waits-for-a-leader-after-a-power-cut.md)
- [A pair with two bad disks lost batches that one of them had](pair-with-two-bad-disks.md)
- [A site that pauses as the leader dies hides another site's failure](paused-site-hides-a-crossing-at-a-takeover.md)
- [A shadow rule that is mended and made live in one edit pages for what the edit leaves out](shadow-pages-for-what-the-edit-leaves-out.md)
- [A nameless shipper's batch of timeouts looked like a backlog, and Docker's keys had one order](timeouts-of-a-nameless-shipper-are-late.md)
- [The wrong pages that are left](wrong-pages-that-are-left.md)

## Limits

- [A customer's resolution can wait at a webhook behind a flood of its rule](resolution-waits-behind-a-flood.md)
- [An incident that opens with a storm waits in its backlog](incident-that-opens-with-a-storm-waits-in-it.md)
- [Upgrading `scrape` pages for its old `instance`](upgrading-scrape-pages-for-its-old-instance.md)
- [A webhook that takes over a second no longer gets one page at a time](slow-webhook-gets-several-requests.md)

## Fixed

- [A rule that was restored just after a pair's handover paged two minutes late](new-rule-pages-late-after-a-handover.md)
- [A slow rule calls sites missing although it has time to spare](a-slow-rule-calls-sites-missing-with-time-to-spare.md)
- [A site that had only answered queries passed for one with no records](answer-passes-for-a-last-word.md)
- [A customer with no limit answered SAFE](customer-with-no-limit-is-safe.md)
- [Keys that were last cut at many ticks held up every rule](old-cuts-of-firing-keys-stall-every-rule.md)
- [A preview overlooked a customer whose ratio was infinite](preview-overlooks-an-infinite-ratio.md)
- [A shipper that seldom sent, and only malformed lines, was SAFE between its batches](seldom-malformed-shipper-is-safe.md)
- [A key that crosses during a takeover waits for an absent site](key-that-crosses-in-a-takeover-waits-for-an-absent-site.md)
- [A new site read records by its old seed file](new-site-reads-records-by-its-old-seed-file.md)
- [After a restore, a page that had opened since the backup resolved while its failure went on](forgotten-page-resolves-on-a-safe-that-lacks-input.md)
- [A page names a site that is back, and a resolution speaks of a wait](page-has-stale-words.md)
- [Under a short lease, keys went on firing](short-lease-keeps-keys-firing.md)
- [An incident that ends just after a restore resolves up to 2 s late at Alertmanager](adopted-page-is-shown-for-2-s-again.md)
- [Another team's short window dropped a rule's timeouts](another-teams-short-window-drops-records.md)
- [After a stop, a backlog pages as a surge most of a window later](backlog-pages-a-surge-a-window-later.md)
- [A backlog beyond its bounds drops pages](backlogs-drop-pages.md)
- [A resolution that was waiting in a backup ended a later incident](backup-repeats-a-resolution.md)
- [Two servers with one host name were one source](cloned-servers-are-one-source.md)
- [`copytruncate` to an unknown place lost the lines of a stop in silence](copytruncate-of-an-empty-log-loses-lines.md)
- [A `scrape` that keeps dying before its second reading leaves its rules SAFE](crash-looping-scrape-is-safe.md)
- [A dead bystander with no sums holds a page](dead-bystander-with-no-sums-holds-a-page.md)
- [A region whose sites all die never pages for silence](dead-region-never-pages.md)
- [`scrape` took a failed exporter for up if it still declared its metric](declared-metric-hides-an-outage.md)
- [The default check of ages hid timeouts](default-age-hides-timeouts.md)
- [An alert that a restored store has forgotten can be SAFE if the sites do not remember it](forgotten-alert-that-no-site-remembers-is-safe.md)
- [Importing one more alert could restart every wait](import-of-another-alert-restarts-every-wait.md)
- [An imported alert on a counter of seconds saw only whole seconds](imported-counter-of-seconds-counts-whole-units.md)
- [An imported comparison with the past paged until there was a past](imported-surge-pages-everyone-for-a-whole-offset.md)
- [A page that was kept through maintenance waits for a healthy site's dead source](kept-page-waits-for-a-bystanders-source.md)
- [Input that was all late passed for strays after a fall in traffic](late-input-passes-for-strays.md)
- [The lines of an unrelated log diluted an imported alert](log-lines-dilute-an-imported-alert.md)
- [After the store is lost, the pages that were open stay open at a webhook](lost-store-strands-webhook-pages.md)
- [New `decimals` on a `by` field page every firing key again](new-decimals-of-a-key-page-again.md)
- [A new disk pages a healthy customer for a surge against its past](new-disk-pages-a-surge.md)
- [A new import is refused beside an old one](new-import-is-refused-beside-an-old-one.md)
- [A new rule waits two minutes on steady records](new-rule-waits-two-minutes-on-steady-records.md)
- [A new rule with a short window pages beside a `scrape` that reads seldom](new-short-rule-pages-beside-a-slow-scrape.md)
- [One dead source is taken for an outage of its whole site](one-dead-source-counts-as-its-whole-site.md)
- [One series that was NaN made `scrape` drop the whole page](one-nan-series-blinds-scrape.md)
- [An outage just after a restart pages late](outage-after-a-restart-pages-late.md)
- [An outage beside stray lines pages late, or not at all](outage-beside-strays-is-never-paged.md)
- [A page outlives its rule's last site](page-outlives-its-rules-last-site.md)
- [Other rules' pages were late if the leader was lost in a flood](pages-are-late-in-a-flood.md)
- [A paused site paged as it returned](paused-site-pages-as-it-returns.md)
- [A page that a proxy before Alertmanager refuses is lost if its incident ends first](refused-page-counts-as-heard.md)
- [A site that rejected every record resolved its page](rejected-records-resolve-a-page.md)
- [Renaming a site at fault pages again](renamed-site-pages-again.md)
- [A page can come again after more than 1,000 others](repeats-past-a-thousand-ids.md)
- [One outage pages twice if its largest site restarts just after the page](restart-pages-one-outage-twice.md)
- [With `--retire-on-stop`, a restart of a shipper paged a low total](restart-with-retire-on-stop-pages.md)
- [A restored store was SAFE over sites that had been replaced](restore-is-safe-over-sites-that-were-replaced.md)
- [A backup from during an incident makes the finished alert fire again](restore-revives-finished-alert.md)
- [A page that is relabelled just before every coordinator dies stays open at a webhook](relabelled-page-stays-open-at-a-webhook.md)
- [The end of a webhook's summary resolved Alertmanager's](webhooks-summary-resolves-alertmanagers.md)
- [After a restore, a page whose labels have since been edited is repeated, and is not resolved](restore-strands-a-relabelled-page.md)
- [After a restore, a failure elsewhere notified nobody](restore-swallows-a-failure-elsewhere.md)
- [After a restore, a key pages by a limit that had been loosened](restored-row-pages-falsely.md)
- [After etcd was restored, every finished incident paged again](restored-store-replays-pages.md)
- [The runbook's way to restore the fleet paged for healthy regions](restoring-labels-pages.md)
- [What a metric gained while it was off the page counted as a surge](scrape-counts-an-outage-as-a-surge.md)
- [`scrape` silently dropped a first count as another collector recovered](scrape-drops-a-count-as-another-collector-recovers.md)
- [A metric that expired left its source down for good](scrape-is-down-for-good-once-a-metric-expires.md)
- [A `scrape` that started in its exporter's outage was up](scrape-that-starts-in-an-outage-is-up.md)
- [A short absence pages a failing customer again](short-absence-pages-a-failing-customer-again.md)
- [A silent key waits two minutes for a missing site that has many keys](silent-key-waits-for-a-large-site.md)
- [A restart pages before the shipper has caught up](site-restart-pages-before-its-shipper-catches-up.md)
- [A start on a fast clock piled a site's records into one tick](start-on-a-fast-clock-piles-records-into-one-tick.md)
- [A stopped `scrape` paged for a drop in traffic](stopped-scrape-raises-a-page.md)
- [A dead `tail` left its rules SAFE](stopped-tail-leaves-a-rule-safe.md)
- [`store save` saved a store that was behind](store-save-saves-a-store-that-is-behind.md)
- [A webhook that slowed down in a storm had six pages queued before another rule's](storm-queues-before-another-rules-page.md)
- [Stray lines beside rare batches keep a site UNCERTAIN](strays-beside-rare-batches-blind-a-site.md)
- [`tail` left HAProxy's timeouts out of a short rule](tail-drops-haproxys-timeouts.md)
- [`tail` joins half a line, whose end was dropped, to the next line](tail-glues-a-dropped-half-line-to-the-next-line.md)
- [After a rotation with `extension`, `tail` sends another log too](tail-sends-another-log-after-an-extension-rotation.md)
- [`tail` skipped a batch after a long stop, or a file with another's first 4 KiB](tail-skips-a-batch-after-a-long-stop.md)
- [`tail` skips a file behind a link that has moved on twice](tail-skips-a-file-behind-a-link.md)
- [A takeover during a restart pages falsely](takeover-during-a-site-restart-pages-falsely.md)
- [A takeover just after a site's restart pages a low total](takeover-just-after-a-restart-pages.md)
- [An unrelated `NAME_up 0` blinds a counter that has yet to count](unrelated-up-gauge-blinds-a-blank-counter.md)
- [A site on an empty disk forgets a dead source](wiped-site-forgets-a-dead-source.md)
- [A wrong clock keeps a secured site from starting](wrong-clock-keeps-a-secured-site-from-starting.md)
- [An accepted loss hid later damage to older segments](accepted-loss-hides-later-damage.md)
- [An incident pages Alertmanager again if etcd is lost a second time](adopted-id-is-lost-with-etcd.md)
- [Alertmanager calls a live page resolved 15 minutes after the coordinators are lost](alertmanager-resolves-pages-of-lost-coordinators.md)
- [A page that Alertmanager takes just before it stops reaches nobody](alertmanager-restart-loses-a-fresh-page.md)
- [A restart of Alertmanager just after a resolution swallowed it, and the next page too](alertmanager-restart-swallows-next-page.md)
- [After Alertmanager had stalled, a finished alert stayed firing there and hid the next incident](alertmanager-stall-stops-corrections.md)
- [A customer's page resolved when the last of its requests began to fail](all-failing-customer-is-safe.md)
- [Some answers hid what they lacked](answers-hide-what-they-lack.md)
- [A newer revocation list after an older one was ignored](appended-revocation-list-is-ignored.md)
- [An Arrow decimal matched no category, and made a key of its own](arrow-decimal-is-other.md)
- [Arrow dropped a nested field beside a dotted one](arrow-drops-a-nested-field-beside-a-dotted-one.md)
- [`audit` vouched for the SAFE of a silent key that may have been forgotten too soon](audit-accepts-a-key-forgotten-too-soon.md)
- [`audit` called a true alert forged if a site had lost an old segment](audit-accuses-a-true-alert-over-a-lost-segment.md)
- [`audit` called a true cut of regions false](audit-calls-a-true-cut-of-regions-false.md)
- [`audit` could neither confirm nor contradict the SAFE of a forgotten key](audit-cannot-judge-a-forgotten-key.md)
- [`audit` called the recovery of a forgotten key forged](audit-contradicts-a-forgotten-key.md)
- [`audit` called the end of a region's alert forged](audit-contradicts-ended-group.md)
- [`audit` could be refused while the store lacked an edit](audit-is-refused-while-the-store-is-behind.md)
- [A site with a fast clock cannot be audited](audit-pass-fails-at-a-site-with-a-fast-clock.md)
- [A backlog counted as new traffic, except from `tail`](backlog-counts-as-new-by-default.md)
- [A backlog counted in a burn rate's short window](backlog-counts-in-the-short-window-of-a-burn-rate.md)
- [A backtest reported broken promises for a rule that is grouped by site](backtest-accuses-a-rule-by-site.md)
- [`backtest` called a rule SAFE that could see nothing](backtest-blind-rule-is-safe.md)
- [One site without keys excused any doubt in `backtest`'s checker](backtest-checker-excuses-too-much.md)
- [In `backtest`'s checker, the right reason in one region excused a wrong one in another](backtest-checker-mixes-regions.md)
- [`backtest` refused a file for one cut line, and hid early incidents](backtest-loses-a-file-or-an-early-incident.md)
- [`backtest` misdated a log that begins in the repeated hour](backtest-misdates-a-log-that-begins-in-the-repeated-hour.md)
- [One line from the future made `backtest` leave out the rest of a log](backtest-one-future-line-drops-the-rest.md)
- [In `backtest`, the rivals forgot that a rule fires when it had no value for a moment](backtest-rivals-forget-an-alert-in-a-lull.md)
- [A backup from before a rollback passed for intact, and resolved a later incident](backup-from-before-a-rollback.md)
- [A backup remembered a site as dead, and its next absence paged at once](backup-remembers-a-dead-site-and-pages.md)
- [A resolution that was waiting in a backup closed a page while its rule was UNCERTAIN](backup-resolves-while-uncertain.md)
- [A mistake in one file of the credentials kept a revoked site in](bad-file-blocks-revocation.md)
- [A bad first record lost every indented one after it](bad-first-record-rejects-all-indented-ones.md)
- [A site never starts again after a bad sector](bad-sector-stops-site.md)
- [A site stamps a batch with a tick that had ended](batch-stamped-early.md)
- [A page resolved when its rule went blind while a site was missing](blind-partial-page-resolves.md)
- [A blind rule was SAFE for a moment when a site was retired](blindness-leaves-with-its-site.md)
- [A blind rule was SAFE as its records moved between regions](blindness-moves-between-regions.md)
- [Beside a missing site, two short spells of blindness add up to `uncertain_for`](blips-add-up-to-uncertain-for.md)
- [A page resolved when the failing site stopped taking records](blocked-site-resolves-page.md)
- [While one site took no records, a second incident paged nobody](blocked-site-swallows-next-page.md)
- [Two edits in a row forget a silent key that had no room](borrowed-table-forgets-a-silent-key.md)
- [A clone that ran just after a link was reset leaves its rules in doubt](brief-clone-is-doubted-for-a-window.md)
- [Absences in a row open or end pages on still data](brief-return-loses-what-was-known-of-a-site.md)
- [A burn rate paged nobody while part of its window was unknown](burn-rate-is-mute-over-part-of-its-window.md)
- [Calm keys were UNCERTAIN for a moment when a flooded rule stopped firing](calm-key-is-doubted-as-its-rule-stops-firing.md)
- [A calm key kept a reason that was over, or was another region's](calm-key-keeps-a-stale-reason.md)
- [A calm fleet was asked for all its keys, and that deposed the leader](calm-keys-are-all-asked-for.md)
- [Keys that had only been pending stayed in the store for good](calm-keys-stay-stored.md)
- [The warning that a certificate would end resolved when it did](certificate-alert-ends-too.md)
- [A coordinator that has just started gives a chart without its past](chart-lacks-its-past-after-a-start.md)
- [The outside check takes the end of a joined alert for the end of the next incident](check-confuses-a-joined-alert-with-the-next.md)
- [The outside check missed a partial finding that was paged beside its open alert](check-misses-a-joined-partial-finding.md)
- [`checked_through_tick` named a tick at which nobody had checked the rule](checked-through-tick-overstates-the-evidence.md)
- [The simulator's checker failed runs that kept every promise](checker-asks-too-much.md)
- [The simulator's checker passed runs in which clients got a wrong answer](checker-excuses-wrong-answers.md)
- [The checker forbade a resolution for a new `by` that had since been undone](checker-misses-a-new-by-that-was-undone.md)
- [The checker expected a site that was down to recall a key which it had forgotten](checker-recalls-a-forgotten-key.md)
- [The checker expected a new rule to know a key that fell silent while its site was retired](checker-recalls-a-key-of-a-retired-site.md)
- [The checker expected a dip between two looks to end the doubt after late records](checker-sees-a-dip-between-two-looks.md)
- [The checker shortened a wait before the edit that shortened it](checker-shortens-a-wait-before-its-edit.md)
- [The checker takes a page for its alert's state](checker-takes-a-page-for-its-alerts-state.md)
- [After large edits, nobody could lead](claim-outgrows-etcd.md)
- [A step back of a lone coordinator's clock set back its only site, which was then missing](clock-step-at-a-start-sets-back-the-only-site.md)
- [A clone keeps a site on an old disk from getting its new log id, which prolongs the doubt](clone-delays-a-new-log-id.md)
- [A clone's records are left out in silence once the real site restarts](clone-forks-the-log.md)
- [A cloned `tail` took the place of a dead one](cloned-tail-replaces-a-dead-one.md)
- [A key that had not been watched was SAFE after a cold start](cold-start-calls-unwatched-key-safe.md)
- [After a cold start in a flood, a watched key that crosses is UNCERTAIN until it fires](cold-start-in-a-flood-doubts-watched-keys.md)
- [A token that was commented out stayed good](commented-out-token-stays-good.md)
- [A commoner name passes for a rename, and made-up names hide one](commoner-name-passes-for-a-rename.md)
- [A batch that could never be taken was told to try again](compressed-batch-gets-429-for-ever.md)
- [A clean restart of the coordinators pages a webhook again](coordinator-restart-pages-a-webhook-again.md)
- [A site that was killed just after a source's return forgot the gap](crash-forgets-a-returned-sources-gap.md)
- [A keyed rule is UNCERTAIN for a moment when the leader loses its direct links as a site is added](crowd-is-doubted-on-dead-links.md)
- [Crowds on the calls that take no turns delayed statuses and pages](crowds-that-take-no-turn.md)
- [The cure for a full etcd freed nothing](cure-for-a-full-etcd-does-not-last.md)
- [A formula that is not linear blamed the wrong sites](curved-formula-blames-wrongly.md)
- [A keyed rule's cut lacks batches after an upgrade and three edits](cut-lacks-batches-after-an-upgrade.md)
- [A key's cut named batches that its value left out](cut-names-uncounted-batches.md)
- [The cut of a window with an offset names batches that did not count](cut-of-an-offset-window-names-batches-that-did-not-count.md)
- [A cut of no site outlasted the return of most sites](cut-of-no-site-outlasts-a-return.md)
- [After three edits, a keyed rule's cut left out batches that its value counted](cut-omits-batches-after-edits.md)
- [A site whose `rules.toml` was cut short deleted its log](cut-rules-file-deletes-the-log.md)
- [The cut that waited for a lost site is called whole](cut-that-waited-for-a-lost-site-is-called-whole.md)
- [A partial finding waited for a site of which neither process was believed](cut-waits-for-a-site-that-runs-twice.md)
- [A store that was damaged among its notes aborted the coordinator with a panic](damaged-notes-panic.md)
- [The test of a store with damaged notes failed now and then](damaged-notes-test-fails-by-chance.md)
- [Behind a proxy, the dashboard showed no group's value](dashboard-403-behind-proxy.md)
- [Under `resolve_on_partial`, the dashboard showed CALM while a page was open](dashboard-calm-with-open-page.md)
- [The dashboard's strip was once measured as green over an outage](dashboard-first-frame-is-green.md)
- [The dashboard misled in eight ways](dashboard-misleads-in-eight-ways.md)
- [The dashboard painted a time with no coordinator green](dashboard-paints-outage-safe.md)
- [A dead bystander holds a page for good](dead-bystander-holds-a-page-for-good.md)
- [Beside a site that has long been dead, a silent key's page never resolves](dead-bystander-keeps-a-silent-key-for-good.md)
- [A decimal comma split a number into the next column](decimal-comma-splits-into-the-next-column.md)
- [An unrelated failure blinded a counter that had lost its series earlier](declared-counter-blinds-after-an-exporters-restart.md)
- [A default of 0 holds back a silent key's page](default-of-zero-holds-back-a-silent-keys-page.md)
- [A rule grouped by a field such as `3ds` never reached Alertmanager](digit-field-never-pages.md)
- [A page for a drop in traffic resolved when the outage became total](drop-to-nothing-resolves.md)
- [A dropped field can look just like errors that have ended](dropped-field-looks-like-ended-errors.md)
- [A page could stay open at a webhook for good, after a long stop, a failover and a flood](dropped-resolution-passes-for-delivered.md)
- [A dry run removed a table](dry-run-removes-a-table.md)
- [Dry runs of tables took any amount of memory](dry-runs-of-tables-take-unbounded-memory.md)
- [The page of a total can resolve while one of its culprits is dark](early-culprit-of-a-total-holds-no-page.md)
- [An edit and then a takeover can page a webhook again](edit-and-takeover-repeat-a-page.md)
- [The checker asked for the page of an alert that an edit had ended before anyone could page](edit-at-a-takeover-overtakes-a-page.md)
- [A harmless edit throws away a day's sums](edit-drops-long-window.md)
- [An edit of `where` makes a silent customer SAFE](edit-forgets-silent-key.md)
- [An edit in the last seconds of a key's wait can start that wait again](edit-near-the-end-of-a-wait-restarts-it.md)
- [Listing the value that fails as "other" resolves its page](edit-of-a-by-field-resolves-page.md)
- [An edit resolves a page while its site is away](edit-resolves-a-low-total-while-its-site-is-away.md)
- [An edit of a limit can resolve a page on a cut from before the edit](edit-resolves-on-an-older-cut.md)
- [An edit resolves a page while a site is missing](edit-resolves-partial-page.md)
- [Quick edits of labels during a flood make a watched key UNCERTAIN for a moment](edits-in-a-flood-doubt-a-watched-key.md)
- [Edits in a row keep a new leader from serving a rule whose keys need many queries](edits-in-a-row-keep-a-new-leader-from-serving.md)
- [Edits in a row kept a returning site missing](edits-in-a-row-keep-a-returning-site-missing.md)
- [Nothing paged while a script made one edit after another](edits-in-a-row-stop-alerts.md)
- [A run of edits of labels keeps a narrow line full, and a keyed rule UNCERTAIN](edits-keep-a-narrow-line-full.md)
- [A site that returned on an empty disk delayed the finding of a rule that had been added](empty-disk-delays-an-added-rules-finding.md)
- [An empty file removed every rule](empty-file-removes-every-rule.md)
- [An alert with an empty label was never corrected in Alertmanager](empty-label-hides-an-alert.md)
- [After a lost store, a restarting site pages every low total](empty-store-pages-a-total-for-a-restarting-site.md)
- [A shipper's ended gap hid a crossing](ended-gap-of-a-shipper-hides-a-crossing.md)
- [A pause in one kind of log is taken for a renamed field](ended-traffic-is-taken-for-a-renamed-field.md)
- [Epochs went backward when everything had forgotten the term, and a clock was behind](epoch-goes-back-on-a-slow-clock.md)
- [The estimate could be stale without bound](estimate-is-stale-for-good.md)
- [A coordinator with credentials could talk to etcd in the clear](etcd-in-clear-under-credentials.md)
- [A restore by the runbook split etcd into three stores](etcd-restore-by-the-runbook-splits-the-store.md)
- [Each coordinator left one more watch open at each member of etcd every 10 s](etcd-watches-pile-up.md)
- [The metric of etcd's certificate stayed old after a renewal](etcds-expiry-metric-stays-old.md)
- [A paced storm holds a short incident's end for a second minute](every-minute-holds-a-recovery-past-its-minute.md)
- [With a whole region missing, the evidence was 57 years old](evidence-is-57-years-old.md)
- [An excused site holds a page that its records do not call for](excused-bystander-holds-a-page.md)
- [A site whose certificate has ended takes no records, and its rules stay SAFE](expired-site-stays-safe.md)
- [`explain` divided a shortened rate by the whole window](explain-divides-a-shortened-rate-by-the-whole-window.md)
- [`explain` could lack a batch that had just been acknowledged](explain-lacks-a-batch-just-acknowledged.md)
- [A collector that had always failed hid the failure of its whole exporter](failed-collector-hides-an-exporters-failure.md)
- [After a renewal that failed, `certs list` showed dates that no certificate had](failed-renew-shows-new-dates.md)
- [A page that failed could be tried again without any pause, and hold up its rule for good](failing-page-is-tried-without-a-pause.md)
- [A failure elsewhere can page nobody while an incident waits for its site](failure-elsewhere-is-swallowed.md)
- [One site's large updates could stop each leader in turn](fetched-parts-stop-the-leader.md)
- [A string that was edited into a category was misread from the log](field-edited-to-a-category-misreads-the-log.md)
- [A rule stayed SAFE when its field vanished with the one that requires it](field-vanishes-with-its-test.md)
- [A flood of firing keys delayed other rules' pages](firing-flood-delays-other-pages.md)
- [A flood of one rule's pages made other rules' pages vanish](firing-flood-loses-other-pages.md)
- [Made-up keys make every site drop its link until a restart](firing-names-cut-every-link.md)
- [An interrupted first start stopped every later one](first-start-spoils-store.md)
- [A first `tail` sent the archives in an `olddir`](first-tail-sends-the-olddirs-archives.md)
- [A flood in waves made hundreds of its site's old customers fire late](flood-in-waves-takes-the-names-of-old-keys.md)
- [A flood that fails in waves kept old customers of its site from firing](flood-in-waves-takes-the-room-of-old-keys.md)
- [A flood of long keys could take all of a site's memory](flood-of-long-keys-takes-a-sites-memory.md)
- [A healthy key is paged for silence when its traffic moves to a full site](flood-pages-a-healthy-key.md)
- [After a restart or an edit, a flood took the room of listed keys](flood-takes-the-room-of-listed-keys-after-a-restart.md)
- [After the store went back, an alert could fire before its `for` was over](for-goes-on-over-a-forgotten-dip.md)
- [A wait runs through a dip beside a site that was lost with the leader](for-runs-through-a-dip-beside-a-site-lost-with-the-leader.md)
- [A confirmed edit was lost when the store forgot a claim](forgotten-claim-loses-a-leave.md)
- [A duplicate that had long gone put its site in doubt again after the store went backward](forgotten-duplicate-is-doubted-again.md)
- [The partial page of a silent key stayed open after the key was forgotten](forgotten-key-keeps-its-partial-page.md)
- [A page that a restored store had forgotten lapsed in Alertmanager during its incident](forgotten-page-lapses.md)
- [Four fresh seeds were late](four-untraced-late-seeds.md)
- [One frame of a site's stream could take a gigabyte at the leader](frame-can-claim-much-memory.md)
- [Under waves of made-up keys, the coordinator's memory never stopped rising](freed-memory-is-kept.md)
- [A storm just before a takeover holds back every rule's pages](fresh-storm-blocks-a-webhook.md)
- [A fresh event stream left out a rule that had just been edited](fresh-stream-after-edit-omits-rule.md)
- [During a mass change, a fresh stream began with the rule's old SAFE](fresh-stream-begins-with-an-old-safe.md)
- [A fresh event stream left out groups that fire, just after a takeover](fresh-stream-omits-firing-groups.md)
- [A site never recovers from a full Btrfs disk](full-btrfs-wedges-site.md)
- [A full disk and a restart made a site drop its checkpoint](full-disk-and-restart-forget-a-silent-key.md)
- [A site's full disk pages a low total with a short window](full-disk-pages-a-low-total.md)
- [A key's page resolves when its failures move to a full site](full-site-resolves-page.md)
- [The fuzz targets do not compile](fuzz-targets-compile.md)
- [After a gap in the history, a new leader could tell Alertmanager of a finished incident as new](gap-pages-a-finished-incident.md)
- [Keys that had long gone went on firing, because they outnumbered a query](given-up-key-fires-on.md)
- [A key that had been given up kept its whole rule UNCERTAIN](given-up-key-keeps-an-old-doubt.md)
- [A request that was given up could have the same epoch as its alert's next page](given-up-request-shares-an-epoch.md)
- [Grafana showed no rule firing or pending while a site was missing](grafana-green-while-site-is-missing.md)
- [A region said that another site was filling, for a whole window](group-keeps-a-stale-reason.md)
- [A customer whose every request failed from the start was SAFE](group-that-never-had-a-value-is-safe.md)
- [A group's value over some sites was given as whole](group-value-calls-partial-whole.md)
- [A customer whose traffic had ended fired for ever](group-with-no-records-fires-for-ever.md)
- [Groups that have no value were counted nowhere](groups-with-no-value-are-not-counted.md)
- [An edit or a failover started `keep_firing_for` again](hand-over-restarts-a-wait-to-recover.md)
- [An edit that was followed by a takeover restarted a wait](hand-over-restarts-a-wait.md)
- [A page on which a webhook hung held up the others for 5 s](hanging-page-holds-up-others.md)
- [SIGHUP ended a coordinator or a site without a line in its log](hangup-ends-a-daemon.md)
- [Waiting for links that heal made a partial finding late](healing-links-delay-a-partial-finding.md)
- [Links that healed one by one paged for what was never across](healing-links-page.md)
- [A customer with no errors made its rule UNCERTAIN, and paged](healthy-group-with-no-value-pages.md)
- [A healthy site that dies in an incident holds it for good](healthy-site-that-dies-in-an-incident-holds-it-for-good.md)
- [Heavy weights made a sum overflow, and a firing rule was SAFE](heavy-weights-wrap-a-sum-and-the-rule-is-safe.md)
- [Recoveries that the history had forgotten were never paged](history-overtakes-the-pager.md)
- [Hovering beside a missing culprit pages again and again](hovering-beside-a-missing-culprit-pages-again-and-again.md)
- [A formula that rises and falls with its failures blamed a site by chance](humped-formula-blames-by-chance.md)
- [For a moment, a cut trusts the wrong one of two processes of a site](hung-site-is-seen-late-beside-its-clone.md)
- [A restart of `tail` reported a loss for a rotation that it had watched](idle-log-is-a-false-loss.md)
- [Keyed rules that match nothing make another rule's storm late](idle-rules-slow-a-storm.md)
- [An import during an upgrade cut off the old nodes](import-during-an-upgrade-cuts-off-old-sites.md)
- [The import refused a file that had a key with no value](import-refuses-a-key-with-no-value.md)
- [An imported `== 0` missed a counter that had always stood still](imported-alert-misses-a-counter-that-stands-still.md)
- [An imported `and` lost its smaller limit](imported-and-rounds-away-its-smaller-limit.md)
- [A bucket with a long or tiny bound was left out](imported-bucket-with-a-long-bound-is-left-out.md)
- [A counter named `X_sum` never counted for an imported alert](imported-counter-named-sum-never-counts.md)
- [An imported least count kept a page open](imported-least-count-keeps-a-page-open.md)
- [An imported least count moved to the shorter window](imported-least-count-moves-to-the-shorter-window.md)
- [An alert on `job` missed series that had a `job` of their own](imported-matcher-misses-a-series-with-its-own-job.md)
- [An alert on a label that only failures have never resolved](imported-matcher-on-an-errors-label-never-resolves.md)
- [Division by zero kept an imported alert from firing](imported-or-does-not-fire-while-one-side-has-no-data.md)
- [An imported page had other labels and words](imported-page-has-other-labels-and-words.md)
- [An imported quantile fired at the histogram's highest bound](imported-quantile-fires-at-the-top-bound.md)
- [An imported quantile's value was capped](imported-quantile-pages-with-a-capped-value.md)
- [An imported share left out the series that lacked its label](imported-ratio-leaves-out-series-without-the-label.md)
- [An imported ratio lost its `or vector(0)`](imported-ratio-loses-its-or-vector-zero.md)
- [An imported ratio paged for every new customer](imported-ratio-pages-every-new-customer.md)
- [An imported ratio resolved when every request of a log failed](imported-ratio-resolves-in-a-total-outage-of-a-log.md)
- [An imported alert on one `le` counted series that lacked that bound](imported-single-bound-counts-series-that-lack-it.md)
- [An incident that fell wholly inside a gap in the history was not paged](incident-inside-a-gap-is-not-paged.md)
- [An inner object counts as a record](inner-object-counts-as-a-record.md)
- [A jammed site holds up a lone coordinator that starts on a wrong clock](jammed-site-holds-up-the-clock.md)
- [After the store went back, an alert could recover before its `keep_firing_for` was over](keep-firing-ends-early-after-a-rollback.md)
- [A takeover seemed to start `keep_firing_for` again](keep-firing-outlasts-a-takeover.md)
- [`resolve_on_partial` skipped `keep_firing_for` when the failing site returned](keep-firing-skipped-on-return.md)
- [A kept page repeats beside a missing site](kept-page-repeats-beside-a-missing-site.md)
- [Under `?key=body`, a retry that was compressed anew counted twice](key-body-gzip-retry-counts-twice.md)
- [A recovered key's epoch goes back once its recovery has left the history](key-epoch-goes-back.md)
- [A key was UNCERTAIN in one region because another region did not watch it](key-is-doubted-for-another-region.md)
- [With `forget_after = "0s"`, a silent key fired for ever](key-is-never-forgotten-after-0s.md)
- [A key named `constructor` breaks the dashboard](key-named-constructor-breaks-the-dashboard.md)
- [A key that the leader had let go was answered as UNCERTAIN long after its site was back](key-that-was-let-go-stays-uncertain.md)
- [A key with a row was never shown as pending or recovering](key-with-a-row-is-never-pending.md)
- [A keyed rule was FIRING on a cut with no key across](keyed-rule-fires-on-a-cut-of-other-keys.md)
- [A keyed rule was late when the leader had just been cut off from its sites](keys-recovery-is-late-after-an-edit-and-a-stall.md)
- [A killed container's last piece spoiled the next one's first line](killed-containers-piece-spoils-a-line.md)
- [Labelling a site that was down resolved its ticket](label-closes-missing-ticket.md)
- [A large backlog of pages was thrown away at a failover](large-backlog-is-thrown-away.md)
- [Large sites overloaded the leader under low totals](large-sites-overload-the-leader-under-low-totals.md)
- [A large table stopped every leader in turn](large-table-stops-every-leader.md)
- [Shippers with large batches cut each other off for ever](large-uploads-cut-each-other-off-for-ever.md)
- [A late record counted for no rule, even inside its window](late-records-count-for-no-window.md)
- [What a site said of its sums was lost if the report came late](late-report-loses-its-caveats.md)
- [An old status was served too long if its wait began late](late-wait-is-served-too-long.md)
- [After a restore, a site that came back late could make an alert fire again](late-witness-revives-a-judged-alert.md)
- [A leader that alone could not reach Alertmanager kept its place, and nobody was paged](leader-cannot-reach-receivers.md)
- [A page was 11 s late if the leader lost etcd just after storing the alert](leader-loses-store-after-commit.md)
- [A stream on a leader that had lost the store got the next leader's changes a second late](leader-loses-the-store-beside-a-paused-standby.md)
- [Each site that left cost the leader a row for every name that it knew](leaving-sites-cost-by-every-name.md)
- [One false report keeps a site missing after it has been mended](liar-locks-out-its-successor.md)
- [One site holds every rule at 503, and is never named](liar-never-missing.md)
- [A site that never sends its large updates holds a rule at 503 again and again](liar-returns-to-hold-the-rule-again.md)
- [A limited token could not audit, and audits showed tokens to sites](limited-token-cannot-audit.md)
- [A total of `__line__` took over another rule's weighted sums](line-total-inherits-weighted-sums.md)
- [`lines()` as a whole value aborted the program](lines-alone-panics.md)
- [Listing the value that was "other" muted a rule for silent keys](listing-other-mutes-silence-rule.md)
- [A log format that ended in `$server_name` cut a regular expression short](log-format-cuts-regex-server-name.md)
- [A log format with commas cut nginx's list of upstreams in two](log-format-splits-upstream-list.md)
- [A lone coordinator whose clock was a year ahead answered 503 until it heard a site](lone-coordinator-a-year-ahead.md)
- [A lone coordinator that heard no site answered 503, and its pages lapsed](lone-coordinator-hears-no-site.md)
- [A lone coordinator's pages link to `0.0.0.0`](lone-coordinator-links-to-nowhere.md)
- [A lone coordinator that started on a wrong clock was late with its first statuses](lone-coordinator-on-a-wrong-clock-is-late.md)
- [A lone coordinator that heard no site stopped serving when its clock stepped back](lone-coordinator-whose-clock-steps-back.md)
- [A key that was too long made another UNCERTAIN after a cold start](long-key-doubts-another-after-a-cold-start.md)
- [A key that was too long could be SAFE if the leader that raised the bound in a flood was lost](long-key-is-safe-after-a-flood-and-a-takeover.md)
- [Every key stayed in doubt after a long list of unwatched keys had become short](long-list-is-never-sent-again.md)
- [A list of unwatched keys that takes over half a report puts every calm key in doubt](long-list-of-unwatched-keys-does-not-fit-a-report.md)
- [To the pager, a long stop looked like a backup, and a backup of seconds ago like a restart](long-stop-looks-like-a-backup.md)
- [With too many sites away, a long stop still looks like a backup](long-stop-without-sites-looks-like-a-backup.md)
- [An edit resolved a page on a cut from before it fired](longer-for-resolves-a-firing-host.md)
- [A retry counts twice after a window is lengthened](longer-window-counts-a-retry-twice.md)
- [A longer window paged for every healthy key of a total that fires `below`](longer-window-pages-keys.md)
- [A looked-up value left out an excused site, and said that it was whole](lookup-does-not-name-an-excused-site.md)
- [After the store lost one edit, no rule fired until an administrator acted](lost-edit-doubts-every-rule.md)
- [A restore that lacked a label left a page open at a webhook](lost-label-strands-webhook-page.md)
- [A store that lacked one row silenced every rule with a table](lost-row-silences-every-table.md)
- [After a lost store, a short absence pages a low total](lost-store-cuts-an-absence-to-a-lease.md)
- [A lost store forgot to name an accepted loss](lost-store-forgets-to-name-an-accepted-loss.md)
- [A lost store whose `--config` has no rules opened no ticket](lost-store-with-no-rules-opens-no-ticket.md)
- [A key whose limit is lowered is not paged while a site is missing](lowered-row-is-not-paged-beside-a-missing-site.md)
- [A false page opens as a maintenance ends and its site returns](maintenance-ends-as-its-site-returns.md)
- [A region that was away for maintenance kept its rule from being FIRING](maintenance-hides-rules-firing.md)
- [A rule can be UNCERTAIN for a moment as a site on maintenance goes away](maintenance-is-briefly-uncertain.md)
- [Maintenance parts a status from its page](maintenance-parts-a-status-from-its-page.md)
- [A restart on maintenance resolved a page if the site came back with a gap](maintenance-restart-resolves-a-high-total.md)
- [A maintenance runs by the leader's wall clock](maintenance-runs-by-the-leaders-wall-clock.md)
- [Beside a site on maintenance, a dip that is shorter than `for` pages](maintenance-serves-the-wait-of-a-short-dip.md)
- [The 257th edit of a store that was behind acted as `store confirm`](many-edits-confirm-a-lost-store.md)
- [While tens of thousands of one rule's keys change at once, no rule has a status](mass-change-holds-up-other-rules.md)
- [After a mass recovery, tens of thousands of pages stayed open](mass-recovery-stays-open.md)
- [`store restore` made a failing key SAFE by its old row](mended-rows-are-safe-by-the-old-limit.md)
- [After a restore is mended, a key that `keep_firing_for` held is SAFE](mended-store-drops-a-key-that-keeps-firing.md)
- [Mending a renamed field resolves the page](mending-a-rename-resolves-the-page.md)
- [`/metrics` repeated series during a switch](metrics-repeat-series-during-a-switch.md)
- [A missing site closed a rule's ticket as over](missing-site-closes-rules-ticket.md)
- [A missing site kept a blind rule from getting its ticket](missing-site-hides-blind-rule.md)
- [While a site was missing, keys that were long gone piled up](missing-site-keeps-dead-keys.md)
- [When the site with the keys is missing, a healthy one is accused of lacking a field](missing-site-with-the-keys-opens-rule-ticket.md)
- [A rule whose table does not exist is SAFE](missing-table-is-safe.md)
- [A mistyped label resolves pages once a site was retired](mistyped-label-resolves-pages-once-a-site-was-retired.md)
- [The pager's model of Alertmanager accused an alert that truly fired](model-of-alertmanager-miscounts-incidents.md)
- [Keeping one more decimal place paged for a short burst](more-decimals-page-falsely.md)
- [An outage in which most requests timed out paged nobody](most-timeouts-page-nobody.md)
- [A page resolves if its failure has moved to a site that is lost together with the leader](moved-failure-resolves-with-the-leader.md)
- [A namespace's token removed another team's rules](namespace-token-removes-another-teams-rules.md)
- [Listing one more value of a category pages on steady traffic](new-category-value-pages.md)
- [A site on an empty disk pages for a total that fires `below`](new-disk-pages-a-total-that-fires-below.md)
- [An everyday edit pages for every customer](new-field-pages-everyone.md)
- [A new keyed rule that fires `below` paged for every customer](new-keyed-rule-pages-all.md)
- [A new leader gives up keys that fire, if they do not fit into one query](new-leader-gives-up-keys-that-fire.md)
- [A new rule gets a ticket at once](new-rule-gets-a-ticket-at-once.md)
- [A new rule on a new field pages healthy customers](new-rule-on-a-new-field-pages-healthy-customers.md)
- [On an empty store, the second leader called a firing alert SAFE and resolved its page](new-store-second-leader-resolves.md)
- [On an empty or old store, sites dropped their sums, and a forgotten site's page resolved](new-store-wipes-rules.md)
- [A new rule for a change either way pages on steady traffic](new-two-sided-rule-pages-on-steady-traffic.md)
- [No event ends an incident that is displaced](no-event-ends-a-displaced-incident.md)
- [The repeat of an edit that changed nothing undoes another's edit](no-op-edit-undoes-another.md)
- [With no rules, a new leader is never ready](no-rules-no-lease.md)
- [A node without a list of tokens did not start](node-without-token-hashes-does-not-start.md)
- [An old disk answered for a tick from before its start](old-disk-answers-for-a-tick-before-its-start.md)
- [A group that an edit had ended stayed on show as SAFE](old-group-stays-safe.md)
- [Sites of an earlier release follow a store that has lost edits](old-sites-follow-an-old-store.md)
- [Sites of an earlier release took old rules from a backup of their own term](old-sites-lose-rules-in-their-own-term.md)
- [An old store resolved a later incident in Alertmanager](old-store-resolves-a-later-incident.md)
- [One beat with an empty window let a blind rule be SAFE](one-empty-beat-ends-blindness.md)
- [One fast coordinator set a rebooted fleet's time](one-fast-coordinator-sets-a-rebooted-fleet.md)
- [Every customer is UNCERTAIN for two minutes after a short flood](one-flood-doubts-for-two-minutes.md)
- [One record makes a site drop the rest of its batch, and nothing counts it](one-record-drops-a-batch.md)
- [One site could page on-call with a reminder that it had made up](one-site-forges-a-reminder.md)
- [One slow clock sets a new fleet's time for good](one-slow-clock-sets-a-new-fleets-time-for-good.md)
- [Going from one coordinator to three during an incident left its page open at a webhook](one-to-three-strands-webhook-page.md)
- [The only site that was up never paged if its clock was fast](only-site-up-with-a-fast-clock-never-pages.md)
- [The only site that was up was not heard if its clock was slow](only-site-up-with-a-slow-clock-is-not-heard.md)
- [Anyone who could reach a port could fill its connections](open-ports.md)
- [Other JSON passes for an empty OTLP request](other-json-passes-for-otlp.md)
- [An OTLP backlog counted as new if its records had only an observed time](otlp-backlog-counts-as-new.md)
- [OTLP in JSON lost or changed records that protobuf did not](otlp-json-differs.md)
- [Two restarts that overlapped paged a healthy customer](overlapping-restarts-page-a-low-total.md)
- [A batch that was too large got another batch's acknowledgement](oversized-batch-of-another-digest-is-acknowledged.md)
- [Alertmanager did not get a rule's own annotation named `dashboard`](own-annotation-is-overwritten.md)
- [A grouped rule's own partial finding could be untrue for a moment](own-finding-comes-before-its-keys.md)
- [A keyed rule's own partial finding left out the keys that are not watched](own-finding-leaves-out-unwatched-keys.md)
- [For a formula over one test, a page counted the successes as failures](page-counts-successes-as-failures.md)
- [A page of a comparison with the past said "0 records"](page-counts-the-past-window.md)
- [A page can resolve with no cut while the store lacks an edit](page-resolves-while-the-store-is-behind.md)
- [A long storm grew each member of etcd by 1 GiB an hour](pages-note-fills-etcds-memory.md)
- [A partial finding can be a few tenths of a second late after sites return, or after a takeover](partial-finding-is-late-after-a-return.md)
- [After two failovers in a row, a partial finding paged before its `for` was over](partial-finding-pages-early.md)
- [A flood that was long over had used up a site's reserve](past-flood-uses-up-the-reserve-for-good.md)
- [Keys that fit into a query do not fit with their past ticks](past-ticks-overfill-a-query.md)
- [A coordinator that woke from a pause paged for a rate of 0](pause-pages-for-no-data.md)
- [A leader whose own reads were slow could page after a pause in which it was replaced](paused-leader-with-slow-reads-pages.md)
- [A paused standby kept a hole in its charts](paused-standby-keeps-a-hole-in-its-charts.md)
- [A query that overtook the names of its keys was dropped](query-overtakes-its-names.md)
- [Raising `max_groups` made a failing key SAFE until the next heartbeat](raised-bound-is-safe-until-the-next-heartbeat.md)
- [Raising `max_groups` makes silent keys SAFE](raised-bound-loses-silent-keys.md)
- [Rare runs in which statuses were late](rare-late-seeds.md)
- [A site that was retired and added again was not watched](readded-site-is-not-watched.md)
- [A reader filled a standby's memory with request bodies](readers-bodies-fill-a-standby.md)
- [Readers that took no answers exhausted the leader's memory](readers-exhaust-memory.md)
- [A crowd of readers had each leader in turn replaced](readers-stop-the-leader.md)
- [`/readyz` was 200 while every status got 503](ready-without-the-store.md)
- [Turning paging on again pages every incident from while it was off](receivers-off-then-on-replay-old-incidents.md)
- [An alert that a restored store had forgotten could still be SAFE](recent-backup-calls-a-firing-alert-safe.md)
- [A record without its duration is always late](record-without-a-duration-is-always-late.md)
- [Records of no weight counted as late](records-of-no-weight-count-as-late.md)
- [After a takeover, a recovery reached Alertmanager a second later than it could](recovery-waits-for-a-second-listing.md)
- [A batch that was refused counted after the site's restart](refused-batch-counts-after-restart.md)
- [One page that a webhook refused held up all others for good](refused-page-blocks-all.md)
- [Short lists of unwatched keys took the room of a long one](regions-lists-crowd-out-a-flood.md)
- [A site that reported often could reject 0.25% of its records with no ticket](rejected-ticket-needs-more.md)
- [A site whose disk hangs is not seen to run beside its clone](relay-drops-the-sign-of-life.md)
- [A new leader stepped down because its standby's pings waited behind relayed reports](relays-hold-up-the-pings.md)
- [A site that could not save a reminder did not try again](reminder-is-not-saved-again.md)
- [A new leader replaced a site's reminder before it had read it](reminder-is-replaced-before-it-is-handed-over.md)
- [A forgotten alert was SAFE if its sites had restarted, or the store had lost its rule too](reminders-are-lost.md)
- [Sites repeated their reminders until a narrow line was full, and leader after leader was replaced](reminders-fill-the-line.md)
- [A renamed field resolves pages and leaves rules SAFE](renamed-field-is-safe.md)
- [A renamed rule pages for a key that had long been silent](renamed-rule-pages-for-old-silent-key.md)
- [A repeat of an acknowledged batch was refused for its body](repeat-is-refused-for-its-body.md)
- [A repeated `rules apply` silently undid another's edit](repeated-apply-undoes-edit.md)
- [A repeated edit was refused although it had been made](repeated-edit-is-refused-though-it-was-made.md)
- [Orders that are sent again jam a narrow line, and healthy sites are then missing](repeated-orders-jam-a-narrow-line.md)
- [A key that came twice kept the fields under its first value](repeated-parent-key-keeps-its-first-children.md)
- [After a takeover in a storm, a repeat can come after its id has left the last 1,000](repeats-outrun-the-last-thousand-ids.md)
- [Several flooded rules make a report that the coordinator must refuse](report-outgrows-its-link.md)
- [Made-up keys filled the leader's memory with resolved alerts](resolved-alerts-pile-up.md)
- [A restart hides that input was stamped on a slow guess](restart-after-a-slow-guess-loses-input-and-is-safe.md)
- [A restart after a flood leaves every customer UNCERTAIN](restart-after-flood-doubts-all.md)
- [A restart, or 2 s without a leader, dropped a resolution that was waiting](restart-drops-a-waiting-resolution.md)
- [A restart on a full disk resolves pages](restart-ends-blocked-input.md)
- [A customer that is down turns SAFE after a restart that follows an edit](restart-forgets-silent-key.md)
- [A site forgot a source that was down](restart-forgets-that-an-exporter-is-down.md)
- [A site's restart often left `audit` with no verdict on a forgotten key](restart-forgets-when-keys-were-forgotten.md)
- [After a restart, a page waits for a healthy site](restart-holds-a-page-for-a-healthy-site.md)
- [A site that restarted on a slow disk was called missing without being asked](restart-on-a-slow-disk-is-missing-unasked.md)
- [A restart on maintenance resolves a page, and pages again](restart-on-maintenance-resolves-and-pages-again.md)
- [A short restart of one site pages for a total that fires `below`](restart-pages-a-total-that-fires-below.md)
- [`status --check` passed for a site with no input, after its restart](restart-passes-for-input.md)
- [A site's restart left a failing customer SAFE for up to a minute past its deadline](restart-puts-off-a-slow-alert.md)
- [A takeover put off an announced switch by a whole `for`](restart-puts-off-an-announced-switch.md)
- [A restart of Alertmanager resolved a group whose incident went on](restart-resolves-group-that-fires.md)
- [A restart of Alertmanager can resolve a group in which a slower fleet still fires](restart-resolves-slower-fleets-group.md)
- [A restart brings back a key that had been forgotten](restart-revives-forgotten-key.md)
- [A site that restarted while nobody led was called missing, and its rule was late](restarted-site-is-missing-under-two-leaders.md)
- [A site that turns half of its records away can make its rules UNCERTAIN when it restarts](restarted-site-is-mostly-late-at-one-half.md)
- [A restore before the sites had dialled let an old version of a rule decide](restore-before-sites-dial-revives-an-old-rule.md)
- [A restore made a replaced version of a rule decide again](restore-brings-back-a-replaced-rule.md)
- [A restore brought back a removed namespace](restore-brings-back-removed-namespace.md)
- [A restore left out the tables, and nothing noticed](restore-by-the-runbook-leaves-out-tables.md)
- [After a lost store was mended, a key that had fired was answered as SAFE](restore-calls-firing-key-safe.md)
- [A restore forgot the retired sites](restore-forgets-retired-sites.md)
- [An incident that goes on through a restore gets a second page in Alertmanager](restore-pages-a-continuing-incident-again.md)
- [After a restore, Alertmanager is told that a long-finished incident fires](restore-pages-alertmanager-for-old-incident.md)
- [The saved rules and table refused each other after a restore](restore-refuses-saved-files-after-a-column-is-renamed.md)
- [The saved rules could not mend a store that had `by` in another order](restore-reorders-by.md)
- [After a restore of the store, an incident that was going on was SAFE, and its page resolved](restore-resolves-a-firing-page.md)
- [`store restore` stopped halfway at a renamed column](restore-stops-at-a-renamed-column.md)
- [The marks of retired sites could make a claim too large for etcd](retired-marks-outgrow-a-claim.md)
- [A site that lost its disk while it was retired came back as SAFE](retired-site-loses-its-mark.md)
- [Under `recover_at`, a healthy site's return can page a second time](return-pages-inside-recover-at.md)
- [A new leader leaves out a site that had just come back](returned-site-is-still-marked-silent.md)
- [A key fired again on an older cut when its region lost its only site and got it back](returned-site-pages-on-an-older-cut.md)
- [A holder that returns well swallows a failure elsewhere](returning-holder-swallows-a-failure.md)
- [A site that returns with too old a backlog pages a low total](returning-site-pages-a-low-total.md)
- [A returning site paged for a key that had been forgotten](returning-site-revives-forgotten-key.md)
- [A `tail` that returned too late erased its gap](returning-tail-forgets-its-gap.md)
- [Withdrawn credentials came back, and a renewal replaced an ingest token](revocation-has-gaps.md)
- [A revoked coordinator is shown the new admin token, and a revoked etcd is trusted](revoked-coordinator-gets-new-token.md)
- [A coordinator trusts a member of etcd that has been revoked](revoked-etcd-is-trusted.md)
- [A revoked or expired intermediate authority stayed trusted](revoked-intermediate-stays-trusted.md)
- [Rolling a coordinator back resolved the pages of every rule with `for`](rollback-resolves-pages.md)
- [A rollback to a copy that was made while the site was unheard went unnoticed](rollback-to-a-copy-made-while-unheard-is-safe.md)
- [A webhook that one leader lacks keeps its page open for good](rolling-in-a-webhook-strands-its-page.md)
- [A rolling restart on maintenance paged a healthy low total](rolling-maintenance-pages-a-low-total.md)
- [A rolling restart hid a crossing for as long as it lasted](rolling-restart-hides-a-crossing.md)
- [Edits of rows confirmed a restored store](row-edits-confirm-a-restored-store.md)
- [A row with another delimiter than its file's was one long key](row-with-another-delimiter-is-a-key.md)
- [Rows of zeros were outside the bound on the leader's book](rows-of-zeros-outgrow-the-book.md)
- [A rule that was grouped by `__name__` cost the coordinator all its metrics](rule-by-name-breaks-metrics.md)
- [A grouped rule's own FIRING can name a cut on which no key is across](rule-fires-on-a-cut-with-no-key-across.md)
- [A site that restarted while its answer was being fetched held up a keyed rule for 10 s](rule-is-filling-after-an-edit-and-restarts.md)
- [A keyed rule's own SAFE can name a cut on which a key is across](rule-is-safe-on-a-cut-with-a-key-across.md)
- [A rule named like the standby mutes every page](rule-named-like-the-standby-mutes-every-page.md)
- [`rules test` fired a key whose only record had the weight 0](rules-test-fires-a-key-of-weight-zero.md)
- [`rules test` gave its sites no name](rules-test-has-no-site-name.md)
- [`rules test` passed a rule that could see nothing](rules-test-passes-blind-rule.md)
- [`rules test` let a key recover while its rule was blind](rules-test-resolves-a-key-while-its-rule-is-blind.md)
- [`rules test` took a lull for a recovery](rules-test-restarts-for.md)
- [In `rules test`, a record that never came made a silent key](rules-test-silent-site-makes-a-key.md)
- [A SAFE can name the cut of another region](safe-names-another-regions-cut.md)
- [While a site is missing, the same keys fill every query, and the others wait](same-keys-fill-every-query-while-a-site-is-missing.md)
- [A long `--every` paged for steady traffic](scrape-at-a-long-interval-pages-for-steady-traffic.md)
- [A histogram that gained a bucket counted its past again](scrape-counts-a-histogram-again-when-a-bucket-appears.md)
- [`--metric NAME` also read `NAME_total`](scrape-counts-a-metric-that-was-not-named.md)
- [`scrape` told series apart by their names and labels, and not by their types](scrape-drops-a-counter-with-a-quantile-label.md)
- [Every site's exporter had the same `instance`](scrape-gives-every-site-the-same-instance.md)
- [A slow exporter's increases were all late](scrape-of-a-slow-exporter-counts-nothing.md)
- [`scrape` read its exporter's token once](scrape-reads-its-exporters-token-once.md)
- [One repeated series blinded `scrape` to a page](scrape-refuses-a-page-with-one-repeated-series.md)
- [A new `scrape` replaced a dead one of another host](scrape-replaces-another-hosts.md)
- [A `scrape` that started in an outage counted the whole past](scrape-started-in-an-outage-counts-the-whole-past.md)
- [A page that was cut in mid-number passed for a reset](scrape-takes-a-cut-page-for-a-reset.md)
- [A `scrape` with a slow clock counted nothing](scrape-with-a-slow-clock-counts-nothing.md)
- [A second `accept-loss` succeeded and did nothing](second-accept-loss-succeeds-and-does-nothing.md)
- [After a restore, the second leader called a forgotten alert SAFE](second-leader-forgets-a-restore.md)
- [A second leader could take a backup for a restart, and resolve a page during its incident](second-leader-trusts-a-backup.md)
- [A second restart loses a site's last sums](second-restart-loses-a-sites-last-sums.md)
- [A second restart within a window pages a healthy low total](second-restart-pages-a-low-total.md)
- [A second `tail` of one log left an entry that blinded the site](second-tail-leaves-a-phantom.md)
- [A changed `--config` replaces a site's rules at its next start](seed-file-replaces-a-sites-rules.md)
- [A typo in `sites` resolved every page of a rule by region](selector-typo-resolves-regions.md)
- [Fleets that shared an Alertmanager hid each other's death](shared-alertmanager-hides-dead-fleet.md)
- [A shipper with digests that began its numbers again got 409 for ever](shipper-that-numbers-anew-gets-409-for-ever.md)
- [A short absence restarts a silent key's wait](short-absence-restarts-the-wait-of-a-silent-key.md)
- [Alertmanager never hears of an incident that ends before it is sent](short-incident-misses-alertmanager.md)
- [After an edit of labels, the dashboard's silence missed the open page](silence-misses-page-after-label-edit.md)
- [A silent key is forgotten before its wait ends](silent-key-is-forgotten-before-its-wait-ends.md)
- [A site that was cloned under a new name counted its records twice](site-cloned-under-a-new-name-counts-records-twice.md)
- [One site could end a term every second](site-cuts-coordinators-apart.md)
- [One site could take all of a standby's memory](site-exhausts-standby-memory.md)
- [A site's restart closes its ticket for rejected records](site-restart-closes-the-ticket-for-rejected-records.md)
- [A restart pages a customer under an error budget](site-restart-pages-a-customer-under-a-difference.md)
- [A field named `rule` or `3ds` spoilt the scrape of a site's sums](site-sums-break-the-scrape.md)
- [A site that returns still failing after more than a window can page again](site-that-returns-failing-pages-again.md)
- [The list of sites could lack one that had just been added](sites-list-lacks-added-site.md)
- [A forgotten page never resolved at an Alertmanager whose clock was behind](skewed-alertmanager-keeps-forgotten-page.md)
- [A coordinator that slept through a restore acknowledged an edit that it did not make](sleeping-coordinator-remembers-lost-edits.md)
- [A slow Alertmanager never got more than a storm's first 500 groups](slow-alertmanager-never-gets-past-500.md)
- [A claim that took over 700 ms threw away the candidate's cut](slow-claim-throws-away-a-cut.md)
- [A slow clock drops records whose times have no zone](slow-clock-drops-records-whose-times-have-no-zone.md)
- [A lone coordinator that starts on a slow clock sets back sites that have restarted](slow-coordinator-sets-back-restarted-sites.md)
- [A slow disk under etcd stopped statuses](slow-etcd-disk-stops-statuses.md)
- [A page that a webhook answered within its 5 s could come twice](slow-page-comes-twice.md)
- [Slow readers of a site's sums filled its memory](slow-readers-fill-a-site.md)
- [A slow keyed rule was late to get a status after a loss of power](slow-rule-has-no-status-after-sites-lose-power.md)
- [A site that sent each large update just in time held its rule up for good](slow-site-holds-a-rule-each-time.md)
- [Four bodies of 3 KB took a site to over a gigabyte](small-bodies-of-empty-records-take-gigabytes.md)
- [The first storm after calm is late if the leader's direct links die](small-storm-is-late-on-dead-links.md)
- [One site's small updates could stop each leader in turn](small-updates-stop-the-leader.md)
- [Some renamed fields go unnoticed](some-renames-go-unnoticed.md)
- [A quoted cell with a space before it kept its quotes](space-before-a-quoted-cell-keeps-its-quotes.md)
- [A short incident could reach nobody while the first Alertmanager could not notify](standby-alertmanager-vouches-for-a-page-it-was-silent-on.md)
- [Nobody led while a standby had started without the store](standby-starts-without-the-store.md)
- [A start on a wrong clock makes a switch early, and wipes the charts](start-on-a-wrong-clock-makes-a-switch-early.md)
- [The status of a key showed the rule's default limit](status-of-a-key-shows-the-default-limit.md)
- [Pages opened and ended while the data stood still](still-data.md)
- [A stopped shipper resolves its page](stopped-shipper-resolves-its-page.md)
- [`tail` sent a rotated file again that was masked while it was stopped](stopped-tail-resends-masked-rotation.md)
- [`store confirm` resolves the page of a missing site](store-confirm-resolves-a-missing-sites-page.md)
- [`store confirm` resolves the page of a failure that never stopped](store-confirm-resolves-live-pages.md)
- [`store restore` stopped if its tables and the store's were over 100 together](store-restore-finds-no-room-for-its-tables.md)
- [`store restore` silently retired a site that had joined by itself](store-restore-retires-a-site-that-joined-by-itself.md)
- [Stored sums cleared a culprit that was lost before a takeover](stored-sums-clear-a-lost-culprit.md)
- [A storm that begins at a takeover is in doubt until it fires, although its keys fit](storm-at-a-takeover-overfills-a-query.md)
- [A large storm had a healthy leader replaced](storm-deposes-leader.md)
- [During a growing storm, other alerts lapsed in Alertmanager](storm-lets-other-alerts-lapse.md)
- [Stray late lines held every page open](stray-late-lines-hold-a-page.md)
- [One bad record opens a ticket](stray-record-opens-a-ticket.md)
- [A stream that resumed from an epoch ahead of the store looked live, and gave no change](stream-from-ahead-is-silent.md)
- [An event stream goes on after its token is withdrawn](stream-outlives-its-token.md)
- [A stuck `tail` said that it was up](stuck-tail-says-it-is-up.md)
- [Thousands of customers that fail together fire after the 3 s](sudden-storm-is-late.md)
- [A suspended site acknowledges its backlog into the past](suspended-machine-drops-the-backlog-and-is-safe.md)
- [A switch restarts the wait of a key with its own limit](switch-restarts-the-wait-of-a-key-with-its-own-limit.md)
- [A table that was applied before its rule misread thousands](table-applied-first-misreads-thousands.md)
- [The strict reader refused tables that the last release had saved](tables-of-the-last-release-are-refused.md)
- [Two servers with copies of one `--state` lost each other's lines](tail-copied-state-loses-lines.md)
- [`tail` exited for good on a batch that was too large for the site](tail-dies-on-413.md)
- [`tail` left out the first lines of a new log after a burst of retries](tail-drops-burst-at-rotation.md)
- [`tail` leaves out a round of requests that is tried again across a rotation](tail-drops-repeated-round-at-rotation.md)
- [`tail` drops a rotated file that is compressed before its turn](tail-drops-waiting-file.md)
- [`tail` went on in a backup, and lost the lines after it](tail-goes-on-in-a-backup-and-loses-the-rest.md)
- [One unfinished line of a container held back, and then lost, all later ones](tail-holds-back-lines-behind-an-unfinished-one.md)
- [`tail` left out new lines of a log without times that had lost its end](tail-ignores-the-order-of-lines.md)
- [`tail` leaves out new lines of a damaged log that it cannot tell from old ones](tail-leaves-out-lines-that-are-alike.md)
- [`tail` lost the end of a gzip log that was compressed again](tail-loses-a-gzip-log-that-logrotate-compresses.md)
- [`tail` lost a log that was empty when it stopped](tail-loses-a-log-that-was-empty-when-it-stopped.md)
- [`tail` loses its place in a log that is damaged or edited](tail-loses-its-place.md)
- [`tail` lost the lines that logrotate put elsewhere](tail-loses-lines-that-logrotate-puts-elsewhere.md)
- [`tail` lost whole files of a log that is not appended to](tail-loses-sparse-copies-during-a-stop.md)
- [`tail` of an empty log reported a loss](tail-of-an-empty-log-reports-a-loss.md)
- [`tail` sent a masked log again if it was stopped, and took a failed round of probes for a masked log](tail-resends-a-masked-log.md)
- [`tail` sends a log's first lines again if a copy has only those](tail-resends-a-stump.md)
- [`tail` sent an edited log with times again if a few of its lines were alike](tail-resends-a-thinned-log.md)
- [`tail` counts a whole log twice after a power loss, or after `sed -i`](tail-resends-log.md)
- [`tail` sent a rotated file again once it had been masked](tail-resends-masked-rotation.md)
- [`tail` sent a trimmed log again if its last lines came in pairs](tail-resends-trimmed-log-of-paired-probes.md)
- [`tail` sent a new `access.log.443`](tail-sends-another-log-that-has-no-rotation-yet.md)
- [`tail` sends another log that is named like a rotation](tail-sends-sibling-log.md)
- [`tail` left out most of a new log that had the old one's banner and no times](tail-skips-a-new-log-with-a-banner.md)
- [`tail` left out new lines after a log with a header was emptied or rotated](tail-skips-new-lines-after-a-rotation.md)
- [`tail` left out the first lines of a new log that began as the old one had](tail-skips-the-first-lines-of-a-new-log.md)
- [`tail` left out a line after each `copytruncate` of a log that is not appended to](tail-sparse-copytruncate.md)
- [`tail` stalled at each rotation of a large gzip log](tail-stalls-at-gzip-rotation.md)
- [`tail` gave up a file that was renamed while it listed the rotations](tail-start-in-rotation-loses-lines.md)
- [`tail` sends nothing more once a part of a gzip log is cut short](tail-stops-at-cut-gzip.md)
- [`tail` did not find the rotations of a log that it was given by a symbolic link](tail-symlink-loses-rotated-lines.md)
- [`tail` took an archive for its log](tail-takes-an-archive-for-its-log.md)
- [`tail` took a new line for a masked one, after an edit that also deleted lines](tail-takes-new-line-for-a-masked-one.md)
- [`tail` takes new lines for ones that it has sent](tail-takes-new-lines-for-old.md)
- [A `tail` on a wrong path blinded its site](tail-that-never-read-blinds-its-site.md)
- [A `tail` whose log was gone said that it was up](tail-with-no-log-says-up.md)
- [A takeover soon after a flood puts old keys in doubt, long after the flood](takeover-after-a-flood-doubts-old-keys.md)
- [After a takeover, a key that has just recovered fires again on an older cut](takeover-pages-on-an-older-cut.md)
- [`status --check` passed over late input after a takeover](takeover-passes-the-check-over-late-input.md)
- [A site that was away at a takeover restarted the wait of `uncertain_for`](takeover-restarts-uncertain-for.md)
- [After a takeover, a rule that lacked a field did not page for its next incident](takeover-swallows-next-page.md)
- [Records that are turned away just before a takeover open no ticket](takeover-swallows-rejected-ticket.md)
- [Leaders that replaced each other on a full line started every wait again](takeovers-on-a-full-line-restart-waits.md)
- [After one restart of Alertmanager, each takeover sent the same resolutions again](takeovers-repeat-resolution.md)
- [A client gets a stored change late](three-rare-late-seeds.md)
- [A site's tickets resolved as "over" when it went missing](ticket-over-when-site-goes-missing.md)
- [Tickets appear twice in Alertmanager after a rollback](tickets-appear-twice-after-a-rollback.md)
- [Tickets from a wrong clock never resolve](tickets-from-a-wrong-clock-never-resolve.md)
- [A token file with a byte-order mark gave "cannot reach"](token-file-with-a-byte-order-mark.md)
- [A forgotten `https://` sends the admin token in the clear](token-sent-in-clear.md)
- [A required field that is steadily too large leaves its rule SAFE](too-large-numbers-leave-a-rule-safe.md)
- [A total blamed a site that was just like the rest](total-blames-by-stale-cut.md)
- [A healthy site's return paged after a turn had resolved the page](turn-then-return-pages-falsely.md)
- [Two dead links keep a restarted site missing](two-dead-links-keep-a-restarted-site-missing.md)
- [After a restore, two sites that came back late could page for an alert that was over](two-late-witnesses-revive-a-judged-alert.md)
- [Two more seeds are late when the leader is lost beside a hostile site](two-more-late-seeds.md)
- [Two sites of another fleet stopped the pages of rules with tables](two-strangers-stop-every-page-of-a-rule-with-a-table.md)
- [Two seeds with tables were UNCERTAIN for too long](two-untraced-seeds-with-tables.md)
- [Making a string of a category started every wait again](type-edit-restarts-wait.md)
- [The input of a process that was not believed could be left out with no doubt](unbelieved-input-after-a-dated-loss.md)
- [Two unclosed quotes swallowed the rows between them](unclosed-quotes-swallow-rows.md)
- [A group that was asked for by a value that no key can have was SAFE](undeclared-value-is-safe.md)
- [A lull counted toward `keep_firing_for`](undefined-spell-ends-keep-firing.md)
- [An unknown incident resolves the page that it replaces, and pages nobody](unknown-incident-resolves-the-page-that-it-replaces.md)
- [An unrelated failure blinded a counter that had yet to count](unrelated-failure-blinds-a-declared-counter.md)
- [An unrelated rule erased the gap of a `tail` that returned](unrelated-rule-erases-a-tails-gap.md)
- [Eight fresh seeds failed](untraced-seeds.md)
- [A mistake in an unused `--config` stops a start](unused-seed-file-stops-a-start.md)
- [A key that was not watched was answered with a finding that it is not across](unwatched-key-is-answered-as-not-across.md)
- [A key that becomes unwatched has two statuses under one epoch](unwatched-key-keeps-its-epoch.md)
- [An upgrade changes `forget_after`, and pages a forgotten key](upgrade-changes-forget-after-and-pages-a-forgotten-key.md)
- [The runbook's upgrade took a node that still ran ff81bee6 for upgraded](upgrade-check-passes-on-the-last-release.md)
- [A healthy site's return pages if the incident ended while the leader was upgraded](upgrade-gap-pages-falsely.md)
- [An upgrade from 1a9b12ab restarts the wait of a rule with an `or`](upgrade-restarts-the-wait-of-a-rule-with-or.md)
- [A page said `everywhere` if its value had been further across before it fired](value-that-fell-blames-everywhere.md)
- [A key was SAFE past its deadline after the leader had spent a lease on fetching](wait-lapses-while-fetching.md)
- [A wait was dated from before the edit of its row](wait-predates-its-row.md)
- [Links that a thief left waiting locked the real site out](waiting-links-lock-out-a-site.md)
- [Waits run on through ticks that nobody judged](waits-run-on-through-ticks-that-nobody-judged.md)
- [Behind a proxy, one dead replica ended `watch` and failed `status`](watch-dies-on-502.md)
- [`watch` printed incidents that were over before it began](watch-replays-old-incidents.md)
- [After a webhook had hung, a page waited 12 to 15 s more although the webhook was back](webhook-is-back-and-a-page-waits.md)
- [Correcting a webhook's password dropped the pages that waited for it](webhook-password-strands-page.md)
- [`week.py` stopped its traffic, and took the page for that to be false](week-stops-its-traffic-before-its-end.md)
- [Records of no weight hid that a site was blind](weight-zero-hides-blind-sites.md)
- [A whole configuration with Windows' line ends was refused](whole-configuration-with-crlf-is-refused.md)
- [A partial finding that is across has no page, just after a maintenance](withheld-page-outlasts-maintenance.md)
- [A withheld page skips its `for`](withheld-page-skips-its-for.md)
- [A total that was withheld was answered as not across](withheld-total-is-called-not-across.md)
- [A lone coordinator on a wrong clock named a cut that was days ahead](wrong-clock-dates-a-cut-of-no-site.md)
- [A gap pages a comparison of two windows](gap-pages-a-comparison-of-windows.md)
- [A site on a new disk ends the page of a slight failure](new-disk-ends-a-slight-failure.md)
- [A new site was SAFE over records that its old seed file had not weighed](old-seed-file-weighs-records-otherwise.md)
- [An upgrade from ff81bee6 pages falsely if a site is away](upgrade-beside-an-absent-site-pages.md)
- [A site that woke from a pause paged a fall](woken-site-pages-a-fall.md)
- [With `--pages-ca`, an Alertmanager that takes only P-384 got no page](alertmanager-with-p384-gets-no-page.md)
- [An assertion of the page machine could stop one leader after another](assertion-of-the-page-machine-stops-every-leader.md)
- [No alert could be audited after a category had gained a value](audit-fails-after-a-category-gains-a-value.md)
- [After a lost store, a site that had missed the last edit kept its rules UNCERTAIN](away-sites-edition-passes-for-a-lost-one.md)
- [A hole that has closed holds pages back, or open, for a whole window](closed-hole-counts-for-a-window.md)
- [`store confirm` ended an old page before the new one had opened](confirmation-ends-the-old-page-first.md)
- [A customer joined a storm although its page blamed another site](customer-joins-a-storm-of-another-site.md)
- [A damaged list of sources forgot a dead one](damaged-list-forgets-a-dead-source.md)
- [A key that had left put every customer in doubt after a failover, a restart or an edit](departed-key-doubts-every-customer.md)
- [Two equal counters differed after a gap, and paged](equal-counters-differ-after-a-gap.md)
- [A failure just after a storm had resolved paged nobody](failure-after-a-resolved-storm-pages-nobody.md)
- [One falling bucket counted a histogram's whole past again](falling-bucket-recounts-a-histogram.md)
- [A secured site whose clock stepped past the end of its certificate could not link again](fast-clock-cuts-off-a-secured-site.md)
- [A fork of a store of 0.2.0 resolved the original's pages](fork-of-an-older-store-resolves-the-originals-pages.md)
- [A fork took back the original fleet's id, and resolved its page](fork-takes-back-the-originals-id.md)
- [A member whose disk was full never caught up](full-member-never-catches-up.md)
- [The guides showed every site a token that can query the fleet](guides-show-sites-the-read-token.md)
- [Later guides undid earlier ones](guides-undo-one-another.md)
- [A hung disk stopped a pair whose members stayed ready](hung-disk-is-not-replaced.md)
- [An imported matcher missed a label with a dot](imported-matcher-misses-a-label-with-a-dot.md)
- [The black-box judge takes every sum after a trial's end for zero](judge-takes-sums-after-the-end-for-zero.md)
- [A key was served as SAFE under its old limit while a long round lasted](key-stays-safe-under-its-old-limit.md)
- [A key with no limit was in doubt, or stayed firing, if its ratio was infinite](key-with-no-limit-is-judged.md)
- [A customer that only a lagging server served was SAFE, or looked silent](lagging-servers-customer-is-safe-or-silent.md)
- [A rule that left the shadow paged before it had been judged](leaving-the-shadow-pages-without-a-cut.md)
- [A rule that left the shadow and read a new field paged nobody for ten minutes](leaving-the-shadow-with-a-new-field-pages-nobody.md)
- [A token for one table could read the values of any field](limited-token-reads-any-field.md)
- [A longer window forgot a dropped backlog, and paged for steady traffic](longer-window-forgets-a-dropped-backlog.md)
- [A store that had lost a table served FIRING by the default limit](lost-table-makes-a-healthy-customer-firing.md)
- [A namespace's token could not give a shared field a default of its own](namespace-token-cannot-set-its-default.md)
- [One namespace's field named `time` stopped the dating of every namespace's records](namespace-turns-off-the-fleets-dating.md)
- [A site on a new disk was SAFE for a second without its dead source](new-disk-is-safe-before-its-sources.md)
- [A new log id dropped a long window](new-log-id-drops-a-long-window.md)
- [A withdrawn token worked again at a node that was issued later](new-node-accepts-a-withdrawn-token.md)
- [An `accept-loss` from long ago gave the lead to a stale member](old-accepted-loss-leads-a-stale-member.md)
- [One late line doubted a site for 10 s, and one refused body for a window](one-late-line-or-refused-body-doubts-a-site.md)
- [After one timeout, a webhook got no page of that rule while another rule's pages hung](one-timeout-stops-a-rules-pages.md)
- [A pair's set did not follow its site](pairs-set-does-not-follow-its-site.md)
- [A pause of `scrape` during a reading paged for a surge](pause-in-a-reading-pages-for-a-surge.md)
- [A restore just after a start kept a site that was gone](prompt-restore-keeps-a-site-that-is-gone.md)
- [A quiet pair's copying stopped when its last segment grew old](quiet-pair-stops-when-its-last-segment-ages.md)
- [After a reboot, on-call was told that a rule had resolved while a customer still failed](reboot-resolves-a-failing-rule-at-alertmanager.md)
- [Grouping a firing rule by a label that no site has was not refused](regrouping-ends-a-page-unasked.md)
- [After the first site was renamed, a table's limits stopped counting](renamed-first-site-loses-a-tables-limits.md)
- [A renamed site lost the store's list of its sources](renamed-site-forgets-its-sources.md)
- [A renamed site was admitted again under its old name](renamed-site-is-admitted-under-its-old-name.md)
- [A receiver's renewed certificate stopped all pages until a restart](renewed-certificate-stops-all-pages.md)
- [A repeated key at a takeover was called lost input](repeated-key-at-a-takeover-is-called-lost.md)
- [A reset after an exporter's outage left no hole](reset-after-an-outage-leaves-no-hole.md)
- [Each restart of a site put off the lag of a dead source](restart-credits-a-dead-source.md)
- [A restart during a switch took the window from the version that decided](restart-during-a-switch-drops-the-window.md)
- [After a restore, a webhook is told to close a page that still fires](restore-closes-a-page-that-has-no-successor.md)
- [A restore dropped the pages that were waiting](restore-drops-waiting-pages.md)
- [A restore stopped half way if a saved rule had moved to another namespace](restore-fails-after-a-rule-has-moved.md)
- [Retiring a source could not be repeated, and left no trace](retiring-a-source-cannot-be-repeated.md)
- [`scrape` was blind for good once a page lost its last newline](scrape-is-blind-without-a-last-newline.md)
- [Scraped counters counted as requests of the log](scraped-counters-count-as-a-logs-requests.md)
- [A burst of a server's own messages stalled `tail`](servers-own-messages-stall-tail.md)
- [The shipped routes woke on-call for the examples' tickets](shipped-routes-page-for-the-examples-tickets.md)
- [Shippers never caught up with a site that answered in 600 ms](shippers-never-catch-up-with-a-slow-site.md)
- [A healthy site that is lost with the leader pages a calm value](site-lost-with-the-leader-pages-a-calm-value.md)
- [One slow request passed for a flush, and a dead `tail` then stayed SAFE](slow-request-passes-for-a-flush.md)
- [A standby acknowledged batches into a deleted file](standby-acknowledges-into-a-deleted-file.md)
- [A standby deleted the files that its partner had lost](standby-deletes-what-its-partner-lacks.md)
- [A standby refused bodies, and nobody was told](standby-hides-refused-bodies.md)
- [A standby kept a time that had been corrected](standby-keeps-a-corrected-time.md)
- [A standby with a wrong `--partner` was ready, and refused every batch](standby-with-a-wrong-partner-is-ready.md)
- [One stray error excused the largest server, and replaced servers halved a dead one's share](stray-error-excuses-the-largest-server.md)
- [`tail` never read a log that had been renamed, or that began as its sibling did](tail-disowns-a-renamed-or-look-alike-log.md)
- [`tail` threw its lines away while a proxy answered 400](tail-drops-lines-on-a-proxys-refusal.md)
- [`tail` ignored the rule file's `time_field`](tail-ignores-time-field.md)
- [`tail` stopped without sending the lines that were already in its log](tail-leaves-its-last-lines.md)
- [`tail` stayed on yesterday's file if the date had an unusual place or form](tail-misses-a-date-after-a-letter.md)
- [`tail` missed a log that came and was rotated while it was down](tail-misses-a-log-that-came-and-was-rotated.md)
- [`tail` ran past the end of a log that is lengthened ahead of time](tail-runs-past-a-preallocated-log.md)
- [After a log was emptied, `tail` skipped a worker's buffered lines](tail-skips-a-flush-into-an-emptied-log.md)
- [`tail` passed over a directory that it could not read, and over all beneath `**`](tail-skips-an-unreadable-directory.md)
- [`tail` stalled when a thousand logs were rotated together](tail-stalls-when-many-logs-rotate.md)
- [`tail` took a worker's log for a rotation](tail-takes-a-workers-log-for-a-rotation.md)
- [A takeover just after an edit read records by the old fields](takeover-after-an-edit-misreads-records.md)
- [A takeover gave the room of listed keys to a flood](takeover-gives-listed-keys-room-to-a-flood.md)
- [The test bed stops a pair's member just as its last batch is due](test-bed-stops-a-member-before-the-last-batch.md)
- [`SafezoneUnconfirmed` named a site of another region](unconfirmed-ticket-names-a-site-of-another-region.md)
- [After a gap in the history, `watch` printed epochs that went backward](watch-prints-epochs-that-go-backward.md)
- [A site that has only just returned pages its customers for a fall](word-with-a-hole-pages-a-fall.md)
- [Stretching a returned site hides a failure, or pages a healthy customer](stretching-a-returned-site-misleads.md)
