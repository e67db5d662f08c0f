//! When a finding may lack some of a site's input, and why.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};

use super::leases::missing_sites;
use super::{Case, DEADLINE_MS, DEADLINE_TICKS, FaultKind, FaultSpan, SLACK_MS, ranges};

/// A site knows of a refusal only from the records that come, and those may be this far apart.
const NOTICE_MS: u64 = 1000;

/// What a finding may lack of one site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lack {
    /// Everything, and the site has said nothing since this began.
    Silent,
    /// Everything, though the site may have been heard at any time.
    Unsteady,
    /// Any part of its input, and the leader may not know that.
    Unknown,
    /// The input of these ticks, which went with a disk. The site cannot tell whether it took more before it returned.
    Lost(Range<u64>),
    /// The input of these ticks, if the process that is believed is a second one that was copied before them.
    Copied(Range<u64>),
    /// Records that it turned away, which at these ticks were all that it got. No ledger has those.
    Refused(Range<u64>),
}

/// A spell in which a finding may lack something of one site.
#[derive(Clone, Debug)]
pub struct Absence {
    pub lack: Lack,
    /// When its cause began.
    pub began: u64,
    /// The ticks of such findings. Those begin sooner, since a tick is cut after it has ended.
    pub ticks: Range<u64>,
}

/// The absences of a scope's sites.
pub struct Absences {
    /// By site, in the order in which they began.
    by_site: BTreeMap<usize, Vec<Absence>>,
    /// The sites that clients were told were missing, and when they may have been.
    pub reported_ms: Vec<(usize, Range<u64>)>,
}

impl Absences {
    pub fn of(case: &Case) -> Self {
        let (mut by_site, reported_ms) = (BTreeMap::<usize, Vec<Absence>>::new(), reported_ms(case));
        let mut add = |site, lack, when_ms: Range<u64>, more_ticks: u64| {
            let began = Tick::at(when_ms.start).0;
            let ticks = began.saturating_sub(case.grace_ticks())..Tick::at(when_ms.end).0 + more_ticks;
            by_site.entry(site).or_default().push(Absence { lack, began, ticks });
        };
        for fault in &case.faults {
            let lack = match &fault.kind {
                FaultKind::Unreachable(_) => Lack::Silent,
                FaultKind::InputLost { ticks, .. } => Lack::Lost(ticks.start().0..ticks.end().0 + 1),
                FaultKind::NewLog(_) => Lack::Lost(0..0),
                kind if kind.is_silence() => Lack::Unsteady,
                kind if kind.interrupts() => Lack::Unknown,
                _ => continue,
            };
            let Some(site) = fault.kind.site() else { continue };
            let from_ms =
                if lack == Lack::Silent { unheard_from_ms(case, site, fault) } else { fault.from_ms };
            if fault.from_ms < from_ms {
                add(site, Lack::Unsteady, fault.from_ms..from_ms, 0);
            }
            add(site, lack, from_ms..fault.until_ms, DEADLINE_TICKS);
            if let FaultKind::Duplicate { lacks_from, .. } = fault.kind {
                let lack = Lack::Copied(lacks_from.0..Tick::at(fault.until_ms).0 + DEADLINE_TICKS);
                add(site, lack, fault.from_ms..fault.until_ms, DEADLINE_TICKS);
            }
            if matches!(fault.kind, FaultKind::InputLost { noticeable: false, .. }) {
                add(site, Lack::Unknown, fault.from_ms..fault.until_ms, DEADLINE_TICKS);
            }
        }
        for (site, when_ms) in &reported_ms {
            let silences =
                case.faults.iter().filter(|it| it.kind.is_silence() && it.kind.site() == Some(*site));
            let explained_ms =
                ranges::merged(silences.map(|it| it.from_ms..it.until_ms.saturating_add(DEADLINE_MS)));
            for when_ms in ranges::without(vec![when_ms.clone()], &explained_ms) {
                add(*site, Lack::Unsteady, when_ms, 1);
            }
        }
        for refusal in case.record.refusals.iter().filter(|it| !case.scope.others.contains(&it.site)) {
            let more_ticks = case.oracle.rule.span_ticks() + case.news_ticks();
            let Range { start, end } = refusal.when_ms;
            let all = if refusal.is_total {
                Tick::at(start + NOTICE_MS).0..Tick::at(end - NOTICE_MS).0
            } else {
                0..0
            };
            add(refusal.site, Lack::Refused(all), refusal.when_ms.clone(), more_ticks);
        }
        by_site.values_mut().for_each(|absences| absences.sort_by_key(|it| it.began));
        Self { by_site, reported_ms }
    }

