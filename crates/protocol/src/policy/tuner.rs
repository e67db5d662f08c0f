//! The policy for one monitor: when to poll, to resync, to push, and to take a cut between beats.

use std::collections::VecDeque;

use safezone_zones::Side;

use super::estimate::{Doubt, Estimate, motion_of, newest_of};
use super::shares::{Weight, share_out, sites_part};
use super::{Expense, Funds, tune};
use crate::advice::{Advice, Why};
use crate::cadence::Cadence;
use crate::message::{Aim, Goal};
use crate::monitor::{CompletedCut, Method, Monitor, Proof, Scope, difference};
use crate::timing::{MAX_ROUND_TRIP_MS, Schedule};
use crate::{Now, SiteId, Tick};

/// Reports of a tick have come this long after its end, if all is well.
const REPORTS_MS: u64 = MAX_ROUND_TRIP_MS / 2 + 20;

/// A slow rule with no more sums than this is always pushed. They cost less than the heartbeat's own packet.
const FEW_SUMS: usize = 64;

/// A rule that is pushed has long been calm once floors would have saved this many messages for each site.
const LONG_CALM: f64 = 8.0;

/// How far the policy has got with one judged tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Unplanned,
    /// It has ordered what the forecast calls for, just before the tick ends.
    Planned,
    /// The reports did not prove the tick, and it has polled more sites.
    PolledAgain,
    /// It has ordered a cut.
    Cut,
}

/// What one monitor has cost lately, and where its value is heading.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tuner {
    /// Whether the rule is slow, and the rule set so small that pushing it costs next to nothing.
    always_pushes: bool,
    stage: (Tick, Stage),
    estimate: Option<Estimate>,
    /// Set when sums have come, until the estimate is made afresh.
    is_stale: bool,
    /// The last three cuts at judged ticks, the oldest first.
    cuts: VecDeque<CompletedCut>,
    /// Messages for each site that floors have lately cost beyond what pushing would have.
    excess: f64,
    /// Messages for each site that polls and broken floors have cost under this reference.
    waste: f64,
    /// While pushing: how far the sites' margins stray from their lines in a beat, added up.
    noise: Option<f64>,
    /// While pushing: the messages for each site that floors would lately have saved.
    savings: f64,
    /// The last cuts between beats.
    extra_cuts: [Tick; 2],
}

/// What a decision is made from.
struct Facts<'a> {
    now: Now,
    schedule: Schedule,
    monitor: &'a Monitor,
    scope: &'a Scope,
    funds: &'a Funds<'a>,
    is_pushing_anyway: bool,
}

impl Tuner {
    /// For a rule of a set that has `all_sums` sums.
    pub fn new(cadence: Cadence, all_sums: usize) -> Self {
        Self { always_pushes: cadence.is_slow && all_sums <= FEW_SUMS, ..Self::default() }
    }

    /// A site's sums have come. If it had to report unasked, that cost two messages.
    pub fn note_sample(&mut self, was_news: bool, scope: &Scope) {
        self.is_stale = true;
        let cost = if was_news { 2.0 / scope.present.len().max(1) as f64 } else { 0.0 };
        (self.excess, self.waste) = (self.excess + cost, self.waste + cost);
    }

    pub fn note_sites_changed(&mut self) {
        self.is_stale = true;
    }

    /// The value over each site's newest known sums.
    pub fn estimate(&self) -> Option<f64> {
        self.estimate.as_ref()?.seen
    }

    /// The records behind a site's newest known sums.
    pub fn records_of(monitor: &Monitor, site: SiteId) -> i128 {
        newest_of(monitor, site).map_or(0, |sample| monitor.rule().condition.count(&sample.sums).max(0))
    }

    pub(super) fn waste(&self) -> f64 {
        self.waste
    }

    pub(super) fn is_ready_for_floors(&self) -> bool {
        self.savings >= tune!(RELEASE, 1.0)
    }

    pub(super) fn has_long_been_calm(&self) -> bool {
        self.savings >= LONG_CALM
    }

    /// Takes note of the latest cut, and renews the estimate.
    pub(super) fn observe(&mut self, _: Now, monitor: &Monitor, scope: &Scope) {
        let Some(cut) = monitor.cut() else { return };
        let is_judged = monitor.cadence().judged_at(cut.tick) == cut.tick;
        if is_judged && self.cuts.back().is_none_or(|last| last.tick < cut.tick) {
            self.cuts.retain(|earlier| cut.tick.since(earlier.tick) <= 2 * monitor.cadence().interval);
            self.cuts.push_back(cut.clone());
            self.is_stale = true;
            if matches!(monitor.method(), Method::Push) {
                self.estimate = Estimate::new(monitor, scope, self.cuts.iter().rev().nth(1));
                self.weigh_floors(monitor, cut);
            }
        }
        if std::mem::take(&mut self.is_stale) || self.estimate.is_none() {
            let earlier = self.cuts.iter().rev().find(|earlier| earlier.tick + 5 <= cut.tick);
            self.estimate = Estimate::new(monitor, scope, earlier);
        }
    }

