//! What was really so in a replay, as the record that the promise checker judges simulated and real runs by.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use safezone_checker::oracle::{Ack, Key, Ledger, Oracle, RowEdit, Rows};
use safezone_checker::promises::{self, Applied, Channel, FaultKind, FaultSpan, Record, Sighting, Verdict};
use safezone_coordinator::json::{Partial, ReasonCode, RuleStatus};
use safezone_protocol::{Caveat, Gaps, LogId, SealedTick, TICK_MS, Tick};
use safezone_rules::table::{Tables, read_number};

use super::distinct::Counts;
use super::report::{Change, State};
use super::trace::{Shape, Trace};

/// One tick's input at one site, or at several.
#[derive(Clone, Debug, Default)]
pub(super) struct Input {
    pub pane: Vec<i128>,
    /// For each keyed rule.
    pub tables: Vec<Rows>,
}

#[derive(Debug)]
pub(super) struct Truth {
    record: Record,
    lease_ms: u64,
    /// For each keyed rule, the ledger's number for each of the trace's keys.
    numbers: Vec<Vec<u32>>,
    /// Only the sites that may be left out of a cut need sums of their own: those that go down, or all if a rule picks among them.
    pub fallible: BTreeSet<u32>,
    /// What the record lacks of distinct rules.
    counts: Counts,
}

/// What one protocol's changes were worth.
pub(super) struct Judgment {
    pub broken_promises: Vec<String>,
    pub late_under_loss: Vec<String>,
    pub alert_delays_ms: Vec<u64>,
}

impl Truth {
    /// `down` has the sites that are down after each tick.
    pub fn new(trace: &dyn Trace, down: &[Vec<u32>], has_random_loss: bool) -> Result<Self> {
        let Shape { sites, fill_ticks, ticks } = trace.shape();
        let lossy = FaultSpan { from_ms: 0, until_ms: u64::MAX, kind: FaultKind::Lossy };
        let mut record = Record {
            from_ms: (fill_ticks - 1) * TICK_MS,
            until_ms: ticks * TICK_MS,
            faults: outages(down).into_iter().chain(has_random_loss.then_some(lossy)).collect(),
            // The loss of a leader excuses nothing, so the checker need not know of the standbys.
            ..Record::new(sites, 1, Ledger::of_sums(trace.rules().source())?)
        };
        let mut fallible: BTreeSet<u32> = down.iter().flatten().copied().collect();
        if trace.rules().rules().iter().any(has_own_sites) {
            fallible.extend((0..).take(sites));
        }
        let may_lack_room = trace.origin().is_some() && trace.rules().rules().iter().any(|it| it.is_keyed());
        record.lacks_keys_by_site = may_lack_room && fallible.len() < sites;
        if has_random_loss || may_lack_room {
            // A partial finding may then leave out any site, as too slow or as having no room for its key. The checker must know
            // that each has input whose sums were not kept, or it would hold the finding's value against that of the whole fleet.
            record.ledger.keep_sums_only_of(fallible.iter().map(|site| *site as usize).collect());
            for site in (0..).take(sites).filter(|site| !fallible.contains(site)) {
                let ack = Ack { site: site as usize, log: LogId(0), position: 0, tick: Tick(0), dated: None };
                record.ledger.add_to_site(ack, &[], &[]);
            }
        }
        let counts = Counts::new(trace.rules());
        Ok(Self { record, lease_ms: trace.rules().lease_ms(), numbers: Vec::new(), fallible, counts })
    }

    /// Takes one tick's input: that of all sites, and that of each fallible one.
    pub fn push(&mut self, trace: &dyn Trace, tick: Tick, total: &Input, own: &[(u32, Input)]) {
        self.counts.push(trace, tick.0);
        let rows = self.rows(trace, total);
        self.record.ledger.add_to_total(tick, &total.pane, &rows);
        for (site, input) in own {
            let (ack, rows) = (
                Ack { site: *site as usize, log: LogId(0), position: tick.0, tick, dated: None },
                self.rows(trace, input),
            );
            self.record.ledger.add_to_site(ack, &input.pane, &rows);
        }
    }

