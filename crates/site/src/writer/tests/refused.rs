//! Input that never counted is a gap from its first tick, through restarts and edits.

use safezone_protocol::Gaps;

use super::rules::install;
use super::*;
use crate::keys::FlawCounts;
use crate::sources;

const ERRORS: &str = "window = '1m'\n[fields]\nx = { type = 'number' }\nhost = { type = 'string' }\n\
    [[rule]]\nname = 'r'\nvalue = 'count()'\nwhere = 'x >= 500'\nabove = 10\n";
const WITH_X: &str = "{\"host\": \"a\", \"x\": 502}\n";
const RENAMED: &str = "{\"host\": \"a\", \"y\": 502}\n";
const OTHER_HOST: &str = "{\"host\": \"b\"}\n";

fn declaring_x(settings: &str) -> String {
    ERRORS.replace("'number'", &format!("'number', {settings}"))
}

impl Site {
    /// The first rule's gaps at the next tick, and the seconds of its window that were refused.
    fn gaps(&mut self) -> (Gaps, u64) {
        let mut sealed = std::iter::repeat_with(|| self.try_seal()).flatten().next().unwrap();
        let shared = &self.writer.shared;
        let now = lock(&shared.core).now();
        lock(&shared.intake).mark(now, &shared.metrics, &mut sealed);
        // These tests restart and idle, which is downtime in their nameless input.
        let is_downtime =
            |gap: &&safezone_protocol::Gap| gap.cause == Caveat::SourceDown && !self.has_sources();
        let gaps =
            Gaps::from_iter(Gaps::of_rule(&sealed.gaps, 0).iter().filter(|gap| !is_downtime(gap)).cloned());
        let window = sealed.rules.rules()[0].windows[0];
        let seconds = gaps.uncovered(window, sealed.tick).refused * window.ticks as f64 / 10.0;
        (gaps, (seconds.round() as i64).unsigned_abs())
    }

    fn has_sources(&self) -> bool {
        !lock(&self.writer.shared.intake).sources.states(Tick(0)).is_empty()
    }

    /// A source sends a batch that covers the last second.
    fn take_named(&mut self, key: &str) {
        let (mut batch, _outcome) = self.submission(Some(key), WITH_X);
        let (shared, notice) =
            (&self.writer.shared, sources::Notice::parse("source=a&every_ms=1000&from_age_ms=1000"));
        let now = lock(&shared.core).now();
        batch.delivery.claim =
            lock(&shared.intake).sources.read(notice.unwrap().unwrap(), now, now.unix_ms, true);
        self.writer.commit_all(vec![batch]);
    }

    /// Takes twenty of a record each second, and says whether the rule then cannot be SAFE.
    fn is_blind_after(&mut self, seconds: usize, record: &str) -> bool {
        for _ in 0..seconds {
            self.take(&record.repeat(20));
            self.pass(900);
            self.gaps();
        }
        self.gaps().0.is_growing()
    }

    /// Takes one record, beside five that are late.
    fn take_mostly_late(&mut self) {
        let (batch, _outcome) = self.submission(None, &WITH_X.repeat(2));
        let flaws = FlawCounts { late: 10, ..FlawCounts::default() };
        let delivery =
            Delivery { lines: batch.delivery.lines.map(|it| it.with_flaws(0, 10)), ..batch.delivery };
        self.writer.commit_all(vec![Submission { flaws, delivery, ..batch }]);
    }
}

#[test]
fn a_required_field_is_missed_whether_it_is_renamed_dropped_unreadable_or_never_came() {
    let by_x = ERRORS.replace("where = 'x >= 500'", "by = ['x']");
    for config in [ERRORS, &format!("{ERRORS}by = ['host']"), &by_x] {
        for record in [RENAMED, OTHER_HOST, "{\"host\": \"a\", \"x\": \"bad\"}\n"] {
            let mut site = Site::new(config);
            for _ in 0..3 {
                assert!(site.is_blind_after(2, record));
                site.restart_with(config);
                assert!(site.gaps().0.is_growing());
                assert!(!site.is_blind_after(1, WITH_X));
            }
        }
    }
}

