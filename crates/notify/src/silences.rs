//! What the dashboard shows of a group's silences, which are Alertmanager's.

use std::time::Duration;

use reqwest::Url;
use safezone_protocol::Group;
use safezone_rules::Rule;
use serde_json::Value;

use crate::labels::{self, FLEET};
use crate::links::{self, Links};
use crate::{Labels, NotifyArgs, alertmanager};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Links to Alertmanager's form for a silence, and asks it what is silenced.
pub struct Silences {
    links: Links,
    fleet: String,
    /// Where each replica lists its alerts.
    lists: Vec<Url>,
    http: Option<reqwest::Client>,
}

impl Silences {
    /// `fleet` is what [`crate::Source::fleet`] gives. With flags that a [`crate::Notifier`] would refuse, it knows of no silence.
    pub fn new(args: &NotifyArgs, fleet: &str) -> Self {
        let lists = args.alertmanager.iter().map(alertmanager::alerts_url).collect();
        Self {
            links: args.links(Vec::new()),
            fleet: args.fleet_label(fleet),
            lists,
            http: args.client().ok(),
        }
    }

    /// The form for a silence of a rule's group, if there is an Alertmanager.
    pub fn form_url(&self, rule: &Rule, group: &Group) -> Option<String> {
        Some(links::silence_form(self.links.alertmanager.as_ref()?, &self.labels(rule, group)))
    }

    /// Whether a group has an alert that fires under a silence, if any replica answers.
    pub async fn is_silenced(&self, rule: &Rule, group: &Group) -> Option<bool> {
        let matchers = links::matchers(&self.labels(rule, group));
        for mut url in self.lists.clone() {
            url.query_pairs_mut()
                .extend_pairs([("active", "false"), ("unprocessed", "false")])
                .extend_pairs(matchers.iter().map(|matcher| ("filter", matcher)));
            let Ok(answer) = self.http.as_ref()?.get(url).timeout(TIMEOUT).send().await else { continue };
            let body = answer.bytes().await.unwrap_or_default();
            if let Ok(muted) = serde_json::from_slice::<Vec<Value>>(&body) {
                // At a replica that stands by, every alert is muted by an inhibition.
                return Some(muted.iter().any(|alert| alert["status"]["silencedBy"][0].is_string()));
            }
        }
        None
    }

    fn labels(&self, rule: &Rule, group: &Group) -> Labels {
        labels::of_group(rule, group).chain([(FLEET.into(), self.fleet.as_str())]).collect()
    }
}
