//! Follows "The store" in docs/guides/runbook.md: a backup, a restore, and the move from one coordinator to three.

use std::fs;
use std::process::Command;
use std::time::Duration;

use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::Value;

use crate::harness::{BINARY, any_coordinator, copy_store, on_etcd, safezone};
use crate::pages::chain::start_receiver;
use crate::restores::follow_the_runbook;

const FIRST: &str = "[[rule]]\nname = 'busy'\nvalue = 'count()'\nabove = 1000\n";
const ADDED: &str = "[[rule]]\nname = 'errors'\nvalue = 'sum(status >= 500)'\nwindow = '1d'\nabove = 5\n\
                     [fields]\nstatus = { type = 'number' }\n";
const COORDINATOR: Node = Node::Coordinator(0);

pub fn run(cluster: &Cluster, arguments: &[&str]) -> String {
    safezone(&[arguments, &["--url", &any_coordinator(cluster)]].concat())
}

fn apply(cluster: &Cluster, source: &str) {
    let file = cluster.dir().join("applied.toml");
    fs::write(&file, source).unwrap();
    run(cluster, &["rules", "apply", file.to_str().unwrap()]);
}

pub async fn until(cluster: &Cluster, rule: &str, field: &str, wanted: &str) -> Value {
    let path = format!("/v1/rules/{rule}");
    let look = async || cluster.get(COORDINATOR, &path).await.filter(|status| status[field] == wanted);
    wait_until(&format!("{rule} is {wanted}"), Duration::from_secs(60), look).await.unwrap()
}

fn rules_of_a_site(cluster: &Cluster) -> String {
    fs::read_to_string(cluster[Node::Site(0)].entry.data.join("rules.toml")).unwrap()
}

/// Applies a second rule, and labels a site.
async fn edit(cluster: &Cluster) {
    run(cluster, &["sites", "label", "site-0", "region=eu"]);
    apply(cluster, &format!("{FIRST}{ADDED}"));
    until(cluster, "errors", "status", "SAFE").await;
    let is_saved = async || rules_of_a_site(cluster).contains(ADDED).then_some(());
    wait_until("the site has saved its rules", Duration::from_secs(60), is_saved).await.unwrap();
}

/// The store is behind. Errors come meanwhile, and count once the rules are those that a site has on its disk.
async fn recover_the_rules(cluster: &Cluster) {
    let status = until(cluster, "busy", "reason_code", "store_behind").await;
    assert!(status["reason"].as_str().unwrap().contains("safezone store confirm"), "{status}");
    let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
    let post = post.header("content-type", "application/x-ndjson").body("{\"status\": 502}\n".repeat(10));
    post.send().await.unwrap().error_for_status().unwrap();
    apply(cluster, &rules_of_a_site(cluster));
    // The store still lacks a label, which neither rule goes by.
    assert_eq!(until(cluster, "errors", "status", "FIRING").await["value"], 10.0);
    until(cluster, "busy", "reason_code", "store_behind").await;
}

#[tokio::test]
async fn a_restored_store_destroys_nothing_and_serves_once_it_is_confirmed() {
    let mut cluster = Cluster::start(Spec::new(BINARY, FIRST, 2)).await.unwrap();
    let (store, backup) = (cluster[COORDINATOR].entry.data.join("store.redb"), cluster.dir().join("backup"));
    cluster[COORDINATOR].kill();
    fs::copy(&store, &backup).unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    edit(&cluster).await;

    cluster[COORDINATOR].kill();
    fs::copy(&backup, &store).unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    until(&cluster, "busy", "reason_code", "store_behind").await;
    cluster.restart(Node::Site(0)).await.unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    recover_the_rules(&cluster).await;
    run(&cluster, &["store", "confirm"]);
    until(&cluster, "busy", "status", "SAFE").await;
    assert_eq!(until(&cluster, "errors", "status", "FIRING").await["value"], 10.0);
}

