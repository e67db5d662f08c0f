//! A page that the store has forgotten does not end on a SAFE that may lack the input of the site at fault.

use super::*;

/// SAFE with or without site 0, which may be on maintenance. As from the store, its cut has no inputs.
fn safe(is_excused: bool) -> Status {
    let cut = Arc::new(Cut { excluded: Vec::from_iter(is_excused.then_some(SiteId(0))), ..Cut::default() });
    Status::Safe(Decision { cut, ..decision(false) })
}

/// The second at which an alert that only Alertmanager lists is over, if its rule has these statuses from these seconds on.
fn ends_at(statuses: &[(u64, Status)]) -> Option<u64> {
    ends_under("window = '1m'", statuses)
}

fn ends_under(options: &str, statuses: &[(u64, Status)]) -> Option<u64> {
    let mut story = Story::new(options);
    let labels =
        labels::of_rule(Kind::Crossing, &rules("").rules()[0], &Group::default(), &BTreeMap::new(), None);
    (0..400).find(|&second| {
        for (_, status) in statuses.iter().filter(|(from, _)| *from == second) {
            story.store_change(second, Group::default(), status.clone());
        }
        story.catch_up(second);
        story.paging.fate_of(&labels, None, false, &story.news.stored) == Fate::Over
    })
}

#[test]
fn a_forgotten_page_ends_at_a_safe_that_lacks_nothing() {
    let behind =
        Status::Uncertain { reason: Reason::StoreBehind(SiteId(0)), missing: Vec::new(), partial: None };
    assert_eq!(ends_at(&[(1, behind), (10, safe(false))]), Some(10));
}

#[test]
fn a_forgotten_page_outlasts_two_minutes_of_maintenance() {
    assert_eq!(ends_at(&[(10, safe(true)), (50, safe(true))]), Some(130));
    assert_eq!(ends_at(&[(1, status("uncertain")), (10, safe(true))]), Some(130));
}

#[test]
fn a_forgotten_page_waits_for_the_first_records_of_a_site_that_returns() {
    for away in [status("uncertain"), safe(true)] {
        let statuses = [(1, away), (20, safe(false))];
        assert_eq!((ends_at(&statuses), ends_under("for = '1m'", &statuses)), (Some(24), Some(34)));
    }
}

#[test]
fn a_forgotten_page_waits_until_refused_records_would_have_left_the_window() {
    for reason in [Reason::NoKeys(SiteId(0)), Reason::Incomplete(SiteId(0), Caveat::SourceDown)] {
        let refusal = Status::Uncertain { reason, missing: Vec::new(), partial: Some(decision(false)) };
        assert_eq!(ends_at(&[(1, refusal), (20, safe(false))]), Some(80));
    }
}

/// See journal/bugs/forgotten-page-resolves-on-a-safe-that-lacks-input.md.
#[test]
#[should_panic(expected = "it ends while most of the window lacks that site")]
fn a_forgotten_page_waits_for_a_long_window_to_fill_after_a_refusal() {
    let refusal = Status::Uncertain { reason: Reason::NoKeys(SiteId(0)), missing: Vec::new(), partial: None };
    let end = ends_under("window = '1h'", &[(1, refusal), (200, safe(false))]);
    assert_eq!(end, None, "it ends while most of the window lacks that site");
}
