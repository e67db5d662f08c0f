//! Sites that are not what they should be: a clone, a log that has lost its end, and a site that lies.

use std::fs;
use std::process::Command;
use std::time::Duration;

use safezone_coordinator::json::{ReasonCode, RuleStatus, Sites, State};
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use safezone_net::Security;
use safezone_net::link::{Dialer, Hello, Link};
use safezone_protocol::message::{FromSite, Process, Report, ToSite};
use safezone_protocol::{Caveat, Gaps, InputHealth, LogId, Term, Tick};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::harness::{BINARY, any_coordinator, client, on_etcd, safezone};

const PATIENCE: Duration = Duration::from_secs(20);
const CONFIG: &str =
    "[fields]\nx = { type = 'number' }\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 10\n";

async fn send(cluster: &Cluster, site: usize, x: u64) {
    let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    request.body(format!("{{\"x\": {x}}}\n")).send().await.unwrap().error_for_status().unwrap();
}

async fn status(cluster: &Cluster) -> Option<RuleStatus> {
    client(&cluster.urls(Role::Coordinator)).get("/v1/rules/r").await.ok()
}

async fn until(cluster: &Cluster, what: &str, wanted: impl Fn(&RuleStatus) -> bool) -> RuleStatus {
    wait_until(what, PATIENCE, async || status(cluster).await.filter(&wanted)).await.unwrap()
}

async fn fleet(cluster: &Cluster) -> Sites {
    client(&cluster.urls(Role::Coordinator)).get("/v1/sites").await.unwrap()
}

/// Three sites that are SAFE.
async fn start(spec: Spec) -> Cluster {
    let cluster = Cluster::start(spec).await.unwrap();
    send(&cluster, 0, 1).await;
    until(&cluster, "the rule is SAFE", |status| status.status == State::Safe).await;
    cluster
}

fn three_sites() -> Spec {
    Spec::new(BINARY, CONFIG, 3)
}

