//! The prover of a rule that has no keys. It proves a judged tick from the sites' floors, or cuts it.

mod cut;
mod heard;
mod proof;

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule};
use safezone_zones::Side;

pub(crate) use self::cut::{CompletedCut, Part};
use self::heard::Heard;
pub(crate) use self::proof::Proof;
use super::cut::PendingCut;
use crate::message::ledger::Sums;
use crate::message::{Goal, RuleIndex};
use crate::monitor::parts::LastWord;
use crate::monitor::parts::rows::KeyId;
use crate::monitor::scope::Scope;
use crate::monitor::statuses::prover::{Finding, Need, Parts, Prover, Round, Slot, Source, Wanted};
use crate::monitor::statuses::{Keys, Monitor, Regrouping, Validity};
use crate::timing::PROMISE_MS;
use crate::timing::cadence::Cadence;
use crate::{Cut, Decision, Now, SiteId, TICK_MS, Tick};

/// The rule's one key.
const KEY: Slot = 0;
const KEY_ID: KeyId = 0;

pub(crate) type PlainMonitor = Monitor<PlainProver>;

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

#[derive(Clone, Debug)]
pub(crate) struct PlainProver {
    rule: Arc<Rule>,
    index: RuleIndex,
    cadence: Cadence,
    method: Method,
    pending: BTreeMap<Tick, PendingCut<Part>>,
    /// The latest completed cut, less the sites that have been lost since.
    cut: Option<CompletedCut>,
    /// Whether every site has answered since it last started. Until then, reports of broken floors may be unread.
    has_answers: bool,
    /// The last of the ticks that it has looked back over. Cuts of the others only serve the alert's wait.
    looked_back: Tick,
    /// The first judged tick since the latest cut that the floors did not prove, or that a late report has put in doubt.
    unproved: Option<Tick>,
    /// The latest cut that was whole.
    whole_cut: Option<CompletedCut>,
    /// The cut at which the alert last started or stopped firing, and which it did. Movers are measured from it.
    baseline: Option<(CompletedCut, bool)>,
    /// While it fires they are still measured from this, as they were when it began to.
    before_firing: Option<CompletedCut>,
    /// The last judged tick that the floors were tried on, and whether they proved it. `None` has them tried again.
    tried: Option<(Tick, bool)>,
    /// A judged tick that must be settled before any later cut is judged, since a dip there would end the alert's wait.
    owed: Option<Tick>,
    has_lost_sites: bool,
    heard: Heard,
    /// The sums that sites must be asked for.
    asks: Vec<(SiteId, Tick)>,
}

impl PlainProver {
    pub fn new(rule: Arc<Rule>, index: RuleIndex, cadence: Cadence, lease_ms: u64) -> Self {
        let (pending, cut, whole_cut, baseline, tried, asks) = Default::default();
        let (method, has_answers, has_lost_sites) = (Method::Unset, false, false);
        Self {
            heard: Heard::new(&rule, lease_ms / TICK_MS),
            rule,
            index,
            cadence,
            method,
            pending,
            cut,
            has_answers,
            looked_back: Tick(0),
            unproved: None,
            whole_cut,
            baseline,
            before_firing: None,
            tried,
            owed: None,
            has_lost_sites,
            asks,
        }
    }

    fn ask_sites(&mut self, now: Now, tick: Tick, sites: &[SiteId]) {
        let cut = self.pending.entry(tick).or_default();
        self.asks
            .extend(sites.iter().filter(|site| cut.wait_for(now, tick, **site)).map(|site| (*site, tick)));
    }

    /// Asks for a cut at `tick`, and at the judged ticks from `first` on.
    fn look_back(&mut self, now: Now, first: Tick, tick: Tick, scope: &Scope) {
        for tick in self.cadence.missed(first, tick).chain([tick]) {
            self.ask_sites(now, tick, &scope.present);
        }
        (self.looked_back, self.unproved) = (tick, None);
    }

    /// Something that the floors rest on has changed, as of `tick` if that is known. A proof of an earlier tick stands.
    fn reconsider(&mut self, tick: Option<Tick>) {
        self.tried.take_if(|(tried, is_proved)| !*is_proved || tick <= Some(*tried));
    }

