//! What holds of incidents under random values and faults, with real sites and a real leader.

use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;
use safezone_protocol::{Caveat, Gap, Gaps, LogId, Tick};

use crate::incidents::{pages, told};
use crate::stage::Stage;

const BEAT_MS: u64 = 1_500;
const WINDOW_BEATS: i128 = 20;
const WINDOW_TICKS: u64 = 300;

/// Each site's records in a full window.
const RECORDS: i128 = 1_000;

/// A rule whose limit lies at a total `x` of 1,500 over three sites.
#[derive(Clone, Debug)]
struct Rule {
    /// Its value, the side on which it fires, and the total `x` that makes one unit of its value.
    kind: (&'static str, &'static str, f64),
    is_keyed: bool,
    /// How far `recover_at` lies from the limit.
    slack: i128,
    /// In beats.
    wait: usize,
    keep: usize,
}

fn rules() -> impl Strategy<Value = Rule> {
    let kinds = vec![("mean(x)", "above", 3_000.0), ("sum(x)", "above", 1.0), ("sum(x)", "below", 1.0)];
    let waits = || prop_oneof![Just(0_usize), 1..4_usize];
    (proptest::sample::select(kinds), any::<bool>(), prop_oneof![Just(0), Just(300)], waits(), waits())
        .prop_map(|(kind, is_keyed, slack, wait, keep)| Rule { kind, is_keyed, slack, wait, keep })
}

/// Each site's total `x`.
fn loads() -> impl Strategy<Value = [i128; 3]> {
    proptest::array::uniform3(0..=RECORDS)
}

impl Rule {
    /// How far a total is beyond the limit.
    fn excess(&self, loads: [i128; 3]) -> i128 {
        (loads.iter().sum::<i128>() - 1_500) * if self.kind.1 == "above" { 1 } else { -1 }
    }

    /// How much further beyond the limit a whole window of one more site takes it.
    fn pull(&self, load: i128) -> f64 {
        let at_the_limit = if self.kind.0 == "mean(x)" { RECORDS / 2 } else { 0 };
        (load - at_the_limit) as f64 * if self.kind.1 == "above" { 1.0 } else { -1.0 }
    }

    fn calm_loads(&self) -> [i128; 3] {
        [if self.kind.1 == "above" { 100 } else { 900 }; 3]
    }

    /// A calm fleet, just before a beat is sealed.
    fn stage(&self) -> Stage {
        let (Self { wait, keep, .. }, (value, side, unit)) = (self, self.kind);
        let recover_at = 1_500 + if side == "above" { -self.slack } else { self.slack };
        let recover_at = (self.slack > 0).then(|| format!("recover_at = {:?}\n", recover_at as f64 / unit));
        let config = format!(
            "fields = {{ customer.type = 'string', x.type = 'number' }}\n[[rule]]\nname = 'r'\nwindow = '30s'\n\
             value = '{value}'\n{side} = {:?}\nfor = '{}ms'\nkeep_firing_for = '{}ms'\n{}{}",
            1_500.0 / unit,
            *wait as u64 * BEAT_MS,
            *keep as u64 * BEAT_MS,
            recover_at.unwrap_or_default(),
            if self.is_keyed { "by = ['customer']" } else { "" },
        );
        let mut stage = Stage::with_config(1, &config);
        stage.keeps_marks = true;
        stage.customers.iter_mut().for_each(|customers| customers.clear());
        load(&mut stage, self.calm_loads());
        stage.run_to(15.05);
        stage.changes.clear();
        stage
    }
}

fn load(stage: &mut Stage, loads: [i128; 3]) {
    (0..3).for_each(|site| set(stage, site, [RECORDS, loads[site]]));
}

fn set(stage: &mut Stage, site: usize, sums: [i128; 2]) {
    stage.windows[site] = sums;
    stage.set(site, "acme", sums);
}

/// Rule 1: the least that a last word with this pull adds for a site's gap, at any of some ticks.
fn least_fill(pull: f64, gaps: &Gaps, ticks: Range<Tick>) -> f64 {
    let fill = |tick: u64| {
        let is_lacking =
            |it: &u64| gaps.iter().any(|gap| gap.from.0 <= *it && (gap.is_growing || *it <= gap.through.0));
        pull * (tick + 1 - WINDOW_TICKS..=tick).filter(is_lacking).count() as f64 / WINDOW_TICKS as f64
    };
    (ticks.start.0..=ticks.end.0).map(fill).fold(f64::MAX, f64::min)
}

/// One site's absence, in beats.
#[derive(Clone, Copy, Debug)]
struct Absence {
    from: i128,
    length: i128,
    loses_its_disk: bool,
}

