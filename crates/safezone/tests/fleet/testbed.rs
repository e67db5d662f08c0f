//! The test bed for many machines, rehearsed on loopback addresses.

use safezone_lab::clock;
use safezone_lab::cluster::{Group, Ports};
use serde_json::Value;

use crate::harness::{lab, lab_command};

const COORDINATORS: [&str; 3] = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];
const SITE_HOSTS: [&str; 2] = ["127.0.0.4", "127.0.0.5"];
const OBSERVER: &str = "127.0.0.6";

#[tokio::test]
async fn the_hosts_records_merge_into_one_verdict_though_one_host_is_killed() {
    let (dir, group, mut ports) = (tempfile::tempdir().unwrap(), Group::new().unwrap(), Ports::new(0));
    let path = |name: &str| dir.path().join(name).display().to_string();
    let first_port = ports.take().unwrap().port();
    let story = "--scenario failover --duration 20s --sites 4 --rate 5000";
    let hosts = format!(
        "--hosts {} --coordinators {} --observers {OBSERVER}",
        SITE_HOSTS.join(","),
        COORDINATORS.join(",")
    );
    // A pair loses its active member just before the first crossing.
    let pair = format!("--pair {},{},wipe-a,17", SITE_HOSTS[1], COORDINATORS[0]);
    let flags = format!("{story} {hosts} {pair} --first-port {first_port}");
    lab(&[&["testbed", "plan", &path("plan")], &*flags.split(' ').collect::<Vec<_>>()].concat());

    let start_s = clock::unix_ms() / 1000 + 2;
    let run = |host: &str| {
        let mut command = lab_command();
        command.args(["testbed", "host", &path("plan"), "--name", host, "--start", &start_s.to_string()]);
        group.spawn(command.args(["--data", &path("data"), "--out", &path("out")])).unwrap()
    };
    let mut hosts: Vec<_> = SITE_HOSTS.into_iter().chain(COORDINATORS).chain([OBSERVER]).map(run).collect();

    // The window fills for 10 s, and the value crosses at 12 s and at 22 s.
    let lost_s = start_s + 16;
    clock::sleep_until(lost_s * 1000 + 30).await;
    hosts[0].kill().unwrap();
    hosts[0].wait().unwrap();
    clock::sleep_until(lost_s * 1000 + 500).await;
    hosts[0] = run(SITE_HOSTS[0]);
    let fault =
        format!("what = 'killed'\nhosts = ['{}']\nfrom = {lost_s}.0\nuntil = {lost_s}.5", SITE_HOSTS[0]);
    std::fs::write(path("faults.toml"), format!("[[fault]]\n{fault}\ngive_or_take = 1.0")).unwrap();
    assert!(hosts.iter_mut().all(|host| host.wait().unwrap().success()));

    let output = lab(&["testbed", "report", &path("out"), "--faults", &path("faults.toml"), "--json"]);
    let report: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!(report["alert_delays_ms"].as_array().unwrap().len(), 2, "{output}");
    assert!(report["longest_unanswered_ms"]["origin-concentration"].is_u64(), "{output}");
    assert!(report["member_losses"][0]["in_sync_after_ms"].is_u64(), "{output}");
    assert!(report["acked_records_per_s"].as_f64() > Some(15_000.0), "{output}");
}
