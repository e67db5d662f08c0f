//! Runs on real processes, under load and under faults, judged by the promise checker.
//!
//! A [`Trial`] is a run in progress, which tests steer by hand and [`run`] by a schedule. It ends with
//! [`Evidence`], which is judged into a [`Report`].

pub(crate) mod clients;
mod cost;
mod fault;
mod forecast;
pub mod leader;
mod member_loss;
pub(crate) mod meter;
mod pages;
mod prometheus;
mod report;
mod schedule;
mod silences;
mod site;
mod sockets;
mod table;
mod timeline;
mod trial;
mod upheavals;

use std::sync::Arc;

pub use self::cost::Cost;
pub use self::fault::{ActiveFault, Fault, Signal};
pub use self::forecast::{Crossing, crossings};
pub use self::member_loss::MemberLoss;
pub use self::meter::{cpu_ms, peak_rss_kib};
pub use self::pages::{PagesPlan, PagesReport, run_pages};
use self::prometheus::Prometheus;
pub use self::prometheus::{Comparison, Observed, Side};
pub use self::report::{Evidence, Intake, Report, Stretch};
pub use self::schedule::Faults;
pub use self::silences::Silences;
pub use self::site::{SitePlan, SiteReport, run_site};
pub use self::timeline::{Change, Spell};
pub use self::trial::Trial;
use crate::clock;
use crate::cluster::{Cluster, Spec};
use crate::load::Format;
use crate::scenario::Traffic;

/// What to run.
pub struct Plan {
    /// The cluster.
    pub spec: Spec,
    /// Its load.
    pub traffic: Arc<Traffic>,
    /// How that is sent.
    pub format: Format,
    /// The kinds of fault, which take turns.
    pub faults: Vec<Faults>,
    /// Decides when they come and which sites they hit.
    pub seed: u64,
    /// Whether Prometheus watches the same sites, for comparison.
    pub prometheus: bool,
}

/// Whether a scenario has faults of its own that need three coordinators.
pub fn has_upheavals(traffic: &Traffic) -> bool {
    !upheavals::schedule(traffic).is_empty()
}

/// Plays a plan from its first tick to its last.
pub async fn run(mut plan: Plan) -> anyhow::Result<Evidence> {
    anyhow::ensure!(
        !plan.traffic.has_bystanders(),
        "only the test bed can judge a part of the customers; remove `judge_one_in`"
    );
    let steps = [schedule::outages(&mut plan)?, schedule::schedule(&plan)].concat();
    let upheavals = upheavals::schedule(&plan.traffic);
    anyhow::ensure!(
        steps.is_empty() || upheavals.is_empty(),
        "this scenario's stretches name faults of their own; leave out --faults and outages"
    );
    if plan.prometheus {
        prometheus::ensure_comparable(&plan.spec, plan.traffic.rules())?;
    }
    let bar = clock::progress("starting", plan.traffic.ticks());
    let mut cluster = Cluster::start(plan.spec).await?;
    let rival = if plan.prometheus {
        Some(Prometheus::start(&mut cluster, plan.traffic.rules()).await?)
    } else {
        None
    };
    let mut trial = Trial::over(cluster, Arc::clone(&plan.traffic), plan.format, &[])?;
    if !upheavals.is_empty() {
        trial.time_silences();
    }
    let (start_ms, end_ms) = (trial.time_of(0), trial.time_of(plan.traffic.ticks()));
    let play = async {
        for step in [steps, upheavals].concat() {
            trial.run_until(start_ms + step.from_ms).await?;
            let active = trial.inject(step.fault).await?;
            trial.run_until(start_ms + step.until_ms).await?;
            trial.heal(active).await?;
        }
        trial.run_until(end_ms).await
    };
    tokio::select! {
        played = play => played?,
        () = clock::show(&bar, start_ms, plan.traffic.fill_ticks()) => {}
    }
    let (mut evidence, _cluster) = trial.finish().await?;
    if let Some(rival) = rival {
        evidence.prometheus = Some(rival.finish(evidence.record.from_ms..evidence.record.until_ms).await?);
    }
    Ok(evidence)
}
