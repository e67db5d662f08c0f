//! What a replica answers for a key that has no change of its own. Sites 0 and 1 are in `eu`, and site 2 is in `us`.

use safezone_protocol::{Bounds, Caveat, KeySet};
use safezone_store::json::{ReasonCode, State};

use crate::floods::{ERRORS, settled};
use crate::stage::{KEYED_CONFIG, Stage};

const FAILING: [i128; 2] = [2_000, 1_000];
const HEALTHY: [i128; 2] = [2_000, 0];

fn with_regions() -> Stage {
    let config = KEYED_CONFIG.replace(r#"["customer"]"#, "['customer', 'site.region']");
    let mut stage = Stage::with_config(1, &format!("{config}{ERRORS}"));
    stage.run(2_000);
    stage.edit_fleet(|fleet| {
        for (site, region) in fleet.sites.iter_mut().zip(["eu", "eu", "us"]) {
            site.labels.insert("region".into(), region.into());
        }
    });
    stage.run(5_000);
    stage
}

fn answer(stage: &Stage, customer: &str) -> (State, u64) {
    let status = stage.look_up(&[customer]).unwrap();
    (status.status, status.epoch)
}

#[test]
fn the_safe_of_a_calm_key_names_a_cut_with_its_own_sites_while_another_region_fires() {
    let mut stage = with_regions();
    stage.set(2, "acme", FAILING);
    stage.run(3_000);
    assert_eq!(stage.look_up(&["acme", "us"]).unwrap().status, State::Firing);
    let calm = stage.look_up(&["acme", "eu"]).unwrap();
    assert_eq!(calm.status, State::Safe);
    assert_eq!(stage.sites_in_cut(calm.epoch), ["site-0", "site-1", "site-2"]);
    assert_eq!(stage.look_up(&["acme", "mars"]).unwrap().reason_code, Some(ReasonCode::NoSites));
}

#[test]
fn a_calm_key_has_the_reason_that_holds_in_its_own_region_now() {
    let mut stage = with_regions();
    let reasons =
        |stage: &Stage| ["eu", "us"].map(|it| stage.look_up(&["acme", it]).unwrap().reason_code.unwrap());
    stage.filling = true;
    stage.run(12_000);
    assert_eq!(reasons(&stage), [ReasonCode::Filling; 2]);
    (stage.filling, stage.caveat) = (false, Some(Caveat::ShortLog));
    stage.run(12_000);
    assert_eq!(reasons(&stage), [ReasonCode::ShortLog; 2]);
    stage.cut_off.insert((0, 0));
    stage.run(12_000);
    assert_eq!(reasons(&stage), [ReasonCode::MissingSites, ReasonCode::ShortLog]);
}

#[test]
fn a_key_that_becomes_unwatched_changes_its_epoch_with_its_status() {
    let mut stage = settled("", Bounds::default());
    stage.set(0, "acme", FAILING);
    stage.run(3_000);
    let mut turned_away = Vec::new();
    for key in ["first", "second"] {
        let (status, before) = answer(&stage, key);
        assert_eq!(status, State::Safe);
        turned_away.push(KeySet::hash(key.as_bytes()));
        (stage.crowded, stage.turned_away) = (Some(2), KeySet::of(turned_away.clone()));
        stage.run(3_000);
        let (status, after) = answer(&stage, key);
        assert_eq!(status, State::Uncertain);
        assert!(
            after > before && stage.changes.iter().any(|it| it.epoch.0 == after),
            "one epoch has two statuses"
        );
    }
}

#[test]
fn the_epoch_of_a_key_does_not_go_back_when_its_recovery_leaves_the_history() {
    let mut stage = settled("", Bounds::default());
    let turn = |stage: &mut Stage, keys: &[String]| {
        for sums in [FAILING, HEALTHY] {
            keys.iter().for_each(|key| stage.set(0, key, sums));
            stage.run(3_000);
        }
    };
    stage.set(0, "acme", FAILING);
    turn(&mut stage, &["bolt".into()]);
    let recovery = stage.last_change.clone().unwrap();
    assert!(!recovery.group.is_empty(), "one recovery restates the rule");
    turn(&mut stage, &["cove".into()]);
    assert_eq!(answer(&stage, "bolt"), (State::Safe, recovery.epoch.0));

    // Recoveries are not kept for ever. A later change of the rule speaks for them.
    turn(&mut stage, &Vec::from_iter((0..1_000).map(|nth| format!("c{nth}"))));
    let own = stage.changes.iter().rfind(|it| it.group.is_empty()).unwrap();
    assert!(own.epoch > recovery.epoch);
    assert_eq!(answer(&stage, "bolt"), (State::Safe, own.epoch.0));
}
