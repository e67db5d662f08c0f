//! One key that the kernel cannot leave to the floors: its alert, its last cut, and what clients have been told.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use safezone_rules::Rule;
use safezone_rules::table::OwnLimit;
use safezone_zones::{Finding, Undefined};

use super::alert::{Alert, BothSides, Observation};
use super::holding_hole::holding_hole;
use super::past::Unjudged;
use crate::monitor::pages::{Found, Grade, Lacks, Level, Onset, Run, Values};
use crate::monitor::parts::Crowded;
use crate::monitor::parts::rows::KeyId;
use crate::monitor::scope::Scope;
use crate::status::{Gist, Verdict};
use crate::store::AlertState;
use crate::{
    BlindSpot, Caveat, Change, Cut, Decision, Incident, Mover, Phase, Reason, SiteId, Status, TICK_MS, Tick,
    Unseen,
};

/// An incident is restated no sooner than this. With a heartbeat and a pass of the reviews, it is under a minute.
pub(super) const RESTATED_AFTER_TICKS: u64 = 40_000 / TICK_MS;

/// What a key's sums at one tick can be used for.
#[derive(Clone, Debug, Default)]
pub(in crate::monitor) struct Basis {
    pub tick: Tick,
    /// The cut that a status would name. There is none if the cut is void, or of a past tick.
    pub cut: Option<Arc<Cut>>,
    /// Why it is not whole, or has been in doubt since.
    pub flaw: Option<Reason>,
    /// Whether it lacks sums that the sites at hand should have had.
    pub is_void: bool,
    /// Whether it is void since more sites are about to return.
    pub is_put_off: bool,
    pub may_start_wait: bool,
    /// Why a key that is across may have been so for all of `for`, or may even have fired, with no trace in the store.
    pub unjudged: Option<Unjudged>,
    /// Whether some missing site has not been heard since that began.
    pub has_unheard_sites: bool,
    /// The sites that had no room for the key.
    pub crowded: Crowded,
    /// See [`Observation`] for these three.
    pub store_lacks_edit: bool,
    pub is_barred: bool,
    /// The sums may lack the records that opened any page up to this tick.
    pub lacks_openings_through: Option<Tick>,
}

impl Basis {
    fn keeps_page(&self, alert: &Alert) -> bool {
        let opened = alert.page().map(|page| Tick::at(page.started_at_unix_ms));
        self.store_lacks_edit || opened.is_some_and(|tick| Some(tick) <= self.lacks_openings_through)
    }

    /// That of a key which these sites had no room for. Its cut names only the batches that its sums are of.
    pub fn without(&self, full: &Crowded) -> Self {
        let sites = &full.sites;
        let narrow = |cut: &Arc<Cut>| {
            let inputs = cut.inputs.iter().filter(|it| sites.binary_search(&it.site).is_err());
            Arc::new(Cut { inputs: inputs.copied().collect(), excluded: cut.excluded.clone(), ..**cut })
        };
        let crowded = sites.first().map(|site| Reason::Incomplete(*site, Caveat::TooManyGroups));
        Self {
            cut: self.cut.as_ref().map(narrow),
            flaw: self.flaw.clone().or(crowded),
            crowded: full.clone(),
            ..self.clone()
        }
    }
}

/// One key's sums at a round.
pub(in crate::monitor) struct KeySums {
    pub key: KeyId,
    pub sums: Vec<i128>,
    /// A key that no site has heard of is not across, whatever its sums are.
    pub is_known: bool,
}

/// What clients were last told of an alert, less the details that may move without a new epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::monitor) struct Shown {
    /// `None` until it has had a status under this term and these rules.
    pub gist: Option<Gist>,
    /// Its live incident.
    incident: Option<Incident>,
    holders: Vec<SiteId>,
}

