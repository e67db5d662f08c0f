//! A page parts from its status only for input that no status counts, and only for as long as the guarantees say.

use safezone_coordinator::json::{Phase, State};

use super::incidents::{BY, ERRORS, OUTAGE, away, falsified, requests, story, story_of};
use super::wrong_or_late::find;
use super::*;
use crate::promises::Promise;
use crate::promises::Severity::{Late, Wrong};

/// It does nothing but make the run last until this second.
pub(super) fn end_at(second: u64) -> Episode {
    episode(1000 * second, 1, Fault::Drought(Vec::new()))
}

fn refusals(for_ms: u64) -> [Episode; 2] {
    [3, 4].map(|site| episode(50_000, for_ms, Fault::LateInput(site, 100)))
}

#[test]
fn a_withheld_page_is_owed_once_the_refusal_has_left_the_window() {
    let mut record = story(OUTAGE, BY[0], &[], &refusals(100_000));
    // The sites are said to have had no more records to turn away after ten seconds.
    record.refusals.iter_mut().for_each(|it| it.when_ms.end = it.when_ms.start + 10_000);
    let verdict = falsified(&record, Vec::clear);
    assert!(find(&verdict, Promise::OnePage, Wrong).evidence.contains("nobody was paged"));
}

#[test]
fn a_refusal_that_goes_on_withholds_a_page_for_only_two_minutes_and_a_window() {
    let verdict = falsified(&story(OUTAGE, BY[0], &[], &refusals(170_000)), Vec::clear);
    find(&verdict, Promise::PageInTime, Wrong);
}

#[test]
fn a_site_that_was_only_cut_off_or_paused_withholds_no_page_after_its_return() {
    let restarts = [3, 4].map(|site| episode(50_000, 12_000, Fault::Kill(Target::Site(site), Disk::Intact)));
    let mut record = story(OUTAGE, BY[0], &[], &restarts);
    record.restarts.clear();
    assert!(find(&promises::check(&record), Promise::OnePage, Late).evidence.contains("nobody was paged"));
}

#[test]
fn a_refusal_withholds_no_page_of_a_total_that_is_neither_low_nor_compared_with_its_past() {
    let rule = "value = 'sum(status >= 500) - count() / 5', above = 1";
    let record = story(rule, BY[0], &[(0, 55..100)], &refusals(60_000));
    find(&falsified(&record, Vec::clear), Promise::PageInTime, Wrong);
}

#[test]
fn records_without_keys_withhold_a_page_only_at_their_own_site_and_for_two_minutes_and_a_window() {
    for (keyless_sites, until) in [([3, 4], 230), ([0, 1], 100)] {
        let good = (0..5).map(|site| requests(site, 200, 0..if site < 3 { 400 } else { 50 }));
        let keyless =
            keyless_sites.map(|site| Flow { prefix: String::new(), ..requests(site, 200, 50..400) });
        let record = story_of(OUTAGE, BY[1], good.chain(keyless).collect(), &[end_at(until)]);
        find(&falsified(&record, Vec::clear), Promise::PageInTime, Wrong);
    }
}

#[test]
fn a_kept_page_is_owed_its_resolution_once_its_site_is_back_and_well() {
    let episodes = [episode(60_000, 40_000, Fault::Maintenance(0)), away(0, 70..95), end_at(130)];
    let mut record = story(ERRORS, BY[0], &[(0, 50..80)], &episodes);
    let is_kept = |it: &&promises::Sighting| {
        it.status.status == State::Safe
            && it.status.incident.as_ref().is_some_and(|it| it.phase == Phase::Held)
    };
    let kept = record.sightings.iter().find(is_kept).unwrap().status.clone();
    for seen in record.sightings.iter_mut().filter(|seen| seen.status.epoch > kept.epoch) {
        seen.status.incident.clone_from(&kept.incident);
    }
    let verdict = falsified(&record, |pages| pages.truncate(1));
    assert!(
        verdict.broken.iter().any(|it| it.evidence.contains("its page stayed open")),
        "{:#?}",
        verdict.broken
    );
}

#[test]
fn a_held_incident_hides_no_recovery_unless_a_site_was_on_maintenance() {
    // It recovers while one site is on maintenance and another is missing. A failure elsewhere is still waiting as both are back.
    let episodes =
        [away(3, 64..102), episode(65_000, 35_000, Fault::Maintenance(0)), away(0, 70..95), end_at(140)];
    let mut record = story(&format!("{ERRORS}, for = '20s'"), BY[0], &[(0, 35..80), (1, 85..125)], &episodes);
    record.maintenance.clear();
    let broken = promises::check(&record).broken;
    assert!(broken.iter().any(|it| it.evidence.contains("it was firing, and is not back")), "{broken:#?}");
}
