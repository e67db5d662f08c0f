//! The rules, the namespaces, the tables, the fleet and its accepted losses are saved, missed and put back as one.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use crate::harness::{BINARY, any_coordinator, client, on_etcd};
use crate::lost_store::{run, until};
use crate::pages::chain::start_receiver;

const PATIENCE: Duration = Duration::from_secs(60);
const COORDINATOR: Node = Node::Coordinator(0);
const BUSY: &str = "[[rule]]\nname = 'busy'\nvalue = 'count()'\nabove = 1000\n";

/// Runs the runbook's block of commands that has these words, after the `prelude`.
pub fn follow_the_runbook(cluster: &Cluster, words: &str, prelude: &str) {
    let blocks = include_str!("../../../../docs/guides/runbook.md").split("```sh\n").skip(1);
    let block = blocks.filter_map(|it| it.split("```").next()).find(|it| it.contains(words)).unwrap();
    // The pause gives a cut time to show what each command has left.
    let script = format!("safezone() {{ {BINARY} \"$@\" && sleep 0.5; }}\n{prelude}\n{block}");
    let mut bash = Command::new("bash");
    bash.args(["-ec", &script]).current_dir(cluster.dir()).env("SAFEZONE_URL", any_coordinator(cluster));
    assert!(bash.env("ETCDCTL_ENDPOINTS", cluster.urls(Role::Etcd).join(",")).status().unwrap().success());
}

/// What a command says as it fails.
fn refusal_of(cluster: &Cluster, arguments: &[&str]) -> String {
    let output =
        Command::new(BINARY).args(arguments).args(["--url", &any_coordinator(cluster)]).output().unwrap();
    assert!(!output.status.success(), "{arguments:?} was not refused");
    String::from_utf8(output.stderr).unwrap()
}

/// Stops the coordinators and etcd, puts the runbook's snapshot back on every member, and starts them all.
pub fn restore_etcd(cluster: &mut Cluster) {
    let nodes = [Role::Coordinator, Role::Etcd].map(|role| cluster.nodes(role)).concat();
    nodes.iter().for_each(|node| cluster[*node].kill());
    for member in cluster.nodes(Role::Etcd) {
        let settings = ["name", "data-dir", "initial-cluster", "initial-advertise-peer-urls"].map(|name| {
            format!(
                "ETCD_{}={}\n",
                name.to_uppercase().replace('-', "_"),
                flag(cluster, member, &format!("--{name}"))
            )
        });
        let prelude = format!(
            "{}command -v etcdutl || etcdutl() {{ etcdctl \"$@\"; }}\nchown() {{ :; }}",
            settings.concat()
        );
        follow_the_runbook(cluster, "snapshot restore", &prelude);
    }
    nodes.iter().rev().for_each(|node| cluster.spawn(*node).unwrap());
}

fn flag<'a>(cluster: &'a mut Cluster, node: Node, name: &str) -> &'a mut String {
    let argv = &mut cluster[node].entry.argv;
    let at = argv.iter().position(|word| word == name).unwrap();
    &mut argv[at + 1]
}

async fn send(cluster: &Cluster, site: usize, records: Value) {
    let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    post.json(&records).send().await.unwrap().error_for_status().unwrap();
}

