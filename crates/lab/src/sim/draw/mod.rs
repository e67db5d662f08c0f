//! From a seed to a plan: a fleet, its rules and their traffic, and then edits and faults that are aimed at the crossings.
//!
//! Each seed leaves out most of what can be drawn, so that the rest meet each other more often.

mod absences;
mod backlogs;
mod churn;
mod clocks;
mod config;
mod customers;
mod dice;
mod distinct;
mod edits;
mod families;
mod options;
mod pairs;
mod patience;
mod restores;
mod scout;
mod still;
mod stories;
mod tables;
mod troubles;
mod variation;

use std::time::Duration;

use safezone_protocol::TICK_MS;
use serde::{Deserialize, Serialize};

use self::churn::{Churn, Pace};
use self::config::Config;
use self::dice::Dice;
pub(super) use self::scout::scout;
use self::troubles::Troubles;
use super::{Plan, Shippers, WorkScale};
use crate::scenario::Options;

/// A part of what seeds draw that can be left out of a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Feature {
    /// `for`, `keep_firing_for`, `recover_at`, `sites`, groups by a category or a region, and maintenance
    Options,
    /// Rules about customers, whose keys are strings, with windows of up to an hour
    Customers,
    /// Tiny bounds on customers' keys and on queries, and floods of keys
    Bounds,
    /// Edits of rules, leases and labels
    Edits,
    /// A second process on a copy of a site's disk
    Clones,
    /// Over 500 keys under a long `for`, with edits, restarts and takeovers
    Crowds,
    /// Five minutes in which some site is always missing, and one failure follows another
    Churn,
    /// An `unseen_for` that runs out within the run
    UnseenFor,
}

/// One seed in so many has [`Feature::Crowds`]. It takes as long as ten others.
const CROWDS_ONE_IN: u32 = 50;
/// One in so many of the rest has [`Feature::Churn`].
const CHURN_ONE_IN: u32 = 16;

/// Which plans seeds stand for.
#[derive(Clone, Debug, Default)]
pub struct Generator {
    /// Whether fleets have 800 sites, and not 1 to 24.
    pub is_large: bool,
    /// Whether every seed has [`Feature::Crowds`].
    pub is_crowded: bool,
    /// Whether every seed has [`Feature::Churn`].
    pub is_never_whole: bool,
    /// The same, with short absences that overlap without end.
    pub is_rolling: bool,
    /// Whether every seed has customers with limits of their own, and edits of their rows.
    pub has_tables: bool,
    /// Whether every seed has customers, and standbys that lag, restart empty and take over in a row.
    pub has_successions: bool,
    /// Whether every seed has keys that turn often, and few sites that are often absent or lack records.
    pub is_dense: bool,
    /// Whether every seed's data stand still, while sites come and go, leaders change and rules are edited.
    pub is_still: bool,
    /// Whether every seed has short absences with a takeover, an edit or maintenance in each, while one failure follows another.
    pub has_gaps: bool,
    /// Whether nodes start on wrong clocks in every seed, beside maintenance and edits.
    pub has_wrong_clocks: bool,
    /// Whether every seed restores the store from a backup.
    pub has_restores: bool,
    /// Whether shippers hold batches back in every seed, and send them later with their own time.
    pub has_backlogs: bool,
    /// Whether every seed has [`Plan::shippers`]. Those of odd seeds are named.
    pub has_sources: bool,
    /// See [`Plan::has_checkpoints`].
    pub has_checkpoints: bool,
    /// Whether every site is a pair, whose single members fail too.
    pub has_pairs: bool,
    /// Whether every seed has customers, and rules that count their distinct clients.
    pub has_distinct: bool,
    /// Whether every seed has customers, and several slow rules that share their sums.
    pub has_families: bool,
    /// See [`Plan::has_queries`].
    pub has_queries: bool,
    /// See [`Plan::errand_ms`].
    pub has_errands: bool,
    /// What is never drawn.
    pub without: Vec<Feature>,
}

impl Plan {
    /// The plan of a seed, with a small fleet and any feature.
    pub fn draw(seed: u64) -> Self {
        Generator::default().draw(seed)
    }
}

