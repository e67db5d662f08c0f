//! One incident is one page, although some site is always missing.
//!
//! Each story says what on-call is told. [`super::paging`] shows that the checker would notice anything else.

use std::ops::Range;

use safezone_rules::RuleSet;

use super::wrong_or_late::{find, sound};
use super::*;
use crate::bench::Silences;
use crate::promises::Severity::{Late, Wrong};
use crate::promises::{Page, Promise};

pub(super) const ERRORS: &str = "value = 'mean(status >= 500)', above = 0.1";
pub(super) const OUTAGE: &str = "value = 'count()', below = 350";
pub(super) const BY: [&str; 2] = ["[]", "['customer']"];

/// Ten requests a second at one site, between two instants in seconds.
pub(super) fn requests(site: usize, status: i64, when: Range<i64>) -> Flow {
    Flow {
        seed: 0,
        prefix: "acme".into(),
        name_bytes: 0,
        has_random_names: false,
        customers: 0..1,
        sites: vec![site],
        when_ms: 1000 * when.start..1000 * when.end,
        every_ms: 1000,
        is_random: false,
        records: 10,
        status,
        ..Flow::default()
    }
}

pub(super) fn away(site: usize, when: Range<u64>) -> Episode {
    episode(1000 * when.start, 1000 * (when.end - when.start), Fault::Isolate(Target::Site(site), Way::Both))
}

/// It does nothing but make the run last until this second.
pub(super) fn end_at(second: u64) -> Episode {
    episode(1000 * second, 1, Fault::Drought(Vec::new()))
}

pub(super) fn failover(at: u64) -> Episode {
    episode(1000 * at, 5000, Fault::Kill(Target::Leader, Disk::Intact))
}

/// The record of five even sites, at some of which half of all requests fail for a time.
pub(super) fn story(rule: &str, by: &str, failures: &[(usize, Range<i64>)], episodes: &[Episode]) -> Record {
    let good = (0..5).map(|site| requests(site, 200, 0..400));
    let bad = failures.iter().map(|(site, when)| requests(*site, 502, when.clone()));
    story_of(rule, by, good.chain(bad).collect(), episodes)
}

/// The same, with any requests.
pub(super) fn story_of(rule: &str, by: &str, flows: Vec<Flow>, episodes: &[Episode]) -> Record {
    sound(&plan_of(rule, by, flows, episodes))
}

fn plan_of(rule: &str, by: &str, flows: Vec<Flow>, episodes: &[Episode]) -> Plan {
    let rules = format!(
        "window = '10s'
         lease = '5s'
         fields.origin = {{ type = 'category', values = ['east', 'west', 'images'] }}
         fields.customer = {{ type = 'string', required = false }}
         fields.status = {{ type = 'number', required = false }}
         rule = [{{ name = 'errors', where = 'status > 0', by = {by}, {rule} }}]"
    );
    let rules = RuleSet::parse(&rules).unwrap().into();
    Plan { rules, flows, episodes: episodes.to_vec(), ..plan(1, 5, FLOOD).0 }
}

/// Asserts that pages fired or resolved in this order, each within some seconds of the run.
#[track_caller]
fn assert_pages(record: &Record, expected: &[(bool, Range<u64>)]) {
    let start_ms = record.from_ms - 33_000;
    let pages: Vec<_> =
        record.pages.iter().flatten().map(|it| (it.is_firing, (it.at_ms - start_ms) / 1000)).collect();
    let fits = |(page, (is_firing, when)): (&(bool, u64), &(bool, Range<u64>))| {
        page.0 == *is_firing && when.contains(&page.1)
    };
    assert!(pages.len() == expected.len() && pages.iter().zip(expected).all(fits), "{pages:?}");
}

fn falsified(record: &Record, falsify: impl FnOnce(&mut Vec<Page>)) -> Verdict {
    let mut record = record.clone();
    let pages = record.pages.as_mut().unwrap();
    falsify(pages);
    pages.sort_by_key(|page| page.at_ms);
    promises::check(&record)
}

#[test]
fn an_incident_pages_and_resolves_while_other_sites_come_and_go() {
    for by in BY {
        let record = story(ERRORS, by, &[(0, 50..70)], &[away(3, 35..68), away(4, 60..130), failover(72)]);
        assert_pages(&record, &[(true, 53..58), (false, 75..82)]);
    }
}

/// Site 0 has most of the traffic, is down for a window, and returns with 7% errors.
#[test]
fn a_site_that_returns_failing_pages_after_a_lease_however_its_rule_is_written() {
    let at_site_0 = |status, records, when| Flow { records, ..requests(0, status, when) };
    let own = [at_site_0(200, 100, -60..50), at_site_0(200, 93, 111..200), at_site_0(502, 7, 111..200)];
    let others = (1..5).map(|site| Flow { records: 1, ..requests(site, 200, -60..200) });
    let flows = Vec::from_iter(others.chain(own));
    let episodes = [episode(50_000, 60_000, Fault::Kill(Target::Site(0), Disk::Intact)), end_at(150)];
    for value in ["sum(status >= 500) / count()", "mean(status >= 500)"] {
        let plan = plan_of(
            &format!("value = '{value}', above = 0.04, window = '1m'"),
            BY[0],
            flows.clone(),
            &episodes,
        );
        let record = sound(&Plan { shippers: Some(crate::sim::Shippers::Nameless), ..plan });
        assert!(
            record.pages.iter().flatten().next().is_some_and(|it| it.at_ms < record.from_ms + 92_000),
            "{value}"
        );
    }
}

