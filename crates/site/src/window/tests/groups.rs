use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use safezone_protocol::GroupSums;

use super::*;

/// The keys in the first keyed rule's table at the next beat, and the caveats then.
fn at_next_beat(site: &mut Site) -> (Vec<String>, Vec<(usize, Caveat)>) {
    site.tick = lookback::round_up(site.tick, 15);
    let sealed = site.seal();
    let mut keys: Vec<String> = sealed.groups[0].1.iter().map(|(_, key, _)| key.values().collect()).collect();
    keys.sort();
    (keys, sealed.caveats())
}

fn watching(keys: &[&str], is_overflowing: bool) -> (Vec<String>, Vec<(usize, Caveat)>) {
    let caveat = is_overflowing.then_some((0, Caveat::TooManyGroups));
    (keys.iter().map(|key| key.to_string()).collect(), caveat.into_iter().collect())
}

#[test]
fn a_flood_of_keys_disturbs_neither_other_rules_nor_the_groups_already_watched() {
    let mut site = Site::new(rules(&[("mean(x)", 60, "by = ['key']\nmax_groups = 2"), ("mean(x)", 60, "")]));
    for round in 0..10 {
        ["a", "b"].iter().for_each(|key| site.take(key, 1));
        (0..100 * round).for_each(|flood| site.take(&format!("{round}-{flood}"), 7));
        assert_eq!(at_next_beat(&mut site), watching(&["a", "b"], round > 0));
    }
    for round in 1..=4 {
        ["a", "b"].iter().for_each(|key| site.take(key, 1));
        assert_eq!(at_next_beat(&mut site), watching(&["a", "b"], round < 4));
    }
}

#[test]
fn a_group_that_has_waited_for_room_is_exact_as_soon_as_it_has_some() {
    let mut site = Site::new(rules(&[("mean(x)", 60, "by = ['key']\nmax_groups = 1")]));
    site.take("first", 1);
    let mut seen = Vec::new();
    for _ in 0..12 {
        site.take("late", 1);
        seen.push(at_next_beat(&mut site));
    }
    seen.dedup();
    let full = [&["first"][..], &[], &["late"]].map(|keys| watching(keys, true));
    assert_eq!(seen, [&full[..], &[watching(&["late"], false)]].concat());
}

#[test]
fn a_full_table_says_which_keys_it_turned_away_until_their_records_have_left_the_window() {
    let mut site = Site::new(rules(&[("mean(x)", 30, "by = ['key']\nmax_groups = 1")]));
    let mut turned_away_after = |keys: &[&str]| {
        keys.iter().for_each(|key| site.take(key, 1));
        site.tick = lookback::round_up(site.tick, 15);
        let table = site.seal().groups.remove(0).1;
        ["old", "first", "second"].map(|key| table.turned_away().contains(key.as_bytes()))
    };
    assert_eq!(turned_away_after(&["old", "first"]), [false, true, false]);
    assert_eq!(turned_away_after(&["old", "second"]), [false, true, true]);
    assert_eq!(turned_away_after(&["old"]), [false, false, true]);
}

#[test]
fn a_key_that_was_turned_away_is_in_doubt_for_as_long_as_its_silence_would_fire() {
    for (key, bound) in [("b", "max_groups = 1"), ("long", "max_key_bytes = 3")] {
        let options = format!("by = ['key']\nbelow = 1\nforget_after = '6s'\n{bound}");
        let mut site = Site::new(rules(&[("count()", 30, &options)]));
        ["a", key].iter().for_each(|key| site.take(key, 1));
        let in_doubt = (0..).take_while(|_| !at_next_beat(&mut site).1.is_empty()).count();
        assert_eq!(in_doubt * 15, 30 + 60, "{bound}");
    }
}

#[test]
fn a_key_that_is_too_long_is_not_watched_and_hides_no_new_group() {
    let mut site = Site::new(rules(&[("mean(x)", 30, "by = ['key']\nmax_key_bytes = 3")]));
    site.take("long", 1);
    assert_eq!(at_next_beat(&mut site), watching(&[], true));
    site.take("new", 1);
    assert_eq!(at_next_beat(&mut site), watching(&["new"], true));
    assert_eq!(at_next_beat(&mut site), watching(&["new"], false));
}

#[test]
fn a_group_keeps_its_slot_and_the_memory_of_a_flood_is_given_back() {
    let mut site = Site::new(rules(&[("mean(x)", 30, "by = ['key']")]));
    site.take("steady", 1);
    (0..1000).for_each(|flood| site.take(&flood.to_string(), 1));
    let slots = [(); 3].map(|()| {
        site.take("steady", 1);
        let table = site.seal().groups.remove(0).1;
        site.tick = site.tick + 14;
        (table.slot_of(&GroupKey::new(["steady"])), table.slots())
    });
    assert_eq!(slots, [(Some(0), 1001), (Some(0), 1001), (Some(0), 1)]);
}

#[test]
fn rows_pushed_by_place_are_summed_by_key_even_if_the_places_change() {
    let mut window = Window::new(rules(&[("mean(x)", 30, "by = ['key']")]), LogId(1));
    let [a, b] = ["a", "b"].map(|key| GroupKey::new([key]));
    let steps = [([&a, &b], [1, 5, 0, 0]), ([&a, &b], [2, 7, 1, 1]), ([&b, &a], [1, 20, 1, 30])];
    for ((keys, rows), step) in steps.into_iter().zip(1..) {
        window.push(Tick(15 * step), Span { first: step, last: step }, &[]);
        window.push_groups(0, keys.into_iter().zip(rows.chunks(2)));
    }
    let table = window.seal(Tick(45), |_, _| true).groups.remove(0).1;
    assert_eq!(
        [table.get(&a).as_deref(), table.get(&b).as_deref()],
        [Some(&[3, 37][..]), Some(&[2, 21][..])]
    );
}

