//! What the dashboard shows of a group's silences, which are Alertmanager's.

use std::time::Duration;

use reqwest::Url;
use safezone_protocol::Group;
use safezone_rules::Rule;
use serde::de::IgnoredAny;

use crate::links::{self, Links};
use crate::{Alert, Evidence, Kind, NotifyArgs, alertmanager};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Links to Alertmanager's form for a silence, and asks it what is silenced.
pub struct Silences {
    links: Links,
    /// Where each replica lists its alerts.
    lists: Vec<Url>,
    http: Option<reqwest::Client>,
}

impl Silences {
    /// With flags that a [`crate::Notifier`] would refuse, it knows of no silence.
    pub fn new(args: &NotifyArgs) -> Self {
        let lists = args.alertmanager.iter().map(alertmanager::alerts_url).collect();
        Self { links: args.links(Vec::new()), lists, http: args.client().ok() }
    }

    /// The form for a silence of a rule's group, if there is an Alertmanager.
    pub fn form_url(&self, rule: &Rule, group: &Group) -> Option<String> {
        self.links.silence(&alert_of(rule, group))
    }

    /// Whether a group has an alert that fires under a silence, if any replica answers.
    pub async fn is_silenced(&self, rule: &Rule, group: &Group) -> Option<bool> {
        let matchers = links::matchers(&alert_of(rule, group));
        for mut url in self.lists.clone() {
            url.query_pairs_mut()
                .extend_pairs([("active", "false"), ("inhibited", "false"), ("unprocessed", "false")])
                .extend_pairs(matchers.iter().map(|matcher| ("filter", matcher)));
            let Ok(answer) = self.http.as_ref()?.get(url).timeout(TIMEOUT).send().await else { continue };
            let body = answer.bytes().await.unwrap_or_default();
            if let Ok(silenced) = serde_json::from_slice::<Vec<IgnoredAny>>(&body) {
                return Some(!silenced.is_empty());
            }
        }
        None
    }
}

fn alert_of(rule: &Rule, group: &Group) -> Alert {
    Alert::of_rule(Kind::Crossing, rule, group, 0, Evidence::default())
}
