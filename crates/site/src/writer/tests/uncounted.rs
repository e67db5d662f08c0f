//! What a site could not count is still known after a restart.

use safezone_protocol::Uncounted;

use super::*;
use crate::checkpoint::Checkpoint;
use crate::keys::{FlawCounts, PackedKeys};

const BY_HOST: &str = "[fields]\nx = { type = 'number' }\nhost = { type = 'string' }\n\
    [[rule]]\nname = 'r'\nvalue = 'mean(x)'\nwhere = 'x > 0'\nby = ['host']\nabove = 1\n";

impl Site {
    fn uncounted(&mut self) -> Uncounted {
        std::iter::repeat_with(|| self.try_seal()).flatten().next().unwrap().uncounted
    }

    /// Whether the rule has records without a key. `None` if it has one with a key.
    fn has_keyless(&mut self) -> Option<bool> {
        self.uncounted().no_keys.first().map(|(_, it)| it.keyless_since.is_some())
    }

    /// Takes one record without a key, beside five that are late.
    fn take_mostly_late(&mut self) {
        let (batch, _outcome) = self.submission(None, "{\"x\": 1}");
        let flaws = FlawCounts { late: 5, ..FlawCounts::default() };
        self.writer.commit_all(vec![Submission { flaws, pane: batch.pane.with_late(5), ..batch }]);
    }
}

#[test]
fn a_record_lacks_its_key_only_if_it_would_otherwise_count_and_only_while_it_is_in_the_window() {
    let mut site = Site::new(BY_HOST);
    site.take("{\"x\": -1}\n{}\n{\"x\": -1, \"host\": \"a\"}");
    assert_eq!(site.has_keyless(), Some(false));
    site.take("{\"x\": 1, \"host\": \"a\"}");
    site.pass(5 * MINUTE_MS);
    site.take_x(1);
    assert_eq!(site.has_keyless(), None);
    for expected in [Some(true), Some(false)] {
        site.pass(5 * MINUTE_MS + 1000);
        assert_eq!(site.has_keyless(), expected);
    }
}

#[test]
fn late_records_and_those_without_a_key_are_read_back_from_the_log() {
    let mut site = Site::new(BY_HOST);
    site.take_mostly_late();
    let before = site.uncounted();
    assert!(before.is_mostly_late && site.has_keyless() == Some(true));
    site = Site::open(BY_HOST, Arc::clone(&site.dir), Arc::clone(&site.now));
    assert_eq!(site.uncounted(), before);
}

#[test]
fn a_checkpoint_holds_them_and_one_of_the_last_release_can_still_be_read() {
    let mut site = Site::new(BY_HOST);
    site.take_mostly_late();
    let before = site.uncounted();
    let window = lock(&site.writer.shared.core).sequencer.window().clone();
    let (rules, mut bytes) = (Arc::clone(window.rules()), Vec::new());
    Checkpoint { window, keys: PackedKeys::default(), segments: Vec::new() }.encode(&mut bytes).unwrap();
    let read = |content: &[u8]| {
        let bytes = [content, &crc32fast::hash(content).to_le_bytes()].concat();
        let mut window = Checkpoint::decode(&bytes, &rules).ok()?.window;
        Some(window.seal(window.tick() + 1, |_, _| false).uncounted)
    };
    let content = &bytes[..bytes.len() - 4];
    assert_eq!(read(content), Some(before));
    // The last release's is the same but for its end, so it is the shortest beginning that can be read.
    let older = (0..content.len()).find_map(|end| read(&content[..end]));
    assert_eq!(older.map(|it| it.is_mostly_late), Some(false));
}

const ERRORS: &str = "window = '1m'\n[fields]\nx = { type = 'number' }\nhost = { type = 'string' }\n\
    [[rule]]\nname = 'r'\nvalue = 'count()'\nwhere = 'x >= 500'\nabove = 10\n";
const WITH_X: &str = "{\"host\": \"a\", \"x\": 502}\n";
const RENAMED: &str = "{\"host\": \"a\", \"y\": 502}\n";

impl Site {
    /// Takes twenty of a record each second, and says whether the rule then misses a field.
    fn misses_field_after(&mut self, seconds: usize, record: &str) -> bool {
        for _ in 0..seconds {
            self.take(&record.repeat(20));
            self.pass(1000);
        }
        self.has_keyless() == Some(true)
    }
}

