//! A page that the store has forgotten does not end on a SAFE that may lack the input of the site at fault.

use super::*;

/// SAFE over the sites 1 and 2. Site 0 is on maintenance, or else is among them.
fn safe(is_excused: bool) -> Status {
    let mut found = decision(false);
    let cut = Arc::make_mut(&mut found.cut);
    if is_excused {
        cut.excluded.push(SiteId(0));
    } else {
        cut.inputs.insert(0, Inputs { site: SiteId(0), log: LogId(9), span: None });
    }
    Status::Safe(found)
}

/// The second at which an alert that only Alertmanager lists is over, if its rule has these statuses from these seconds on.
fn ends_at(statuses: &[(u64, Status)]) -> Option<u64> {
    ends_under("1m", statuses)
}

fn ends_under(window: &str, statuses: &[(u64, Status)]) -> Option<u64> {
    let mut story = Story::new(&format!("window = '{window}'"));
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
        assert_eq!(ends_at(&[(1, away), (20, safe(false))]), Some(24));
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
    let end = ends_under("1h", &[(1, refusal), (200, safe(false))]);
    assert_eq!(end, None, "it ends while most of the window lacks that site");
}
