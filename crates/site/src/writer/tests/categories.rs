//! An edit lists one more value of a category, which the older records have as "other".

use safezone_protocol::{Caveat, Tick};
use safezone_zones::Finding;

use super::Site;
use super::rules::install;
use crate::lock;
use crate::log::reread::reread;
use crate::window::Pane;

const STEADY: [&str; 3] = ["east", "west", "images"];
const CONCENTRATIONS: [&str; 2] =
    ["value = 'entropy(origin)'\nbelow = 1.2", "value = 'herfindahl(origin)'\nabove = 0.45"];

fn config(values: &[&str], window: &str, rule: &str) -> String {
    format!(
        "window = '{window}'\n[fields]\nwho = {{ type = 'string' }}\n\
         origin = {{ type = 'category', values = {values:?} }}\n[[rule]]\nname = 'r'\n{rule}\n"
    )
}

impl Site {
    fn take_origins(&mut self, origins: &[&str], times: usize) {
        let record = |origin| format!("{{\"who\": \"a\", \"origin\": \"{origin}\"}}\n");
        self.take(&origins.iter().map(record).collect::<String>().repeat(times));
    }

    /// One that has taken steady traffic under the rule `old`, and now runs `new` with "images" listed.
    fn after_listing_images(window: &str, old: &str, new: &str) -> Self {
        let mut site = Self::new(&config(&STEADY[..2], window, old));
        site.take_origins(&STEADY, 100);
        site.idle(if window == "1d" { 30 } else { 1 });
        install(&mut site, &config(&STEADY, window, new));
        site
    }

    /// Whether a leader would page for its sums, which are not whole.
    fn is_across(&mut self) -> bool {
        let (mut sums, caveat) = self.window();
        assert!(matches!(caveat, Some(Caveat::LacksField(_) | Caveat::ShortLog)));
        let rule = self.writer.rules.rules()[0].clone();
        if rule.is_keyed() {
            let table = self.seal_groups().groups.remove(0).1;
            sums = table.iter().next().map_or(vec![0; rule.windows.len()], |(.., sums)| sums.to_vec());
        }
        matches!(rule.condition.judge(&sums), Finding::Across(_))
    }
}

/// The older sums come from the panes, from the log for a new rule and for a keyed one, and from an old table.
fn each_way(check: impl Fn(Site, &str)) {
    for rule in CONCENTRATIONS {
        let keyed = &format!("{rule}\nby = ['who']");
        let unrelated = "value = 'count()'\nabove = 1";
        for (window, old, new) in
            [("5m", rule, rule), ("5m", unrelated, rule), ("5m", keyed, keyed), ("1d", keyed, keyed)]
        {
            check(Site::after_listing_images(window, old, new), &format!("{window}: {old} to {new}"));
        }
    }
}

#[test]
fn listing_one_more_value_does_not_make_steady_traffic_look_concentrated() {
    each_way(|mut site, case| {
        for _ in 0..3 {
            assert!(!site.is_across(), "steady traffic is across, {case}");
            site.restart();
            assert!(!site.is_across(), "after a restart, {case}");
            site.take_origins(&STEADY, 50);
        }
    });
}

#[test]
fn a_flood_from_any_origin_is_across_just_after_one_more_value_was_listed() {
    for origin in ["east", "images", "unlisted"] {
        each_way(|mut site, case| {
            site.take_origins(&[origin], 1000);
            assert!(site.is_across(), "{origin}, {case}");
        });
    }
}

#[test]
fn listing_one_more_value_does_not_make_steady_traffic_diverge() {
    let old = "value = 'kl_divergence(origin, {east: 1, west: 1, other: 1})'\nabove = 0.3";
    let new = old.replace("other: 1", "images: 1, other: 0.01");
    assert!(!Site::after_listing_images("5m", old, &new).is_across(), "steady traffic is across");
}

#[test]
fn a_field_of_another_type_is_read_from_the_log_as_on_arrival_or_is_a_gap() {
    let config = |kind: &str, value: &str| {
        format!("[fields]\ns = {{ type = {kind} }}\n[[rule]]\nname = 'r'\nvalue = \"{value}\"\nabove = 1\n")
    };
    let (string, category) = ("'string'", "'category', values = ['502', '2.0', 'east']");
    let cases = [
        (string, category, r#""504, 502""#, "502", true),
        (string, category, "2.0", "2.0", false),
        (category, string, r#""504, 502""#, "502", false),
        (category, string, "2.0", "2.0", false),
        (category, string, r#""east""#, "east", true),
        (category, "'category', values = ['2', '502']", "2.0", "2", false),
    ];
    for (old, new, sent, counted, is_known) in cases {
        let (record, edited) =
            (format!("{{\"s\": {sent}}}"), config(new, &format!("mean(s == '{counted}')")));
        let (mut site, mut fresh) = (Site::new(&config(old, "count()")), Site::new(&edited));
        site.take(&record);
        fresh.take(&record);
        install(&mut site, &edited);
        let expected =
            if is_known { fresh.window() } else { (vec![0, 0], Some(Caveat::LacksField("s".into()))) };
        assert_eq!(site.window(), expected, "{sent} from {old} to {new}");
    }
}

#[test]
fn sums_that_are_older_than_the_log_are_kept_across_a_change_of_type_only_if_their_texts_mean_the_same() {
    let (string, statuses, names) =
        ("'string'", "'category', values = ['502']", "'category', values = ['a']");
    for (old, new, counted, caveat) in [
        (string, statuses, "502", Some(Caveat::ShortLog)),
        (statuses, string, "502", Some(Caveat::ShortLog)),
        (string, names, "a", None),
    ] {
        for rule in [format!("value = \"mean(s == '{counted}')\""), "value = 'count()'\nby = ['s']".into()] {
            let config = |kind| {
                format!(
                    "window = '1d'\nfields.s = {{ type = {kind} }}\n[[rule]]\nname = 'r'\n{rule}\nabove = 0.5\n"
                )
            };
            let mut site = Site::new(&config(old));
            site.take(r#"{"s": "504, 502"}"#);
            site.idle(30);
            install(&mut site, &config(new));
            assert_eq!(site.window().1, caveat, "{rule} from {old} to {new}");
        }
    }
}

/// An audit reads the log in this way.
#[test]
fn the_log_lacks_a_category_that_gained_a_value_only_for_a_rule_that_tells_that_from_other() {
    let counts = [
        ("value = 'count()'\nwhere = \"origin == 'east'\"", Some(100)),
        ("value = 'count()'\nwhere = \"origin != 'east'\"", Some(200)),
        ("value = 'count()'\nwhere = \"origin == 'images'\"", None),
        ("value = 'count()'\nwhere = \"origin != 'other'\"", None),
        ("value = 'count()'\nby = ['origin']", None),
        ("value = 'entropy(origin)'", None),
        ("value = 'distinct(origin)'", None),
    ];
    for (rule, expected) in counts {
        let site = Site::after_listing_images("5m", CONCENTRATIONS[0], &format!("{rule}\nabove = 1"));
        let (rules, mut count) = (&site.writer.rules, 0);
        let rule = &rules.rules()[0];
        let add = |_, _, pane: &Pane| count += if rule.is_keyed() { 0 } else { pane.sums_of(rule, None)[0] };
        let gaps = reread(&lock(&site.writer.shared.catalog), rules, Tick(0)..Tick(u64::MAX), add).unwrap();
        assert_eq!(gaps.last_of_a_field().is_none().then_some(count), expected, "{}", rules.source());
    }
}