/// Makes one last edit, and waits until these sites have saved an edition that is no older.
async fn witness(cluster: &Cluster, sites: [usize; 2]) {
    tokio::time::sleep(Duration::from_millis(200)).await;
    let tick = safezone_net::now().tick().0 - 1;
    run(cluster, &["sites", "label", &format!("site-{}", sites[0]), "rack=9"]);
    let has_saved = |site| {
        let state = fs::read(cluster[Node::Site(site)].entry.data.join("state")).unwrap();
        let since = |text: &str| text.split(',').next()?.parse::<u64>().ok();
        String::from_utf8_lossy(&state).split(r#""edition":{"since":"#).any(|text| since(text) >= Some(tick))
    };
    wait_until("the sites have saved it", PATIENCE, async || sites.into_iter().all(has_saved).then_some(()))
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_runbook_restores_three_members_of_etcd_with_tables_namespaces_and_an_open_incident() {
    let rules = |column: &str| {
        format!(
            "fields = {{ customer.type = 'string', x.type = 'number' }}\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\n\
             by = ['customer']\ntable = 't'\nabove = {{ column = '{column}', default = 100 }}\n"
        )
    };
    let (receiver, received) = start_receiver().await.unwrap();
    let first = format!("{}\n#: namespace web\n{BUSY}", rules("old"));
    let spec = Spec { coordinator_flags: vec!["--webhook".into(), receiver], ..Spec::new(BINARY, first, 2) };
    let mut cluster = Cluster::start(on_etcd(spec)).await.unwrap();
    let client = client(&cluster.urls(Role::Coordinator));
    let table = async |name, file: &'static str| client.apply_table(name, file.into(), false).await.unwrap();
    table("t", "customer,old\ngold,10\n").await;
    table("spare", "customer\n").await;
    send(&cluster, 0, json!([{"customer": "gold", "x": 50}])).await;
    until(&cluster, "r/group?customer=gold", "status", "FIRING").await;
    follow_the_runbook(&cluster, "snapshot save", "");

    table("t", "customer,old,new\ngold,10,10\nlax,900,900\n").await;
    let version = client.apply(&rules("new"), false).await.unwrap().version;
    table("t", "customer,new\ngold,10\nlax,900\n").await;
    client.apply_to(Some("web"), "# Nothing.", Some(version)).await.unwrap();
    client.remove_table("spare").await.unwrap();
    send(&cluster, 0, json!([{"customer": "lax", "x": 500}])).await;
    witness(&cluster, [0, 1]).await;
    follow_the_runbook(&cluster, "safezone store save", "");

    restore_etcd(&mut cluster);
    until(&cluster, "busy", "reason_code", "store_behind").await;
    follow_the_runbook(&cluster, "safezone store restore", "");

    until(&cluster, "r/group?customer=lax", "status", "SAFE").await;
    until(&cluster, "r/group?customer=gold", "status", "FIRING").await;
    assert_eq!(client.get::<Value>("/v1/config").await.unwrap()["source"], rules("new"));
    assert!(client.table("spare").await.is_err());
    // The incident gets a new id, and its old page ends only once the new one is open.
    let mut open = BTreeSet::new();
    for (_, page) in received.lock().unwrap().iter().filter(|(_, page)| page["alert"]["kind"] == "crossing") {
        let id = page["alert"]["incident"]["id"].as_u64();
        if page["state"] == "firing" {
            open.insert(id)
        } else {
            open.remove(&id)
        };
        assert!(page["alert"]["labels"]["customer"] == "gold" && !open.is_empty(), "{page}");
    }
    assert!(!open.is_empty());
}

#[tokio::test]
async fn no_key_pages_by_a_restored_row_until_the_table_is_put_back() {
    let rules = "fields = { customer.type = 'string', x.type = 'number' }\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\n\
                 by = ['customer']\nwindow = '1h'\ntable = 't'\nabove = { column = 'most', default = 100 }";
    let mut cluster = Cluster::start(Spec::new(BINARY, rules, 2)).await.unwrap();
    let (store, backup) = (cluster[COORDINATOR].entry.data.join("store.redb"), cluster.dir().join("backup"));
    let client = client(&cluster.urls(Role::Coordinator));
    let apply =
        async |rows: &str| client.apply_table("t", format!("customer,most\n{rows}").into(), false).await;
    apply("same,10\nloosened,10").await.unwrap();
    cluster[COORDINATOR].kill();
    fs::copy(&store, &backup).unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    until(&cluster, "r", "status", "SAFE").await;
    apply("same,10\nloosened,777.7").await.unwrap();
    witness(&cluster, [0, 1]).await;

    cluster[COORDINATOR].kill();
    fs::copy(&backup, &store).unwrap();
    cluster.restart(Node::Site(0)).await.unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    until(&cluster, "r", "reason_code", "store_behind").await;
    send(&cluster, 0, json!([{ "customer": "same", "x": 50 }, { "customer": "loosened", "x": 50 }])).await;
    let group = async |name| cluster.get(COORDINATOR, &format!("/v1/rules/r/group?customer={name}")).await;
    for name in ["same", "loosened"] {
        let is_across = async || group(name).await.filter(|it| it["partial"]["across"] == true);
        let status = wait_until("the key is across the store's row", PATIENCE, is_across).await.unwrap();
        assert_eq!(status["reason_code"], "store_behind");
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(incidents(&cluster, "open").await, [0; 0]);
    apply("same,10\nloosened,777.7").await.unwrap();
    until(&cluster, "r/group?customer=same", "status", "FIRING").await;
    run(&cluster, &["sites", "label", "site-0", "rack=9"]);
    until(&cluster, "r/group?customer=loosened", "status", "SAFE").await;
    let has_paged = async || Some(incidents(&cluster, "open").await).filter(|open| !open.is_empty());
    assert_eq!(wait_until("the key pages", PATIENCE, has_paged).await.unwrap().len(), 1);
    assert_eq!(incidents(&cluster, "ended").await, [0; 0]);
}

#[tokio::test]
async fn a_lost_store_is_not_saved_before_any_site_has_reached_it() {
    let mut cluster = Cluster::start(Spec::new(BINARY, BUSY, 2)).await.unwrap();
    until(&cluster, "busy", "status", "SAFE").await;
    let (first, data) = (served(&cluster).await, cluster[COORDINATOR].entry.data.clone());
    run(&cluster, &["sites", "label", "site-0", "rack=9"]);
    let has_edit = async || (served(&cluster).await["edition"] != first["edition"]).then_some(());
    wait_until("the coordinator has noted the edit", PATIENCE, has_edit).await.unwrap();
    [Node::Site(0), Node::Site(1), COORDINATOR].into_iter().for_each(|node| cluster[node].kill());
    fs::remove_file(data.join("store.redb")).unwrap();
    cluster.spawn(COORDINATOR).unwrap();
    let has_rules = async || cluster.get(COORDINATOR, "/v1/config").await.filter(|it| it["source"] == BUSY);
    wait_until("the new store has its rules", PATIENCE, has_rules).await.unwrap();
    let refusal =
        refusal_of(&cluster, &["store", "save", &cluster.dir().join("saved").display().to_string()]);
    assert!(refusal.contains("the store lacks edits"), "{refusal}");
}

/// What the coordinator's own file says, once that has an epoch.
async fn served(cluster: &Cluster) -> Value {
    let file = cluster[COORDINATOR].entry.data.join("served.json");
    let read =
        async || serde_json::from_slice::<Value>(&fs::read(&file).ok()?).ok().filter(|it| it["epoch"] != 0);
    wait_until("the coordinator has a file", PATIENCE, read).await.unwrap()
}

async fn incidents(cluster: &Cluster, state: &str) -> Vec<u64> {
    let list = async || cluster.get(COORDINATOR, &format!("/v1/incidents?state={state}")).await;
    let list = wait_until("the incidents are listed", PATIENCE, list).await.unwrap();
    list["incidents"].as_array().unwrap().iter().map(|it| it["id"].as_u64().unwrap()).collect()
}

/// Its page may come after its FIRING, if a site has only just returned.
async fn incident_of_the_key(cluster: &Cluster) -> u64 {
    let look = async || {
        cluster.get(COORDINATOR, "/v1/rules/r/group?k=a").await.filter(|it| it["status"] == "FIRING")
    };
    wait_until("the key pages", PATIENCE, async || look().await?["incident"]["id"].as_u64()).await.unwrap()
}

/// A cluster with one key that fires, and a copy of its store from then. A restart since has repeated nothing.
async fn with_a_backup_of_an_incident() -> (Cluster, u64, impl Fn()) {
    let rules = "fields.k.type = 'string'\n[[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['k']\nabove = 0";
    let mut cluster = Cluster::start(Spec::new(BINARY, rules, 2)).await.unwrap();
    send(&cluster, 0, json!([{"k": "a"}])).await;
    let id = incident_of_the_key(&cluster).await;
    let (store, backup) = (cluster[COORDINATOR].entry.data.join("store.redb"), cluster.dir().join("backup"));
    cluster[COORDINATOR].kill();
    fs::copy(&store, &backup).unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    let epoch = until(&cluster, "r", "status", "FIRING").await["epoch"].as_u64();
    assert_eq!(incidents(&cluster, "open").await, [id]);
    let has_noted = async || (served(&cluster).await["epoch"].as_u64() >= epoch).then_some(());
    wait_until("the coordinator has noted that", PATIENCE, has_noted).await.unwrap();
    (cluster, id, move || _ = fs::copy(&backup, &store).unwrap())
}

#[tokio::test]
async fn a_backups_incident_has_ended_before_any_site_is_heard_and_what_is_across_opens_another() {
    let (mut cluster, old, put_back) = with_a_backup_of_an_incident().await;
    let fleet = served(&cluster).await["fleet"].take();
    let sites = [Node::Site(0), Node::Site(1)];
    sites.into_iter().chain([COORDINATOR]).for_each(|node| cluster[node].kill());
    put_back();
    cluster.spawn(COORDINATOR).unwrap();
    until(&cluster, "r", "status", "UNCERTAIN").await;
    assert_eq!((incidents(&cluster, "open").await, incidents(&cluster, "ended").await), (vec![], vec![old]));
    // No change has ended the key's status, so a client must start again.
    let events = cluster.http().get(format!("{}/v1/events", cluster.url(COORDINATOR)));
    assert_eq!(events.header("Last-Event-ID", old).send().await.unwrap().status(), 410);

    sites.into_iter().for_each(|site| cluster.spawn(site).unwrap());
    let new = incident_of_the_key(&cluster).await;
    assert!(new > old);
    assert_eq!((incidents(&cluster, "open").await, &served(&cluster).await["fleet"]), (vec![new], &fleet));
}

#[tokio::test]
async fn a_fleet_keeps_its_id_through_the_loss_of_its_coordinators_disk_and_a_fork_takes_another() {
    let (mut cluster, mut id, _) = with_a_backup_of_an_incident().await;
    let fleet = served(&cluster).await["fleet"].take();
    let data = cluster[COORDINATOR].entry.data.display().to_string();
    let fork = || Command::new(BINARY).args(["store", "fork", "--data", &data]).status().unwrap().success();
    assert!(!fork(), "the store of a coordinator that runs was forked");
    for is_fork in [false, true] {
        cluster[COORDINATOR].kill();
        if is_fork {
            assert!(fork())
        } else {
            cluster.wipe(COORDINATOR).unwrap()
        }
        cluster.restart(COORDINATOR).await.unwrap();
        let new = incident_of_the_key(&cluster).await;
        assert!(new > std::mem::replace(&mut id, new));
        let has_noted = async || Some(served(&cluster).await).filter(|it| it["epoch"].as_u64() >= Some(new));
        let noted = wait_until("the coordinator has noted that", PATIENCE, has_noted).await.unwrap();
        assert_eq!(noted["fleet"] != fleet, is_fork);
    }
}

#[tokio::test]
async fn a_restore_brings_back_a_rule_that_has_moved_to_another_namespace() {
    let cluster = Cluster::start(Spec::new(BINARY, BUSY, 1)).await.unwrap();
    let [saved, none, moved] =
        ["saved", "none.toml", "moved.toml"].map(|it| cluster.dir().join(it).display().to_string());
    run(&cluster, &["store", "save", &saved]);
    let before = cluster.get(COORDINATOR, "/v1/config").await.unwrap();
    fs::write(&none, "# No rule.").and_then(|()| fs::write(&moved, BUSY)).unwrap();
    run(&cluster, &["rules", "apply", &none]);
    run(&cluster, &["rules", "apply", &moved, "--namespace", "web"]);
    run(&cluster, &["store", "restore", &saved]);
    assert_eq!(cluster.get(COORDINATOR, "/v1/config").await.unwrap()["source"], before["source"]);
}

#[tokio::test]
async fn each_command_that_would_take_the_last_site_of_an_incident_needs_end_incidents() {
    let rules = format!("{BUSY}sites = \"name == 'site-0' and tier == 'edge'\"\n");
    let cluster = Cluster::start(Spec::new(BINARY, &rules, 2)).await.unwrap();
    let path = |name: &str| cluster.dir().join(name).display().to_string();
    let [unlabelled, right, mistyped] = ["unlabelled", "right.toml", "mistyped.toml"].map(path);
    run(&cluster, &["store", "save", &unlabelled]);
    fs::write(&right, &rules).and_then(|()| fs::write(&mistyped, rules.replace("edge", "egde"))).unwrap();
    send(&cluster, 0, Value::Array(vec![json!({}); 2000])).await;
    let (label, list) = (["sites", "label", "site-0", "tier=edge"], format!("{unlabelled}/sites.json"));
    let edits: [(&[&str], &[&str]); 4] = [
        (&label, &["rules", "apply", &mistyped]),
        (&["rules", "apply", &right], &["sites", "restore", &list]),
        (&label, &["store", "restore", &unlabelled]),
        (&label, &["sites", "rename", "site-0", "oslo"]),
    ];
    for (mend, desert) in edits {
        run(&cluster, mend);
        until(&cluster, "busy", "status", "FIRING").await;
        assert!(refusal_of(&cluster, desert).contains("--end-incidents"), "{desert:?}");
        assert_eq!(incidents(&cluster, "open").await.len(), 1);
        run(&cluster, &[desert, &["--end-incidents"]].concat());
        let has_ended = async || incidents(&cluster, "open").await.is_empty().then_some(());
        wait_until("the incident has ended", PATIENCE, has_ended).await.unwrap();
    }
}

#[tokio::test]
async fn a_store_that_has_lost_an_accepted_loss_is_behind_until_its_cuts_name_that_again() {
    let mut cluster = Cluster::start(Spec::new(BINARY, BUSY, 2)).await.unwrap();
    until(&cluster, "busy", "status", "SAFE").await;
    cluster.wipe(Node::Site(1)).unwrap();
    cluster.restart(Node::Site(1)).await.unwrap();
    until(&cluster, "busy", "reason_code", "lost_input").await;
    run(&cluster, &["sites", "accept-loss", "site-1"]);
    until(&cluster, "busy", "status", "SAFE").await;
    witness(&cluster, [0, 1]).await;
    follow_the_runbook(&cluster, "safezone store save", "");

    cluster.wipe(COORDINATOR).unwrap();
    cluster.restart(COORDINATOR).await.unwrap();
    until(&cluster, "busy", "reason_code", "store_behind").await;
    let folder = cluster.dir().join("saved/newest");
    let mut save = Command::new(BINARY);
    let refused =
        save.args(["store", "save", "--url", &any_coordinator(&cluster)]).arg(&folder).output().unwrap();
    assert!(!refused.status.success() && !folder.exists(), "a store that is behind was saved");
    assert!(String::from_utf8_lossy(&refused.stderr).contains("the store lacks edits"));
    follow_the_runbook(&cluster, "safezone store restore", "");
    let epoch = until(&cluster, "busy", "status", "SAFE").await["epoch"].clone();
    let cut: Value =
        client(&cluster.urls(Role::Coordinator)).get(&format!("/v1/cuts/{epoch}")).await.unwrap();
    assert_eq!(cut["accepted_losses"][0]["site"], "site-1", "{cut}");
}

#[tokio::test]
async fn a_store_whose_members_have_all_been_replaced_is_behind() {
    lose_the_replacement_of_all_members(false).await;
}

#[tokio::test]
async fn a_store_whose_members_have_all_been_replaced_is_behind_although_those_have_restarted() {
    lose_the_replacement_of_all_members(true).await;
}

async fn lose_the_replacement_of_all_members(restarts_the_old: bool) {
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, BUSY, 3)).unwrap();
    *flag(&mut cluster, COORDINATOR, "--sites") = "1".into();
    for node in [COORDINATOR, Node::Site(0), Node::Site(1), Node::Site(2)] {
        cluster.spawn(node).unwrap();
    }
    until(&cluster, "busy", "status", "SAFE").await;
    run(&cluster, &["sites", "add", "site-1", "site-2"]);
    run(&cluster, &["sites", "retire", "site-0"]);
    witness(&cluster, [1, 2]).await;
    let is_told = async || {
        fs::read_to_string(&cluster[Node::Site(0)].log).ok()?.contains("is not in the fleet").then_some(())
    };
    wait_until("the retired site is turned away", PATIENCE, is_told).await.unwrap();
    if restarts_the_old {
        let is_saved = async || cluster[Node::Site(0)].entry.data.join("turned-away").exists().then_some(());
        wait_until("it has saved that", PATIENCE, is_saved).await.unwrap();
        cluster[Node::Site(0)].kill();
    }
    cluster.wipe(COORDINATOR).unwrap();
    cluster.spawn(COORDINATOR).unwrap();
    if restarts_the_old {
        cluster.spawn(Node::Site(0)).unwrap();
    }
    until(&cluster, "busy", "reason_code", "store_behind").await;
}

#[tokio::test]
async fn coordinators_with_stores_of_their_own_say_so_and_keep_no_leader() {
    let mut cluster = Cluster::lay_out(on_etcd(Spec::new(BINARY, BUSY, 1))).unwrap();
    (0..3).for_each(|nth| cluster[Node::Coordinator(nth)].entry.flag("--etcd-prefix", format!("own-{nth}/")));
    for node in [Role::Etcd, Role::Coordinator, Role::Site].map(|role| cluster.nodes(role)).concat() {
        cluster.spawn(node).unwrap();
    }
    let have_parted = async || {
        for node in cluster.nodes(Role::Coordinator) {
            let has_said = fs::read_to_string(&cluster[node].log).ok()?.contains("do not share one store");
            (has_said && cluster.get(node, "/v1/leader").await.is_none()).then_some(())?;
        }
        Some(())
    };
    wait_until("nobody leads", PATIENCE, have_parted).await.unwrap();
}

#[tokio::test]
async fn a_saved_folder_is_restored_although_its_tables_find_no_room_beside_those_of_the_store() {
    let rules = |table: &str| {
        format!(
            "fields.k.type = 'string'\n[[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['k']\ntable = '{table}'\n\
             above = {{ column = 'most', default = 50 }}\n"
        )
    };
    let cluster = Cluster::start(Spec::new(BINARY, rules("saved"), 1)).await.unwrap();
    let (client, folder) = (client(&cluster.urls(Role::Coordinator)), cluster.dir().join("folder"));
    client.apply_table("saved", "k,most\na,1".into(), false).await.unwrap();
    run(&cluster, &["store", "save", &folder.display().to_string()]);
    client.apply(&rules("t0"), false).await.unwrap();
    client.remove_table("saved").await.unwrap();
    for nth in 0..100 {
        client.apply_table(&format!("t{nth}"), "k,most\na,2".into(), false).await.unwrap();
    }
    run(&cluster, &["store", "restore", &folder.display().to_string()]);
    let list: Value = client.get("/v1/tables").await.unwrap();
    assert_eq!(Vec::from_iter(list["tables"].as_array().unwrap().iter().map(|it| &it["name"])), ["saved"]);
    until(&cluster, "r", "status", "SAFE").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_sleeps_through_the_loss_of_the_store_forgets_the_edits_that_went_with_it() {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, BUSY, 1))).await.unwrap();
    let sleeper = Node::Coordinator(2);
    client(&cluster.urls(Role::Coordinator)).apply(&BUSY.replace("1000", "999"), false).await.unwrap();
    let lists_it = |edits: Value| edits.as_array().unwrap().iter().any(|it| it["version"] == 2);
    let has_it = async || lists_it(cluster.get(sleeper, "/v1/edits").await?).then_some(());
    wait_until("the edit is listed", PATIENCE, has_it).await.unwrap();
    cluster[sleeper].pause();
    let others = [cluster.nodes(Role::Etcd), vec![COORDINATOR, Node::Coordinator(1)]].concat();
    others.iter().for_each(|node| cluster[*node].kill());
    cluster.nodes(Role::Etcd).into_iter().for_each(|node| cluster.wipe(node).unwrap());
    others.into_iter().for_each(|node| cluster.spawn(node).unwrap());
    let is_led = async || cluster.get(COORDINATOR, "/v1/rules/busy").await;
    wait_until("the others have begun a new store", PATIENCE, is_led).await.unwrap();
    let runs_the_seed = async || cluster.get(sleeper, "/v1/config").await.filter(|it| it["version"] == 1);
    cluster[sleeper].resume();
    wait_until("the sleeper follows it", PATIENCE, runs_the_seed).await.unwrap();
    let edits =
        wait_until("it lists its edits", PATIENCE, async || cluster.get(sleeper, "/v1/edits").await).await;
    assert!(!lists_it(edits.unwrap()), "it lists the lost edit");
}

