//! One customer among 10,000, looked at through a standby, and held against the oracle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use safezone_coordinator::json::{Coverage, GroupValue, Groups, Point, Traffic as Spent};
use safezone_lab::clock::unix_ms;
use safezone_lab::cluster::{Cluster, Node, Role, wait_until};
use safezone_lab::oracle::{Oracle, Table, agree};
use safezone_lab::scenario::{Options, Scenario, Traffic};
use safezone_protocol::Tick;

use super::browser::{Browser, LEFT};
use crate::harness::{client, lone, on_etcd, start};

const PATIENCE: Duration = Duration::from_secs(90);
const RULE: &str = "/v1/rules/errors";

/// One customer in a hundred fails, 20 s in.
const SCENARIO: &str = r#"
about = "10,000 customers."
rules = "customers"
[customers]
near = 0
incidents = 0
storm_share = 0.01
storm = [[0.1, 0], [0.1, 0.3]]
"#;

/// Sites send a heartbeat every 3 s, and have new sums for the customers as often.
const CONFIG: &str = r#"
window = "10s"
lease = "4s"
fields = { customer.type = "string", status.type = "number" }
[[rule]]
name = "errors"
value = "mean(status >= 500)"
by = ["customer"]
above = 0.05
for = "6s"
min_records = 200
"#;

/// What was said of one customer at one tick, and to how many digits.
struct Claim {
    customer: String,
    tick: Tick,
    value: f64,
    is_rounded: bool,
}

fn traffic() -> Arc<Traffic> {
    let options = Options {
        sites: Some(4),
        rate: Some(30_000.0),
        busiest: Some(2.0),
        fill: Some(Duration::from_secs(10)),
        duration: Some(Duration::from_secs(100)),
        ..Options::default()
    };
    Scenario::from_text(SCENARIO, CONFIG).unwrap().plan(&options).unwrap()
}

#[tokio::test]
async fn any_of_10000_customers_has_a_true_chart_and_value_and_sites_are_asked_only_while_someone_looks() {
    let traffic = traffic();
    let mut trial = start(on_etcd(lone(&traffic)), &traffic).await;
    let browser = Browser::start(&mut trial.cluster).await;
    let cluster = &trial.cluster;
    let standby = cluster.url(Node::Coordinator((cluster.leader().await.unwrap() + 1) % 3)).to_owned();
    let api = client(std::slice::from_ref(&standby));

    // The worst is listed first. The last has barely `min_records`, and may stop firing by chance.
    let some_fire =
        async || api.get::<Groups>(&format!("{RULE}/groups")).await.unwrap().groups.into_iter().next();
    let failing =
        wait_until("a customer fires", PATIENCE, some_fire).await.unwrap().group["customer"].clone();
    let series = format!("safezone_group_value{{rule=\"errors\",customer=\"{failing}\"}}");
    let is_scraped = async || Some(scraped(cluster, &series).await).filter(|value| *value > 0.05);
    wait_until("Prometheus gets its value", PATIENCE, is_scraped).await.unwrap();
    let spent: Spent = api.get("/v1/traffic").await.unwrap();
    assert!(spent.messages_per_site_s >= 1.0 / 3.0, "fewer messages than the heartbeats: {spent:?}");
    assert_eq!(scraped(cluster, "safezone_lookups_total").await, 0.0, "nobody has looked yet");

    // The customer's name is typed into the rule's page, as on-call would.
    let active: Groups = api.get(&format!("{RULE}/groups?show=active")).await.unwrap();
    let mut names = traffic.keys()[20..].iter().flat_map(|key| key.values());
    let calm = names.find(|name| active.groups.iter().all(|it| it.group["customer"] != *name)).unwrap();
    browser.open(&format!("{standby}/#/rules/errors")).await;
    browser.sees(".watches", " groups at 4 sites").await;
    let keys = api.get::<Coverage>("/v1/coverage").await.unwrap().rules[0].keys.unwrap().count;
    let counted_at = Tick::at(unix_ms());
    browser.sees(".groups", "FIRING").await;
    browser.type_in("input", calm).await;
    browser.click(".looked-up a").await;
    browser.sees("h1", &format!("SAFE\n{calm}")).await;
    let mut claims = read_page(&browser, calm).await;

    browser.open(&format!("{standby}/#/rules/errors?customer={failing}")).await;
    browser.sees("h1", &format!("FIRING\n{failing}")).await;
    claims.extend(read_page(&browser, &failing).await);
    browser.open(&format!("{standby}/#/rules/errors?customer=mistyped")).await;
    browser.sees("h1", "NOT SEEN").await;
    browser.sees(".notice", "No site has seen this customer in the last 10 s").await;
    assert_eq!(browser.errors().await, Vec::<String>::new());

    // Longer than any page goes between two lookups.
    browser.open("about:blank").await;
    let left_at = Tick::at(unix_ms());
    let lookups = scraped(cluster, "safezone_lookups_total").await;
    trial.run_until(unix_ms() + 15_000).await.unwrap();
    assert!(lookups >= 3.0 && scraped(&trial.cluster, "safezone_lookups_total").await == lookups);

    let chart = async |customer: &str| {
        let found: GroupValue = api.ask(&format!("{RULE}/group/value?customer={customer}")).await.unwrap();
        let claim = |point: &Point| Claim {
            customer: customer.into(),
            tick: Tick(point.tick),
            value: point.value,
            is_rounded: false,
        };
        found.series.exact.iter().map(claim).collect::<Vec<_>>()
    };
    let in_prometheus = scraped(&trial.cluster, &series).await;
    let unwatched: Vec<_> = chart(&failing).await.into_iter().filter(|claim| claim.tick > left_at).collect();
    assert_eq!(scraped(&trial.cluster, "safezone_lookups_total").await, lookups, "a firing key is pushed");
    let points: Vec<_> = unwatched.iter().map(|claim| (claim.tick.since(left_at), claim.value)).collect();
    let is_charted = points.iter().any(|(_, value)| *value == in_prometheus);
    assert!(points.len() >= 3 && is_charted, "the chart has {points:?}, and Prometheus {in_prometheus}");
    // A page gives its times in seconds, and the API says which tick of that second was shown.
    for claim in &mut claims {
        let same_second =
            chart(&claim.customer).await.into_iter().filter(|it| it.tick.0 / 10 == claim.tick.0 / 10);
        let nearest = same_second
            .min_by(|a, b| (a.value - claim.value).abs().total_cmp(&(b.value - claim.value).abs()));
        claim.tick = nearest.map_or(claim.tick, |it| it.tick);
    }
    claims.extend(unwatched.into_iter().chain(chart(calm).await));

    let (evidence, _cluster) = trial.finish().await.unwrap();
    let oracle = Oracle::of_config(&evidence.record.ledger, 0).next().unwrap();
    claims.iter().for_each(|claim| check(&oracle, claim));
    let mut true_keys = 0;
    let count = |_, table: &Table| {
        true_keys =
            (0..oracle.keys().len()).filter(|&key| table.sums(key).iter().any(|sum| *sum != 0)).count();
    };
    oracle.sweep(counted_at..=counted_at, &[], count).unwrap();
    println!("{} values were right; {keys} keys were counted, of {true_keys}", claims.len());
    assert!(
        (0.8..1.2).contains(&(keys as f64 / true_keys as f64)),
        "{keys} keys were counted, of {true_keys}"
    );
    let report = evidence.judge();
    assert!(report.ensure_kept().is_ok(), "{report}");
}