    /// Gets ready for the sums that sites send unasked at the coming judged tick, and at the one before.
    fn expect(&mut self, now: Now, scope: &Scope) {
        let coming = self.cadence.coming(now);
        let is_cut = self.has_answers && self.cut.as_ref().is_some_and(|cut| cut.tick >= coming);
        if !is_cut && coming >= self.looked_back && !self.pending.contains_key(&coming) {
            let cut = self.pending.entry(coming).or_default();
            if matches!(self.method, Method::Push) {
                cut.wait_again(now, coming, &scope.present);
            }
        }
        // A cut that took long is as good as any. See `a_cut_that_completes_over_a_beat_late_is_judged`.
        self.pending.retain(|tick, cut| {
            *tick + self.cadence.interval >= coming || cut.is_waiting() || cut.is_complete(*tick, scope)
        });
    }

    /// Makes a cut the latest, and gives its finding.
    fn adopt(&mut self, cut: CompletedCut) -> Round {
        let source = cut.inputs.clone().map_or(Source::Void, Source::Cut);
        let round =
            Round::new(cut.tick, source, vec![(KEY, Finding::Exact(cut.total.clone(), Default::default()))]);
        let round = Round { flaw: cut.flaw.clone(), holes: cut.holes(), ..round };
        self.unproved.take_if(|tick| *tick <= cut.tick);
        (self.cut, self.tried) = (Some(cut), None);
        round
    }

    fn narrow(&mut self, scope: &Scope, keys: &Keys) -> Option<Round> {
        let cut = self.cut.as_ref().filter(|_| std::mem::take(&mut self.has_lost_sites))?;
        let narrowed = cut.narrowed(&Goal::limit_for(&self.rule, keys.must_recover(KEY)), scope)?;
        Some(Round { is_fresh: false, ..self.adopt(narrowed) })
    }

    fn complete(&mut self, ended: Tick, scope: &Scope, keys: &Keys) -> Option<Round> {
        let latest = self.cut.as_ref().map(|cut| cut.tick);
        // Past ticks are judged together, and with a cut that a status can name.
        self.pending.range(..self.looked_back).all(|(_, cut)| !cut.is_waiting()).then_some(())?;
        self.pending
            .range(self.looked_back..)
            .find(|(tick, cut)| **tick <= ended && cut.is_complete(**tick, scope))?;
        let mut complete =
            self.pending.extract_if(..=self.owed.unwrap_or(ended), |tick, cut| cut.is_complete(*tick, scope));
        // The policy may ask for the last judged tick, though the alert has changed since, just before this prover started.
        // See `labels_in_a_row_do_not_resolve_a_rule_that_has_just_fired`.
        let earliest = if keys.must_wait(KEY) { latest } else { latest.max(Some(self.looked_back)) };
        let (tick, pending) = complete.find(|(tick, _)| Some(*tick) >= earliest)?;
        let latecomers = pending.latecomers(tick, scope);
        let scope = &*scope.without(&latecomers);
        let cut = CompletedCut::new(tick, pending.into_parts(&scope.present), &self.rule.condition, scope);
        if tick < self.looked_back && keys.must_wait(KEY) {
            let holes = cut.holes();
            let round =
                Round::new(tick, Source::Past, vec![(KEY, Finding::Exact(cut.total, Default::default()))]);
            return Some(Round { flaw: cut.flaw, holes, latecomers, ..round });
        }
        self.has_answers = true;
        self.heard.note_cut(&self.rule, &cut);
        Some(Round { is_of_all_keys: true, latecomers, ..self.adopt(cut) })
    }

    /// Says whether the floors show that the value is still on the last cut's side at the judged tick `due`.
    fn prove(&mut self, due: Tick, scope: &Scope, keys: &Keys) -> Option<Round> {
        let is_news = self.cut.as_ref()?.tick < due && self.tried.is_none_or(|(tried, _)| tried < due);
        if !is_news || !self.has_answers {
            return None;
        }
        let goal = self.goal(keys).filter(|goal| self.proves(*goal, due, scope));
        self.tried = Some((due, goal.is_some()));
        self.unproved = self.unproved.filter(|tick| *tick < due).or(goal.is_none().then_some(due));
        let finding =
            goal.map_or(Finding::Open, |goal| Finding::Proved { across: goal.side == Side::Across });
        Some(Round { is_of_all_keys: true, ..Round::new(due, Source::Floors, vec![(KEY, finding)]) })
    }