    /// Takes what a site could not count at one tick. Ticks come in order.
    pub fn note_uncounted(&mut self, site: usize, sealed: &SealedTick) {
        let (tick, uncounted) = (sealed.tick.0, &sealed.uncounted);
        for (index, rule) in sealed.rules.rules().iter().enumerate() {
            let no_keys = uncounted.no_keys.iter().find(|(of, _)| *of == index).map(|(_, it)| it);
            let gaps = Gaps::of_rule(&sealed.gaps, index);
            let growing = || gaps.iter().filter(|gap| gap.is_growing).map(|gap| &gap.cause);
            if no_keys.is_none() && !gaps.is_growing() {
                continue;
            }
            let said = self.record.uncounted.entry(rule.name.clone()).or_default().entry(site).or_default();
            let all = [
                (&mut said.late, growing().any(|cause| *cause == Caveat::LateRecords)),
                (&mut said.empty, no_keys.is_some()),
                (&mut said.keyless, no_keys.is_some_and(|it| it.keyless_since.is_some())),
                (&mut said.absent, growing().any(|cause| cause.field().is_some())),
            ];
            for (spells, _) in all.into_iter().filter(|(_, is_so)| *is_so) {
                match spells.last_mut().filter(|last| tick <= last.end) {
                    Some(last) => last.end = tick + 1,
                    None => spells.push(tick..tick + 1),
                }
            }
        }
    }

    fn rows(&mut self, trace: &dyn Trace, input: &Input) -> Vec<Rows> {
        self.numbers.resize(input.tables.len().max(self.numbers.len()), Vec::new());
        let keyed = trace.rules().rules().iter().enumerate().filter(|(_, rule)| rule.is_keyed());
        let mut all = Vec::new();
        for (((index, _), table), numbers) in keyed.zip(&input.tables).zip(&mut self.numbers) {
            let new_keys = trace.keys(index)[numbers.len()..]
                .iter()
                .map(|key| key.values().map(String::from).collect::<Key>());
            numbers.extend(new_keys.map(|key| self.record.ledger.number(&key)));
            let keys = table.keys.iter().map(|&key| numbers[key as usize]).collect();
            all.push(Rows { keys, sums: table.sums.clone() });
        }
        all
    }

    /// The rules read these tables all through.
    pub fn go_by(&mut self, tables: &Tables) {
        self.counts.go_by(tables);
        for (name, table) in tables.by_name.iter() {
            for row in table.rows() {
                let numbers = table.columns().iter().zip(row.cells()).skip(1);
                let cells = numbers
                    .filter_map(|(column, cell)| Some((column.clone(), read_number(cell).ok()?)))
                    .collect();
                let (key_column, key) = (table.columns()[0].clone(), row.key().into());
                let edit = RowEdit { table: name.clone(), key_column, key, cells, when_ms: 0..0 };
                if !edit.cells.is_empty() {
                    self.record.ledger.edit_row(edit);
                }
            }
        }
    }

    /// The trace has ended, and had so many ticks.
    pub fn end(&mut self, ticks: u64) {
        self.record.until_ms = ticks * TICK_MS;
    }

