//! What on-call receives when sites are away, input stops, or very many alerts fire together.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use safezone_coordinator::client::Event;
use safezone_coordinator::json::State;
use safezone_lab::clock;
use safezone_lab::cluster::{Node, Role, Spec, wait_until};
use safezone_protocol::Tick;
use serde_json::Value;

use super::PROMISE;
use super::chain::PATIENCE;
use crate::harness::{BINARY, client, on_etcd};
use crate::small_fleet::{SmallFleet, let_alertmanager_settle};

const FIELDS: &str = "lease = '2s'\n[fields]\nx = { type = 'number' }\ncustomer = { type = 'string' }\n";

/// Sites that a test leaves without records are not what it is about.
const NO_IDLE_TICKETS: (&str, &str) = ("--input-stopped-after", "1h");

fn rule(name: &str, limit: u32) -> String {
    format!("[[rule]]\nname = '{name}'\nvalue = 'mean(x)'\nabove = {limit}\nuncertain_for = '1m'\n")
}

/// Each swing takes the mean to the other side of 10, and the first takes it above.
async fn swing(fleet: &SmallFleet, nth: u32) -> Result<()> {
    fleet.send(0, format!("{{\"x\": {}}}\n", 100 * (-3i64).pow(nth))).await
}

async fn three_sites_and_many_rules() -> Result<SmallFleet> {
    let calm: String = (0..8).map(|nth| rule(&format!("calm-{nth}"), 1_000_000)).collect();
    // A sum has a value with no records, so these rules need no `uncertain_for` to keep quiet at the start.
    let config = format!("{FIELDS}{}{calm}", rule("high", 10)).replace("uncertain_for = '1m'", "");
    let fleet =
        SmallFleet::start(Spec::new(BINARY, config.replace("mean(x)", "sum(x)"), 3), &[NO_IDLE_TICKETS])
            .await?;
    fleet.until("/v1/rules/high", |status| status["status"] == "SAFE").await?;
    Ok(fleet)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_a_site_down_throughout_two_incidents_page_twice_and_the_site_opens_one_ticket() -> Result<()> {
    let mut fleet = three_sites_and_many_rules().await?;
    fleet.cluster[Node::Site(2)].kill();
    fleet.notifications("/tickets", 1).await?;
    for nth in 0..3 {
        swing(&fleet, nth).await?;
        fleet.notifications("/on-call", nth as usize + 1).await?;
    }
    let_alertmanager_settle().await;

    let incident = |status| format!("{status} high high");
    assert_eq!(fleet.notifications("/on-call", 3).await?, ["firing", "resolved", "firing"].map(incident));
    assert_eq!(fleet.notifications("/tickets", 1).await?, ["firing SafezoneSiteMissing site-2"]);
    fleet.cluster.restart(Node::Site(2)).await?;
    assert_eq!(fleet.notifications("/tickets", 2).await?[1], "resolved SafezoneSiteMissing site-2");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_alert_that_cannot_resolve_while_a_site_is_down_does_not_mute_the_next_incident() -> Result<()> {
    let mut fleet = three_sites_and_many_rules().await?;
    fleet.send(2, "{\"x\": 100}\n").await?;
    assert_eq!(fleet.notifications("/on-call", 1).await?, ["firing high high"]);
    fleet.cluster[Node::Site(2)].kill();
    let is_held = |alert: &Value| {
        let waiting = alert["annotations"]["waiting"].as_str().unwrap_or_default();
        waiting.contains("complete data from site-2") && waiting.contains("safezone sites maintenance site-2")
    };
    let held = async || fleet.alerts().await?.into_iter().find(is_held);
    let held = wait_until("the open page says what it waits for", PATIENCE, held).await?;
    swing(&fleet, 0).await?;
    fleet.notifications("/on-call", 2).await?;
    let_alertmanager_settle().await;
    // The new page is sent before the old one resolves, and Alertmanager may flush its group between the two.
    let told = fleet.notifications("/on-call", 2).await?;
    assert!(told.len() <= 3 && told.iter().all(|it| it == "firing high high"), "{told:?}");
    let last = fleet.received("/on-call").pop().unwrap();
    let resolved = last["alerts"].as_array().unwrap().iter().filter(|alert| alert["status"] == "resolved");
    assert_eq!(Vec::from_iter(resolved.map(|it| &it["labels"]["incident"])), [&held["labels"]["incident"]]);
    for incidents in paged(&fleet, "incident") {
        assert!(incidents.len() == 2 && incidents.contains(held["labels"]["incident"].as_str().unwrap()));
    }

    fleet.command(&["sites", "maintenance", "site-2", "--for", "2h"]);
    swing(&fleet, 1).await?;
    assert_eq!(fleet.notifications("/on-call", told.len() + 1).await?[told.len()..], ["resolved high high"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_incident_pages_although_a_second_site_went_missing_during_the_first() -> Result<()> {
    let mut fleet = three_sites_and_many_rules().await?;
    swing(&fleet, 0).await?;
    fleet.notifications("/on-call", 1).await?;
    for (site, tickets) in [(2, 1), (1, 2)] {
        fleet.cluster[Node::Site(site)].kill();
        fleet.notifications("/tickets", tickets).await?;
    }
    swing(&fleet, 1).await?;
    fleet.notifications("/on-call", 2).await?;
    swing(&fleet, 2).await?;
    assert_eq!(fleet.notifications("/on-call", 3).await?[1..], ["resolved high high", "firing high high"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_incident_that_paged_while_a_site_was_down_does_not_page_again_when_it_returns() -> Result<()> {
    let mut fleet = three_sites_and_many_rules().await?;
    fleet.cluster[Node::Site(2)].kill();
    swing(&fleet, 0).await?;
    fleet.notifications("/on-call", 1).await?;
    fleet.cluster.restart(Node::Site(2)).await?;
    let own =
        async || fleet.alerts().await?.into_iter().find(|alert| alert["annotations"]["status"] == "FIRING");
    wait_until("the page has the whole finding", PATIENCE, own).await?;
    let_alertmanager_settle().await;
    swing(&fleet, 1).await?;
    fleet.notifications("/on-call", 2).await?;
    let_alertmanager_settle().await;
    let incident = |status| format!("{status} high high");
    assert_eq!(fleet.notifications("/on-call", 2).await?, ["firing", "resolved"].map(incident));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_that_rejects_its_records_and_one_whose_shipper_died_each_open_a_ticket() -> Result<()> {
    let config = format!("{FIELDS}{}", rule("high", 10));
    // No site has input while the fleet starts, which takes a busy machine some seconds.
    let fleet = SmallFleet::start(Spec::new(BINARY, config, 3), &[("--input-stopped-after", "12s")]).await?;
    let ship = async {
        loop {
            let _ = tokio::join!(fleet.send(0, "{\"x\": 1}\n"), fleet.send(1, "{\"x\": 1}\nnot JSON\n"));
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let tickets = tokio::select! { () = ship => unreachable!(), tickets = fleet.notifications("/tickets", 2) => tickets? };
    let expected = ["firing SafezoneInputStopped site-2", "firing SafezoneRecordsRejected site-1"];
    assert_eq!(BTreeSet::from_iter(tickets), expected.map(String::from).into());
    fleet.until("/v1/sites/site-1", |site| site["input"]["rejected"].as_u64() > Some(0)).await?;
    assert!(fleet.command(&["sites", "list"]).contains("rejected"));
    Ok(())
}

/// The values of a label among the alerts that on-call, and the webhook, have been told are firing.
fn paged(fleet: &SmallFleet, label: &str) -> [BTreeSet<String>; 2] {
    let value = |alert: &Value| Some(alert["labels"][label].as_str()?.to_owned());
    let (notifications, pages) = (fleet.received("/on-call"), fleet.received("/webhook"));
    let alerts = notifications.iter().flat_map(|notification| notification["alerts"].as_array().unwrap());
    [
        alerts.filter(|alert| alert["status"] == "firing").filter_map(value).collect(),
        pages
            .iter()
            .filter(|page| page["state"] == "firing")
            .filter_map(|page| value(&page["alert"]))
            .collect(),
    ]
}

/// What the webhook has had, but for a storm's summary. Whether that is due depends on how fast this machine is just now,
/// so it may have had one, which must then have resolved.
async fn pages_beside_a_summary(fleet: &SmallFleet) -> Result<Vec<Value>> {
    let split = async || {
        let (summary, pages): (Vec<_>, _) =
            fleet.received("/webhook").into_iter().partition(|page| page["alert"]["kind"] == "storm");
        summary.last().is_none_or(|last| last["state"] == "resolved").then_some((summary, pages))
    };
    let (summary, pages) = wait_until("any summary has resolved", PATIENCE, split).await?;
    assert!(
        summary.iter().map(|page| page["id"].as_str()).collect::<BTreeSet<_>>().len() <= 2,
        "{summary:?}"
    );
    Ok(pages)
}

/// Waits for `count` alerts at both receivers, of which the first must have come within the promise.
async fn all_are_paged(fleet: &SmallFleet, label: &str, count: usize, crossed: Instant) -> Result<()> {
    let first = async || paged(fleet, label).iter().all(|paged| !paged.is_empty()).then_some(());
    wait_until("both receivers have their first page", PROMISE.saturating_sub(crossed.elapsed()), first)
        .await?;
    assert!(crossed.elapsed() <= PROMISE);
    println!("the first pages came after {:.2?}", crossed.elapsed());
    for (nth, receiver) in ["Alertmanager's receiver", "the webhook"].into_iter().enumerate() {
        let all = async || {
            tokio::time::sleep(Duration::from_millis(250)).await;
            (paged(fleet, label)[nth].len() == count).then_some(())
        };
        wait_until(&format!("{receiver} has every page"), Duration::from_secs(60), all).await?;
        println!("{receiver} had all {count} after {:.2?}", crossed.elapsed());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_rules_with_long_annotations_fire_together_and_every_one_is_paged() -> Result<()> {
    let wordy = |nth| {
        format!("{}annotations = {{ description = '{}' }}\n", rule(&format!("r{nth}"), 10), "x".repeat(300))
    };
    let config = format!("{FIELDS}{}", (0..1000).map(wordy).collect::<String>()).replace("'2s'", "'10s'");
    let fleet = SmallFleet::start(on_etcd(Spec::new(BINARY, config, 1)), &[NO_IDLE_TICKETS]).await?;
    fleet.send(0, "{\"x\": 1}\n").await?;
    fleet.until("/v1/rules/r999", |status| status["status"] == "SAFE").await?;
    swing(&fleet, 0).await?;
    all_are_paged(&fleet, "rule", 1000, Instant::now()).await
}

/// Three coordinators and four sites, with one alert for each of 1,000 customers, all of them calm.
async fn a_thousand_customers() -> Result<SmallFleet> {
    let tail =
        "by = ['customer']\nannotations = { description = '{{ $labels.customer }} is at {{ $value }}' }\n";
    let config = format!("{FIELDS}{}{tail}", rule("errors", 10)).replace("'2s'", "'10s'");
    let round_trips = [20, 200].map(Duration::from_millis).into();
    let spec = on_etcd(Spec { round_trips, ..Spec::new(BINARY, config, 4) });
    let fleet = SmallFleet::start(spec, &[NO_IDLE_TICKETS]).await?;
    for site in 0..4 {
        fleet.send(site, one_for_each_customer(0)).await?;
    }
    let sent = Tick::at(clock::unix_ms()).0;
    let is_checked =
        |status: &Value| status["status"] == "SAFE" && status["checked_through_tick"].as_u64() > Some(sent);
    fleet.until("/v1/rules/errors", is_checked).await?;
    Ok(fleet)
}

fn one_for_each_customer(x: i64) -> String {
    (0..1000).map(|nth| format!("{{\"x\": {x}, \"customer\": \"customer-{nth}\"}}\n")).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_groups_fire_together_and_every_one_is_paged_listed_and_streamed() -> Result<()> {
    let fleet = a_thousand_customers().await?;
    let before = fleet.until("/v1/rules/errors", |_| true).await?["epoch"].as_u64();
    fleet.send(0, one_for_each_customer(100)).await?;
    all_are_paged(&fleet, "customer", 1000, Instant::now()).await?;

    let pages = pages_beside_a_summary(&fleet).await?;
    let page = &pages[0]["alert"];
    let customer = page["labels"]["customer"].as_str().unwrap();
    assert_eq!(page["annotations"]["description"], format!("{customer} is at 20"));
    assert_eq!(pages.len(), 1000, "the rule itself does not page");
    let listed = fleet.until("/v1/rules/errors/groups", |_| true).await?;
    assert_eq!(listed["groups"].as_array().unwrap().len(), 1000);
    let found = fleet.until("/v1/rules/errors/groups?search=MER-99&limit=2", |_| true).await?;
    assert_eq!((&found["total"], found["groups"].as_array().unwrap().len()), (&11.into(), 2));
    assert_eq!(fleet.until("/v1/rules/errors/group?customer=unheard-of", |_| true).await?["status"], "SAFE");
    assert!(fleet.command(&["status"]).contains("and 990 more"));
    let one = fleet.command(&["status", "errors", "customer=customer-999"]);
    assert!(one.contains("FIRING") && one.contains("20.0000"), "{one}");
    assert!(fleet.command(&["status", "errors", "customer=a&b"]).contains("no site has a record of it"));

    fleet.send(0, one_for_each_customer(-100)).await?;
    let client = client(&fleet.cluster.urls(Role::Coordinator));
    let (mut events, mut states) = (client.events(before), Vec::new());
    while states.len() < 2000 {
        match tokio::time::timeout(PROMISE, events.next()).await?? {
            Event::Change(change) if change.group.is_empty() => {}
            Event::Change(change) => states.push(change.status),
            other => anyhow::bail!("the stream gave {other:?}"),
        }
    }
    assert!(states == [[State::Firing; 1000], [State::Safe; 1000]].concat());
    let recovered = fleet.until("/v1/rules/errors/group?customer=customer-7", |_| true).await?;
    assert_eq!(recovered["status"], "SAFE");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_groups_are_paged_in_time_through_the_loss_of_the_leader_and_of_etcds_leader() -> Result<()>
{
    let mut fleet = a_thousand_customers().await?;
    let leaders =
        [Node::Coordinator(fleet.cluster.leader().await?), Node::Etcd(fleet.cluster.etcd_leader().await?)];
    fleet.send(0, one_for_each_customer(100)).await?;
    let crossed = Instant::now();
    leaders.into_iter().for_each(|node| fleet.cluster[node].kill());
    all_are_paged(&fleet, "customer", 1000, crossed).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_dies_half_way_through_a_thousand_pages_loses_none_and_repeats_only_its_last_few()
-> Result<()> {
    let mut fleet = a_thousand_customers().await?;
    let leader = Node::Coordinator(fleet.cluster.leader().await?);
    fleet.kill_at_page(leader, 100);
    fleet.send(0, one_for_each_customer(100)).await?;
    let has = |fleet: &SmallFleet, pages| (paged(fleet, "customer")[1].len() >= pages).then_some(());
    wait_until("the leader dies at its 100th page", PATIENCE, async || fleet.cluster[leader].reap()).await?;
    wait_until("the new leader has sent the rest", PATIENCE, async || has(&fleet, 1000)).await?;
    let_alertmanager_settle().await;
    let pages = pages_beside_a_summary(&fleet).await?;
    let ids = BTreeSet::from_iter(pages.iter().map(|page| page["id"].as_str()));
    assert!(pages.len() <= 1250 && ids.len() == 1000, "{} pages with {} ids", pages.len(), ids.len());
    assert!(pages.iter().all(|page| page["state"] == "firing"));
    assert!(fleet.received("/webhook").is_sorted_by_key(|page| page["epoch"].as_u64()));
    Ok(())
}
