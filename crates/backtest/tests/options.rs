//! Rule options and groups, replayed from arrays. Each check is also shown a falsified answer, and must object.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::io::Cursor;
use std::time::Duration;

use safezone_backtest::trace::{ArrayRule, Npy, Statistic, Step};
use safezone_backtest::{Change, Options, Outcome, Protocol, RuleSettings, State, replay};
use safezone_zones::Limit;

const PROTOCOLS: [Protocol; 4] = [Protocol::Floors, Protocol::Classic, Protocol::Fgm, Protocol::Push];
const SITES: usize = 3;
const SECONDS: usize = 300;

/// Replays int32 rows of one second, under a window of 5 s and a limit of 5 errors in 100. `errors` is given
/// the second and the key. With no keys the array has three axes.
fn play(
    protocol: Protocol,
    keys: Option<usize>,
    settings: RuleSettings,
    errors: fn(usize, usize) -> i32,
) -> Outcome {
    let shape = format!("({SECONDS}, {SITES}, {}2)", keys.map_or(String::new(), |keys| format!("{keys}, ")));
    let header =
        format!("{:<117}\n", format!("{{'descr': '<i4', 'fortran_order': False, 'shape': {shape}, }}"));
    let mut bytes = [b"\x93NUMPY\x01\x00\x76\x00", header.as_bytes()].concat();
    for second in 0..SECONDS {
        let site = (0..keys.unwrap_or(1)).flat_map(|key| [100, errors(second, key)]);
        bytes.extend(site.flat_map(i32::to_le_bytes).collect::<Vec<_>>().repeat(SITES));
    }
    let rule = ArrayRule {
        has_table: false,
        statistic: Statistic::Mean,
        limit: Limit::Above(0.05),
        settings: RuleSettings { window: seconds(5), ..settings },
        lease: Duration::from_secs(10),
        step: Step::of_ticks(10),
    };
    let options = Options { protocols: vec![protocol], coordinators: 3, ..Options::default() };
    let outcome = replay(&mut Npy::open(Cursor::new(bytes), &rule).unwrap(), &options, |_| {}).unwrap();
    assert_eq!(outcome.reports[0].broken_promises, [""; 0], "{protocol}");
    outcome
}

fn seconds(seconds: u64) -> Option<Duration> {
    Some(Duration::from_secs(seconds))
}

fn waiting(wait_s: u64) -> RuleSettings {
    RuleSettings { wait: seconds(wait_s), ..RuleSettings::default() }
}

/// Across for 20 s, then for 100 s, and then between the limit and 3 in 100 for 40 s.
fn two_spells(second: usize, _: usize) -> i32 {
    match second {
        30..50 | 100..200 => 20,
        200..240 => 4,
        _ => 1,
    }
}

/// Keys 1 and 2 have those spells, and the others are calm.
fn two_keys(second: usize, key: usize) -> i32 {
    if matches!(key, 1 | 2) { two_spells(second, key) } else { 1 }
}

/// The second at which each of an alert's changes after its first status came. An open incident is also restated as
/// its value moves, but no sooner than 40 s after its last change.
fn turns(outcome: &Outcome, key: Option<&str>) -> Vec<u64> {
    let own =
        outcome.reports[0].changes.iter().filter(|change| change.group.get("key").map(String::as_str) == key);
    let own = Vec::from_iter(own.skip_while(|change| change.status == State::Safe));
    let is_restated = |before: &Change, change: &Change| {
        (before.status, change.status) == (State::Firing, State::Firing)
            && before.cut_tick.zip(change.cut_tick).is_some_and(|(before, tick)| tick >= before + 400)
    };
    let later = own.windows(2).filter(|pair| !is_restated(pair[0], pair[1])).map(|pair| pair[1]);
    own.first().copied().into_iter().chain(later).map(|change| change.at_ms / 1000).collect()
}

fn assert_caught(outcome: &mut Outcome, promise: &str, falsify: impl FnOnce(&mut Vec<Change>)) {
    let mut changes = outcome.reports[0].changes.clone();
    falsify(&mut changes);
    changes.sort_by_key(|change| change.at_ms);
    (1..).zip(&mut changes).for_each(|(epoch, change)| change.epoch = epoch);
    let broken = outcome.broken_promises(&changes);
    assert!(broken.iter().any(|why| why.starts_with(promise)), "{promise}: {broken:?}");
}

/// Moves a change to a cut at this second, where the value was `value`.
fn move_to(change: &mut Change, second: u64, value: f64) {
    (change.cut_tick, change.at_ms, change.value) = (Some(second * 10), second * 1000 + 300, Some(value));
}

#[test]
fn for_skips_a_short_spell_and_fires_in_a_long_one() {
    for protocol in PROTOCOLS {
        let outcome = play(protocol, None, waiting(60), two_spells);
        assert!(matches!(turns(&outcome, None)[..], [162..=182, 204..=225]), "{protocol}");
    }
}

