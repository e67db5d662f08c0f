//! Many groups of a rule that fire at once, and one sentence about them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use crate::labels::PAGED_AS;
use crate::{Alert, Counts, Kind, OwnValue};

/// Fewer groups than this are read one by one.
const GROUPS_MIN: usize = 5;

const NAMED_GROUPS_MAX: usize = 5;

/// A rule's name and a kind of finding. The example routes put the alerts that share these in one notification.
pub(crate) type Key = (String, Kind);

/// The storms under way.
#[derive(Default)]
pub(crate) struct Storms(HashMap<Key, (usize, Arc<str>)>);

impl Storms {
    /// `latest` gives an alert's counts if some are known that are newer than its evidence.
    pub fn among<'a>(
        alerts: impl Iterator<Item = &'a Arc<Alert>>,
        latest: impl Fn(&Alert) -> Option<Counts>,
    ) -> Self {
        let mut storms: HashMap<_, Vec<&Alert>> = HashMap::new();
        for alert in alerts.filter(|alert| alert.is_firing()) {
            key(alert).into_iter().for_each(|key| storms.entry(key).or_default().push(alert));
        }
        let large = storms.into_iter().filter(|(_, alerts)| alerts.len() >= GROUPS_MIN);
        Self(large.map(|(key, alerts)| (key, (alerts.len(), describe(&alerts, &latest).into()))).collect())
    }

    /// The storm that an alert is, or was, part of.
    pub fn of(&self, alert: &Alert) -> Option<&Arc<str>> {
        self.0.get(&key(alert)?).map(|(_, words)| words)
    }

    /// How many groups fire in it.
    pub fn size(&self, alert: &Alert) -> Option<usize> {
        self.0.get(&key(alert)?).map(|(size, _)| *size)
    }
}

/// None if the alert can be part of no storm.
pub(crate) fn key(alert: &Alert) -> Option<Key> {
    let rule =
        alert.labels.get("rule").filter(|_| !alert.group.is_empty() && !alert.labels.contains_key(PAGED_AS));
    Some((rule?.clone(), alert.kind))
}

/// `In region eu: 600 groups fire. The worst are acme (1204 of 15000), …`
///
/// In a gradual failure every group is just over the limit when it fires, so the ranking is by the `latest` counts.
fn describe(alerts: &[&Alert], latest: impl Fn(&Alert) -> Option<Counts>) -> String {
    let counts = |alert: &Alert| latest(alert).or_else(|| alert.evidence.counts.clone());
    let mut ranked: Vec<_> = alerts.iter().map(|&alert| (alert, counts(alert))).collect();
    ranked.sort_by_key(|(_, counts)| Reverse(counts.as_ref().map(Counts::damage)));
    let is_shared =
        |(name, value): &(&String, &String)| alerts.iter().all(|it| it.group.get(*name) == Some(value));
    let labels: Vec<_> = alerts[0].group.iter().filter(is_shared).collect();
    let shared = labels.iter().map(|(name, value)| format!("All with {name}={value:?}")).chain(place(alerts));
    let shared = shared.collect::<Vec<_>>().join(". ");
    let name = |(alert, counts): &(&Alert, Option<Counts>)| {
        let own = alert.group.iter().filter(|label| !labels.contains(label));
        let values: Vec<_> = own.map(|(_, value)| value.escape_debug().to_string()).collect();
        let counts = counts.as_ref().map(|counts| format!(" ({})", counts.in_brief()));
        values.join("/") + &counts.unwrap_or_default()
    };
    let worst: Vec<_> = ranked.iter().take(NAMED_GROUPS_MAX).map(name).collect();
    let colon = if shared.is_empty() { "" } else { ": " };
    format!("{shared}{colon}{} groups fire. The worst are {}", alerts.len(), worst.join(", "))
}

/// The site or else the region that is blamed for three quarters of the groups whose sites were compared.
fn place(alerts: &[&Alert]) -> Option<String> {
    let compared: Vec<_> =
        alerts.iter().map(|alert| &alert.evidence).filter(|it| it.blame.is_some()).collect();
    let is_most = |count: usize| count > 0 && 4 * count >= 3 * compared.len();
    let most = |blamed: Vec<&OwnValue>| {
        let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
        blamed.into_iter().for_each(|it| *counts.entry(&it.name).or_default() += 1);
        let names: Vec<_> =
            counts.into_iter().filter(|(_, count)| is_most(*count)).map(|(name, _)| name).collect();
        (!names.is_empty()).then(|| names.join(", "))
    };
    let regions = most(compared.iter().flat_map(|it| &it.regions).collect());
    let sites = most(compared.iter().flat_map(|it| &it.sites).collect());
    let everywhere = compared.iter().filter(|it| it.sites.is_empty() && it.regions.is_empty()).count();
    match (sites, regions) {
        (Some(sites), Some(regions)) => Some(format!("In region {regions}, at {sites}")),
        (None, Some(regions)) => Some(format!("In region {regions}")),
        (Some(sites), None) => Some(format!("At {sites}")),
        (None, None) => is_most(everywhere).then(|| "Everywhere".into()),
    }
}
