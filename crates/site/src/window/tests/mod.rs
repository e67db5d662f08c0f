mod backlogs;
mod distinct;
mod floods;
mod groups;
mod large;
mod short_log;

use std::collections::BTreeMap;

use proptest::prelude::*;
use safezone_protocol::timing::Schedule;
use safezone_rules::{Batch, ConfigError};

use super::*;

/// Rules over the numbers `x` and `y` and the string `key`, each a value, a window in ticks, and more settings.
fn rules(rules: &[(&str, u64, &str)]) -> Arc<RuleSet> {
    Arc::new(try_rules(rules).unwrap())
}

fn try_rules(rules: &[(&str, u64, &str)]) -> Result<RuleSet, ConfigError> {
    let mut source = String::from(
        "[fields]\nkey = { type = 'string' }\nx = { type = 'number' }\ny = { type = 'number' }\n",
    );
    for (index, (value, ticks, more)) in rules.iter().enumerate() {
        let limit = if more.contains("below") { "" } else { "above = 1" };
        source += &format!(
            "[[rule]]\nname = 'r{index}'\nvalue = '{value}'\nwindow = '{ticks}00ms'\n{limit}\n{more}\n"
        );
    }
    RuleSet::parse(&source)
}

/// A window, beside a log of one record a batch from which everything can be summed afresh.
struct Site {
    window: Window,
    log: Vec<(Tick, Batch)>,
    /// The date of each batch.
    dates: Vec<Tick>,
    tick: Tick,
}

impl Site {
    fn new(rules: Arc<RuleSet>) -> Self {
        Self { window: Window::new(rules, LogId(1)), log: Vec::new(), dates: Vec::new(), tick: Tick(900_000) }
    }

    fn take(&mut self, key: &str, value: i64) {
        self.take_aged(key, value, 0);
    }

    fn take_aged(&mut self, key: &str, value: i64, age: u32) {
        let columns = vec![vec![0], vec![value], vec![value / 3]];
        let batch = Batch {
            records: 1,
            columns,
            dictionaries: vec![[key].into_iter().collect()],
            ..Batch::default()
        };
        let (position, pane) = (self.log.len() as u64 + 1, Pane::of(self.window.rules(), &batch));
        let dated = self.tick - u64::from(age);
        let pane = pane.dated((age > 0).then_some(dated));
        self.dates.push(dated);
        self.window.push_pane(self.tick, Span { first: position, last: position }, &pane);
        self.log.push((self.tick, batch));
    }

    fn build_fill(&self) -> Option<Fill> {
        self.build_fill_from(Tick(0))
    }

    /// The same from a log that has lost the ticks before `oldest`.
    fn build_fill_from(&self, oldest: Tick) -> Option<Fill> {
        let mut fill = self.window.wanted_fill()?;
        fill.narrow();
        let ticks = fill.ticks().start.max(oldest)..fill.ticks().end;
        if fill.ticks().start < oldest {
            fill.gaps.note(Caveat::ShortLog, oldest.min(ticks.end) - 1);
        }
        for ((tick, batch), position) in self.log.iter().zip(1..).filter(|((t, _), _)| ticks.contains(t)) {
            let pane =
                Pane::of(fill.rules(), batch).dated(Some(self.dates[usize::try_from(position).unwrap() - 1]));
            fill.push(*tick, Span { first: position, last: position }, &pane);
        }
        Some(fill)
    }

    fn fill(&mut self) {
        self.build_fill().into_iter().for_each(|fill| self.window.handle_filled(fill));
    }

    fn save_and_restore(&mut self) {
        self.window = Window::restore(self.window.save(), self.window.rules(), LogId(1)).unwrap();
    }

    /// The same from one of the oldest checkpoints, which do not say how far their panes reach.
    fn restore_without_reach(&mut self) {
        let mut saved = self.window.save();
        saved.generations.iter_mut().for_each(|(_, reach)| *reach = Default::default());
        self.window = Window::restore(saved, self.window.rules(), LogId(1)).unwrap();
    }

    /// A rule's sums from the log, for each key that has a record in its span. A plain rule has one key.
    fn sum_afresh(&self, rules: &RuleSet, rule: &Rule) -> BTreeMap<GroupKey, Vec<i128>> {
        let mut groups = BTreeMap::new();
        let span = rule.span_at(self.tick.0);
        for (tick, (_, batch)) in self.dates.iter().zip(&self.log).filter(|(tick, _)| tick.0 >= span.start) {
            let mut add = |key: GroupKey, row: &[i128]| {
                let sums = groups.entry(key).or_insert_with(|| vec![0; row.len()]);
                for ((sum, more), lookback) in sums.iter_mut().zip(row).zip(&rule.windows) {
                    *sum += more * i128::from(lookback.ticks_at(self.tick.0).contains(&tick.0));
                }
            };
            if rule.is_keyed() {
                rule.accumulate_groups(batch, |key, row| add(key.to_key(), row));
            } else {
                add(GroupKey::new([""]), &Pane::of(rules, batch).sums_of(rule, None));
            }
        }
        groups
    }

