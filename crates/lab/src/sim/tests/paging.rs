//! The checker catches a breach of each of the nine rules of `docs/paging.md`.
//!
//! Each story is played, and then retold with other incidents. What really happened must pass when it is retold in the same way.

use std::ops::Range;

use safezone_coordinator::json::{Incident, IncidentState, Partial, Phase, State};
use safezone_protocol::Tick;

use self::Turn::*;
use super::incidents::{BY, ERRORS, OUTAGE, away, end_at, failover, requests, story, story_of};
use super::*;
use crate::promises::{Channel, Promise, Sighting};

/// What an incident is said to do.
#[derive(Clone, Copy)]
enum Turn {
    /// In place of the last, if that is live.
    Opens,
    IsHeldFor(usize),
    IsHeldForBoth(usize, usize),
    Reopens,
    Ends,
}

fn ms_at(record: &Record, second: u64) -> u64 {
    record.from_ms + 1000 * second - 33_000
}

/// What the checker says of the pages, had the story's one alert taken these turns at these seconds.
fn retold(record: &Record, turns: &[(u64, Turn)]) -> Vec<String> {
    let mut record = Record { pages: None, ..record.clone() };
    record.hearing.as_mut().unwrap().unconfirmed.clear();
    let is_keyed = record.ledger.configs()[0].rules()[0].is_keyed();
    let mut status = record.sightings.last().unwrap().status.clone();
    status.group.extend(is_keyed.then(|| ("customer".into(), "acme0".into())));
    (status.status, status.incident) = (State::Uncertain, None);
    record.sightings.retain(|seen| seen.status.group != status.group);
    for &(second, turn) in turns {
        let (at_ms, last) = (ms_at(&record, second), status.incident.take());
        let tick = Tick::at(at_ms) - 2;
        (status.epoch, status.cut_tick, status.changed_at_unix_ms) = (status.epoch + 1, Some(tick.0), at_ms);
        let across = matches!(turn, Opens | Reopens);
        status.partial = Some(Partial { across, value: None, pending_since_tick: None });
        let (id, started_at_unix_ms) = match turn {
            Opens => (status.epoch, tick.end_ms()),
            _ => last.map(|it| (it.id, it.started_at_unix_ms)).unwrap(),
        };
        let (state, phase, waiting_for) = match turn {
            Opens | Reopens => (IncidentState::Open, Phase::Open, Vec::new()),
            IsHeldFor(site) => (IncidentState::Open, Phase::Held, vec![format!("site-{site}")]),
            IsHeldForBoth(a, b) => {
                (IncidentState::Open, Phase::Held, [a, b].map(|it| format!("site-{it}")).into())
            }
            Ends => (IncidentState::Ended, Phase::Ended, Vec::new()),
        };
        let (value, ended_at_unix_ms) = (None, None);
        status.incident = Some(Incident {
            id,
            state,
            phase,
            value,
            started_at_unix_ms,
            ended_at_unix_ms,
            waiting_for,
            shadow: false,
        });
        let channel = Channel::Stream { resumed: false };
        record.sightings.push(Sighting { client: 9, channel, at_ms, status: status.clone() });
    }
    record.sightings.sort_by_key(|seen| seen.at_ms);
    let is_of_a_page = |evidence: &String| ["page", "incident"].iter().any(|word| evidence.contains(word));
    promises::check(&record).broken.into_iter().map(|it| it.evidence).filter(is_of_a_page).collect()
}

#[track_caller]
fn assert_passes(record: &Record, turns: &[(u64, Turn)]) {
    assert_eq!(retold(record, turns), [""; 0]);
}

#[track_caller]
fn assert_caught(record: &Record, turns: &[(u64, Turn)], why: &str) {
    let complaints = retold(record, turns);
    assert!(complaints.iter().any(|it| it.contains(why)), "{complaints:#?}");
}

