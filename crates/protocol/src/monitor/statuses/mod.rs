//! The kernel, which alone decides a status and how long it holds. docs/internals/safety.md gives the argument.
//!
//! A [`Monitor`] watches one rule over one set of sites. Its [`Prover`] says what it knows of each key, and a rule
//! with no keys counts as having one. The invariants:
//!
//! 1. A key is SAFE or FIRING only as far as it has been proved or cut. Until then it is open, or else not watched.
//! 2. An alert takes its cuts in order. It starts or stops firing only on a cut that has the sums of all the sites at
//!    hand, and that cut is published before the next is judged.
//! 3. SAFE and FIRING rest on a cut of every site, with nothing in doubt.
//! 4. Statuses are served only until the rule's deadline after the last round, the end of any wait, and the first
//!    tick at which an open key could have changed.
//! 5. The kernel asks for every cut that this takes, in as many pieces as it needs.
//!
//! Whoever gives advice, with whatever arguments, can therefore waste messages or time, but cannot cause a wrong status.

mod alert;
mod calm;
mod edits;
mod holding_hole;
mod key_rules;
mod keys;
mod last_sums;
pub(super) mod left_out;
mod names;
mod needs;
mod one_key;
mod past;
pub(super) mod prover;
mod publishing;
mod recount;
mod review;
mod rounds;
mod seeds;
mod slices;
mod summary;
mod turnover;
mod unwatched;
mod validity;
mod view;
pub(super) mod watch;
mod watches;

use std::sync::Arc;

use safezone_rules::table::Limits;

pub(crate) use self::calm::Calm;
pub(crate) use self::edits::Regrouping;
pub(crate) use self::keys::Keys;
pub(crate) use self::last_sums::LastSums;
pub(crate) use self::names::Names;
use self::past::Past;
use self::prover::{Need, Source};
pub(crate) use self::prover::{Prover, Slot};
use self::publishing::Setting;
pub(crate) use self::recount::Recounter;
use self::review::Reviews;
use self::slices::{Interrupted, StepWork};
use self::watch::Basis;
use crate::message::RuleIndex;
use crate::monitor::pages::Absences;
use crate::monitor::scope::Scope;
use crate::status::Verdict;
use crate::store::{AlertState, Alerts};
use crate::timing::MAX_ROUND_TRIP_MS;
use crate::timing::cadence::Cadence;
use crate::{AlertId, Caveat, Cut, Now, Reason, SiteId, Status, Tick};

/// To judge a key's sums, or to make its change, takes about so many times as long as to look at it.
const KEY_COST: usize = 8;

/// What a monitor is of.
#[derive(Clone, Debug)]
pub(crate) struct Subject {
    pub names: Names,
    pub limits: Limits,
    pub index: RuleIndex,
    pub lease_ms: u64,
    pub cadence: Cadence,
    /// No wait starts before this tick. Until then nobody watched the rule, or it had other sites.
    pub watched_since: Tick,
    /// See [`crate::Lineage::waits_through`].
    pub waits_through: Option<Tick>,
}

/// What all the keys of one monitor come to.
#[derive(Clone, Debug, Default)]
pub(crate) struct Summary {
    /// Why their statuses are uncertain. There is none while one of them fires and its own finding is whole.
    pub reason: Option<Reason>,
    /// Whether one of them fires, or its partial finding does.
    pub firing: bool,
    /// The latest cut, if there is one to go by.
    pub cut: Option<Arc<Cut>>,
    /// The cut to name for its firing, if that one may have no key across.
    pub fires_on: Option<Arc<Cut>>,
    /// Whether the findings are whole, so that the keys which are watched are SAFE or FIRING.
    pub is_whole: bool,
    /// Whether one of them is UNCERTAIN because it has no value. That casts no doubt on any other.
    pub lacks_a_value: bool,
    /// Whether some are not watched, or are across only for what is absent, so that it cannot be said that none is across.
    pub lacks_keys: bool,
    /// Whether one of them may have fired or recovered unrecorded.
    pub has_unknown_alerts: bool,
}