#[derive(Clone, Debug)]
pub(in crate::monitor) struct Watch {
    pub alert: Alert,
    /// The tick of its last exact finding. It takes none that is older.
    pub judged: Tick,
    /// Whether this monitor has had such a finding, or has given up on one.
    pub is_judged: bool,
    /// Why that finding is not whole, or has been in doubt since.
    pub flaw: Option<Reason>,
    evidence: Option<Evidence>,
    /// Its last cut and its sums there, if findings with none have come since.
    older_cut: Option<(Arc<Cut>, Vec<i128>)>,
    /// See [`Values::met`].
    met: u64,
    /// That of a crossing which unseen sites may explain. It is not stored, so a takeover or an edit notes it afresh.
    onset: Option<Box<Onset>>,
    /// The tick of its last whole finding, if it had no records then.
    empty_at: Option<Tick>,
    /// Whether its last finding left no room for an incident that the store knows nothing of.
    was_back: bool,
    /// Since when some site has had no room for it.
    crowded_since: Option<Tick>,
    /// Whether it was across in a finding that was put off. The cut that makes up for that must ask for it.
    owes_cut: bool,
    pub shown: Shown,
    /// The tick that it was judged at when it last had a status.
    shown_at: Tick,
    refresh: Refresh,
    /// Whether clients must be told its status even if that is SAFE. They take a key that is not mentioned to be so.
    pub owes_status: bool,
}

/// What it takes to keep the status of an open incident true.
#[derive(Clone, Debug, Default)]
struct Refresh {
    /// The value that clients were last told.
    value: Option<f64>,
    /// The tick of the last cut that was told, or was found to be no news.
    checked: Tick,
    /// The sites that moved the value or were last found to be failing, and whether clients have yet to be told of those.
    named: Box<[SiteId]>,
    has_new_blame: bool,
    /// Whether a site has returned that clients were told is missing.
    has_site_returned: bool,
    /// The cut that they were told of, unless it has a site that they were told is missing.
    cut: Option<Arc<Cut>>,
    /// A cut of this tick or a later one is wanted.
    due: Option<Tick>,
}

impl Refresh {
    /// A value is restated once it has moved by this part.
    const MOVE: f64 = 0.1;

    /// That of a status which clients have been told, and whose cut counts as `checked`.
    fn after(status: &Status, decision: &Decision, checked: Tick) -> Self {
        let cut = match status {
            Status::Uncertain { missing, .. } if decision.across => {
                Some(decision.cut.clone()).filter(|cut| !missing.iter().any(|site| cut.covers(*site)))
            }
            _ => None,
        };
        Self { value: decision.value, checked, cut, ..Self::default() }
    }

    fn is_stale(&self, value: f64) -> bool {
        self.has_new_blame || self.value.is_none_or(|told| (value - told).abs() > Self::MOVE * told.abs())
    }
}

#[derive(Clone, Debug)]
struct Evidence {
    /// What it was judged by, if keys have limits of their own.
    limit: Option<OwnLimit>,
    cut: Arc<Cut>,
    sums: Vec<i128>,
    value: Result<f64, Undefined>,
    sides: BothSides,
    /// The hole that keeps its page open.
    refusal: Option<Box<Reason>>,
    /// Whether it is of a group that has its records and no value, and may be failing.
    is_out_of_domain: bool,
    unseen: Option<Unseen>,
}

/// Findings.
impl Watch {
    pub fn new(rule: &Rule, lease_ms: u64, interval: u64, saved: Option<AlertState>) -> Self {
        let owes_status = !rule.is_keyed() || saved.is_some();
        let alert = Alert::new(rule, lease_ms, interval, saved);
        Self {
            judged: alert.goes_on_from(),
            is_judged: false,
            flaw: None,
            evidence: None,
            older_cut: None,
            met: 0,
            onset: None,
            empty_at: None,
            was_back: false,
            crowded_since: None,
            owes_cut: false,
            shown: Shown { incident: alert.page(), ..Shown::default() },
            shown_at: Tick(0),
            refresh: Refresh::default(),
            owes_status,
            alert,
        }
    }

