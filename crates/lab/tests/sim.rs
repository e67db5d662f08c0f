//! `safezone-lab sim`, as its users run it.

use std::path::Path;
use std::process::Command;

use rayon::prelude::*;
use safezone_lab::scenario::Options;
use safezone_lab::sim::{Disk, Episode, Fault, Input, Plan, Saved, Target};

const CONFIG: &str = "
    window = '10s'
    fields.origin = { type = 'category', values = ['east', 'west', 'images'] }
    rule = [{ name = 'origin-concentration', value = 'entropy(origin)', below = 1.2 }]
";

/// Whether it succeeded, and what it printed.
fn sim(folder: &Path, arguments: &str) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_safezone-lab"));
    let output =
        command.current_dir(folder).arg("sim").args(arguments.split(' ')).output().expect("it starts");
    (output.status.success(), String::from_utf8_lossy(&output.stdout).into())
}

/// Three calm sites, which meet these faults a second apart.
fn plan(faults: Vec<Fault>) -> Saved {
    let duration = Some(std::time::Duration::from_secs(15));
    let options = Options { sites: Some(3), rate: Some(100.0), duration, ..Options::default() };
    let mut plan = Plan::new(1, Input::new("", CONFIG, &options).expect("it is valid"));
    let episode =
        |(fault, nth): (Fault, u64)| Episode { at_ms: 12_000 + 1000 * nth, cue: None, for_ms: 3000, fault };
    plan.episodes = faults.into_iter().zip(0..).map(episode).collect();
    Saved::new("A test.".into(), plan)
}

#[test]
fn a_failing_plan_is_marked_and_loses_its_mark_once_the_bug_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, path) = (folder.path(), folder.path().join("lost.toml"));
    let mut saved = plan(vec![Fault::SlowDisk(0), Fault::PowerLoss(Target::Site(0), Disk::Intact)]);
    saved.plan.acks_before_fsync = true;
    saved.save(&path).unwrap();
    assert!(!sim(folder, "--plan lost.toml").0);
    assert!(!sim(folder, "--saved .").0);
    assert!(sim(folder, "--saved . --mark Planted.").0);
    assert!(sim(folder, "--saved . --unmark").1.contains("1 fail as is known"));

    let mut saved = Saved::load(&path).unwrap();
    saved.plan.acks_before_fsync = false;
    saved.save(&path).unwrap();
    assert!(sim(folder, "--saved .").1.contains("1 known failures now pass"));
    assert!(sim(folder, "--saved . --unmark").0);
    assert_eq!(Saved::load(&path).unwrap().known_failure, None);
}

#[test]
fn a_run_that_panics_is_named_and_shrunk() {
    let folder = tempfile::tempdir().unwrap();
    // No site has this number.
    let saved = plan(vec![Fault::SlowDisk(0), Fault::FullDisk(99), Fault::Pause(Target::Leader)]);
    saved.save(&folder.path().join("panic.toml")).unwrap();
    let (is_ok, said) = sim(folder.path(), "--plan panic.toml --shrink");
    assert!(is_ok && said.contains("panicked at"), "{said}");
    let shrunk = Saved::load(&folder.path().join("panic-shrunk.toml")).unwrap();
    assert!(matches!(shrunk.plan.episodes[..], [Episode { fault: Fault::FullDisk(_), .. }]));
}

/// It takes two packets in a row that are lost, and not one. A wait of 350 ms for the active member's answer gives 8.
#[test]
fn a_far_pair_hardly_ever_changes_its_active_member_for_lost_packets() {
    let (folder, runs, sites) = (tempfile::tempdir().unwrap(), 40, 5);
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/plans/far-pair-takes-over.toml");
    let mut saved = Saved::load(Path::new(path)).unwrap();
    saved.plan.episodes.clear();
    saved.plan.links.site_loss = "2%".parse().unwrap();
    std::fs::write(folder.path().join("lossy.toml"), saved.text().unwrap()).unwrap();
    let story = |timing| sim(folder.path(), &format!("--plan lossy.toml --timing {timing}")).1;
    let spells: usize =
        (0..runs).into_par_iter().map(|timing| story(timing).matches(" Serve(").count()).sum();
    assert!((runs * sites..=runs * sites + 3).contains(&spells), "{spells} spells as the active member");
}
