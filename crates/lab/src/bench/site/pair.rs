//! How long a pair takes to fail over, to catch up and to hand over.

use std::fmt;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::load::{self, Pool, Sent};
use super::{SITE, SitePlan, spread};
use crate::cluster::{Cluster, Node};

const PARTNER: Node = Node::Partner(0);

/// How long the load runs at each step, and how long before a member is stopped.
const STEP: Duration = Duration::from_secs(10);
const LEAD_IN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize)]
pub struct PairReport {
    catch_up_ms: u64,
    catching_up_ack_p99_ms: f64,
    /// The slowest acknowledgement while the standby, and then the active member, is stopped cleanly.
    standby_stop_ms: f64,
    handover_ms: f64,
}

/// Kills `a` and has it catch up from nothing, and then stops each cleanly, all under load. It leaves `a` active, and adds the batches
/// to `sent`. It also gives the slowest acknowledgement of the takeover.
pub async fn fail_over(
    cluster: &mut Cluster,
    pool: &Pool,
    plan: &SitePlan,
    sent: &mut Vec<Sent>,
) -> anyhow::Result<(u64, PairReport)> {
    let plan = SitePlan { duration: STEP, ..plan.clone() };
    let mut play = async |cluster: &Cluster, to: Node, event: &dyn Fn()| {
        let later = async {
            tokio::time::sleep(LEAD_IN).await;
            event();
        };
        let (more, _) = tokio::join!(load::run(cluster, to, pool, &plan), later).0?;
        let latencies = Vec::from_iter(more.iter().map(|sent| sent.latency_ms));
        sent.extend(more);
        anyhow::Ok(latencies)
    };
    let slowest = |latencies: Vec<f64>| latencies.into_iter().fold(0.0, f64::max);

    let takeover_ms = slowest(play(cluster, PARTNER, &|| cluster[SITE].crash()).await?);
    cluster.wipe(SITE)?;
    let emptied = Instant::now();
    cluster.spawn(SITE)?;
    let joined = async { cluster.in_sync(0).await.map(|_| emptied.elapsed()) };
    let (latencies, catch_up) = tokio::try_join!(play(cluster, PARTNER, &|| ()), joined)?;

    let standby_stop_ms = slowest(play(cluster, PARTNER, &|| cluster[SITE].terminate()).await?);
    cluster.restart(SITE).await?;
    cluster.in_sync(0).await?;
    // It reads its copy meanwhile.
    play(cluster, SITE, &|| ()).await?;
    let handover_ms = slowest(play(cluster, SITE, &|| cluster[PARTNER].terminate()).await?);
    let (catch_up_ms, catching_up_ack_p99_ms) = (catch_up.as_millis() as u64, spread(latencies)[1]);
    Ok((takeover_ms as u64, PairReport { catch_up_ms, catching_up_ack_p99_ms, standby_stop_ms, handover_ms }))
}

impl fmt::Display for PairReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { catch_up_ms, catching_up_ack_p99_ms, standby_stop_ms, handover_ms } = self;
        writeln!(
            f,
            "catching up   {catch_up_ms} ms from an empty disk, with a p99 of {catching_up_ack_p99_ms:.2} ms meanwhile"
        )?;
        write!(
            f,
            "clean stops   hold up input {standby_stop_ms:.0} ms for the standby, and {handover_ms:.0} ms for the active member"
        )
    }
}