const NOT_ACROSS: &str = "it paged, and the filled value was not across";
const MISSED: &str = "nobody was paged";
const STUCK: &str = "stayed open";

/// So many requests at once, at some second.
fn burst(site: usize, status: i64, records: u32, second: i64) -> Flow {
    Flow { records, ..requests(site, status, second..second + 1) }
}

fn good(sites: Range<usize>, until: i64) -> impl Iterator<Item = Flow> {
    sites.map(move |site| requests(site, 200, 0..until))
}

#[test]
fn rule_1_last_words_fill_in_for_sites_that_are_away_or_have_lost_their_disks() {
    let record = story(OUTAGE, BY[0], &[], &[away(3, 50..90), away(4, 50..90)]);
    assert_passes(&record, &[]);
    assert_caught(&record, &[(70, Opens), (92, Ends)], NOT_ACROSS);

    let wipes = [2, 3, 4].map(|site| episode(50_000, 2000, Fault::Kill(Target::Site(site), Disk::Empty)));
    let record = story(OUTAGE, BY[0], &[], &wipes);
    assert_passes(&record, &[]);
    assert_caught(&record, &[(56, Opens), (59, Ends)], NOT_ACROSS);
}

#[test]
fn rule_2_a_page_opens_once_both_values_are_across_and_its_wait_is_over() {
    for by in BY {
        let record = story(&format!("{ERRORS}, for = '25s'"), by, &[(0, 40..150)], &[away(3, 72..140)]);
        assert_passes(&record, &[(76, Opens)]);
        assert_caught(&record, &[(38, Opens)], "the seen value was not across");
        assert_caught(&record, &[(60, Opens)], "had not been across for its `for`");
        assert_caught(&record, &[(120, Opens)], MISSED);
    }
}

#[test]
fn rule_2_a_wait_starts_again_when_only_the_seen_value_has_stayed_across() {
    let quiet = [requests(0, 200, 0..40), requests(1, 200, 0..60), requests(1, 200, 72..90)];
    let flows = good(2..5, 400).chain(quiet).collect();
    let record = story_of(&format!("{OUTAGE}, for = '20s'"), BY[0], flows, &[away(4, 55..140)]);
    assert_passes(&record, &[(119, Opens)]);
    assert_caught(&record, &[(100, Opens)], "had not been across for its `for`");
}

#[test]
fn rule_3_a_site_with_no_last_word_explains_only_a_crossing_that_the_others_had_as_it_left() {
    let rule = format!("{ERRORS}, window = '5m'");
    let flows = vec![burst(0, 200, 100, 5), burst(1, 502, 5, 5)];
    let record = story_of(&rule, BY[1], flows, &[away(0, 50..90)]);
    assert_passes(&record, &[]);
    assert_caught(&record, &[(70, Opens), (92, Ends)], NOT_ACROSS);

    let flows = vec![burst(0, 200, 100, 5), burst(1, 200, 5, 5), burst(1, 502, 50, 70)];
    let record = story_of(&rule, BY[1], flows, &[away(0, 50..90)]);
    assert_passes(&record, &[(72, Opens)]);
    assert_caught(&record, &[(92, Opens)], MISSED);
}

/// The site's traffic goes on until it leaves, and that of the other sites afterward.
#[test]
fn rule_3_a_key_is_judged_by_the_kind_of_word_that_the_leader_has_of_it() {
    let flows = good(0..2, 400).chain([Flow { records: 2, ..requests(1, 502, 5..400) }]).collect();
    let mut record = story_of(ERRORS, BY[1], flows, &[away(0, 50..90)]);
    let mut has = |change: &dyn Fn(&mut promises::Word)| {
        let words = record.hearing.as_mut().unwrap().words.values_mut().flat_map(|it| it.values_mut());
        assert!(words.flatten().map(change).count() > 0);
        record.clone()
    };
    let (as_heard, nothing) =
        (has(&|_| ()), has(&|it| *it = promises::Word { when_ms: it.when_ms.clone(), ..Default::default() }));
    for record in [as_heard, nothing] {
        assert_passes(&record, &[]);
        assert_caught(&record, &[(70, Opens), (92, Ends)], NOT_ACROSS);
    }
}

