//! One pure function from an alert's state and one finding to its next state.
//!
//! | From | On a cut at which | To |
//! |---|---|---|
//! | Calm, Held | without the awaited sites, the seen value is across and the filled value has been for `for` | Open, as a new incident |
//! | Open, Held | nothing has kept it open for `keep_firing_for` | Calm |
//! | Open | the seen value has been back for a lease and for `keep_firing_for`, and sites have kept it open | Held |
//! | Held | the seen value is not back, and that is the awaited sites' doing | Open, as the same incident |

use super::values::{Level, Values};
use crate::store::{Recovery, Track, Verdicts, Wait};
use crate::{Incident, Phase, SiteId, Tick};

/// A rule's waits, in ticks.
#[derive(Clone, Copy, Debug)]
pub(in crate::monitor) struct Waits {
    /// `for`.
    pub fire: u64,
    /// `keep_firing_for`.
    pub recover: u64,
    pub lease: u64,
}

/// What a finding is good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::monitor) enum Grade {
    /// It lacks sums that the sites at hand should have had. It can keep a wait of `for` going, and ends none.
    Void,
    /// It starts and ends waits, but has no cut that a change could name.
    Unnamed,
    /// Only this opens, holds or ends an incident.
    Cut,
}

/// What has been found of an alert's value.
#[derive(Clone, Copy)]
pub(in crate::monitor) enum Found<'a> {
    Sums(&'a Values<'a>),
    /// Floors prove that the seen value has kept the side that it had at the cut with these sides.
    AsBefore(Sides),
}

/// All that the machine is told at one tick.
#[derive(Clone, Copy)]
pub(in crate::monitor) struct Evidence<'a> {
    pub tick: Tick,
    pub found: Found<'a>,
    pub grade: Grade,
    pub is_whole: bool,
    /// False if the alert had other sites at that tick, or some of their sums are lacking.
    pub may_start_wait: bool,
    /// Whether it may have fired unrecorded, so that it must recover although it has no incident.
    pub is_unknown: bool,
    /// False while no incident may open, whatever the values are.
    pub may_open: bool,
    /// The same for ending one.
    pub may_end: bool,
    /// A status has no page to repeat or swallow, so it goes on with any crossing.
    pub is_for_page: bool,
}

/// Where an alert's values lay at one tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::monitor) struct Sides {
    /// `None` if the records at hand give no value. That is not being back.
    pub seen: Option<Level>,
    /// Whether the filled value without the awaited sites is across. `None` neither extends a wait of `for` nor ends it.
    pub opens: Option<bool>,
    /// Whether only `keep_firing_for` keeps an incident from ending.
    pub ends: bool,
}

impl Sides {
    /// Those of a value that lacks nothing.
    pub fn exact(seen: Option<Level>) -> Self {
        Self { seen, opens: Some(seen == Some(Level::Across)), ends: seen == Some(Level::Back) }
    }

    /// Whether both values are across.
    pub fn is_across(self) -> bool {
        self.seen == Some(Level::Across) && self.opens == Some(true)
    }

    /// Whether only unseen sites take the records at hand across, or may do so.
    pub fn is_explained(self) -> bool {
        self.seen == Some(Level::Across) && self.opens != Some(true)
    }
}

/// The state that follows `track`, and where the values lay. An unknown alert has recovered once its `ending` is done.
pub(in crate::monitor) fn next(mut track: Track, waits: Waits, evidence: Evidence<'_>) -> (Track, Sides) {
    let before = track.incident;
    let sides = match evidence.found {
        Found::AsBefore(sides) => sides,
        Found::Sums(values) => {
            if evidence.grade != Grade::Void {
                give_verdicts(&mut track, waits, values);
            }
            sides_of(&track, values, evidence)
        }
    };
    advance_waits(&mut track, waits, evidence, sides);
    if let Found::Sums(values) = evidence.found
        && evidence.grade != Grade::Void
    {
        // A crossing that their last words do not explain is not theirs.
        track.verdicts.explainers.retain(|_| !sides.is_across());
        note_recovery(&mut track, values, sides, evidence.grade);
        if evidence.grade == Grade::Cut && sides.seen.is_some() {
            turn(&mut track, waits, evidence, values, sides);
        }
        note_unconfirmed(&mut track, evidence, values, sides);
    }
    assert_invariants(before, &track, evidence, sides);
    (track, sides)
}

