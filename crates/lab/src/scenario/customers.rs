//! Requests for each of many customers, some of which fail.
//!
//! Customers' sizes follow Zipf's law. Each region has its own favourites, and each site differs again. Every
//! customer has an error ratio over the whole fleet, which some sites and some pairs of site and customer exceed.

use std::collections::HashMap;
use std::f64::consts::TAU;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::OnceLock;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::distr::Distribution;
use rand::rngs::SmallRng;
use rand_distr::weighted::WeightedAliasIndex;
use rayon::prelude::*;
use safezone_protocol::TICK_MS;
use safezone_rules::{Batch, Dictionary, GroupBy, GroupKey, RuleSet};
use serde::Deserialize;

use super::demand::Stage;
use super::file::{Curve, Ticks};
use super::noise::{normal, rng_for};
use crate::oracle::{Rows, Summarizer};

/// The fields that this module generates, and the statuses of a good and of a failed request.
const CUSTOMER: &str = "customer";
const STATUS: &str = "status";
const STATUSES: [i64; 2] = [200, 502];

const ZIPF_EXPONENT: f64 = 1.1;
/// Standard deviations of logarithms: of a customer's traffic between regions and between sites…
const REGION_HABITS: f64 = 1.5;
const SITE_HABITS: f64 = 1.0;
/// …and of error ratios between customers, between sites, and between pairs of the two.
const CUSTOMER_HEALTH: f64 = 1.0;
const SITE_HEALTH: f64 = 0.7;
const PAIR_HEALTH: f64 = 0.5;
/// The median customer's error ratio, and the worst of those that are not near the limit, as parts of the limit.
const USUAL_RATIO: f64 = 0.06;
const WORST_CALM_RATIO: f64 = 0.5;
/// A customer that is near the limit swings this far around a level from this range, as parts of the limit.
const NEAR_LEVELS: Range<f64> = 0.85..1.1;
const NEAR_SWING: f64 = 0.08;
const NEAR_PERIOD_TICKS: Range<f64> = 1_800.0..9_000.0;
const INCIDENT_TICKS: Range<u64> = 600..3_000;
const INCIDENT_RATIOS: Range<f64> = 0.1..0.6;
const BROKEN_RATIOS: Range<f32> = 0.15..0.9;
const TICKS_PER_MINUTE: f64 = 600.0;
/// A fixed size keeps the order of additions, and so the result, the same on any number of cores.
const SITES_PER_TASK: usize = 25;

/// The `[customers]` table of a scenario file.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub count: usize,
    /// One customer in this many is judged. The others are [bystanders](Cast::Bystanders).
    pub judge_one_in: NonZeroUsize,
    /// The part of them that one site sees.
    pub seen: f64,
    /// The error ratio that theirs are drawn around, if it is not the limit of the first keyed rule.
    pub limit: Option<f64>,
    /// The part of them whose error ratio wanders near the limit.
    pub near: f64,
    /// The part of them that fail all the time.
    pub broken: f64,
    /// How many incidents begin in a minute. Half of them are in one region only.
    pub incidents: f64,
    /// The error ratio of the busiest site, for all its customers, while it is above their own.
    pub failing_site: Option<Curve>,
    /// The same for `storm_share` of the customers, at all sites.
    pub storm: Option<Curve>,
    pub storm_share: f64,
    /// In a backtest, input arrives this often.
    pub step: Ticks,
}

impl Default for Settings {
    fn default() -> Self {
        let (failing_site, storm) = (None, None);
        Self {
            count: 10_000,
            judge_one_in: NonZeroUsize::MIN,
            seen: 1.0,
            broken: 0.0,
            limit: None,
            near: 0.01,
            incidents: 3.0,
            failing_site,
            storm,
            storm_share: 0.1,
            step: Ticks(15),
        }
    }
}

impl Settings {
    fn count_of(&self, cast: Cast) -> usize {
        let judged = self.count.div_ceil(self.judge_one_in.get());
        if cast == Cast::Judged { judged } else { self.count - judged }
    }

    /// The part of the records that are judged customers', were those evenly spread over the ranks.
    pub fn judged_share(&self) -> f64 {
        let weight = |step: usize| -> f64 {
            (step..=self.count).step_by(step).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT)).sum()
        };
        weight(self.judge_one_in.get()) / weight(1)
    }
}

