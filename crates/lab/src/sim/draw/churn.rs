//! Minutes in the life of a fleet that is never whole: sites come and go, and one failure follows another.

use std::ops::Range;

use safezone_protocol::TICK_MS;
use toml::Table;

use super::config::{Config, duration};
use super::customers::{self, AFTERMATH_MS, FAILED, OK, RULE_PREFIX};
use super::options::{self, REGION};
use super::{Dice, Plan};
use crate::sim::flows::{CUSTOMER, Flow};
use crate::sim::world::BOOT_MS;
use crate::sim::{Disk, Episode, Fault, Target, Way};

const CUSTOMERS: u32 = 3;
/// Each customer asks each site this often.
const EVERY_MS: u64 = 1000;

/// How sites come and go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// Some site is always missing, for up to minutes.
    Lasting,
    /// Short absences overlap without end.
    Rolling,
    /// The caller draws short absences. There are more shapes of rule, and some customers have only one site.
    Brief,
}

/// One seed's fleet.
pub struct Churn {
    dice: Dice,
    /// For each site, the records in one of its requests.
    sizes: Vec<u32>,
    window_ms: u64,
    lease_ms: u64,
    story_ms: Range<u64>,
    flows: Vec<Flow>,
    episodes: Vec<Episode>,
}

impl Churn {
    /// Gives `config` its rules and the plan its requests. Returns the sites' absences.
    pub fn add(
        mut dice: Dice,
        plan: &mut Plan,
        config: &mut Config,
        has_options: bool,
        pace: Pace,
    ) -> Vec<Episode> {
        let mut churn = Self {
            sizes: (0..plan.members).map(|_| dice.pick(&[4, 4, 8, 20])).collect(),
            window_ms: dice.pick(&[5000, 10_000, 20_000]),
            lease_ms: plan.rules.lease_ms(),
            story_ms: plan.boot_ms + BOOT_MS..plan.traffic.ticks() * TICK_MS,
            flows: Vec::new(),
            episodes: Vec::new(),
            dice,
        };
        let is_outage = churn.dice.one_in(3);
        config.rules = (0..churn.dice.pick(&[1, 2])).map(|nth| churn.rule(nth, is_outage)).collect();
        for rule in config.rules.iter_mut().filter(|_| has_options) {
            options::vary(&mut churn.dice, rule, churn.lease_ms);
        }
        customers::declare_fields(config);
        churn.add_traffic(is_outage);
        match pace {
            Pace::Lasting => (0..churn.dice.pick(&[1, 1, 2])).for_each(|_| churn.add_absences()),
            Pace::Rolling => churn.add_rolling_restart(),
            Pace::Brief => {
                let rule = churn.rule(config.rules.len(), is_outage);
                config.rules.push(churn.reshaped(rule, is_outage));
                churn.add_local_customers();
            }
        }
        plan.flows = churn.flows;
        churn.episodes
    }

    /// A rule that errors take across, or else a lack of requests does.
    fn rule(&mut self, nth: usize, is_outage: bool) -> Table {
        let by = self.dice.pick(&[&[][..], &[], &[CUSTOMER], &[CUSTOMER], &[REGION]]);
        let customers = if by == [CUSTOMER] { 1 } else { CUSTOMERS };
        let usual =
            f64::from(customers * self.sizes.iter().sum::<u32>()) * (self.window_ms / EVERY_MS) as f64;
        let usual = if by == [REGION] { usual / 4.0 } else { usual };
        let (value, side, limit) = match is_outage {
            true => ("count()", "below", (usual * self.dice.pick(&[0.05, 0.5, 0.8])).floor() + 0.5),
            false if self.dice.one_in(3) => ("sum(status >= 500)", "above", (usual * 0.1).floor() + 0.5),
            false => ("mean(status >= 500)", "above", 0.1001),
        };
        let settings = [
            ("name", format!("{RULE_PREFIX}{nth}").into()),
            ("value", value.into()),
            ("where", "status > 0".into()),
            ("by", by.to_vec().into()),
            ("window", duration(self.window_ms)),
            (side, limit.into()),
        ];
        settings.into_iter().map(|(name, value)| (name.into(), value)).collect()
    }

    /// The same rule as a budget or a ratio, as a change either way, or with a `for` that outlasts its memory of silent keys.
    fn reshaped(&mut self, mut rule: Table, is_outage: bool) -> Table {
        let surge = format!("abs(count() / count() offset {}ms - 1)", self.window_ms);
        let (value, side, limit) = match self.dice.one_in(2) {
            true if is_outage => (surge.as_str(), "above", 0.45),
            false if is_outage => ("count()", "below", 0.5),
            true => ("sum(status >= 500) - 0.1 * count()", "above", 0.001),
            false => ("ratio(status >= 500, status < 500)", "above", 0.1001),
        };
        rule.retain(|name, _| name != "above" && name != "below");
        rule.extend([("value".into(), value.into()), (side.into(), limit.into())]);
        if side == "below" {
            let waits = ["forget_after", "for"]
                .map(|name| (name.into(), duration(self.dice.pick(&[10_000, 20_000]))));
            rule.extend(waits.into_iter().chain([("by".into(), vec![CUSTOMER].into())]));
        }
        rule
    }