    fn proves(&self, goal: Goal, tick: Tick, scope: &Scope) -> bool {
        let Method::Floors(proof) = &self.method else { return false };
        proof
            .bound(&self.rule, goal, tick, &scope.present, self.pending.get(&tick))
            .is_some_and(|it| it > 0.0)
    }

    /// A site that keeps dropping out would cost a cut at each return. If the floors of all the sites prove that
    /// the value is on the safe side, as it was at the last whole cut, then SAFE rests on that cut again.
    fn return_to_whole_cut(&mut self, due: Tick, scope: &Scope, keys: &Keys) -> Option<Round> {
        let cut =
            self.whole_cut.as_ref().filter(|_| scope.is_flapping() && keys.may_rest_on_floors(KEY, due))?;
        // That cut has only a bound on a distinct count, which no status may state.
        let is_safe = !self.rule.is_distinct()
            && scope.doubt(self.index, &self.rule, due).is_none()
            && scope.present.iter().all(|site| cut.parts.contains_key(site))
            && self.rule.condition.judge(&cut.total).side() == Some(Side::Safe)
            && self.proves(Goal::new(&self.rule, false, Side::Safe), due, scope);
        let source = Source::Cut(cut.inputs.clone().filter(|_| is_safe)?);
        let tick = self.cut.replace(cut.clone()).map_or(due, |last| last.tick.max(due));
        self.tried = Some((due, true));
        Some(Round {
            is_of_all_keys: true,
            ..Round::new(tick, source, vec![(KEY, Finding::SafeAgain(cut.total.clone()))])
        })
    }

    fn goal(&self, keys: &Keys) -> Option<Goal> {
        let side =
            Goal::limit_for(&self.rule, keys.must_recover(KEY)).judge(&self.cut.as_ref()?.total).side()?;
        Some(Goal::new(&self.rule, keys.must_recover(KEY), side))
    }
}

impl Prover for PlainProver {
    fn round(&mut self, now: Now, scope: &Scope, keys: &Keys) -> Option<Round> {
        let (ended, tick_of) =
            (now.tick() - 1, |cut: &Option<CompletedCut>| cut.as_ref().map(|cut| cut.tick));
        if keys.is_whole(KEY) && tick_of(&self.cut) != tick_of(&self.whole_cut) {
            self.whole_cut.clone_from(&self.cut);
        }
        if self.has_answers && !scope.is_filling(self.index) && keys.is_calm(KEY) {
            self.heard.note_calm(&self.rule, ended);
        }
        self.heard.forget_old_totals(ended);
        self.expect(now, scope);
        let due = self.cadence.judged_at(ended);
        let is_waiting = self.has_answers && keys.waits_seen(KEY).next().is_some();
        self.owed = Some(due).filter(|due| is_waiting && keys.settled_through(KEY) < *due);
        if let Some(first) = self.unproved.filter(|first| is_waiting && *first < due) {
            // Cuts that are under way do not wait for a later one, or else those that take over a beat would never be judged.
            let is_under_way = self.pending.get(&self.looked_back).is_some_and(PendingCut::is_waiting);
            let judged_with = if is_under_way { self.looked_back } else { due };
            self.look_back(now, first, due, scope);
            self.looked_back = judged_with;
        }
        (self.narrow(scope, keys))
            .or_else(|| self.complete(ended, scope, keys))
            .or_else(|| self.prove(due, scope, keys))
            .or_else(|| self.return_to_whole_cut(due, scope, keys))
    }

    /// It also cuts the ticks that the alert's wait may have missed meanwhile, and those at which one may have begun
    /// that an earlier leader had no time to store.
    fn restart(&mut self, now: Now, scope: &Scope, keys: &Keys) {
        let ended = now.tick() - 1;
        self.pending.clear();
        (self.has_answers, self.tried) = (false, None);
        if self.cut.take_if(|cut| cut.tick > ended).is_some() {
            self.whole_cut = None;
        }
        let unseen = keys.must_wait(KEY).then(|| ended - PROMISE_MS / TICK_MS);
        self.look_back(now, keys.waits_seen(KEY).min().or(unseen).unwrap_or(ended), ended, scope);
    }

    fn renumber(&mut self, index: RuleIndex) {
        self.index = index;
    }

