//! Promises 2 and 5: each cut holds just the acknowledged inputs that it must.

use std::collections::BTreeMap;

use safezone_coordinator::json::{Cut, CutSite, State};
use safezone_protocol::{TICK_MS, Tick};

use super::leases::SLACK_MS;
use super::{Case, DEADLINE_MS, FaultKind, FaultSpan, Promise, Record, Sighting, Verdict};
use crate::oracle::Gap;

type Failure = (Promise, String);
/// The tick of a cut, the value that it states, and the input that it may and does leave out.
type Basis = (Tick, Option<f64>, Vec<Gap>);

/// Checks that no site gave one position to two batches, as it would after losing the first.
pub fn check_positions(record: &Record, verdict: &mut Verdict) {
    for site in 0..record.sites {
        let losses = losses(record, site, u64::MAX);
        let clash = record.ledger.rows(site).windows(2).find(|pair| {
            let was_lost = losses.iter().any(|(gap, _)| gap.ticks.contains(&pair[0].tick));
            pair[0].log == pair[1].log && pair[0].position >= pair[1].position && !was_lost
        });
        if let Some([earlier, later]) = clash {
            let evidence =
                format!("site-{site} acknowledged position {} after {}", later.position, earlier.position);
            verdict.wrong(Promise::InputKept, later.tick.end_ms()..later.tick.end_ms(), evidence);
        }
    }
}

/// What a run shows of its cuts.
pub enum Evidence<'a> {
    /// Each epoch's cut.
    Cuts(BTreeMap<u64, &'a Cut>),
    /// Only the sites that each left out.
    LeftOut(&'a BTreeMap<u64, &'a [u32]>),
}

impl<'a> Evidence<'a> {
    pub fn of(record: &'a Record) -> Self {
        Self::Cuts(record.cuts.iter().map(|cut| (cut.epoch, cut)).collect())
    }

    /// What a change rests on. `None` if the change needs no cut, or the record ends before it.
    pub fn cut_behind(&self, case: &Case, seen: &Sighting) -> Result<Option<Basis>, Failure> {
        let status = &seen.status;
        if status.status == State::Uncertain && status.partial.is_none() {
            return Ok(None);
        }
        let no_cut = || (Promise::ConsistentCut, "it has no cut".to_owned());
        let tick = Tick(status.cut_tick.ok_or_else(no_cut)?);
        if tick.end_ms() > case.record.until_ms {
            return Ok(None);
        }
        match self {
            Self::Cuts(cuts) => {
                let cut = cuts.get(&status.epoch).ok_or_else(no_cut)?;
                if (&cut.rule, &cut.group, cut.tick) != (&status.rule, &status.group, tick.0) {
                    return Err((Promise::ConsistentCut, "its cut is of another alert or tick".into()));
                }
                let gaps = gaps_of(case, seen, cut)?;
                if gaps.iter().any(|gap| splits_a_tick(case, cut, gap) || has_forked(case, seen, cut, gap)) {
                    return Ok(None);
                }
                // A group whose last site has left the fleet resolves with no value, although a count of nothing is 0.
                let has_no_site =
                    !cut.group.is_empty() && cut.sites.is_empty() && cut.excluded_sites.is_empty();
                let is_gone =
                    has_no_site && status.status == State::Safe && status.value.or(cut.value).is_none();
                Ok((!is_gone).then_some((tick, cut.value, gaps)))
            }
            Self::LeftOut(_) if tick.end_ms() > seen.at_ms => {
                Err((Promise::ConsistentCut, format!("it names tick {tick}, which was not over")))
            }
            Self::LeftOut(left_out) => {
                let sites = left_out.get(&status.epoch).ok_or_else(no_cut)?.iter().map(|site| *site as usize);
                let gaps = sites.map(|site| leave_out(case, seen, site, tick)).collect::<Result<_, _>>()?;
                Ok(Some((tick, status.partial.map_or(status.value, |partial| partial.value), gaps)))
            }
        }
    }
}

/// All of a site's input, provided that a cut may leave it out.
fn leave_out(case: &Case, seen: &Sighting, site: usize, tick: Tick) -> Result<Gap, Failure> {
    let kinds = [FaultKind::NotInFleet(site), FaultKind::Moving(site)];
    let mut moves = case.faults.iter().filter(|fault| kinds.contains(&fault.kind));
    let may = seen.status.status == State::Uncertain
        || case.scope.others.contains(&site)
        || moves.any(|fault| fault.touches(tick.end_ms() - SLACK_MS, seen.at_ms));
    may.then(|| Gap::whole(site))
        .ok_or_else(|| (Promise::ConsistentCut, format!("its cut leaves out site-{site}")))
}

