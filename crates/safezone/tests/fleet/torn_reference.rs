//! A leader that dies in the middle of an order, just as a flood takes the value across.
//!
//! What it orders depends on where its beats fall. A beat that sees the flood begin can draw a plain cut, and then
//! pacing, so only a test that places the flood can count on a new reference.

use std::time::Duration;

use safezone_coordinator::json::State;
use safezone_lab::bench::Trial;
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Party, wait_until};
use safezone_lab::load::Format;
use safezone_lab::promises::{DEADLINE_MS, FaultKind};
use safezone_protocol::Tick;
use safezone_protocol::timing::BEAT_TICKS;

use crate::harness::{RULE, audit, crossing_ms, judge, replicated, state, traffic};

/// No other order to a site is this long: a reference holds 31 sums.
const REFERENCE_BYTES: u64 = 62;

/// Longer than the way to the second region, and shorter than a takeover.
const WIRE_IS_EMPTY: Duration = Duration::from_millis(150);

/// The phase of the scenario `step` at which its flood begins.
const FLOOD: f64 = 0.25;

#[tokio::test]
async fn a_reference_that_reaches_only_half_of_the_sites_hides_no_crossing() {
    // The flood begins just after a beat, so the leader learns of it as late as can be, from broken floors.
    let Torn { bytes: [first, second], .. } = tear(1, Some(1)).await;
    assert!(first >= REFERENCE_BYTES, "the order had no reference");
    assert!(second < REFERENCE_BYTES, "the second region got the reference too");
}

#[tokio::test]
async fn nor_does_the_first_order_wherever_the_beats_fall() {
    tear(1, None).await;
}

#[tokio::test]
async fn a_leader_that_alerts_through_standbys_and_then_tears_a_reference_leaves_the_alert_standing() {
    // A beat sees the flood's first ticks, and the first order is a cut at the crossing that they foretell.
    let Torn { bytes: [first, _], had_alerted } = tear(2, Some(12)).await;
    assert!(had_alerted, "the alert was the next leader's");
    assert!(first >= REFERENCE_BYTES, "the order had no reference");
}

/// How far the leader got.
struct Torn {
    /// What a site of each region received, from a second before the crossing on.
    bytes: [u64; 2],
    had_alerted: bool,
}

/// Kills the leader once one region has its `nth` order and the other has not, and holds the fleet to its promises.
///
/// The flood begins `after_beat` ticks after a beat, or else as the clock has it.
async fn tear(nth: u64, after_beat: Option<u64>) -> Torn {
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

    // Only the first region can hear what the leader makes of the flood.
    trial.run_until(crossing_ms - 1000).await.unwrap();
    let (cluster, torn_ms) = (&trial.cluster, clock::unix_ms());
    cluster.network().partition(|from, to| (from, to) == (Party::Coordinator(leader), Party::Region(1)));
    clock::sleep_until(torn_ms + 20).await;
    let before = [Heard::by(cluster, 0).await, Heard::by(cluster, 1).await];
    let ordered = async || {
        let has_it = Heard::by(cluster, 0).await.plan >= before[0].plan + nth;
        // One scrape may read the bytes before the order comes, and the plan after.
        if has_it { Some(Heard::by(cluster, 0).await) } else { None }
    };
    let first = wait_until("the first region has the order", Duration::from_secs(3), ordered).await.unwrap();
    let killed_ms = clock::unix_ms();
    trial.cluster[Node::Coordinator(leader)].kill();
    trial.note_fault(FaultKind::CoordinatorLost(leader), torn_ms..u64::MAX);
    tokio::time::sleep(WIRE_IS_EMPTY).await;
    let second = Heard::by(&trial.cluster, 1).await;
    assert!(second.plan < first.plan, "the second region got the order too");

    let alert = state(&trial, State::Firing).await;
    trial.run_until(crossing_ms + DEADLINE_MS + 500).await.unwrap();
    let had_alerted = trial.sightings(&mut 0).into_iter().map(|sighting| sighting.status).any(|status| {
        status.rule == RULE && status.status == State::Firing && status.changed_at_unix_ms <= killed_ms
    });
    let (report, cluster) = judge(trial).await;
    assert_eq!(report.verdict.alert_delays_ms.len(), 1, "{report}");
    audit(&cluster, alert.status.epoch);
    Torn { bytes: [first.bytes - before[0].bytes, second.bytes - before[1].bytes], had_alerted }
}

/// What a site has had from the coordinators.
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