    /// Works out what floors would have saved at the beat that has just been pushed.
    fn weigh_floors(&mut self, monitor: &Monitor, cut: &CompletedCut) {
        let (rule, interval) = (monitor.rule(), monitor.cadence().interval);
        let zone = monitor
            .goal()
            .and_then(|goal| Some((goal, Goal::limit_for(rule, goal.recovery).zone(&cut.total)?)));
        let Some((goal, zone)) = zone.filter(|_| !cut.void) else { return self.savings = 0.0 };
        let [first, second, _] = self.cuts.make_contiguous() else { return };
        let at_cut = zone.margin(1.0, &vec![0; cut.total.len()]);
        let stray = |(site, part): (&SiteId, &crate::monitor::Part)| {
            let (first, second) = (&first.parts.get(site)?.sample.sums, &second.parts.get(site)?.sample.sums);
            let bend = difference(&difference(&part.sample.sums, second), &difference(second, first));
            Some((zone.margin(1.0, &bend) - at_cut).abs())
        };
        let noise: f64 = cut.parts.iter().filter_map(stray).sum();
        let noise = *self.noise.insert(self.noise.map_or(noise, |before| 0.7 * before + 0.3 * noise));
        let ahead = self
            .estimate
            .as_ref()
            .and_then(|it| it.slack(rule, goal, cut.tick + tune!(AHEAD, 3.0) as u64 * interval));
        let room = at_cut.min(ahead.unwrap_or(at_cut)).max(0.0) / noise.max(f64::MIN_POSITIVE);
        let saved = (1.0 - tune!(EVEN, 1.5) / room).max(-1.0);
        // One beat at which floors would not have paid cancels the savings before it.
        self.savings = if saved > 0.0 {
            self.savings + saved
        } else {
            (self.savings.min(0.0) + saved).max(-tune!(GRUDGE, 1.0))
        };
    }

    pub(super) fn advise(
        &mut self,
        now: Now,
        schedule: Schedule,
        monitor: &Monitor,
        scope: &Scope,
        funds: &Funds<'_>,
        is_pushing_anyway: bool,
    ) -> Option<Advice> {
        monitor.cut().filter(|_| !scope.present.is_empty())?;
        let facts = Facts { now, schedule, monitor, scope, funds, is_pushing_anyway };
        let advice = self
            .cover(&facts)
            .or_else(|| self.cut_between_beats(&facts))
            .or_else(|| self.follow_leaders(&facts))?;
        Some(self.account(advice, monitor, scope))
    }

    /// A rule that is pushed only costs bytes if another's order is going to every site, so it is released with that.
    pub(super) fn share_an_order(
        &mut self,
        now: Now,
        monitor: &Monitor,
        scope: &Scope,
        funds: &Funds<'_>,
    ) -> Option<Advice> {
        let tick = monitor.cadence().coming(now);
        let is_free = funds.asks_all(tick, &scope.present) && monitor.covered_through() < Some(tick);
        let is_wanted =
            matches!(monitor.method(), Method::Push) && self.is_ready_for_floors() && !self.always_pushes;
        let advice = (is_free && is_wanted).then(|| self.resync(monitor, scope, tick, Why::MoreRoom))??;
        Some(self.account(advice, monitor, scope))
    }

    fn account(&mut self, advice: Advice, monitor: &Monitor, scope: &Scope) -> Advice {
        if tune!(DEBUG, 0.0) > 0.0 {
            match &advice {
                Advice::Poll { tick, sites, .. } => eprintln!(
                    "{tick} {} poll {} excess {:.2} waste {:.2}",
                    monitor.rule().name,
                    sites.len(),
                    self.excess,
                    self.waste
                ),
                Advice::Resync { tick, why, .. } => eprintln!(
                    "{tick} {} resync {why:?} excess {:.2} waste {:.2}",
                    monitor.rule().name,
                    self.excess,
                    self.waste
                ),
                Advice::Push { tick, why } => {
                    eprintln!("{tick} {} push {why:?} excess {:.2}", monitor.rule().name, self.excess)
                }
            }
        }
        match &advice {
            Advice::Poll { sites, .. } => {
                let cost = 2.0 * sites.len() as f64 / scope.present.len().max(1) as f64;
                (self.excess, self.waste) = (self.excess + cost, self.waste + cost);
            }
            Advice::Resync { .. } if matches!(monitor.method(), Method::Push) => {
                (self.excess, self.waste) = (0.0, 0.0)
            }
            Advice::Resync { .. } => (self.excess, self.waste) = (self.excess + 2.0, 0.0),
            Advice::Push { .. } => (self.savings, self.noise) = (0.0, None),
        }
        advice
    }