impl Generator {
    /// Its kinds of sweep, as the flags of `safezone-lab sim` name them.
    pub fn kinds(&self) -> impl Iterator<Item = &'static str> {
        let kinds = [
            ("large", self.is_large),
            ("crowded", self.is_crowded),
            ("tables", self.has_tables),
            ("never-whole", self.is_never_whole),
            ("rolling", self.is_rolling),
            ("still", self.is_still),
            ("gaps", self.has_gaps),
            ("clocks", self.has_wrong_clocks),
            ("successions", self.has_successions),
            ("restores", self.has_restores),
            ("dense", self.is_dense),
            ("backlogs", self.has_backlogs),
            ("sources", self.has_sources),
            ("checkpoints", self.has_checkpoints),
            ("pairs", self.has_pairs),
            ("distinct", self.has_distinct),
            ("families", self.has_families),
            ("queries", self.has_queries),
            ("errands", self.has_errands),
        ];
        kinds.into_iter().filter_map(|(name, is_set)| is_set.then_some(name))
    }

    /// The plan of a seed.
    pub fn draw(&self, seed: u64) -> Plan {
        let shippers = if seed.is_multiple_of(2) { Shippers::Nameless } else { Shippers::Named };
        let plan =
            Plan { shippers: self.has_sources.then_some(shippers), ..self.draw_with_default_patience(seed) };
        let errand_ms = self.has_errands.then(|| super::work::draw_errand_ms(seed));
        let mut plan = Plan { has_queries: self.has_queries, errand_ms, ..plan };
        if self.has_families {
            plan.bounds.shared_from = families::shared_from(&plan);
        }
        let plan = if self.has_pairs { pairs::add(plan) } else { plan };
        // Data that stand still show nothing once a site has run out.
        if self.is_still || self.without.contains(&Feature::UnseenFor) { plan } else { patience::add(plan) }
    }

    fn draw_with_default_patience(&self, seed: u64) -> Plan {
        if self.is_still {
            return Plan { has_checkpoints: self.has_checkpoints, ..still::draw(seed) };
        }
        let mut dice = Dice::new(seed);
        let [has_options, has_customers, has_bounds, has_edits, has_clones] = [
            (Feature::Options, 2),
            (Feature::Customers, 2),
            (Feature::Bounds, 2),
            (Feature::Edits, 3),
            (Feature::Clones, 2),
        ]
        .map(|(feature, times)| {
            let has_second_throw = self.is_dense && !matches!(feature, Feature::Bounds | Feature::Clones);
            (dice.one_in(times) || has_second_throw && dice.one_in(times)) && !self.without.contains(&feature)
        });
        let allows = |feature| !self.without.contains(&feature);
        let is_crowded = self.is_crowded
            || Dice::new(!seed).one_in(CROWDS_ONE_IN)
                && !self.is_large
                && !self.is_dense
                && [Feature::Crowds, Feature::Customers, Feature::Options].into_iter().all(allows);
        let may_churn = !self.has_tables
            && !self.has_successions
            && !self.has_restores
            && !self.has_wrong_clocks
            && !self.has_backlogs
            && !is_crowded
            && !self.is_large
            && !self.is_dense
            && allows(Feature::Churn)
            && allows(Feature::Customers);
        if self.is_never_whole
            || self.is_rolling
            || self.has_gaps
            || may_churn && Dice::new(seed.rotate_left(32)).one_in(CHURN_ONE_IN)
        {
            return self.never_whole(dice, seed, has_options, has_edits);
        }
        let (has_customers, has_bounds) = (
            has_customers
                || is_crowded
                || self.has_distinct
                || self.has_families
                || self.has_tables
                || self.has_successions
                || self.is_dense,
            has_bounds && !is_crowded && (!self.is_dense || dice.one_in(2)),
        );
        let has_edits = has_edits || (is_crowded || self.has_wrong_clocks) && allows(Feature::Edits);
        let mut plan = self.fleet(&mut dice.fork(), seed, has_customers, is_crowded);

        let (mut config, mut rolls) = (Config::of(&plan.rules), dice.fork());
        if has_options || has_customers {
            plan.labels = options::labels(&mut rolls, plan.traffic.sites());
        }
        // Customers' rules have options of their own, so the story's seldom get any beside them.
        if has_options && (!has_customers || rolls.one_in(3)) {
            options::vary_story_rules(&mut rolls, &plan, &mut config);
        }
        if has_customers {
            customers::add(&mut rolls, &mut plan, &mut config, has_bounds, is_crowded, self.is_dense);
        }
        if self.has_distinct {
            distinct::add(&mut plan, &mut config);
        }
        if self.has_families {
            families::add(&plan, &mut config);
        }
        plan.rules = config.parse().expect("the drawn rules are valid");
        if has_customers && has_bounds && rolls.one_in(2) {
            plan.bounds = customers::bounds(&mut rolls, &plan);
        }

        let (mut crossings, culprit) = scout(&plan.traffic);
        crossings.extend(scout::customers(&plan));
        let mut troubles = Troubles::new(dice.fork(), &plan, &crossings, culprit);
        troubles.add_failover();
        if self.has_successions {
            troubles.add_successions();
        }
        // Most other faults would excuse a wait that starts again.
        let has_other_faults = !(is_crowded || self.has_successions || self.is_dense)
            || rolls.one_in(if self.is_dense { 2 } else { 4 });
        if has_other_faults && !self.has_wrong_clocks {
            troubles.add_faults(has_clones);
        }
        if self.is_dense {
            troubles.add_absences();
        }
        troubles.add_membership();
        if has_options && !self.has_wrong_clocks {
            troubles.add_maintenance();
        }
        let mut next_configs =
            if has_edits { edits::add(&mut dice.fork(), &plan, &mut troubles) } else { Vec::new() };
        if self.has_wrong_clocks {
            clocks::add(&mut dice.fork(), &plan, &mut troubles);
        } else if !self.has_successions {
            troubles.add_lasting_losses();
        }
        troubles.add_late_input();
        troubles.add_return();
        troubles.add_slow_healing();
        if is_crowded {
            troubles.add_restarts();
        }
        let tabled = self.has_tables.then(|| tables::add(&mut dice, &plan, &mut next_configs, &mut troubles));
        if self.has_restores {
            restores::add(&mut dice.fork(), &plan, &mut troubles);
        }
        if self.has_backlogs {
            backlogs::add(&mut dice.fork(), &plan, &mut troubles);
        }
        let (episodes, keeps_served) = (troubles.into_episodes(), self.has_restores && !dice.one_in(3));
        let plan = tabled.unwrap_or(plan);
        Plan { episodes, keeps_served, next_configs, has_checkpoints: self.has_checkpoints, ..plan }
    }

    /// The plan of a seed with [`Feature::Churn`]. Few have other faults, most of which would excuse a late page.
    fn never_whole(&self, mut dice: Dice, seed: u64, has_options: bool, has_edits: bool) -> Plan {
        let (pace, sites, seconds): (_, &[usize], _) = match self {
            Self { is_rolling: true, .. } => (Pace::Rolling, &[12, 24], 120),
            Self { has_gaps: true, .. } => (Pace::Brief, &[2, 3, 4, 5], 120),
            _ => (Pace::Lasting, &[4, 5, 8, 12], 300),
        };
        let options = Options {
            seed,
            sites: Some(dice.pick(sites)),
            rate: Some(20.0),
            duration: Some(Duration::from_secs(seconds)),
            window: Some(Duration::from_secs(10)),
            lease: Some(Duration::from_secs(dice.pick(&[3, 5, 10, 10]))),
            ..Options::default()
        };
        let mut plan = Plan::new(seed, stories::traffic(&mut dice, &options, false));
        plan.coordinators = dice.pick(&[1, 3, 3]);
        plan.labels = options::labels(&mut dice, plan.members);
        plan.draw_network(seed);
        let mut config = Config::of(&plan.rules);
        let absences = Churn::add(dice.fork(), &mut plan, &mut config, has_options, pace);
        if self.has_distinct {
            distinct::add(&mut plan, &mut config);
        }
        if self.has_families {
            families::add(&plan, &mut config);
        }
        plan.rules = config.parse().expect("the drawn rules are valid");

        let crossings = scout::customers(&plan);
        if pace == Pace::Brief {
            let mut plan = absences::add(&mut dice, plan, config, 15_000..1000 * seconds);
            let mut next_configs = std::mem::take(&mut plan.next_configs);
            let mut troubles = Troubles::new(dice.fork(), &plan, &crossings, 0);
            troubles.add(plan.episodes.clone());
            troubles.add_membership();
            let tabled =
                dice.one_in(3).then(|| tables::add(&mut dice, &plan, &mut next_configs, &mut troubles));
            let episodes = troubles.into_episodes();
            return Plan {
                episodes,
                next_configs,
                has_checkpoints: self.has_checkpoints,
                ..tabled.unwrap_or(plan)
            };
        }
        let mut troubles = Troubles::new(dice.fork(), &plan, &crossings, 0);
        troubles.add_failover();
        troubles.add_restarts();
        troubles.add(absences);
        if dice.one_in(4) {
            troubles.add_faults(false);
            troubles.add_membership();
            troubles.add_maintenance();
        }
        let next_configs = if has_edits { edits::add(&mut dice, &plan, &mut troubles) } else { Vec::new() };
        Plan {
            episodes: troubles.into_episodes(),
            next_configs,
            has_checkpoints: self.has_checkpoints,
            ..plan
        }
    }

    /// A fleet with its network and its story, and no faults.
    fn fleet(&self, dice: &mut Dice, seed: u64, has_customers: bool, is_crowded: bool) -> Plan {
        let seconds = |choices: &[u64], dice: &mut Dice| Some(Duration::from_secs(dice.pick(choices)));
        let sites =
            if self.is_large { 800 } else { dice.pick(&[1, 2, 2, 3, 3, 3, 3, 4, 4, 5, 5, 5, 8, 8, 12, 24]) };
        let sites = if self.is_dense { sites.clamp(2, 4) } else { sites };
        // One wrong clock must be a minority of the members'.
        let sites = if self.has_wrong_clocks { sites.max(2) } else { sites };
        // Beside customers, the story is there to show that no key can harm another rule. It needs few records for that.
        let rate = if has_customers { 300.0 } else { dice.pick(&[600.0, 600.0, 3000.0]) };
        let mut options = Options {
            seed,
            sites: Some(sites),
            rate: Some(if self.is_large { 20.0 } else { rate / sites as f64 }),
            duration: seconds(if self.is_large { &[40] } else { &[40, 60, 60, 90] }, dice),
            window: seconds(&[5, 5, 10, 10, 20], dice),
            lease: seconds(&[3, 5, 10, 10], dice),
            ..Options::default()
        };
        if is_crowded {
            (options.sites, options.rate) = (Some(sites.clamp(3, 5)), Some(20.0));
            (options.duration, options.lease) = (seconds(&[90], dice), seconds(&[3, 3, 5], dice));
        }
        // Under restless traffic the protocol is mostly pushing or taking cuts. Under quiet traffic it is mostly
        // silent, so that one lost message is all that stands for a crossing. Sites forecast from their past, so they
        // are quiet only once most of that has had a full window.
        let is_quiet = dice.one_in(2);
        options.fill = options.window.filter(|_| is_quiet).map(|window| 3 * window);
        let mut plan = Plan::new(seed, stories::traffic(dice, &options, is_quiet));
        plan.boot_ms = if is_quiet { plan.traffic.fill_ticks() * TICK_MS } else { 0 };
        let sites = plan.traffic.sites();
        plan.members = sites - usize::from(sites > 2 && dice.one_in(6));
        plan.coordinators = dice.pick(&[1, 3, 3, 3, 3, 3, 5]).max(if self.has_successions { 3 } else { 1 });
        plan.round_trip_ms = dice.pick(&[2..=10, 20..=200, 20..=200, 180..=200]);
        plan.skew_ms = dice.pick(&[0, 100, 100]);
        plan.draw_network(seed);
        plan.work_scale = if self.is_large { WorkScale(1) } else { WorkScale::draw(seed) };
        plan
    }
}