#[test]
fn a_field_that_is_steadily_too_large_is_lacking_only_for_the_rules_that_cannot_read_it() {
    for (first, second, is_blind) in [("x^4", "x", true), ("x^2", "x^4", false), ("x", "x^4", false)] {
        let rule = |name, of| format!("{{ name = '{name}', value = 'mean({of})', above = 1 }}");
        let config =
            format!("fields.x.type = 'number'\nrule = [{}, {}]", rule("a", first), rule("b", second));
        let mut site = Site::new(&config);
        assert!(!site.is_blind_after(2, WITH_X));
        assert_eq!(site.is_blind_after(2, "{\"x\": 9000000}\n"), is_blind, "{first}");
        site.restart_with(&config);
        assert_eq!(site.gaps().0.is_growing(), is_blind);
        assert!(!site.is_blind_after(1, WITH_X));
    }
}

#[test]
fn a_large_number_matters_only_in_the_records_that_its_rule_counts() {
    let config = ERRORS.replace("count()", "mean(x^4)").replace("'x >= 500'", "\"host == 'a'\"");
    let [large, other_large, other_small] = [("a", 9_000_000), ("b", 9_000_000), ("b", 1)]
        .map(|(host, x)| format!("{{\"host\": \"{host}\", \"x\": {x}}}\n"));
    assert!(!Site::new(&config).is_blind_after(2, &other_large));
    assert!(Site::new(&config).is_blind_after(2, &(large.clone() + &other_small)));
    assert!(!Site::new(&config).is_blind_after(2, &(large + WITH_X)));
}

#[test]
fn a_where_goes_by_the_true_size_of_a_number_that_is_too_large() {
    for (test, is_blind) in [("x < 5000000", false), ("x > 5000000", true)] {
        let config = ERRORS.replace("count()", "mean(x^4)").replace("x >= 500", test);
        assert_eq!(
            Site::new(&config).is_blind_after(2, "{\"host\": \"a\", \"x\": 9000000}\n"),
            is_blind,
            "{test}"
        );
    }
}

#[test]
fn a_rare_field_is_missed_only_in_the_records_that_are_declared_to_have_it() {
    let cases = [("required = false", false), ("default = 0", false), ("required = \"host == 'a'\"", true)];
    for (setting, is_missed) in cases {
        let mut site = Site::new(&declaring_x(setting));
        assert!(!site.is_blind_after(10, WITH_X), "the site begins in an incident");
        assert!(!site.is_blind_after(10, &format!("{WITH_X}{OTHER_HOST}{OTHER_HOST}")));
        assert!(!site.is_blind_after(90, OTHER_HOST), "the errors have ended");
        assert_eq!(
            site.is_blind_after(2, &format!("{RENAMED}{OTHER_HOST}{OTHER_HOST}")),
            is_missed,
            "{setting}"
        );
    }
}

#[test]
fn scattered_records_or_a_batch_of_another_kind_leave_no_gap() {
    let mut site = Site::new(&format!("{ERRORS}by = ['host']"));
    assert!(!site.is_blind_after(5, &(WITH_X.to_owned() + &"{\"x\": 502}\n".repeat(29))));
    assert!(!site.is_blind_after(1, WITH_X));
    assert!(!site.is_blind_after(1, &"{}\n".repeat(50)));
    assert!(!site.is_blind_after(1, WITH_X));
    assert!(site.gaps().0.is_empty());
}

#[test]
fn one_batch_is_enough_if_the_window_holds_nothing_else() {
    for (records, is_blind) in [(30, true), (29, false)] {
        let mut site = Site::new(ERRORS);
        site.take(&RENAMED.repeat(records));
        site.pass(1000);
        assert_eq!(site.gaps().0.is_growing(), is_blind);
        site.idle(1);
        assert!(site.gaps().0.is_empty(), "an empty window lacks nothing");
    }
}