    /// Goes on from an earlier leader's last change of its key, and the cut which that names, if the key simply fires. A proof
    /// that it is still across then settles it, as it would have for that leader.
    pub fn inherit(&mut self, rule: &Rule, change: &Change, cut: Arc<Cut>, first_round: Tick) {
        let (found, flaw) = match &change.status {
            Status::Firing(found) => (found, None),
            Status::Uncertain { reason: reason @ Reason::MissingSites, partial: Some(found), .. } => {
                (found, Some(reason.clone()))
            }
            _ => return,
        };
        let limit = rule.has_own_limits().then(|| rule.own_limit());
        let simply_fires = self.alert.is_steady()
            && self.alert.page() == change.incident
            && (found.across && change.holders.is_empty() && self.judged <= first_round)
            && (found.limit == limit && found.sums.len() == rule.condition.dims());
        let Some(Finding::Across(value)) = simply_fires.then(|| rule.condition.judge(&found.sums)) else {
            return;
        };
        // Takeovers in a row must not put off the restating of its value, nor bring that of all keys forward.
        let checked = first_round - first_round.since(cut.tick) % RESTATED_AFTER_TICKS;
        self.refresh = Refresh { value: Some(value), ..Refresh::after(&change.status, found, checked) };
        (self.flaw, self.shown.gist, self.shown_at) = (flaw, Some(change.status.gist()), cut.tick);
        self.evidence = Some(Evidence {
            limit,
            cut,
            sums: found.sums.clone(),
            value: Ok(value),
            sides: BothSides::exact(Level::Across),
            refusal: None,
            is_out_of_domain: false,
            unseen: None,
        });
    }

    /// Goes on from the same key's watch from before an edit. `is_same` says that the edit has left its rule alone.
    pub fn succeed(&mut self, old: &Self, is_same: bool) {
        self.alert.succeed(&old.alert);
        (self.refresh, self.crowded_since) = (old.refresh.clone(), old.crowded_since);
        // The new monitor begins at its last judged tick, which may be older than this key's last cut. Only a wait has a
        // use for such ticks.
        if self.alert.waits_seen().next().is_none() {
            self.judged = self.judged.max(old.judged);
        }
        if old.owes_status {
            (self.owes_status, self.flaw) = (true, old.flaw.clone());
            (self.shown, self.shown_at) =
                (Shown { gist: old.shown.gist.filter(|_| is_same), ..old.shown.clone() }, old.shown_at);
        }
    }

    /// Its key has been given the limit of `rule` at this tick. Clients are told only once a cut changes its status.
    pub fn follow_limit(&mut self, rule: &Rule, tick: Tick) {
        self.alert.follow_limit(rule);
        (self.older_cut, self.empty_at) = (None, None);
        self.reconsider(|_| ());
        self.end_nothing_before(tick);
    }

    /// Its rule was edited at this tick. At the last beat, a rising value may not yet have reached the new limit.
    pub fn end_nothing_before(&mut self, tick: Tick) {
        if self.alert.end_nothing_before(tick) {
            self.judged = self.judged.max(tick);
        }
    }

