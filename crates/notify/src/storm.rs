//! Many groups of a rule that fire at once, and one sentence about them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use safezone_protocol::{Group, Tick};
use safezone_rules::Rule;

use crate::{Alert, Counts, OwnValue, PagingState, labels};

/// Fewer groups than this are read one by one.
const GROUPS_MIN: usize = 5;

const NAMED_GROUPS_MAX: usize = 5;

/// A storm of more groups than this takes too long to rank on the task that sends pages.
const RANKED_AT_ONCE_MAX: usize = 2000;

/// How long a ranking lasts at least, and for each group. That keeps the work to about a tenth of a core.
const RANKING_LASTS: Duration = Duration::from_millis(900);
const RANKING_LASTS_EACH: Duration = Duration::from_micros(20);

/// The storms under way, by rule.
pub(crate) type Storms = BTreeMap<String, Storm>;

pub(crate) struct Storm {
    /// How many groups fire in it.
    pub size: usize,
    /// `In region eu: 600 groups fire. The worst are acme (1204 of 15000), …`
    pub words: String,
}

/// The words of the storm that an alert is, or was, part of.
pub(crate) fn words_for<'a>(alert: &Alert, storms: &'a Storms) -> Option<&'a String> {
    storms.get(alert.rule()).filter(|_| !alert.group.is_empty()).map(|storm| &storm.words)
}

/// The last ranking of each rule's storm, which all receivers share.
#[derive(Default)]
pub(crate) struct StormCache(Mutex<HashMap<String, Ranking>>);

struct Ranking {
    size: usize,
    shared: String,
    worst: String,
    /// None while the next is being made on another thread.
    lasts_until: Option<Instant>,
}

impl StormCache {
    /// A rule's storm, if it has one. A large one's size is fresh, and the rest may be seconds old.
    /// `latest` gives a group's newest counts, and their tick.
    pub fn of(
        self: &Arc<Self>,
        paging: &PagingState,
        name: &str,
        latest: impl Fn(&Rule, &Group) -> Option<(Tick, Counts)> + Send + 'static,
    ) -> Option<Storm> {
        let (size, mut rankings) = (paging.open_count(name), self.lock());
        let Some(rule) = paging.rule(name).filter(|_| size >= GROUPS_MIN && !paging.is_loading(name)) else {
            rankings.remove(name);
            return None;
        };
        let alerts = || Vec::from_iter(paging.open_pages(name).cloned());
        let is_old = |ranking: &Ranking| ranking.lasts_until.is_some_and(|until| Instant::now() >= until);
        match rankings.get_mut(name) {
            Some(known) if !is_old(known) && (known.size == size || size > RANKED_AT_ONCE_MAX) => {}
            Some(known) if size > RANKED_AT_ONCE_MAX => {
                known.lasts_until = None;
                let (cache, rule, alerts) = (self.clone(), rule.clone(), alerts());
                tokio::task::spawn_blocking(move || {
                    let ranking = rank(&rule, &alerts, latest);
                    cache.lock().insert(rule.name, ranking);
                });
            }
            // Its first pages do not wait for the latest counts.
            None if size > RANKED_AT_ONCE_MAX => {
                let first = describe(&alerts(), |alert| alert.evidence.counts.clone());
                rankings.insert(name.to_owned(), Ranking { lasts_until: Some(Instant::now()), ..first });
            }
            _ => _ = rankings.insert(name.to_owned(), rank(rule, &alerts(), latest)),
        }
        let Ranking { shared, worst, .. } = &rankings[name];
        let colon = if shared.is_empty() { "" } else { ": " };
        Some(Storm { size, words: format!("{shared}{colon}{size} groups fire. The worst are {worst}") })
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, Ranking>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// In a gradual failure every group is just over the limit when it fires, so the ranking is by the `latest` counts.
fn rank(
    rule: &Rule,
    alerts: &[Arc<Alert>],
    latest: impl Fn(&Rule, &Group) -> Option<(Tick, Counts)>,
) -> Ranking {
    describe(alerts, |alert| {
        let latest = labels::group_of(rule, &alert.group).and_then(|group| latest(rule, &group));
        let newer = latest.filter(|(tick, _)| Some(*tick) > alert.evidence.cut_tick);
        newer.map(|(_, counts)| counts).or_else(|| alert.evidence.counts.clone())
    })
}

fn describe(alerts: &[Arc<Alert>], counts: impl Fn(&Alert) -> Option<Counts>) -> Ranking {
    let mut ranked: Vec<_> = alerts.iter().map(|alert| (&**alert, counts(alert))).collect();
    ranked.sort_by_key(|(_, counts)| Reverse(counts.as_ref().map(Counts::damage)));
    let is_shared = |(name, value): &(&str, &str)| alerts.iter().all(|it| it.group.get(name) == Some(value));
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
    let lasts = RANKING_LASTS.max(RANKING_LASTS_EACH * u32::try_from(alerts.len()).unwrap_or(u32::MAX));
    Ranking { size: alerts.len(), shared, worst: worst.join(", "), lasts_until: Some(Instant::now() + lasts) }
}

/// The site or else the region that is blamed for three quarters of the groups whose sites were compared.
fn place(alerts: &[Arc<Alert>]) -> Option<String> {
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
