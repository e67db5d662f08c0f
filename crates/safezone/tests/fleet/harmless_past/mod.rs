//! After any ordinary operations, a fleet answers as a fresh one does.
//!
//! Every value is first brought to exactly its limit, by records at all sites. So a record that the operations count twice
//! pages, and one that they lose keeps the single further record from paging. That one goes to the site that was last touched.
//!
//!     SEEDS=100..300 cargo test --test fleet harmless_past::many_seeds -- --ignored --nocapture

mod fleet;
mod operations;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use safezone_lab::cluster::wait_until;
use serde_json::{Value, json};

use self::fleet::{Fleet, PATIENCE, SITES};

/// Each site has ten records of acme, with these values and a client each.
const RECORDS: usize = 10;
const RULES: [(&str, &str); 8] = [
    ("total", "value = 'sum(x)'\nwhere = \"customer == 'acme'\"\nabove = 30"),
    ("mean", "value = 'mean(x)'\nwhere = \"customer == 'acme'\"\nabove = 1"),
    ("floor", "value = 'sum(y)'\nbelow = 30"),
    ("regional", "value = 'sum(x)'\nwhere = \"customer == 'acme'\"\nby = ['site.region']\nabove = 30"),
    ("keyed", "value = 'sum(x)'\nby = ['customer']\nabove = 30"),
    ("waits", "value = 'sum(x)'\nby = ['customer']\nabove = 30\nfor = '2s'\nkeep_firing_for = '2s'"),
    (
        "listed",
        "value = 'sum(x)'\nby = ['customer']\ntable = 't'\nabove = { column = 'most', default = 5000 }",
    ),
    ("clients", "value = 'distinct(client)'\nby = ['customer']\nabove = 30"),
];
const TABLE: &str = "customer,most\nacme,30\n";

/// The customer `old` fails throughout, under these rules.
const OLD_PAGES: [&str; 2] = ["keyed old", "waits old"];