    /// Takes in its sums. It had been settled without the absences before `unmet`, and will have been without those too.
    pub fn take_sums(
        &mut self,
        rule: &Rule,
        basis: &Basis,
        lacks: &Lacks<'_>,
        (KeySums { key, sums, is_known }, unmet): (KeySums, Range<u64>),
        was_unwatched: Option<SiteId>,
    ) {
        debug_assert!(basis.tick >= self.judged, "an alert takes its cuts in order");
        debug_assert!(!basis.is_void || basis.cut.is_none(), "no status can name a cut that lacks sums");
        let is_deserted = !is_known && lacks.has_taken_along(rule, key);
        let is_known = is_known || is_deserted;
        let (is_whole, finding) = (basis.flaw.is_none() && !basis.is_void, rule.condition.judge(&sums));
        let Basis { tick, is_void, may_start_wait, ref crowded, is_barred, .. } = *basis;
        if !is_void {
            self.crowded_since = self.crowded_since.or(Some(tick)).filter(|_| !crowded.sites.is_empty());
        }
        let last = self.evidence.take().map(|it| (it.cut, it.sums));
        // A proof counts for nothing while there is no cut whose side it could keep.
        self.met = self.met.max(if last.is_some() || !self.is_judged { unmet.start } else { 0 });
        let last = last.or(self.older_cut.take());
        let values = |run| Values {
            rule,
            lacks,
            run,
            key,
            sums: &sums,
            finding,
            // A key that has no limit is back even while it has no value.
            is_known: is_known && !(rule.condition.limit.is_never() && finding.value().is_none()),
            is_deserted,
            crowded: (crowded, self.crowded_since.unwrap_or(tick)),
            met: self.met,
            last: last.as_ref().map(|(cut, sums)| (&sums[..], &**cut)),
            has_worsened: false,
            words: OnceCell::new(),
        };
        let (mut for_status, mut for_page) =
            (values(if is_whole { Run::Whole } else { Run::Status }), values(Run::Page));
        if basis.cut.is_some() && self.onset.is_some() {
            // Only a cut has each site's part.
            for_page.has_worsened = for_page.have_others_worsened(&mut self.onset);
            for_status.has_worsened = for_page.has_worsened;
        }
        let unjudged = basis.unjudged.filter(|_| !self.was_back);
        let seen = for_status.seen(&Default::default());
        if matches!(unjudged, Some(Unjudged::Lost(_))) && !is_void && seen == Some(Level::Between) {
            self.alert.doubt_calm(BlindSpot::UnknownPast);
        }
        if is_whole && sums.iter().all(|sum| *sum == 0) && seen <= Some(Level::Back) {
            self.note_emptiness(rule, tick);
        } else if is_whole {
            self.empty_at = None;
        }
        let unwatched = was_unwatched.or(self.crowded_site()).or(crowded.sites.first().copied());
        // Sums that lack a site at hand may be across only for that, and the past stays unknown until better ones have come.
        let unknown = unjudged.filter(|_| !is_void || may_start_wait).map(|_| BlindSpot::UnknownPast);
        let sides = self.alert.observe(Observation {
            tick,
            for_status: Found::Sums(&for_status),
            for_page: lacks.has_more_for_pages.then_some(Found::Sums(&for_page)),
            grade: match basis.cut {
                Some(_) => Grade::Cut,
                None if is_void => Grade::Void,
                None => Grade::Unnamed,
            },
            is_whole,
            may_start_wait,
            unjudged: unwatched.map(BlindSpot::Unwatched).or(unknown),
            keeps_page: basis.keeps_page(&self.alert),
            is_barred,
        });
        if !self.alert.has_explainers() {
            self.onset = None;
        } else if basis.cut.is_some() && self.onset.is_none() {
            for_page.have_others_worsened(&mut self.onset);
        }
        let is_kept_open = self.alert.page().is_some() && sides.status.ends && !sides.page.ends;
        let refusal = is_kept_open.then(|| holding_hole(&for_page)).flatten().map(Box::new);
        if !is_void && !for_status.has_no_site() {
            self.met = self.met.max(unmet.end);
        }
        (self.judged, self.is_judged, self.flaw) = (tick, true, basis.flaw.clone());
        self.owes_cut = basis.is_put_off && seen == Some(Level::Across);
        self.was_back = basis.unjudged.is_some()
            && !is_void
            && !basis.has_unheard_sites
            && seen.is_some_and(|it| it < Level::Across);
        let value = match finding {
            Finding::Safe(value) | Finding::Across(value) => Ok(value),
            Finding::Undefined(why) => Err(why),
        };
        let is_out_of_domain = rule.is_grouped()
            && value == Err(Undefined::OutOfDomain)
            && is_known
            && !self.is_firing()
            && rule.condition.may_hide_a_crossing(&sums);
        self.older_cut = last.filter(|_| basis.cut.is_none());
        let unseen = (!is_known).then_some(Unseen::ForgottenKey);
        self.evidence = basis.cut.clone().map(|cut| Evidence {
            limit: rule.has_own_limits().then(|| rule.own_limit()),
            cut,
            sums,
            value,
            sides,
            refusal,
            is_out_of_domain,
            unseen,
        });
        self.owes_status |=
            self.has_own_status() || (is_out_of_domain && is_whole && self.evidence.is_some());
    }

    /// Clients have been told that these sites moved its value.
    pub fn note_movers(&mut self, movers: &[Mover]) {
        if self.refresh.named.is_empty() {
            self.refresh.named = movers.iter().map(|mover| mover.site).collect();
        }
    }

    /// These sites are failing now. If clients were told of others, its incident is to be restated.
    pub fn note_failing(&mut self, failing: &[SiteId]) {
        let Refresh { named, has_new_blame, .. } = &mut self.refresh;
        if !named.is_empty() && !failing.iter().all(|site| named.contains(site)) {
            (*named, *has_new_blame) = (failing.into(), true);
        }
    }

    /// Some site has returned at this tick. If clients were last told of a cut without it, its incident is to be restated.
    pub fn note_return(&mut self, tick: Tick, present: &[SiteId]) {
        let is_partial = matches!(self.shown.gist, Some(Gist::Uncertain(_, Some(_))));
        let has_all = |cut: &Arc<Cut>| present.iter().all(|site| cut.covers(*site));
        self.refresh.has_site_returned |=
            is_partial && tick > self.refresh.checked && !self.refresh.cut.as_ref().is_some_and(has_all);
    }

