//! Storms whose customers cross one after another, as real ones do.

use super::*;
use crate::pages::PROMISE;

/// How many more customers cross in each second. The stragglers at both ends are the loudest part.
const RAMP: [usize; 24] =
    [1, 1, 1, 1, 1, 2, 3, 10, 30, 50, 90, 110, 110, 90, 50, 30, 10, 3, 2, 1, 1, 1, 1, 1];

/// The longest that a storm's changes are held back, and some more.
const NEXT_UPDATE: Duration = Duration::from_secs(70);

/// Has the leader hold back the changes of a storm.
const PACED: &str = "labels = { updates = 'every-minute' }\n";

const OTHER_RULE: &str = "[[rule]]\nname = 'teapots'\nvalue = 'sum(status == 418)'\nabove = 0.5\n";

fn storm() -> BTreeSet<String> {
    (0..600).map(|nth| format!("customer-{nth}")).collect()
}

fn only(customer: &str) -> BTreeSet<String> {
    BTreeSet::from([customer.to_owned()])
}

impl Day {
    async fn start_calm(config: &str) -> Result<Self> {
        let day = Self::start(config).await?;
        day.send(&[0, 1, 2, 3], &(&storm() | &only("late")), 200, 20).await?;
        day.fleet.until("/v1/rules/errors", |rule| rule["status"] == "SAFE").await?;
        Ok(day)
    }

    async fn ramp(&self, status: u32, count: usize) -> Result<()> {
        let (mut customers, mut pace) = (storm().into_iter(), tokio::time::interval(Duration::from_secs(1)));
        for more in RAMP {
            pace.tick().await;
            self.send(&[0], &customers.by_ref().take(more).collect(), status, count).await?;
        }
        Ok(())
    }

    /// The values of a label among the alerts that on-call has been told have this status.
    fn told(&self, status: &str, label: &str) -> BTreeSet<String> {
        let notifications = self.fleet.received("/on-call");
        let alerts = notifications.iter().flat_map(|it| it["alerts"].as_array().unwrap());
        let alerts = alerts.filter(|alert| alert["status"] == status);
        alerts.filter_map(|alert| Some(alert["labels"][label].as_str()?.to_owned())).collect()
    }

    async fn hears_of_the_whole_storm(&self, status: &str) -> Result<()> {
        let has_all = async || self.told(status, "customer").is_superset(&storm()).then_some(());
        wait_until(&format!("on-call is told that all are {status}"), NEXT_UPDATE, has_all).await?;
        println!("{} notifications until all were {status}", self.fleet.count("/on-call"));
        Ok(())
    }

    /// Alertmanager may add the second of its prompt route.
    async fn is_paged_at_once(&self, label: &str, value: &str) -> Result<()> {
        let is_paged = async || self.told("firing", label).contains(value).then_some(());
        wait_until(&format!("{value} pages"), PROMISE + Duration::from_secs(1), is_paged).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_day_with_a_gradual_storm_keeps_to_20_notifications_and_delays_no_other_incident() -> Result<()> {
    let config = format!("{CONFIG}{PACED}{OTHER_RULE}");
    let mut day = Day::start_calm(&config).await?;

    day.ramp(502, 7).await?;
    day.send(&[0, 1, 2, 3], &only("teapot"), 418, 1).await?;
    // The last customers are held back until 2 s after they fire, and they may fire a beat later than the other rule.
    let all_fire = async || {
        let listed = day.fleet.cluster.get(Node::Coordinator(0), "/v1/rules/errors/groups?limit=0").await?;
        (listed["total"] == 600).then_some(())
    };
    let last_fire = wait_until("every customer fires", PROMISE, all_fire);
    tokio::try_join!(day.is_paged_at_once("rule", "teapots"), last_fire)?;
    let fires = |alert: &Value| alert["labels"]["rule"] == "errors";
    let has_all = async || (day.fleet.alerts().await?.into_iter().filter(fires).count() == 600).then_some(());
    // A listing of them all takes a busy Alertmanager a second, so the one that counts is asked for when the time is up.
    tokio::time::sleep(PROMISE).await;
    has_all().await.expect("Alertmanager itself has every alert");
    day.hears_of_the_whole_storm("firing").await?;
    assert_eq!(day.told("resolved", "customer"), BTreeSet::new());

    day.ramp(200, 200).await?;
    day.send(&[0, 1, 2, 3], &only("one-more"), 502, 50).await?;
    day.is_paged_at_once("customer", "one-more").await?;
    day.hears_of_the_whole_storm("resolved").await?;
    assert_eq!(day.told("resolved", "customer"), storm());

    day.read = day.fleet.count("/on-call");
    play_the_rest(day, &config).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sudden_storm_that_ebbs_slowly_does_not_notify_at_each_recovery() -> Result<()> {
    let mut day = Day::start_calm(&format!("{CONFIG}{PACED}")).await?;
    day.send(&[0], &storm(), 502, 7).await?;
    day.is_told("firing", &storm()).await?;
    day.ramp(200, 200).await?;
    day.hears_of_the_whole_storm("resolved").await?;
    // One for the first recovery, and four for the groups that outlast the storm. Its end is 595 alerts, and
    // Alertmanager may notify twice while it is taking those in.
    assert!(day.fleet.count("/on-call") - day.read <= 8);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_storm_is_not_resolved_when_its_first_customers_recover() -> Result<()> {
    let paced = format!("{CONFIG}{PACED}");
    tokio::try_join!(recover_the_first_customers(CONFIG), recover_the_first_customers(&paced)).map(drop)
}

async fn recover_the_first_customers(config: &str) -> Result<()> {
    let mut day = Day::start_calm(config).await?;
    let first: BTreeSet<_> = storm().into_iter().take(6).collect();
    day.send(&[0], &first, 502, 7).await?;
    day.is_told("firing", &first).await?;
    day.send(&[0], &(&storm() - &first), 502, 7).await?;
    day.fleet.until("/v1/rules/errors/groups", |groups| groups["total"] == 600).await?;
    day.send(&[0], &first, 200, 200).await?;
    day.hears_of_the_whole_storm("firing").await?;
    let have_recovered = async || (day.told("resolved", "customer") == first).then_some(());
    wait_until("on-call is told of the recoveries", NEXT_UPDATE, have_recovered).await?;
    assert!(day.fleet.received("/on-call").iter().all(|notification| notification["status"] == "firing"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn by_default_alertmanager_is_told_at_once_of_each_customer_of_a_large_storm() -> Result<()> {
    let day = Day::start_calm(CONFIG).await?;
    day.send(&[0], &storm(), 502, 7).await?;
    day.hears_of_the_whole_storm("firing").await?;
    for customer in (0..6).map(|nth| format!("straggler-{nth}")) {
        day.send(&[0], &only(&customer), 502, 7).await?;
        day.is_paged_at_once("customer", &customer).await?;
    }
    for customer in storm().into_iter().take(3) {
        day.send(&[0], &only(&customer), 200, 200).await?;
        let is_told = async || day.told("resolved", "customer").contains(&customer).then_some(());
        wait_until("it resolves", PROMISE + Duration::from_secs(1), is_told).await?;
    }
    Ok(())
}
