//! A leader that dies in the middle of an order, just as a flood takes the value across.
//!
//! What it orders depends on where its beats fall. A beat that sees the flood begin can draw a plain cut, and then
//! pacing, so only a test that places the flood is likely to get a new reference.

use std::time::Duration;

use safezone_coordinator::json::{RuleStatus, State};
use safezone_lab::bench::Trial;
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Party, wait_until};
use safezone_lab::load::Format;
use safezone_lab::promises::{DEADLINE_MS, FaultKind};
use safezone_protocol::timing::BEAT_TICKS;
use safezone_protocol::{Epoch, Tick};

use crate::harness::{audit, crossing_ms, judge, replicated, sight, state, traffic};

/// No other order to a site is this long: a reference holds 31 sums.
const REFERENCE_BYTES: u64 = 62;

/// A reference alone has more than a byte for each of those sums. Any other order is under 10 bytes.
const LEAST_REFERENCE_BYTES: u64 = 40;

/// The flood stays in the window for this long.
const WINDOW: Duration = Duration::from_secs(10);

/// Long enough for a link to be dialed again and used.
const ROUTES_ARE_DIRECT: Duration = Duration::from_secs(1);

/// Longer than the way to the second region, and shorter than a takeover.
const WIRE_IS_EMPTY: Duration = Duration::from_millis(150);

/// The phase of the scenario `step` at which its flood begins.
const FLOOD: f64 = 0.25;

/// How often a flood may be staged for its first order to be a reference.
const STAGINGS: usize = 3;

#[tokio::test]
async fn a_reference_that_reaches_only_half_of_the_sites_hides_no_crossing() {
    // The flood begins just after a beat, so the leader learns of it as late as can be, from broken floors.
    // The first order is then nearly always a reference, and otherwise the flood is staged again. Each staging is held
    // to every promise.
    let mut shorter = Vec::new();
    for _ in 0..STAGINGS {
        let [first, second] = tear(Some(1)).await;
        assert!(second < REFERENCE_BYTES, "the second region got the reference too");
        if first >= REFERENCE_BYTES {
            return;
        }
        println!("the first order had {first} bytes, and so no reference");
        shorter.push(first);
    }
    panic!("no order had a reference: they had {shorter:?} bytes");
}

#[tokio::test]
async fn nor_does_the_first_order_wherever_the_beats_fall() {
    tear(None).await;
}

#[tokio::test]
async fn a_leader_that_alerts_through_standbys_and_then_tears_a_reference_leaves_the_alert_standing() {
    // A beat sees the flood's first ticks, and the first order is a cut at the crossing that they foretell.
    let mut flood = Flood::start(Some(12)).await;
    flood.cut_second_region();
    let alert = state(&flood.trial, State::Firing).await;
    assert_eq!(flood.trial.cluster.leader().await.unwrap(), flood.leader, "the alert was the next leader's");

    // Standbys would relay the next reference. So the direct way is mended, and cut again while that is on the wire.
    flood.trial.cluster.network().heal();
    tokio::time::sleep(ROUTES_ARE_DIRECT).await;
    let cluster = &flood.trial.cluster;
    let mut last = Heard::by(cluster, 0).await;
    let mut before_last = last;
    let has_reference = async || {
        let now = Heard::by(cluster, 0).await;
        let has_order = now.plan > last.plan;
        // One scrape may read the bytes before the order comes, and the plan after.
        let now = if has_order { Heard::by(cluster, 0).await } else { now };
        // Another may read the bytes after it has come, and the plan before the site has taken it in.
        let before = std::mem::replace(&mut before_last, std::mem::replace(&mut last, now));
        (has_order && now.bytes >= before.bytes + LEAST_REFERENCE_BYTES).then_some(now)
    };
    let first = wait_until("the first region has a reference", WINDOW, has_reference).await.unwrap();
    flood.cut_second_region();
    flood.kill_leader(first).await;

    // The next leader restates the alert.
    let term = |epoch| Epoch(epoch).term();
    let is_restated = |status: &RuleStatus| term(status.epoch) > term(alert.status.epoch);
    let restated = sight(&flood.trial, "the next leader's status", is_restated).await;
    assert_eq!(restated.status.status, State::Firing);
    flood.judge().await;
}