#[test]
fn a_field_that_records_had_is_missed_once_it_has_gone_and_through_a_restart_long_after() {
    for config in [ERRORS.to_owned(), format!("{ERRORS}by = ['host']")] {
        let mut site = Site::new(&config);
        assert!(!site.misses_field_after(3, WITH_X));
        assert!(site.misses_field_after(2, RENAMED));
        site.idle(30);
        site.restart_with(&config);
        assert!(site.misses_field_after(1, RENAMED));
        assert!(!site.misses_field_after(3, WITH_X));
        assert!(site.misses_field_after(2, RENAMED));
    }
}

#[test]
fn a_field_that_seldom_comes_or_comes_in_bursts_is_never_missed() {
    let seldom = RENAMED.repeat(9) + WITH_X;
    for (calm_seconds, burst) in [(0, seldom.as_str()), (2, WITH_X)] {
        let mut site = Site::new(ERRORS);
        for _ in 0..3 {
            assert!(!site.misses_field_after(calm_seconds, RENAMED));
            assert!(!site.misses_field_after(10, burst));
            site.pass(2 * MINUTE_MS);
            assert!(!site.misses_field_after(10, RENAMED));
        }
    }
}

#[test]
fn a_site_with_no_records_does_not_vouch_for_a_field() {
    let mut site = Site::new(ERRORS);
    site.take(WITH_X);
    assert_eq!(site.has_keyless(), None);
    site.pass(2 * MINUTE_MS);
    assert_eq!(site.has_keyless(), Some(false));
}

#[test]
fn a_pause_in_one_of_two_kinds_of_log_is_no_field_that_has_gone() {
    let mut site = Site::new(ERRORS);
    let first_kind = "{\"x\": 502}\n";
    assert!(!site.misses_field_after(20, first_kind));
    assert!(!site.misses_field_after(2, &(RENAMED.repeat(3) + first_kind)));
    assert!(!site.misses_field_after(30, RENAMED));
}

const THREE_KINDS: &str = "window = '1m'\n[fields]\nx = { type = 'number' }\nhost = { type = 'string' }\n\
    job = { type = 'string' }\nqueue = { type = 'string' }\n\
    [[rule]]\nname = 'r'\nvalue = 'count()'\nwhere = 'x >= 500'\nabove = 10\n";
const JOB: &str = "{\"job\": \"backup\"}\n";
const QUEUE: &str = "{\"queue\": \"mail\"}\n";

#[test]
fn a_field_does_not_seem_to_come_and_go_because_another_kind_of_log_comes_first_or_in_between() {
    for (before, between) in [(1, 0), (0, 2)] {
        let mut site = Site::new(THREE_KINDS);
        site.misses_field_after(before, JOB);
        for _ in 0..3 {
            assert!(!site.misses_field_after(4, WITH_X));
            assert!(!site.misses_field_after(between, JOB));
        }
        assert!(site.misses_field_after(2, RENAMED), "{before} before and {between} between");
    }
}

#[test]
fn a_pause_beside_two_other_kinds_of_log_is_no_field_that_has_gone() {
    let mut site = Site::new(THREE_KINDS);
    assert!(!site.misses_field_after(5, WITH_X));
    assert!(!site.misses_field_after(5, &format!("{JOB}{QUEUE}")));
    assert!(site.misses_field_after(2, &format!("{JOB}{QUEUE}{RENAMED}")));
}

#[test]
fn a_field_is_not_missed_once_the_window_holds_no_record_that_lacks_it() {
    let mut site = Site::new(ERRORS);
    site.misses_field_after(3, WITH_X);
    assert!(site.misses_field_after(2, RENAMED));
    site.idle(1);
    assert_eq!(site.has_keyless(), Some(false));
}

#[test]
fn a_restart_in_a_burst_that_is_longer_than_the_log_does_not_make_its_field_a_usual_one() {
    let mut site = Site::new(ERRORS);
    site.misses_field_after(2, RENAMED);
    for _ in 0..10 {
        site.misses_field_after(3, WITH_X);
        site.idle(1);
    }
    site.restart_with(ERRORS);
    assert!(!site.misses_field_after(5, RENAMED));
}

#[test]
fn a_field_that_every_record_had_is_missed_although_they_all_came_in_one_batch() {
    let mut site = Site::new(ERRORS);
    assert!(!site.misses_field_after(1, WITH_X));
    assert!(site.misses_field_after(2, RENAMED));
}

#[test]
fn old_records_do_not_vouch_for_a_field_that_the_latest_lack() {
    // The first site is too quiet to know that it has gone. At the second it seemed to come and go.
    for (calm_seconds, renamed) in [(0, 1), (1, 20)] {
        let mut site = Site::new(ERRORS);
        site.misses_field_after(calm_seconds, RENAMED);
        site.misses_field_after(3, WITH_X);
        assert_eq!(site.has_keyless(), None);
        site.take(&RENAMED.repeat(renamed));
        assert_eq!(site.has_keyless(), Some(false));
    }
}

