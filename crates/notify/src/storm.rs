//! Many groups of a rule that fire at once: one sentence about them, and when a group counts as one more of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use crate::labels::PAGED_AS;
use crate::{Alert, Kind, OwnValue};

/// Fewer groups than this are read one by one.
const GROUPS_MIN: usize = 5;

const NAMED_GROUPS_MAX: usize = 5;

/// How often on-call hears of a storm that grows or ebbs. The example routes have the same number.
pub(crate) const UPDATE_MS: u64 = 60_000;

/// Groups that cross together may take a few commits to fire.
const TOGETHER_MS: u64 = 2_000;

/// A storm that no group has joined for this long has stopped growing. With a long `for`, groups fire in batches that
/// are up to a lease apart.
const LULL_MS: u64 = 15_000;

/// Whether a group that fires now is one more of a storm that on-call has been told of, and that is still growing.
/// `starts_ms` has the beginning of each of its rule's open incidents.
pub(crate) fn is_growing(starts_ms: impl Iterator<Item = u64>, now_ms: u64) -> bool {
    let ages_ms = starts_ms.map(|start_ms| now_ms.saturating_sub(start_ms));
    let ages_ms: Vec<_> = ages_ms.filter(|age_ms| *age_ms < UPDATE_MS).collect();
    ages_ms.len() >= GROUPS_MIN
        && ages_ms.iter().any(|age_ms| *age_ms >= TOGETHER_MS)
        && ages_ms.iter().any(|age_ms| *age_ms < LULL_MS)
}

/// The storms under way. Each is of the alerts that the example routes put in one notification.
#[derive(Default)]
pub(crate) struct Storms(HashMap<(String, Kind), Arc<str>>);

impl Storms {
    pub fn among<'a>(alerts: impl Iterator<Item = &'a Arc<Alert>>) -> Self {
        let mut storms: HashMap<_, Vec<&Alert>> = HashMap::new();
        for alert in alerts.filter(|alert| alert.is_firing()) {
            key(alert).into_iter().for_each(|key| storms.entry(key).or_default().push(alert));
        }
        let large = storms.into_iter().filter(|(_, alerts)| alerts.len() >= GROUPS_MIN);
        Self(large.map(|(key, alerts)| (key, describe(alerts).into())).collect())
    }

    /// The storm that an alert is, or was, part of.
    pub fn of(&self, alert: &Alert) -> Option<&Arc<str>> {
        self.0.get(&key(alert)?)
    }
}

fn key(alert: &Alert) -> Option<(String, Kind)> {
    let rule =
        alert.labels.get("rule").filter(|_| !alert.group.is_empty() && !alert.labels.contains_key(PAGED_AS));
    Some((rule?.clone(), alert.kind))
}

/// `In region eu: 600 groups fire. The worst are acme (1204 of 15000), …`
fn describe(mut alerts: Vec<&Alert>) -> String {
    alerts.sort_by_key(|alert| Reverse(alert.damage()));
    let is_shared =
        |(name, value): &(&String, &String)| alerts.iter().all(|it| it.group.get(*name) == Some(value));
    let labels: Vec<_> = alerts[0].group.iter().filter(is_shared).collect();
    let shared =
        labels.iter().map(|(name, value)| format!("All with {name}={value:?}")).chain(place(&alerts));
    let shared = shared.collect::<Vec<_>>().join(". ");
    let name = |alert: &&Alert| {
        let own = alert.group.iter().filter(|label| !labels.contains(label));
        let values: Vec<_> = own.map(|(_, value)| value.escape_debug().to_string()).collect();
        let counts = alert.evidence.counts.as_ref().map(|counts| format!(" ({})", counts.in_brief()));
        values.join("/") + &counts.unwrap_or_default()
    };
    let worst: Vec<_> = alerts.iter().take(NAMED_GROUPS_MAX).map(name).collect();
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