fn config(rules: impl IntoIterator<Item = (&'static str, String)>, settings: &str) -> String {
    let rules = rules.into_iter().map(|(name, rule)| format!("[[rule]]\nname = '{name}'\n{rule}\n"));
    let fields =
        "[fields]\nx.type = 'number'\ny.type = 'number'\ncustomer.type = 'string'\nclient.type = 'string'";
    format!("{settings}\n{fields}\n{}", String::from_iter(rules))
}

fn first_config() -> String {
    config(RULES.map(|(name, rule)| (name, rule.to_owned())), "")
}

fn record(customer: &str, [x, y]: [i32; 2], client: &str) -> String {
    format!("{}\n", json!({"customer": customer, "x": x, "y": y, "client": client}))
}

/// By rule and customer, the incidents that have paged, and whether each is open.
fn pages(fleet: &Fleet) -> BTreeMap<String, BTreeMap<String, bool>> {
    let mut pages = BTreeMap::<_, BTreeMap<_, _>>::new();
    for page in fleet.received().iter().filter(|page| page["alert"]["kind"] == "crossing") {
        let label = |name: &str| page["alert"]["labels"][name].as_str().unwrap_or_default();
        let of_alert = pages.entry(format!("{} {}", label("rule"), label("customer")).trim().into());
        of_alert.or_default().insert(label("incident").into(), page["state"] == "firing");
    }
    pages
}

/// Waits until just these alerts have an open page, and one each.
async fn until_open(fleet: &Fleet, alerts: &BTreeSet<String>) -> Result<()> {
    let open = || {
        let of_alert = |(alert, pages): (String, BTreeMap<_, bool>)| {
            vec![alert; pages.values().filter(|it| **it).count()]
        };
        Vec::from_iter(pages(fleet).into_iter().flat_map(of_alert))
    };
    let are_open = async || open().iter().eq(alerts).then_some(());
    wait_until(&format!("{alerts:?} are open"), PATIENCE, are_open)
        .await
        .with_context(|| format!("{:?} are", open()))
}

async fn until_certain(fleet: &Fleet) -> Result<()> {
    for (rule, _) in RULES {
        let status = if OLD_PAGES.iter().any(|it| it.starts_with(rule)) { "FIRING" } else { "SAFE" };
        fleet.until(&format!("/v1/rules/{rule}"), |it| it["status"] == status).await?;
    }
    Ok(())
}

async fn check(seed: u64) -> Result<String> {
    let mut fleet = Fleet::start(&first_config()).await?;
    fleet.apply_table(TABLE).await?;
    for site in 0..SITES {
        fleet.command(&["sites", "label", &fleet.name(site), "region=eu"]).await?;
        let records = (0..RECORDS).map(|nth| record("acme", [1, 1], &format!("{site}-{nth}")));
        fleet.send(site, "first", &(String::from_iter(records) + &record("old", [1000, 0], "old"))).await?;
    }
    // A total that is too low pages while the first records are on their way.
    let old = BTreeSet::from(OLD_PAGES.map(String::from));
    until_certain(&fleet).await?;
    until_open(&fleet, &old).await?;
    let mut expected =
        BTreeMap::from_iter(pages(&fleet).into_iter().map(|(alert, pages)| (alert, pages.len())));

    let (mut dice, mut story, mut site) = (StdRng::seed_from_u64(seed), Vec::new(), 0);
    let outcome =
        async {
            for _ in 0..4 {
                site = dice.random_range(0..SITES);
                let operation = operations::ALL[dice.random_range(0..operations::ALL.len())];
                story.push(format!("{operation:?} at site {site}"));
                operations::carry_out(&mut fleet, operation, site, &mut dice).await?;
                fleet.until_whole().await?;
            }
            until_certain(&fleet).await?;
            until_open(&fleet, &old).await?;
            let question = ["query", "count()", "--where", "customer == 'acme'", "--json"];
            let answer: Value = serde_json::from_str(&fleet.command(&question).await?)?;
            ensure!(answer["rows"][0]["value"] == (SITES * RECORDS) as f64, "a query gives {answer}");

            let crossed = RULES.map(|(name, rule)| {
                if rule.contains("by = ['customer']") { format!("{name} acme") } else { name.into() }
            });
            fleet.send(site, "crosses", &record("acme", [2, -1], "new")).await?;
            until_open(&fleet, &(&old | &BTreeSet::from(crossed.clone()))).await?;
            fleet.send(site, "recovers", &record("acme", [-2, 1], "new")).await?;
            until_open(&fleet, &(&old | &BTreeSet::from(["clients acme".into()]))).await?;

            crossed.into_iter().for_each(|alert| *expected.entry(alert).or_default() += 1);
            for (alert, pages) in pages(&fleet) {
                // Whatever fires pages once more after a restore.
                let again = if old.contains(&alert) { fleet.restores } else { 0 };
                ensure!(
                    pages.len() <= expected.get(&alert).unwrap_or(&0) + again,
                    "{alert} has had the pages {pages:?}"
                );
            }
            Ok(())
        };
    let outcome = outcome.await;
    let story = format!("seed {seed}: {}", story.join(", "));
    outcome.map(|()| story.clone()).with_context(|| format!("{story}\n{}", fleet.last_words()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_fleet_answers_after_ordinary_operations_as_a_fresh_one_does() -> Result<()> {
    futures::future::try_join_all((0..3).map(check)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a seed takes about a minute"]
async fn many_seeds() -> Result<()> {
    let seeds = std::env::var("SEEDS")?;
    let (first, end) = seeds.split_once("..").context("SEEDS is a range, such as 100..300")?;
    let at_once = 2 * std::thread::available_parallelism()?.get();
    let outcomes =
        futures::stream::iter(first.parse()?..end.parse::<u64>()?).map(check).buffer_unordered(at_once);
    let outcomes = outcomes.inspect(|outcome| match outcome {
        Ok(story) => println!("passed {story}"),
        Err(error) => println!("FAILED {error:#}"),
    });
    let failures = outcomes.filter(|outcome| std::future::ready(outcome.is_err())).count().await;
    ensure!(failures == 0, "{failures} seeds failed");
    Ok(())
}