    fn regroup(&mut self, now: Now, change: &Regrouping, scope: &Scope) {
        self.pending.values_mut().for_each(|cut| cut.wait_only_for(&scope.present));
        self.heard.keep_only_present(scope);
        let under_way = self.pending.iter().filter(|(_, cut)| cut.is_waiting()).map(|(tick, _)| *tick);
        for tick in Vec::from_iter(under_way) {
            let added = change.added.iter().filter(|site| scope.present.binary_search(site).is_ok());
            self.ask_sites(now, tick, &Vec::from_iter(added.copied()));
        }
        if let Method::Floors(proof) = &mut self.method {
            change.removed.iter().for_each(|site| proof.forget(*site));
        }
        if !change.only_grows {
            self.ask_sites(now, now.tick() - 1, &scope.present);
        }
    }

    fn tick_for(&self, now: Now, need: Need, scope: &Scope) -> Option<Tick> {
        let ended = now.tick() - 1;
        let last = self.cut.as_ref().filter(|_| self.has_answers).map_or(Tick(0), |cut| cut.tick);
        let (from, tick) = match need {
            Need::Open(due) => (due, due),
            Need::WaitEnds(end) => (end, end.max(ended)),
            Need::Whole(from) => (last, Some(ended).filter(|ended| *ended >= from && *ended > last)?),
        };
        let is_coming =
            |(tick, cut): (&Tick, &PendingCut<Part>)| cut.is_waiting() && cut.expects_all(*tick, scope);
        let until = self.owed.unwrap_or(ended).max(tick);
        (!self.pending.range(from..=until).any(is_coming)).then_some(tick)
    }

    fn ask(&mut self, now: Now, tick: Tick, _: Vec<Wanted>, scope: &Scope) {
        self.ask_sites(now, tick, &scope.present);
    }

    fn awaited(&self) -> Box<dyn Iterator<Item = (SiteId, u64)> + '_> {
        Box::new(self.pending.values().flat_map(PendingCut::awaited))
    }

    fn explain(&mut self, decisions: Vec<(Slot, &mut Decision)>, scope: &Scope) -> bool {
        let has_any = self.cut.is_some() && !decisions.is_empty();
        for (cut, (_, decision)) in self.cut.iter().zip(decisions) {
            let earlier =
                self.baseline.iter().map(|(cut, _)| cut).chain(self.heard.earlier()).max_by_key(|it| it.tick);
            let goes_on = self.baseline.as_ref().is_some_and(|(_, fired)| *fired == decision.across);
            let earlier = if goes_on && decision.across { self.before_firing.as_ref() } else { earlier };
            cut.explain(decision, &self.rule.condition, scope, earlier);
            if !goes_on {
                self.before_firing = earlier.filter(|_| decision.across).cloned();
                self.baseline = Some((cut.clone(), decision.across));
            }
        }
        has_any
    }

    fn newest_parts(&self, _: &[Slot]) -> Vec<(Slot, Parts)> {
        vec![(KEY, self.heard.parts())]
    }

    fn take_last_words(&mut self) -> Vec<(SiteId, LastWord)> {
        self.heard.take_last_words()
    }

    fn take_news_of_words(&mut self) -> bool {
        std::mem::take(&mut self.heard.has_outdated_store)
    }

    fn newest_words(&self, rows: usize) -> Vec<(SiteId, LastWord)> {
        self.heard.words(rows)
    }

    fn part_of(&self, _: &Arc<Cut>, site: SiteId, _: KeyId) -> Option<Sums> {
        Some(Sums::from_slice(&self.cut.as_ref()?.parts.get(&site)?.sample.sums))
    }

    fn id_of(&self, _: Slot) -> KeyId {
        KEY_ID
    }

    fn slot_for(&mut self, _: Option<&GroupKey>) -> Slot {
        KEY
    }

    fn key(&self, _: Slot) -> Option<&GroupKey> {
        None
    }
}

/// What the sites say, and the policy's advice. No argument here can cause a wrong status.
impl PlainMonitor {
    /// Advice: asks sites for their sums at a tick, unless they have sent them or are about to.
    pub fn poll(&mut self, now: Now, tick: Tick, sites: &[SiteId]) {
        self.prover.ask_sites(now, tick, sites);
    }

    /// Advice: has every site follow another method from `tick` on, and send its sums for that tick.
    pub fn set_method(&mut self, now: Now, tick: Tick, method: Method, scope: &Scope) {
        let prover = &mut self.prover;
        prover.method = method;
        prover.tried.take_if(|(_, is_proved)| !*is_proved);
        prover.pending.entry(tick).or_default().wait_again(now, tick, &scope.present);
        prover.asks.extend(scope.present.iter().map(|site| (*site, tick)));
    }