/// Watches the status for a while, and fails if it is ever one that is `forbidden`.
async fn never(cluster: &Cluster, span: Duration, forbidden: impl Fn(&RuleStatus) -> bool) {
    let end = Instant::now() + span;
    while Instant::now() < end {
        assert_eq!(status(cluster).await.filter(&forbidden), None);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_clone_that_answers_a_new_leader_first_gives_no_false_safe_and_leaves_no_trace() {
    let mut cluster = start(three_sites()).await;
    let (real, clone) = (Node::Site(0), cluster.add_site("site-0").unwrap());
    let paths = [real, clone].map(|node| cluster[node].entry.data.clone());
    assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    send(&cluster, 0, 1000).await;
    until(&cluster, "the rule fires", |status| status.status == State::Firing).await;
    let log = fleet(&cluster).await.sites[0].log.clone();

    // The real site is held up for just so long that the clone is the first to answer.
    cluster[Node::Coordinator(0)].kill();
    cluster.restart(clone).await.unwrap();
    cluster[real].pause();
    cluster.restart(Node::Coordinator(0)).await.unwrap();
    let has_an_order = async || {
        let answer = cluster.http().get(format!("{}/metrics", cluster.url(clone))).send().await.ok()?;
        let metrics = answer.text().await.ok()?;
        let plan = metrics.lines().find_map(|line| line.strip_prefix("safezone_site_plan_version "))?;
        (plan != "0").then_some(())
    };
    let is_first = wait_until("the clone has answered the new leader", PATIENCE, has_an_order);
    tokio::join!(is_first, tokio::time::sleep(Duration::from_millis(700))).0.unwrap();
    cluster[real].resume();
    never(&cluster, Duration::from_secs(3), |status| status.status == State::Safe).await;
    until(&cluster, "the clone is named", |status| status.reason_code == Some(ReasonCode::DuplicateSite))
        .await;
    assert!(fleet(&cluster).await.sites[0].duplicate);

    cluster[clone].kill();
    until(&cluster, "the rule fires again", |status| status.status == State::Firing).await;
    assert_eq!(fleet(&cluster).await.sites[0].url, Some(cluster.url(real).to_string()));
    assert_eq!(
        fleet(&cluster).await.sites[0].log,
        log,
        "the real site was told that its log was rolled back"
    );
}

async fn leader(cluster: &Cluster) -> Node {
    Node::Coordinator(cluster.leader().await.unwrap())
}

#[tokio::test]
async fn a_site_that_is_killed_and_restarted_is_believed_in_time_even_during_a_failover() {
    let mut cluster = start(on_etcd(three_sites())).await;
    let site = Node::Site(0);
    for (has_failover, x, wanted) in [(false, 15, State::Firing), (true, 0, State::Safe)] {
        let leader = leader(&cluster).await;
        cluster[site].kill();
        if has_failover {
            cluster[leader].kill();
        }
        cluster.restart(site).await.unwrap();
        for _ in 0..3 {
            send(&cluster, 0, x).await;
        }
        let crossed = Instant::now();
        until(&cluster, "the new process's input counts", |status| {
            assert!(matches!(status.reason_code, None | Some(ReasonCode::MissingSites)), "{status:?}");
            status.status == wanted
        })
        .await;
        assert!(crossed.elapsed() < Duration::from_secs(3));
    }
}

/// Three sites that fire only because of what site-0 took after its disk was copied for a clone, which is not running yet.
async fn firing_with_a_copy_of_site_0() -> (Cluster, Node) {
    let mut cluster = start(on_etcd(three_sites())).await;
    let clone = cluster.add_site("site-0").unwrap();
    let paths = [Node::Site(0), clone].map(|node| cluster[node].entry.data.clone());
    assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    send(&cluster, 0, 1000).await;
    until(&cluster, "the rule fires", |status| status.status == State::Firing).await;
    (cluster, clone)
}

#[tokio::test]
async fn a_clone_stays_a_doubt_across_a_failover_even_if_it_is_not_heard_again() {
    let (mut cluster, clone) = firing_with_a_copy_of_site_0().await;
    cluster.restart(clone).await.unwrap();
    let is_named = |status: &RuleStatus| status.reason_code == Some(ReasonCode::DuplicateSite);
    let term = until(&cluster, "the clone is named", is_named).await.epoch / 1_000_000;

    let leader = leader(&cluster).await;
    cluster[clone].kill();
    cluster[leader].kill();
    let first = until(&cluster, "a new leader serves", |status| status.epoch / 1_000_000 > term).await;
    assert!(is_named(&first) && first.partial.is_none_or(|partial| partial.across), "{first:?}");
    until(&cluster, "the rule fires again", |status| status.status == State::Firing).await;
}

#[tokio::test]
async fn a_clone_takes_the_place_of_a_frozen_site_only_once_that_is_killed() {
    let (mut cluster, clone) = firing_with_a_copy_of_site_0().await;
    let real = Node::Site(0);
    cluster[real].pause();
    cluster.restart(clone).await.unwrap();
    let is_named = |sites: &Sites| sites.sites[0].duplicate && !sites.sites[0].present;
    wait_until("the clone is named", PATIENCE, async || Some(fleet(&cluster).await).filter(is_named))
        .await
        .unwrap();

    let leader = leader(&cluster).await;
    cluster[leader].kill();
    let is_believed = |status: &RuleStatus| status.reason_code == Some(ReasonCode::LostInput);
    never(&cluster, Duration::from_secs(3), |status| status.status == State::Safe || is_believed(status))
        .await;
    cluster[real].kill();
    until(&cluster, "the clone is believed, and what it lacks is named", is_believed).await;
}

#[tokio::test]
async fn a_log_that_is_shorter_than_a_stored_cut_is_noticed() {
    let mut cluster = start(three_sites()).await;
    let (site, coordinator) = (Node::Site(0), Node::Coordinator(0));
    // Marks are stored a second into a term in any case, and a restart begins a new segment.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    cluster.restart(site).await.unwrap();
    let (data, backup) = (cluster[site].entry.data.clone(), cluster.dir().join("backup"));
    assert!(Command::new("cp").arg("-R").args([&data, &backup]).status().unwrap().success());
    send(&cluster, 0, 1000).await;
    until(&cluster, "the rule fires", |status| status.status == State::Firing).await;

    cluster[coordinator].kill();
    cluster.wipe(site).unwrap();
    fs::rename(backup, data).unwrap();
    cluster.restart(site).await.unwrap();
    cluster.restart(coordinator).await.unwrap();
    never(&cluster, Duration::from_secs(4), |status| status.status == State::Safe).await;
    until(&cluster, "the loss is named", |status| status.reason_code == Some(ReasonCode::LostInput)).await;
}

#[tokio::test]
async fn shortening_the_lease_leaves_a_healthy_fleet_safe() {
    let cluster = start(three_sites()).await;
    let is_silent = |sites: &Sites| sites.sites.iter().all(|site| site.silent_ms > Some(1500));
    wait_until("every site is silent", 3 * PATIENCE, async || Some(fleet(&cluster).await).filter(is_silent))
        .await
        .unwrap();
    let file = cluster.dir().join("short.toml");
    fs::write(&file, format!("lease = '1s'\n{CONFIG}")).unwrap();
    let epoch = until(&cluster, "a status is served", |_| true).await.epoch;
    safezone(&["rules", "apply", file.to_str().unwrap(), "--url", &any_coordinator(&cluster)]);
    never(&cluster, Duration::from_secs(3), |status| status.epoch != epoch).await;
}

/// Sends a falsified report in site-2's name, as fast as one coordinator reads it.
async fn flood(address: String, falsify: fn(&mut Report)) {
    let hello = Hello::site("site-2", "");
    let mut dialer = Dialer::new(&Security::default(), address, hello, &Default::default());
    loop {
        let link: Link<FromSite, ToSite> = dialer.connect().await;
        let (mut sender, _receiver) = link.split();
        loop {
            let through = Tick::at(clock::unix_ms()) - 1;
            let mut report = Report {
                hashes: Vec::new(),
                uncounted: Default::default(),
                gaps: Vec::new(),
                process: Process {
                    tenure: Default::default(),
                    incarnation: 1,
                    boot_tick: through - 100,
                    boot_position: 0,
                    lost_through: Tick(0),
                    unheard_start: None,
                    later_starts: Default::default(),
                    last_heard: None,
                    is_heard: false,
                },
                term: Term(0),
                rules_digest: 0,
                edition: None,
                witnessed: Default::default(),
                through,
                log: LogId(99),
                position: 0,
                input: InputHealth::default(),
                samples: Vec::new(),
                standing: None,
                ledgers: Vec::new(),
            };
            falsify(&mut report);
            if sender.send(&FromSite::Report(report)).await.is_err() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

/// While site-2 lies, the others' crossing is reported in time. Once it is mended, the fleet is whole again.
async fn only_makes_itself_missing(falsify: fn(&mut Report)) {
    let mut cluster = start(on_etcd(three_sites())).await;
    cluster[Node::Site(2)].kill();
    let floods: JoinSet<()> = cluster.links().iter().map(|link| flood(link.to_string(), falsify)).collect();
    until(&cluster, "the site is missing", |status| status.missing_sites == ["site-2"]).await;

    send(&cluster, 0, 1000).await;
    let crossed = Instant::now();
    until(&cluster, "the rest are across", |status| status.partial.is_some_and(|partial| partial.across))
        .await;
    assert!(crossed.elapsed() < Duration::from_secs(3));

    #[cfg(target_os = "linux")]
    for (node, pid) in cluster.pids().into_iter().filter(|(node, _)| matches!(node, Node::Coordinator(_))) {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_kib: u64 = peak.trim_end_matches("kB").trim().parse().unwrap();
        assert!(peak_kib < 200 << 10, "{node:?} took {peak_kib} KiB");
    }

    drop(floods);
    cluster.restart(Node::Site(2)).await.unwrap();
    let whole = until(&cluster, "the rule fires", |status| status.status == State::Firing).await;
    assert!(whole.epoch / 1_000_000 < clock::unix_ms() / 1000 + 100, "the term has been poisoned");
}

#[tokio::test]
async fn a_site_that_names_ever_higher_terms_only_makes_itself_missing() {
    only_makes_itself_missing(|report| {
        (report.term, report.through) = (Term(clock::unix_ms() / 1000 + 10), Tick(1))
    })
    .await;
}

#[tokio::test]
async fn a_site_that_names_a_huge_term_only_makes_itself_missing() {
    only_makes_itself_missing(|report| (report.term, report.through) = (Term(9_006_199_254), Tick(1))).await;
}

#[tokio::test]
async fn a_site_that_starts_in_the_far_future_only_makes_itself_missing() {
    only_makes_itself_missing(|report| report.process.boot_tick = Tick(1 << 50)).await;
}

#[tokio::test]
async fn a_site_with_a_huge_caveat_only_makes_itself_missing() {
    only_makes_itself_missing(|report| {
        report.gaps = vec![(0, Gaps::up_to(Caveat::LacksField("x".repeat(2 << 20)), Tick(0)))]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_that_floods_huge_reports_only_makes_itself_missing() {
    only_makes_itself_missing(|report| {
        report.gaps = vec![(5, Gaps::up_to(Caveat::ShortLog, Tick(0))); 8_000_000]
    })
    .await;
}

#[tokio::test]
async fn links_that_a_thief_left_waiting_do_not_lock_out_the_site() {
    let mut cluster = start(three_sites()).await;
    cluster[Node::Site(0)].kill();
    let hello = Hello::site("site-0", "");
    let dialer =
        Dialer::new(&Security::default(), cluster.links()[0].to_string(), hello, &Default::default());
    // At four a second, these would take over two minutes.
    futures::future::join_all((0..500).map(|_| dialer.try_connect::<FromSite, ToSite>())).await;
    cluster.restart(Node::Site(0)).await.unwrap();
    send(&cluster, 0, 1000).await;
    until(&cluster, "the rule fires", |status| status.status == State::Firing).await;
}
