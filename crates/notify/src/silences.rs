//! What the dashboard shows of a group's silences, which are Alertmanager's.

use std::time::Duration;

use reqwest::Url;
use safezone_protocol::{Epoch, Group};
use safezone_rules::Rule;
use serde::Deserialize;

use crate::labels::{Labels, PAGED_AS};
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

    /// The form for a silence of a rule's group, if there is an Alertmanager. It has the labels that the rule has now.
    pub fn form_url(&self, rule: &Rule, group: &Group) -> Option<String> {
        self.links.silence(&alert_of(rule, group))
    }

    /// The form for a silence of a group's open alert, and whether that is silenced, if any replica answers.
    /// `is_ours` says whether an epoch is that of a change of this group in this fleet.
    pub async fn look_up(
        &self,
        rule: &Rule,
        group: &Group,
        is_ours: impl Fn(Epoch) -> bool,
    ) -> Option<(Option<String>, bool)> {
        let mut of_any_fleet = alert_of(rule, group);
        of_any_fleet.labels.retain(|name, _| name == "rule" || !rule.labels.contains_key(name));
        for url in &self.lists {
            let Some(held) = self.list(url, &[], &of_any_fleet).await else { continue };
            let alert = open_alert(rule, group, &held, &is_ours);
            if let Some(silenced) = self.list(url, &["active", "inhibited", "unprocessed"], &alert).await {
                return Some((self.links.silence(&alert), !silenced.is_empty()));
            }
        }
        None
    }

    /// What one replica holds that a silence of this alert would match, but for the alerts in these states.
    async fn list(&self, url: &Url, not: &[&str], alert: &Alert) -> Option<Vec<Held>> {
        let mut url = url.clone();
        url.query_pairs_mut()
            .extend_pairs(not.iter().map(|state| (state, "false")))
            .extend_pairs(links::matchers(alert).iter().map(|matcher| ("filter", matcher)));
        let answer = self.http.as_ref()?.get(url).timeout(TIMEOUT).send().await.ok()?;
        serde_json::from_slice(&answer.bytes().await.ok()?).ok()
    }
}

/// An alert as Alertmanager lists it.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Held {
    labels: Labels,
    annotations: Labels,
}

/// The alert to silence. An open one keeps its labels through an edit, and is known for this fleet's by its epoch. If those
/// labels would match an alert that is not known to be ours, the rule's own stand.
fn open_alert(rule: &Rule, group: &Group, held: &[Held], is_ours: impl Fn(Epoch) -> bool) -> Alert {
    let current = alert_of(rule, group);
    let epoch = |held: &Held| held.annotations.get("epoch")?.parse().ok().map(Epoch);
    let (own, others): (Vec<_>, Vec<_>) = held.iter().partition(|it| epoch(it).is_some_and(&is_ours));
    let Some(open) = own.iter().find(|it| !it.labels.contains_key(PAGED_AS)) else { return current };
    // A label that the rule has gained may be what tells this fleet from another, so it must be absent.
    let absent = current.labels.keys().map(|name| (name.clone(), String::new()));
    let labels: Labels = absent.chain(open.labels.clone()).collect();
    let is_matched = |other: &&Held| {
        let mut matchers = labels.iter().filter(|(name, _)| *name != "alertname");
        matchers.all(|(name, value)| other.labels.get(name).map_or("", String::as_str) == value)
    };
    if others.iter().any(is_matched) { current } else { Alert { labels, ..current } }
}

fn alert_of(rule: &Rule, group: &Group) -> Alert {
    Alert::of_rule(Kind::Crossing, rule, group, 0, Evidence::default())
}

#[cfg(test)]
mod tests {
    use safezone_rules::RuleSet;

    use super::*;

    #[test]
    fn a_silence_has_the_labels_that_the_open_page_has_kept_and_matches_no_other_fleets() {
        let config = "rule = [{ name = 'r', value = 'count()', above = 1, labels = { team = 'new' } }]";
        let set = RuleSet::parse(config).unwrap();
        let matchers = |held: &[(u64, &[(&str, &str)])]| {
            let listed = |(epoch, labels): &(u64, &[(&str, &str)])| Held {
                labels: [("rule", "r")].iter().chain(*labels).map(|it| (it.0.into(), it.1.into())).collect(),
                annotations: [("epoch".into(), epoch.to_string())].into(),
            };
            let held = Vec::from_iter(held.iter().map(listed));
            links::matchers(&open_alert(&set.rules()[0], &Group::default(), &held, |it| it == Epoch(1)))
        };
        let (old, other) = ([("team", "old")], [("team", "other")]);
        assert_eq!(matchers(&[(2, &other), (1, &old)]), [r#"rule="r""#, r#"team="old""#]);
        assert_eq!(matchers(&[(1, &[])]), [r#"rule="r""#, r#"team="""#]);
        assert_eq!(matchers(&[(2, &other)]), [r#"rule="r""#, r#"team="new""#]);
        assert_eq!(matchers(&[(1, &old), (2, &[("team", "old"), ("fleet", "b")])]), matchers(&[]));
    }
}
