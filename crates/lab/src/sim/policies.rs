//! Policies that are worse than the product's, to show that no advice can make the kernel serve a wrong status.

use std::sync::{Arc, Mutex};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use safezone_protocol::SiteId;
use safezone_protocol::advice::{Advice, Advise, Adviser, LedgerAdvice, LedgerSituation, Situation, Why};
use safezone_protocol::message::{Aim, Goal, Share, ledger};
use safezone_zones::Side;
use serde::{Deserialize, Serialize};

/// Who advises the kernel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Policy {
    /// The product's own policy
    #[default]
    Shipped,
    /// Nobody
    None,
    /// Dice, which order anything for any tick, with any reference, shares and slack
    Random,
}

impl Policy {
    pub(super) fn adviser(self, seed: u64) -> Option<Adviser> {
        match self {
            Self::Shipped => None,
            Self::None => Some(Arc::new(Nobody)),
            Self::Random => Some(Arc::new(Dice(Mutex::new(SmallRng::seed_from_u64(seed))))),
        }
    }
}

#[derive(Debug)]
struct Nobody;

impl Advise for Nobody {}

#[derive(Debug)]
struct Dice(Mutex<SmallRng>);

impl Advise for Dice {
    fn advise(&self, situation: Situation<'_>) -> Option<Advice> {
        advise(&mut crate::lock(&self.0), situation)
    }

    fn advise_ledger(&self, situation: LedgerSituation<'_>) -> Vec<LedgerAdvice> {
        let rng = &mut crate::lock(&self.0);
        (0..3).filter_map(|_| advise_ledger(rng, situation)).collect()
    }
}

/// It is asked a hundred times a second, and speaks most while buckets are open, when it can do most harm.
fn advise_ledger(rng: &mut SmallRng, situation: LedgerSituation<'_>) -> Option<LedgerAdvice> {
    let LedgerSituation { sites, open, buckets } = situation;
    if !rng.random_ratio(1, if open.is_empty() { 200 } else { 2 }) {
        return None;
    }
    Some(match rng.random_range(0..40) {
        0 => LedgerAdvice::PushAll(rng.random_ratio(1, 3)),
        _ => {
            let (mut all, part) = (buckets(), *[0.1, 0.5, 1.0].choose(rng)?);
            all.retain(|_| rng.random_bool(part));
            all.push(rng.random());
            let part = *[0.5, 1.0].choose(rng)?;
            let mut sites = Vec::from_iter(sites.iter().copied().filter(|_| rng.random_bool(part)));
            sites.push(SiteId(rng.random_range(0..2000)));
            LedgerAdvice::Direct { sites, buckets: all, mode: *ledger::Mode::ALL.choose(rng)? }
        }
    })
}

/// It is asked a hundred times a second, and speaks about once in three.
fn advise(rng: &mut SmallRng, Situation { now, sites, sums, .. }: Situation<'_>) -> Option<Advice> {
    if !rng.random_ratio(1, 300) {
        return None;
    }
    let tick = now.tick() - 40 + *[0, 30, 39, 39, 40, 41, 41, 55, 100_000].choose(rng)?;
    let why = Why::Doubt;
    Some(match rng.random_range(0..6) {
        0 => Advice::Push { tick, why },
        1 | 2 => {
            let mut sites: Vec<SiteId> = sites.iter().copied().filter(|_| rng.random()).collect();
            sites.push(SiteId(rng.random_range(0..2000)));
            Advice::Poll { tick, sites, aim: aim(rng).filter(|_| rng.random()) }
        }
        _ => {
            // Mostly it is nearly sound, since only floors that do prove something can prove something wrong.
            let error = *[0.0, 0.0, 0.02, 0.5, 3.0].choose(rng)?;
            let distort = |sum: &i128| (*sum as f64 * (1.0 + error * rng.random_range(-1.0..1.0))) as i128;
            let sums = sums.iter().map(distort).collect();
            let fair = u32::MAX / u32::try_from(sites.len().max(1)).ok()?;
            let most = fair.saturating_mul(*[1, 2, 2, 100].choose(rng)?);
            let shares = sites.iter().map(|site| (*site, Share(rng.random_range(0..=most)))).collect();
            let aims = (0..rng.random_range(0..4)).filter_map(|_| aim(rng)).collect();
            Advice::Resync { tick, sums, aims, shares, why }
        }
    })
}

fn aim(rng: &mut SmallRng) -> Option<Aim> {
    let goal =
        Goal { recovery: rng.random_ratio(1, 8), side: *[Side::Safe, Side::Safe, Side::Across].choose(rng)? };
    let slack = *[0.001, 0.02, 0.1, 0.1, 0.5, 1e9, 0.0, -1.0, f32::NAN, f32::INFINITY].choose(rng)?;
    Some(Aim { goal, slack })
}
