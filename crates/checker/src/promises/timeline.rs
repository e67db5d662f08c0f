//! The truth about a case: over all of its sites throughout, and over those at hand wherever a deadline holds.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use safezone_protocol::{TICK_MS, Tick};

use super::choices::choices;
use super::faults::Health;
use super::ranges;
use super::sides::{Part, Side, Sides};
use super::unseen::Values;
use super::{Case, DEADLINE_TICKS};
use crate::oracle::Gap;

/// Ticks over which the same sites are missing and nothing excuses a late status, with the 3 s before them.
pub struct Stretch {
    pub ticks: Range<u64>,
    /// Whether statuses are over all sites, and not UNCERTAIN. While a site is in doubt they may be either.
    pub is_whole: Option<bool>,
    health: Health,
}

impl Stretch {
    /// The stretches of a case, without the sides of any key.
    pub fn all(case: &Case) -> Vec<Self> {
        let stretch = |(ticks, health): &(Range<u64>, Health)| {
            let is_judged =
                !health.has_silent_site && health.excuse.is_none() && !case.may_have_no_site(health);
            let is_partial = health.missing.iter().any(|site| !health.may_leave_out(*site));
            is_judged.then(|| Self {
                ticks: ticks.start.saturating_sub(DEADLINE_TICKS)..ticks.end,
                is_whole: if is_partial { Some(false) } else { (!health.has_doubt).then_some(true) },
                health: health.clone(),
            })
        };
        case.health.iter().filter_map(stretch).collect()
    }

    /// How long after a wait of so many ticks began its change is due.
    ///
    /// While a site is in doubt, findings can turn from partial to whole at any time, and only a whole one starts the
    /// alert's own wait. A slow site is late with its report, and then with its answer.
    pub fn deadline_ticks(&self, case: &Case, wait_ticks: u64) -> u64 {
        let waits = if self.health.has_doubt && wait_ticks > 0 { 2 } else { 1 };
        waits * (wait_ticks + case.grace_ticks())
            + (2 * self.health.delay_ms + self.health.stall_ms).div_ceil(TICK_MS)
    }
}

/// The sides of a case's keys, with any of its input left out.
pub struct Timeline<'a> {
    case: &'a Case<'a>,
    /// Over all of its sites, whether or not they could be heard.
    pub whole: Sides,
    /// Over the sites at hand.
    pub stretches: Vec<(Stretch, Sides)>,
    /// As a leader may have seen them, and filled in for the sites that are not.
    pub values: Values<'a>,
    swept: RefCell<Vec<(Vec<Gap>, Rc<Sides>)>>,
}

impl<'a> Timeline<'a> {
    pub fn new(case: &'a Case<'a>) -> Self {
        let keys = case.oracle.keys().len();
        let mut timeline = Self {
            case,
            whole: Sides::join(keys, &[]),
            stretches: Vec::new(),
            values: Values::new(case),
            swept: RefCell::default(),
        };
        // One sweep serves all ticks with the same members.
        for run in case.health.chunk_by(|a, b| a.1.outsiders == b.1.outsiders) {
            let ticks = run[0].0.start.saturating_sub(DEADLINE_TICKS)..run[run.len() - 1].0.end;
            timeline.sides(timeline.gaps(&run[0].1.outsiders), ticks);
        }
        let is_alike = |a: &Health, b: &Health| {
            (&a.outsiders, &a.movers, &a.doubted) == (&b.outsiders, &b.movers, &b.doubted)
        };
        let part = |run: &[(Range<u64>, Health)]| {
            let (ticks, health) = (run[0].0.start..run[run.len() - 1].0.end, &run[0].1);
            if case.has_no_site(health) {
                return (ticks, Vec::new());
            }
            let (ticks, mut all) = timeline.part(&health.outsiders, &health.doubted, ticks.clone(), &ticks);
            if case.may_be_deserted(health) && !all.is_empty() {
                all.push(Rc::new(Sides::of_no_site(keys, ticks.clone())));
            }
            (ticks, all)
        };
        let parts: Vec<Part> = case.health.chunk_by(|a, b| is_alike(&a.1, &b.1)).map(part).collect();
        timeline.whole = Sides::join(keys, &parts);
        for stretch in Stretch::all(case) {
            let Health { outsiders, missing, doubted, .. } = &stretch.health;
            let away = outsiders | missing;
            let mut part = timeline.part(&away, doubted, stretch.ticks.clone(), &stretch.ticks);
            if timeline.gaps(&away).len() == case.record.sites && !part.1.is_empty() {
                part.1.push(Rc::new(Sides::of_no_site(keys, stretch.ticks.clone())));
            }
            timeline.stretches.push((stretch, Sides::join(keys, &[part])));
        }
        // Near a fault, a finding may lack the very site that remembers a silent key.
        for key in case.oracle.own_keys().filter(|_| Side::rests_on_memory(case.oracle.rule, &[])) {
            let known = timeline.stretches.iter().flat_map(|(stretch, sides)| {
                let settled = stretch.ticks.start + DEADLINE_TICKS..stretch.ticks.end;
                ranges::within(&sides.runs(key, |side| side.across.is_some()), &settled)
            });
            let moves = case.faults.iter().filter(|it| it.kind.changes_input());
            let moves = ranges::merged(moves.map(|it| Tick::at(it.from_ms).0..Tick::at(it.from_ms).0 + 1));
            let known = ranges::without(ranges::merged(known), &moves)
                .into_iter()
                .map(|it| it.start..it.end - case.grace_ticks());
            timeline.values.remembered.insert(key, ranges::merged(known));
        }
        timeline
    }

