//! The kernel, which alone decides a status and how long it holds. docs/safety.md gives the argument.
//!
//! A [`Monitor`] watches one rule over one set of sites. Its invariants, which it asserts:
//!
//! 1. `covered_through` is a tick that has ended. Only a completed cut or a proof moves it forward.
//! 2. A proof moves it by one judged tick, and only keeps the side that the last cut found.
//! 3. SAFE and FIRING rest on a cut of every site, with nothing in doubt.
//!
//! A status is served only until the rule's deadline after `covered_through`. Whoever calls the methods that take
//! advice, with whatever arguments, can therefore waste messages or time, but cannot cause a wrong status.

pub(crate) mod alert;
mod cut;
mod evidence;
pub(crate) mod keyed;
mod proof;
mod scope;

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::Rule;
use safezone_zones::{Finding, Side};

use self::alert::{Alert, Gist, Observation};
pub(crate) use self::cut::{CompletedCut, Part, PendingCut, add_up, difference};
pub(crate) use self::proof::Proof;
pub(crate) use self::scope::Scope;
use crate::cadence::Cadence;
use crate::message::{Goal, RuleIndex};
use crate::store::AlertState;
use crate::timing::PATIENCE_MS;
use crate::{Now, Reason, SiteId, Status, Tick};

/// How the sites are to keep the leader informed.
#[derive(Clone, Debug)]
pub(crate) enum Method {
    /// They have not been told. Each judged tick takes a cut.
    Unset,
    /// They send their sums at every judged tick.
    Push,
    /// They keep floors, and say when one breaks.
    Floors(Proof),
}

/// One rule over one set of sites.
#[derive(Clone, Debug)]
pub(crate) struct Monitor {
    rule: Arc<Rule>,
    index: RuleIndex,
    cadence: Cadence,
    method: Method,
    pending: BTreeMap<Tick, PendingCut>,
    /// The latest completed cut, less the sites that have been lost since.
    cut: Option<CompletedCut>,
    /// The latest cut that was whole.
    whole_cut: Option<CompletedCut>,
    /// The cut at which the alert last started or stopped firing, and which it did. Movers are measured from it.
    baseline: Option<(CompletedCut, bool)>,
    alert: Alert,
    /// Why the status is uncertain.
    reason: Option<Reason>,
    /// The status was right at every judged tick up to this one.
    covered_through: Option<Tick>,
    /// What `covered_through` was before a proof moved it. A report that was still on its way takes it back there.
    before_proof: Option<Tick>,
    /// The last tick that a proof covered, even if that was taken back.
    reached: Tick,
    /// The judged tick that the floors at hand failed to prove.
    unproved: Option<Tick>,
    /// The sums that sites must be asked for.
    asks: Vec<(SiteId, Tick)>,
}

impl Monitor {
    /// A monitor that has no status to serve until it has completed a cut.
    pub fn new(rule: Arc<Rule>, index: RuleIndex, cadence: Cadence, alert: Alert) -> Self {
        Self {
            rule,
            index,
            cadence,
            method: Method::Unset,
            pending: BTreeMap::new(),
            cut: None,
            whole_cut: None,
            baseline: None,
            alert,
            reason: None,
            covered_through: None,
            before_proof: None,
            reached: Tick(0),
            unproved: None,
            asks: Vec::new(),
        }
    }

    /// Takes over the status of the same alert's monitor from before a change of rules or fleet.
    pub fn succeed(&mut self, old: Self) {
        self.alert.succeed(old.alert);
        (self.reason, self.covered_through) = (old.reason, old.covered_through);
        self.baseline = old.baseline;
    }

    /// The first status of a rule that has just been applied. It claims nothing, so it needs no cover.
    pub fn introduce(&mut self, now: Now, reason: Reason) -> Option<Status> {
        self.covered_through = Some(now.tick() - 1);
        let reason = self.reason.insert(reason);
        self.alert.publish(Some((reason, &[])), None::<fn() -> _>)
    }

    /// Drops all cover and takes a cut. The leader has just started, or has slept while reports piled up unread.
    pub fn distrust(&mut self, now: Now, scope: &Scope) {
        (self.covered_through, self.before_proof) = (None, None);
        self.pending.clear();
        self.begin(now, scope);
    }

    /// Takes a first cut, and those of the ticks that an alert's wait may have missed under its last leader.
    pub fn begin(&mut self, now: Now, scope: &Scope) {
        let seen = [true, false].into_iter().filter_map(|whole| self.alert.track(whole).wait);
        let missed = seen.map(|wait| wait.seen).min().map(|seen| self.cadence.missed(seen, now.tick() - 1));
        for tick in missed.into_iter().flatten().chain([now.tick() - 1]) {
            self.ask(now, tick, &scope.present);
        }
    }