#[tokio::test]
async fn a_fleet_goes_from_one_coordinator_to_three_and_loses_no_record() {
    let dir = tempfile::tempdir().unwrap();
    let spec = || Spec { dir: Some(dir.path().into()), ..Spec::new(BINARY, FIRST, 2) };
    let one = Cluster::start(spec()).await.unwrap();
    edit(&one).await;
    let saved: Value = serde_json::from_str(&run(&one, &["sites", "list", "--json"])).unwrap();
    one.stop().await;

    let mut three = Cluster::lay_out(on_etcd(spec())).unwrap();
    for node in [Role::Etcd, Role::Coordinator, Role::Site].map(|role| three.nodes(role)).concat() {
        three.spawn(node).unwrap();
    }
    three.answering(Node::Site(0)).await.unwrap();
    recover_the_rules(&three).await;
    for site in saved["sites"].as_array().unwrap() {
        let name = site["name"].as_str().unwrap();
        run(&three, &["sites", "add", name]);
        for (label, value) in site["labels"].as_object().unwrap() {
            run(&three, &["sites", "label", name, &format!("{label}={}", value.as_str().unwrap())]);
        }
    }
    until(&three, "busy", "status", "SAFE").await;
    assert_eq!(until(&three, "errors", "status", "FIRING").await["value"], 10.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_coordinators_page_resolves_under_three_although_a_site_is_away() {
    let (dir, (receiver, received)) = (tempfile::tempdir().unwrap(), start_receiver().await.unwrap());
    let rules = "fields = { x.type = 'number' }\nrule = [{ name = 'high', value = 'sum(x)', above = 0, resolve_on_partial = true }]";
    let coordinator_flags = vec!["--webhook".into(), receiver];
    let spec = Spec { dir: Some(dir.path().into()), coordinator_flags, ..Spec::new(BINARY, rules, 2) };
    let add_until_paged = async |cluster: &Cluster, x: i32, state: &str| {
        let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
        post.json(&serde_json::json!([{ "x": x }])).send().await.unwrap().error_for_status().unwrap();
        let heard = async || {
            let received = received.lock().unwrap();
            let pages =
                received.iter().map(|(_, page)| page).filter(|page| page["alert"]["kind"] == "crossing");
            let labels = Vec::from_iter(pages.clone().map(|page| page["alert"]["labels"].clone()));
            pages.clone().any(|page| page["state"] == state).then_some(labels)
        };
        wait_until(state, Duration::from_secs(60), heard).await.unwrap()
    };
    let one = Cluster::start(spec.clone()).await.unwrap();
    add_until_paged(&one, 1, "firing").await;
    one.stop().await;

    let mut three = Cluster::lay_out(on_etcd(spec)).unwrap();
    let mut copy = copy_store(&mut three).await;
    assert!(copy.status().unwrap().success(), "a copy cannot be repeated");
    for node in three.nodes(Role::Coordinator) {
        three.spawn(node).unwrap();
    }
    three.restart(Node::Site(0)).await.unwrap();
    let is_seen =
        async || three.get(COORDINATOR, "/v1/rules/high").await.filter(|it| it["partial"]["across"] == true);
    wait_until("the incident is seen", Duration::from_secs(60), is_seen).await.unwrap();
    let labels = add_until_paged(&three, -1, "resolved").await;
    assert!(labels.iter().all(|it| *it == labels[0]), "{labels:?}");

    let refusal = String::from_utf8(copy.output().unwrap().stderr).unwrap();
    assert!(refusal.contains("already holds"), "{refusal}");
}

#[tokio::test]
async fn restoring_the_fleet_pages_for_no_region_that_is_half_labelled() {
    let rules = "[[rule]]\nname = 'quiet'\nvalue = 'count()'\nsites = \"region == 'eu'\"\nbelow = 15\n";
    let mut cluster = Cluster::start(Spec::new(BINARY, FIRST, 3)).await.unwrap();
    for site in 0..2 {
        let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
        let post = post.header("content-type", "application/x-ndjson").body("{}\n".repeat(10));
        post.send().await.unwrap().error_for_status().unwrap();
        run(&cluster, &["sites", "label", &format!("site-{site}"), "region=eu"]);
    }
    cluster[Node::Site(2)].kill();
    run(&cluster, &["sites", "retire", "site-2"]);
    apply(&cluster, rules);
    until(&cluster, "quiet", "status", "SAFE").await;
    fs::write(cluster.dir().join("sites.json"), run(&cluster, &["sites", "list", "--json"])).unwrap();
    fs::write(cluster.dir().join("rules.toml"), rules).unwrap();

    cluster.wipe(COORDINATOR).unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    until(&cluster, "busy", "reason_code", "store_behind").await;
    // The store has a label and a member that the fleet no longer had.
    run(&cluster, &["sites", "label", "site-0", "rack=1"]);
    fs::create_dir(cluster.dir().join("tables")).unwrap();
    follow_the_runbook(&cluster, "safezone sites restore", "");
    let history = cluster.get(COORDINATOR, "/v1/rules/quiet/history").await.unwrap().to_string();
    assert!(!history.contains("\"across\":true") && !history.contains("FIRING"), "{history}");
    assert_eq!(until(&cluster, "quiet", "status", "SAFE").await["value"], 20.0);
}

#[tokio::test]
async fn a_finding_can_be_audited_while_the_store_is_behind() {
    let mut cluster = Cluster::start(Spec::new(BINARY, FIRST, 2)).await.unwrap();
    edit(&cluster).await;
    cluster.wipe(COORDINATOR).unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    until(&cluster, "busy", "reason_code", "store_behind").await;
    apply(&cluster, &format!("# No site has run this.\n{FIRST}"));
    cluster.restart(COORDINATOR).await.unwrap();
    until(&cluster, "busy", "reason_code", "store_behind").await;
    let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
    let post = post.header("content-type", "application/x-ndjson").body("{}\n".repeat(1_001));
    post.send().await.unwrap().error_for_status().unwrap();
    let finding = until(&cluster, "busy", "status", "FIRING").await;
    run(&cluster, &["audit", &finding["epoch"].to_string()]);
}

#[tokio::test]
async fn the_saved_rules_mend_a_store_that_began_with_by_in_another_order() {
    let rules = |by: &str| {
        format!(
            "{FIRST}[[rule]]\nname = 'keys'\nvalue = 'count()'\nby = [{by}]\nabove = 5\n\
             [fields]\na = {{ type = 'string' }}\nb = {{ type = 'string' }}\n"
        )
    };
    let (own, saved) = (rules("'b', 'a'"), rules("'a', 'b'"));
    for is_fleet_first in [true, false] {
        let mut cluster = Cluster::start(Spec::new(BINARY, &own, 1)).await.unwrap();
        run(&cluster, &["sites", "label", "site-0", "region=eu"]);
        apply(&cluster, FIRST);
        apply(&cluster, &saved);
        apply(&cluster, &own);
        let is_saved = async || (rules_of_a_site(&cluster) == saved).then_some(());
        wait_until("the site has saved its rules", Duration::from_secs(60), is_saved).await.unwrap();
        cluster.wipe(COORDINATOR).unwrap();
        cluster.restart(COORDINATOR).await.unwrap();
        until(&cluster, "busy", "reason_code", "store_behind").await;

        let label = || run(&cluster, &["sites", "label", "site-0", "region=eu"]);
        let file = cluster.dir().join("saved.toml");
        fs::write(&file, &saved).unwrap();
        is_fleet_first.then(label);
        let applied = run(&cluster, &["rules", "apply", "--json", file.to_str().unwrap()]);
        assert_eq!(cluster.get(COORDINATOR, "/v1/config").await.unwrap()["source"], saved);
        assert_eq!(applied.contains("store confirm"), !is_fleet_first, "{applied}");
        label();
        until(&cluster, "busy", "status", "SAFE").await;
    }
}

/// Starts the coordinator after this command of the shell. It must fail, and this gives what it said.
fn fails_to_start(cluster: &Cluster, setting: &str) -> String {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("{setting}; exec timeout 60 \"$@\""), "sh"]);
    let output = shell.args(&cluster[COORDINATOR].entry.argv).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(1), "{said}");
    said
}

