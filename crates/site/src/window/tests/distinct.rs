//! Distinct counts, against sets that are made afresh from the log.

use std::collections::BTreeSet;

use safezone_rules::distinct::{self, Bound, COUNT_SUM, KEPT, Secret};

use super::*;

const BY_KEY: &str = "by = ['key']";

const SETTINGS: [Settings; 7] = [
    ("distinct(x)", 12, ""),
    ("distinct(x)", 30, ""),
    ("distinct(y)", 30, BY_KEY),
    ("distinct(x)", 30, BY_KEY),
    ("distinct(x)", 30, "by = ['key']\nfor = '1s'"),
    ("distinct(x)", 20, "by = ['key']\nwhere = 'x > 3'"),
    ("count()", 30, BY_KEY),
];

type Hashes = BTreeMap<GroupKey, BTreeSet<u64>>;

fn hash(value: i64) -> u64 {
    Secret::default().hash(value.to_string().as_bytes())
}

fn truth(site: &Site, rule: &Rule) -> Hashes {
    let mut all = Hashes::new();
    for (_, (_, batch)) in
        site.dates.iter().zip(&site.log).filter(|(at, _)| rule.span_at(site.tick.0).contains(&at.0))
    {
        if rule.filter.is_none() || batch.columns[1][0] > 3 {
            let key = GroupKey::new(batch.dictionary(0).get(0).filter(|_| rule.is_keyed()));
            all.entry(key).or_default().insert(hash(batch.columns[rule.distinct().unwrap().field][0]));
        }
    }
    all
}

fn count(sealed: &SealedTick, index: usize, key: &GroupKey) -> Option<i128> {
    match sealed.groups.iter().find(|(of, _)| *of == index) {
        Some((_, table)) => Some(table.get(key)?[COUNT_SUM]),
        None => Some(sealed.sums[sealed.rules.rules()[index].range.start + COUNT_SUM]),
    }
}

fn read(sets: &dyn safezone_protocol::Sets, tick: Tick, key: &GroupKey) -> Vec<u64> {
    let mut hashes = Vec::new();
    sets.read(tick, key.as_bytes(), Bound::NONE, &mut hashes);
    hashes
}