    /// Advice: asks sites for their sums at a tick, unless they have sent them or are about to.
    pub fn ask(&mut self, now: Now, tick: Tick, sites: &[SiteId]) {
        let cut = self.pending.entry(tick).or_default();
        self.asks
            .extend(sites.iter().filter(|site| cut.wait_for(now, tick, **site)).map(|site| (*site, tick)));
    }

    /// Advice: has every site follow another method from `tick` on, and send its sums for that tick.
    pub fn set_method(&mut self, now: Now, tick: Tick, method: Method, scope: &Scope) {
        (self.method, self.unproved) = (method, None);
        self.pending.entry(tick).or_default().wait_again(now, tick, &scope.present);
        self.asks.extend(scope.present.iter().map(|site| (*site, tick)));
    }

    /// Takes a site's sums. Its floors are taken too if `in_order`: no earlier report of its has been missed.
    pub fn take(&mut self, site: SiteId, part: Part, in_order: bool) {
        let tick = part.sample.tick;
        if part.sample.sums.len() != self.rule.condition.dims() {
            return;
        }
        if let Some(cut) = self.pending.get_mut(&tick) {
            cut.add(site, part.clone());
        }
        if let (Method::Floors(proof), true) = (&mut self.method, in_order) {
            proof.accept(site, part.sample);
        }
        self.reconsider(Some(tick));
    }

    /// Drops a site's floors, since it is about to state all those that it still keeps.
    pub fn forget(&mut self, site: SiteId) {
        if let Method::Floors(proof) = &mut self.method {
            proof.forget(site);
        }
        self.reconsider(None);
    }

    /// Sites have gone missing or returned.
    pub fn sites_changed(&mut self, scope: &Scope) {
        self.pending.values_mut().for_each(|cut| cut.wait_only_for(&scope.present));
        let condition = Goal::limit_for(&self.rule, self.is_firing());
        self.cut.iter_mut().for_each(|cut| cut.narrow(&condition, scope));
        self.alert.sites_changed();
        self.reconsider(None);
    }

    /// Something that a proof rested on has changed, as of `tick` if that is known.
    fn reconsider(&mut self, tick: Option<Tick>) {
        self.unproved = None;
        if self.before_proof.is_some() && tick <= self.covered_through {
            self.covered_through = self.before_proof.take();
        }
    }

    /// Judges the cuts that have completed and the tick that is due. Returns the status, if it has changed.
    pub fn step(&mut self, now: Now, scope: &Scope) -> Option<Status> {
        let ended = now.tick() - 1;
        if self.covered_through > Some(ended) {
            // The leader's clock was wrong and has been set back. What it took for the past is yet to come.
            (self.cut, self.whole_cut) = (None, None);
            self.distrust(now, scope);
        }
        let doubt = scope.doubt(self.index, &self.rule, ended);
        let doubt = doubt.as_ref();
        self.expect(now, scope);
        self.complete_cuts(ended, scope, doubt);
        if let (Some(cut), Some(doubt)) = (&mut self.cut, doubt) {
            cut.flaw = Some(doubt.clone());
        }
        self.prove(self.cadence.judged_at(ended), scope);
        if doubt.is_none() && scope.is_flapping() {
            self.return_to_whole_cut(self.cadence.judged_at(ended), scope);
        }
        if let Some(tick) = self.needed_cut(now, scope, doubt) {
            self.ask(now, tick, &scope.present);
        }
        assert!(self.covered_through <= Some(ended), "a tick that has not ended is covered");
        self.publish(scope, doubt)
    }

    /// Gets ready for the sums that sites send unasked at the coming judged tick, and at the one before.
    fn expect(&mut self, now: Now, scope: &Scope) {
        let coming = self.cadence.coming(now);
        if self.covered_through < Some(coming) && !self.pending.contains_key(&coming) {
            let cut = self.pending.entry(coming).or_default();
            if matches!(self.method, Method::Push) {
                cut.wait_again(now, coming, &scope.present);
            }
        }
        self.pending.retain(|tick, cut| cut.is_waiting() || *tick + self.cadence.interval >= coming);
    }

