mod planted;
mod sites;
mod stories;
mod takeovers;
mod tampered;

use std::time::Duration;

use rayon::prelude::*;

use super::*;
use crate::scenario::{Options, Scenario};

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
    let scenario = Scenario::from_text(&format!("{story}\n{QUIET}"), CONFIG).unwrap();
    let (rate, [fill, duration]) = (Some(200.0), [30, 50].map(|seconds| Some(Duration::from_secs(seconds))));
    let traffic = scenario
        .plan(&Options { seed, sites: Some(sites), rate, fill, duration, ..Options::default() })
        .unwrap();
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
fn seeds_that_found_bugs_break_no_promise() {
    assert_seeds_keep_the_promises([
        317, 575, 821, 5317, 5558, 6614, 9213, 9637, 11_759, 13_459, 16_409, 19_098, 29_460, 37_771, 47_706,
        60_497, 123_440, 31_100, 105_126, 118_436, 306_079, 401_135, 410_828, 411_229, 417_269, 712_439,
        716_720, 1_005_933, 1_007_964, 1_007_995, 3_000_090, 3_003_939, 3_008_718, 3_011_403, 3_013_873,
        3_014_062, 3_020_827, 3_037_070, 3_038_002, 3_039_804, 3_051_059, 3_056_442,
    ]);
}

#[test]
fn a_cut_that_moves_the_limit_is_published_before_the_next_is_judged() {
    assert_seeds_keep_the_promises([3_044_169, 3_045_279]);
}

#[test]
fn a_site_that_is_slow_to_answer_a_new_leader_holds_up_no_other_region() {
    assert_seeds_keep_the_promises([3_016_060, 3_025_184, 3_038_422, 3_057_414, 3_059_399]);
}

#[test]
fn no_advice_and_random_advice_cause_no_wrong_status() {
    // In seed 145, a group once fired at one tick of a query and was announced on the cut of another.
    (0..60).into_par_iter().chain([145]).for_each(|seed| {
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