/// A set of customers. Both sets are drawn by the same laws, and neither depends on the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cast {
    /// The oracle has all of their records.
    Judged,
    /// They only load the fleet, so that a run can be larger than an oracle can hold.
    Bystanders,
}

impl Cast {
    /// What their names begin with.
    pub fn prefix(self) -> &'static str {
        if self == Self::Judged { "customer-" } else { "bystander-" }
    }
}

/// Whether this module generates a field.
pub fn owns(field: &safezone_rules::Field) -> bool {
    [CUSTOMER, STATUS].contains(&field.name.as_str())
}

/// Replaces each rule that is grouped by customer with copies. A filter that every record passes gives each its own sums.
pub fn copy_rules(config: &mut toml::Table, copies: u16) {
    let Some(rules) = config.get_mut("rule").and_then(toml::Value::as_array_mut) else { return };
    let copies_of = |rule: toml::Value| {
        let text = |key: &str| rule.get(key).and_then(toml::Value::as_str);
        let (Some(name), Some(table)) = (text("name"), rule.as_table()) else { return vec![rule] };
        if table.get("by") != Some(&vec![CUSTOMER].into()) {
            return vec![rule];
        }
        let own = text("where").map_or(String::new(), |own| format!("({own}) and "));
        let copy = |nth: u16| {
            let filter = format!("{own}{STATUS} != {}", 1_000 + u32::from(nth));
            let changes = [("name", format!("{name}-{nth}")), ("where", filter)];
            let changes = changes.map(|(key, text)| (key.to_string(), text.into()));
            toml::Value::Table(table.clone().into_iter().chain(changes).collect())
        };
        (0..copies).map(copy).collect()
    };
    *rules = std::mem::take(rules).into_iter().flat_map(copies_of).collect();
}

/// The customers of one run.
#[derive(Debug)]
pub struct Customers {
    pub settings: Settings,
    pub keys: Vec<GroupKey>,
    seed: u64,
    /// The indexes of the fields `customer` and `status`.
    fields: [usize; 2],
    /// For each keyed rule, what a good and a failed request add to its sums.
    amounts: Vec<[Vec<i128>; 2]>,
    /// For each region, how much of each customer's traffic it would have.
    habits: Vec<Vec<f32>>,
    /// Each customer's usual error ratio, over the whole fleet.
    ratios: Vec<f32>,
    /// For each customer, what makes its sites' [`Mix::health`] average 1.
    norms: Vec<f32>,
    /// The customers near the limit, each with the period and the phase of its swing.
    swings: Vec<(usize, f64, f64)>,
    incidents: Vec<Incident>,
    storm_victims: Vec<usize>,
    busiest_site: usize,
    mixes: Vec<OnceLock<Mix>>,
}

#[derive(Debug)]
struct Incident {
    customer: usize,
    region: Option<usize>,
    ticks: Range<u64>,
    ratio: f32,
}

/// One site's traffic, by customer.
#[derive(Debug)]
struct Mix {
    /// They add up to 1.
    shares: Vec<f32>,
    /// The error ratio here, over the customer's own.
    health: Vec<f32>,
    picker: OnceLock<WeightedAliasIndex<f32>>,
}