#[test]
fn a_field_that_a_minority_of_records_had_is_missed_once_it_is_renamed() {
    let (mut site, neither) = (Site::new(ERRORS), "{\"host\": \"a\"}\n".repeat(2));
    assert!(!site.misses_field_after(60, &format!("{WITH_X}{neither}")));
    assert!(site.misses_field_after(90, &format!("{RENAMED}{neither}")), "the rename went unnoticed");
}

/// A known issue: these are also the records of a shipper that drops the field in an incident.
#[test]
#[should_panic(expected = "a healthy site misses the field")]
fn a_field_that_only_errors_have_is_not_missed_although_the_site_began_in_an_incident() {
    let mut site = Site::new(ERRORS);
    assert!(!site.misses_field_after(10, WITH_X));
    assert!(!site.misses_field_after(90, "{\"host\": \"a\"}\n"), "a healthy site misses the field");
}

#[test]
fn a_count_that_was_only_just_across_is_not_back_before_its_field_is_missed() {
    let mut site = Site::new(&ERRORS.replace("1m", "3s").replace("above = 10", "above = 25"));
    for tick in 0..80 {
        site.take(if tick < 50 { WITH_X } else { RENAMED });
        let sealed = site.try_seal().unwrap();
        let is_missed = sealed.uncounted.no_keys.iter().any(|(_, it)| it.keyless_since.is_some());
        assert!(tick < 50 || sealed.sums[0] > 25 || is_missed, "the count is back first");
    }
}

const NEITHER: &str = "{\"host\": \"a\"}\n";

impl Site {
    /// Takes a record ten times a second, and says whether at any tick the rule had a field missing, and one renamed.
    fn ever_misses(&mut self, seconds: usize, record: &str) -> (bool, bool) {
        (0..10 * seconds).fold((false, false), |(missed, renamed), _| {
            self.take(record);
            let now = self.uncounted().no_keys.first().map(|(_, it)| *it);
            (
                missed || now.is_some_and(|it| it.keyless_since.is_some()),
                renamed || now.is_some_and(|it| it.is_renamed),
            )
        })
    }
}

#[test]
fn a_rename_is_known_for_one_through_restarts_until_it_is_mended() {
    let by_x = ERRORS.replace("where = 'x >= 500'", "by = ['x']");
    for (config, others) in [(ERRORS, 0), (ERRORS, 2), (ERRORS, 50), (&by_x, 0)] {
        let (mut site, others) = (Site::new(config), NEITHER.repeat(others));
        site.ever_misses(5, &format!("{WITH_X}{others}"));
        site.restart_with(config);
        assert_eq!(site.ever_misses(4, &format!("{RENAMED}{others}")), (true, true));
        for idle_minutes in [0, 30] {
            site.idle(idle_minutes);
            site.restart_with(config);
            site.take(RENAMED);
            assert!(site.uncounted().no_keys[0].1.is_renamed);
        }
        site.take(WITH_X);
        assert_eq!(site.ever_misses(1, &format!("{WITH_X}{others}")), (false, false));
    }
}

#[test]
fn a_rename_that_reaches_one_server_after_another_is_noticed() {
    let mut site = Site::new(ERRORS);
    let mix = |renamed: usize| WITH_X.repeat(4 - renamed) + &RENAMED.repeat(renamed) + &NEITHER.repeat(8);
    (0..4).for_each(|renamed| _ = site.ever_misses(5, &mix(renamed)));
    assert_eq!(site.ever_misses(2, &mix(4)), (true, true));
}

#[test]
fn errors_that_end_are_no_rename_although_new_names_come() {
    let traced = "{\"host\": \"a\", \"trace\": 1}\n";
    let errors = format!("{WITH_X}{}", NEITHER.repeat(4));
    // A fix adds a field to every record; a new field was in as many records beside the errors; one comes much later.
    for (first, then) in [
        (errors.clone(), traced.repeat(5)),
        (format!("{WITH_X}{traced}{}", NEITHER.repeat(3)), format!("{traced}{}", NEITHER.repeat(4))),
        (NEITHER.repeat(5), format!("{traced}{}", NEITHER.repeat(4))),
    ] {
        let mut site = Site::new(ERRORS);
        for (seconds, records) in [(5, &errors), (10, &first), (20, &then)] {
            assert_eq!(site.ever_misses(seconds, records), (false, false), "{first} and then {then}");
        }
    }
}