    /// Seals, and checks against the log all that the sealed tick gives out as exact.
    fn seal(&mut self) -> SealedTick {
        let schedule = Schedule::for_lease(self.window.rules().lease_ms());
        let sealed = self.window.seal(self.tick, |rule, tick| schedule.seals_groups_at(rule, tick));
        let caveats = sealed.caveats();
        for (index, rule) in sealed.rules.rules().iter().enumerate() {
            let caveat = caveats.iter().find(|(other, _)| *other == index).map(|(_, caveat)| caveat);
            if caveat.is_some_and(|caveat| *caveat != Caveat::TooManyGroups) {
                continue;
            }
            let reach = rule.span_at(self.tick.0);
            let start = self.dates.iter().take_while(|tick| tick.0 < reach.start).count();
            let backdated = self.dates.iter().zip(&self.log).rposition(|(dated, (tick, _))| dated < tick);
            let entered = self.dates.iter().take_while(|tick| tick.0 < reach.end).count();
            let end = entered.max(backdated.map_or(0, |index| index + 1));
            let span = Span { first: start as u64 + 1, last: end as u64 };
            assert!(
                self.dates[end..].iter().all(|tick| !reach.contains(&tick.0)),
                "a batch that counts is not named"
            );
            // A keyed rule is cut only at the ticks at which its panes end.
            if !rule.is_keyed() || self.tick.0.is_multiple_of(5) {
                assert_eq!(sealed.spans[index], (start < end).then_some(span));
            }

            let table = sealed.groups.iter().find(|(other, _)| *other == index).map(|(_, table)| table);
            assert_eq!(table.is_some(), rule.is_keyed() && schedule.seals_groups_at(rule, self.tick));
            let (truth, zeros) = (self.sum_afresh(&sealed.rules, rule), vec![0; rule.windows.len()]);
            if let Some(table) = table {
                for (_, key, sums) in table.iter() {
                    let key = &key.to_key();
                    assert_eq!(*sums, **truth.get(key).unwrap_or(&zeros), "{key:?}");
                    assert!(
                        truth.contains_key(key) || rule.key_limits.forget_after_ticks > 0,
                        "{key:?} has left"
                    );
                }
                assert!(caveat.is_some() || truth.keys().all(|key| table.get(key).is_some()));
            } else if !rule.is_keyed() {
                assert_eq!(sealed.sums[rule.range.clone()], **truth.values().next().unwrap_or(&zeros));
            }
        }
        self.tick = self.tick + 1;
        sealed
    }
}

type Settings = (&'static str, u64, &'static str);

#[derive(Clone, Debug)]
enum Step {
    /// Each record has a key, a value and an age.
    Tick(Vec<(u8, i64, u32)>),
    Skip(u64),
    SkipToBeat,
    Install(Vec<Settings>),
    BeginFill,
    EndFill,
    SaveAndRestore,
}

const VALUES: &[&str] = &[
    "mean(x)",
    "variance(x)",
    "correlation(x, y)",
    "mean(x) offset 2s",
    "mean(x) - mean(y)[11m]",
    "count()[20s] - count()[20s] offset 10m",
];

fn step() -> impl Strategy<Value = Step> {
    let by = prop::sample::select(
        &["", "by = ['key']", "by = ['key']\nmax_groups = 4", "by = ['key']\nwhere = 'x > 0'"][..],
    );
    let rule = (prop::sample::select(VALUES), prop::sample::select(&[1, 7, 40, 6015][..]), by)
        .prop_filter("it must be a valid rule", |&rule| try_rules(&[rule]).is_ok());
    let age = prop_oneof![6 => Just(0), 3 => 1..70u32, 1 => 5900..7000u32];
    prop_oneof![
        20 => prop::collection::vec((0..9u8, -1i64 << 30..1 << 30, age), 0..4).prop_map(Step::Tick),
        8 => Just(Step::SkipToBeat),
        1 => prop_oneof![0..50u64, 5900..6000u64].prop_map(Step::Skip),
        2 => prop::collection::vec(rule, 1..4).prop_map(Step::Install),
        2 => Just(Step::BeginFill),
        2 => Just(Step::EndFill),
        1 => Just(Step::SaveAndRestore),
    ]
}