/// Kills the leader once one region has its first order and the other has not, and holds the fleet to its promises.
///
/// Gives what a site of each region received, from a second before the crossing on.
async fn tear(after_beat: Option<u64>) -> [u64; 2] {
    let mut flood = Flood::start(after_beat).await;
    flood.cut_second_region();
    clock::sleep_until(flood.torn_ms + 20).await;
    let cluster = &flood.trial.cluster;
    let before = [Heard::by(cluster, 0).await, Heard::by(cluster, 1).await];
    let ordered = async || {
        let has_it = Heard::by(cluster, 0).await.plan > before[0].plan;
        // One scrape may read the bytes before the order comes, and the plan after.
        if has_it { Some(Heard::by(cluster, 0).await) } else { None }
    };
    let first = wait_until("the first region has the order", Duration::from_secs(3), ordered).await.unwrap();
    let second = flood.kill_leader(first).await;
    flood.judge().await;
    [first.bytes - before[0].bytes, second.bytes - before[1].bytes]
}

/// A fleet in two regions that a flood takes across.
struct Flood {
    trial: Trial,
    leader: usize,
    crossing_ms: u64,
    /// When the leader last lost its way to the second region.
    torn_ms: u64,
}

impl Flood {
    /// Runs until a second before the crossing. The flood begins `after_beat` ticks after a beat, or else as the
    /// clock has it.
    async fn start(after_beat: Option<u64>) -> Self {
        // After a calm spell the rule is watched by a zone, and the leader can afford a new reference.
        let traffic = traffic("step", 8);
        let cluster = Cluster::start(replicated(&traffic)).await.unwrap();
        let first_tick = |earliest: Tick| {
            let fits =
                |tick: &Tick| after_beat.is_none_or(|n| (tick.0 + traffic.tick_at(FLOOD)) % BEAT_TICKS == n);
            (earliest.0..).map(Tick).find(fits).unwrap()
        };
        let mut trial = Trial::timed(cluster, traffic.clone(), Format::Ndjson, &[], first_tick).unwrap();
        trial.run_until(trial.time_of(traffic.fill_ticks())).await.unwrap();
        let (leader, crossing_ms) = (trial.cluster.leader().await.unwrap(), crossing_ms(&trial, &traffic, 0));
        trial.run_until(crossing_ms - 1000).await.unwrap();
        Self { trial, leader, crossing_ms, torn_ms: 0 }
    }

    /// From now on only the first region hears the leader.
    fn cut_second_region(&mut self) {
        self.torn_ms = clock::unix_ms();
        let way = (Party::Coordinator(self.leader), Party::Region(1));
        self.trial.cluster.network().partition(|from, to| (from, to) == way);
    }

    /// Kills the leader, and checks that the second region lacks the order that the `first` has.
    async fn kill_leader(&mut self, first: Heard) -> Heard {
        self.trial.cluster[Node::Coordinator(self.leader)].kill();
        self.trial.note_fault(FaultKind::CoordinatorLost(self.leader), self.torn_ms..u64::MAX);
        tokio::time::sleep(WIRE_IS_EMPTY).await;
        let second = Heard::by(&self.trial.cluster, 1).await;
        assert!(second.plan < first.plan, "the second region got the order too");
        second
    }

    async fn judge(mut self) {
        let alert = state(&self.trial, State::Firing).await;
        self.trial.run_until(self.crossing_ms.max(self.torn_ms) + DEADLINE_MS + 500).await.unwrap();
        let (report, cluster) = judge(self.trial).await;
        assert_eq!(report.verdict.alert_delays_ms.len(), 1, "{report}");
        audit(&cluster, alert.status.epoch);
    }
}

/// What a site has had from the coordinators.
#[derive(Clone, Copy)]
struct Heard {
    plan: u64,
    bytes: u64,
}

impl Heard {
    async fn by(cluster: &Cluster, site: usize) -> Self {
        let answer = cluster.http().get(format!("{}/metrics", cluster.url(Node::Site(site)))).send().await;
        let metrics = answer.unwrap().text().await.unwrap();
        let series =
            |name| metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap();
        Self {
            plan: series("safezone_site_plan_version"),
            bytes: series("safezone_link_bytes_total{direction=\"received\"}"),
        }
    }
}