/// A series' value, added up over the coordinators.
async fn scraped(cluster: &Cluster, series: &str) -> f64 {
    let mut total = 0.0;
    for url in cluster.urls(Role::Coordinator) {
        let text = cluster.http().get(format!("{url}/metrics")).send().await.unwrap().text().await.unwrap();
        total += text
            .lines()
            .filter_map(|line| line.strip_prefix(series)?.trim().parse::<f64>().ok())
            .sum::<f64>();
    }
    total
}

/// The value that a customer's page shows, and each point of its chart as the arrow keys read it.
async fn read_page(browser: &Browser, customer: &str) -> Vec<Claim> {
    let facts = async || Some(browser.text(".facts").await).filter(|it| it.contains(" records at "));
    let fact = async || facts().await.and(Some(browser.text(".facts div").await)).filter(|it| !it.is_empty());
    let fact = wait_until("the page shows a value", PATIENCE, fact).await.unwrap();
    let [_, value, note] = fact.lines().collect::<Vec<_>>()[..] else { panic!("{fact}") };
    let now = (tick_at(note), value.to_owned());

    browser.evaluate("document.querySelector('.chart').focus()").await;
    let dots = "document.querySelector('.chart .exact').getAttribute('d').split('M').length - 1";
    let mut shown = BTreeMap::new();
    let has_two = async || browser.evaluate(dots).await.as_u64().filter(|dots| *dots >= 2);
    for _ in 0..wait_until("the chart has a second point", PATIENCE, has_two).await.unwrap() {
        let before = browser.text(".legend output").await;
        browser.press(LEFT).await;
        let moves = async || Some(browser.text(".legend output").await).filter(|point| *point != before);
        let point = wait_until("the cursor moves", PATIENCE, moves).await.unwrap();
        let [time, value, "exact"] = point.split(" · ").collect::<Vec<_>>()[..] else { panic!("{point}") };
        shown.insert(tick_at(time), value.to_owned());
    }
    assert!(shown.len() >= 2, "the chart of {customer} has only {shown:?}");
    let claim = |(tick, value): (Tick, String)| Claim {
        customer: customer.into(),
        tick,
        value: value.parse().unwrap(),
        is_rounded: true,
    };
    [now].into_iter().chain(shown).map(claim).collect()
}

/// The recent tick that a text's last time of day stands for. Time zones differ by whole quarters of an hour.
fn tick_at(text: &str) -> Tick {
    let mut parts = text.rsplit(':').map(|part| part[..2].parse::<u64>().unwrap());
    let (second, minute, now_s) = (parts.next().unwrap(), parts.next().unwrap(), unix_ms() / 1000);
    Tick::at(1000 * (now_s - (now_s - 60 * minute - second) % 900))
}

fn check(oracle: &Oracle, Claim { customer, tick, value, is_rounded }: &Claim) {
    let key = oracle.keys().iter().position(|key| key[0] == *customer).unwrap();
    let truth = oracle.truths(key, *tick..=*tick, &[]).unwrap()[0].value.unwrap();
    let is_right = if *is_rounded { (truth - value).abs() <= 5.1e-4 * truth } else { agree(truth, *value) };
    assert!(is_right, "{customer} was {truth} at {tick:?}, and was shown as {value}");
}
