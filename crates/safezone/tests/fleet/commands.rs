//! `local`, `load` and `bench`, as a script would use them.

use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use safezone_lab::cluster::{Group, Manifest, Role, http_client, wait_until};
use serde_json::Value;

use crate::harness::{BINARY, RULE, lab};

const PATIENCE: Duration = Duration::from_secs(60);
const CONFIG: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/kestrel.toml");

async fn local(group: &Group, dir: &Path) -> (Child, Manifest) {
    let mut command = Command::new(BINARY);
    command.args(["local", "--config", CONFIG, "--dir", "fleet", "--sites", "2"]).current_dir(dir);
    let child = group.spawn(&mut command).unwrap();
    let read = async || std::fs::read(dir.join("fleet/cluster.json")).ok();
    (child, serde_json::from_slice(&wait_until("it is ready", PATIENCE, read).await.unwrap()).unwrap())
}

fn signal(name: &str, pid: u32) {
    assert!(Command::new("sh").args(["-c", &format!("kill -s {name} {pid}")]).status().unwrap().success());
}

async fn until_answering(url: &str, wanted: bool) {
    let http = http_client().unwrap();
    let probe = async || (http.get(format!("{url}/healthz")).send().await.is_ok() == wanted).then_some(());
    wait_until(&format!("{url} answering is {wanted}"), PATIENCE, probe).await.unwrap();
}

#[tokio::test]
async fn a_local_cluster_takes_load_survives_a_restart_by_argv_and_stops_on_sigterm() {
    let (dir, group) = (tempfile::tempdir().unwrap(), Group::new().unwrap());
    let (mut child, Manifest { processes }) = local(&group, dir.path()).await;
    let [coordinator, site, other] = &processes[..] else { panic!("{processes:?}") };
    assert_eq!((coordinator.role, site.role), (Role::Coordinator, Role::Site));

    signal("KILL", site.pid);
    until_answering(&site.url, false).await;
    let mut restarted =
        group.spawn(Command::new(&site.argv[0]).args(&site.argv[1..]).current_dir("/")).unwrap();
    lab(&["load", "calm", "--duration", "2s", "--dir", dir.path().join("fleet").to_str().unwrap()]);
    let status = http_client().unwrap().get(format!("{}/v1/rules/{RULE}", coordinator.url));
    let is_safe = async || {
        let status: Value = status.try_clone()?.send().await.ok()?.json().await.ok()?;
        (status["status"] == "SAFE").then_some(())
    };
    wait_until("the status is SAFE", PATIENCE, is_safe).await.unwrap();

    signal("TERM", child.id());
    assert!(child.wait().unwrap().success());
    until_answering(&other.url, false).await;
    restarted.kill().unwrap();
    restarted.wait().unwrap();
}

#[tokio::test]
async fn no_node_outlives_a_local_that_is_killed() {
    let (dir, group) = (tempfile::tempdir().unwrap(), Group::new().unwrap());
    let (mut child, Manifest { processes }) = local(&group, dir.path()).await;
    child.kill().unwrap();
    child.wait().unwrap();
    for process in processes {
        until_answering(&process.url, false).await;
    }
}

#[test]
fn a_short_bench_of_kestrel_sees_its_alert_and_ends_with_its_figures() {
    let output = lab(&["bench", "kestrel", "--sites", "8", "--rate", "500", "--duration", "20s", "--json"]);
    let report: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!(report["broken_promises"], 0);
    assert_eq!(report["alert_delays_ms"].as_array().unwrap().len(), 1, "{output}");
    for figure in [
        "messages_per_site_s",
        "wire_bytes_per_site_s",
        "acked_records_per_s",
        "site_cores_mean",
        "site_rss_mib_max",
    ] {
        assert!(report[figure].as_f64() > Some(0.0), "{figure} in {output}");
    }
}

#[test]
fn an_imported_alert_fires_for_series_that_lack_a_label_which_it_groups_by() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| {
        std::fs::write(dir.path().join(name), text).unwrap();
        dir.path().join(name).display().to_string()
    };
    let expr = "sum by (customer, zone) (increase(r{zone!~'.*e'}[1m])) > 5";
    let alerts = write("alerts.yml", &format!("groups: [{{ rules: [{{ alert: A, expr: {expr:?} }}] }}]"));
    write(
        "rules.toml",
        &crate::harness::safezone(&["rules", "import", "prometheus", &alerts, "--log-metric", "r"]),
    );
    let cases = r#"
        rules = "rules.toml"
        [[test]]
        name = "no zone"
        input = [{ times = 6, record = { customer = "a" } }, { times = 9, record = { customer = "a", zone = "one" } }]
        expect = [{ rule = "A", group = { customer = "a", zone = "(none)" }, status = "FIRING", value = 6 }]"#;
    crate::harness::safezone(&["rules", "test", &write("cases.toml", cases)]);
}
