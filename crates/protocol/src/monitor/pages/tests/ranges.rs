//! A key's range gives the level that a look at each site would, and spares that look.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use proptest::collection::vec;
use proptest::prelude::*;
use safezone_rules::{Rule, RuleSet};

use super::super::{Absences, Level, Ranges, Run, Values};
use crate::message::ledger::Sums;
use crate::monitor::parts::rows::Rows;
use crate::monitor::parts::{Crowded, LastWord};
use crate::monitor::scope::Scope;
use crate::sites::Departure;
use crate::store::{Fleet, Track};
use crate::sums::add_up;
use crate::{Gap, Gaps, Incident, SiteId, Tick};

const NOW: Tick = Tick(100_000);
const LEASE: u64 = 100;

/// Every count is a multiple of this, so that rounding to whole records plays no part.
const MANY: i128 = 1_000_003;

const RULES: [&str; 7] = [
    "value = 'mean(x >= 1)'\nabove = 0.3\nrecover_at = 0.28",
    "value = 'mean(x >= 1)'\nbelow = 0.3",
    "value = 'mean(x)'\nabove = 0.001",
    "value = 'sum(x >= 1)'\nabove = 2e8",
    "value = 'count()'\nbelow = 8e8",
    "value = 'rate()[20s] / rate()'\nabove = 2.9",
    "value = 'min(mean(x >= 1), mean(x >= 1)[20s])'\nabove = 0.27",
];

fn rule(text: &str) -> Rule {
    let fields = "fields = { key.type = 'string', x.type = 'number' }";
    let file = format!("{fields}\n[[rule]]\nname = 'r'\nby = ['key']\nwindow = '1m'\n{text}");
    RuleSet::parse(&file).unwrap().rules()[0].clone()
}

#[derive(Clone, Debug)]
enum Lack {
    Nothing,
    /// For so many ticks.
    Missing(u64),
    Excused(u64),
    /// Of so many ticks, until so many ago.
    Hole(u64, u64),
    GrowingHole(u64),
}

#[derive(Clone, Debug)]
struct Site {
    lack: Lack,
    sums: Vec<i128>,
    word: Option<Vec<i128>>,
    floor: Option<f64>,
}

/// What both runs make of one key's filled value, with and without an incident, and how often a site's part was looked up.
fn judge(rule: &Rule, sites: &[Site], has_range: bool) -> (Vec<(Option<Level>, bool, bool)>, usize) {
    let ids = Vec::from_iter((0..).map(SiteId).take(sites.len()));
    let fleet = Fleet::of(ids.iter().map(|site| format!("site-{site:?}")));
    let (mut scope, mut absences) = (Scope::new(0, Arc::new(fleet), ids.clone()), Absences::new(LEASE));
    let (mut missing, mut excused, mut gaps) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (&id, site) in ids.iter().zip(sites) {
        let mut hole = |from, through, is_growing| {
            gaps.insert(id, Gaps::from_iter([Gap { from, through, is_growing, ..Gap::WHOLE }]));
            from
        };
        let leave =
            |all: &mut Vec<_>, missed| (all.push((id, Departure { heard: missed, missed })), missed).1;
        let left = match site.lack {
            Lack::Nothing => continue,
            Lack::Missing(ticks) => leave(&mut missing, NOW - ticks),
            Lack::Excused(ticks) => leave(&mut excused, NOW - ticks),
            Lack::Hole(ticks, ago) => hole(NOW - ago - ticks, NOW - ago, false),
            Lack::GrowingHole(ticks) => hole(NOW - ticks, NOW, true),
        };
        let sums = Rows::from_iter(site.word.iter().map(|sums| (0, sums))).into();
        let floors = site.floor.iter().map(|floor| (0, [*floor])).collect();
        absences.words.add(rule, id, LastWord { tick: left - 1, sums, floors, ..LastWord::default() }, left);
    }
    scope.set_away(missing.into_iter(), excused.into_iter());
    let parts = || scope.present.iter().map(|site| &sites[site.index()].sums[..]);
    let (sums, looks) = (add_up(rule.condition.dims(), parts()), AtomicUsize::new(0));
    let part_of = |site: SiteId, _| {
        looks.fetch_add(1, Ordering::Relaxed);
        Some(Sums::from_slice(&sites[site.index()].sums))
    };
    absences.follow((rule, &scope, NOW), &scope.present, &gaps, Some(&|_| true));
    let mut lacks = absences.lacks((rule, &scope, NOW), &scope.present, &gaps, &part_of);
    if has_range {
        let under_zero =
            |_| Some((0..sums.len()).map(|nth| parts().map(|it| it[nth].min(0)).sum()).collect());
        lacks.ranges = Ranges::new(rule, &lacks, &[(0, &sums)], under_zero);
    }
    let open = Track { incident: Some(Incident::opening_at(NOW - 5_000)), ..Track::default() };
    let levels =
        itertools::iproduct!([Run::Status, Run::Page], [Track::default(), open]).map(|(run, track)| {
            let values = Values {
                rule,
                lacks: &lacks,
                run,
                key: 0,
                sums: &sums,
                finding: rule.condition.judge(&sums),
                is_known: true,
                is_deserted: false,
                crowded: (&Crowded::default(), NOW),
                met: 0,
                last: None,
                has_worsened: false,
                words: OnceCell::new(),
            };
            (values.filled(&track, &[]), values.is_filled_across(&track, &[]), values.is_filled_back(&track))
        });
    (levels.collect(), looks.load(Ordering::Relaxed))
}