#[tokio::test]
async fn a_restore_keeps_a_running_site_that_has_joined_since_the_save_and_retires_one_that_had_left() {
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, BUSY, 3)).unwrap();
    *flag(&mut cluster, COORDINATOR, "--sites") = "2".into();
    for node in [COORDINATOR, Node::Site(0), Node::Site(1), Node::Site(2)] {
        cluster.spawn(node).unwrap();
    }
    until(&cluster, "busy", "status", "SAFE").await;
    run(&cluster, &["sites", "retire", "site-1"]);
    let folder = cluster.dir().join("folder").display().to_string();
    run(&cluster, &["store", "save", &folder]);
    run(&cluster, &["sites", "add", "site-1", "site-2"]);
    let members = async || cluster.get(COORDINATOR, "/v1/sites").await?["sites"].as_array().cloned();
    let have_joined = async || members().await.filter(|it| it.iter().all(|site| site["present"] == true));
    wait_until("both have joined", PATIENCE, have_joined).await.unwrap();
    run(&cluster, &["store", "restore", &folder]);
    let members = wait_until("the fleet is listed", PATIENCE, members).await.unwrap();
    assert_eq!(Vec::from_iter(members.iter().map(|it| &it["name"])), ["site-0", "site-2"]);
}

#[tokio::test]
async fn a_site_at_fault_cannot_be_added_under_a_new_name_and_keeps_its_page_when_it_is_renamed() {
    let mut cluster = Cluster::start(Spec::new(BINARY, format!("window = '1h'\n{BUSY}"), 2)).await.unwrap();
    let in_phase = async |cluster: &Cluster, phase: &str| {
        let incident = async || Some(cluster.get(COORDINATOR, "/v1/rules/busy").await?["incident"].take());
        let id = async || incident().await.filter(|it| it["phase"] == phase)?["id"].as_u64();
        wait_until(&format!("an incident is {phase}"), PATIENCE, id).await.unwrap()
    };
    until(&cluster, "busy", "status", "SAFE").await;
    send(&cluster, 1, Value::Array(vec![json!({}); 2000])).await;
    in_phase(&cluster, "open").await;
    cluster[Node::Site(1)].kill();
    let first = in_phase(&cluster, "held").await;
    *flag(&mut cluster, Node::Site(1), "--name") = "renamed".into();
    cluster.spawn(Node::Site(1)).unwrap();
    let is_refused = async || cluster.get(COORDINATOR, "/v1/sites").await?["refused"].get(0).cloned();
    wait_until("it has dialled", PATIENCE, is_refused).await.unwrap();
    let refusal = refusal_of(&cluster, &["sites", "add", "renamed"]);
    assert!(refusal.contains("safezone sites rename site-1 renamed"), "{refusal}");
    run(&cluster, &["sites", "rename", "site-1", "renamed"]);
    assert_eq!(in_phase(&cluster, "open").await, first, "it has paged again");
}