/// Rules 3 and 6. A site gets its verdict at the first finding that lacks it, and keeps it until it is seen again.
fn give_verdicts(track: &mut Track, waits: Waits, values: &Values<'_>) {
    let (seen, verdicts) = (values.seen(track), &mut track.verdicts);
    let is_retaken = std::mem::take(&mut verdicts.lack_explainers);
    let Some(Incident { phase, .. }) = track.incident else {
        // A value that was across with a site is not explained by that site's absence.
        if seen == Some(Level::Across) && track.opening.is_none() {
            verdicts.explainers.extend(values.new_explainers(is_retaken));
            verdicts.explainers.sort_unstable();
            verdicts.explainers.dedup_by_key(|(site, _)| *site);
        }
        let may_be_across = seen == Some(Level::Across) || (seen.is_none() && values.has_no_site());
        verdicts
            .explainers
            .retain(|&(site, since)| may_be_across && values.still_explains(site, since, waits.lease));
        return;
    };
    let was_back = verdicts.back_since.is_some() || track.seen != Recovery::NotBegun;
    let mut takers = std::mem::take(&mut verdicts.takers);
    takers.retain(|site| values.counts(*site));
    verdicts.awaited.retain(|site| values.counts(*site));
    if seen <= Some(Level::Back) && !was_back {
        takers.extend(values.new_takers(track, waits.lease));
        takers.extend(values.partly_dark_takers(track));
    }
    // A takeover or an edit may lose the last word that has been keeping the incident open.
    if takers.is_empty() && values.rule.resolve_on_partial {
        takers.extend(track.verdicts.awaited.iter().filter(|site| values.is_unseen_without_a_word(**site)));
    }
    takers.sort_unstable();
    takers.dedup();
    let back = takers.extract_if(.., |site| !values.is_unseen(*site));
    let takers_seen = back.fold(track.verdicts.takers_seen, |count, _| count + 1);
    if takers.len() < takers_seen as usize || (seen > Some(Level::Back) && phase == Phase::Open) {
        takers.clear();
        track.verdicts.awaited.retain(|site| !values.is_unseen_without_a_word(*site));
    }
    track.verdicts.takers_seen = if takers.is_empty() { 0 } else { takers_seen };
    track.verdicts.takers = takers;
}

/// Rules 2, 5 and 6.
fn sides_of(track: &Track, values: &Values<'_>, evidence: Evidence<'_>) -> Sides {
    let (seen, Verdicts { explainers, takers, .. }) = (values.seen(track), &track.verdicts);
    let mut sides = Sides::exact(seen);
    // Floors prove only the seen value, so the filled value of a calm alert is not looked at.
    if track.phase() != Some(Phase::Open) && (seen == Some(Level::Across) || track.opening.is_some()) {
        let is_explained = explainers.iter().any(|(site, _)| !values.has_word(*site));
        let is_across = !is_explained && values.is_filled_across(track, awaited(track));
        let is_theirs = seen == Some(Level::Across) && !values.is_across_without(track, awaited(track));
        let is_across = is_across && !is_theirs;
        sides.opens = (is_across || !values.has_no_site()).then_some(is_across);
    }
    if sides.ends && (track.incident.is_some() || evidence.is_unknown) {
        let awaits_all = track.incident.is_some() && !values.rule.resolve_on_partial && values.lacks_any();
        sides.ends = (evidence.may_end || track.incident.is_none())
            && takers.is_empty()
            && !awaits_all
            && !values.has_no_site()
            && !values.is_short_of_records(track)
            && values.is_filled_back(track);
    }
    sides
}

/// The sites that a new incident is judged without.
fn awaited(track: &Track) -> &[SiteId] {
    if track.phase() == Some(Phase::Held) { &track.verdicts.awaited } else { &[] }
}

