//! A site that says what no honest one would, in messages that are within every bound on their size.

use safezone_protocol::{SiteId, Status};

use crate::stage::Stage;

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