proptest! {
    #[test]
    fn what_has_no_caveat_is_exact_whatever_is_installed_filled_and_saved(
        steps in prop::collection::vec(step(), 0..300)
    ) {
        let first = rules(&[("correlation(x, y)", 40, ""), ("mean(x)", 40, "by = ['key']\nmax_groups = 4")]);
        let (mut site, mut filling) = (Site::new(first), None);
        for step in steps {
            match step {
                Step::Tick(records) => {
                    records.into_iter().for_each(|(key, value, age)| site.take_aged(&key.to_string(), value, age));
                    site.seal();
                }
                Step::Skip(ticks) => site.tick = site.tick + ticks,
                Step::SkipToBeat => site.tick = lookback::round_up(site.tick, 15),
                Step::Install(new) => site.window.install(rules(&new), site.tick),
                Step::BeginFill => filling = site.build_fill(),
                Step::EndFill => filling.take().into_iter().for_each(|fill| site.window.handle_filled(fill)),
                Step::SaveAndRestore => site.save_and_restore(),
            }
        }
        site.fill();
        prop_assert!(site.seal().caveats().iter().all(|(_, caveat)| *caveat == Caveat::TooManyGroups));
    }
}

#[test]
fn a_new_rule_is_filling_and_an_unchanged_one_is_not_even_if_the_log_falls_short() {
    for by in ["", "by = ['key']"] {
        let mut site = Site::new(rules(&[("mean(x)", 10, by)]));
        let start = site.tick;
        site.take("a", 5);
        site.seal();
        site.window.install(rules(&[("mean(x)", 10, by), ("mean(y)", 10, by)]), site.tick);
        assert_eq!(site.seal().caveats(), [(1, Caveat::Filling)]);

        let mut fill = site.build_fill().unwrap();
        fill.gaps.note(Caveat::LacksField("y".into()), start);
        site.window.handle_filled(fill);
        while site.tick < start + 10 {
            assert_eq!(site.seal().caveats(), [(1, Caveat::LacksField("y".into()))]);
        }
        assert_eq!(site.seal().caveats(), []);
    }
}

#[test]
fn a_loss_is_a_caveat_for_each_rule_until_it_leaves_that_rules_window() {
    let mut site = Site::new(rules(&[("mean(x)", 1, ""), ("mean(x)", 2, "")]));
    site.window.note_loss(site.tick);
    assert_eq!([(); 3].map(|()| site.seal().caveats().len()), [2, 1, 0]);
}

#[test]
fn old_generations_and_fills_are_freed() {
    let mut site = Site::new(rules(&[("mean(x)", 5, "")]));
    for round in 0..100 {
        let changing = ["mean(y)", "variance(y)"][round % 2];
        site.window.install(rules(&[("mean(x)", 5, ""), (changing, 5, "")]), site.tick);
        site.take("a", 1);
        site.fill();
        assert_eq!(site.seal().caveats(), []);
        assert!(site.window.generations.len() <= 6 && site.window.fills.len() <= 5);
    }
}

#[test]
fn two_hours_of_long_windows_and_offsets_are_exact_and_take_a_pane_for_each_step() {
    let settings = [("rate() / rate() offset 1h", 3000, ""), ("mean(x)[1h] - mean(x)", 3000, "by = ['key']")];
    let mut site = Site::new(rules(&settings));
    while site.tick < Tick(972_000) {
        site.take(["a", "b", "c"][site.log.len() % 3], site.tick.0.cast_signed() % 1000);
        assert_eq!(site.seal().caveats(), []);
        site.tick = site.tick + [44, 4, 84][site.log.len() % 3];
    }
    let mut busy = Window::new(rules(&settings), LogId(1));
    let pane = Pane::of(busy.rules(), &site.log[0].1);
    (1..72_000).for_each(|tick| busy.push_pane(Tick(tick), Span { first: tick, last: tick }, &pane));
    // A pane for each tick of the hour would take over 500 kB.
    let saved_bytes = postcard::to_allocvec(&busy.save()).unwrap().len();
    assert!(saved_bytes < 60_000, "{saved_bytes}");
}

#[test]
fn a_window_with_an_offset_names_only_the_batches_that_counted() {
    let mut site = Site::new(rules(&["", "by = ['key']"].map(|by| ("mean(x)[10s] offset 10s", 100, by))));
    let mut last = None;
    for (value, ticks) in [(900, 120), (1, 30)] {
        site.take("a", value);
        assert_eq!(site.seal().spans.iter().flatten().count(), if last.is_some() { 2 } else { 0 });
        (1..ticks).for_each(|_| last = Some(site.seal()));
    }
    let sealed = last.unwrap();
    assert_eq!(sealed.sums, [1, 900]);
    assert_eq!(sealed.spans, [Some(Span { first: 1, last: 1 }); 2], "it names a batch that did not count");
}