/// Each is of under two minutes.
fn absences() -> impl Strategy<Value = [Option<Absence>; 3]> {
    let absence = (0..30_i128, 1..80_i128, proptest::bool::weighted(0.3))
        .prop_map(|(from, length, loses_its_disk)| Absence { from, length, loses_its_disk });
    proptest::array::uniform3(proptest::option::weighted(0.7, absence))
}

/// Plays some absences to their end, while the sites take the loads in turn, each for ten beats.
fn play(stage: &mut Stage, loads: &[[i128; 3]], absences: [Option<Absence>; 3]) {
    let loads = loads.iter().cycle().flat_map(|loads| [*loads; 10]);
    for (beat, loads) in (0..140).zip(loads) {
        load(stage, loads);
        for (site, absence) in absences.into_iter().enumerate() {
            let Some(Absence { from, length, loses_its_disk }) = absence else { continue };
            let back_for = beat - from - length;
            if loses_its_disk && (0..WINDOW_BEATS).contains(&back_for) {
                set(stage, site, [RECORDS, loads[site]].map(|sum| sum * back_for / WINDOW_BEATS));
                stage.logs[site] = LogId(8);
            }
            if beat == from {
                stage.cut_off.insert((site, 0));
            } else if back_for == 0 {
                stage.cut_off.remove(&(site, 0));
                stage.restart(site);
            }
        }
        stage.run(BEAT_MS);
    }
}

