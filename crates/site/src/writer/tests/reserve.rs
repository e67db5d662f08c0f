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
