//! How much of each kind of record a site can expect, step by step.

use anyhow::{Context, ensure};
use safezone_rules::RuleSet;

use super::facet::{Facet, Kind, facets_of};
use super::file::{Push, PushKind, Script, Timeline};
use super::fleet::{Profile, profiles};
use super::noise::{Wander, normal, rng_for};
use super::{Options, STEP_TICKS, ticks_in};

/// A site that surges takes at most this many times the whole fleet's usual rate.
const MAX_SURGE: f64 = 100.0;

/// What all sites of a run have in common.
#[derive(Debug)]
pub struct Stage {
    pub script: Script,
    pub seed: u64,
    pub timeline: Timeline,
    pub facets: Vec<Facet>,
    pub kinds: Vec<Kind>,
    pub sites: Vec<Profile>,
    /// One for each of the script's pushes.
    pub pushes: Vec<Aim>,
    /// For each steered facet, the part of the traffic that is turned bad in each step.
    pub steering: Vec<(usize, Vec<f64>)>,
}

/// Where a push lands.
#[derive(Debug)]
pub struct Aim {
    pub rule: usize,
    facet: usize,
    /// The part of the fleet's traffic at the sites that it picks.
    weight: f64,
}

impl Stage {
    pub fn new(script: &Script, rules: &RuleSet, options: &Options) -> anyhow::Result<Self> {
        let mut script = script.clone();
        script.sites = options.sites.unwrap_or(script.sites);
        script.busiest = options.busiest.unwrap_or(script.busiest);
        if options.exact_counts {
            script.noise.counting = 0.0;
        }
        let window_ticks = rules.longest_window_ticks();
        let timeline = Timeline {
            fill_ticks: options.fill.map_or(window_ticks, ticks_in),
            story_ticks: options.duration.map_or(script.duration.0, ticks_in),
        };
        ensure!(script.sites > 0 && script.regions > 0, "a scenario needs at least one site and one region");
        ensure!(timeline.story_ticks >= STEP_TICKS, "a scenario must last at least a second");
        let (facets, kinds) = facets_of(rules, script.customers.is_some())?;
        ensure!(!rules.fields().is_empty(), "the configuration has no fields to generate");
        let sites = profiles(&script, timeline, options.seed);
        let (seed, pushes, steering) = (options.seed, Vec::new(), Vec::new());
        let mut stage = Self { script, seed, timeline, facets, kinds, sites, pushes, steering };
        let aims = stage.script.push.iter().map(|push| stage.aim(push, rules));
        stage.pushes = aims.collect::<anyhow::Result<_>>()?;
        Ok(stage)
    }

    /// The indexes of the rule that an event names, and of its facet.
    pub fn target(&self, rules: &RuleSet, name: Option<&str>) -> anyhow::Result<(usize, usize)> {
        let rule = rules.rules().iter().position(|rule| name.is_none_or(|name| rule.name == name));
        let rule = rule.with_context(|| format!("the story needs the rule `{}`", name.unwrap_or("any")))?;
        let reads =
            |facet: &Facet| facet.fields.iter().any(|field| rules.rules()[rule].fields.contains(field));
        Ok((rule, self.facets.iter().position(reads).context("the story's rule reads no field")?))
    }

    fn aim(&self, push: &Push, rules: &RuleSet) -> anyhow::Result<Aim> {
        let (rule, facet) = self.target(rules, push.rule.as_deref())?;
        let picked: f64 = self.sites.iter().filter(|site| picks(push, site)).map(|site| site.size).sum();
        Ok(Aim { rule, facet, weight: picked / self.sites.len() as f64 })
    }
}

fn picks(push: &Push, site: &Profile) -> bool {
    match push.kind {
        PushKind::Shift => true,
        PushKind::Surge => site.rank == 0.0 || site.rank < push.sites,
        PushKind::Swing => site.rank < 0.5,
    }
}

/// One site's expected traffic in its current step.
#[derive(Debug)]
pub struct Demand {
    /// Its rate, over the mean.
    pub size: f64,
    /// Each kind's part among the good kinds of its facet, or among the bad ones.
    pub mix: Vec<f64>,
    /// For each facet, the part of the traffic that is bad.
    pub badness: Vec<f64>,
    site: usize,
    next_step: u64,
    usual_mix: Vec<f64>,
    /// The site's own noise, then its region's and the fleet's, of which each site runs its own copy.
    rate_noise: [Wander; 3],
    mix_noise: [Wander; 3],
}