impl Customers {
    pub fn new(settings: Settings, cast: Cast, stage: &Stage, rules: &RuleSet) -> anyhow::Result<Self> {
        let field = |name: &str| {
            let index = rules.fields().iter().position(|field| field.name == name);
            index.with_context(|| format!("a scenario with customers needs the field `{name}`"))
        };
        let fields = [field(CUSTOMER)?, field(STATUS)?];
        for rule in rules.rules() {
            let is_ours = rule.fields.iter().all(|field| fields.contains(field))
                && rule.by == [GroupBy::Field(fields[0])];
            ensure!(
                is_ours || !rule.is_keyed() && !rule.fields.iter().any(|field| fields.contains(field)),
                "`{}` must be grouped by `{CUSTOMER}` and read only `{STATUS}`, or use neither",
                rule.name
            );
        }
        ensure!(settings.count > 0, "there must be at least one customer");
        let first =
            rules.rules().iter().find(|rule| rule.is_keyed()).context("no rule is grouped by customer")?;
        let seed = if cast == Cast::Judged { stage.seed } else { !stage.seed };
        let limit = settings.limit.unwrap_or(first.condition.limit.threshold());
        let (count, mut rng) = (settings.count_of(cast), rng_for(seed, "customers", 0));

        let usual = |_| limit * (USUAL_RATIO * lognormal(&mut rng, CUSTOMER_HEALTH)).min(WORST_CALM_RATIO);
        let mut ratios: Vec<f32> = (0..count).map(usual).map(|ratio| ratio as f32).collect();
        let mut swings = Vec::new();
        for customer in some(&mut rng, count, settings.near) {
            ratios[customer] = (limit * rng.random_range(NEAR_LEVELS)) as f32;
            swings.push((customer, rng.random_range(NEAR_PERIOD_TICKS), rng.random_range(0.0..TAU)));
        }
        let incidents =
            (settings.incidents * stage.timeline.story_ticks as f64 / TICKS_PER_MINUTE).round() as usize;
        let incidents = (0..incidents).map(|_| Incident::draw(&mut rng, stage, count)).collect();
        let mut habit =
            |rank: usize| ((rank as f64).powf(-ZIPF_EXPONENT) * lognormal(&mut rng, REGION_HABITS)) as f32;
        let habits = (0..stage.script.regions).map(|_| (1..=count).map(&mut habit).collect()).collect();
        let size = |site: &usize| stage.sites[*site].size;
        let mut customers = Self {
            keys: (0..count)
                .map(|customer| GroupKey::new([format!("{}{customer}", cast.prefix())]))
                .collect(),
            amounts: amounts(rules, fields)?,
            storm_victims: some(&mut rng, count, settings.storm_share),
            busiest_site: (0..stage.sites.len()).max_by(|a, b| size(a).total_cmp(&size(b))).unwrap_or(0),
            mixes: stage.sites.iter().map(|_| OnceLock::new()).collect(),
            norms: vec![1.0; count],
            seed,
            settings,
            fields,
            habits,
            ratios,
            swings,
            incidents,
        };
        for customer in some(&mut rng, count, customers.settings.broken) {
            customers.ratios[customer] = rng.random_range(BROKEN_RATIOS);
        }
        // Exact norms need every site's mix, which is too much to draw for a million customers on each host.
        let mean_health = ((SITE_HEALTH.powi(2) + PAIR_HEALTH.powi(2)) / 2.0).exp();
        customers.norms = match cast {
            Cast::Judged => customers.norms(stage),
            Cast::Bystanders => vec![mean_health.recip() as f32; count],
        };
        Ok(customers)
    }

    fn norms(&self, stage: &Stage) -> Vec<f32> {
        let add_up = |sites: &[usize]| {
            let mut totals = vec![[0.0; 2]; self.keys.len()];
            for &site in sites {
                let Mix { shares, health, .. } = self.draw_mix(stage, site);
                for (total, (share, health)) in totals.iter_mut().zip(shares.into_iter().zip(health)) {
                    let requests = stage.sites[site].size * f64::from(share);
                    *total = [total[0] + requests, total[1] + requests * f64::from(health)];
                }
            }
            totals
        };
        let sites: Vec<usize> = (0..stage.sites.len()).collect();
        let parts: Vec<_> = sites.par_chunks(SITES_PER_TASK).map(add_up).collect();
        let total =
            |customer: usize, which: usize| parts.iter().map(|part| part[customer][which]).sum::<f64>();
        (0..self.keys.len())
            .map(|customer| (total(customer, 0) / total(customer, 1).max(f64::MIN_POSITIVE)) as f32)
            .collect()
    }

    fn draw_mix(&self, stage: &Stage, site: usize) -> Mix {
        let mut rng = rng_for(self.seed, "customers at a site", site);
        let mut share = |habit: &f32| {
            if rng.random_bool(self.settings.seen) {
                habit * lognormal(&mut rng, SITE_HABITS) as f32
            } else {
                0.0
            }
        };
        let mut shares: Vec<f32> = self.habits[stage.sites[site].region].iter().map(&mut share).collect();
        if shares.iter().all(|share| *share == 0.0) {
            shares[0] = 1.0;
        }
        let (total, own) = (shares.iter().sum::<f32>(), lognormal(&mut rng, SITE_HEALTH));
        shares.iter_mut().for_each(|share| *share /= total);
        let health =
            self.norms.iter().map(|norm| norm * (own * lognormal(&mut rng, PAIR_HEALTH)) as f32).collect();
        Mix { shares, health, picker: OnceLock::new() }
    }

