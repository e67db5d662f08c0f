mod blind;
mod edges;
mod excuses;
mod hand_overs;
mod incidents;
mod kinds;
mod narrowed;
mod overload;
mod paging;
mod pairs;
mod planted;
mod rolling;
mod saved;
mod score;
mod shrinking;
mod sites;
mod still;
mod stories;
mod takeovers;
mod tampered;
mod wrong_or_late;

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
    let crossing_ms = draw::scout(&traffic).0[0].when_ms.start;
    (Plan { boot_ms: 30_000, ..Plan::new(seed, traffic) }, crossing_ms)
}

fn episode(at_ms: u64, for_ms: u64, fault: Fault) -> Episode {
    Episode { at_ms, cue: None, for_ms, fault }
}

/// A drawn plan may break a promise only if that very plan is saved as a known failure, under the name of its seed.
fn assert_keeps_the_promises_or_is_known(plan: &Plan, name: &str, arguments: &str) -> Verdict {
    let verdict = run(plan).verdict;
    let mut broken = verdict.broken.clone();
    let path = saved::folder().join(format!("first/{name}.toml"));
    if path.exists() {
        let known = Saved::load(&path).unwrap();
        let drawn = Saved { plan: plan.clone(), ..known.clone() };
        assert!(
            drawn.text().unwrap() == known.text().unwrap(),
            "{name} is no longer what its seed draws. crates/lab/plans/README.md says what to do"
        );
        broken.retain(|broken| !known.expects(broken));
    }
    assert_eq!(broken, [], "replay it with `safezone-lab sim {arguments}`");
    verdict
}

#[test]
fn the_first_200_seeds_break_no_promise() {
    let judge = |seed: u64| {
        assert_keeps_the_promises_or_is_known(&Plan::draw(seed), &seed.to_string(), &format!("--seed {seed}"))
    };
    let verdicts: Vec<Verdict> = (0..200).into_par_iter().map(judge).collect();
    // Known failures are left out, since their lateness has another cause than loss.
    let mut rate = promises::LossRate::default();
    verdicts.iter().filter(|verdict| verdict.broken.is_empty()).for_each(|verdict| rate.add(verdict));
    assert!(!rate.is_empty() && rate.is_allowed(), "{rate}");
}

#[test]
fn no_advice_and_random_advice_cause_no_wrong_status() {
    (0..60).into_par_iter().for_each(|seed| {
        for (policy, name, argument) in [(Policy::None, "no", "none"), (Policy::Random, "random", "random")] {
            assert_keeps_the_promises_or_is_known(
                &Plan { policy, ..Plan::draw(seed) },
                &format!("{seed}-{name}-advice"),
                &format!("--seed {seed} --policy {argument}"),
            );
        }
    });
}

#[test]
fn crowds_of_keys_keep_their_sums_and_waits_through_edits_restarts_and_takeovers() {
    let generator = Generator { is_crowded: true, ..Generator::default() };
    (0..24).into_par_iter().for_each(|seed| {
        let (name, arguments) = (format!("{seed}-crowded"), format!("--seed {seed} --crowded"));
        assert_keeps_the_promises_or_is_known(&generator.draw(seed), &name, &arguments);
    });
}

#[test]
fn crowds_of_keys_keep_them_also_where_sites_restart_from_checkpoints_and_have_lost_their_old_records() {
    let generator = Generator { is_crowded: true, has_checkpoints: true, ..Generator::default() };
    (24..40).into_par_iter().for_each(|seed| {
        let name = format!("{seed}-crowded-checkpoints");
        let arguments = format!("--seed {seed} --crowded --checkpoints");
        assert_keeps_the_promises_or_is_known(&generator.draw(seed), &name, &arguments);
    });
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [(); 2].map(|()| serde_json::to_string(&run(&Plan::draw(7)).record).unwrap());
    assert!(first == second);
}