/// The site is cut off before any leader hears it, and is missed long before its lease is over.
#[test]
fn rule_3_a_site_explains_nothing_once_any_leader_has_found_the_others_calm_without_it() {
    let rule = format!("{ERRORS}, window = '5m'");
    let flows = vec![burst(0, 200, 100, 5), burst(1, 200, 5, 5), burst(1, 502, 50, 40)];
    let record = story_of(&rule, BY[1], flows, &[away(0, 30..90), failover(40)]);
    assert_passes(&record, &[(42, Opens)]);
    assert_caught(&record, &[(92, Opens)], MISSED);
}

#[test]
fn rule_4_an_explanation_ends_once_the_other_sites_have_doubled_their_value() {
    let story_with = |errors| {
        let first = [burst(0, 200, 1000, 5), burst(1, 200, 80, 5), burst(1, 502, 20, 5)];
        let flows = first.into_iter().chain([burst(1, 502, errors, 75)]).collect();
        story_of(&format!("{ERRORS}, window = '5m'"), BY[1], flows, &[away(0, 30..110)])
    };
    let (doubled, worse) = (story_with(40), story_with(30));
    assert_passes(&doubled, &[(77, Opens), (112, Ends)]);
    assert_caught(&doubled, &[], MISSED);
    assert_passes(&worse, &[]);
}

#[test]
fn rule_4_a_last_word_runs_out_after_unseen_for() {
    let record =
        story(&format!("{OUTAGE}, unseen_for = '30s'"), BY[0], &[], &[away(3, 50..120), away(4, 50..120)]);
    assert_passes(&record, &[(82, Opens), (122, Ends)]);
    assert_caught(&record, &[(79, Opens), (122, Ends)], NOT_ACROSS);
    assert_caught(&record, &[(110, Opens), (122, Ends)], MISSED);
}

#[test]
fn rule_4_under_a_low_total_it_counts_as_nothing_once_the_others_have_halved() {
    let flows = good(0..4, 70).chain(good(4..5, 400)).collect();
    let record = story_of("value = 'count()', below = 50", BY[0], flows, &[away(4, 50..120)]);
    assert_passes(&record, &[(80, Opens), (122, Ends)]);
    assert_caught(&record, &[], MISSED);
}

/// Two sites fail, and one of them goes dark. The other then recovers.
fn story_of_a_word_that_holds(episodes: &[Episode]) -> Record {
    let failures = [requests(1, 502, 40..90), Flow { records: 20, ..requests(0, 502, 40..100) }];
    story_of(
        &format!("{ERRORS}, unseen_for = '20s'"),
        BY[0],
        good(0..5, 400).chain(failures).collect(),
        episodes,
    )
}

#[test]
fn rule_4_the_last_word_of_a_site_that_left_during_an_incident_lasts_as_long_as_that() {
    let record = story_of_a_word_that_holds(&[away(0, 65..130)]);
    assert_passes(&record, &[(43, Opens), (101, IsHeldFor(0)), (132, Ends)]);
    assert_caught(&record, &[(43, Opens), (101, IsHeldFor(0)), (115, Ends)], "the filled value was not back");
}

#[test]
fn rule_5_a_page_ends_once_both_values_have_been_back_for_its_wait() {
    for by in BY {
        let record =
            story(&format!("{ERRORS}, keep_firing_for = '12s'"), by, &[(0, 40..70)], &[away(3, 55..130)]);
        assert_passes(&record, &[(47, Opens), (89, Ends)]);
        assert_caught(&record, &[(47, Opens), (65, Ends)], "the seen value was not back");
        assert_caught(&record, &[(47, Opens), (80, Ends)], "had not been back for its `keep_firing_for`");
        assert_caught(&record, &[(47, Opens), (110, Ends)], STUCK);
    }
}