    fn complete_cuts(&mut self, ended: Tick, scope: &Scope, doubt: Option<&Reason>) {
        let is_complete = |_: &Tick, cut: &mut PendingCut| cut.is_complete(&scope.present);
        // A cut that starts or stops the firing is published before the next is judged, since it moves the limit
        // in force. See `a_cut_that_moves_the_limit_is_published_before_the_next_is_judged`.
        let firing = |alert: &Alert| (alert.is_firing(true), alert.is_firing(false));
        let fired = firing(&self.alert);
        while firing(&self.alert) == fired {
            let Some((tick, pending)) = self.pending.extract_if(..=ended, is_complete).next() else { break };
            if self.cut.as_ref().is_some_and(|cut| cut.tick > tick) {
                continue;
            }
            let mut cut = pending.complete(tick, &self.rule, scope);
            cut.flaw = doubt.cloned().or(cut.flaw);
            let whole = cut.flaw.is_none();
            if !cut.void {
                let finding = Goal::limit_for(&self.rule, self.alert.is_firing(whole)).judge(&cut.total);
                let across = matches!(finding, Finding::Across(_));
                self.alert.observe(Observation { tick, across, whole, is_cut: true });
            } else if tick >= self.cadence.judged_at(ended) && !scope.is_filling(self.index) {
                // A site that has just restarted lacks this tick. Were it missing, the wait would go on, so it does
                // here too. See `a_wait_survives_a_site_that_lacks_a_judged_tick_and_answers_just_in_time`.
                self.alert.carry_waits(tick);
            }
            self.whole_cut = whole.then(|| cut.clone()).or(self.whole_cut.take());
            self.cut = Some(cut);
            (self.covered_through, self.before_proof, self.unproved) = (Some(tick), None, None);
        }
    }

    /// Covers the judged tick `due` if the floors show that the value is still on the last cut's side.
    fn prove(&mut self, due: Tick, scope: &Scope) {
        let Some(covered) = self.covered_through.filter(|covered| *covered < due) else { return };
        let is_outdated = self.is_whole() && self.cut.as_ref().is_some_and(|cut| cut.void);
        if self.unproved == Some(due)
            || covered.max(self.reached) + self.cadence.interval < due
            || is_outdated
        {
            return;
        }
        let Some(goal) = self.goal().filter(|goal| self.proves(*goal, due, scope)) else {
            self.unproved = Some(due);
            return;
        };
        (self.covered_through, self.before_proof, self.reached) = (Some(due), Some(covered), due);
        let (across, whole) = (goal.side == Side::Across, self.is_whole());
        if self.cut.as_ref().is_some_and(|cut| !cut.void) {
            self.alert.observe(Observation { tick: due, across, whole, is_cut: false });
        }
    }

    fn proves(&self, goal: Goal, tick: Tick, scope: &Scope) -> bool {
        let Method::Floors(proof) = &self.method else { return false };
        proof
            .bound(&self.rule, goal, tick, &scope.present, self.pending.get(&tick))
            .is_some_and(|it| it > 0.0)
    }

    /// A site that keeps dropping out would cost a cut at each return. If the floors of all the sites prove that
    /// the value is on the safe side, as it was at the last whole cut, then SAFE rests on that cut again.
    fn return_to_whole_cut(&mut self, due: Tick, scope: &Scope) {
        let calm =
            self.alert.track(true) == Default::default() && self.alert.track(false) == Default::default();
        let was_safe = |cut: &CompletedCut| {
            cut.covers(scope) && matches!(self.rule.condition.judge(&cut.total), Finding::Safe(_))
        };
        if !self.is_whole()
            && calm
            && self.covered_through >= Some(due)
            && self.whole_cut.as_ref().is_some_and(was_safe)
            && self.proves(Goal::new(&self.rule, false, Side::Safe), due, scope)
        {
            self.cut.clone_from(&self.whole_cut);
        }
    }

    /// The tick of a cut that the status is waiting for, whatever the advice.
    fn needed_cut(&self, now: Now, scope: &Scope, doubt: Option<&Reason>) -> Option<Tick> {
        let ended = now.tick() - 1;
        let is_asked = |from: Tick, to: Tick| {
            self.pending.range(from..=to).any(|(_, cut)| cut.is_waiting() && cut.expects_all(&scope.present))
        };
        let Some(cut) = &self.cut else { return (!is_asked(Tick(0), ended)).then_some(ended) };
        let is_outdated =
            (cut.flaw.is_some() && doubt.is_none()) || (cut.void && !scope.is_filling(self.index));
        if (is_outdated || self.covered_through.is_none()) && cut.tick < ended && !is_asked(cut.tick, ended) {
            return Some(ended);
        }
        if let Some(end) = self.alert.wait_ends(self.is_whole()).map(|end| self.cadence.cut_for(end))
            && end <= Cadence::horizon(now)
            && !cut.void
            && !is_asked(end, end.max(ended))
        {
            return Some(end.max(ended));
        }
        let due = self.cadence.judged_at(ended);
        let is_overdue = self.covered_through < Some(due) && now.unix_ms >= due.end_ms() + PATIENCE_MS;
        (is_overdue && !is_asked(due, ended)).then_some(due)
    }