    /// The truth about the rule with this index.
    pub fn oracle(&self, rule: usize) -> Option<Oracle<'_>> {
        let name = &self.record.ledger.configs()[0].rules().get(rule)?.name;
        self.oracles().find(|it| it.rule.name == *name)
    }

    /// Judges one protocol's changes.
    pub fn judge(&mut self, changes: &[Change]) -> Judgment {
        let counted = self.counts.judge(changes, self.record.from_ms..self.record.until_ms);
        let judged = BTreeSet::from_iter(self.oracles().map(|it| it.rule.name.clone()));
        let changes = &Vec::from_iter(changes.iter().filter(|it| judged.contains(&it.rule)).cloned());
        let streamed =
            changes.iter().map(|change| sighting(change, 0, Channel::Stream { resumed: true }, change.at_ms));
        self.record.sightings = streamed.chain(self.polls(changes)).collect();
        let left_out: BTreeMap<_, _> =
            changes.iter().map(|change| (change.epoch, &change.left_out[..])).collect();
        let Verdict {
            broken, late_under_loss, mut alert_delays_ms, partial_delays_ms, waited_delays_ms, ..
        } = promises::check_replay(&self.record, &left_out);
        alert_delays_ms
            .extend(partial_delays_ms.into_iter().chain(waited_delays_ms).chain(counted.alert_delays_ms));
        let down: BTreeSet<usize> = self.outages().filter_map(|fault| fault.kind.site()).collect();
        // These reasons come from the records, and need no outage. The checker has judged whether the records gave cause.
        let blames_records = |change: &Change| {
            use ReasonCode::{KeyTooLong, LateRecords, NoKeys, OutOfDomain, TooManyGroups};
            matches!(
                change.reason_code,
                Some(OutOfDomain | TooManyGroups | KeyTooLong | NoKeys | LateRecords)
            )
        };
        // A key's cut leaves out the sites that had no room for it.
        let lacks_room = |change: &Change| {
            matches!(change.reason_code, Some(ReasonCode::TooManyGroups | ReasonCode::KeyTooLong))
        };
        let dropped = changes.iter().filter(|change| !lacks_room(change)).filter_map(|change| {
            let site = change.left_out.iter().find(|site| !down.contains(&(**site as usize)))?;
            (!self.oracles().any(|it| it.rule.name == change.rule && has_own_sites(it.rule)))
                .then(|| format!("epoch {} leaves out site {site}, which was never down", change.epoch))
        });
        // The checker gives a fleet 3 s to come up. Here every site is up from the start.
        let first_outage_ms = self.outages().next().map_or(u64::MAX, |fault| fault.from_ms);
        let doubts = changes
            .iter()
            .filter(|it| it.status == State::Uncertain && it.across.is_some() && it.at_ms < first_outage_ms);
        let doubts = doubts
            .filter(|change| !blames_records(change))
            .map(|change| format!("UncertainOnlyWithCause: epoch {} is before any outage", change.epoch));
        let [mut broken_promises, mut late_under_loss] =
            [broken, late_under_loss].map(|all| all.iter().map(ToString::to_string).collect::<Vec<_>>());
        // Under loss a healthy site can miss a cut's deadline. To say so is late, and not wrong.
        let is_lossy = self.record.faults.iter().any(|fault| fault.kind == FaultKind::Lossy);
        if is_lossy { &mut late_under_loss } else { &mut broken_promises }
            .extend(dropped.chain(doubts).chain(counted.late));
        broken_promises.extend(counted.wrong);
        Judgment { broken_promises, late_under_loss, alert_delays_ms }
    }

    fn outages(&self) -> impl Iterator<Item = &FaultSpan> {
        self.record.faults.iter().filter(|fault| fault.kind.site().is_some())
    }

    fn oracles(&self) -> impl Iterator<Item = Oracle<'_>> {
        Oracle::of_config(&self.record.ledger, 0)
    }

    /// What a client would get who asked for each rule just as each lease ran out, and at each of its changes.
    fn polls(&self, changes: &[Change]) -> Vec<Sighting> {
        let lease_ends_ms =
            self.outages().map(|fault| fault.from_ms + self.lease_ms + promises::SLACK_MS + 1);
        let lease_ends_ms: BTreeSet<u64> = lease_ends_ms.filter(|ms| *ms < self.record.until_ms).collect();
        let mut polls = Vec::new();
        for oracle in self.oracles() {
            let own: Vec<_> =
                changes.iter().filter(|it| it.rule == oracle.rule.name && it.group.is_empty()).collect();
            let instants_ms: BTreeSet<u64> =
                own.iter().map(|change| change.at_ms).chain(lease_ends_ms.iter().copied()).collect();
            for asked_ms in instants_ms {
                let held = own[..own.partition_point(|change| change.at_ms <= asked_ms)].last();
                polls.extend(held.map(|change| sighting(change, 1, Channel::Poll { asked_ms }, asked_ms)));
            }
        }
        polls
    }
}

/// Whether a rule selects or groups sites by their labels.
pub(super) fn has_own_sites(rule: &safezone_rules::Rule) -> bool {
    rule.sites.is_some() || rule.by.iter().any(|entry| entry.field().is_none())
}

/// What a site sends in the tick before it goes down may be lost, so its outage counts from that tick's start.
fn outages(down: &[Vec<u32>]) -> Vec<FaultSpan> {
    let (mut faults, mut open) = (Vec::<FaultSpan>::new(), BTreeMap::<u32, usize>::new());
    for (tick, sites) in (0..).map(Tick).zip(down) {
        open.extract_if(.., |site, _| !sites.contains(site))
            .for_each(|(_, fault)| faults[fault].until_ms = tick.end_ms());
        for &site in sites {
            open.entry(site).or_insert_with(|| {
                let kind = FaultKind::Unreachable(site as usize);
                faults.push(FaultSpan { from_ms: tick.0 * TICK_MS, until_ms: u64::MAX, kind });
                faults.len() - 1
            });
        }
    }
    faults
}

fn sighting(change: &Change, client: usize, channel: Channel, at_ms: u64) -> Sighting {
    let is_uncertain = change.status == State::Uncertain;
    let status = RuleStatus {
        reasons: Vec::new(),
        replaced_incident: None,
        rule: change.rule.clone(),
        group: change.group.clone(),
        status: change.status,
        epoch: change.epoch,
        value: change.value.filter(|_| !is_uncertain),
        reason_code: change.reason_code,
        partial: change.across.filter(|_| is_uncertain).map(|across| Partial {
            across,
            value: change.value,
            pending_since_tick: None,
        }),
        cut_tick: change.cut_tick,
        rules_version: Applied::FIRST.version,
        changed_at_unix_ms: change.at_ms,
        checked_through_tick: 0,
        reason: None,
        missing_sites: Vec::new(),
        excluded_sites: Vec::new(),
        pending_since_tick: None,
        unresolved: false,
        incident: None,
        recovering_since_tick: None,
    };
    Sighting { client, channel, at_ms, status }
}