    /// Asks for a cut at this `round` to restate its incident on, unless that is young or its `value` is known to be no news.
    pub fn refresh_if_stale(&mut self, round: Tick, value: Option<f64>) -> bool {
        let is_due = self.shown.gist.is_some_and(Gist::is_across)
            && round >= self.refresh.checked + RESTATED_AFTER_TICKS
            && value.is_none_or(|value| self.refresh.is_stale(value));
        let is_due = is_due || self.refresh.has_site_returned;
        self.refresh.due = is_due.then_some(round);
        is_due
    }

    pub fn is_to_be_restated(&self) -> bool {
        self.refresh.due.is_some() && self.evidence.is_some()
    }

    pub fn may_fire_on_floors(&self) -> bool {
        self.alert.is_open()
            && self.crowded_site().is_none()
            && self.evidence.as_ref().is_some_and(|it| it.sides.status.seen > Some(Level::Back))
    }

    /// If its windows were empty at two ticks, and overlap, then they were at every tick between. So keys that have gone
    /// recover even if they are too many to be cut once in a lease.
    fn note_emptiness(&mut self, rule: &Rule, tick: Tick) {
        let overlaps = |last: Tick| rule.windows.iter().all(|window| tick.since(last) <= window.ticks);
        if self.empty_at.is_some_and(overlaps) {
            self.alert.keep_waits_through(tick);
        }
        self.empty_at = Some(tick);
    }

    /// Takes in a proof that it is `across` the limit in force, or is not. False if that settles nothing: only a cut can
    /// find the value on another side than the last did.
    pub fn take_proof(&mut self, basis: &Basis, across: bool) -> bool {
        let Basis { tick, may_start_wait, is_barred, .. } = *basis;
        // With no cut to go by, a proof has no side to keep. That will do only for a status that claims nothing.
        let Some(Evidence { ref cut, sides, .. }) = self.evidence else { return self.flaw.is_some() };
        let in_force = if self.alert.must_recover() { Level::Between } else { Level::Across };
        let will_do = across == (sides.status.seen >= Some(in_force))
            && self.alert.can_go_by_proof(sides, tick.since(cut.tick), may_start_wait);
        if will_do {
            self.is_judged = true;
            self.alert.observe(Observation {
                tick,
                for_status: Found::AsBefore(sides.status),
                for_page: (sides.page != sides.status).then_some(Found::AsBefore(sides.page)),
                grade: Grade::Unnamed,
                is_whole: self.flaw.is_none(),
                may_start_wait,
                unjudged: None,
                keeps_page: basis.keeps_page(&self.alert),
                is_barred,
            });
        }
        will_do
    }

    /// Lets SAFE rest on an older cut again, if the alert is calm and that cut was safe.
    pub fn return_to(&mut self, rule: &Rule, cut: Arc<Cut>, sums: Vec<i128>) -> bool {
        let (Finding::Safe(value), true) = (rule.condition.judge(&sums), self.alert.is_calm()) else {
            return false;
        };
        self.judged = cut.tick;
        let (value, sides) = (Ok(value), BothSides::exact(Level::Back));
        let evidence = Evidence {
            limit: None,
            cut,
            sums,
            value,
            sides,
            refusal: None,
            is_out_of_domain: false,
            unseen: None,
        };
        (self.evidence, self.flaw) = (Some(evidence), None);
        true
    }

    /// There was no room to cut it in time, so its last cut no longer speaks for it.
    pub fn give_up(&mut self, site: SiteId) {
        (self.evidence, self.is_judged) = (None, true);
        self.flaw.get_or_insert(Reason::Incomplete(site, Caveat::TooManyGroups));
    }

    /// Changes its alert with no finding. It then needs a new cut.
    pub fn reconsider(&mut self, change: impl Fn(&mut Alert)) {
        change(&mut self.alert);
        (self.evidence, self.is_judged, self.was_back) = (None, false, false);
        self.owes_status |= self.has_own_status();
    }
}

/// How it stands.
impl Watch {
    /// Whether it fires, or its partial finding does while its last cut is not whole.
    pub fn is_firing(&self) -> bool {
        self.alert.is_firing(self.flaw.is_none())
    }