    /// Sees to it that the coming judged tick is proved or cut, as cheaply as can be.
    fn cover(&mut self, facts: &Facts<'_>) -> Option<Advice> {
        let Facts { now, monitor, scope, funds, .. } = *facts;
        let tick = monitor.cadence().coming(now);
        if self.stage.0 != tick {
            self.stage = (tick, Stage::Unplanned);
            self.excess = (self.excess - 1.0).max(0.0);
        }
        let is_first = self.stage.1 == Stage::Unplanned;
        self.stage.1 = self.stage.1.max(Stage::Planned);
        let is_covered = monitor.covered_through() >= Some(tick);
        let is_cut = monitor.pending().range(tick..).any(|(_, cut)| cut.expects_all(&scope.present));
        match monitor.method() {
            Method::Unset if is_covered => None,
            Method::Unset if self.always_pushes => Some(Advice::Push { tick, why: Why::Heartbeats }),
            Method::Unset => Some(self.resync_or_push(facts, tick, Why::Start)),
            Method::Push => {
                let saves_messages = !facts.is_pushing_anyway && !monitor.cadence().is_slow;
                let expense = if saves_messages { Expense::Floors } else { Expense::Optional };
                let wanted = is_first
                    && self.is_ready_for_floors()
                    && (saves_messages || self.waste_of_bytes(monitor));
                (wanted && funds.affords(tick, &scope.present, expense))
                    .then(|| self.resync(monitor, scope, tick, Why::MoreRoom))?
            }
            Method::Floors(_) if is_covered || is_cut || self.stage.1 == Stage::Cut => None,
            Method::Floors(proof) => self.settle_doubt(facts, proof, tick, is_first),
        }
    }

    /// Adds up the bytes that pushing costs while floors would do. True once they are worth an order.
    fn waste_of_bytes(&mut self, monitor: &Monitor) -> bool {
        self.waste += tune!(PER_SUM, 0.005) * monitor.rule().condition.dims() as f64;
        !self.always_pushes && self.waste > 1.0
    }

    fn settle_doubt(
        &mut self,
        facts: &Facts<'_>,
        proof: &Proof,
        tick: Tick,
        is_first: bool,
    ) -> Option<Advice> {
        let Facts { now, schedule, monitor, scope, funds, .. } = *facts;
        let has_ended = now.unix_ms >= tick.end_ms();
        if !is_first && !has_ended {
            return None;
        }
        let Some(goal) = monitor.goal() else { return Some(Advice::Push { tick, why: Why::NoZone }) };
        let slack = self.estimate.as_ref().and_then(|estimate| estimate.slack(monitor.rule(), goal, tick));
        let is_waiting = monitor.pending().get(&tick).is_some_and(|cut| cut.is_waiting());
        let reports_ms = tick.end_ms() + REPORTS_MS;
        let is_time = match self.stage.1 {
            Stage::PolledAgain => !is_waiting || now.unix_ms >= reports_ms + MAX_ROUND_TRIP_MS + 10,
            _ => !has_ended || now.unix_ms >= reports_ms,
        };
        let may_wait = self.stage.1 == Stage::PolledAgain || goal.side != Side::Safe || is_waiting;
        if slack.is_some_and(|slack| slack < 0.0) && (is_time || !may_wait) {
            return Some(self.resync_or_push(facts, tick, Why::Crossing));
        }
        if !is_time {
            return None;
        }
        let doubt =
            Doubt::new(monitor, proof, scope, goal, tick, (!has_ended).then_some(schedule.heartbeat_ticks));
        let Some(doubt) = doubt.filter(|_| self.stage.1 < Stage::PolledAgain) else {
            return Some(self.resync_or_push(facts, tick, Why::Doubt));
        };
        let slack = slack.unwrap_or(doubt.margin);
        if !has_ended && doubt.sites_to_poll(tune!(TRUST, 0.9)).is_empty() && doubt.margin > 0.0 {
            return self.make_room(facts, proof, goal, tick, slack);
        }
        let sites = doubt.sites_to_poll(if has_ended { tune!(AGAIN, 0.7) } else { tune!(POLL, 0.8) });
        if tune!(DEBUG, 0.0) > 1.0 {
            eprintln!(
                "   slack {slack:.5} margin {:.5} widths {:.5} ended {has_ended}",
                doubt.margin,
                doubt.widths.iter().map(|w| w.0).sum::<f64>()
            );
        }
        if sites.is_empty() && is_waiting {
            return None;
        }
        let part = sites.len() as f64 / scope.present.len() as f64;
        let is_few = !sites.is_empty()
            && part <= tune!(MOST, 0.7)
            && doubt.margin > tune!(STALE, 0.5) * slack
            && (self.waste < tune!(RENEW, 1.5) || doubt.margin > tune!(FRESH, 0.9) * slack);
        let has_time = !has_ended || schedule.spare_ms() >= MAX_ROUND_TRIP_MS || monitor.cadence().is_slow;
        let is_cheap = self.excess + 2.0 * part <= tune!(EXCESS, 4.0)
            && (!facts.is_pushing_anyway || part < tune!(ALONGSIDE, 0.05));
        if !is_few || !has_time || !is_cheap || !funds.affords(tick, &sites, Expense::Poll) {
            return Some(self.resync_or_push(facts, tick, Why::Doubt));
        }
        self.stage.1 = if has_ended { Stage::PolledAgain } else { Stage::Planned };
        Some(Advice::Poll { tick, sites, aim: Some(aim(goal, slack)) })
    }

