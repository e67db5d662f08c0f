//! The plans in `crates/lab/plans`, and the form that they are kept in.

use std::path::{Path, PathBuf};

use super::*;
use crate::promises::{Broken, Promise, Severity};

pub fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("plans")
}

#[test]
fn saved_plans_break_no_promise_but_their_known_failures() {
    let files = Saved::files(&folder()).unwrap();
    assert!(!files.is_empty());
    let surprise = |path: &PathBuf| {
        let saved = Saved::load(path).unwrap();
        let failure = saved.failures(saved.timings).into_iter().find(|it| !saved.expects(&it.broken))?;
        Some(format!("--plan {} --timing {}: {}", path.display(), failure.timing, failure.broken))
    };
    let surprises: Vec<String> = files.par_iter().filter_map(surprise).collect();
    assert!(surprises.is_empty(), "replay these with `safezone-lab sim`:\n{}", surprises.join("\n"));
}

#[test]
fn a_plan_runs_the_same_after_it_was_saved() {
    (0..24).into_par_iter().for_each(|seed| {
        let drawn = Saved::new(String::new(), Plan::draw(seed));
        let loaded = Saved::parse(&drawn.text().unwrap()).unwrap();
        let [before, after] = [drawn, loaded].map(|it| serde_json::to_string(&run(&it.plan).record).unwrap());
        assert!(before == after, "seed {seed}");
    });
}

#[test]
fn a_misspelt_field_is_refused() {
    let text = Saved::new(String::new(), plan(1, 3, FLOOD).0).text().unwrap();
    let error = Saved::parse(&format!("polcy = 'none'\n{text}")).unwrap_err();
    assert!(error.to_string().contains("polcy"), "{error}");
}

#[test]
fn a_known_failure_excuses_no_other_promise_and_known_lateness_no_wrong_answer() {
    let broken =
        |promise, severity| Broken { promise, severity, at_ms: 0, lasted_ms: 0, evidence: "".into() };
    let mut saved = Saved::new(String::new(), plan(1, 3, FLOOD).0);
    saved.mark([&broken(Promise::AlertInTime, Severity::Late)], "It is slow.");
    let saved = Saved::parse(&saved.text().unwrap()).unwrap();
    assert!(saved.expects(&broken(Promise::AlertInTime, Severity::Late)));
    assert!(!saved.expects(&broken(Promise::AlertInTime, Severity::Wrong)));
    assert!(!saved.expects(&broken(Promise::RecoveryInTime, Severity::Late)));
}
