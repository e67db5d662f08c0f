//! Scenarios: seeded traffic for a whole fleet, with a story such as a crossing or a surge.
//!
//! A [`Scenario`] is a file. [`Scenario::plan`] fits it to a seed, a fleet and a duration, which gives
//! [`Traffic`]. From that, each site's per-tick sums or records come from a [`SiteTraffic`] of its own.

mod catalog;
mod customers;
mod demand;
mod facet;
mod file;
mod fleet;
mod long_tail;
mod noise;
mod npy;
mod site;
mod story;
mod survey;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use safezone_backtest::RuleSettings;
use safezone_protocol::TICK_MS;
use safezone_rules::{Batch, GroupKey, RuleSet};
use serde::{Deserialize, Serialize};

use self::customers::{Cast, Customers};
use self::demand::Stage;
use self::file::Script;
pub use self::long_tail::LongTail;
pub use self::npy::write_npy;
pub use self::site::SiteTraffic;
pub use self::story::Story;
use self::survey::Survey;

/// Rates and mixes change once in this many ticks. Counts vary with every tick.
const STEP_TICKS: u64 = 10;

/// What to change in a scenario. `None` leaves a setting as the scenario has it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Options {
    /// Decides everything that is random.
    pub seed: u64,
    /// How many sites there are.
    pub sites: Option<usize>,
    /// Records a second, at a site of mean size.
    pub rate: Option<f64>,
    /// How long the story takes. It is stretched to fit.
    #[serde(with = "readable")]
    pub duration: Option<Duration>,
    /// How long the traffic runs before the story: one window unless given. Zero starts with it empty.
    #[serde(with = "readable")]
    pub fill: Option<Duration>,
    /// The configuration's window.
    #[serde(with = "readable")]
    pub window: Option<Duration>,
    /// The configuration's lease.
    #[serde(with = "readable")]
    pub lease: Option<Duration>,
    /// How many customers there are, in a scenario that has them.
    pub customers: Option<usize>,
    /// How many of them fail in its storm.
    pub storm: Option<usize>,
    /// Puts this many rules in the place of each one that is grouped by customer. Each has sums of its own.
    pub copies: Option<u16>,
    /// The busiest site's rate, over the mean.
    pub busiest: Option<f64>,
    /// Leaves out the chance in each tick's counts, which steering does not foresee. Far below a scenario's own
    /// rate, that chance keeps a hovering value on one side of its limit for many minutes.
    pub exact_counts: bool,
    /// The text of a configuration to use instead of the scenario's. Its limits stay as written.
    pub config: Option<String>,
    /// What to change in every rule.
    pub settings: RuleSettings,
}

/// A scenario file, read and checked.
#[derive(Clone, Debug)]
pub struct Scenario {
    script: Script,
    config: String,
}

impl Scenario {
    /// The names of the built-in scenarios.
    pub fn names() -> impl Iterator<Item = &'static str> {
        catalog::SCENARIOS.iter().map(|(name, _)| *name)
    }

    /// Reads a built-in scenario or a file. A name that ends in `-entropy` or `-correlation` plays the
    /// scenario on that statistic.
    pub fn load(name_or_path: &str) -> anyhow::Result<Self> {
        let (script, config) = catalog::load(name_or_path)?;
        Ok(Self { script, config })
    }

    /// Reads a scenario and its configuration from their texts.
    pub fn from_text(scenario: &str, config: &str) -> anyhow::Result<Self> {
        Ok(Self { script: toml::from_str(scenario)?, config: config.into() })
    }

    /// What happens in it, in a sentence.
    pub fn about(&self) -> &str {
        &self.script.about
    }

    /// Whether it steers a value along its limit.
    pub fn steers(&self) -> bool {
        !self.script.steer.is_empty()
    }

    /// Fits the story to the options. The result is the same on every host.
    pub fn plan(&self, options: &Options) -> anyhow::Result<Arc<Traffic>> {
        // The window decides where the limits go, and the limits decide which `recover_at` is valid.
        let early = RuleSettings { window: options.settings.window, ..RuleSettings::default() };
        let source = early.apply(options.config.as_ref().unwrap_or(&self.config))?;
        let mut config: toml::Table = source.parse().context("the configuration is not TOML")?;
        let own_window = self.script.window.filter(|_| options.config.is_none());
        let window = options.window.or(own_window.map(|ticks| Duration::from_millis(ticks.0 * TICK_MS)));
        for (key, duration) in [("window", window), ("lease", options.lease)] {
            if let Some(duration) = duration {
                config.insert(key.into(), humantime::format_duration(duration).to_string().into());
            }
        }
        options.copies.into_iter().for_each(|copies| customers::copy_rules(&mut config, copies));
        let written = RuleSet::parse(&toml::to_string(&config)?)?;
        let rate = options.rate.unwrap_or(self.script.rate);
        ensure!(rate.is_finite() && rate > 0.0, "the rate must be above 0");

        let mut stage = Stage::new(&self.script, &written, options)?;
        let keep_limits = self.script.keep_limits || options.config.is_some();
        let mut survey = Survey::take(&stage, &written, keep_limits);
        stage.steering = survey.steer(&stage)?;
        survey.place_limits(&stage, &mut config)?;
        let rules = Arc::new(RuleSet::parse(&options.settings.apply(&toml::to_string(&config)?)?)?);
        let customers = self.script.customers.clone().map(|settings| {
            let count = options.customers.unwrap_or(settings.count);
            let storm_share = options.storm.map_or(settings.storm_share, |keys| keys as f64 / count as f64);
            ensure!(options.storm <= Some(count), "--storm may be at most the {count} customers");
            Customers::new(
                customers::Settings { count, storm_share, ..settings },
                Cast::Judged,
                &stage,
                &rules,
            )
        });
        let customers = customers.transpose()?;
        let judged_share = customers.as_ref().map_or(1.0, |it| it.settings.judged_share());
        Ok(Arc::new(Traffic { customers, judged_share, bystanders: OnceLock::new(), stage, rules, rate }))
    }
}

