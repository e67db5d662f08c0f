//! Many groups of a rule that fire at once, and one sentence about them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use itertools::Itertools;
use safezone_protocol::store::Stored;
use safezone_protocol::{Group, Tick};
use safezone_rules::Rule;

use crate::paging::{HeldPage, Id, Ids};
use crate::{Alert, Counts, Evidence, Kind, OwnValue, PagingState};

/// Fewer groups than this are read one by one.
pub(crate) const GROUPS_MIN: usize = safezone_protocol::Storm::INCIDENTS_MIN;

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
    pub size: u64,
    /// The pages that a notification of it begins with. Alertmanager lists them by their groups.
    pub firsts: Ids,
    /// `In region eu: 600 groups fire. The worst are acme (1204 of 15000), …`
    pub words: String,
}

pub(crate) fn is_in_one(alert: &Alert) -> bool {
    !alert.group.is_empty() || alert.kind == Kind::Storm
}

/// The words of the storm that an alert is, or was, part of.
pub(crate) fn words_for<'a>(alert: &Alert, storms: &'a Storms) -> Option<&'a String> {
    storms.get(alert.rule()).filter(|_| is_in_one(alert)).map(|storm| &storm.words)
}

/// The last ranking of each rule's storm, which all receivers share.
#[derive(Default)]
pub(crate) struct StormCache(Mutex<HashMap<String, Ranking>>);

struct Ranking {
    size: usize,
    firsts: Ids,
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
        let (size, mut rankings) =
            (usize::try_from(paging.open_ids(name).len()).unwrap_or(usize::MAX), self.lock());
        let Some(rule) = paging.rule(name).filter(|_| size >= GROUPS_MIN) else {
            rankings.remove(name);
            return None;
        };
        let pages =
            |most| Vec::from_iter(paging.open_pages(name).take(most).map(|(id, page)| (id, page.clone())));
        let is_old = |ranking: &Ranking| ranking.lasts_until.is_some_and(|until| Instant::now() >= until);
        match rankings.get_mut(name) {
            Some(known) if !is_old(known) && (known.size == size || size > RANKED_AT_ONCE_MAX) => {}
            Some(known) if size > RANKED_AT_ONCE_MAX => {
                known.lasts_until = None;
                let (cache, rule, stored, pages) =
                    (self.clone(), rule.clone(), paging.stored().clone(), pages(size));
                tokio::task::spawn_blocking(move || {
                    let ranking = rank(&rule, &stored, &pages, latest);
                    cache.lock().insert(rule.name, ranking);
                });
            }
            // Its first pages do not wait for the whole of it to be ranked.
            None if size > RANKED_AT_ONCE_MAX => {
                let first = rank(rule, paging.stored(), &pages(RANKED_AT_ONCE_MAX), |_, _| None);
                rankings.insert(name.to_owned(), Ranking { lasts_until: Some(Instant::now()), ..first });
            }
            _ => _ = rankings.insert(name.to_owned(), rank(rule, paging.stored(), &pages(size), latest)),
        }
        let Ranking { shared, worst, firsts, .. } = &rankings[name];
        let colon = if shared.is_empty() { "" } else { ": " };
        Some(Storm {
            size: size as u64,
            firsts: firsts.clone(),
            words: format!("{shared}{colon}{size} groups fire. The worst are {worst}"),
        })
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, Ranking>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// In a gradual failure every group is just over the limit when it fires, so the ranking is by the `latest` counts.
fn rank(
    rule: &Rule,
    stored: &Stored,
    pages: &[(Id, HeldPage)],
    latest: impl Fn(&Rule, &Group) -> Option<(Tick, Counts)>,
) -> Ranking {
    let weigh = |(id, page): &(Id, HeldPage)| {
        let group = page.group();
        let newest = latest(rule, &group).into_iter().chain(page.counts()).max_by_key(|(tick, _)| *tick);
        (group, *id, newest.map(|(_, counts)| counts))
    };
    let groups = Vec::from_iter(pages.iter().map(weigh));
    let labels =
        Vec::from_iter(groups[0].0.0.iter().filter(|label| groups.iter().all(|it| it.0.0.contains(label))));
    // The sites are compared for only the first groups of a storm.
    let evidence =
        pages.iter().take(RANKED_AT_ONCE_MAX).map(|(id, page)| page.firing(&rule.name, *id, stored).evidence);
    let site = pages.last().and_then(|(id, page)| page.firing(&rule.name, *id, stored).incident?.storm?.site);
    let site = site.map(|site| safezone_store::render::name(site, &stored.fleet));
    let shared = labels
        .iter()
        .map(|(name, value)| format!("All with {name}={value:?}"))
        .chain(place(evidence, site))
        .join(". ");
    let name = |(group, _, counts): &(Group, Id, Option<Counts>)| {
        let values = group
            .0
            .iter()
            .filter(|label| !labels.contains(label))
            .map(|(_, value)| value.escape_debug())
            .join("/");
        values + &counts.as_ref().map(|counts| format!(" ({})", counts.in_brief())).unwrap_or_default()
    };
    let worst = groups
        .iter()
        .k_smallest_by_key(NAMED_GROUPS_MAX, |it| (Reverse(it.2.as_ref().map(Counts::damage)), &it.0));
    let firsts = groups.iter().k_smallest_by_key(RANKED_AT_ONCE_MAX, |it| &it.0).map(|it| it.1).collect();
    let lasts = RANKING_LASTS.max(RANKING_LASTS_EACH * u32::try_from(pages.len()).unwrap_or(u32::MAX));
    Ranking {
        size: pages.len(),
        firsts,
        shared,
        worst: worst.map(name).join(", "),
        lasts_until: Some(Instant::now() + lasts),
    }
}

/// The site or else the region that is blamed for three quarters of the groups whose sites were compared. Groups that are too
/// small to blame a site may have done so together, as their storm began, and that is its `site`.
fn place(evidence: impl Iterator<Item = Evidence>, site: Option<String>) -> Option<String> {
    let compared = Vec::from_iter(evidence.filter(|it| it.blame.is_some()));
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
    match (sites.or(site.filter(|_| regions.is_none())), regions) {
        (Some(sites), Some(regions)) => Some(format!("In region {regions}, at {sites}")),
        (None, Some(regions)) => Some(format!("In region {regions}")),
        (Some(sites), None) => Some(format!("At {sites}")),
        (None, None) => is_most(everywhere).then(|| "Everywhere".into()),
    }
}