    fn publish(&mut self, scope: &Scope, doubt: Option<&Reason>) -> Option<Status> {
        let Some(cut) = self.cut.as_ref().filter(|cut| !cut.void) else {
            // With no cut to go by, a status that is already uncertain waits for the one that is on its way.
            // So does a new leader, which would otherwise drop its predecessor's partial finding for a moment.
            let doubt = doubt.filter(|_| self.cut.is_some() || self.alert.shown().is_some());
            let reason = doubt.or_else(|| self.cut.as_ref()?.flaw.as_ref())?.clone();
            let is_news = !matches!(self.alert.shown(), Some(Gist::Uncertain(..)));
            let reason = self.reason.insert(reason);
            let publish = || self.alert.publish(Some((reason, &scope.missing)), None::<fn() -> _>);
            return is_news.then(publish).flatten();
        };
        // A group with no value is not across. A rule that has no groups cannot say that much.
        let undefined = cut.value.err().filter(|_| self.rule.by.is_empty());
        self.reason = cut.flaw.clone().or(undefined.map(Reason::Undefined));
        assert!(self.reason.is_some() || (doubt.is_none() && scope.missing.is_empty()), "a site is in doubt");
        let evidence =
            || cut.decision(&self.rule.condition, scope, self.baseline.as_ref().map(|(cut, _)| cut));
        let doubt = self.reason.as_ref().map(|reason| (reason, &scope.missing[..]));
        let status = self.alert.publish(doubt, undefined.is_none().then_some(evidence))?;
        let fires = self.alert.is_firing(self.is_whole());
        if status.decision().is_some() && self.baseline.as_ref().is_none_or(|(_, fired)| *fired != fires) {
            self.baseline = Some((cut.clone(), fires));
        }
        Some(status)
    }

    /// The instant of the fleet's time until which the status may be served.
    pub fn valid_until_unix_ms(&self) -> Option<u64> {
        self.alert.shown()?;
        Some(self.covered_through?.end_ms() + self.cadence.deadline_ms)
    }

    /// What the floors must prove: the side that the last cut found, of the limit that is now in force.
    pub fn goal(&self) -> Option<Goal> {
        let (cut, firing) = (self.cut.as_ref()?, self.alert.is_firing(self.is_whole()));
        let side = Goal::limit_for(&self.rule, firing).judge(&cut.total).side()?;
        Some(Goal::new(&self.rule, firing, side))
    }

    fn is_whole(&self) -> bool {
        self.cut.as_ref().is_some_and(|cut| cut.flaw.is_none())
    }
}

/// What the leader and the policy may look at.
impl Monitor {
    pub fn rule(&self) -> &Arc<Rule> {
        &self.rule
    }

    pub fn cadence(&self) -> Cadence {
        self.cadence
    }

    pub fn method(&self) -> &Method {
        &self.method
    }

    pub fn cut(&self) -> Option<&CompletedCut> {
        self.cut.as_ref()
    }

    pub fn pending(&self) -> &BTreeMap<Tick, PendingCut> {
        &self.pending
    }

    /// Whether an exact value has just been had, or will soon be without asking.
    pub fn is_being_cut(&self, now: Now) -> bool {
        (matches!(self.method, Method::Push) && !self.cadence.is_slow)
            || self.pending.values().any(PendingCut::is_waiting)
            || self.cut.as_ref().is_some_and(|cut| cut.tick >= now.tick() - 1)
    }

    pub fn covered_through(&self) -> Option<Tick> {
        self.covered_through
    }

    pub fn reason(&self) -> Option<&Reason> {
        self.reason.as_ref()
    }

    pub fn shown(&self) -> Option<Gist> {
        self.alert.shown()
    }

    /// Whether the alert fires, or its partial finding does while there is no whole cut.
    pub fn is_firing(&self) -> bool {
        self.alert.is_firing(self.is_whole())
    }

    /// The sums that sites must now be asked for.
    pub fn take_asks(&mut self) -> Vec<(SiteId, Tick)> {
        std::mem::take(&mut self.asks)
    }

    /// The alert's state for the store, if it has changed.
    pub fn take_state(&mut self) -> Option<Option<AlertState>> {
        self.alert.take_state()
    }
}