/// A scenario, fitted to one run. Its ticks count from 0, and the story begins at [`Self::fill_ticks`].
#[derive(Debug)]
pub struct Traffic {
    stage: Stage,
    customers: Option<Customers>,
    /// The part of the records that are theirs.
    judged_share: f64,
    /// Drawn only when a record needs them.
    bystanders: OnceLock<Customers>,
    rules: Arc<RuleSet>,
    rate: f64,
}

impl Traffic {
    /// The configuration, with each limit where the story needs it.
    pub fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    /// Whether there are customers whose records no oracle has.
    pub fn has_bystanders(&self) -> bool {
        self.judged_share < 1.0
    }

    /// Whether a group is that of one of those.
    pub fn is_bystander(group: &BTreeMap<String, String>) -> bool {
        group.values().any(|value| value.starts_with(Cast::Bystanders.prefix()))
    }

    /// How many of a batch's records are judged. They are its first.
    fn judged_of(&self, records: usize) -> usize {
        (records as f64 * self.judged_share).ceil() as usize
    }

    /// One tick's batch, without the records of bystanders.
    pub fn judged_part(&self, mut batch: Batch) -> Batch {
        batch.records = self.judged_of(batch.records);
        batch.columns.iter_mut().for_each(|column| column.truncate(batch.records));
        batch
    }

    fn bystanders(&self) -> Option<&Customers> {
        let settings = &self.customers.as_ref().filter(|_| self.has_bystanders())?.settings;
        let draw = || Customers::new(settings.clone(), Cast::Bystanders, &self.stage, &self.rules);
        Some(self.bystanders.get_or_init(|| draw().expect("the same rules suit the judged customers")))
    }

    /// The customers that are judged, if it has any.
    pub fn keys(&self) -> &[GroupKey] {
        self.customers.as_ref().map_or(&[], |customers| &customers.keys)
    }

    /// How many sites there are.
    pub fn sites(&self) -> usize {
        self.stage.sites.len()
    }

    /// How many ticks come before the story.
    pub fn fill_ticks(&self) -> u64 {
        self.stage.timeline.fill_ticks
    }

    /// How many ticks there are in all. The traffic goes on past them, as it was at the end.
    pub fn ticks(&self) -> u64 {
        self.stage.timeline.ticks()
    }

    /// The tick at a phase of the story, from 0 to 1.
    pub fn tick_at(&self, phase: f64) -> u64 {
        self.fill_ticks() + (phase * self.stage.timeline.story_ticks as f64) as u64
    }

    /// The named parts of the story.
    pub fn stretches(&self) -> impl Iterator<Item = (&str, Range<u64>)> {
        let at = |phase: f64| self.tick_at(phase);
        self.stage
            .script
            .stretches
            .iter()
            .map(move |(name, [from, until])| (name.as_str(), at(*from)..at(*until)))
    }

    /// A site's usual records a second.
    pub fn rate_of(&self, site: usize) -> f64 {
        self.rate * self.stage.sites[site].size
    }

    /// Whether the story has this site cut off from the coordinators. It takes input all the same.
    pub fn is_down(&self, site: usize, tick: u64) -> bool {
        let mut outages = self.stage.script.outage.iter();
        outages.any(|outage| outage.covers(site, self.sites(), tick, self.stage.timeline))
    }

    /// The spells of ticks in which it is.
    pub fn outages_of(&self, site: usize) -> Vec<Range<u64>> {
        let down: Vec<u64> = (0..self.ticks()).filter(|&tick| self.is_down(site, tick)).collect();
        down.chunk_by(|a, b| a + 1 == *b).map(|spell| spell[0]..spell[0] + spell.len() as u64).collect()
    }

    /// One site's traffic, which depends on no other site's.
    pub fn site(self: &Arc<Self>, site: usize) -> SiteTraffic {
        SiteTraffic::new(Arc::clone(self), site)
    }
}

/// Writes a duration like `"20m"`.
mod readable {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    pub fn serialize<S: Serializer>(duration: &Option<Duration>, to: S) -> Result<S::Ok, S::Error> {
        duration.map(|duration| humantime::format_duration(duration).to_string()).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
        let text = Option::<String>::deserialize(from)?;
        text.map(|text| humantime::parse_duration(&text).map_err(de::Error::custom)).transpose()
    }
}

fn ticks_in(duration: Duration) -> u64 {
    duration.as_millis() as u64 / TICK_MS
}