    fn mix(&self, stage: &Stage, site: usize) -> &Mix {
        self.mixes[site].get_or_init(|| self.draw_mix(stage, site))
    }

    /// Each customer's error ratio at a site.
    fn ratios_at(&self, stage: &Stage, site: usize, tick: u64) -> Vec<f32> {
        let mut ratios: Vec<f32> =
            self.ratios.iter().zip(&self.mix(stage, site).health).map(|(a, b)| a * b).collect();
        for &(customer, period, phase) in &self.swings {
            ratios[customer] *= (1.0 + NEAR_SWING * (phase + TAU * tick as f64 / period).sin()) as f32;
        }
        let mut raise = |customer: usize, ratio: f32| ratios[customer] = ratios[customer].max(ratio);
        let is_here = |it: &&Incident| {
            it.ticks.contains(&tick) && it.region.is_none_or(|region| region == stage.sites[site].region)
        };
        self.incidents.iter().filter(is_here).for_each(|incident| raise(incident.customer, incident.ratio));
        let level = |curve: &Curve| curve.at(stage.timeline.phase(tick, None)) as f32;
        if let Some(ratio) = self.settings.storm.as_ref().map(level) {
            self.storm_victims.iter().for_each(|&customer| raise(customer, ratio));
        }
        if let Some(ratio) =
            self.settings.failing_site.as_ref().filter(|_| site == self.busiest_site).map(level)
        {
            (0..self.keys.len()).for_each(|customer| raise(customer, ratio));
        }
        ratios
    }

    /// Overwrites `table` with a site's sums under the `nth` keyed rule over some ticks, with a row for every
    /// customer. It costs the same at any rate, and is alike in kind, but not equal, to the records of those ticks.
    pub fn table(
        &self,
        stage: &Stage,
        site: usize,
        ticks: Range<u64>,
        rate: f64,
        nth: usize,
        table: &mut Vec<i128>,
    ) {
        let mut rng = self.rng_at(stage, site, ticks.start);
        let seconds = ((ticks.end - ticks.start) * TICK_MS) as f64 / 1e3;
        let size = stage.sites[site].size_at(ticks.start) * lognormal(&mut rng, stage.script.noise.site_rate);
        let (records, [good, failed]) = ((rate * seconds * size) as f32, &self.amounts[nth]);
        table.clear();
        table.resize(self.keys.len() * good.len(), 0);
        let customers = self.mix(stage, site).shares.iter().zip(self.ratios_at(stage, site, ticks.start));
        for ((share, ratio), row) in customers.zip(table.chunks_mut(good.len())) {
            let (requests, ratio) = (records * share, ratio.min(1.0));
            let counts = [poisson(&mut rng, requests * (1.0 - ratio)), poisson(&mut rng, requests * ratio)];
            if counts != [0, 0] {
                row.iter_mut()
                    .zip(good.iter().zip(failed))
                    .for_each(|(sum, amounts)| *sum = weigh(counts, amounts));
            }
        }
    }

    /// The customer of each of a tick's records at a site, and whether it failed.
    fn requests(&self, stage: &Stage, site: usize, tick: u64) -> impl Iterator<Item = (usize, bool)> {
        let (mix, ratios, mut rng) =
            (self.mix(stage, site), self.ratios_at(stage, site, tick), self.rng_at(stage, site, tick));
        let picker = mix
            .picker
            .get_or_init(|| WeightedAliasIndex::new(mix.shares.clone()).expect("the shares add up to 1"));
        std::iter::repeat_with(move || {
            let customer = picker.sample(&mut rng);
            (customer, rng.random::<f32>() < ratios[customer])
        })
    }

    fn rng_at(&self, stage: &Stage, site: usize, tick: u64) -> SmallRng {
        rng_for(self.seed, "requests", tick as usize * stage.sites.len() + site)
    }