#[test]
fn a_cut_from_before_a_site_lost_its_disk_gets_no_stand_in_for_that_site() {
    let rule = Rule { kind: ("sum(x)", "below", 1.0), is_keyed: false, slack: 0, wait: 0, keep: 0 };
    let (mut stage, loads) = (rule.stage(), [327, 738, 108]);
    load(&mut stage, loads);
    stage.run(10 * BEAT_MS);
    let away = |length, loses_its_disk| Some(Absence { from: 1, length, loses_its_disk });
    play(&mut stage, &[loads], [away(1, true), away(6, false), None]);
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_site_that_leaves_just_as_another_returns_pages_nobody() {
    let rule = Rule { kind: ("sum(x)", "below", 1.0), is_keyed: false, slack: 0, wait: 0, keep: 0 };
    let (mut stage, loads) = (rule.stage(), [81, 573, 877]);
    load(&mut stage, loads);
    stage.run(10 * BEAT_MS);
    let away = |from, length| Some(Absence { from, length, loses_its_disk: false });
    play(&mut stage, &[loads], [away(11, 14), None, away(25, 1)]);
    assert_eq!(told(&stage), [""; 0]);
}

#[test]
fn a_slight_failure_has_one_page_although_two_sites_lose_their_disks() {
    let rule = Rule { kind: ("sum(x)", "above", 1.0), is_keyed: false, slack: 0, wait: 0, keep: 0 };
    let (mut stage, loads) = (rule.stage(), [995, 105, 431]);
    load(&mut stage, loads);
    stage.run(10 * BEAT_MS);
    let away = |from, length| Some(Absence { from, length, loses_its_disk: true });
    play(&mut stage, &[loads], [away(8, 37), away(0, 1), None]);
    assert_eq!(told(&stage), ["firing"]);
}

/// Each site takes its records in one batch every 10 s, so the true total is never under 2,400.
#[test]
fn a_slight_failure_has_one_page_although_a_site_with_rare_batches_loses_its_disk() {
    assert_eq!(told_after_a_site_with_rare_batches_has_lost_its_disk(true), ["firing"]);
}

/// This is a bias of docs/guarantees.md.
#[test]
fn on_a_new_disk_a_shipper_with_no_name_that_is_between_two_batches_is_taken_to_have_no_traffic() {
    assert_eq!(told_after_a_site_with_rare_batches_has_lost_its_disk(false)[..2], ["firing", "resolved"]);
}

/// The site of a named source says that it lacks the time since the last batch.
fn told_after_a_site_with_rare_batches_has_lost_its_disk(is_named: bool) -> Vec<&'static str> {
    let config =
        "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nabove = 2380\nwindow = '1m'";
    let mut stage = Stage::with_config(1, config);
    stage.keeps_marks = true;
    stage.windows = [[600; 2], [900; 2], [900; 2]];
    stage.run_to(70.0);
    assert_eq!(told(&stage), ["firing"]);
    stage.logs[0] = LogId(8);
    stage.restart(0);
    for batches in 0..=6 {
        stage.windows[0] = [100 * batches; 2];
        let from = Stage::tick_ending(70.1 + 10.0 * batches as f64);
        for ticks in 0..100 {
            let behind = Gap { from, through: from + ticks, ..Gap::WHOLE };
            stage.gaps[0] = Gaps::from_iter(is_named.then_some(behind));
            stage.run(100);
        }
    }
    told(&stage)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn without_gaps_incidents_follow_the_plain_rule(rule in rules(), spells in vec((loads(), 1..6_usize), 1..15)) {
        let (mut stage, mut expected, mut run) = (rule.stage(), Vec::new(), 0);
        for loads in spells.into_iter().flat_map(|(loads, beats)| vec![loads; beats]) {
            let is_firing = expected.last() == Some(&"firing");
            let is_across = rule.excess(loads) > if is_firing { -rule.slack } else { 0 };
            run = if is_across == is_firing { 0 } else { run + 1 };
            if run > if is_firing { rule.keep } else { rule.wait } {
                expected.push(if is_firing { "resolved" } else { "firing" });
                run = 0;
            }
            load(&mut stage, loads);
            stage.run(BEAT_MS);
            prop_assert_eq!(&told(&stage), &expected);
        }
    }

    #[test]
    fn on_steady_traffic_no_short_absence_opens_closes_or_repeats_a_page(rule in rules(), loads in loads(), absences in absences()) {
        // The leader has no sums of a calm key that its floors prove.
        let are_sums_known = !rule.is_keyed || rule.kind.0 == "sum(x)" || rule.excess(loads) > 0;
        prop_assume!(are_sums_known && rule.excess(loads).abs() > 30);
        let mut stage = rule.stage();
        load(&mut stage, loads);
        stage.run(10 * BEAT_MS);
        let before = told(&stage);
        play(&mut stage, &[loads], absences);
        prop_assert_eq!(told(&stage), before);
    }

    #[test]
    fn every_page_and_resolution_names_a_cut_whose_value_is_on_that_side(rule in rules(), loads in vec(loads(), 2..8), absences in absences()) {
        let mut stage = rule.stage();
        play(&mut stage, &loads, absences);
        let rule = &stage.rules().rules()[0];
        for (_, change) in pages(&stage) {
            let (sums, is_page) = (&change.status.decision().unwrap().sums, change.incident.unwrap().is_live());
            let condition = if is_page { rule.condition.clone() } else { rule.recovery() };
            prop_assert_eq!(condition.judge(sums).side() == Some(safezone_zones::Side::Across), is_page);
        }
    }

    /// A page is owed if the value is also across with each last word that the refusing sites may have.
    #[test]
    fn refused_input_delays_no_status_and_only_a_page_that_it_explains(rule in rules(), spells in vec((loads(), any::<[bool; 3]>()), 1..20)) {
        let rule = Rule { wait: 0, ..rule };
        let mut stage = rule.stage();
        // The leader need have no sums of a calm key's mean, so rule 3 decides that.
        let may_lack_words = rule.is_keyed && rule.kind.0 == "mean(x)";
        let (mut past, mut calmest_words, mut is_explained) = (vec![rule.calm_loads()], [0.0; 3], false);
        for (loads, refusing) in spells {
            let from = Tick::at(stage.first().1.wall_ms);
            for site in (0..3).filter(|site| refusing[*site] && !stage.gaps[*site].is_growing()) {
                // Its last word is from the last lease, and an older one fills what that lacked.
                let own = past.iter().rev().take(4).map(|loads| rule.pull(loads[site])).fold(f64::MAX, f64::min);
                calmest_words[site] = own + least_fill(calmest_words[site], &stage.gaps[site], from - 120..from);
                is_explained |= may_lack_words;
            }
            past.push(loads);
            for (gaps, is_growing) in stage.gaps.iter_mut().zip(refusing).filter(|(gaps, now)| gaps.is_growing() != *now) {
                let began = gaps.iter().map(|gap| gap.from).min().unwrap_or(from);
                *gaps = Gaps::from_iter([Gap { cause: Caveat::InputBlocked, from: began, through: from, is_growing, ..Gap::WHOLE }]);
            }
            load(&mut stage, loads);
            stage.run(2 * BEAT_MS);
            let open = pages(&stage).last().is_some_and(|(_, change)| change.incident.unwrap().is_live());
            let status = stage.changes.iter().rfind(|it| it.group.is_empty()).map(|it| &it.status);
            prop_assert!(matches!(status, Some(safezone_protocol::Status::Firing(_))) || rule.excess(loads) <= 0);
            is_explained &= rule.excess(loads) > 0;
            let fills = [0, 1, 2].map(|site| least_fill(calmest_words[site], &stage.gaps[site], from..from + 30));
            let fill: f64 = fills.iter().map(|fill| if rule.is_keyed { fill.min(0.0) } else { *fill }).sum();
            // Each site's fill is rounded to whole records.
            let is_owed = rule.excess(loads) > 0 && rule.excess(loads) as f64 + fill > 3.0 && !is_explained;
            prop_assert!(open || !is_owed);
        }
    }
}
