use proptest::prelude::*;
use safezone_rules::Batch;

use super::*;

/// Rules over the fields `x` and `y`, each a value and a window in ticks.
fn rules(rules: &[(&str, u64)]) -> Arc<RuleSet> {
    let mut source = String::from("[fields]\nx = { type = 'number' }\ny = { type = 'number' }\n");
    for (index, (value, ticks)) in rules.iter().enumerate() {
        source +=
            &format!("[[rule]]\nname = 'r{index}'\nvalue = '{value}'\nabove = 1\nwindow = '{ticks}00ms'\n");
    }
    Arc::new(RuleSet::parse(&source).unwrap())
}

/// A window, beside a log of one record a batch from which everything can be summed afresh.
struct Site {
    window: Window,
    log: Vec<(Tick, i64)>,
    tick: Tick,
}

impl Site {
    fn new(rules: Arc<RuleSet>) -> Self {
        Self { window: Window::new(rules, LogId(1)), log: Vec::new(), tick: Tick(1000) }
    }

    fn pane(rules: &RuleSet, value: i64) -> Vec<i128> {
        let mut pane = vec![0; rules.pane_keys().len()];
        rules.accumulate(
            &Batch { records: 1, columns: vec![vec![value], vec![value / 3]], ..Batch::default() },
            &mut pane,
        );
        pane
    }

    fn take(&mut self, value: i64) {
        self.log.push((self.tick, value));
        let position = self.log.len() as u64;
        let pane = Self::pane(self.window.rules(), value);
        self.window.push(self.tick, Span { first: position, last: position }, &pane);
    }

    fn build_fill(&self) -> Option<Fill> {
        let mut fill = self.window.wanted_fill()?;
        fill.narrow();
        let ticks = fill.ticks();
        for (&(tick, value), position) in self.log.iter().zip(1..).filter(|((t, _), _)| ticks.contains(t)) {
            fill.push(tick, Span { first: position, last: position }, &Self::pane(fill.rules(), value));
        }
        Some(fill)
    }

    /// Seals, checks every rule that has no caveat against the log, and gives the caveats.
    fn seal(&mut self) -> Vec<(usize, Caveat)> {
        let sealed = self.window.seal(self.tick);
        let complete = |(index, _): &(usize, &Rule)| sealed.caveats.iter().all(|(other, _)| other != index);
        for (index, rule) in sealed.rules.rules().iter().enumerate().filter(complete) {
            let start = self.log.partition_point(|(tick, _)| *tick + rule.window_ticks <= self.tick);
            let mut total = vec![0; sealed.rules.pane_keys().len()];
            self.log[start..]
                .iter()
                .for_each(|&(_, value)| add(&mut total, &Self::pane(&sealed.rules, value)));
            let sums: Vec<i128> = rule.pane_indexes.iter().map(|&index| total[index]).collect();
            assert_eq!(sealed.sums[rule.range.clone()], sums);
            let span = Span { first: start as u64 + 1, last: self.log.len() as u64 };
            assert_eq!(sealed.spans[index], (start < self.log.len()).then_some(span));
        }
        self.tick = self.tick + 1;
        sealed.caveats
    }
}

#[derive(Clone, Debug)]
enum Step {
    Tick(Vec<i64>),
    Skip(u64),
    Install(Vec<(&'static str, u64)>),
    BeginFill,
    EndFill,
}

fn step() -> impl Strategy<Value = Step> {
    let value = prop::sample::select(&["mean(x)", "variance(x)", "correlation(x, y)"][..]);
    let rule = (value, prop::sample::select(&[1, 7, 40][..]));
    prop_oneof![
        20 => prop::collection::vec(-1i64 << 39..1 << 39, 0..4).prop_map(Step::Tick),
        1 => (0..50u64).prop_map(Step::Skip),
        2 => prop::collection::vec(rule, 1..4).prop_map(Step::Install),
        2 => Just(Step::BeginFill),
        2 => Just(Step::EndFill),
    ]
}

proptest! {
    #[test]
    fn a_rule_without_a_caveat_is_exact_whatever_is_installed_and_filled(
        steps in prop::collection::vec(step(), 0..300)
    ) {
        let (mut site, mut filling) = (Site::new(rules(&[("correlation(x, y)", 40)])), None);
        for step in steps {
            match step {
                Step::Tick(values) => {
                    values.into_iter().for_each(|value| site.take(value));
                    site.seal();
                }
                Step::Skip(ticks) => site.tick = site.tick + ticks,
                Step::Install(new) => site.window.install(rules(&new), site.tick),
                Step::BeginFill => filling = site.build_fill(),
                Step::EndFill => filling.take().into_iter().for_each(|fill| site.window.handle_filled(fill)),
            }
        }
        site.build_fill().into_iter().for_each(|fill| site.window.handle_filled(fill));
        prop_assert_eq!(site.seal(), []);
    }
}

#[test]
fn a_new_rule_is_filling_and_an_unchanged_one_is_not_even_if_the_log_falls_short() {
    let mut site = Site::new(rules(&[("mean(x)", 10)]));
    site.take(5);
    site.seal();
    site.window.install(rules(&[("mean(x)", 10), ("mean(y)", 10)]), site.tick);
    assert_eq!(site.seal(), [(1, Caveat::Filling)]);

    let mut fill = site.build_fill().unwrap();
    fill.gaps.note(Caveat::LacksField("y".into()), Tick(1000));
    site.window.handle_filled(fill);
    while site.tick < Tick(1010) {
        assert_eq!(site.seal(), [(1, Caveat::LacksField("y".into()))]);
    }
    assert_eq!(site.seal(), []);
}

#[test]
fn a_loss_is_a_caveat_for_each_rule_until_it_leaves_that_rules_window() {
    let mut site = Site::new(rules(&[("mean(x)", 1), ("mean(x)", 2)]));
    site.window.note_loss(site.tick);
    assert_eq!([site.seal().len(), site.seal().len(), site.seal().len()], [2, 1, 0]);
}

#[test]
fn old_eras_and_fills_are_freed() {
    let mut site = Site::new(rules(&[("mean(x)", 5)]));
    for round in 0..100 {
        site.window.install(rules(&[("mean(x)", 5), (["mean(y)", "variance(y)"][round % 2], 5)]), site.tick);
        site.take(1);
        site.build_fill().into_iter().for_each(|fill| site.window.handle_filled(fill));
        assert_eq!(site.seal(), []);
        assert!(site.window.eras.len() <= 6 && site.window.fills.len() <= 5);
    }
}
