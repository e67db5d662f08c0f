//! What someone who is looking can learn from the sites, and that the protocol goes on as if they were not.

use safezone_protocol::lookup::{KeyCount, KeyCounts};
use safezone_protocol::{GroupView, SiteId};

use crate::stage::{CALM, SKEWED, Stage, config};

const ERRORS: &str = "value = 'mean(status >= 500)'\nabove = 0.05\n";

fn calm(coordinators: u8, options: &str) -> Stage {
    let mut stage = Stage::keyed(coordinators, &format!("{ERRORS}{options}"));
    stage.set(1, "acme", [500, 7]);
    stage.run(90_000);
    stage
}

fn count_keys(stage: &mut Stage) -> KeyCounts {
    let (leader, now) = stage.first();
    leader.count_keys(now).unwrap();
    stage.run(1_500);
    let (leader, now) = stage.first();
    leader.counted_keys(now).unwrap()
}

fn held(stage: &mut Stage) -> Vec<GroupView> {
    let rule = stage.rules().rules()[0].fingerprint;
    stage.first().0.groups(rule, Default::default()).unwrap().0
}

#[test]
fn keys_are_counted_through_a_standby_and_without_a_site_that_does_not_answer() {
    let mut stage = calm(3, "");
    stage.set(1, "cogs", [10, 0]);
    stage.cut_off.insert((1, 0));
    stage.run(30_000);
    let keys = |stage: &mut Stage| Vec::from_iter(count_keys(stage).values().map(|it| it.keys));
    assert_eq!(keys(&mut stage), [3]);
    stage.cut_off.extend([(1, 1), (1, 2)]);
    assert_eq!(keys(&mut stage), [2]);
}

#[test]
fn every_site_has_its_name_for_a_label() {
    let mut stage = Stage::with_config(1, &config("10s", "by = ['site.name']\nsites = \"name != 'site-2'\""));
    stage.windows = [CALM, SKEWED, SKEWED];
    stage.run(5_000);
    let groups: Vec<_> = held(&mut stage).iter().map(|it| it.id.group.to_string()).collect();
    assert_eq!(groups, [r#"{site.name="site-0"}"#, r#"{site.name="site-1"}"#]);
}

#[test]
fn keys_are_counted_once_however_many_sites_have_them() {
    let mut stage = calm(1, "");
    stage.set(2, "cogs", [10, 0]);
    stage.run(3_000);
    let counts = [(stage.rules().rules()[0].fingerprint, KeyCount { keys: 3, is_exact: true })];
    assert_eq!(count_keys(&mut stage), counts.into());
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
            let (leader, now) = stage.first();
            leader.count_keys(now).unwrap();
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