    /// Whether clients hold that it is across, and a proof of that would change nothing.
    pub fn is_steady(&self) -> bool {
        self.shown.gist.is_some_and(|gist| gist.is_across() && gist.is_uncertain() == self.flaw.is_some())
            && self.is_judged
            && matches!(self.flaw, None | Some(Reason::MissingSites))
            && self.refresh.due.is_none()
            && self.evidence.as_ref().is_some_and(|it| it.sides.status.seen == Some(Level::Across))
            && self.alert.is_steady()
    }

    /// Whether the data at hand are not back, and yet it has no finding.
    pub fn is_undecided(&self) -> bool {
        self.flaw.is_some()
            && !self.is_firing()
            && self.evidence.as_ref().is_some_and(|it| self.alert.is_undecided(it.sides.status))
    }

    /// Whether its rule's status would be untrue of it. That names the keys which are not watched.
    fn has_own_status(&self) -> bool {
        self.alert.has_incident() || self.alert.is_unknown() || self.is_undecided()
    }

    /// Whether it is no different from a key that was never mentioned.
    pub fn is_idle(&self) -> bool {
        self.alert.is_calm() && !self.owes_status && !self.owes_cut
    }

    /// Since when it has been kept only to be announced as SAFE once all sites are back.
    pub fn lingers_since(&self) -> Option<Tick> {
        let is_back =
            matches!(self.shown.gist, Some(Gist::Uncertain(_, Some(false)))) && self.shown.incident.is_none();
        (self.owes_status && is_back && self.alert.is_calm() && !self.is_undecided()).then_some(self.shown_at)
    }

    /// The first tick at which a cut could end one of its waits, unless the last could have.
    pub fn wait_ends(&self) -> Option<Tick> {
        self.alert.wait_ends().filter(|end| self.cut().is_none_or(|cut| cut.tick < *end)).min()
    }

    /// Its last cut.
    pub fn cut(&self) -> Option<&Arc<Cut>> {
        self.evidence.as_ref().map(|evidence| &evidence.cut)
    }

    /// The tick and the sums of its last cut.
    pub fn last_cut(&self) -> Option<(Tick, &[i128])> {
        self.evidence.as_ref().map(|evidence| (evidence.cut.tick, &evidence.sums[..]))
    }

    /// The site that has no room for it, if that is why it is not whole.
    pub fn crowded_site(&self) -> Option<SiteId> {
        match self.flaw {
            Some(Reason::Incomplete(site, Caveat::TooManyGroups)) => Some(site),
            _ => None,
        }
    }

    /// The site to name if it is not watched, or has not been for long enough to say that it is SAFE.
    pub fn unwatched(&self) -> Option<SiteId> {
        match self.alert.unknown() {
            Some(BlindSpot::Unwatched(site)) => Some(site),
            _ => self.crowded_site(),
        }
    }

    /// Why it is not SAFE even on a whole cut on which it does not fire.
    pub fn why_not_safe(&self) -> Option<Reason> {
        let refusal = self.evidence.as_ref().and_then(|it| it.refusal.as_deref());
        refusal.cloned().or(self.alert.unknown().map(Reason::from))
    }

    /// Why it is uncertain. `blindness` is why the rule may not be seeing what would make it fire.
    pub fn reason(&self, rule: &Rule, blindness: Option<&Reason>) -> Option<Reason> {
        // A group with too few records is not across. A rule that has no groups cannot say that much.
        let in_doubt = self.evidence.as_ref().filter(|it| it.is_out_of_domain || !rule.is_grouped());
        let undefined = in_doubt.and_then(|it| it.value.err());
        let not_safe = || blindness.cloned().or_else(|| self.why_not_safe());
        self.flaw
            .clone()
            .or_else(|| not_safe().filter(|_| !self.is_firing()))
            .or(undefined.map(Reason::Undefined))
    }
}