#[test]
fn rule_5_its_wait_starts_again_when_only_the_seen_value_has_stayed_back() {
    let failing = |site, records, when| Flow { records, ..requests(site, 502, when) };
    let flows =
        good(0..5, 400).chain([failing(0, 4, 40..150), failing(1, 10, 40..70), failing(1, 3, 82..100)]);
    let rule = format!("{ERRORS}, keep_firing_for = '12s'");
    let record = story_of(&rule, BY[0], flows.collect(), &[away(0, 60..140)]);
    let held_until = |second| [(45, Opens), (90, IsHeldFor(0)), (second, Ends)];
    assert_passes(&record, &held_until(119));
    assert_caught(&record, &held_until(108), "had not been back for its `keep_firing_for`");
}

#[test]
fn rule_5_a_key_with_too_few_failing_records_is_not_back_while_a_site_that_left_is_unseen() {
    let flows = vec![
        requests(0, 502, 40..120),
        requests(1, 502, 40..80),
        Flow { records: 1, ..requests(1, 502, 80..120) },
    ];
    let mut record = story_of(&format!("{ERRORS}, min_records = 50"), BY[1], flows, &[away(0, 60..110)]);
    assert_passes(&record, &[(43, Opens), (94, IsHeldFor(0)), (111, Reopens), (126, Ends)]);
    assert_caught(&record, &[(43, Opens), (95, Ends)], "the filled value was not back");
    record.hearing.as_mut().unwrap().words.clear();
    assert_caught(&record, &[(43, Opens), (95, Ends)], "its few records at hand were across");
}

#[test]
fn rule_6_a_page_does_not_end_while_the_site_that_took_its_failure_is_unseen() {
    let mut record = story(ERRORS, BY[1], &[(0, 40..80)], &[away(0, 65..110)]);
    assert_passes(&record, &[(47, Opens), (75, IsHeldFor(0)), (112, Ends)]);
    assert_caught(&record, &[(47, Opens), (75, IsHeldFor(0)), (95, Ends)], "the filled value was not back");
    record.hearing.as_mut().unwrap().words.clear();
    assert_caught(&record, &[(47, Opens), (75, IsHeldFor(0)), (95, Ends)], "the sites that took its failure");

    let record =
        story(&format!("{ERRORS}, resolve_on_partial = false"), BY[0], &[(0, 40..70)], &[away(3, 55..110)]);
    assert_passes(&record, &[(47, Opens), (83, IsHeldFor(3)), (112, Ends)]);
    assert_caught(&record, &[(47, Opens), (78, Ends)], "it had to wait for every site");
}

#[test]
fn rule_7_a_page_is_held_after_a_lease_and_a_failure_elsewhere_is_then_a_new_page() {
    for by in BY {
        let record = story(ERRORS, by, &[(0, 40..80), (1, 100..160)], &[away(0, 65..150)]);
        let first = [(47, Opens), (75, IsHeldFor(0))];
        let then = |turns: &[(u64, Turn)]| [&first[..], turns].concat();
        assert_passes(&record, &then(&[(106, Opens)]));
        assert_caught(&record, &[(47, Opens), (66, IsHeldFor(0))], "has not been back for a lease");
        assert_caught(&record, &[(47, Opens), (75, IsHeldForBoth(0, 2))], "site-2, which cannot be");
        assert_caught(&record, &[(47, Opens)], "was not held");
        assert_caught(&record, &[(47, Opens), (106, Opens)], "its last page was not held");
        assert_caught(
            &record,
            &then(&[(90, Opens)]),
            "was not across without the sites that it was held for",
        );
        assert_caught(&record, &then(&[]), "it has failed anew");
        assert_caught(&record, &then(&[(110, Reopens)]), "its page is held no more");
    }
}