#[tokio::test]
async fn a_first_start_that_was_cut_short_stops_no_later_one() {
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, FIRST, 1)).unwrap();
    // The file can be given its length, but nothing can be written to it.
    let (source, library) = (cluster.dir().join("full.c"), cluster.dir().join("full.so"));
    fs::write(&source, "#include <errno.h>\nlong pwrite64(void) { errno = ENOSPC; return -1; }").unwrap();
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source])
            .status()
            .unwrap()
            .success()
    );
    assert!(
        fails_to_start(&cluster, &format!("export LD_PRELOAD={}", library.display()))
            .contains("No space left")
    );
    cluster.launch().await.unwrap();
}

#[tokio::test]
async fn a_store_that_was_cut_short_is_refused_with_what_to_do() {
    let mut cluster = Cluster::start(Spec::new(BINARY, FIRST, 1)).await.unwrap();
    cluster[COORDINATOR].kill();
    let store = cluster[COORDINATOR].entry.data.join("store.redb");
    let whole = fs::read(&store).unwrap();
    for length in [100, 4096, 8192] {
        fs::write(&store, &whole[..length]).unwrap();
        let said = fails_to_start(&cluster, "true");
        assert!(said.contains("move it aside") && !said.contains("panicked"), "{said}");
    }
}

#[tokio::test]
async fn a_store_that_is_damaged_among_its_notes_is_refused_with_what_to_do() {
    // With so many rules the notes have pages of their own, which opening the store does not read.
    let rules = (1..=600).map(|nth| format!("[[rule]]\nname = 'r{nth}'\nvalue = 'count()'\nabove = {nth}\n"));
    let config = format!("[fields]\nx = {{ type = 'number' }}\n{}", String::from_iter(rules));
    let mut cluster = Cluster::start(Spec::new(BINARY, config, 1)).await.unwrap();
    let store = cluster[COORDINATOR].entry.data.join("store.redb");
    let has_note = |bytes: &[u8]| bytes.windows(13).any(|text| text == b"chart/minute/");
    let saved = async || fs::read(&store).ok().filter(|bytes| has_note(bytes));
    wait_until("a chart is saved", Duration::from_secs(60), saved).await.unwrap();
    // The note's bytes are in the file before their commit is durable, which it is once a later one has been answered.
    run(&cluster, &["sites", "label", "site-0", "rack=1"]);
    cluster[COORDINATOR].kill();
    // Unless the file was closed, the next start checks all of it. A coordinator that is stopped often ends before that.
    drop(redb::Database::open(&store).unwrap());
    let mut bytes = fs::read(&store).unwrap();
    let is_leaf = |page: &[u8]| page[0] == 1;
    bytes.chunks_mut(4096).filter(|page| is_leaf(page) && has_note(page)).for_each(|page| page.fill(0));
    fs::write(&store, bytes).unwrap();
    let said = fails_to_start(&cluster, "true");
    assert!(said.contains("move it aside") && !said.contains("panicked"), "{said}");
}