/// The input that a cut leaves out, provided that it may, and that it holds all the rest.
fn gaps_of(case: &Case, seen: &Sighting, cut: &Cut) -> Result<Vec<Gap>, Failure> {
    let (record, tick) = (case.record, Tick(cut.tick));
    let mut named: BTreeMap<&str, &CutSite> =
        cut.sites.iter().map(|site| (site.site.as_str(), site)).collect();
    let has_repeats = named.len() != cut.sites.len();
    let mut gaps = Vec::new();
    for site in 0..record.sites {
        let Some(inputs) = named.remove(format!("site-{site}").as_str()) else {
            gaps.push(leave_out(case, seen, site, tick)?);
            continue;
        };
        let is_out = |fault: &FaultSpan| {
            fault.kind == FaultKind::NotInFleet(site) && fault.covers(tick.end_ms() - DEADLINE_MS, seen.at_ms)
        };
        if case.scope.others.contains(&site) || case.faults.iter().any(is_out) {
            return Err((
                Promise::ConsistentCut,
                format!("its cut has site-{site}, which is not one of its own"),
            ));
        }
        gaps.extend(gaps_at_site(case, seen, site, inputs, tick)?);
    }
    if has_repeats || !named.is_empty() {
        return Err((Promise::ConsistentCut, "its cut names a site twice, or an unknown one".into()));
    }
    Ok(gaps)
}

/// The input that a site's part of a cut lacks, provided that it may.
fn gaps_at_site(
    case: &Case,
    seen: &Sighting,
    site: usize,
    inputs: &CutSite,
    tick: Tick,
) -> Result<Vec<Gap>, Failure> {
    let (record, is_whole) = (case.record, seen.status.status != State::Uncertain);
    // A duplicate passes for the site itself, on a new disk or an old one, until both have been heard. A site whose
    // disk hangs can be heard, and a coordinator needs no majority to hear one.
    let muffles = |kind: &FaultKind| {
        let others = [FaultKind::Unreachable(site), FaultKind::SlowDisk(site), FaultKind::TooFewCoordinators];
        let is_hidden = kind.muffles(site) && !others.contains(kind);
        is_hidden || [FaultKind::Moving(site), FaultKind::NewLog(site)].contains(kind)
    };
    let since_ms = tick.end_ms() - DEADLINE_MS;
    let is_unheard =
        || record.faults.iter().any(|fault| muffles(&fault.kind) && fault.touches(since_ms, seen.at_ms));
    let of_duplicate = || {
        let mut faults = record.faults.iter().filter(|fault| fault.touches(since_ms, seen.at_ms));
        let gaps = faults.find_map(|fault| gaps_of_duplicate(case, site, inputs, fault))?;
        (!is_whole || is_unheard()).then_some(gaps)
    };
    let given = |losses: Vec<(Gap, bool)>| {
        check_inputs(case, seen, site, inputs, tick, &losses)
            .map(|()| losses.into_iter().map(|loss| loss.0).collect())
    };
    // A tick from just before a loss may have been answered for by any process that ran until the cut was seen.
    let (first_ms, last_ms) = (tick.end_ms() - SLACK_MS, seen.at_ms);
    let mut onsets_ms =
        record.faults.iter().map(|fault| fault.from_ms).filter(|ms| (first_ms..=last_ms).contains(ms));
    given(losses(record, site, first_ms)).or_else(|failure| {
        onsets_ms.find_map(|ms| given(losses(record, site, ms)).ok()).or_else(of_duplicate).ok_or(failure)
    })
}

/// The input that a duplicate lacks, if `fault` is one and this part of a cut can be its own: one with no batch, or with
/// the site's up to where its disk was copied.
fn gaps_of_duplicate(case: &Case, site: usize, inputs: &CutSite, fault: &FaultSpan) -> Option<Vec<Gap>> {
    let record = case.record;
    let lacks_from = match fault.kind {
        FaultKind::Duplicate { site: other, lacks_from } if other == site => lacks_from,
        _ => return None,
    };
    // This is not `Gap::whole`, which stands for a site that the cut does not name.
    let Some(last) = inputs.last else {
        return Some(vec![Gap { site, ticks: Tick(0)..=Tick::at(record.until_ms) }]);
    };
    let (rows, slack) = (record.ledger.rows(site), SLACK_MS / TICK_MS);
    let place = rows.iter().rposition(|row| row.position == last && row.tick <= lacks_from + slack)?;
    // A copy lacks what the site had lost before it was made, and keeps what the site lost afterward.
    let mut gaps: Vec<Gap> = losses(record, site, fault.from_ms).into_iter().map(|loss| loss.0).collect();
    gaps.retain(|gap| !gap.ticks.contains(&rows[place].tick));
    let next = rows[place + 1..].iter().find(|row| !gaps.iter().any(|gap| gap.ticks.contains(&row.tick)));
    let next = next.map_or(Tick(u64::MAX), |next| next.tick);
    gaps.push(Gap { site, ticks: next..=Tick(u64::MAX) });
    (next >= lacks_from - slack).then_some(gaps)
}

