//! Two minutes in the life of a small fleet, on real processes: one customer among many fails, a site is lost
//! meanwhile, and both come back.

mod comparison;
mod narrator;
mod numbers;
mod requests;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use console::style;
use safezone_coordinator::client::Client;
use safezone_coordinator::json::{Cut, FleetChange, State};
use safezone_net::ClientArgs;

use self::comparison::{Reading, Stretch};
use self::narrator::Narrator;
use self::numbers::thousands;
use self::requests::{CUSTOMERS, FAILING_CUSTOMER, FAILING_REGION, REQUESTS_PER_S, Requests};
use crate::cluster::{Cluster, Node, Role, Spec, launch};

const CONFIG: &str = include_str!("rules.toml");
/// The rule that fires.
const RULE: &str = "customer-errors";
const SITES: usize = 16;
const REGIONS: [&str; 4] = ["america", "europe", "asia", "africa"];
/// It is outside the failing region.
const LOST_SITE: usize = 6;

/// Two whole periods of the heartbeat, so that it makes no difference when they fall.
const CALM: Duration = Duration::from_secs(18);
/// Long enough to find the scene on the dashboard.
const A_LOOK: Duration = Duration::from_secs(15);
/// Long enough to read a few lines.
const A_PAUSE: Duration = Duration::from_secs(5);

/// Plays the demo, and tells its story on standard output. With `keep`, it then plays on until it is dropped.
pub async fn run(binary: &Path, keep: bool) -> anyhow::Result<()> {
    println!("Starting {SITES} sites and a coordinator, each a process of its own.");
    let mut cluster = Cluster::start(Spec::new(binary, CONFIG, SITES)).await?;
    let url = cluster.url(Node::Coordinator(0)).to_owned();
    let dashboard = style(format!("{url}/")).bold();
    println!("The dashboard is at {dashboard}\n");
    let client = Client::new(&ClientArgs::plain(url))?;
    client.change_fleet(&region_labels()).await?;

    let start = Reading::take(&cluster).await?;
    let requests = Requests::send(cluster.http(), &cluster.urls(Role::Site))?;
    let mut narrator = Narrator::new(&client, &requests, start);
    introduce(&cluster, &mut narrator).await?;
    incident(&mut cluster, &mut narrator, &requests, &client).await?;
    let calm = calm(&cluster, &mut narrator).await?;
    let whole = Stretch { name: "The whole story, from a cold start", from: start, to: calm.to };

    println!(
        "\nThe alternative is push: each site sends the sums that changed, as seldom as these rules allow."
    );
    println!(
        "Its cost comes from replaying the same requests, and safezone's was counted on the real links."
    );
    let recording = requests.stop_recording();
    tokio::task::spawn_blocking(move || comparison::print(&recording, &[calm, whole])).await??;
    if !keep {
        println!("\nAdd --keep to leave the fleet and its dashboard running afterwards.");
        return Ok(());
    }
    println!("\nThe story repeats until you press Ctrl-C. The dashboard is at {dashboard}\n");
    loop {
        incident(&mut cluster, &mut narrator, &requests, &client).await?;
        narrator.wait(&cluster, 3 * CALM).await?;
    }
}

fn region_of(site: usize) -> &'static str {
    REGIONS[site % REGIONS.len()]
}

fn region_labels() -> FleetChange {
    let labels = |site| BTreeMap::from([("region".into(), Some(region_of(site).into()))]);
    let label = (0..SITES).map(|site| (launch::site_name(site), labels(site))).collect();
    FleetChange { label, ..FleetChange::default() }
}

async fn introduce(cluster: &Cluster, narrator: &mut Narrator<'_>) -> anyhow::Result<()> {
    narrator.say(&format!(
        "{} requests a second flow in, for {} customers. Each has an alert of its own, at 5% errors.",
        thousands(REQUESTS_PER_S as u64),
        thousands(CUSTOMERS as u64),
    ));
    narrator.until(cluster, None, State::Safe).await?;
    narrator.wait(cluster, A_PAUSE).await
}

async fn calm(cluster: &Cluster, narrator: &mut Narrator<'_>) -> anyhow::Result<Stretch> {
    narrator.say("All is calm. Each site checks its own safe zones, so its silence is the proof.");
    let from = Reading::take(cluster).await?;
    narrator.wait(cluster, CALM).await?;
    Ok(Stretch { name: "The calm at the end", from, to: Reading::take(cluster).await? })
}

async fn incident(
    cluster: &mut Cluster,
    narrator: &mut Narrator<'_>,
    requests: &Requests,
    client: &Client,
) -> anyhow::Result<()> {
    narrator.say(&format!("{FAILING_CUSTOMER} begins to fail in {FAILING_REGION}. It is 1% of the traffic."));
    requests.set_failing(true);
    narrator.until_pending(cluster).await?;
    let fired = narrator.until(cluster, Some(FAILING_CUSTOMER), State::Firing).await?;
    narrator.blame(&client.get::<Cut>(&format!("/v1/cuts/{}", fired.epoch)).await?);
    narrator.wait(cluster, A_PAUSE).await?;

    let lost = launch::site_name(LOST_SITE);
    narrator.say(&format!("{lost} is killed. It will be missed within 10 s."));
    requests.set_lost(Some(LOST_SITE));
    cluster[Node::Site(LOST_SITE)].kill();
    narrator.until(cluster, Some(FAILING_CUSTOMER), State::Uncertain).await?;
    narrator.wait(cluster, A_PAUSE / 5).await?;
    narrator.say(&format!("No rule claims to be SAFE, and {FAILING_CUSTOMER} would still page on-call."));
    narrator.wait(cluster, A_LOOK).await?;

    narrator.say(&format!("{lost} is started again, and recovers its window from its disk."));
    cluster.restart(Node::Site(LOST_SITE)).await?;
    requests.set_lost(None);
    narrator.until(cluster, Some(FAILING_CUSTOMER), State::Firing).await?;

    narrator.say(&format!("{FAILING_CUSTOMER} is mended. Its errors take up to 30 s to leave the window."));
    requests.set_failing(false);
    narrator.until(cluster, Some(FAILING_CUSTOMER), State::Safe).await?;
    narrator.until(cluster, None, State::Safe).await.map(drop)
}
