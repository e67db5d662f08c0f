//! The rules of `docs/paging.md` that open, hold and end a page. [`super::unseen`] has the values that they go by.
//!
//! They are judged on the changes of an alert, which carry its incident and name their cuts. [`allowed`] asks whether the
//! rules gave each turn that an incident took, and [`owed`] whether they gave one that it did not take.

mod allowed;
mod holds;
mod owed;
mod ticket;

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;

use safezone_coordinator::json::{Incident, IncidentState};
use safezone_protocol::{TICK_MS, Tick};

pub use self::ticket::Unconfirmed;
use super::timeline::Timeline;
use super::unseen::{Lean, Look, Odds, Run, Standing, Values};
use super::{Alert, Case, Evidence, Record, Sighting, Verdict};

/// One incident of an alert.
#[derive(Clone, Debug)]
pub struct Span {
    pub id: u64,
    /// From the tick of the cut that it opened on, until clients knew of it.
    pub opening: Range<u64>,
    /// The same for its end. It is empty, at `u64::MAX`, if that never came.
    pub ending: Range<u64>,
    /// The opening of the first of the incidents that have each replaced the last, up to this one.
    pub first_opening: Range<u64>,
}

/// The incident of a change, unless that ends it.
pub fn live(seen: &Sighting) -> Option<&Incident> {
    seen.status.incident.as_ref().filter(|it| it.state == IncidentState::Open)
}

impl Alert<'_> {
    /// Its incidents, in order.
    pub fn incidents(&self, record: &Record) -> Vec<Span> {
        let mut spans = Vec::<Span>::new();
        for seen in self.changes() {
            let (now, told) = (live(seen), Tick::at(seen.status.changed_at_unix_ms).0 + 1);
            let mut last = spans.last_mut().filter(|last| last.ending.start == u64::MAX);
            if last.as_ref().map(|it| it.id) == now.map(|it| it.id) {
                continue;
            }
            last.iter_mut().for_each(|it| it.ending = seen.status.cut_tick.unwrap_or(told - 1)..told);
            let is_forgotten = |last: &Span| {
                record
                    .hearing
                    .iter()
                    .flat_map(|it| &it.generations)
                    .any(|(_, began)| (last.id..=seen.status.epoch).contains(began))
            };
            let first_opening = last.filter(|it| !is_forgotten(it)).map(|it| it.first_opening.clone());
            spans.extend(now.map(|incident| {
                let opening = Tick::at(incident.started_at_unix_ms - 1).0..told;
                let first_opening = first_opening.unwrap_or(opening.clone());
                Span { id: incident.id, opening, ending: u64::MAX..u64::MAX, first_opening }
            }));
        }
        spans
    }
}

/// Judges the incidents of one alert.
pub struct Incidents<'a> {
    case: &'a Case<'a>,
    timeline: &'a Timeline<'a>,
    alert: &'a Alert<'a>,
    changes: Vec<&'a Sighting>,
    spans: Vec<Span>,
    /// Whether each departure took the failure with it, by the incident's first tick, the site, and when it was noticed.
    takers: RefCell<HashMap<(u64, usize, u64), Odds>>,
}

impl<'a> Incidents<'a> {
    pub fn new(case: &'a Case<'a>, timeline: &'a Timeline<'a>, alert: &'a Alert<'a>) -> Self {
        Self {
            case,
            timeline,
            alert,
            changes: alert.changes(),
            spans: alert.incidents(case.record),
            takers: RefCell::default(),
        }
    }

    /// Checks them. `late_ms` is when the alert's status has been found to be late: a page that is as late is not counted again.
    pub fn check(&self, evidence: &Evidence, late_ms: &[Range<u64>], verdict: &mut Verdict) {
        self.check_allowed(evidence, verdict);
        self.check_owed(late_ms, verdict);
    }

    fn values(&self) -> &'a Values<'a> {
        &self.timeline.values
    }

    fn look(&self, tick: u64) -> Look<'static> {
        self.values().look(Run::Page, tick)
    }

    fn may_see(&self, look: &Look, lean: Lean) -> bool {
        self.values().may_see(self.alert, look, lean)
    }

    fn may_fill(&self, look: &Look, standing: Standing, lean: Lean) -> bool {
        self.values().may_fill(self.alert, look, standing, lean)
    }

    /// Whether the filled value may lean this way at a tick, whatever the alert was then doing.
    fn may_fill_at(&self, tick: u64, lean: Lean) -> bool {
        let look = self.look(tick);
        let is_near = |it: &&Span| it.opening.start <= tick && tick < it.ending.end;
        let is_open = |it: &Span| it.opening.end <= tick && tick < it.ending.start;
        let mut open = self.spans.iter().filter(is_near).map(|it| Standing::Open(it.first_opening.clone()));
        !self.spans.iter().any(is_open) && self.may_fill(&look, Standing::Calm, lean)
            || open.any(|standing| self.may_fill(&look, standing, lean))
    }

    /// Whether a wait can have been over at a cut. It starts at a finding that passes one test, and goes on through those that
    /// pass another. Nothing is known of the findings before the tick `first`.
    fn may_have_lasted(
        &self,
        (wait_ms, cut, first): (u64, u64, u64),
        may_start: impl Fn(u64) -> bool,
        may_go_on: impl Fn(u64) -> bool,
    ) -> bool {
        let first = first.max(self.case.judged_ticks().start);
        let is_found =
            |tick| self.case.had_to_be_found(tick) && !self.values().may_have_nobody(&self.look(tick));
        let ends = |tick: u64| {
            let has_begun = tick < first || (cut - tick) * TICK_MS >= wait_ms && may_start(tick);
            (has_begun || is_found(tick) && !may_go_on(tick)).then_some(has_begun)
        };
        wait_ms == 0 || (0..cut).rev().find_map(ends).unwrap_or(true)
    }

    /// The same, for a wait that starts wherever it goes on.
    fn may_have_held(&self, wait: (u64, u64, u64), may_hold: impl Fn(u64) -> bool) -> bool {
        self.may_have_lasted(wait, &may_hold, &may_hold)
    }
}