/// Whether a disk was copied between two batches of one tick. The ledger can leave out only whole ticks.
fn splits_a_tick(case: &Case, cut: &Cut, gap: &Gap) -> bool {
    let (first, name) = (*gap.ticks.start(), || format!("site-{}", gap.site));
    let is_in_cut =
        |position| cut.sites.iter().any(|inputs| inputs.last == Some(position) && inputs.site == name());
    *gap.ticks.end() == Tick(u64::MAX)
        && case.oracle.rows(gap.site, &(first..=first)).iter().any(|row| is_in_cut(row.position))
}

/// Whether a cut's last batch of some site is ambiguous: the site lost that batch and gave its position to another,
/// while a clone that still has it was running. It is not if the cut names an id that only one of the two batches has.
fn has_forked(case: &Case, seen: &Sighting, cut: &Cut, gap: &Gap) -> bool {
    let Some(inputs) = cut.sites.iter().find(|inputs| inputs.site == format!("site-{}", gap.site)) else {
        return false;
    };
    let rows = case.record.ledger.rows(gap.site).iter();
    let named: Vec<_> = rows.filter(|row| Some(row.position) == inputs.last).collect();
    let [lost, kept] = named[..] else { return false };
    if lost.log != kept.log && [lost, kept].iter().any(|row| row.log.to_string() == inputs.log) {
        return false;
    }
    let lost = lost.tick;
    case.has_fault(Tick(cut.tick).end_ms() - DEADLINE_MS, seen.at_ms, |kind| {
        matches!(*kind, FaultKind::Duplicate { site, lacks_from } if site == gap.site && lost < lacks_from)
    })
}

fn check_inputs(
    case: &Case,
    seen: &Sighting,
    site: usize,
    inputs: &CutSite,
    tick: Tick,
    losses: &[(Gap, bool)],
) -> Result<(), Failure> {
    let is_whole = seen.status.status != State::Uncertain;
    let rows = case.oracle.rows(site, &case.oracle.window(tick));
    let hides =
        |(gap, noticeable): &(Gap, bool)| *noticeable && rows.iter().any(|row| gap.ticks.contains(&row.tick));
    if is_whole && losses.iter().any(hides) {
        return Err((Promise::InputKept, format!("site-{site} has lost input in the window at tick {tick}")));
    }
    let named =
        case.oracle.named(site, tick, |row| !losses.iter().any(|(gap, _)| gap.ticks.contains(&row.tick)));
    let (first, last) = named.unzip();
    let span = (first.map(|row| row.position), last.map(|row| row.position));
    // A log that was rolled back, or copied, gets a new id, under which it goes on holding its older batches.
    // A whole cut has that id only if it is of a past tick, and was taken after the site had been given it.
    let is_later_id = || {
        case.record.ledger.rows(site).iter().any(|row| row.tick > tick && row.log.to_string() == inputs.log)
    };
    let was_renamed = || {
        (!is_whole || is_later_id())
            && case.has_fault(0, seen.at_ms, |kind| {
                matches!(kind, FaultKind::Duplicate { .. } | FaultKind::NewLog(_))
                    && kind.site() == Some(site)
            })
    };
    let is_same_log =
        !losses.is_empty() || was_renamed() || last.is_none_or(|row| row.log.to_string() == inputs.log);
    if span == (inputs.first, inputs.last) && is_same_log {
        return Ok(());
    }
    let lacks_input = inputs.last < span.1 && inputs.first == span.0;
    let promise = if lacks_input { Promise::InputKept } else { Promise::ConsistentCut };
    Err((promise, format!("its cut has {inputs:?}, but the window at tick {tick} holds {span:?}")))
}

/// What a site had lost by an instant, and whether each loss could be noticed.
fn losses(record: &Record, site: usize, by_ms: u64) -> Vec<(Gap, bool)> {
    let loss = |kind: &FaultKind| match kind {
        FaultKind::InputLost { site: loser, ticks, noticeable } if *loser == site => {
            Some((Gap { site, ticks: ticks.clone() }, *noticeable))
        }
        _ => None,
    };
    record
        .faults
        .iter()
        .filter(|fault| fault.from_ms <= by_ms)
        .filter_map(|fault| loss(&fault.kind))
        .collect()
}