#[derive(Clone, Debug)]
enum Step {
    /// Each record has a key, a value and an age.
    Tick(Vec<(u8, i64, u32)>),
    Skip(u64),
    Edit(Vec<Settings>),
    Fill,
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let record = (0..3_u8, 0..12_i64, prop_oneof![5 => Just(0), 1 => 0..35_u32]);
    prop_oneof![
        40 => proptest::collection::vec(record, 0..3).prop_map(Step::Tick),
        2 => (1..70_u64).prop_map(Step::Skip),
        1 => proptest::sample::subsequence(&SETTINGS[..], 1..5).prop_map(Step::Edit),
        2 => Just(Step::Fill),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #[test]
    fn every_count_and_every_set_that_can_still_be_read_is_that_of_the_log(steps in proptest::collection::vec(step(), 1..250)) {
        let (mut site, mut earlier) = (Site::new(rules(&SETTINGS)), Vec::new());
        let keys = ["", "0", "1", "2"].map(|key| GroupKey::new([key]));
        for step in steps {
            match step {
                Step::Tick(records) => records.iter().for_each(|(key, value, age)| site.take_aged(&key.to_string(), *value, *age)),
                Step::Skip(ticks) => site.tick = site.tick + ticks,
                Step::Edit(settings) => site.window.install(rules(&settings), site.tick),
                Step::Fill => site.fill(),
                Step::Restart => site.save_and_restore(),
            }
            let sealed = site.window.seal(site.tick, |_, tick| tick.0.is_multiple_of(5));
            for (index, sets) in sealed.sets.iter().filter(|(it, _)| sealed.caveats().iter().all(|(of, _)| of != it)) {
                let rule = &sealed.rules.rules()[*index];
                let truth = truth(&site, rule);
                for key in keys.iter().filter(|key| key.as_bytes().is_empty() != rule.is_keyed()) {
                    prop_assert_eq!(count(&sealed, *index, key).unwrap_or(0), truth.get(key).map_or(0, BTreeSet::len) as i128);
                }
                prop_assert!(sets.has(site.tick));
                earlier.push((sets.clone(), site.tick, truth));
            }
            earlier.retain(|(sets, tick, _)| sets.has(*tick));
            for ((sets, tick, truth), key) in earlier.iter().rev().step_by(7).flat_map(|it| keys.iter().map(move |key| (it, key))) {
                prop_assert!(read(&**sets, *tick, key).iter().eq(truth.get(key).into_iter().flatten()));
            }
            site.tick = site.tick + 1;
        }
    }
}

fn push(window: &mut Window, tick: u64, records: impl Iterator<Item = (String, i64)>) {
    let (keys, values): (Vec<_>, Vec<_>) = records.unzip();
    let columns = vec![(0..).take(keys.len()).collect(), values.clone(), values];
    let batch =
        Batch { records: keys.len(), dictionaries: vec![keys.iter().collect()], columns, ..Batch::default() };
    let (pane, position) = (Pane::of(window.rules(), &batch), window.position() + 1);
    window.push_pane(Tick(tick), Span { first: position, last: position }, &pane);
}

#[test]
fn a_flood_takes_little_memory_and_its_count_stays_that_of_all_its_values_as_it_ebbs() {
    const EACH: u64 = 5_000;
    let mut window = Window::new(rules(&[("distinct(x)", 300, "")]), LogId(1));
    let values = |ticks: std::ops::Range<u64>| (ticks.start * EACH..ticks.end * EACH).map(u64::cast_signed);
    for tick in 1000..1600 {
        if tick < 1300 {
            push(&mut window, tick, values(tick..tick + 1).map(|value| (String::new(), value)));
        }
        let sealed = window.seal(Tick(tick), |_, _| true);
        assert!(window.distinct.bytes() < 6 << 20, "all 1.5 million would take 24 MB");
        if [1299, 1500, 1590, 1596, 1599].contains(&tick) {
            let mut all = Vec::from_iter(values(tick - 299..1300).map(hash));
            all.sort_unstable();
            assert_eq!(count(&sealed, 0, &GroupKey::new([""])), Some(distinct::count(&all).into()));
            assert!(
                read(&*sealed.sets[0].1, Tick(tick), &GroupKey::new([""])).iter().eq(all.iter().take(KEPT))
            );
        }
    }
}

#[test]
fn a_key_that_finds_no_room_for_its_values_is_unwatched_until_they_have_left_and_harms_no_small_key() {
    keyed::budget::MAX_BYTES_OF_TEST.set(Some(4 << 20));
    let mut window = Window::new(rules(&[("distinct(x)", 50, BY_KEY)]), LogId(1));
    let flood =
        |tick: i64| (0..40_000).map(move |nth| (format!("flooded-{}", nth % 20), tick * 40_000 + nth));
    for tick in 1001..1100 {
        let small = (0..10).map(|value| ("small".to_owned(), value));
        push(
            &mut window,
            tick,
            small.chain(flood(tick.cast_signed()).take(if tick <= 1010 { 40_000 } else { 20 })),
        );
        let sealed = window.seal(Tick(tick), |_, tick| tick.0.is_multiple_of(5));
        assert!(window.distinct.bytes() < 4 << 20);
        let [small, flooded] = ["small", "flooded-7"].map(|key| GroupKey::new([key]));
        if tick == 1010 {
            assert_eq!(sealed.caveats(), [(0, Caveat::TooManyGroups)]);
            assert!(count(&sealed, 0, &flooded).is_none() && sealed.groups[0].1.may_lack(flooded.as_bytes()));
        }
        if tick.is_multiple_of(5) {
            assert_eq!(count(&sealed, 0, &small), Some(10));
        }
    }
    let mut last = None;
    for tick in 1100..=1400 {
        push(&mut window, tick, flood(tick.cast_signed()).take(20));
        last = Some(window.seal(Tick(tick), |_, tick| tick.0.is_multiple_of(5)));
    }
    let last = last.unwrap();
    assert_eq!((last.caveats(), count(&last, 0, &GroupKey::new(["flooded-7"]))), (Vec::new(), Some(50)));
}

#[test]
fn a_checkpoint_has_the_sets() {
    use crate::checkpoint::Checkpoint;
    let (rules, mut bytes) = (rules(&[("distinct(x)", 36_000, BY_KEY)]), Vec::new());
    let mut window = Window::new(rules.clone(), LogId(1));
    push(&mut window, 1001, (0..100).map(|value| ("a".to_owned(), value)));
    Checkpoint { window, keys: Default::default(), segments: Vec::new() }.encode(&mut bytes).unwrap();
    let mut window = Checkpoint::decode(&bytes, &rules).unwrap().window;
    push(&mut window, 1002, (90..110).map(|value| ("a".to_owned(), value)));
    assert_eq!(count(&window.seal(Tick(1005), |_, _| true), 0, &GroupKey::new(["a"])), Some(110));
}

#[test]
fn after_a_flood_of_keys_a_busy_or_named_one_still_gets_a_set_with_all_its_values() {
    keyed::budget::MAX_BYTES_OF_TEST.set(Some(8 << 20));
    let mut window = Window::new(rules(&[("distinct(x)", 600, BY_KEY)]), LogId(1));
    let of =
        |key: &'static str, values: std::ops::Range<i64>| values.map(move |value| (key.to_owned(), value));
    push(&mut window, 1001, (0..60_000).map(|nth| (format!("junk-{nth}"), 1)));
    push(&mut window, 1002, of("busy", 0..10).chain(of("named", 0..3)).chain(of("thin", 0..3)));
    push(&mut window, 1003, of("busy", 5..150));
    let counts = |window: &mut Window, tick| {
        let sealed = window.seal(Tick(tick), |_, _| true);
        ["busy", "named", "thin"].map(|key| count(&sealed, 0, &GroupKey::new([key])))
    };
    assert_eq!(counts(&mut window, 1005), [Some(150), None, None]);
    window.reserve(window.rules().rules()[0].fingerprint, [GroupKey::new(["named"])].into());
    assert_eq!(counts(&mut window, 1010), [Some(150), Some(3), None]);
}

#[test]
fn keys_that_a_table_does_not_list_take_no_room_from_those_that_it_does() {
    keyed::budget::MAX_BYTES_OF_TEST.set(Some(4 << 20));
    let settings = "by = ['key']\ntable = 'tiers'\nabove.column = 'most'";
    let rules = RuleSet::parse(&format!(
        "fields = {{ key.type = 'string', x.type = 'number', y.type = 'number' }}\n[[rule]]\nname = 'r'\nvalue = 'distinct(x)'\n{settings}"
    ));
    let mut window = Window::new(rules.unwrap().into(), LogId(1));
    let reserve = |window: &mut Window, keys: &[&str]| {
        window.reserve(
            window.rules().rules()[0].fingerprint,
            keys.iter().map(|key| GroupKey::new([key])).collect(),
        );
    };
    reserve(&mut window, &["early", "late"]);
    window.seal(Tick(1000), |_, _| true);
    let of =
        |key: &'static str, values: std::ops::Range<i64>| values.map(move |value| (key.to_owned(), value));
    push(&mut window, 1001, of("early", 0..10).chain(of("unlisted", 0..7)));
    for batch in 0..40 {
        push(&mut window, 1002, (0..10_000).map(|nth| (format!("junk-{}", nth % 100), batch * 10_000 + nth)));
    }
    push(&mut window, 1003, of("early", 0..16_000).chain(of("late", 0..16_000)));
    reserve(&mut window, &["early", "late", "unlisted"]);
    let sealed = window.seal(Tick(1005), |_, _| true);
    let counts = ["early", "late", "unlisted", "junk-1"].map(|key| count(&sealed, 0, &GroupKey::new([key])));
    assert_eq!(counts, [Some(16_000), Some(16_000), Some(7), None]);
    assert!(window.distinct.bytes() < 3 << 20);
}

#[test]
fn more_keys_without_a_set_than_a_site_can_list_leave_the_others_out_of_doubt() {
    keyed::budget::MAX_BYTES_OF_TEST.set(Some(40 << 20));
    let mut window =
        Window::new(rules(&[("distinct(x)", 50, "by = ['key']\nmax_groups = 400000")]), LogId(1));
    push(&mut window, 1001, (0..350_000).map(|nth| (nth.to_string(), 1)));
    let sealed = window.seal(Tick(1005), |_, _| true);
    let table = &sealed.groups[0].1;
    assert_eq!(
        [&b"349999"[..], b"elsewhere"].map(|key| table.may_lack(key) && table.find(key).is_none()),
        [true, false]
    );
}