/// What has changed in a step.
#[derive(Clone, Debug, Default)]
pub(crate) struct Changes {
    pub statuses: Vec<(AlertId, Verdict)>,
    pub states: Vec<(AlertId, Option<AlertState>)>,
    /// How much the monitors have done, in looks at a key.
    pub cost: usize,
    /// Whether one has begun a round that there was no room for. No other may then.
    pub is_overdrawn: bool,
    /// Whether an edit of the rules or the fleet is about to be followed. No round begins that could take several steps.
    pub is_edit_near: bool,
}

/// The last round of all keys.
#[derive(Clone, Debug)]
struct Cover {
    tick: Tick,
    /// Its inputs, if every site spoke of it.
    cut: Option<Arc<Cut>>,
    /// When it came, on the steady clock.
    came_ms: u64,
    /// Why it was not whole, or has been in doubt since.
    flaw: Option<Reason>,
    /// A site that had no room for some keys in it.
    crowded_site: Option<SiteId>,
    /// See [`prover::Round::leans_on_lost_sites`].
    leans_on_lost_sites: bool,
    /// The tick of the first round since the monitor last started, until every key has been settled at it or since.
    first: Option<Tick>,
}

/// How far the statuses have been checked, and so for how long they may be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Validity {
    /// An instant of the fleet's time.
    pub until_unix_ms: u64,
    /// The last round of all keys that they rest on, which may be from before a change of rules or fleet.
    pub checked_through: Tick,
}

/// One rule over one set of sites.
#[derive(Clone, Debug)]
pub(crate) struct Monitor<P: ?Sized> {
    subject: Subject,
    pub(in crate::monitor) keys: Keys,
    /// When it last started, on the steady clock.
    started_ms: u64,
    cover: Option<Cover>,
    /// The latest cut.
    latest: Option<Basis>,
    /// Why no finding can be whole now.
    doubt: Option<Reason>,
    /// Why nothing can be SAFE now, though a finding can be whole and can fire.
    blindness: Option<Reason>,
    /// A site that was ahead of the store when the rule's rows were edited, and the first tick under the new ones. Until every
    /// key has been judged there, the findings are by rows that the sites had long left behind.
    mended_rows: Option<(SiteId, Tick)>,
    absences: Absences,
    /// Once an alert has changed, the sums that the store has may be on the other side. Sites go on to push a key's sums until
    /// the round at this tick, so they are stored again until then.
    unsettled_through: Tick,
    past: Past,
    reviews: Reviews,
    turnover: turnover::Turnover,
    /// As it was when statuses were last published.
    setting: Setting,
    summary: Option<Summary>,
    validity: Option<Validity>,
    /// See [`Prover::still_across_at`].
    still_across_at: Option<Tick>,
    /// In order.
    lost_ticks: Vec<validity::LostTicks>,
    /// Since when, on the steady clock, the statuses have been waiting for a better cut. See [`Self::can_wait`].
    held_since_ms: Option<u64>,
    /// A site that is named for keys which are not watched. It lasts until all keys are settled, and through an edit,
    /// since a key that has only just found room may have been across all along.
    unwatched: Option<SiteId>,
    /// The cuts that the statuses are waiting for, the most urgent first.
    needs: Vec<Need>,
    /// Whether it has asked for one of those just before its wait for returning sites is over, to be judged as that ends.
    has_asked_ahead: bool,
    /// How many sites were present when its needs were last found.
    present: usize,
    /// Whether an interrupted step has left what it judged to be published with the next round.
    owes_publishing: bool,
    interrupted: Option<Box<Interrupted>>,
    looks: usize,
    /// It has one if its rule is a distinct one.
    recounter: Option<Box<dyn Recounter>>,
    pub(in crate::monitor) prover: P,
}