    /// Gives so many more of a batch's records a customer and a status.
    pub fn fill(&self, stage: &Stage, site: usize, tick: u64, records: usize, batch: &mut Batch) {
        let ([customer_field, status_field], mut indexes) = (self.fields, HashMap::new());
        batch.dictionaries.resize(batch.dictionaries.len().max(customer_field + 1), Dictionary::default());
        let names = &mut batch.dictionaries[customer_field];
        for (customer, failed) in self.requests(stage, site, tick).take(records) {
            let index = indexes
                .entry(customer)
                .or_insert_with(|| names.push(self.keys[customer].values().next().unwrap_or("")));
            batch.columns[customer_field].push(*index);
            batch.columns[status_field].push(STATUSES[usize::from(failed)]);
        }
    }

    /// The sums of those records under each keyed rule. A key's number is its place in [`Self::keys`].
    pub fn rows(&self, stage: &Stage, site: usize, tick: u64, records: usize) -> Vec<Rows> {
        let mut counts = vec![[0; 2]; self.keys.len()];
        self.requests(stage, site, tick)
            .take(records)
            .for_each(|(customer, failed)| counts[customer][usize::from(failed)] += 1);
        let rows = |[good, failed]: &[Vec<i128>; 2]| {
            let mut rows = Rows::default();
            for (key, counts) in (0..).zip(&counts).filter(|(_, counts)| **counts != [0, 0]) {
                rows.keys.push(key);
                rows.sums.extend(good.iter().zip(failed).map(|amounts| weigh(*counts, amounts)));
            }
            rows
        };
        self.amounts.iter().map(rows).collect()
    }
}

impl Incident {
    /// Large customers are as likely to be hit as small ones are, order of magnitude for order of magnitude.
    fn draw(rng: &mut SmallRng, stage: &Stage, customers: usize) -> Self {
        let start = stage.timeline.fill_ticks + rng.random_range(0..stage.timeline.story_ticks);
        Self {
            customer: ((customers + 1) as f64).powf(rng.random()) as usize - 1,
            region: rng.random_bool(0.5).then(|| rng.random_range(0..stage.script.regions)),
            ticks: start..start + rng.random_range(INCIDENT_TICKS),
            ratio: rng.random_range(INCIDENT_RATIOS) as f32,
        }
    }
}

/// By the oracle's code, so that a ledger may take generated sums in place of their records.
fn amounts(rules: &RuleSet, [customer, status]: [usize; 2]) -> anyhow::Result<Vec<[Vec<i128>; 2]>> {
    let summarizer = Summarizer::new(&[rules.source()])?;
    let [good, failed] = STATUSES.map(|value| {
        let mut columns = vec![vec![Batch::ABSENT]; rules.fields().len()];
        (columns[customer][0], columns[status][0]) = (0, value);
        let dictionaries = vec![Dictionary::from_iter(["anyone"]); customer + 1];
        summarizer.summarize(&Batch { records: 1, columns, dictionaries, ..Batch::default() }).groups
    });
    let keyed = rules.rules().iter().filter(|rule| rule.is_keyed());
    let amounts = keyed.zip(good.into_iter().zip(failed)).map(|(rule, (good, failed))| {
        [good, failed].map(|mut groups| groups.pop().map_or(vec![0; rule.windows.len()], |(_, sums)| sums))
    });
    Ok(amounts.collect())
}

fn weigh(counts: [u32; 2], (good, failed): (&i128, &i128)) -> i128 {
    i128::from(counts[0]) * good + i128::from(counts[1]) * failed
}

fn some(rng: &mut SmallRng, count: usize, part: f64) -> Vec<usize> {
    rand::seq::index::sample(rng, count, ((count as f64 * part).round() as usize).min(count)).into_vec()
}

fn lognormal(rng: &mut SmallRng, deviation: f64) -> f64 {
    (deviation * normal(rng)).exp()
}

/// A replay draws 16 billion of these, each with another mean and most of them 0. `rand_distr` would set up a
/// distribution for each.
fn poisson(rng: &mut SmallRng, mean: f32) -> u32 {
    const LEAST_NORMAL_MEAN: f32 = 16.0;
    if mean >= LEAST_NORMAL_MEAN {
        return (mean + mean.sqrt() * normal(rng) as f32 + 0.5) as u32;
    }
    let mut left: f32 = rng.random();
    if left < 1.0 - mean {
        return 0;
    }
    let (mut count, mut chance) = (0, (-mean).exp());
    while left > chance && chance > f32::EPSILON * f32::EPSILON {
        (left, count) = (left - chance, count + 1);
        chance *= mean / count as f32;
    }
    count
}
