//! What the tests share.

use std::process::{Command, Output};
use std::sync::Arc;
use std::time::Duration;

use safezone_coordinator::client::Client;
use safezone_coordinator::json::{Cut, RuleStatus, State};
use safezone_lab::bench::{self, Report, Trial};
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Role, Spec};
use safezone_lab::load::Format;
use safezone_lab::promises::{DEADLINE_MS, Sighting};
use safezone_lab::scenario::{Options, Scenario, Traffic};
use safezone_net::ClientArgs;
use safezone_protocol::{TICK_MS, Tick};

pub const BINARY: &str = env!("CARGO_BIN_EXE_safezone");
/// The rule that crosses.
pub const RULE: &str = "origin-concentration";

/// Kestrel's two rules over a window of 10 s. [`RULE`] crosses about every 10 s, for 5.0, 4.4, 2.8 and 1.9 s, and then
/// hardly at all. Only the first two alerts are owed; a test that needs more takes [`lasting_crossings`].
pub fn crossing_traffic(sites: usize) -> Arc<Traffic> {
    traffic("failover", sites)
}

/// The same over a window of 15 s, with which [`RULE`] is across for 5 s of every 10, to the end.
pub fn lasting_crossings(sites: usize) -> Arc<Traffic> {
    windowed("failover", sites, Duration::from_secs(15))
}

/// A scenario with a window of 10 s, after 3 s of filling.
pub fn traffic(scenario: &str, sites: usize) -> Arc<Traffic> {
    windowed(scenario, sites, Duration::from_secs(10))
}

fn windowed(scenario: &str, sites: usize, window: Duration) -> Arc<Traffic> {
    let options = Options {
        sites: Some(sites),
        rate: Some(2000.0),
        busiest: Some(2.0),
        fill: Some(Duration::from_secs(3)),
        window: Some(window),
        duration: Some(Duration::from_secs(120)),
        ..Options::default()
    };
    Scenario::load(scenario).unwrap().plan(&options).unwrap()
}

/// One coordinator for that traffic.
pub fn lone(traffic: &Traffic) -> Spec {
    Spec::new(BINARY, traffic.rules().source(), traffic.sites())
}

/// The same with three coordinators, on etcd.
pub fn on_etcd(spec: Spec) -> Spec {
    Spec { coordinators: 3, ..spec }
}

/// A client that moves among these coordinators.
pub fn client(urls: &[String]) -> Client {
    Client::new(&ClientArgs::plain(urls.join(","))).unwrap()
}

/// Starts the load, and waits until the checker has begun to judge.
pub async fn start(spec: Spec, traffic: &Arc<Traffic>) -> Trial {
    let mut trial = Trial::start(spec, Arc::clone(traffic), Format::Ndjson).await.unwrap();
    trial.run_until(trial.time_of(traffic.fill_ticks())).await.unwrap();
    trial
}

/// When [`RULE`] will cross for the `nth` time, from 0. That crossing must last long enough to be owed an alert.
pub fn crossing_ms(trial: &Trial, traffic: &Arc<Traffic>, nth: usize) -> u64 {
    let of_rule = bench::crossings(traffic).into_iter().filter(|crossing| crossing.rule == RULE);
    let mut ticks =
        of_rule.skip_while(|crossing| !crossing.across).skip(2 * nth).map(|crossing| crossing.tick);
    let (first, end) = (ticks.next().unwrap(), ticks.next().unwrap_or(traffic.ticks()));
    assert!((end - first) * TICK_MS > DEADLINE_MS, "crossing {nth} is too short to be owed an alert");
    trial.time_of(first + 1)
}

/// Waits until a client sees [`RULE`] with a status that is `wanted`.
pub async fn sight(trial: &Trial, what: &str, wanted: impl Fn(&RuleStatus) -> bool) -> Sighting {
    trial.sight(what, |status| status.rule == RULE && wanted(status)).await.unwrap()
}

/// Waits until a client sees [`RULE`] in this state.
pub async fn state(trial: &Trial, state: State) -> Sighting {
    sight(trial, &format!("{RULE} is {state}"), |status| status.status == state).await
}

/// Ends a trial, and fails if it broke a promise.
pub async fn judge(trial: Trial) -> (Report, Cluster) {
    let (evidence, cluster) = trial.finish().await.unwrap();
    let report = evidence.judge();
    assert!(report.ensure_kept().is_ok(), "{report}\n{:#?}", report.changes);
    (report, cluster)
}

/// Runs the command line to its end, and gives what it printed. It must succeed.
pub fn safezone(arguments: &[&str]) -> String {
    printed(Command::new(BINARY), arguments)
}

/// The same for `safezone-lab`.
pub fn lab(arguments: &[&str]) -> String {
    printed(lab_command(), arguments)
}

/// `safezone-lab`, which Cargo builds beside `safezone` when it tests the whole workspace.
pub fn lab_command() -> Command {
    let path = std::path::Path::new(BINARY).with_file_name("safezone-lab");
    assert!(path.is_file(), "build it first, with `cargo build --package safezone-lab`");
    Command::new(path)
}

fn printed(mut command: Command, arguments: &[&str]) -> String {
    let Output { status, stdout, stderr } = command.args(arguments).output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?} ended with {status}:\n{stdout}\n{stderr}");
    stdout.into_owned()
}

/// Three coordinators on etcd, with half of the sites 20 ms away and half 200 ms.
pub fn replicated(traffic: &Traffic) -> Spec {
    on_etcd(Spec { round_trips: [20, 200].map(Duration::from_millis).into(), ..lone(traffic) })
}

/// The `--url` that names every coordinator.
pub fn any_coordinator(cluster: &Cluster) -> String {
    cluster.urls(Role::Coordinator).join(",")
}

/// Works a change out again from the sites' logs. It must match.
pub fn audit(cluster: &Cluster, epoch: u64) {
    safezone(&["audit", &epoch.to_string(), "--url", &any_coordinator(cluster)]);
}

/// Waits for a change of [`RULE`] that was decided on a cut from now on, and gives that cut.
pub async fn next_cut(trial: &Trial, what: &str, wanted: impl Fn(&RuleStatus) -> bool) -> Cut {
    let now = Tick::at(clock::unix_ms());
    let epoch =
        sight(trial, what, |status| status.cut_tick > Some(now.0) && wanted(status)).await.status.epoch;
    let coordinators = client(&trial.cluster.urls(Role::Coordinator));
    coordinators.get(&format!("/v1/cuts/{epoch}")).await.unwrap()
}

/// Whether a status is SAFE or FIRING.
pub fn is_certain(status: &RuleStatus) -> bool {
    status.status != State::Uncertain
}

/// Starts etcd, and copies into it the store that lies in the first coordinator's directory. Gives that command.
pub async fn copy_store(cluster: &mut Cluster) -> Command {
    let members = cluster.nodes(Role::Etcd);
    members.iter().for_each(|&member| cluster.spawn(member).unwrap());
    cluster.answering(members[0]).await.unwrap();
    let mut copy = Command::new(BINARY);
    copy.args(["store", "copy", "--etcd", cluster.url(members[0]), "--data"])
        .arg(cluster.dir().join("coordinator-0"));
    assert!(copy.status().unwrap().success());
    copy
}
