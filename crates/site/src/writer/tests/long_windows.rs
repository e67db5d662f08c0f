//! An edit keeps every sum that the site has and that the new rule can use, though the log has long lost the records.

use std::sync::Arc;

use safezone_protocol::{Caveat, SealedTick};
use safezone_rules::RuleSet;

use super::rules::install;
use super::{MINUTE_MS, Site};
use crate::checkpoint::Checkpoint;

const TWO: &str = "{ type = 'category', values = ['east', 'west'] }";

fn config(origin: &str, window: &str, rule: &str) -> String {
    format!(
        "window = '{window}'\n[fields]\nwho = {{ type = 'string' }}\nx = {{ type = 'number' }}\norigin = {origin}\n\
         [[rule]]\nname = 'r'\nabove = 0.5\n{rule}\n"
    )
}

fn listing(values: &str) -> String {
    format!("{{ type = 'category', values = [{values}] }}")
}

/// A rule's sums, with each group's after its key.
fn sums_of(sealed: &SealedTick, rule: usize) -> String {
    let Some((_, table)) = sealed.groups.iter().find(|(index, _)| *index == rule) else {
        return format!("{:?}", &sealed.sums[sealed.rules.rules()[rule].range.clone()]);
    };
    let mut groups: Vec<_> =
        table.iter().map(|(_, key, sums)| format!("{} {sums:?}", key.values().collect::<String>())).collect();
    groups.sort();
    groups.join(" ")
}