impl<P: Prover> Monitor<P> {
    /// A monitor that goes on from the alerts' states in the store. It has no status until it has had a cut.
    pub fn new(
        now: Now,
        subject: Subject,
        prover: P,
        recounter: Option<Box<dyn Recounter>>,
        scope: &Scope,
        saved: &Alerts,
    ) -> Self {
        let keys = Keys::new(subject.limits.clone(), subject.lease_ms, subject.cadence);
        let (cover, latest, doubt, blindness, summary, validity, held_since_ms, unwatched, needs) =
            Default::default();
        let mut monitor = Self {
            absences: Absences::new(subject.lease_ms / crate::TICK_MS),
            recounter,
            subject,
            keys,
            started_ms: now.steady_ms,
            cover,
            latest,
            doubt,
            blindness,
            mended_rows: None,
            unsettled_through: Tick(0),
            past: Past::Empty,
            reviews: Reviews::default(),
            turnover: turnover::Turnover::default(),
            setting: Setting::default(),
            summary,
            validity,
            still_across_at: None,
            lost_ticks: Vec::new(),
            held_since_ms,
            unwatched,
            needs,
            has_asked_ahead: false,
            present: 0,
            owes_publishing: false,
            interrupted: None,
            looks: 0,
            prover,
        };
        monitor.start(now, saved, scope);
        monitor
    }
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// Serves nothing more until every site has answered. The leader has just started, or has slept while reports
    /// piled up unread, or its clock was wrong and has been set back.
    pub fn restart(&mut self, now: Now, scope: &Scope) {
        if let Some(rest) = &mut self.interrupted {
            (rest.must_restart, self.validity) = (true, None);
            return;
        }
        let ended = now.tick() - 1;
        self.drop_held_round();
        (self.started_ms, self.cover, self.validity) = (now.steady_ms, None, None);
        self.needs = self.find_needs(scope);
        self.latest.take_if(|latest| latest.tick > ended);
        self.keys.change_all(|_, watch| {
            watch.judged = watch.judged.min(ended);
            watch.alert.resume_at(ended, self.subject.cadence.is_slow);
        });
        self.prover.restart(now, scope, &self.keys);
    }

    /// Goes on from the monitor of the same groups from before a change of rules or fleet. If its rule is the same,
    /// and they `may_stand`, its statuses do for as long as they would have.
    pub fn succeed(
        &mut self,
        now: Now,
        old: &Monitor<dyn Prover + '_>,
        has_same_sites: bool,
        may_stand: bool,
    ) {
        self.finish_seeding();
        let is_same = old.rule().fingerprint == self.rule().fingerprint;
        self.keys.rules.succeed(&old.keys.rules);
        for (slot, old_watch) in old.keys.watches() {
            let (key, old_limit) = (old.prover.key(slot), old.keys.rules.of(slot).own_limit());
            let slot = self.prover.slot_for(key);
            self.keys.rules.note(slot, key);
            let is_same = is_same && self.keys.rules.of(slot).own_limit() == old_limit;
            let mut watch = self.keys.watch(slot, None);
            watch.succeed(old_watch, is_same);
            if !is_same && old.rule().is_keyed() {
                watch.end_nothing_before(now.tick() - 1);
            }
        }
        let opens_alike = old.rule().wait_fingerprints[0] == self.rule().wait_fingerprints[0];
        let rule = self.subject.names.rule();
        self.absences.succeed(&old.absences, rule, rule.can_use_sums_of(old.rule()), opens_alike);
        self.past.clone_from(&old.past);
        // Under a shorter lease, the usual time between two rounds must not count as a gap.
        if let Past::Judged(tick) = &mut self.past {
            let longer = old.subject.cadence.interval.saturating_sub(self.subject.cadence.interval);
            *tick = (*tick + longer).min(now.tick() - 1).max(*tick);
        }
        if has_same_sites && opens_alike {
            self.subject.watched_since = old.subject.watched_since;
        }
        if is_same && may_stand {
            (self.summary, self.validity) = (old.summary.clone(), old.validity);
            self.unwatched = old.unwatched;
        }
    }

