//! Where a page sends its reader.

use std::collections::BTreeMap;

use reqwest::Url;

use crate::Alert;
use crate::labels::{FLEET, PAGED_AS};

/// What links begin with.
#[derive(Clone, Debug)]
pub(crate) struct Links {
    /// The coordinators, the one that is likeliest to last first. There is at least one.
    pub coordinators: Vec<String>,
    pub alertmanager: Option<Url>,
}

impl Links {
    pub fn home(&self) -> &str {
        &self.coordinators[0]
    }

    /// Whether a link leads to the page of one of this fleet's rules, groups or sites.
    pub fn is_ours(&self, link: &str) -> bool {
        link.split_once("/#/").is_some_and(|(home, _)| self.coordinators.iter().any(|url| url == home))
    }

    /// The dashboard's page for an alert's rule, group or site.
    pub fn dashboard(&self, alert: &Alert) -> String {
        format!("{}{}", self.home(), dashboard_path(alert))
    }

    /// The same page at the other coordinators.
    pub fn mirrors(&self, alert: &Alert) -> Vec<String> {
        self.coordinators[1..].iter().map(|url| format!("{url}{}", dashboard_path(alert))).collect()
    }

    pub fn cut(&self, Alert { evidence, .. }: &Alert) -> Option<String> {
        evidence.cut_tick.map(|_| format!("{}/v1/cuts/{}", self.home(), evidence.epoch))
    }

    pub fn silence(&self, alert: &Alert) -> Option<String> {
        Some(silence_form(self.alertmanager.as_ref()?, alert))
    }
}

fn dashboard_path(alert: &Alert) -> String {
    match (alert.labels.get("rule"), alert.labels.get("site")) {
        (Some(rule), _) if alert.group.is_empty() => format!("/#/rules/{rule}"),
        (Some(rule), _) => format!("/#/rules/{rule}?{}", query(&alert.group)),
        (None, Some(site)) => format!("/#/sites/{site}"),
        (None, None) => String::new(),
    }
}

fn query(pairs: &BTreeMap<String, String>) -> String {
    form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish()
}

/// The matchers for a silence of this alert. For a finding, they cover the other kind of finding too.
pub(crate) fn matchers(alert: &Alert) -> Vec<String> {
    let mut labels = alert.labels.clone();
    labels.retain(|name, _| !(alert.kind.is_finding() && ["alertname", PAGED_AS].contains(&name.as_str())));
    labels.extend(alert.fleet.clone().map(|fleet| (FLEET.to_owned(), fleet)));
    // The group of the sites that lack a label has no such label itself. Left out, it would match every group.
    for (name, _) in alert.group.iter().filter(|(_, value)| value.is_empty()) {
        labels.entry(name.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_")).or_default();
    }
    // A key comes from outside, and must not be able to end its matcher and widen the silence.
    let quote = |value: &str| value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    labels.iter().map(|(name, value)| format!("{name}=\"{}\"", quote(value))).collect()
}

fn silence_form(alertmanager: &Url, alert: &Alert) -> String {
    let filter: String =
        form_urlencoded::byte_serialize(format!("{{{}}}", matchers(alert).join(",")).as_bytes()).collect();
    // The origin leaves out any password, and Alertmanager's page does not read `+` as a space.
    let (origin, path) =
        (alertmanager.origin().ascii_serialization(), alertmanager.path().trim_end_matches('/'));
    format!("{origin}{path}/#/silences/new?filter={}", filter.replace('+', "%20"))
}
