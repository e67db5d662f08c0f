mod planted;
mod saved;
mod sites;
mod stories;
mod takeovers;
mod tampered;

use std::time::Duration;

use rayon::prelude::*;

use super::*;
use crate::scenario::Options;

const CONFIG: &str = r#"
    window = "10s"
    lease = "10s"
    fields.origin = { type = "category", values = ["east", "west", "images"] }
    rule = [{ name = "origin-concentration", value = "entropy(origin)", below = 1.2 }]
"#;

/// Site by site the traffic is even, so that only the story breaks floors.
const QUIET: &str = "
    moves = { sites = 0, amount = 0, lasting = 0 }
    noise = { site_rate = 0, site_mix = 0, shared_rate = 0, shared_mix = 0, counting = 0 }
";

/// Half way through the story, one site is flooded for a second. That takes the value across for a window.
const FLOOD: &str = "push = [{ kind = 'surge', curve = [[0.5, 0], [0.5, 3], [0.52, 3], [0.52, 0]] }]";

/// A story from 30 s to 80 s without faults, and when its rule first crosses.
fn plan(seed: u64, sites: usize, story: &str) -> (Plan, u64) {
    let (rate, [fill, duration]) = (Some(200.0), [30, 50].map(|seconds| Some(Duration::from_secs(seconds))));
    let options = Options { seed, sites: Some(sites), rate, fill, duration, ..Options::default() };
    let traffic = Input::new(&format!("{story}\n{QUIET}"), CONFIG, &options).unwrap();
    let crossing_ms = draw::scout(&traffic).0[0];
    (Plan { boot_ms: 30_000, ..Plan::new(seed, traffic) }, crossing_ms)
}

fn episode(at_ms: u64, for_ms: u64, fault: Fault) -> Episode {
    Episode { at_ms, cue: None, for_ms, fault }
}

fn assert_seeds_keep_the_promises(seeds: impl IntoParallelIterator<Item = u64>) {
    seeds.into_par_iter().for_each(|seed| {
        let verdict = run(&Plan::draw_without_options(seed)).verdict;
        assert_eq!(verdict.broken, [], "replay it with `safezone-lab sim --seed {seed} --without-options`");
        let plan = Plan::draw(seed);
        let verdict = if plan.labels.is_empty() { verdict } else { run(&plan).verdict };
        assert_eq!(verdict.broken, [], "replay it with `safezone-lab sim --seed {seed}`");
    });
}

#[test]
fn the_first_200_seeds_break_no_promise() {
    assert_seeds_keep_the_promises(0..200);
}

#[test]
fn no_advice_and_random_advice_cause_no_wrong_status() {
    (0..60).into_par_iter().for_each(|seed| {
        for policy in [Policy::None, Policy::Random] {
            assert_eq!(
                run(&Plan { policy, ..Plan::draw(seed) }).verdict.broken,
                [],
                "{policy:?}, seed {seed}"
            );
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [(); 2].map(|()| serde_json::to_string(&run(&Plan::draw(7)).record).unwrap());
    assert!(first == second);
}