/// Counts of records, and of those that pass a test. Only `mean(x)` takes a sum that may be negative.
fn sums(nth_rule: usize) -> impl Strategy<Value = Vec<i128>> {
    (50..150_i128, 0..60_i128, 50..150_i128, 0..60_i128).prop_map(move |(all, bad, recent, recently_bad)| {
        let sums = match nth_rule {
            2 => vec![all, bad - 30],
            4 => vec![all],
            5 => vec![all, recent],
            6 => vec![all, bad, recent, recently_bad],
            _ => vec![all, bad],
        };
        sums.into_iter().map(|sum| sum * MANY).collect()
    })
}

fn site(nth_rule: usize) -> impl Strategy<Value = Site> {
    let lack = prop_oneof![
        4 => Just(Lack::Nothing),
        2 => (1..1_500_u64).prop_map(Lack::Missing),
        1 => (1..1_500_u64).prop_map(Lack::Excused),
        8 => (1..40_u64, 0..500_u64).prop_map(|(ticks, ago)| Lack::Hole(ticks, ago)),
        1 => (1..900_u64, 0..500_u64).prop_map(|(ticks, ago)| Lack::Hole(ticks, ago)),
        1 => (1..1_500_u64).prop_map(Lack::GrowingHole),
    ];
    let floor = proptest::option::weighted(0.2, (-20.0..100.0).prop_map(|it: f64| it * MANY as f64));
    (lack, sums(nth_rule), proptest::option::weighted(0.7, sums(nth_rule)), floor)
        .prop_map(|(lack, sums, word, floor)| Site { lack, sums, word, floor })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn a_range_gives_the_level_that_a_look_at_each_site_would(
        (nth, sites) in (0..RULES.len()).prop_flat_map(|nth| (Just(nth), vec(site(nth), 4..12))),
    ) {
        let rule = rule(RULES[nth]);
        prop_assert_eq!(rule.condition.dims(), sites[0].sums.len());
        prop_assert_eq!(judge(&rule, &sites, true).0, judge(&rule, &sites, false).0);
    }
}

#[test]
fn a_key_that_is_far_from_its_limit_needs_no_look_at_any_of_400_sites_with_holes() {
    let [just_back, back, long_hole] = [Lack::Hole(50, 10), Lack::Hole(50, 200), Lack::Hole(90, 200)];
    for (text, own) in [(RULES[0], 50), (RULES[0], 10), (RULES[2], 1 << 40), (RULES[2], -1)] {
        for lack in [&just_back, &back, &long_hole] {
            let sums = vec![100, own];
            let sites =
                vec![Site { lack: lack.clone(), sums: sums.clone(), word: Some(sums), floor: None }; 400];
            let (levels, looks) = judge(&rule(text), &sites, true);
            assert_eq!((levels, looks), (judge(&rule(text), &sites, false).0, 0), "{text}: {own}, {lack:?}");
        }
    }
}