    /// Hands out wider floors once the slack has outgrown the present ones, and that has cost as much as new ones would.
    fn make_room(
        &mut self,
        facts: &Facts<'_>,
        proof: &Proof,
        goal: Goal,
        tick: Tick,
        slack: f64,
    ) -> Option<Advice> {
        let told = proof.reference().aims.iter().find(|aim| aim.goal == goal)?.slack;
        let is_tight = aim(goal, slack).slack > 3.0 * told || proof.reference().aims.len() > 1;
        let is_worth_it = is_tight && self.waste > tune!(WIDEN, 3.0);
        (is_worth_it && facts.funds.affords(tick, &facts.scope.present, Expense::Optional))
            .then(|| self.resync(facts.monitor, facts.scope, tick, Why::MoreRoom))?
    }

    fn resync_or_push(&mut self, facts: &Facts<'_>, tick: Tick, why: Why) -> Advice {
        self.stage.1 = Stage::Cut;
        let is_slow_or_pushing = facts.monitor.cadence().is_slow || facts.is_pushing_anyway;
        if self.excess + 2.0 > tune!(EXCESS, 4.0) || (is_slow_or_pushing && why != Why::Start) {
            Advice::Push { tick, why: Why::NearTheLimit }
        } else if !facts.funds.affords(tick, &facts.scope.present, Expense::Poll) {
            Advice::Push { tick, why: Why::BudgetSpent }
        } else {
            self.resync(facts.monitor, facts.scope, tick, why)
                .unwrap_or(Advice::Push { tick, why: Why::NoZone })
        }
    }

    /// A cut with a reference at the newest sums. None if no zone can be proved there.
    fn resync(&self, monitor: &Monitor, scope: &Scope, tick: Tick, why: Why) -> Option<Advice> {
        let (rule, estimate, kept) = (monitor.rule(), self.estimate.as_ref()?, monitor.goal()?);
        let condition = Goal::limit_for(rule, kept.recovery);
        let margin = condition.zone(&estimate.sums)?.margin(1.0, &vec![0; estimate.sums.len()]);
        // The cut may find either side. With floors for both, that takes no second order.
        let goals = match condition.judge(&estimate.sums).side()? {
            Side::TooFewRecords => vec![Goal { side: Side::TooFewRecords, ..kept }],
            side if side == kept.side && matches!(why, Why::Start | Why::MoreRoom) => vec![kept],
            _ if why == Why::Doubt && kept.side != Side::TooFewRecords && tune!(BOTH, 1.0) == 0.0 => {
                vec![kept]
            }
            _ => {
                let waits = |firing: bool| if firing { rule.keep_firing_for_ms > 0 } else { rule.for_ms > 0 };
                let firing = monitor.is_firing();
                let after = |across: bool| if waits(firing) { firing } else { across };
                vec![Goal::new(rule, after(false), Side::Safe), Goal::new(rule, after(true), Side::Across)]
            }
        };
        let aims = goals
            .into_iter()
            .map(|goal| aim(goal, estimate.slack(rule, goal, tick).unwrap_or(margin)))
            .collect();
        let weight = |site: &SiteId| Weight {
            site: *site,
            records: Self::records_of(monitor, *site) as f64,
            motion: newest_of(monitor, *site).map_or(0.0, motion_of),
        };
        let shares = share_out(&scope.members.iter().map(weight).collect::<Vec<_>>());
        Some(Advice::Resync { tick, sums: estimate.sums.clone(), aims, shares, why })
    }

