//! What someone who is looking can learn from the sites, and that the protocol goes on as if they were not.

use safezone_protocol::lookup::{GroupReading, KeyCount, Outcome, Subject};
use safezone_protocol::{Group, GroupView, SiteId};

use crate::stage::{CALM, SKEWED, Stage, config};

const ERRORS: &str = "value = 'mean(status >= 500)'\nabove = 0.05\n";

fn calm(coordinators: u8, options: &str) -> Stage {
    let mut stage = Stage::keyed(coordinators, &format!("{ERRORS}{options}"));
    stage.set(1, "acme", [500, 7]);
    stage.run(90_000);
    stage
}

fn look_up(stage: &mut Stage, subject: &Subject) -> Outcome {
    let (leader, now) = stage.first();
    let id = leader.begin_lookup(now, subject).unwrap().unwrap();
    stage.run(1_500);
    let (leader, now) = stage.first();
    leader.finish_lookup(now, id).unwrap()
}

fn readings(stage: &mut Stage, name: &str, value: &str) -> Vec<GroupReading> {
    let subject =
        Subject::Group(stage.rules().rules()[0].fingerprint, Group([(name.into(), value.into())].into()));
    let Outcome::Group(readings) = look_up(stage, &subject) else { panic!("these are not a group's sums") };
    readings
}

fn held(stage: &mut Stage) -> Vec<GroupView> {
    let rule = stage.rules().rules()[0].fingerprint;
    stage.first().0.groups(rule, Default::default()).unwrap().0
}

/// A customer's latest sums, how many sites know it, and which are left out.
fn latest(stage: &mut Stage, customer: &str) -> (Vec<i128>, usize, Vec<SiteId>) {
    let GroupReading { sums, known_at, lacking, .. } = readings(stage, "customer", customer).pop().unwrap();
    (sums, known_at, lacking.into_iter().collect())
}

#[test]
fn a_calm_key_is_added_up_over_the_sites_and_an_unknown_one_is_known_nowhere() {
    let mut stage = calm(1, "");
    assert_eq!(latest(&mut stage, "acme"), (vec![2_500, 7], 3, vec![]));
    assert_eq!(latest(&mut stage, "acne"), (vec![0, 0], 0, vec![]));
}

#[test]
fn one_lookup_gives_the_last_minute_of_a_rule_with_a_long_for() {
    let ticks: Vec<_> =
        readings(&mut calm(1, "for = '1m'"), "customer", "acme").iter().map(|it| it.tick).collect();
    assert_eq!(ticks.last().unwrap().since(ticks[0]), 630);
}

#[test]
fn a_lookup_goes_through_a_standby_and_names_a_site_that_does_not_answer() {
    let mut stage = calm(3, "");
    stage.cut_off.insert((1, 0));
    stage.run(30_000);
    assert_eq!(latest(&mut stage, "acme"), (vec![2_500, 7], 3, vec![]));
    stage.cut_off.extend([(1, 1), (1, 2)]);
    assert_eq!(latest(&mut stage, "acme"), (vec![2_000, 0], 2, vec![SiteId(1)]));
}

#[test]
fn a_site_with_too_many_keys_cannot_say_that_it_has_never_seen_one() {
    let mut stage = calm(1, "");
    stage.crowded = Some(2);
    stage.run(5_000);
    assert_eq!(latest(&mut stage, "acne").2, [SiteId(2)]);
    assert_eq!(latest(&mut stage, "acme").2, []);
}

#[test]
fn every_site_has_its_name_for_a_label_and_a_group_of_labels_is_asked_only_of_its_own_sites() {
    let mut stage = Stage::with_config(1, &config("10s", "by = ['site.name']\nsites = \"name != 'site-2'\""));
    stage.windows = [CALM, SKEWED, SKEWED];
    stage.run(5_000);
    assert_eq!(readings(&mut stage, "site.name", "site-1").pop().unwrap().sums[..2], SKEWED);
    assert_eq!(readings(&mut stage, "site.name", "site-2"), []);
    let groups: Vec<_> = held(&mut stage).iter().map(|it| it.id.group.to_string()).collect();
    assert_eq!(groups, [r#"{site.name="site-0"}"#, r#"{site.name="site-1"}"#]);
}

#[test]
fn keys_are_counted_once_however_many_sites_have_them() {
    let mut stage = calm(1, "");
    stage.set(2, "cogs", [10, 0]);
    stage.run(3_000);
    let counts = [(stage.rules().rules()[0].fingerprint, KeyCount { keys: 3, is_exact: true })];
    assert_eq!(look_up(&mut stage, &Subject::Keys), Outcome::Keys(counts.into()));
}

#[test]
fn the_leader_holds_the_present_sums_of_a_firing_key_without_asking() {
    let mut stage = calm(1, "");
    for errors in [900, 950] {
        stage.set(0, "bolt", [1_000, errors]);
        stage.run(5_000);
        let groups = held(&mut stage);
        assert_eq!(groups.iter().map(|it| &it.sums[..]).collect::<Vec<_>>(), [[3_000, errors]]);
    }
}

#[test]
fn a_lookup_changes_nothing_else_that_is_said() {
    let story = |looks: bool| {
        let mut stage = calm(3, "");
        stage.set(0, "bolt", [1_000, 900]);
        if looks {
            let subject = Subject::Group(
                stage.rules().rules()[0].fingerprint,
                Group([("customer".into(), "bolt".into())].into()),
            );
            let (leader, now) = stage.first();
            leader.begin_lookup(now, &subject).unwrap();
        }
        stage.run(30_000)
    };
    let (alone, watched) = (story(false), story(true));
    let (lookups, rest): (Vec<_>, Vec<_>) = watched.lines().partition(|line| line.ends_with("look up"));
    assert_eq!((lookups.len(), rest), (3, alone.lines().collect()));
}

/// A replica's view lags the leader's memory, so it cannot say whether these sums are whole.
#[test]
fn the_sums_that_the_leader_holds_say_themselves_which_sites_they_lack() {
    let mut stage = calm(1, "");
    stage.set(0, "bolt", [1_000, 900]);
    stage.run(5_000);
    let mut seen = Vec::new();
    for is_away in [true, false] {
        if is_away {
            stage.cut_off.insert((2, 0));
        } else {
            stage.cut_off.clear();
            stage.redial(2);
        }
        for _ in 0..4_000 {
            stage.run(10);
            let is_news = |it: &GroupView| it.sums[0] < 3_000 || it.is_whole;
            let groups = held(&mut stage).into_iter().filter(is_news);
            seen.extend(groups.map(|it| (it.sums[0], it.is_whole, it.lacking)));
        }
    }
    seen.dedup();
    assert_eq!(seen, [(3_000, true, vec![]), (2_000, false, vec![SiteId(2)]), (3_000, true, vec![])]);
}
