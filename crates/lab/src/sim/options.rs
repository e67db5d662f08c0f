//! Gives a drawn plan what an operator can ask for: waits, recovery limits, groups, sites' labels and maintenance.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use safezone_rules::RuleSet;
use toml::{Table, Value};

use super::plan::{Episode, Fault, Plan, Target, Way};
use super::world::BOOT_MS;

const REGIONS: [&str; 3] = ["eu", "us", "asia"];

/// What is drawn for one rule. It keeps this through a change of configuration.
struct Choice {
    settings: Table,
    /// How far `recover_at` is from the limit, relatively.
    band: Option<f64>,
}

struct Dice(SmallRng);

impl Plan {
    /// Half of all seeds get options. They have dice of their own, so the traffic and the faults stay as drawn.
    pub(super) fn add_options(&mut self, seed: u64) {
        let mut dice = Dice(SmallRng::seed_from_u64(seed ^ 0x0b71_0a5e));
        if dice.one_in(2) {
            return;
        }
        // The first site is always in a region, so that a rule can select it.
        let region = |site| match dice.pick(&REGIONS) {
            _ if site == 0 => Some(REGIONS[0]),
            region => (!dice.one_in(10)).then_some(region),
        };
        let labels =
            |region: Option<&str>| region.map(|name| ("region".into(), name.into())).into_iter().collect();
        self.labels = (0..self.traffic.sites()).map(region).map(labels).collect();

        let (extra, mut choices) = (dice.keyed_rule(self), BTreeMap::new());
        let lease_ms = self.rules.lease_ms();
        let mut vary = |source: &str| {
            let mut config: Table = source.parse().expect("a plan's configurations are valid");
            let rules = config["rule"].as_array_mut().expect("it has rules");
            rules.extend(extra.clone().map(Value::from));
            for rule in rules.iter_mut().filter_map(Value::as_table_mut) {
                choices
                    .entry(rule["name"].to_string())
                    .or_insert_with(|| dice.choice(rule, lease_ms))
                    .apply(rule);
            }
            config.to_string()
        };
        self.rules = Arc::new(RuleSet::parse(&vary(self.rules.source())).expect("the options are valid"));
        self.next_config = self.next_config.as_deref().map(vary);
        if self.members > 1 && dice.one_in(3) {
            let episodes = dice.maintenance(self);
            self.episodes.extend(episodes);
        }
    }
}

impl Choice {
    fn apply(&self, rule: &mut Table) {
        rule.extend(self.settings.clone());
        let limit = |name: &str| rule.get(name).and_then(Value::as_float);
        let recover_at = self.band.and_then(|band| {
            let below = limit("below").map(|limit| limit + band * limit.abs());
            below.or(limit("above").map(|limit| limit - band * limit.abs()))
        });
        rule.extend(recover_at.map(|threshold| ("recover_at".into(), threshold.into())));
    }
}

impl Dice {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).expect("there is a choice").clone()
    }

    fn one_in(&mut self, times: u32) -> bool {
        self.0.random_ratio(1, times)
    }

    fn choice(&mut self, rule: &Table, lease_ms: u64) -> Choice {
        let mut settings = Table::new();
        let for_ms = self.pick(&[0, 0, 0, 1000, 2500, lease_ms, lease_ms, lease_ms + 4000]);
        let keep_ms = self.pick(&[0, 0, 0, 0, 2000, 12_000]);
        for (name, ms) in
            [("for", for_ms), ("keep_firing_for", keep_ms)].into_iter().filter(|(_, ms)| *ms > 0)
        {
            settings.insert(name.into(), format!("{ms}ms").into());
        }
        // Sizes come and go with the story, so they make keys that appear and fall silent.
        let field = if rule["value"].as_str() == Some("entropy(origin)") { "size_kib" } else { "origin" };
        let by = self.pick(&[
            vec![],
            vec![],
            vec![],
            vec!["site.region"],
            vec![field],
            vec![field, "site.region"],
        ]);
        if !by.is_empty() && !rule.contains_key("by") {
            settings.insert("by".into(), by.into());
        }
        if self.one_in(5) {
            settings.insert("sites".into(), self.pick(&["region == 'eu'", "region != 'asia'"]).into());
        }
        Choice { settings, band: self.one_in(3).then(|| self.pick(&[0.002, 0.02, 0.1])) }
    }

    /// Perhaps one more rule, of a kind that is usual with keys, and with a limit that some groups are near.
    fn keyed_rule(&mut self, plan: &Plan) -> Option<Table> {
        let rate: f64 = (0..plan.traffic.sites()).map(|site| plan.traffic.rate_of(site)).sum();
        let (part, field) = self.pick(&[(0.1, "origin"), (0.2, "origin"), (0.02, "size_kib")]);
        let rule = match self.0.random_range(0..6) {
            0..3 => {
                let (limit, least) = (self.pick(&[0.28, 0.3, 0.33, 0.4]), self.pick(&[1, 200]));
                format!(
                    "value = 'mean(latency_ms > 120)'\nabove = {limit}\nmin_records = {least}\nby = ['origin']"
                )
            }
            3 => format!(
                "value = 'rate()'\n{} = {:?}\nby = ['{field}']",
                self.pick(&["above", "below"]),
                rate * part
            ),
            _ => return None,
        };
        Some(format!("name = 'keyed'\n{rule}").parse().expect("that is TOML"))
    }

    /// A site gets leave to be away around the time of some fault, and is cut off for part of that time or for longer.
    fn maintenance(&mut self, plan: &Plan) -> [Episode; 2] {
        let (site, lease_ms) = (self.0.random_range(0..plan.members), plan.rules.lease_ms());
        let around_ms = plan.episodes.choose(&mut self.0).map_or(0, |episode| episode.at_ms);
        let at_ms = around_ms.saturating_sub(self.0.random_range(0..15_000)).max(plan.boot_ms + BOOT_MS);
        let mut episode = |at_ms, fault| Episode {
            at_ms,
            cue: None,
            for_ms: self.0.random_range(2000..4 * lease_ms),
            fault,
        };
        let (leave, away) = (Fault::Maintenance(site), Fault::Isolate(Target::Site(site), Way::Both));
        let (leave, mut away) = (episode(at_ms, leave), episode(at_ms, away));
        away.at_ms =
            (at_ms + self.0.random_range(0..12_000)).saturating_sub(4000).max(plan.boot_ms + BOOT_MS);
        [leave, away]
    }
}
