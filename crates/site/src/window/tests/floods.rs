//! A table that is full, and tables that rules share.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use safezone_protocol::{GroupSums, KeySet};

use super::*;

fn table_at_next_beat(site: &mut Site) -> Arc<GroupSums> {
    site.tick = lookback::round_up(site.tick, 15);
    site.seal().groups.remove(0).1
}

fn sums_of(table: &GroupSums, key: &str) -> Option<Vec<i128>> {
    table.get(&GroupKey::new([key])).map(|row| row.to_vec())
}

/// Takes a record for each key in one batch, which the test's log does not keep.
fn flood(site: &mut Site, keys: impl Iterator<Item = String>) {
    let dictionaries = vec![keys.collect::<safezone_rules::Dictionary>()];
    let records = dictionaries[0].len();
    let columns = vec![(0..).take(records).collect(), vec![1; records], vec![1; records]];
    let pane = Pane::of(site.window.rules(), &Batch { records, columns, dictionaries, ..Batch::default() });
    let position = site.window.position() + 1;
    site.window.push_pane(site.tick, Span { first: position, last: position }, &pane);
}

#[test]
fn a_busy_key_gets_into_a_full_table_with_all_of_its_records() {
    let mut site = Site::new(rules(&[("mean(x)", 600, "by = ['key']\nmax_groups = 2")]));
    for round in 1..=16 {
        (0..20).for_each(|flood| site.take(&format!("{round}-{flood}"), 1));
        site.take("busy", round);
        site.save_and_restore();
        let table = table_at_next_beat(&mut site);
        assert_eq!(sums_of(&table, "busy"), (round == 16).then(|| vec![16, 136]));
    }
    site.tick = site.tick + 450;
    assert_eq!(sums_of(&table_at_next_beat(&mut site), "busy"), Some(vec![9, 108]));
}

#[test]
fn a_flood_of_busy_keys_takes_little_room_and_does_not_keep_out_a_busier_one() {
    let mut site = Site::new(rules(&[("mean(x)", 600, "by = ['key']\nmax_groups = 2")]));
    for _ in 0..100 {
        (0..100).for_each(|flood| site.take(&flood.to_string(), 1));
    }
    (0..128).for_each(|_| site.take("busier", 1));
    let table = table_at_next_beat(&mut site);
    assert_eq!((table.len(), sums_of(&table, "busier")), (2 + 3 * 8 + 1, Some(vec![128, 128])));
}

#[test]
fn a_flood_too_large_to_list_hides_no_new_busy_key_and_casts_doubt_on_few_others() {
    let mut site = Site::new(rules(&[("mean(x)", 60, "by = ['key']\nmax_groups = 2")]));
    flood(&mut site, (0..2 * KeySet::MAX_KEYS).map(|flood| flood.to_string()));
    site.save_and_restore();
    // This one has lost a record that no room still has.
    (0..20).for_each(|_| flood(&mut site, ["busy", "300000"].map(String::from).into_iter()));
    let table = site.window.seal(site.tick, |_, _| true).groups.remove(0).1;
    assert_eq!([sums_of(&table, "busy"), sums_of(&table, "300000")], [Some(vec![20, 20]), None]);
    assert_eq!(table.turned_away(), &KeySet::ALL);
    assert!((2..2 * KeySet::MAX_KEYS).all(|flood| table.may_lack(flood.to_string().as_bytes())));
    assert!((0..10_000).filter(|real| table.may_lack(format!("real-{real}").as_bytes())).count() < 5);
    site.tick = site.tick + 30;
    flood(&mut site, ["300000".into()].into_iter());
    let later = site.window.seal(site.tick + 30, |_, _| true).groups.remove(0).1;
    assert_eq!((later.turned_away(), sums_of(&later, "300000")), (&KeySet::empty(), Some(vec![1, 1])));
}

#[test]
fn a_key_that_is_named_after_it_was_turned_away_gets_in_with_all_of_its_records() {
    let mut site = Site::new(rules(&[("mean(x)", 60, "by = ['key']\nmax_groups = 1")]));
    [("first", 1), ("moved", 5), ("moved", 6)].into_iter().for_each(|(key, value)| site.take(key, value));
    assert_eq!(sums_of(&table_at_next_beat(&mut site), "moved"), None);
    site.window.reserve(site.window.rules().rules()[0].fingerprint, [GroupKey::new(["moved"])].into());
    assert_eq!(sums_of(&table_at_next_beat(&mut site), "moved"), Some(vec![2, 11]));
}