fn advance_waits(track: &mut Track, waits: Waits, evidence: Evidence<'_>, sides: Sides) {
    let (tick, is_void) = (evidence.tick, evidence.grade == Grade::Void);
    let new = evidence.may_start_wait.then_some(Wait { since: tick, seen: tick });
    let extend = |wait: Wait| Wait { seen: wait.seen.max(tick), ..wait };
    track.opening = match sides.opens {
        _ if track.phase() == Some(Phase::Open) || waits.fire == 0 => None,
        Some(true) => track.opening.or(new.filter(|_| sides.seen == Some(Level::Across))).map(extend),
        Some(false) if !is_void => None,
        _ => track.opening,
    };
    let has_lasted =
        |wait: Option<Wait>| wait.map_or(waits.recover == 0, |it| tick >= it.since + waits.recover);
    let advance = |recovery: Recovery, is_back: bool| match (recovery, recovery.wait().or(new)) {
        (Recovery::Done, _) if is_back || is_void => recovery,
        _ if !is_back => Recovery::NotBegun,
        _ if is_void => recovery,
        (_, wait) if evidence.grade == Grade::Cut && has_lasted(wait) => Recovery::Done,
        (_, wait) => {
            wait.filter(|_| waits.recover > 0).map(extend).map_or(Recovery::NotBegun, Recovery::Waiting)
        }
    };
    if track.incident.is_none() && !evidence.is_unknown {
        (track.seen, track.ending) = Default::default();
        return;
    }
    // Sites that leave do not undo what the records at hand have shown.
    let stays_back = track.seen == Recovery::Done && sides.seen.is_none() && !evidence.is_whole;
    track.seen = advance(track.seen, sides.seen == Some(Level::Back) || stays_back);
    track.ending = advance(track.ending, sides.ends);
}

/// Notes since when the records at hand have been back, and which sites keep the incident open all the same.
fn note_recovery(track: &mut Track, values: &Values<'_>, sides: Sides, grade: Grade) {
    if track.incident.is_none() || sides.seen.is_none() {
        // Records at hand that have no value are not back.
        if track.phase() == Some(Phase::Open) && !values.has_no_site() {
            track.verdicts.back_since = None;
        }
        return;
    }
    if sides.seen == Some(Level::Back) && !values.is_short_of_records(track) {
        track.verdicts.back_since.get_or_insert_with(|| values.without_them_since());
        // The list stands while `keep_firing_for` runs, so that a site which returns looking well may still relapse.
        // Only a cut has each site's part.
        if !sides.ends
            && track.opening.is_none()
            && (grade == Grade::Cut || track.verdicts.awaited.is_empty())
        {
            track.verdicts.awaited = values.awaited_sites(track);
        }
    } else if track.phase() == Some(Phase::Open) {
        (track.verdicts.back_since, track.verdicts.awaited) = Default::default();
    }
}

/// The table at the top of this file.
fn turn(track: &mut Track, waits: Waits, evidence: Evidence<'_>, values: &Values<'_>, sides: Sides) {
    let tick = evidence.tick;
    let has_eased = track.seen == Recovery::Done
        && track.verdicts.back_since.is_some_and(|since| tick >= since + waits.lease);
    let may_open = evidence.may_open && has_waited(track, waits, tick);
    let is_kept_open = !sides.ends || !track.verdicts.awaited.is_empty();
    match track.incident {
        old if track.phase() != Some(Phase::Open) && sides.is_across() && may_open => {
            // The sites that left during the old incident count as having left during this one.
            let verdicts = Verdicts { first_opened: old.and(first_opened(track)), ..Verdicts::default() };
            *track = Track { incident: Some(Incident::opening_at(tick)), verdicts, ..Track::default() };
        }
        Some(_) if (track.seen, track.ending) == (Recovery::Done, Recovery::Done) => {
            *track = Track::default()
        }
        Some(it) if it.phase == Phase::Open && has_eased && is_kept_open => {
            track.incident = Some(it.in_phase(Phase::Held));
        }
        Some(it)
            if it.phase == Phase::Held && !sides.is_across() && goes_on(track, values, sides, evidence) =>
        {
            track.resume()
        }
        _ => {}
    }
}