    /// When a very few sites are about to take the value across, asks them for their sums at every tick. A flood
    /// seldom keeps the pace of its first tick, so the crossing is better watched than forecast.
    fn follow_leaders(&self, facts: &Facts<'_>) -> Option<Advice> {
        let Facts { now, schedule, monitor, scope, funds, .. } = *facts;
        let (rule, estimate, tick) = (monitor.rule(), self.estimate.as_ref()?, Cadence::horizon(now));
        let sites = &estimate.leaders;
        let is_few = !sites.is_empty() && sites.len() * tune!(FEW, 50.0) as usize <= scope.present.len();
        let is_asked =
            monitor.pending().get(&tick).is_some_and(|cut| sites.iter().all(|site| cut.expects(*site)));
        let is_imminent = || {
            let slack = |ticks| estimate.slack(rule, Goal::new(rule, false, Side::Safe), tick + ticks);
            slack(4 * schedule.beat_ticks).is_some_and(|slack| slack < 0.0)
        };
        let is_wanted = is_few && is_urgent(monitor) && !is_asked && is_imminent();
        (is_wanted && funds.affords(tick, sites, Expense::Optional)).then(|| Advice::Poll {
            tick,
            sites: sites.clone(),
            aim: None,
        })
    }

    /// Cuts at the tick at which the value is forecast to have crossed, so that the alert need not wait for a beat.
    fn cut_between_beats(&mut self, facts: &Facts<'_>) -> Option<Advice> {
        let Facts { now, monitor, scope, funds, .. } = *facts;
        let (rule, estimate, cut) = (monitor.rule(), self.estimate.as_ref()?, monitor.cut()?);
        let is_pushing = matches!(monitor.method(), Method::Push);
        let is_urgent = is_urgent(monitor) && !cut.void && tune!(EXTRA, 1.0) > 0.0;
        let is_asked =
            || monitor.pending().values().any(|cut| cut.is_waiting() && cut.expects_all(&scope.present));
        let goal = Goal::new(rule, false, Side::Safe);
        // One tick after the crossing, so that a forecast that is slightly early does not waste the cut.
        let is_seen_across = estimate.seen.is_some_and(|value| rule.condition.limit.is_across(value));
        let lag = if is_seen_across { 0 } else { tune!(LAG, 1.0) as u64 };
        let has_crossed =
            |tick: &Tick| estimate.slack(rule, goal, *tick - lag).is_some_and(|slack| slack < 0.0);
        let ticks = ((now.tick() - 1).0..=Cadence::horizon(now).0).map(Tick).filter(|tick| *tick > cut.tick);
        let tick = ticks.filter(|_| is_urgent).find(has_crossed)?;
        let is_repeat = tick.since(self.extra_cuts[0]) < tune!(REPEAT, 300.0) as u64;
        let is_noise = self.noise.filter(|_| is_pushing).is_some_and(|noise| {
            estimate
                .slack(rule, goal, tick + monitor.cadence().interval)
                .is_none_or(|slack| -slack < tune!(SIGNAL, 0.5) * noise)
        });
        let is_near_beat =
            monitor.cadence().judged_at(tick + tune!(NEAR, 1.0) as u64) >= tick && tick >= now.tick();
        if is_repeat
            || is_noise
            || is_near_beat
            || is_asked()
            || !funds.affords(tick, &scope.present, Expense::Optional)
        {
            return None;
        }
        self.extra_cuts = [self.extra_cuts[1], tick];
        let plain = || Advice::Poll { tick, sites: scope.present.clone(), aim: None };
        Some(if is_pushing {
            plain()
        } else {
            self.resync(monitor, scope, tick, Why::Crossing).unwrap_or_else(plain)
        })
    }
}

/// Whether a crossing is worth finding between beats. A recovery can wait, and so can an alert that has a `for`.
fn is_urgent(monitor: &Monitor) -> bool {
    monitor.rule().for_ms == 0 && !monitor.is_firing()
}

fn aim(goal: Goal, slack: f64) -> Aim {
    Aim { goal, slack: crate::wire::shorten(slack / sites_part()) }
}