    /// Takes a site's sums. Its floors are taken too if `in_order`: no earlier report of its has been missed.
    ///
    /// A site `hides_loss` until the leader has told it of its lost input.
    pub fn take_part(&mut self, site: SiteId, part: Part, in_order: bool, hides_loss: bool) {
        let (prover, tick) = (&mut self.prover, part.sample.tick);
        if part.sample.sums.len() != prover.rule.condition.dims() {
            return;
        }
        match hides_loss {
            true => prover.heard.remove(site, Some(Tick(0))),
            false => prover.heard.take(site, &part),
        }
        if let Some(cut) = prover.pending.get_mut(&tick) {
            cut.add(site, part.clone());
        }
        if let (Method::Floors(proof), true) = (&mut prover.method, in_order) {
            let is_late =
                prover.tried.is_some_and(|(tried, _)| tick < tried) && part.sample.promise.is_some();
            if is_late && prover.cut.as_ref().is_some_and(|cut| cut.tick < tick) {
                prover.unproved = Some(prover.unproved.map_or(tick, |first| first.min(tick)));
            }
            proof.accept(site, part.sample);
        }
        prover.reconsider(Some(tick));
    }

    /// Drops a site's floors, since it is about to state all those that it still keeps.
    pub fn forget(&mut self, site: SiteId) {
        if let Method::Floors(proof) = &mut self.prover.method {
            proof.forget(site);
        }
        self.prover.reconsider(None);
    }

    /// Sites have gone missing or returned.
    pub fn sites_changed(&mut self, now: Now, scope: &Scope) {
        self.prover.pending.values_mut().for_each(|cut| cut.wait_only_for(&scope.present));
        let asked_ahead = self.prover.pending.range(now.tick()..).filter(|(_, cut)| cut.is_waiting());
        for tick in Vec::from_iter(asked_ahead.map(|(tick, _)| *tick)) {
            self.prover.ask_sites(now, tick, &scope.returned_at(now.tick()));
        }
        self.prover.heard.keep_only_present(scope);
        self.prover.has_lost_sites = true;
        self.prover.reconsider(None);
    }

    /// Goes on from what the same alert's last monitor has heard, if their sums are the same.
    pub fn keep_baseline(&mut self, old: &Self) {
        if self.rule().can_use_sums_of(old.rule()) {
            self.prover.baseline.clone_from(&old.prover.baseline);
            self.prover.before_firing.clone_from(&old.prover.before_firing);
            self.prover.heard.succeed(&old.prover.heard);
        }
    }

    /// The sums that sites must now be asked for.
    pub fn take_asks(&mut self) -> Vec<(SiteId, Tick)> {
        std::mem::take(&mut self.prover.asks)
    }
}

/// What the leader and the policy may look at.
impl PlainMonitor {
    pub fn method(&self) -> &Method {
        &self.prover.method
    }

    pub fn cut(&self) -> Option<&CompletedCut> {
        self.prover.cut.as_ref()
    }

    pub fn pending(&self) -> &BTreeMap<Tick, PendingCut<Part>> {
        &self.prover.pending
    }

    /// What the floors must prove: the side that the last cut found, of the limit that is now in force.
    pub fn goal(&self) -> Option<Goal> {
        self.prover.goal(&self.keys)
    }

    /// Whether the alert has an incident or may have one, so that the limit in force is `recover_at`.
    pub fn must_recover(&self) -> bool {
        self.keys.must_recover(KEY)
    }

    /// Whether it has been proved or cut at `tick`, or since.
    pub fn is_settled_at(&self, tick: Tick) -> bool {
        self.has_begun() && self.keys.settled_through(KEY) >= tick
    }

    /// Its validity, if that rests on a cut, or on floors at a tick that all its sites have been `heard_through`.
    pub fn final_validity(&self, heard_through: Option<Tick>) -> Option<Validity> {
        self.validity_if_final(|tick| heard_through >= Some(tick) && self.prover.tried == Some((tick, true)))
    }

    /// Whether an exact value has just been had, or will soon be without asking.
    pub fn is_being_cut(&self, now: Now) -> bool {
        (matches!(self.method(), Method::Push) && !self.cadence().is_slow)
            || self.pending().values().any(PendingCut::is_waiting)
            || self.cut().is_some_and(|cut| cut.tick >= now.tick() - 1)
    }
}
