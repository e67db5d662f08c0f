//! A site that says what no honest one would, in messages that are within every bound on their size.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use safezone_protocol::message::keyed::{KeyedReport, Update};
use safezone_protocol::message::{FromSite, Report};
use safezone_protocol::{KeySet, SiteId, Status};
use safezone_rules::GroupKey;

use crate::stage::{KEYED_CONFIG, Stage};

/// The last site sends 160 of these updates at once, after a first. Gives how many the leader has taken.
fn burst(stage: &mut Stage, first: Update, later: Update) -> u32 {
    thread_local!(static LAST: RefCell<Option<Report>> = const { RefCell::new(None) });
    stage.forgery = Some(|report| report.keyed.iter().for_each(|_| LAST.set(Some(report.clone()))));
    stage.run(5_000);
    let honest = LAST.take().unwrap();
    let (leader, now) = stage.first();
    for nth in 0..=160 {
        // The fleet view shows the size that the last update gave, so that counts them.
        let update = if nth == 0 { &first } else { &later };
        let update = Update { number: 1_000 + u64::from(nth), size: nth, ..update.clone() };
        let section = KeyedReport { updates: vec![Arc::new(update)], ..honest.keyed[0].1.clone() };
        let report = Report { keyed: vec![(0, section)], standing: None, ..honest.clone() };
        _ = leader.handle_message(now, SiteId(2), FromSite::Report(report));
    }
    4 * leader.sites(now).unwrap()[2].records.ilog2()
}

#[test]
fn small_updates_to_a_large_stream_are_taken_no_faster_than_the_leader_can_afford() {
    let start = Update { start: Some(1), ticks: 1_000, ..Update::default() };
    let far_number = Update { named: vec![1_000_000], names: vec![GroupKey::new(["x"])], ..start.clone() };
    let [mut listing, mut amending] = [start.clone(), Update { amends_unwatched: true, ..Update::default() }];
    (listing.window.crowded, listing.window.unwatched) = (true, KeySet::of(0..260_000));
    (amending.window.crowded, amending.window.unwatched) = (true, KeySet::of([7]));
    let cases = [
        (start, Update::default(), 160..161),
        (far_number.clone(), far_number, 20..30),
        (listing, amending, 88..96),
    ];
    for (first, later, affordable) in cases {
        let mut stage = Stage::keyed(1, "value = 'mean(status >= 500)'\nabove = 0.1\n");
        let taken = burst(&mut stage, first, later);
        assert!(affordable.contains(&taken), "{taken} were taken");

        // The site never sends the rest again, and a key that fails elsewhere pages in time all the same.
        stage.lost_reports[2] = usize::MAX;
        stage.set(0, "acme", [1_000, 1_000]);
        let transcript = stage.run(3_000);
        assert!(stage.has_paged(), "{transcript}");
    }
}

/// This one is honest. Its table is full, and at each beat of 0.5 s it turns one more key away, or one such key leaves its window.
#[test]
fn a_site_that_is_flooded_under_many_rules_is_not_missing() {
    let errors = "value = 'mean(status >= 500)'\nabove = 0.1\n";
    let more = (1..32).map(|nth| format!("[[rule]]\nname = 'r{nth}'\nby = ['customer']\n{errors}"));
    let config = format!("lease = '1s'\n{KEYED_CONFIG}{errors}{}", String::from_iter(more));
    let mut stage = Stage::with_config(1, &config);
    stage.set(2, "acme", [1_000, 1_000]);
    stage.run(3_000);
    thread_local!(static FLOODED: RefCell<BTreeSet<usize>> = const { RefCell::new(BTreeSet::new()) });
    stage.forgery = Some(|report| {
        for (rule, section) in &mut report.keyed {
            for update in section.updates.iter_mut().map(Arc::make_mut) {
                // They begin one after another, since no report has room for all of the lists.
                let has_begun = FLOODED.with_borrow(|it| it.contains(rule));
                let begins = !has_begun && *rule as u64 / 8 == update.number % 4;
                FLOODED.with_borrow_mut(|it| it.extend(begins.then_some(*rule)));
                if begins || has_begun {
                    let keys = if begins { KeySet::of(0..260_000) } else { KeySet::of([7]) };
                    (update.window.crowded, update.window.unwatched) = (true, keys);
                    update.amends_unwatched = has_begun;
                }
            }
        }
    });
    stage.changes.clear();
    stage.run(14_000);
    assert_eq!(FLOODED.take().len(), 32);
    let is_missing =
        |status: &Status| matches!(status, Status::Uncertain { missing, .. } if !missing.is_empty());
    assert!(!stage.changes.iter().any(|change| is_missing(&change.status)), "it is missing");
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
