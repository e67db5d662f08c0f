//! An edit lists the value of a category in `by` that has been failing as "other", or stops listing one.

use safezone_protocol::{Caveat, Gap, Gaps, Reason, Status};

use crate::groups::{ERRORS, FAILING, HEALTHY};
use crate::stage::Stage;

const TWO: &str = "'acme', 'bolt'";
const THREE: &str = "'acme', 'bolt', 'cove'";

/// Under a lease and over one, in seconds.
const WAITS: [u64; 2] = [8, 25];

fn rules(values: &str, wait_s: u64) -> String {
    let fields = format!("status.type = 'number'\ncustomer = {{ type = 'category', values = [{values}] }}");
    format!(
        "window = '5s'\n[fields]\n{fields}\n[[rule]]\nname = 'errors'\nby = ['customer']\n{ERRORS}for = '{wait_s}s'"
    )
}

/// The keys with an open page, each time that those change. Changes that are made at one instant count as one.
fn open_pages(stage: &Stage) -> Vec<String> {
    let (mut open, mut story) = (Vec::new(), Vec::new());
    for together in stage.changes.chunk_by(|a, b| a.at_unix_ms == b.at_unix_ms) {
        for (key, incident) in together.iter().filter_map(|it| Some((&it.group.0.first()?.1, it.incident?))) {
            open.retain(|(other, _)| other != key);
            open.extend(incident.is_live().then_some((key.as_str(), incident.id)));
        }
        open.sort_unstable();
        story.push(open.clone());
    }
    story.dedup();
    story.into_iter().skip(1).map(|open| Vec::from_iter(open.iter().map(|(key, _)| *key)).join(" ")).collect()
}

fn cove_fails(coordinators: u8, values: &str, wait_s: u64) -> Stage {
    let mut stage = Stage::with_config(coordinators, &rules(values, wait_s));
    stage.set(0, "cove", FAILING);
    stage.run(50_000);
    stage
}

fn run_past_the_switch(stage: &mut Stage) {
    stage.run(3_000);
    assert_eq!(stage.rules().switches().count(), 1);
    assert!((0..900).any(|_| (stage.run(100), stage.rules().switches().count()).1 == 0), "it never switches");
    stage.run(3_000);
}

#[test]
fn a_page_stays_open_when_the_value_that_is_failing_as_other_is_listed() {
    for wait_s in WAITS {
        let mut stage = cove_fails(1, TWO, wait_s);
        stage.apply_rules(&rules(THREE, wait_s));
        run_past_the_switch(&mut stage);
        assert_eq!(open_pages(&stage), ["other", "cove other", "cove"]);
        assert_eq!((stage.answer_for("cove"), stage.answer_for("bolt")), (Some("FIRING"), Some("SAFE")));
        // The next incident is pending, and then fires, like any other.
        stage.set(0, "acme", FAILING);
        stage.run(wait_s * 1000 - 500);
        assert_eq!(stage.answer_for("acme"), Some("SAFE"));
        stage.run(20_000);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    }
}

#[test]
fn a_page_stays_open_when_the_value_that_is_failing_is_no_longer_listed() {
    for wait_s in WAITS {
        let mut stage = cove_fails(1, THREE, wait_s);
        stage.apply_rules(&rules(TWO, wait_s));
        run_past_the_switch(&mut stage);
        assert_eq!(open_pages(&stage), ["cove", "cove other", "other"]);
    }
}

#[test]
fn a_page_stays_open_whenever_the_leader_is_lost_around_the_switch() {
    for (wait_s, offset_ms) in WAITS.into_iter().flat_map(|it| (0..12).map(move |nth| (it, nth * 20))) {
        for lead_ms in [100, 4_000] {
            let mut stage = cove_fails(3, TWO, wait_s);
            stage.apply_rules(&rules(THREE, wait_s));
            stage.run((18 + wait_s) * 1000 - lead_ms + offset_ms);
            stage.dead = Some(0);
            stage.run(60_000);
            // A new leader may open the one page and end the other in a single step.
            let pages = Vec::from_iter(open_pages(&stage).into_iter().filter(|open| open != "cove other"));
            assert_eq!(pages, ["other", "cove"], "{wait_s} s, {lead_ms} - {offset_ms} ms");
        }
    }
}

#[test]
fn a_value_that_is_pending_as_other_when_it_is_listed_pages_in_time() {
    let mut stage = Stage::with_config(1, &rules(TWO, 8));
    stage.run(15_000);
    stage.set(0, "cove", FAILING);
    stage.run(6_000);
    stage.apply_rules(&rules(THREE, 8));
    stage.run(5_000);
    assert_eq!(open_pages(&stage), ["other"]);
    run_past_the_switch(&mut stage);
    assert_eq!(open_pages(&stage), ["other", "cove other", "cove"]);
}

#[test]
fn a_wait_that_spans_the_switch_is_neither_longer_nor_shorter_nor_in_doubt() {
    for key in ["acme", "cove"] {
        let mut stage = Stage::with_config(1, &rules(TWO, 8));
        stage.run(15_000);
        stage.apply_rules(&rules(THREE, 8));
        stage.run(21_000);
        stage.set(0, key, FAILING);
        stage.run(7_900);
        assert_eq!((stage.rules().switches().count(), open_pages(&stage).len()), (0, 0));
        stage.run(3_000);
        assert_eq!(open_pages(&stage), [key]);
        let is_doubt =
            |status: &Status| matches!(status, Status::Uncertain { reason: Reason::UnknownPast, .. });
        assert!(!stage.changes.iter().any(|change| is_doubt(&change.status)), "a pending key is in doubt");
    }
}

#[test]
fn an_incident_outlasts_the_switch_and_one_that_has_ended_does_not_return() {
    let mut stage = cove_fails(1, TWO, 8);
    stage.apply_rules(&rules(THREE, 8));
    stage.set(0, "acme", FAILING);
    stage.run(14_000);
    stage.set(0, "cove", HEALTHY);
    run_past_the_switch(&mut stage);
    stage.run(20_000);
    assert_eq!(open_pages(&stage), ["other", "acme other", "acme"]);
}

#[test]
fn a_new_version_takes_over_as_soon_as_the_old_ones_field_has_gone_from_every_site() {
    let mut stage = cove_fails(1, TWO, 25);
    stage.apply_rules(&rules(TWO, 25).replace("status", "code"));
    let gap = Gap {
        is_growing: true,
        ..Gap::up_to(Caveat::AbsentField("status".into()), Stage::tick_ending(50.0))
    };
    for (site, pending) in [1, 1, 0].into_iter().enumerate() {
        stage.gaps[site] = Gaps::from_iter([gap.clone()]);
        stage.run(3_000);
        assert_eq!(stage.rules().switches().count(), pending);
    }
    assert_eq!(open_pages(&stage), ["other"]);
}

#[test]
fn a_switch_that_the_store_has_lost_is_not_put_off() {
    let mut stage = cove_fails(1, TWO, 25);
    stage.apply_rules(&rules(THREE, 25));
    stage.run(1_000);
    let backup = stage.back_up();
    run_past_the_switch(&mut stage);
    stage.restore(backup);
    stage.installs = 0;
    stage.run(6_000);
    assert_eq!(
        (stage.rules().switches().count(), stage.installs, stage.back_up().lineage.lost),
        (0, 0, None)
    );
}
