//! The sites of a scenario: how large each is, where it is, and when traffic moves between them.

use std::f64::consts::TAU;
use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;

use super::file::{Script, Timeline};
use super::noise::{normal, rng_for};

const DAY_TICKS: f64 = 864_000.0;

/// What stays the same about a site.
#[derive(Debug)]
pub struct Profile {
    /// Its usual rate, over the mean.
    pub size: f64,
    pub region: usize,
    /// Its place in a random order, from 0 up to 1. Events pick their sites by it.
    pub rank: f64,
    /// Its region's time of day at tick 0, in radians.
    hour: f64,
    /// Sizes that it gains or loses, and when.
    moves: Vec<(Range<u64>, f64)>,
}

impl Profile {
    /// Its rate over the mean, noise aside.
    pub fn size_at(&self, tick: u64) -> f64 {
        let moved: f64 = self.moves.iter().filter(|(when, _)| when.contains(&tick)).map(|(_, by)| by).sum();
        let daylight = |tick: u64| 1.0 + 0.5 * (self.hour + TAU * tick as f64 / DAY_TICKS).sin();
        (self.size + moved).max(0.0) * daylight(tick) / daylight(0)
    }
}

pub fn profiles(script: &Script, timeline: Timeline, seed: u64) -> Vec<Profile> {
    let mut rng = rng_for(seed, "fleet", 0);
    let count = script.sites;
    let mut ranks: Vec<usize> = (0..count).collect();
    ranks.shuffle(&mut rng);
    let draws: Vec<f64> = (0..count).map(|_| normal(&mut rng)).collect();
    let profile = |(site, size): (usize, f64)| {
        let region = site % script.regions;
        let hour = TAU * region as f64 / script.regions as f64;
        Profile { size, region, rank: ranks[site] as f64 / count as f64, hour, moves: Vec::new() }
    };
    let mut sites: Vec<Profile> =
        sizes(&draws, script.busiest).into_iter().enumerate().map(profile).collect();

    // Traffic moves from the last ranks to the others, so that a drained site is never also a receiver.
    let (givers, takers): (Vec<usize>, Vec<usize>) =
        (0..count).partition(|site| sites[*site].rank >= 1.0 - script.moves.sites);
    for from in givers {
        let start = rng.random_range(0..timeline.ticks().div_ceil(2));
        let when = start..start + (script.moves.lasting * timeline.story_ticks as f64) as u64;
        let moved = sites[from].size * script.moves.amount;
        sites[from].moves.push((when.clone(), -moved));
        if !takers.is_empty() {
            sites[takers[rng.random_range(0..takers.len())]].moves.push((when, moved));
        }
    }
    if let Some(every) = script.region_fails_every {
        for start in (every.0 / 2..timeline.ticks()).step_by(every.0 as usize) {
            fail_region(&mut sites, rng.random_range(0..script.regions), start..start + every.0 / 2);
        }
    }
    sites
}

/// Each of a region's sites hands all its traffic to the site after it, which is in the next region.
fn fail_region(sites: &mut [Profile], region: usize, when: Range<u64>) {
    for from in 0..sites.len() {
        if sites[from].region == region {
            let (moved, to) = (sites[from].size, (from + 1) % sites.len());
            sites[from].moves.push((when.clone(), -moved));
            sites[to].moves.push((when.clone(), moved));
        }
    }
}

/// Log-normal sizes with a mean of 1, spread so that the largest is `busiest`, or as near as a small
/// fleet can have while its other sites still matter.
fn sizes(draws: &[f64], busiest: f64) -> Vec<f64> {
    let busiest = busiest.min(1.0 + (draws.len() - 1) as f64 / 4.0);
    let spread_by = |deviation: f64| {
        let sizes: Vec<f64> = draws.iter().map(|draw| (deviation * draw).exp()).collect();
        let mean = sizes.iter().sum::<f64>() / sizes.len() as f64;
        sizes.into_iter().map(|size| size / mean).collect::<Vec<f64>>()
    };
    spread_by(super::survey::solve(0.0..3.0, |deviation| {
        spread_by(deviation).iter().any(|size| *size > busiest)
    }))
}