    /// The sides at a tick without each choice of one or more of these sites. `None` if those are not all known.
    pub fn without_some_of(&self, sites: &BTreeSet<usize>, tick: u64) -> Option<Vec<Rc<Sides>>> {
        let (_, health) = self.case.health.iter().find(|(ticks, _)| ticks.contains(&tick))?;
        let gaps: Vec<Gap> = sites.difference(&health.outsiders).copied().map(Gap::whole).collect();
        let (_, all) = self.part(&health.outsiders, &gaps, self.whole.ticks.clone(), &(tick..tick + 1));
        all.get(1..).filter(|_| !health.has_doubt).map(<[_]>::to_vec)
    }

    /// The sides at a tick with each choice of these sites, which were not counted then, added. `None` if those are not all known.
    pub fn with_some_of(&self, sites: &BTreeSet<usize>, tick: u64) -> Option<Vec<Rc<Sides>>> {
        let (_, health) = self.case.health.iter().find(|(ticks, _)| ticks.contains(&tick))?;
        let gaps: Vec<Gap> = sites.iter().copied().map(Gap::whole).collect();
        let (_, all) =
            self.part(&(&health.outsiders - sites), &gaps, self.whole.ticks.clone(), &(tick..tick + 1));
        Some(all).filter(|all| !all.is_empty())
    }

    /// The sides without some sites, for each choice from the doubted input to leave out too. The first leaves out none.
    ///
    /// Where there are too many choices to try, those that the product made `near` some ticks are among the ones that are.
    fn part(&self, away: &BTreeSet<usize>, doubted: &[Gap], ticks: Range<u64>, near: &Range<u64>) -> Part {
        let doubted: Vec<&Gap> = doubted.iter().filter(|gap| !away.contains(&gap.site)).collect();
        // A site that was not left out may have lacked the input that it lost, or not yet.
        let witnesses = self.case.lacked_sites(near).flat_map(|lacked| {
            [(lacked.clone(), false), (lacked, true)].map(|(lacked, has_lost)| {
                move |gap: &&Gap| {
                    if **gap == Gap::whole(gap.site) { lacked.contains(&gap.site) } else { has_lost }
                }
            })
        });
        let choice = |chosen: Vec<&Gap>| {
            let mut gaps = self.gaps(away);
            for gap in chosen {
                gaps.extend((!gaps.contains(&Gap::whole(gap.site))).then(|| gap.clone()));
            }
            self.sides(gaps, ticks.clone())
        };
        let all = choices(&doubted, witnesses).into_iter().map(choice).collect::<Option<_>>();
        (ticks, all.unwrap_or_default())
    }

    fn gaps(&self, away: &BTreeSet<usize>) -> Vec<Gap> {
        away.union(&self.case.scope.others).copied().map(Gap::whole).collect()
    }

    fn sides(&self, gaps: Vec<Gap>, ticks: Range<u64>) -> Option<Rc<Sides>> {
        let covers = |sides: &Sides| sides.ticks.start <= ticks.start && ticks.end <= sides.ticks.end;
        let mut swept = self.swept.borrow_mut();
        if let Some((_, sides)) = swept.iter().find(|(known, sides)| covers(sides) && *known == gaps) {
            return Some(sides.clone());
        }
        let case = self.case;
        let sides = Rc::new(Sides::sweep(
            case.oracle,
            &gaps,
            ticks,
            (case.definition.remembers_from(), &case.unseen_silences()),
            case.grace_ticks(),
        )?);
        swept.push((gaps, sides.clone()));
        Some(sides)
    }
}