#[test]
fn a_pager_that_does_not_follow_the_incidents_is_caught() {
    let record = story(ERRORS, BY[0], &[(0, 40..60)], &[end_at(90)]);
    let says = |promise, severity, why: &str, falsify: &dyn Fn(&mut Vec<Page>)| {
        assert!(find(&falsified(&record, falsify), promise, severity).evidence.contains(why));
    };
    let later = |page: &Page| Page { at_ms: page.at_ms + 30_000, ..page.clone() };
    says(Promise::OnePage, Wrong, "nobody was paged", &Vec::clear);
    says(Promise::OnePage, Wrong, "nobody was paged", &|pages| pages[0].at_ms += 9000);
    says(Promise::OnePage, Late, "nobody was paged", &|pages| pages[0].at_ms += 5000);
    says(Promise::OnePage, Wrong, "its page stayed open", &|pages| pages[1].at_ms += 5000);
    says(Promise::OnePage, Wrong, "no change had opened it", &|pages| pages[0].epoch -= 1);
    says(Promise::OnePage, Wrong, "again after it had resolved", &|pages| pages.push(later(&pages[0])));
    says(Promise::IncidentLasts, Wrong, "no change had ended it", &|pages| pages[1].epoch = pages[0].epoch);
}

#[test]
fn a_wait_goes_on_while_sites_come_and_go() {
    for by in BY {
        let absences = [away(2, 35..75), away(3, 70..82), away(4, 78..150)];
        let record = story(&format!("{ERRORS}, for = '25s'"), by, &[(0, 50..120)], &absences);
        assert_pages(&record, &[(true, 78..91), (false, 124..136)]);
    }
}

/// No time between two outages is as long as the wait, so no status is ever owed.
#[test]
fn a_rule_that_stops_answering_is_caught_though_nobody_listened_to_the_pager() {
    // A site that leaves as a key begins to fail may explain that. So there one has left before, and the page is owed for certain.
    let in_turn = vec![away(2, 35..65), away(3, 60..90), away(4, 85..115), away(2, 110..150)];
    for (by, absences) in BY.into_iter().zip([in_turn, vec![away(2, 35..150)]]) {
        let mut record = story(&format!("{ERRORS}, for = '25s'"), by, &[(0, 50..120)], &absences);
        assert_pages(&record, &[(true, 78..91), (false, 124..136)]);
        (record.pages, record.hearing) = (None, None);
        assert_eq!(promises::check(&record).broken, []);
        assert_eq!(Silences::of(&record).broken(&record), []);

        for (silent_from, promise) in [(100, Promise::PageResolves), (70, Promise::PageInTime)] {
            let silent_ms = record.from_ms + 1000 * (silent_from - 33);
            record.sightings.retain(|seen| seen.at_ms < silent_ms);
            find(&promises::check(&record), promise, Wrong);
            let longest_ms = Silences::of(&record).longest_ms(&(silent_ms..u64::MAX));
            assert_eq!(longest_ms["errors"], record.until_ms - silent_ms);
        }
    }
}

#[test]
fn a_failing_site_that_goes_dark_holds_its_page_through_a_failover() {
    for by in BY {
        let record = story(ERRORS, by, &[(0, 50..110)], &[away(4, 35..140), away(0, 70..100), failover(85)]);
        assert_pages(&record, &[(true, 53..58), (false, 115..122)]);
    }
}

#[test]
fn a_failure_elsewhere_pages_while_the_first_waits_for_its_site() {
    for by in BY {
        let record = story(ERRORS, by, &[(0, 50..80), (1, 100..120)], &[away(0, 70..150)]);
        assert_pages(&record, &[(true, 54..59), (true, 103..108), (false, 103..108), (false, 150..160)]);
    }
}

#[test]
fn a_total_that_lacks_two_sites_pages_only_after_two_minutes() {
    let record = story(OUTAGE, BY[0], &[], &[away(3, 50..200), away(4, 50..200)]);
    assert_pages(&record, &[(true, 160..181), (false, 200..210)]);
}

#[test]
fn restarts_of_under_two_minutes_page_nobody_even_on_empty_disks() {
    for disk in [Disk::Intact, Disk::Empty] {
        let restarts = [(3, 100_000), (4, 115_000)]
            .map(|(site, for_ms)| episode(50_000, for_ms, Fault::Kill(Target::Site(site), disk)));
        for by in BY {
            assert!(story(OUTAGE, by, &[], &restarts).pages.unwrap().is_empty(), "{disk:?}, by {by}");
        }
    }
}

#[test]
fn the_first_60_fleets_that_are_never_whole_break_no_promise() {
    let generator = Generator { is_never_whole: true, ..Generator::default() };
    (0..60).into_par_iter().for_each(|seed| {
        let (name, arguments) = (format!("{seed}-never-whole"), format!("--seed {seed} --never-whole"));
        assert_keeps_the_promises_or_is_known(&generator.draw(seed), &name, &arguments);
    });
}

#[test]
fn the_first_40_fleets_whose_rows_are_edited_break_no_promise() {
    let generator = Generator { has_tables: true, ..Generator::default() };
    // In the last two, a row is edited while its key waits to recover, and just before a failover.
    (0..40).into_par_iter().chain([7_100_699, 7_100_953]).for_each(|seed| {
        let (name, arguments) = (format!("{seed}-tables"), format!("--seed {seed} --tables"));
        assert_keeps_the_promises_or_is_known(&generator.draw(seed), &name, &arguments);
    });
}
