//! Ticks of many records, and windows of many days.

use super::*;

/// A pane with one record of each key, whose `x` is the key's number.
fn pane_of(rules: &RuleSet, keys: impl Iterator<Item = i64>) -> Pane {
    let keys = Vec::from_iter(keys);
    let batch = Batch {
        records: keys.len(),
        dictionaries: vec![keys.iter().map(|key| format!("{key:060}")).collect()],
        columns: vec![(0..).take(keys.len()).collect(), keys.clone(), keys],
        ..Batch::default()
    };
    Pane::of(rules, &batch)
}

#[test]
fn a_tick_that_is_shared_among_threads_adds_up_as_any_other() {
    let by = ["", "where = 'x >= 10000'", "max_groups = 20000"].map(|more| format!("by = ['key']\n{more}"));
    let rules = rules(&by.each_ref().map(|by| ("mean(x)", 30, by.as_str())));
    let mut pane = pane_of(&rules, 0..30_000);
    for step in [7, 11] {
        pane.add(&pane_of(&rules, (0..30_000).map(|key| key * step % 30_000)));
    }
    assert!(pane.keyed_bytes() > 5 << 20, "it takes more than one round of parts");
    let mut window = Window::new(rules, LogId(1));
    (1..3).for_each(|at| window.push_pane(Tick(900 + at), Span { first: at, last: at }, &pane));
    let groups = window.seal(Tick(905), |_, _| true).groups;
    for (place, keys) in [0..30_000, 10_000..30_000, 0..20_000].into_iter().enumerate() {
        let rows = groups[place].1.iter().map(|(_, key, sums)| (key.to_key(), sums.to_vec()));
        assert!(rows.eq(keys.map(|key| (GroupKey::new([format!("{key:060}")]), vec![6, 6 * key]))));
    }
}

#[test]
fn a_comparison_with_last_week_keeps_nothing_for_the_minutes_in_which_a_key_had_no_record() {
    const MINUTES: i64 = 7 * 24 * 60;
    let rules = rules(&[("mean(x > 0) - (mean(x > 0) offset 7d)", 36_000, "by = ['key']")]);
    let (mut window, mut records) = (Window::new(Arc::clone(&rules), LogId(1)), 0);
    let mut take = |window: &mut Window, minute: i64, keys: i64| {
        let pane = pane_of(&rules, (records..records + keys).map(|record| record * 7919 % 100_000));
        window.push_pane(
            Tick(600 * (MINUTES + minute).cast_unsigned()),
            Span { first: minute.cast_unsigned(), last: minute.cast_unsigned() },
            &pane,
        );
        records += keys;
    };
    let bytes = |window: &Window| i64::try_from(postcard::to_stdvec(&window.save()).unwrap().len()).unwrap();
    take(&mut window, 100, 100_000);
    let at_first = bytes(&window);
    (1..MINUTES).for_each(|minute| take(&mut window, 100 + minute, 20));
    let for_each_record = (bytes(&window) - at_first) / (20 * MINUTES);
    assert!((1..16).contains(&for_each_record), "{for_each_record}");
}

/// Keys come, are turned away, leave and come back, so the dictionary is swept and its ids are dealt again.
#[test]
fn ticks_that_are_pushed_together_add_up_as_one_at_a_time() {
    let by = ["", "where = 'x >= 10000'", "max_groups = 5000"].map(|more| format!("by = ['key']\n{more}"));
    let rules = rules(&by.each_ref().map(|by| ("mean(x)", 10, by.as_str())));
    let mut windows = [0, 1].map(|_| Window::new(Arc::clone(&rules), LogId(1)));
    for round in 0..8_u32 {
        let ticks = 20 * round + 1..=20 * round + 20;
        let keys = |at: u32| {
            (0..if at.is_multiple_of(7) { 0 } else { 1500 })
                .map(move |key| i64::from((key + 700 * at) % 30_000))
        };
        let panes = Vec::from_iter(ticks.map(|at| (u64::from(at), pane_of(&rules, keys(at)))));
        let all = Vec::from_iter(
            panes.iter().map(|(at, pane)| (Tick(900 + at), Span { first: *at, last: *at }, pane)),
        );
        windows[0].push_panes(&all);
        all.iter().for_each(|&(tick, span, pane)| windows[1].push_pane(tick, span, pane));
        let [together, apart] = windows.each_mut().map(|window| {
            let groups = window.seal(Tick(920 + 20 * u64::from(round)), |_, _| true).groups;
            let rows = groups
                .iter()
                .flat_map(|(rule, it)| it.iter().map(|(_, key, sums)| (*rule, key.to_key(), sums.to_vec())));
            Vec::from_iter(rows)
        });
        assert!(together.len() > 5000 && together == apart, "in round {round}");
    }
}
