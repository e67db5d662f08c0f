//! A fleet whose records a test writes by hand, with a real Alertmanager on the shipped routes, and a webhook.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use crate::harness::{any_coordinator, client, safezone};
use crate::pages::chain::{PATIENCE, Received, start_alertmanager, start_receiver_that};

pub struct SmallFleet {
    pub cluster: Cluster,
    alertmanager: String,
    received: Received,
    /// A process, and the request of the webhook at which it is killed.
    doomed: Arc<OnceLock<(Pid, usize)>>,
}

impl SmallFleet {
    /// Starts it, with these flags added to each coordinator's.
    pub async fn start(spec: Spec, flags: &[(&str, &str)]) -> Result<Self> {
        let mut cluster = Cluster::lay_out(spec)?;
        let doomed = Arc::new(OnceLock::new());
        let planned = Arc::clone(&doomed);
        let kill_if_due = move |received: &[(String, Value)]| {
            let mut are_pages = received.iter().rev().map(|(path, _)| path == "/webhook");
            if let Some(&(pid, nth)) = planned.get()
                && are_pages.next() == Some(true)
                && are_pages.filter(|is_page| *is_page).count() + 1 == nth
            {
                kill_process(pid, Signal::KILL).unwrap();
            }
        };
        let (receiver, received) = start_receiver_that(kill_if_due).await?;
        let alertmanager = start_alertmanager(&mut cluster, &receiver)?;
        let webhook = format!("{receiver}/webhook");
        for node in cluster.nodes(Role::Coordinator) {
            for (flag, value) in
                [("--alertmanager", &*alertmanager), ("--webhook", &webhook)].iter().chain(flags)
            {
                cluster[node].entry.flag(flag, value);
            }
        }
        cluster.launch().await?;
        let fleet = Self { cluster, alertmanager, received, doomed };
        wait_until("Alertmanager is up", PATIENCE, async || fleet.received("/still-alive").pop()).await?;
        Ok(fleet)
    }

    /// Kills a node as the webhook takes its `nth` request, before that is answered.
    pub fn kill_at_page(&self, node: Node, nth: usize) {
        let pid = Pid::from_raw(self.cluster[node].entry.pid.cast_signed()).unwrap();
        self.doomed.set((pid, nth)).unwrap();
    }

    /// Gives a site some lines of JSON.
    pub async fn send(&self, site: usize, lines: impl Into<String>) -> Result<()> {
        let request = self.cluster.http().post(format!("{}/v1/records", self.cluster.url(Node::Site(site))));
        request
            .header("content-type", "application/x-ndjson")
            .body(lines.into())
            .send()
            .await?
            .error_for_status()?;
        Ok(())
    }

    /// Waits until some coordinator gives a document that is `wanted`.
    pub async fn until(&self, path: &str, wanted: impl Fn(&Value) -> bool) -> Result<Value> {
        let client = client(&self.cluster.urls(Role::Coordinator));
        let probe = async || client.get(path).await.ok().filter(&wanted);
        match wait_until(&format!("{path} is as wanted"), PATIENCE, probe).await {
            Err(error) => Err(error.context(format!("it is {}", client.get::<Value>(path).await?))),
            found => found,
        }
    }

    /// Runs the command line against the coordinators, and gives what it printed.
    pub fn command(&self, arguments: &[&str]) -> String {
        safezone(&[arguments, &["--url", &any_coordinator(&self.cluster)]].concat())
    }

    /// The alerts that Alertmanager has firing, if it answers.
    pub async fn alerts(&self) -> Option<Vec<Value>> {
        let url = format!("{}/api/v2/alerts", self.alertmanager);
        self.cluster.http().get(url).send().await.ok()?.json().await.ok()
    }

    /// Silences the alerts that have this label, in Alertmanager.
    pub async fn silence(&self, name: &str, value: &str) -> Result<()> {
        let silence = json!({
            "matchers": [{"name": name, "value": value, "isRegex": false}],
            "startsAt": "2020-01-01T00:00:00Z",
            "endsAt": "2200-01-01T00:00:00Z",
            "createdBy": "a test",
            "comment": "a test",
        });
        let request = self.cluster.http().post(format!("{}/api/v2/silences", self.alertmanager));
        request.json(&silence).send().await?.error_for_status()?;
        Ok(())
    }

    /// How many requests the receiver has had at a path.
    pub fn count(&self, path: &str) -> usize {
        self.received.lock().unwrap().iter().filter(|(at, _)| at == path).count()
    }

    /// The bodies that the receiver has had at a path.
    pub fn received(&self, path: &str) -> Vec<Value> {
        let received = self.received.lock().unwrap();
        received.iter().filter(|(at, _)| at == path).map(|(_, body)| body.clone()).collect()
    }

    /// Waits until Alertmanager has sent a receiver this many notifications, and gives each as `firing NAME`.
    pub async fn notifications(&self, path: &str, count: usize) -> Result<Vec<String>> {
        let enough = async || Some(self.received(path)).filter(|received| received.len() >= count);
        let received = wait_until(&format!("{path} has {count} notifications"), PATIENCE, enough).await?;
        let describe = |notification: &Value| {
            let labels = &notification["commonLabels"];
            let words = [&notification["status"], &labels["alertname"], &labels["rule"], &labels["site"]];
            words.iter().filter_map(|word| word.as_str()).collect::<Vec<_>>().join(" ")
        };
        Ok(received.iter().map(describe).collect())
    }
}

/// Long enough for Alertmanager to have sent whatever it was going to.
pub async fn let_alertmanager_settle() {
    tokio::time::sleep(Duration::from_secs(3)).await;
}