fn has_waited(track: &Track, waits: Waits, tick: Tick) -> bool {
    track.opening.map_or(waits.fire == 0, |wait| tick >= wait.since + waits.fire)
}

/// Whether a held incident's value is beyond its limit again, and that is no start of a failure elsewhere.
fn goes_on(track: &Track, values: &Values<'_>, sides: Sides, evidence: Evidence<'_>) -> bool {
    let awaited = awaited(track);
    let is_missing = |site: &SiteId| values.is_unseen(*site) && !values.lacks.is_at_hand(*site);
    let are_all_missing = !awaited.is_empty() && awaited.iter().all(is_missing);
    match sides.seen {
        _ if evidence.is_for_page && are_all_missing && !values.is_deserted => false,
        Some(Level::Across) if !evidence.is_for_page || values.is_deserted => true,
        Some(Level::Across) => values.filled(track, &[]) > Some(Level::Back),
        Some(Level::Between) => {
            !awaited.iter().any(|site| values.is_unseen(*site))
                || values.filled(track, awaited) <= Some(Level::Back)
        }
        _ => false,
    }
}

/// Rule 9. A crossing that lasts for `for` and a lease would have opened an incident by then, but for unseen sites.
fn note_unconfirmed(track: &mut Track, evidence: Evidence<'_>, values: &Values<'_>, sides: Sides) {
    if sides.seen != Some(Level::Across) || track.phase() == Some(Phase::Open) {
        track.verdicts.unconfirmed_since = None;
    } else if evidence.may_start_wait || sides.is_explained() {
        track.verdicts.unconfirmed_since.get_or_insert_with(|| values.without_them_since());
    }
}

/// The tick of the cut at which its incident opened, or the first of those that this has replaced.
pub(super) fn first_opened(track: &Track) -> Option<Tick> {
    let incident = track.incident?;
    Some(track.verdicts.first_opened.unwrap_or(Tick::at(incident.started_at_unix_ms) - 1))
}

impl Track {
    /// Its held incident is going on again.
    fn resume(&mut self) {
        (self.incident, self.opening) = (self.incident.map(|it| it.in_phase(Phase::Open)), None);
        self.verdicts = Verdicts { first_opened: self.verdicts.first_opened, ..Verdicts::default() };
    }

    /// Whether unseen sites had kept its crossing from opening an incident for a lease by this tick.
    pub(in crate::monitor) fn is_unconfirmed_at(&self, tick: Tick, waits: Waits) -> bool {
        self.verdicts.unconfirmed_since.is_some_and(|since| tick >= since + waits.fire + waits.lease)
    }
}

/// A release does not check these. The next leader would load the same state, so one key could stop every coordinator in turn.
fn assert_invariants(before: Option<Incident>, track: &Track, evidence: Evidence<'_>, sides: Sides) {
    let (Track { incident, opening, verdicts, .. }, is_cut) = (track, evidence.grade == Grade::Cut);
    let start = |incident: Option<Incident>| incident.map(|it| (it.id, it.started_at_unix_ms));
    debug_assert!(is_cut || *incident == before, "only a cut changes an incident");
    if start(*incident) != start(before) {
        let side = if incident.is_some() { Level::Across } else { Level::Back };
        debug_assert_eq!(
            sides.seen,
            Some(side),
            "an incident opens and ends on a cut whose value is on that side"
        );
        debug_assert!(
            incident.is_none() || before.is_none_or(|it| it.phase == Phase::Held),
            "only a held incident is replaced"
        );
    }
    debug_assert!(opening.is_none() || track.phase() != Some(Phase::Open), "an open incident waits to open");
    let Found::Sums(values) = evidence.found else { return };
    if !values.lacks_anything() && evidence.grade != Grade::Void && evidence.may_end {
        debug_assert_eq!(
            sides.ends,
            sides.seen == Some(Level::Back),
            "with every site seen, this is the plain rule"
        );
        debug_assert!(
            verdicts.takers.is_empty() && verdicts.explainers.is_empty(),
            "a site that is seen has a verdict"
        );
    }
}
