//! A site that says what no honest one would, in messages that are within every bound on their size.

use safezone_protocol::{Change, KeySet, SiteId, Status};

use crate::stage::{KEYED_CONFIG, Stage};

/// Each new stream costs the leader a pass through all that it holds.
#[test]
fn a_site_that_keeps_breaking_its_stream_gets_a_new_one_only_once_a_second() {
    let mut stage = Stage::keyed(1, "value = 'mean(status >= 500)'\nabove = 0.1\n");
    stage.forgery = Some(|report| report.ledgers.iter_mut().for_each(|(_, it)| it.chunk.received = u64::MAX));
    let starts = stage.run(20_000).matches("site-2  probe, start a stream").count();
    assert!((5..=25).contains(&starts), "{starts} streams");

    stage.set(0, "acme", [1_000, 1_000]);
    let transcript = stage.run(3_000);
    assert!(stage.has_paged(), "{transcript}");
}

#[test]
fn a_site_that_states_more_floors_than_there_are_goals_is_missing() {
    let mut stage = Stage::new(1);
    stage.forgery = Some(|report| {
        let promises = report.samples.iter_mut().filter_map(|sample| sample.promise.as_mut());
        promises.for_each(|promise| promise.floors = promise.floors.repeat(1_000));
    });
    stage.run(15_000);
    let is_missing =
        |status: &Status| matches!(status, Status::Uncertain { missing, .. } if missing == &[SiteId(2)]);
    assert!(stage.changes.iter().any(|change| is_missing(&change.status)));
}

#[test]
fn a_site_that_is_flooded_under_many_rules_is_not_missing() {
    let errors = "value = 'mean(status >= 500)'\nabove = 0.1\n";
    let more = (1..32).map(|nth| format!("[[rule]]\nname = 'r{nth}'\nby = ['customer']\n{errors}"));
    let config = format!("lease = '1s'\n{KEYED_CONFIG}{errors}{}", String::from_iter(more));
    let mut stage = Stage::with_config(1, &config);
    stage.set(2, "acme", [1_000, 1_000]);
    stage.run(3_000);
    stage.changes.clear();
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::of((0..260_000).map(|nth| nth << 14)));
    for rules in [8, 16, 24, 32] {
        stage.rules_with_gaps = rules;
        stage.run(500);
    }
    stage.run(12_000);
    let uncertain = |change: &&Change| matches!(change.status, Status::Uncertain { .. });
    assert_eq!(stage.changes.iter().find(uncertain), None);
    assert_eq!(stage.first().0.blind_rules().unwrap().len(), 32);
}

/// The stage's tables take any key, as a hostile site's would.
#[test]
fn a_name_that_no_honest_site_could_have_is_neither_stored_nor_passed_on() {
    let mut stage = Stage::keyed(3, "value = 'mean(status >= 500)'\nabove = 0.1\nmax_key_bytes = 16\n");
    let long = "x".repeat(1_000);
    stage.set(2, &long, [1_000, 1_000]);
    let mut transcript = stage.run(15_000);
    stage.dead = Some(0);
    transcript += &stage.run(15_000);
    stage.set(0, "acme", [1_000, 1_000]);
    transcript += &stage.run(3_000);
    assert!(stage.has_paged(), "{transcript}");
    assert!(stage.longest_order < long.len(), "{}", stage.longest_order);
    for change in &stage.changes {
        assert!(!format!("{:?}", change.group).contains(&long));
        if let Status::Uncertain { missing, .. } = &change.status {
            assert!(missing.iter().all(|site| *site == SiteId(2)), "{transcript}");
        }
    }
}