#[test]
fn rule_7_a_page_is_held_for_the_site_that_took_its_failure() {
    for by in BY {
        let record = story(ERRORS, by, &[(0, 40..80)], &[away(3, 35..110), away(0, 65..110)]);
        assert_passes(&record, &[(47, Opens), (75, IsHeldFor(0)), (112, Ends)]);
        assert_caught(&record, &[(47, Opens), (75, IsHeldFor(3))], "does not wait for site-0");
        assert_caught(&record, &[(47, Opens), (75, IsHeldForBoth(0, 3))], "site-3, which cannot be");
    }
}

#[test]
fn rule_7_a_held_page_goes_on_only_once_one_of_its_sites_has_returned() {
    // The second failure is beyond `recover_at`, or the limit, only without the healthy site that is away.
    for records in [2, 4] {
        let failures = [requests(0, 502, 40..80), Flow { records, ..requests(1, 502, 100..125) }];
        let flows = good(0..5, 400).chain(failures).collect();
        let rule = format!("{ERRORS}, recover_at = 0.05");
        let record = story_of(&rule, BY[0], flows, &[away(3, 35..140), away(0, 65..140)]);
        assert_passes(&record, &[(47, Opens), (75, IsHeldFor(0)), (142, Ends)]);
        assert_caught(
            &record,
            &[(47, Opens), (75, IsHeldFor(0)), (115, Reopens)],
            "its page is held no more",
        );
    }
}

#[test]
fn rule_8_maintenance_drops_a_hold_at_once_or_after_unseen_for() {
    let rule = format!("{ERRORS}, unseen_for = '30s'");
    let excused_at = |second: u64| episode(1000 * second, 150_000 - 1000 * second, Fault::Maintenance(0));
    let held_until = |second| [(47, Opens), (75, IsHeldFor(0)), (second, Ends)];
    let record = story(ERRORS, BY[0], &[(0, 40..80)], &[away(0, 65..140), excused_at(80)]);
    assert_passes(&record, &held_until(82));
    assert_caught(&record, &held_until(105), STUCK);

    let record = story(&rule, BY[0], &[(0, 40..80)], &[excused_at(55), away(0, 65..140)]);
    assert_passes(&record, &held_until(98));
    assert_caught(&record, &held_until(82), "the filled value was not back");
    assert_caught(&record, &held_until(125), STUCK);
}

#[test]
fn rule_9_a_crossing_that_cannot_page_has_a_ticket_and_nothing_else_has() {
    for by in BY {
        let record = story(OUTAGE, by, &[], &[away(3, 50..100), away(4, 50..100), end_at(130)]);
        let with_ticket = |seconds: Range<u64>| {
            let (mut record, when_ms) =
                (record.clone(), ms_at(&record, seconds.start)..ms_at(&record, seconds.end));
            let polls = record.hearing.as_mut().unwrap().unconfirmed.values_mut().flatten();
            polls.for_each(|(ms, has_ticket)| *has_ticket = when_ms.contains(ms));
            Vec::from_iter(promises::check(&record).broken.iter().map(|it| it.promise))
        };
        assert_eq!(promises::check(&record).counts.tickets_checked, 1);
        assert_eq!(with_ticket(62..101), []);
        for seconds in [40..40, 85..101, 45..101, 62..120] {
            assert_eq!(with_ticket(seconds.clone()), [Promise::Unconfirmed], "{seconds:?}");
        }
    }
}

#[test]
fn a_rule_whose_sites_have_all_run_out_has_an_empty_window() {
    let rule = "value = 'count()', below = 50, unseen_for = '30s', sites = \"name == 'site-0'\"";
    let record = story(rule, BY[0], &[], &[away(0, 50..120)]);
    assert_passes(&record, &[(82, Opens), (122, Ends)]);
    assert_caught(&record, &[(65, Opens), (122, Ends)], NOT_ACROSS);
    assert_caught(&record, &[], MISSED);
}
