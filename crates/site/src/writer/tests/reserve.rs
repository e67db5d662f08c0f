//! The room that a full table keeps for the keys that the leader has named.

use safezone_rules::GroupKey;

use super::Site;
use super::rules::install;

const CONFIG: &str = "window = '5m'\n[fields]\nwho = { type = 'string' }\n\
                      [[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['who']\nabove = 5\nmax_groups = 10\n";

#[test]
fn a_named_key_keeps_its_room_when_a_flood_is_read_from_the_log() {
    let restart: fn(&mut Site) = |site| site.restart_with(CONFIG);
    for change in [restart, |site| install(site, &CONFIG.replace("5m", "6m"))] {
        let (mut site, bank) = (Site::new(CONFIG), GroupKey::new(["bank"]));
        let fingerprint = site.writer.rules.rules()[0].fingerprint;
        crate::lock(&site.writer.shared.core).sequencer.window().reserve(fingerprint, [bank.clone()].into());
        site.take(&String::from_iter((0..100).map(|nth| format!("{{\"who\": \"{nth}\"}}\n"))));
        site.pass(1000);
        site.writer.reserves.wait();
        site.take(r#"{"who": "bank"}"#);
        change(&mut site);
        site.window();
        assert_eq!(site.seal_groups().groups[0].1.get(&bank).as_deref(), Some(&[1][..]));
    }
}

/// They differ only in their limits, so one table serves both.
#[test]
fn each_of_two_rules_with_the_same_sums_keeps_room_for_its_own_keys() {
    let second =
        CONFIG[CONFIG.find("[[rule]]").unwrap()..].replace("'r'", "'s'").replace("above = 5", "above = 7");
    let config = format!("{CONFIG}{second}");
    for restarts in [false, true] {
        let (mut site, keys) = (Site::new(&config), ["bank", "shop"].map(|name| GroupKey::new([name])));
        for (rule, key) in site.writer.rules.rules().iter().zip(&keys) {
            let mut core = crate::lock(&site.writer.shared.core);
            core.sequencer.window().reserve(rule.fingerprint, [key.clone()].into());
        }
        site.take(&String::from_iter((0..100).map(|nth| format!("{{\"who\": \"{nth}\"}}\n"))));
        site.pass(1000);
        site.writer.reserves.wait();
        site.take("{\"who\": \"bank\"}\n{\"who\": \"shop\"}\n{\"who\": \"unnamed\"}");
        if restarts {
            site.restart_with(&config);
        }
        site.window();
        let tables = site.seal_groups().groups;
        for (rule, key) in keys.iter().enumerate() {
            assert_eq!(tables[rule].1.get(key).as_deref(), Some(&[1][..]));
            assert_eq!(tables[rule].1.get(&GroupKey::new(["unnamed"])), None);
        }
    }
}