impl Demand {
    pub fn new(stage: &Stage, site: usize) -> Self {
        let (noise, kinds, region) = (stage.script.noise, stage.kinds.len(), stage.sites[site].region);
        let wander = |purpose, index, count, deviation, memory_steps| {
            Wander::new(rng_for(stage.seed, purpose, index), count, deviation, memory_steps)
        };
        let mut rng = rng_for(stage.seed, "usual mix", site);
        let usual = |kind: &Kind| kind.popularity * (noise.spread * normal(&mut rng)).exp();
        Self {
            size: 0.0,
            mix: vec![0.0; kinds],
            badness: vec![0.0; stage.facets.len()],
            site,
            next_step: 0,
            usual_mix: stage.kinds.iter().map(usual).collect(),
            rate_noise: [
                wander("site rate", site, 1, noise.site_rate, 5.0),
                wander("region rate", region, 1, noise.shared_rate, 20.0),
                wander("fleet rate", 0, 1, noise.shared_rate, 10.0),
            ],
            mix_noise: [
                wander("site mix", site, kinds, noise.site_mix, 20.0),
                wander("region mix", region, kinds, noise.shared_mix, 20.0),
                wander("fleet mix", 0, kinds, noise.shared_mix, 5.0),
            ],
        }
    }

    /// Moves on to the next step.
    pub fn step(&mut self, stage: &Stage) {
        let step = self.next_step;
        self.next_step += 1;
        self.rate_noise.iter_mut().chain(&mut self.mix_noise).for_each(Wander::step);
        let rate_noise: f64 = self.rate_noise.iter().map(|noise| noise.levels[0]).sum();
        self.size = stage.sites[self.site].size_at(step * STEP_TICKS) * rate_noise.exp();
        self.remix(stage);
        self.follow_story(stage, step);
    }

    /// Each kind's part of the records. The parts of each facet add up to 1.
    pub fn parts<'a>(&'a self, stage: &'a Stage) -> impl Iterator<Item = f64> + 'a {
        stage.facets.iter().zip(&self.badness).flat_map(|(facet, badness)| {
            let good = self.mix[facet.good.clone()].iter().map(move |part| part * (1.0 - badness));
            good.chain(self.mix[facet.bad.clone()].iter().map(move |part| part * badness))
        })
    }

    fn remix(&mut self, stage: &Stage) {
        for (kind, part) in self.mix.iter_mut().enumerate() {
            let noise: f64 = self.mix_noise.iter().map(|noise| noise.levels[kind]).sum();
            *part = self.usual_mix[kind] * noise.exp();
        }
        for kinds in stage.facets.iter().flat_map(|facet| [facet.good.clone(), facet.bad.clone()]) {
            let total: f64 = self.mix[kinds.clone()].iter().sum();
            self.mix[kinds].iter_mut().for_each(|part| *part /= total);
        }
    }

    fn follow_story(&mut self, stage: &Stage, step: u64) {
        self.badness.fill(0.0);
        for (push, aim) in stage.script.push.iter().zip(&stage.pushes) {
            let level = push.curve.at(stage.timeline.phase(step * STEP_TICKS, push.period));
            let turned = match (push.kind, picks(push, &stage.sites[self.site])) {
                (PushKind::Shift, _) => level,
                (PushKind::Swing, true) => level / (2.0 * aim.weight),
                (PushKind::Swing, false) => -level / (2.0 * (1.0 - aim.weight)),
                (PushKind::Surge, false) => 0.0,
                (PushKind::Surge, true) => {
                    let extra = level.max(0.0) / aim.weight;
                    // A tiny site that has taken over another's traffic would otherwise surge to billions of records.
                    self.size = (self.size * (1.0 + extra)).min(MAX_SURGE * stage.sites.len() as f64);
                    extra / (1.0 + extra)
                }
            };
            self.turn_bad(aim.facet, turned);
        }
        for (facet, turned) in &stage.steering {
            self.turn_bad(*facet, turned[(step as usize).min(turned.len() - 1)]);
        }
    }

    fn turn_bad(&mut self, facet: usize, part: f64) {
        self.badness[facet] += (1.0 - self.badness[facet]) * part.clamp(0.0, 1.0);
    }
}