    /// The sites of which a finding at one of some ticks may lack something.
    pub fn sites(&self, ticks: Range<u64>) -> impl Iterator<Item = usize> {
        let is_absent = move |all: &[Absence]| all.iter().any(|it| ranges::overlap(&it.ticks, &ticks));
        self.by_site.iter().filter(move |(_, all)| is_absent(all)).map(|(site, _)| *site)
    }

    /// The ticks at which findings may lack records that some site turned away.
    pub fn refusals(&self) -> impl Iterator<Item = &Range<u64>> {
        self.by_site.values().flatten().filter(|it| matches!(it.lack, Lack::Refused(_))).map(|it| &it.ticks)
    }

    /// One site's absences at a tick.
    pub fn at(&self, site: usize, tick: u64) -> impl Iterator<Item = &Absence> + Clone {
        self.by_site.get(&site).into_iter().flatten().filter(move |it| it.ticks.contains(&tick))
    }

    /// Whether a site could not be heard at any of some ticks.
    pub fn is_gone(&self, site: usize, ticks: &Range<u64>) -> bool {
        let mut silences = self.at(site, ticks.start).filter(|it| it.lack == Lack::Silent);
        silences.any(|it| {
            it.began + SLACK_MS / TICK_MS < ticks.start && ticks.end + DEADLINE_TICKS <= it.ticks.end
        })
    }

    /// Since when a site may have been absent without a break, up to a tick.
    pub fn since(&self, site: usize, tick: u64) -> u64 {
        let earlier = self.by_site.get(&site).into_iter().flatten().rev();
        let reach = |(first, began): (u64, u64), it: &Absence| match it.ticks.start <= tick
            && first <= it.ticks.end
        {
            true => (first.min(it.ticks.start), began.min(it.began)),
            false => (first, began),
        };
        earlier.fold((tick, tick), reach).1
    }
}

/// A site that lies about something else counts as out of reach, and yet its sums may be heard until its lease ends. A cut
/// that has it shows that they were, and is judged against the ledger.
fn unheard_from_ms(case: &Case, site: usize, fault: &FaultSpan) -> u64 {
    let name = format!("site-{site}");
    let ticks = Tick::at(fault.from_ms + SLACK_MS).0 + 1..Tick::at(fault.until_ms).0;
    let is_told_meanwhile =
        |epoch| case.record.sightings.iter().any(|it| it.status.epoch == epoch && it.at_ms < fault.until_ms);
    let mut cuts = case.record.cuts.iter().filter(|cut| ticks.contains(&cut.tick));
    match cuts.find(|cut| cut.sites.iter().any(|it| it.site == name)) {
        Some(cut) if is_told_meanwhile(cut.epoch) => {
            fault.until_ms.min(fault.from_ms + case.definition.longest_lease_ms())
        }
        _ => fault.from_ms,
    }
}

/// A site that is missing without cause makes a status late, but its partial findings count like any others.
fn reported_ms(case: &Case) -> Vec<(usize, Range<u64>)> {
    let mut absences = BTreeMap::<usize, Vec<Range<u64>>>::new();
    for spell in case.sightings.chunk_by(|a, b| a.status.missing_sites == b.status.missing_sites) {
        let (from_ms, until_ms) = (spell[0].at_ms, spell[spell.len() - 1].at_ms);
        for site in missing_sites(spell[0]).filter(|site| !case.scope.others.contains(site)) {
            let is_cause = |kind: &FaultKind| kind.interrupts() && kind.site() == Some(site);
            let is_explained = case.has_fault(from_ms - DEADLINE_MS, from_ms, is_cause);
            let since_ms = if is_explained { from_ms } else { from_ms - case.definition.longest_lease_ms() };
            absences.entry(site).or_default().push(since_ms..until_ms + 1);
        }
    }
    let merged = absences.into_iter().map(|(site, spans_ms)| (site, ranges::merged(spans_ms)));
    merged.flat_map(|(site, spans_ms)| spans_ms.into_iter().map(move |span_ms| (site, span_ms))).collect()
}