#[test]
fn a_record_lacks_its_key_only_if_it_would_otherwise_count_and_only_while_it_is_in_the_window() {
    let config = &format!("{}by = ['host']", ERRORS.replace("1m", "1h"));
    let has_keyless = |site: &mut Site| {
        site.restart_with(config);
        site.seal_groups().uncounted.no_keys.first().map(|(_, it)| it.keyless_since.is_some())
    };
    let mut site = Site::new(config);
    site.take("{\"x\": 200}\n{}\n{\"x\": 200, \"host\": \"a\"}");
    assert_eq!(has_keyless(&mut site), Some(false));
    site.take(WITH_X);
    site.idle(30);
    site.take_x(502);
    assert_eq!(has_keyless(&mut site), None);
    for expected in [Some(true), Some(false)] {
        site.idle(31);
        assert_eq!(has_keyless(&mut site), expected);
    }
}

#[test]
fn a_count_that_was_only_just_across_is_not_back_before_it_has_a_gap() {
    let mut site = Site::new(&ERRORS.replace("1m", "3s").replace("above = 10", "above = 25"));
    for tick in 0..80 {
        site.take(if tick < 50 { WITH_X } else { RENAMED });
        let sealed = site.try_seal().unwrap();
        assert!(tick < 50 || sealed.sums[0] > 25 || !sealed.gaps.is_empty(), "the count is back first");
    }
}

#[test]
fn the_time_without_a_field_stays_a_gap_however_it_is_mended() {
    // The shipper is mended; the file follows the shipper; the shipper follows the file.
    for (path_before, lacking, path_after, mended) in
        [("x", RENAMED, "x", WITH_X), ("x", RENAMED, "y", RENAMED), ("y", WITH_X, "y", RENAMED)]
    {
        for (window, minutes) in [("2m", 1), ("1h", 59)] {
            let config = |path| {
                let config = declaring_x(&format!("path = '{path}'")).replace("1m", window);
                config.replace("count()", "300 - count()").replace("above", "below")
            };
            let mut site = Site::new(&config("x"));
            site.is_blind_after(5, WITH_X);
            install(&mut site, &config(path_before));
            assert!(site.is_blind_after(15, lacking));
            site.restart();
            install(&mut site, &config(path_after));
            assert!(!site.is_blind_after(1, mended));
            site.idle(minutes);
            site.restart();
            assert_eq!(site.gaps().1, 15, "{path_before}, {path_after}, {window}");
            site.idle(2);
            assert!(site.gaps().0.is_empty());
        }
    }
}

#[test]
fn declaring_that_a_field_is_rare_ends_its_gap_at_once() {
    for setting in ["required = false", "required = \"host == 'a'\""] {
        let mut site = Site::new(ERRORS);
        assert!(site.is_blind_after(5, OTHER_HOST));
        install(&mut site, &declaring_x(setting));
        assert!(site.gaps().0.is_empty(), "{setting}");
    }
}

#[test]
fn late_records_are_a_gap_from_the_first_and_keep_a_rule_from_safe_once_they_are_most() {
    for (window, minutes) in [("2m", 1), ("1h", 30)] {
        let config = &ERRORS.replace("1m", window);
        let mut site = Site::new(config);
        for _ in 0..100 {
            site.take(&WITH_X.repeat(10));
            site.gaps();
            site.pass(900);
        }
        for second in 1..=12 {
            site.take_mostly_late();
            let (gaps, seconds) = site.gaps();
            assert_eq!(
                (gaps.has(&Caveat::LateRecords), gaps.is_growing(), seconds),
                (true, second > 5, second)
            );
            site.pass(900);
        }
        site.restart_with(config);
        assert!(site.gaps().0.is_growing());
        site.idle(minutes);
        site.restart_with(config);
        let (gaps, seconds) = site.gaps();
        assert_eq!((gaps.is_growing(), seconds), (false, 12), "{window}");
    }
}