#[test]
fn a_rule_that_fires_below_a_count_remembers_a_silent_key_for_the_stated_time() {
    let mut site = Site::new(rules(&[("count()", 30, "by = ['key']\nbelow = 1\nforget_after = '1m'")]));
    let (last_record, key) = (site.tick, GroupKey::new(["silent"]));
    site.take("silent", 1);
    for (ticks, sums) in [(15, Some(&[1][..])), (30, Some(&[0])), (615, Some(&[0])), (630, None)] {
        site.tick = last_record + ticks;
        site.save_and_restore();
        assert_eq!(site.seal().groups[0].1.get(&key).as_deref(), sums, "after {ticks} ticks");
    }
}

#[test]
fn a_full_table_has_room_for_as_many_named_keys_again() {
    let mut site = Site::new(rules(&[("mean(x)", 60, "by = ['key']\nmax_groups = 2")]));
    ["a", "b", "early", "flood"].iter().for_each(|key| site.take(key, 1));
    let named = ["early", "moved", "third"];
    site.window
        .reserve(site.window.rules().rules()[0].fingerprint, named.map(|it| GroupKey::new([it])).into());
    for _ in 0..6 {
        ["a", "b", "flood"].iter().chain(&named).for_each(|key| site.take(key, 1));
        assert_eq!(at_next_beat(&mut site), watching(&["a", "b", "early", "moved"], true));
    }
}

#[test]
fn a_higher_bound_keeps_a_table_that_is_whole_and_fills_again_one_that_has_overflowed() {
    for (keys, caveats) in [(&["a"][..], vec![]), (&["a", "b"], vec![(0, Caveat::Filling)])] {
        let mut site = Site::new(rules(&[("mean(x)", 60, "by = ['key']\nmax_groups = 1")]));
        keys.iter().for_each(|key| site.take(key, 1));
        site.seal();
        site.window.install(rules(&[("mean(x)", 60, "by = ['key']\nmax_groups = 2")]), site.tick);
        assert_eq!(site.seal().caveats(), caveats);
        site.fill();
        assert_eq!(at_next_beat(&mut site), watching(keys, false));
    }
}

#[test]
fn rules_with_the_same_by_keep_their_own_where_and_bounds() {
    let options = ["", "where = 'x > 5'", "max_groups = 1", "where = 'x > 5'\nmax_groups = 1"];
    let options = options.map(|more| format!("by = ['key']\nmax_key_bytes = 4\n{more}"));
    let mut site = Site::new(rules(&options.each_ref().map(|more| ("mean(x)", 30, more.as_str()))));
    [("low", 1), ("high", 9), ("too long", 1)].into_iter().for_each(|(key, value)| site.take(key, value));
    let sealed = site.seal();
    let keys = sealed.groups.iter().map(|(_, table)| table.iter().flat_map(|(_, key, _)| key.values()));
    assert_eq!(
        Vec::from_iter(keys.map(|keys| Vec::from_iter(keys).join(" "))),
        ["low high", "high", "low", "high"]
    );
    assert_eq!(sealed.caveats(), [0, 2].map(|rule| (rule, Caveat::TooManyGroups)));
}

#[test]
fn the_keys_that_no_table_has_room_for_take_no_lasting_memory() {
    let by = "by = ['key']\nmax_groups = 10";
    let mut site = Site::new(rules(&[("mean(x)", 30, by), ("mean(y)", 30, by)]));
    (0..20_000).for_each(|flood| site.take(&format!("flood-{flood}"), 1));
    let bytes = site.seal().groups[0].1.held_bytes();
    assert!(bytes < 2_000, "{bytes}");
}

#[test]
fn sealed_tables_stay_as_they_were_while_thousands_of_keys_come_and_go_through_edits_and_restarts() {
    let (all, some) = ("by = ['key']", "by = ['key']\nwhere = 'x > 0'");
    let settings = [
        ("mean(x)", 30, all),
        ("variance(x)", 15, some),
        ("mean(y) offset 2s", 20, all),
        ("mean(y)", 45, some),
    ];
    let (mut site, mut sealed) = (Site::new(rules(&settings[..3])), Vec::new());
    let read =
        |table: &GroupSums| Vec::from_iter(table.iter().map(|(slot, key, sums)| (slot, key.to_key(), sums)));
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..240 {
        for _ in 0..if round % 100 < 40 { 60 } else { 3 } {
            let key = 10 * round + random.random_range(0..1500);
            site.take(&key.to_string(), random.random_range(-1 << 30..1 << 30) >> random.random_range(0..31));
        }
        sealed.extend(site.seal().groups.into_iter().map(|(_, table)| (read(&table), table)));
        match round % 70 {
            20 => site.window.install(rules(&settings[round / 70 % 2..]), site.tick),
            27 => site.fill(),
            24 | 50 => site.save_and_restore(),
            _ => {}
        }
    }
    assert_eq!(site.seal().caveats(), []);
    for (rows, table) in sealed {
        assert_eq!(read(&table), rows);
        assert!(rows.iter().all(|(slot, key, _)| table.slot_of(key) == Some(*slot)));
    }
}