#[test]
fn rules_that_count_the_same_records_share_a_table_through_edits_and_restarts() {
    let by = "by = ['key']";
    let settings =
        [("mean(x)", 60, by), ("mean(x > 1)", 60, by), ("mean(x > 5)", 60, by), ("mean(y)", 60, by)];
    let mut site = Site::new(rules(&settings));
    for (settings, tables) in [(&settings[..], 2), (&settings[1..], 2), (&settings[1..3], 1)] {
        (0..10).for_each(|key| site.take(&key.to_string(), key));
        table_at_next_beat(&mut site);
        site.window.install(rules(settings), site.tick);
        site.save_and_restore();
        assert_eq!((site.window.tables.count(), site.seal().caveats()), (tables, vec![]));
    }
}

#[test]
fn shared_tables_are_exact_through_floods_edits_fills_and_restarts() {
    let values = [
        "mean(x)",
        "variance(x)",
        "mean(x > 5)",
        "mean(y)",
        "sum(x)",
        "mean(x) - mean(x) offset 1s",
        "count()",
    ];
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let by = format!("by = ['key']\nmax_groups = {}", [3, 20, 500].choose(&mut random).unwrap());
        let mut ticks = *[30, 45, 7200].choose(&mut random).unwrap();
        let mut settings = Vec::from_iter(values.iter().map(|value| (*value, ticks, by.as_str())));
        let mut site = Site::new(rules(&settings));
        for round in 0..100 {
            for _ in 0..random.random_range(0..12) {
                let key = round / 10 + (random.random_range(0..400) >> random.random_range(0..9));
                site.take(&key.to_string(), random.random_range(-9..1 << 20) >> random.random_range(0..20));
            }
            let sealed = site.seal();
            site.tick = sealed.tick;
            for (index, table) in sealed.groups.iter().filter(|(index, _)| {
                sealed.caveats().iter().all(|it| it.0 != *index || it.1 == Caveat::TooManyGroups)
            }) {
                let truth = site.sum_afresh(&sealed.rules, &sealed.rules.rules()[*index]);
                let matters = |sums: &[i128]| sums.iter().any(|sum| *sum != 0);
                let is_told = |key: &GroupKey| table.slot_of(key).is_some() || table.may_lack(key.as_bytes());
                assert!(truth.iter().all(|(key, sums)| is_told(key) || !matters(sums)), "seed {seed}");
            }
            site.tick = site.tick + 1;
            match random.random_range(0..24) {
                0 | 1 => site.save_and_restore(),
                2..5 => site.fill(),
                5 => {
                    let rule = site.window.rules().rules().choose(&mut random).unwrap().fingerprint;
                    site.window.reserve(
                        rule,
                        (0..3)
                            .map(|_| GroupKey::new([random.random_range(0..30).to_string().as_str()]))
                            .collect(),
                    );
                }
                6 | 7 => {
                    ticks = if random.random_bool(0.2) { 75 - ticks.min(45) } else { ticks };
                    let place = random.random_range(0..settings.len());
                    settings[place] = (values.choose(&mut random).unwrap(), ticks, &by);
                    site.window.install(rules(&settings), site.tick);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_flood_of_long_keys_is_bounded_in_bytes_and_keeps_out_no_old_or_busy_key() {
    keyed::budget::MAX_BYTES_OF_TEST.set(Some(1 << 20));
    let mut site = Site::new(rules(&[("mean(x)", 600, "by = ['key']")]));
    let seal = |site: &mut Site| {
        site.tick = lookback::round_up(site.tick, 15) + 1;
        site.window.seal(site.tick - 1, |_, _| true)
    };
    let take = |site: &mut Site, key: &str| flood(site, [key.to_owned()].into_iter());
    take(&mut site, "old");
    for batch in 0..20 {
        flood(&mut site, (0..1000).map(|nth| format!("{batch}-{nth:0>240}")));
    }
    take(&mut site, "old");
    (0..16).for_each(|_| take(&mut site, "busy"));
    let table = seal(&mut site).groups.remove(0).1;
    assert!((2000..4400).contains(&table.len()), "it has {} keys of 240 bytes", table.len());
    assert_eq!(["old", "busy"].map(|key| sums_of(&table, key)), [Some(vec![2, 2]), Some(vec![16, 16])]);
    assert!(seal(&mut site).gaps[0].1.has(&Caveat::TooManyGroups));

    site.tick = site.tick + 7000;
    seal(&mut site);
    take(&mut site, "new");
    assert_eq!(sums_of(&seal(&mut site).groups.remove(0).1, "new"), Some(vec![1, 1]));
}