/// What the store and clients are told.
impl Watch {
    /// The state to store, if that has changed. A group that is not SAFE keeps one even while it is calm, since a later
    /// leader and the pager take a group with no state to be SAFE. `round` is the tick of the last round of all keys.
    pub fn take_state(&mut self, rule: &Rule, round: Tick, kept_up_at: Tick) -> Option<Option<AlertState>> {
        // An incident leaves the store with the change that ends it.
        if self.shown.incident.is_some() && self.alert.page().is_none() {
            return None;
        }
        // A key that has only been pending was never shown, and is owed no SAFE that would end its state.
        let is_unresolved =
            self.owes_status && self.shown.gist.map_or(self.alert.is_saved(), |shown| shown != Gist::Safe);
        // A new leader begins at that round, so it must be told of a later cut, even if the key has come to rest on it.
        let is_ahead = rule.is_keyed() && self.alert.is_saved() && self.is_judged && self.judged > round;
        let kept_up_at = (rule.is_keyed() && !rule.is_incoming).then_some(kept_up_at);
        self.alert.take_state(is_unresolved && rule.is_grouped(), is_ahead.then_some(self.judged), kept_up_at)
    }

    /// Its status, if clients are owed one that differs from the last.
    pub fn publish(&mut self, rule: &Rule, blindness: Option<&Reason>, scope: &Scope) -> Option<Verdict> {
        // With no cut to go by, a status that is already uncertain waits for the one that is on its way. So does a new
        // leader, which would otherwise drop its predecessor's partial finding for a moment.
        let can_wait = !scope.has_no_site()
            && self.flaw != Some(Reason::NoTable)
            && self.shown.gist.map_or(!self.is_judged, |shown| shown.is_uncertain() || self.flaw.is_none());
        // A stored cut waits for this leader's first round, as its rule's own status does. A lease on both may still be out.
        let is_only_stored = self.evidence.is_some() && !self.is_judged && !scope.has_no_site();
        if !self.owes_status || is_only_stored || (self.evidence.is_none() && can_wait) {
            return None;
        }
        let (reason, across) = (self.reason(rule, blindness), self.is_firing());
        // Clients take a key whose finding is back for a calm one.
        let is_open = self.is_undecided() || (rule.is_keyed() && self.alert.unknown().is_some());
        let has_finding = |it: &&Evidence| {
            (reason.is_none() || (self.flaw.is_some() && !is_open))
                && it.sides.status.seen.is_some()
                && !(it.cut.inputs.is_empty() && scope.missing.is_empty())
                && scope.can_date(&it.cut)
        };
        let evidence = self.evidence.as_ref().filter(has_finding);
        let gist = Gist::of(reason.as_ref(), evidence.map(|_| across))?;
        self.owes_status = !rule.is_keyed() || gist != Gist::Safe || !self.alert.page_follows();
        let mut is_stale = false;
        if let Some(it) = &self.evidence
            && self.refresh.due.take_if(|due| *due <= it.cut.tick).is_some()
        {
            is_stale = evidence.is_some()
                && it.sides.status.seen > Some(Level::Back)
                && it.value.is_ok_and(|value| self.refresh.is_stale(value));
            is_stale |= std::mem::take(&mut self.refresh.has_site_returned) && evidence.is_some();
            self.refresh.checked = it.cut.tick;
        }
        let shown = (self.shown.gist, self.shown.incident, &self.shown.holders[..]);
        if shown == (Some(gist), self.alert.page(), self.alert.awaited()) && !is_stale {
            return None;
        }
        let decision = evidence.map(|it| Decision {
            limit: it.limit,
            value: it.value.ok(),
            across,
            cut: it.cut.clone(),
            sums: it.sums.clone(),
            unseen: it.unseen,
            ..Decision::default()
        });
        Status::of(reason, &scope.missing, decision).map(|status| self.announce(status))
    }

    /// Adds its incident to a status that clients are about to be told.
    pub fn announce(&mut self, status: Status) -> Verdict {
        if let Some(decision) = status.decision() {
            self.alert.note_finding(decision.across);
            let named =
                if decision.across { std::mem::take(&mut self.refresh.named) } else { Box::default() };
            self.refresh = Refresh { named, ..Refresh::after(&status, decision, decision.cut.tick) };
        }
        let (incident, holders) = (self.alert.page(), self.alert.awaited().to_vec());
        let last = std::mem::replace(
            &mut self.shown,
            Shown { gist: Some(status.gist()), incident, holders: holders.clone() },
        );
        self.shown_at = self.judged;
        let incident = incident.or(last.incident.map(|it| it.in_phase(Phase::Ended)));
        Verdict { incident, holders, ..status.into() }
    }
}