#[test]
fn refused_batches_are_a_gap_from_the_first_and_keep_a_rule_from_safe_after_a_lease() {
    let mut site = Site::new(ERRORS);
    for second in 0..=12 {
        let shared = &site.writer.shared;
        lock(&shared.intake).note_refusal(lock(&site.now).steady_ms, &shared.metrics, "the disk is full");
        let (gaps, seconds) = site.gaps();
        assert_eq!(
            (gaps.has(&Caveat::InputBlocked), gaps.is_growing(), seconds),
            (true, second >= 10, second)
        );
        site.pass(900);
    }
    assert!(!site.is_blind_after(30, WITH_X));
    site.restart_with(ERRORS);
    assert_eq!(site.gaps().1, 12);
    site.idle(1);
    assert!(site.gaps().0.is_empty());
}

#[test]
fn a_sources_hole_outlasts_a_kill_just_after_its_return_also_on_a_full_disk() {
    for is_full in [false, true] {
        let config = ERRORS.replace("1m", "2m");
        let mut site = Site::new(&config);
        site.take_named("first");
        for _ in 0..45 {
            site.pass(900);
            site.gaps();
        }
        site.pass(1_000);
        let draft = site.dir.path().join(sources::FILE).with_added_extension("new");
        if is_full {
            std::os::unix::fs::symlink("/dev/full", &draft).unwrap();
        }
        site.take_named("second");
        site.gaps();
        site.writer.maintain().unwrap();
        site.restart_with(&config);
        // A file from before the return may lack a source, so the site also waits for the leader's copy of its list.
        if is_full {
            lock(&site.writer.shared.intake).sources.answer(Tick(0), Default::default());
        }
        // Where the return could not be saved, the hole grows until the source speaks again.
        let (gaps, seconds) = site.gaps();
        assert_eq!((seconds, gaps.is_growing()), (45 + u64::from(is_full), is_full), "{gaps:?}");
        site.take_named("second");
        let (gaps, seconds) = site.gaps();
        assert_eq!((seconds, gaps.is_growing()), (45, false), "{is_full}: {gaps:?}");
    }
}

#[test]
fn a_named_batch_keeps_its_date_from_half_a_second_on_and_a_nameless_one_from_two() {
    let mut site = Site::new(ERRORS);
    site.pass(20_000);
    for (query, age_ms, age_ticks) in
        [("source=a&every_ms=1", 300, 0), ("source=a&every_ms=1", 1_000, 10), ("", 1_000, 0)]
    {
        let (mut batch, mut outcome) = site.submission(None, WITH_X);
        let now = lock(&site.writer.shared.core).now();
        let read = |notice| lock(&site.writer.shared.intake).sources.read(notice, now, now.unix_ms, true);
        batch.delivery.claim = sources::Notice::parse(query).unwrap().and_then(read);
        batch.time_steady_ms = Some(now.steady_ms.cast_signed() - age_ms);
        site.writer.commit_all(vec![batch]);
        assert_eq!(outcome.try_recv().unwrap().unwrap().1.age_ticks, age_ticks, "{query}");
    }
}

#[test]
fn a_site_that_wakes_has_a_growing_hole_in_its_nameless_input_until_the_next_batch() {
    let mut site = Site::new(ERRORS);
    let is_growing = |site: &mut Site| {
        let mut sealed = site.try_seal().unwrap();
        let shared = &site.writer.shared;
        let now = lock(&shared.core).now();
        lock(&shared.intake).mark(now, &shared.metrics, &mut sealed);
        assert!(!Gaps::of_rule(&sealed.gaps, 0).forbid_safe());
        Gaps::of_rule(&sealed.gaps, 0).is_growing()
    };
    site.take(WITH_X);
    assert!(!is_growing(&mut site));
    site.pass(20_000);
    assert!(is_growing(&mut site));
    site.take(WITH_X);
    assert!(!is_growing(&mut site));
}