impl Site {
    /// One that took a record from each of these origins half an hour ago, of the customers a, b, c and so on.
    fn with_old_records(config: &str, origins: &[&str]) -> Self {
        let mut site = Self::new(config);
        for (origin, who) in origins.iter().zip('a'..) {
            site.take(&format!(r#"{{"who": "{who}", "origin": "{origin}", "x": 10}}"#));
            site.window();
        }
        site.idle(30);
        assert!(site.segments().is_empty());
        site
    }

    /// The first rule's sums and caveat once any fill is done.
    fn sums(&mut self) -> (String, Option<Caveat>) {
        let (_, caveat) = self.window();
        let is_keyed = self.writer.rules.rules()[0].is_keyed();
        (sums_of(&if is_keyed { self.seal_groups() } else { self.try_seal().unwrap() }, 0), caveat)
    }

    /// The same after an edit. A restart must not change them, before a checkpoint has the edit or after.
    fn sums_under(&mut self, edited: &str) -> (String, Option<Caveat>) {
        install(self, edited);
        let sums = self.sums();
        for minutes in [0, 3] {
            self.idle(minutes);
            self.restart();
            assert_eq!(self.sums(), sums, "{minutes} minutes after {edited}");
        }
        sums
    }
}

fn whole(sums: &str) -> (String, Option<Caveat>) {
    (sums.into(), None)
}

#[test]
fn a_test_of_a_category_keeps_its_sums_whichever_other_values_are_listed() {
    let lists = ["'west', 'east'", "'east'", "'north', 'east', 'west'"].map(listing);
    for origin in lists.iter().map(String::as_str).chain(["{ type = 'string' }"]) {
        for (by, sums) in [("", "[1, 10]"), ("by = ['who']", "a [1, 10]")] {
            let rule = format!("value = 'sum(x)'\nwhere = \"origin == 'east' and x > 0\"\n{by}");
            let mut site = Site::with_old_records(&config(TWO, "1d", &rule), &["east", "west", "north"]);
            assert_eq!(site.sums_under(&config(origin, "1d", &rule)), whole(sums), "{origin} {by}");
        }
    }
}

#[test]
fn counts_and_groups_of_a_category_follow_their_values_and_only_a_split_of_other_is_unknown() {
    let cases = [
        ("'west', 'east'", "north", "[1, 2, 1]", "east [2] other [1] west [1]", None),
        ("'east'", "north", "[2, 2]", "east [2] other [2]", None),
        ("'north', 'east', 'west'", "west", "[0, 2, 2, 0]", "east [2] west [2]", None),
        ("'north', 'east', 'west'", "north", "[0, 0, 0, 0]", "", Some(Caveat::ShortLog)),
    ];
    for (values, last, counts, groups, caveat) in cases {
        for (rule, sums) in
            [("value = 'entropy(origin)'", counts), ("value = 'count()'\nby = ['origin']", groups)]
        {
            let mut site = Site::with_old_records(&config(TWO, "1d", rule), &["east", "east", "west", last]);
            let expected = (sums.into(), caveat.clone());
            assert_eq!(site.sums_under(&config(&listing(values), "1d", rule)), expected, "{values}");
        }
    }
}

#[test]
fn a_lower_bound_keeps_the_sums_of_the_oldest_keys() {
    let rule = "value = 'sum(x)'\nby = ['who']";
    let cases = [(2, "a [1, 10] b [1, 10]", None), (1, "a [1, 10]", Some(Caveat::TooManyGroups))];
    for (max_groups, sums, caveat) in cases {
        let mut site = Site::with_old_records(&config(TWO, "1d", rule), &["east", "west"]);
        let edited = config(TWO, "1d", &format!("{rule}\nmax_groups = {max_groups}"));
        assert_eq!(site.sums_under(&edited), (sums.into(), caveat));
    }
}

#[test]
fn a_higher_bound_keeps_the_sums_of_the_keys_that_had_room() {
    let bounded = |keys| config(TWO, "1d", &format!("value = 'sum(x)'\nby = ['who']\nmax_groups = {keys}"));
    let mut site = Site::with_old_records(&bounded(1), &["east", "west"]);
    assert_eq!(site.sums_under(&bounded(9)), ("a [1, 10]".into(), Some(Caveat::TooManyGroups)));
}

#[test]
fn another_window_and_a_value_with_fewer_sums_keep_the_sums() {
    for (by, sums) in [("", "[1, 10]"), ("by = ['who']", "a [1, 10]")] {
        let rule = |value| format!("value = '{value}'\n{by}");
        for (window, value) in [("12h", "ratio(x, x > 5)"), ("1h", "sum(x)"), ("1d", "mean(x)")] {
            let mut site = Site::with_old_records(&config(TWO, "1d", &rule("ratio(x, x > 5)")), &["east"]);
            let sums = if value == "ratio(x, x > 5)" { sums.replace(']', ", 1]") } else { sums.into() };
            assert_eq!(site.sums_under(&config(TWO, window, &rule(value))), whole(&sums), "{window} {by}");
        }
        // The old window cannot say what came before it, so only that much is missed.
        let mut site = Site::with_old_records(&config(TWO, "1h", &rule("sum(x)")), &["east"]);
        assert_eq!(site.sums_under(&config(TWO, "90m", &rule("sum(x)"))).0, sums);
        site.idle(28);
        assert_eq!(site.sums(), whole(sums));
    }
}

/// What a rule says, without repeats, while a record leaves its window, which was a day long when the record came.
fn after_shortening(rule: &str, minutes: u64, is_restarted: bool) -> Vec<(String, Option<Caveat>)> {
    let mut site = Site::with_old_records(&config(TWO, "1d", rule), &["east"]);
    if is_restarted {
        site.restart_with(&config(TWO, "1d", rule));
    }
    install(&mut site, &config(TWO, &format!("{minutes}m"), rule));
    site.sums();
    site.pass((minutes - 31) * MINUTE_MS);
    let step = |_| {
        site.pass(5000);
        site.sums()
    };
    let mut said: Vec<_> = (0..40).map(step).collect();
    said.dedup();
    said
}

#[test]
fn a_keyed_window_that_starts_inside_a_longer_pane_says_that_it_is_short() {
    let said = after_shortening("value = 'sum(x)'\nby = ['who']", 60, false);
    let mut caveats: Vec<_> = said.into_iter().map(|(_, caveat)| caveat).collect();
    caveats.dedup();
    assert_eq!(caveats, [None, Some(Caveat::ShortLog), None]);
}

/// See journal/bugs/finer-steps-are-in-doubt.md.
#[test]
#[should_panic(expected = "the shorter window is in doubt")]
fn a_keyed_window_that_is_shortened_to_finer_steps_is_never_in_doubt() {
    let said = after_shortening("value = 'sum(x)'\nby = ['who']", 60, false);
    assert!(said.iter().all(|(_, caveat)| caveat.is_none()), "the shorter window is in doubt");
}

#[test]
fn a_window_that_is_shortened_to_finer_steps_is_never_in_doubt() {
    for (minutes, is_restarted) in [(60, false), (60, true), (40, false), (40, true)] {
        let said = after_shortening("value = 'sum(x)'", minutes, is_restarted);
        assert_eq!(said, [whole("[1, 10]"), whole("[0, 0]")], "the shorter window is in doubt");
    }
}

#[test]
fn a_window_with_an_offset_keeps_the_sums_that_have_yet_to_enter_it() {
    for (by, key) in [("", ""), ("by = ['who']", "a ")] {
        let rule = |offset| config(TWO, "10m", &format!("value = 'sum(x) offset {offset}'\n{by}"));
        let mut site = Site::with_old_records(&rule("45m"), &["east"]);
        assert_eq!(site.sums_under(&rule("40m")), whole(&format!("{key}[0, 0]")));
        site.idle(10);
        assert_eq!(site.sums(), whole(&format!("{key}[1, 10]")));
    }
}

/// A real site of the last release wrote the file, with the rules that are in it.
#[test]
fn a_checkpoint_of_the_last_release_is_read_with_all_of_its_sums_and_can_be_edited() {
    let none = Arc::new(RuleSet::parse(&config(TWO, "1d", "value = 'count()'")).unwrap());
    let mut window = Checkpoint::decode(include_bytes!("last-release.checkpoint"), &none).unwrap().window;
    let edited = window.rules().source().replace("1d", "12h").replace(r#""west"]"#, r#""west", "north"]"#);
    for mix in ["[2, 1, 0]", "[2, 1, 0, 0]"] {
        // Its log is gone.
        if let Some(mut fill) = window.wanted_fill() {
            fill.gaps.note(Caveat::ShortLog, fill.ticks().end - 1);
            window.handle_filled(fill);
        }
        let sealed = window.seal(window.tick() + (5 - window.tick().0 % 5), |_, _| true);
        let expected = ["[2, 6]", mix, "aeast [2, 6] bwest [1, 5]", "a [0] b [0]"];
        assert_eq!([0, 1, 2, 3].map(|rule| sums_of(&sealed, rule)), expected);
        assert!(
            sealed.caveats().iter().all(|(rule, _)| *rule == 4),
            "only the rule that was still filling lacks any"
        );
        window.install(Arc::new(RuleSet::parse(&edited).unwrap()), window.tick() + 1);
    }
}

/// A real site wrote the file in format 2, with the rules that are in it, while it was following a rename.
#[test]
fn a_checkpoint_of_format_2_keeps_the_sums_of_rules_that_now_count_more_records() {
    let none = Arc::new(RuleSet::parse(&config(TWO, "1d", "value = 'count()'")).unwrap());
    let mut window = Checkpoint::decode(include_bytes!("other-sums.checkpoint"), &none).unwrap().window;
    let shorter = Arc::new(RuleSet::parse(&window.rules().source().replacen("1d", "1h", 1)).unwrap());
    for _ in 0..2 {
        let sealed = window.seal(window.tick() + (5 - window.tick().0 % 5), |_, _| true);
        let expected =
            ["[40, 10]", "[40, 11000]", "[40, 17000]", "a [30, 0] b [10, 10]", "a [30, 0] b [10, 10]"];
        assert_eq!([0, 1, 2, 3, 4].map(|rule| sums_of(&sealed, rule)), expected);
        assert_eq!(sealed.gaps, []);
        assert!(sealed.spans.iter().all(|span| span.unwrap().first == 1));
        // This needs the finer steps, which come last in the file.
        window.install(Arc::clone(&shorter), window.tick() + 1);
    }
}

#[test]
fn a_longer_short_window_beside_a_long_one_costs_only_its_own_length() {
    for (by, sums) in [("", "[1, 0, 10]"), ("by = ['who']", "a [1, 0, 10]")] {
        let rule = |short| config(TWO, "1d", &format!("value = 'sum(x > 5)[{short}] / sum(x)'\n{by}"));
        let mut site = Site::with_old_records(&rule("20s"), &["east"]);
        site.take(r#"{"x": 0}"#);
        site.take(r#"{"who": "a"}"#);
        site.pass(30_000);
        install(&mut site, &rule("40s"));
        site.sums();
        site.idle(3);
        let sums = if by.is_empty() { sums.replacen('1', "2", 1) } else { sums.into() };
        assert_eq!(site.sums(), whole(&sums));
    }
}

#[test]
fn a_new_keyed_rule_names_only_the_batches_that_the_log_gave_it() {
    let plain = config(TWO, "1d", "value = 'sum(x)'");
    let mut site = Site::with_old_records(&plain, &["east", "west"]);
    let logged = site.take(r#"{"who": "c", "x": 1}"#).position;
    install(&mut site, &format!("{plain}[[rule]]\nname = 'new'\nvalue = 'sum(x)'\nby = ['who']\nabove = 1"));
    site.window();
    let sealed = site.seal_groups();
    assert_eq!(sums_of(&sealed, 1), "c [1, 1]");
    assert_eq!([0, 1].map(|rule| sealed.spans[rule].map(|span| span.first)), [Some(1), Some(logged)]);
}

#[test]
fn a_newly_listed_value_is_in_doubt_if_other_was_turned_away() {
    let rule = "value = 'count()'\nby = ['origin']\nmax_groups = 1";
    let mut site = Site::with_old_records(&config(TWO, "1d", rule), &["east", "north"]);
    let edited = config(&listing("'east', 'west', 'north'"), "1d", rule);
    assert_eq!(site.sums_under(&edited), ("east [1]".into(), Some(Caveat::TooManyGroups)));
    assert!(site.seal_groups().groups[0].1.turned_away().contains(b"north"));
}

#[test]
fn a_fill_that_no_checkpoint_has_keeps_its_log() {
    let mut site = Site::new(&config(TWO, "5m", "value = 'sum(x)'"));
    site.take_x(10);
    install(&mut site, &config(TWO, "1h", "value = 'sum(x)'\nwhere = 'x > 0'"));
    site.idle(20);
    assert_eq!(site.sums(), whole("[1, 10]"));
    site.restart();
    assert_eq!(site.sums(), whole("[1, 10]"));
}