#[tokio::test]
async fn a_lone_coordinator_that_restarts_and_hears_no_site_says_uncertain() {
    let mut cluster = Cluster::start(Spec::new(BINARY, FIRST, 2)).await.unwrap();
    until(&cluster, "busy", "status", "SAFE").await;
    [COORDINATOR, Node::Site(0), Node::Site(1)].into_iter().for_each(|node| cluster[node].kill());
    cluster.restart(COORDINATOR).await.unwrap();
    until(&cluster, "busy", "reason_code", "missing_sites").await;
}

#[tokio::test]
async fn an_alert_that_the_backup_lacks_is_not_safe_although_every_site_has_restarted() {
    let rule = "[[rule]]\nname = 'errors'\nvalue = 'mean(status >= 500)'\nabove = 0.5\nrecover_at = 0.1\n\
                window = '1h'\n[fields]\nstatus = { type = 'number' }\n";
    let mut cluster = Cluster::start(Spec::new(BINARY, rule, 2)).await.unwrap();
    let (store, backup) = (cluster[COORDINATOR].entry.data.join("store.redb"), cluster.dir().join("backup"));
    cluster[COORDINATOR].kill();
    fs::copy(&store, &backup).unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    let (http, url) = (cluster.http().clone(), format!("{}/v1/records", cluster.url(Node::Site(0))));
    let post = async |status: u16, count| {
        let post = http.post(&url);
        let body = format!("{{\"status\": {status}}}\n").repeat(count);
        let sent = post.header("content-type", "application/x-ndjson").body(body).send().await;
        sent.unwrap().error_for_status().unwrap();
    };
    post(502, 100).await;
    until(&cluster, "errors", "status", "FIRING").await;
    let epoch = cluster.get(COORDINATOR, "/v1/rules/errors").await.unwrap()["epoch"].clone();
    let is_saved = |site| {
        let state = fs::read(cluster[Node::Site(site)].entry.data.join("state")).unwrap();
        String::from_utf8_lossy(&state).contains(&format!("\"witnessed\":{epoch}"))
    };
    let are_saved = async || (0..2).all(is_saved).then_some(());
    wait_until("the sites have saved the epoch", Duration::from_secs(60), are_saved).await.unwrap();
    post(200, 300).await;

    cluster[COORDINATOR].kill();
    fs::copy(&backup, &store).unwrap();
    for node in [Node::Site(0), Node::Site(1), COORDINATOR] {
        cluster.restart(node).await.unwrap();
    }
    let look = async || {
        let status = cluster.get(COORDINATOR, "/v1/rules/errors").await;
        status.filter(|it| it["status"] != "UNCERTAIN" || it["reason_code"] == "unknown_past")
    };
    let status = wait_until("the rule is judged", Duration::from_secs(60), look).await.unwrap();
    assert_eq!(status["status"], "UNCERTAIN");
    post(200, 1_000).await;
    until(&cluster, "errors", "status", "SAFE").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_store_that_begins_with_no_rules_opens_a_ticket_and_says_why() {
    let (receiver, received) = start_receiver().await.unwrap();
    let spec =
        Spec { coordinator_flags: vec!["--webhook".into(), receiver], ..Spec::new(BINARY, "# None.\n", 1) };
    let mut cluster = Cluster::start(spec).await.unwrap();
    edit(&cluster).await;
    let saved = cluster.dir().join("saved").display().to_string();
    run(&cluster, &["store", "save", &saved]);
    cluster[COORDINATOR].kill();
    fs::remove_dir_all(&cluster[COORDINATOR].entry.data).unwrap();
    // The first leader has a read lease until a site tells it of the loss. Only the next, which never has one, is to page.
    let paging = cluster[COORDINATOR].entry.argv.clone();
    let flag = paging.iter().position(|it| it == "--webhook").unwrap();
    cluster[COORDINATOR].entry.argv.drain(flag..flag + 2);
    cluster.spawn(COORDINATOR).unwrap();
    crate::shown::until(&cluster, "/v1/config", "/store_behind", true).await.unwrap();
    cluster[COORDINATOR].kill();
    cluster[COORDINATOR].entry.argv = paging;
    cluster.spawn(COORDINATOR).unwrap();
    let until_ticket = async |state: &str| {
        let is_it = |page: &Value| {
            let labels = &page["alert"]["labels"];
            page["state"] == state && labels["alertname"] == "SafezoneUncertain" && labels["rule"].is_null()
        };
        let heard = async || received.lock().unwrap().iter().any(|(_, page)| is_it(page)).then_some(());
        wait_until(state, Duration::from_secs(60), heard).await.unwrap();
    };
    until_ticket("firing").await;
    let check =
        Command::new(BINARY).args(["status", "--check", "--url", cluster.url(COORDINATOR)]).output().unwrap();
    assert!(!check.status.success() && format!("{check:?}").contains("store confirm"), "{check:?}");
    run(&cluster, &["store", "restore", &saved]);
    until_ticket("resolved").await;
}

#[tokio::test]
async fn a_saved_folder_is_restored_over_a_renamed_column_or_changes_nothing() {
    let rules = |key: &str, column: &str| {
        format!(
            "fields.{key}.type = 'string'\n[[rule]]\nname = 't'\nvalue = 'count()'\nby = ['{key}']\n\
             table = 't'\nabove = {{ column = '{column}', default = 50 }}\n"
        )
    };
    let cluster = Cluster::start(Spec::new(BINARY, rules("k", "a"), 1)).await.unwrap();
    let [saved, file] = ["saved", "t.csv"].map(|name| cluster.dir().join(name).display().to_string());
    let apply_table = |csv: &str| {
        fs::write(&file, csv).unwrap();
        run(&cluster, &["tables", "apply", "t", &file]);
    };
    apply_table("k,a\ng,100\n");
    run(&cluster, &["store", "save", &saved]);
    apply_table("k,a,b\ng,100,200\n");
    apply(&cluster, &rules("k", "b"));
    apply_table("k,b\ng,200\n");
    run(&cluster, &["store", "restore", &saved]);
    let row = cluster.get(COORDINATOR, "/v1/tables/t/rows/g").await.unwrap();
    assert_eq!(row, serde_json::json!({"k": "g", "a": "100"}));
    assert_eq!(cluster.get(COORDINATOR, "/v1/config").await.unwrap()["source"], rules("k", "a"));

    apply(&cluster, FIRST);
    apply_table("other,a\ng,1\n");
    apply(&cluster, &rules("other", "a"));
    run(&cluster, &["sites", "label", "site-0", "region=eu"]);
    let restore =
        Command::new(BINARY).args(["store", "restore", &saved, "--url", cluster.url(COORDINATOR)]).output();
    assert!(format!("{restore:?}").contains("nothing was changed"), "{restore:?}");
    assert_eq!(cluster.get(COORDINATOR, "/v1/sites/site-0").await.unwrap()["labels"]["region"], "eu");
}