#[test]
fn a_for_that_is_shorter_than_the_lease_keeps_the_three_seconds() {
    for protocol in PROTOCOLS {
        let outcome = play(protocol, None, waiting(4), two_spells);
        assert!(matches!(turns(&outcome, None)[..], [36..=39, 54..=57, 106..=109, _]), "{protocol}");
    }
}

#[test]
fn recover_at_and_keep_firing_for_delay_only_the_recovery() {
    let settings =
        RuleSettings { recover_at: Some(0.03), keep_firing_for: seconds(15), ..RuleSettings::default() };
    for protocol in PROTOCOLS {
        let outcome = play(protocol, None, settings, two_spells);
        assert!(matches!(turns(&outcome, None)[..], [32..=35, 70..=73, 102..=105, 257..=260]), "{protocol}");
    }
}

#[test]
fn push_waits_for_the_heartbeat_when_for_allows_it() {
    let rate = |settings| play(Protocol::Push, None, settings, two_spells).reports[0].message_rate();
    assert!((rate(waiting(10)) - 1.0 / 9.0).abs() < 0.005);
    assert!((rate(waiting(9)) - 1.0 / 1.5).abs() < 0.005);
}

#[test]
fn each_key_is_an_alert_of_its_own() {
    for protocol in PROTOCOLS {
        let outcome = play(protocol, Some(20), waiting(60), two_keys);
        assert!(matches!(turns(&outcome, Some("2"))[..], [162..=182, 204..=225]), "{protocol}");
        assert_eq!((turns(&outcome, None).len(), turns(&outcome, Some("3")).len()), (2, 0), "{protocol}");
    }
}

#[test]
fn a_key_with_too_few_records_does_not_fire() {
    let settings = RuleSettings { min_records: Some(1501), ..RuleSettings::default() };
    assert_eq!(turns(&play(Protocol::Push, Some(20), settings, two_keys), None), [0; 0]);
}

#[test]
fn push_pays_nothing_for_a_key_that_does_not_change() {
    let bytes =
        |keys| play(Protocol::Push, Some(keys), RuleSettings::default(), two_keys).reports[0].wire_bytes;
    // Each key is spelt out once, with its sums. Then it is one bit of a bitmap, if that.
    assert!(bytes(1003) - bytes(3) < 1000 * 12 * SITES as u64);
}

#[test]
fn an_alert_that_is_too_soon_or_too_late_for_its_wait_is_caught() {
    let mut outcome = play(Protocol::Push, None, waiting(60), two_spells);
    assert_caught(&mut outcome, "NeverSooner", |changes| move_to(&mut changes[1], 153, 0.2));
    assert_caught(&mut outcome, "AlertInTime", |changes| move_to(&mut changes[1], 183, 0.2));
    assert_caught(&mut outcome, "RecoveryInTime", |changes| move_to(&mut changes[2], 226, 0.04));
}

#[test]
fn a_recovery_before_recover_at_or_keep_firing_for_is_caught() {
    let settings =
        RuleSettings { recover_at: Some(0.03), keep_firing_for: seconds(15), ..RuleSettings::default() };
    let mut outcome = play(Protocol::Push, None, settings, two_spells);
    assert_caught(&mut outcome, "TrueAtCut", |changes| move_to(&mut changes[4], 230, 0.04));
    assert_caught(&mut outcome, "NeverSooner", |changes| move_to(&mut changes[4], 250, 0.01));
    assert_caught(&mut outcome, "RecoveryInTime", |changes| move_to(&mut changes[4], 262, 0.01));
}

#[test]
fn a_wrong_answer_about_one_group_is_caught() {
    let mut outcome = play(Protocol::Push, Some(20), RuleSettings::default(), two_keys);
    let is_of = |change: &Change, key: &str| change.group.get("key").is_some_and(|own| own == key);
    assert_caught(&mut outcome, "AlertInTime", |changes| changes.retain(|change| !is_of(change, "2")));
    assert_caught(&mut outcome, "RecoveryInTime", |changes| {
        changes.retain(|change| !is_of(change, "2") || change.status == State::Firing);
    });
    for (key, promise) in [("3", "ConsistentCut"), ("nobody", "TrueAtCut")] {
        assert_caught(&mut outcome, promise, |changes| {
            changes.push(Change { group: [("key".into(), key.into())].into(), ..changes[2].clone() });
        });
    }
}

#[test]
fn a_grouped_rule_that_disagrees_with_its_groups_is_caught() {
    let mut outcome = play(Protocol::Push, Some(20), RuleSettings::default(), two_keys);
    let keep = |status| {
        move |changes: &mut Vec<Change>| changes.retain(|it| !it.group.is_empty() || it.status == status)
    };
    assert_caught(&mut outcome, "AlertInTime", keep(State::Safe));
    assert_caught(&mut outcome, "RecoveryInTime", keep(State::Firing));
    assert_caught(&mut outcome, "TrueAtCut", |changes| changes[0].status = State::Firing);
}
