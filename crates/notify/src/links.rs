//! Where a page sends its reader.

use reqwest::Url;

use crate::labels::{self, FLEET};
use crate::{Alert, Kind, Labels};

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

    /// The dashboard's page for an alert's rule, group or site, and the same page at the other coordinators.
    pub fn dashboards(&self, alert: &Alert) -> (String, Vec<String>) {
        let path = dashboard_path(alert);
        let at = |url: &String| [url.as_str(), &path].concat();
        (at(&self.coordinators[0]), self.coordinators[1..].iter().map(at).collect())
    }

    pub fn cut(&self, Alert { evidence, .. }: &Alert) -> Option<String> {
        evidence.cut_tick.map(|_| format!("{}/v1/cuts/{}", self.home(), evidence.epoch))
    }

    pub fn silence(&self, alert: &Alert) -> Option<String> {
        Some(silence_form(self.alertmanager.as_ref()?, &lasting_labels(alert)))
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

fn query(pairs: &Labels) -> String {
    form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs.iter()).finish()
}

/// The labels that a silence of an alert matches. They stay the same through edits of labels, and from one incident to the next.
fn lasting_labels(alert: &Alert) -> Labels {
    let mut lasting = labels::subject_of_ticket(&alert.labels).to_map();
    lasting.retain(|name, _| name != "alertname" || alert.kind != Kind::Crossing);
    lasting.extend(alert.fleet.clone().map(|fleet| (FLEET.to_owned(), fleet)));
    for (written, value) in alert.group.iter() {
        // The group of the sites that lack a label has no such label itself. Left out, it would match every group.
        let plain = written.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_");
        let names = std::iter::successors(Some(plain), |name| Some(format!("group_{name}")));
        let is_its_label = |name: &String| {
            !lasting.contains_key(name) && alert.labels.get(name).unwrap_or_default() == value
        };
        let name = names.take(alert.labels.iter().count() + 1).find(is_its_label);
        lasting.extend(name.map(|name| (name, value.to_owned())));
    }
    Labels::from_iter(lasting)
}

pub(crate) fn matchers(labels: &Labels) -> Vec<String> {
    // A key comes from outside, and must not be able to end its matcher and widen the silence.
    let quote = |value: &str| value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    labels.iter().map(|(name, value)| format!("{name}=\"{}\"", quote(value))).collect()
}

pub(crate) fn silence_form(alertmanager: &Url, labels: &Labels) -> String {
    let filter: String =
        form_urlencoded::byte_serialize(format!("{{{}}}", matchers(labels).join(",")).as_bytes()).collect();
    // The origin leaves out any password, and Alertmanager's page does not read `+` as a space.
    let (origin, path) =
        (alertmanager.origin().ascii_serialization(), alertmanager.path().trim_end_matches('/'));
    format!("{origin}{path}/#/silences/new?filter={}", filter.replace('+', "%20"))
}