    /// The states that it goes on from may be of a backup.
    pub fn doubt_waits(&mut self) {
        self.seeds_mut().into_iter().for_each(|(_, seeds)| seeds.are_waits_doubted = true);
        let is_slow = self.subject.cadence.is_slow;
        self.keys.change_all(|_, watch| watch.alert.doubt_waits(is_slow));
    }

    /// Makes a rule that has just been applied or edited UNCERTAIN until its first cut. That claims nothing, so it needs no cover.
    pub fn introduce(&mut self, now: Now, reason: Reason, changes: &mut Changes) {
        self.finish_seeding();
        self.keys.change_all(|slot, watch| {
            if !watch.owes_status {
                return;
            }
            watch.flaw = Some(reason.clone());
            let id = self.subject.names.id_of(self.prover.key(slot));
            let status = Status::of(Some(reason.clone()), &[], None);
            changes.statuses.extend(id.zip(status.map(|status| watch.announce(status))));
        });
        self.summary = Some(Summary { reason: Some(reason), ..Summary::default() });
        let until_unix_ms = now.unix_ms + self.subject.cadence.deadline_ms;
        self.validity = Some(Validity { until_unix_ms, checked_through: now.tick() - 1 });
    }

    /// Takes in all that the prover has learnt, and asks for the cuts that are needed. True if it has judged anything.
    pub fn step(&mut self, now: Now, scope: &Scope, changes: &mut Changes) -> bool {
        if self.is_interrupted() {
            return self.resume(now, scope, changes);
        }
        let ended = now.tick() - 1;
        if self.cover.as_ref().map(|it| it.tick).max(self.latest.as_ref().map(|it| it.tick)) > Some(ended) {
            self.restart(now, scope);
        }
        let mut is_unpublished = self.note_doubts(ended, scope) | std::mem::take(&mut self.owes_publishing);
        is_unpublished |= self.held_since_ms.is_some() && !self.can_wait(now);
        let mut has_rounds = false;
        let soon = Now { steady_ms: now.steady_ms + MAX_ROUND_TRIP_MS, ..now };
        self.has_asked_ahead &= self.awaits_returns(now, scope) && !self.awaits_returns(soon, scope);
        while !self.has_asked_ahead
            && let Some(round) = self.next_round(now, scope, changes)
        {
            assert!(round.tick <= ended, "a tick that has not ended is judged");
            // A round for which a site had no sums decides nothing, and the next may be at hand and whole.
            // See `firing_keys_are_not_doubted_for_a_round_without_sums_if_a_whole_one_is_at_hand`.
            let is_unfilled = matches!(round.flaw, Some(Reason::Incomplete(_, Caveat::Filling)));
            let goes_with_next = is_unfilled || matches!(round.source, Source::Past);
            let scope = &*scope.without(&round.latecomers);
            self.note_doubts(ended, scope);
            let work = self.take(now, round, scope).and_publishing(!goes_with_next);
            if !self.work(now, work, scope, changes) {
                self.owes_publishing = goes_with_next;
                return true;
            }
            (has_rounds, is_unpublished) = (true, goes_with_next);
        }
        self.take_last_words(now, scope);
        let still_across_at = self.prover.still_across_at();
        is_unpublished |= std::mem::replace(&mut self.still_across_at, still_across_at) != still_across_at;
        if is_unpublished && !self.work(now, StepWork::default().and_publishing(true), scope, changes) {
            return true;
        }
        // A site's return changes no doubt while another is missing.
        let has_more_sites = std::mem::replace(&mut self.present, scope.present.len()) < scope.present.len();
        if is_unpublished || has_rounds || has_more_sites {
            self.needs = self.find_needs(scope);
        }
        if !self.has_asked_ahead && !self.awaits_returns(soon, scope) {
            self.has_asked_ahead = self.ask_for_needs(now, scope) && self.awaits_returns(now, scope);
        }
        is_unpublished || has_rounds
    }
}

/// Whether a flaw is that some site gave no sums for the tick.
fn lacks_sums(flaw: &Option<Reason>) -> bool {
    matches!(flaw, Some(Reason::MissingSites | Reason::Incomplete(_, Caveat::Filling)))
}