    /// Each site has a customer of its own, which may fall silent. Another has its few errors at one site, and is well over all.
    fn add_local_customers(&mut self) {
        let run_ms = -2 * self.window_ms.cast_signed()..self.story_ms.end.cast_signed() + AFTERMATH_MS;
        for site in 0..self.sizes.len() {
            let silent_ms = self.dice.within(self.story_ms.clone()).cast_signed();
            let when_ms = run_ms.start..self.dice.pick(&[silent_ms, run_ms.end]);
            let own = Flow { prefix: format!("local-{site}-"), ..self.flow(site, when_ms) };
            let (status, records) =
                if site == 0 { (FAILED, 1) } else { (OK, if site == 1 { 20 } else { 1 }) };
            let uneven =
                Flow { prefix: "uneven-".into(), status, records, ..self.flow(site, run_ms.clone()) };
            self.flows.extend([own, uneven].map(|flow| Flow { customers: 0..1, ..flow }));
        }
    }

    /// Steady requests with a few errors, and the failures.
    fn add_traffic(&mut self, is_outage: bool) {
        let run_ms = -2 * self.window_ms.cast_signed()..self.story_ms.end.cast_signed() + AFTERMATH_MS;
        let mut since_ms = vec![run_ms.start; self.sizes.len()];
        let mut at_ms = self.story_ms.start + self.dice.span(5000, 40_000);
        while at_ms < self.story_ms.end {
            let (sites, for_ms) = (self.dice.some_of(self.sizes.len()), self.dice.span(10_000, 60_000));
            let when_ms = at_ms.cast_signed()..(at_ms + for_ms).cast_signed();
            let harm = self.sizes.iter().sum::<u32>() * self.dice.pick(&[1, 2, 8]) / 4;
            let customers = 0..self.dice.pick(&[1, CUSTOMERS, CUSTOMERS]);
            for &site in &sites {
                let flow = if is_outage {
                    let from_ms = std::mem::replace(&mut since_ms[site], when_ms.end);
                    self.flow(site, from_ms..when_ms.start)
                } else {
                    let (records, customers) = (harm.div_ceil(sites.len() as u32), customers.clone());
                    Flow { status: FAILED, records, customers, ..self.flow(site, when_ms.clone()) }
                };
                self.flows.push(flow);
            }
            // Sites that fail often go dark too.
            if self.dice.one_in(2) {
                let dark_ms = at_ms + self.dice.within(for_ms / 2..for_ms);
                self.add_absence(sites[0], dark_ms);
            }
            at_ms += for_ms + self.window_ms + self.dice.span(5000, 90_000);
        }
        for (site, since_ms) in since_ms.into_iter().enumerate() {
            let flaky = Flow {
                status: FAILED,
                records: 1,
                every_ms: 10 * EVERY_MS,
                ..self.flow(site, run_ms.clone())
            };
            let steady = self.flow(site, since_ms..run_ms.end);
            self.flows
                .extend([steady].into_iter().chain((!is_outage && self.dice.one_in(2)).then_some(flaky)));
        }
    }

    /// One site's good requests.
    fn flow(&mut self, site: usize, when_ms: Range<i64>) -> Flow {
        Flow {
            seed: 0,
            prefix: "regular-".into(),
            name_bytes: 0,
            has_random_names: false,
            customers: 0..CUSTOMERS,
            sites: vec![site],
            when_ms: when_ms.start + self.dice.within(0..EVERY_MS).cast_signed()..when_ms.end,
            every_ms: EVERY_MS,
            is_random: false,
            records: self.sizes[site],
            status: OK,
            ..Flow::default()
        }
    }

    /// One absence after another. Each begins a lease before the last ends, so that some site is always missing.
    fn add_absences(&mut self) {
        let (mut at_ms, mut site) = (self.story_ms.start + self.dice.within(0..self.lease_ms), 0);
        while at_ms < self.story_ms.end - 2 * self.lease_ms {
            site = (site + self.dice.within(1..self.sizes.len())) % self.sizes.len();
            at_ms = self.add_absence(site, at_ms) - self.lease_ms;
        }
    }

    /// Each site in turn is away for a few seconds, and up to a quarter of them at once.
    fn add_rolling_restart(&mut self) {
        let (for_ms, sites) = (self.dice.span(1000, 8000), self.sizes.len());
        let every_ms = for_ms / self.dice.within(2..sites as u64 / 4 + 1);
        for turn in 0..(self.story_ms.end - self.story_ms.start) / every_ms {
            let site = Target::Site(turn as usize % sites);
            let kill = Fault::Kill(site, Disk::Intact);
            let fault = self.dice.pick(&[kill.clone(), kill, Fault::Pause(site)]);
            let at_ms = self.story_ms.start + turn * every_ms + self.dice.within(0..every_ms);
            self.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
        }
    }

    /// Gives the instant at which the site returns. Some stay away until their last sums have long run out.
    fn add_absence(&mut self, site: usize, at_ms: u64) -> u64 {
        let for_ms = self.dice.span(2 * self.lease_ms, 200_000).min(self.story_ms.end.saturating_sub(at_ms));
        let site = Target::Site(site);
        let fault = self.dice.pick(&[
            Fault::Isolate(site, Way::Both),
            Fault::Isolate(site, Way::Both),
            Fault::Kill(site, Disk::Intact),
            Fault::Kill(site, Disk::Empty),
            Fault::PowerLoss(site, Disk::Intact),
            Fault::Pause(site),
        ]);
        self.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
        at_ms + for_ms
    }
}