#[test]
fn a_name_that_every_record_gains_soon_after_errors_have_ended_is_no_rename() {
    let traced = "{\"host\": \"a\", \"trace\": 1}\n";
    for calm_seconds in 0..5 {
        let mut site = Site::new(ERRORS);
        site.ever_misses(5, &format!("{WITH_X}{}", NEITHER.repeat(9)));
        site.ever_misses(calm_seconds, &NEITHER.repeat(10));
        assert_eq!(site.ever_misses(5, &traced.repeat(10)), (false, false), "after {calm_seconds} s");
    }
}

#[test]
fn a_rename_is_noticed_after_a_scanner_has_made_up_thousands_of_names() {
    let (mut site, others) = (Site::new(ERRORS), NEITHER.repeat(4));
    for batch in 0..50 {
        let made_up: String = (0..100).map(|nth| format!("\"q{batch}-{nth}\": 1, ")).collect();
        site.take(&format!("{WITH_X}{others}{{{made_up}\"host\": \"a\"}}"));
        site.uncounted();
    }
    assert_eq!(site.ever_misses(2, &format!("{WITH_X}{others}")), (false, false));
    assert_eq!(site.ever_misses(4, &format!("{RENAMED}{others}")), (true, true));
}

/// A known issue: these are also the records of a rename.
#[test]
#[should_panic(expected = "it passes for a rename")]
fn a_name_that_a_visitor_sends_as_often_as_errors_came_is_no_rename() {
    let (mut site, others) = (Site::new(ERRORS), NEITHER.repeat(4));
    site.ever_misses(5, &format!("{WITH_X}{others}"));
    let (_, is_renamed) = site.ever_misses(4, &format!("{{\"host\": \"a\", \"made-up\": 1}}\n{others}"));
    assert!(!is_renamed, "it passes for a rename");
}

#[test]
fn a_name_that_is_null_in_healthy_records_is_counted_only_where_it_has_a_value() {
    let mut site = Site::new(ERRORS);
    site.ever_misses(5, &(WITH_X.to_owned() + &"{\"host\": \"a\", \"x\": null}\n".repeat(4)));
    let renamed =
        RENAMED.to_owned() + &"{\"host\": \"a\", \"y\": null}\n{\"host\": \"a\", \"y\": \"\"}\n".repeat(2);
    assert_eq!(site.ever_misses(4, &renamed), (true, true));
}

#[test]
fn health_checks_of_a_new_shape_are_no_rename_between_two_batches_nor_at_a_drained_site() {
    let mut site = Site::new(ERRORS);
    let (requests, check) =
        ("{\"host\": \"a\", \"x\": 200, \"path\": \"/\", \"ms\": 1}\n".repeat(99), "{\"probe\": 1}\n");
    site.ever_misses(2, &requests);
    site.take(&check.repeat(10));
    assert_eq!(site.has_keyless(), None);
    site.ever_misses(2, &requests);
    assert_eq!(site.ever_misses(5, check), (true, false));
}

#[test]
fn a_field_that_most_records_had_is_missed_once_it_is_dropped_however_young_the_site_is() {
    for config in [
        ERRORS.to_owned(),
        format!("{ERRORS}by = ['host']"),
        ERRORS.replace("'count()'\nwhere = 'x >= 500'", "'sum(x >= 500)'"),
    ] {
        for healthy_seconds in [0, 1] {
            let mut site = Site::new(&config);
            site.misses_field_after(healthy_seconds, "{\"host\": \"a\", \"x\": 200}\n");
            site.misses_field_after(5, WITH_X);
            assert!(site.misses_field_after(2, NEITHER), "{config}");
        }
    }
    for minutes in [30, 80] {
        let mut site = Site::new(ERRORS);
        for _ in 0..minutes {
            site.misses_field_after(1, WITH_X);
            site.idle(1);
        }
        site.restart_with(ERRORS);
        site.misses_field_after(1, WITH_X);
        assert!(site.misses_field_after(2, NEITHER), "after {minutes} minutes");
    }
}

/// A known issue: these are also the records of a site whose errors have ended.
#[test]
#[should_panic(expected = "the dropped field went unnoticed")]
fn a_field_that_a_minority_of_records_had_is_missed_once_it_is_dropped() {
    let mut site = Site::new(ERRORS);
    site.misses_field_after(10, &format!("{WITH_X}{NEITHER}{NEITHER}"));
    assert!(site.misses_field_after(90, NEITHER), "the dropped field went unnoticed");
}
