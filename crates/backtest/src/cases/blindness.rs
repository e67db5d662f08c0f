//! What keeps a rule from being SAFE because it can see nothing: a fleet's `no_sites` and `no_keys`.

use std::collections::{BTreeMap, BTreeSet};

use safezone_protocol::Tick;
use safezone_rules::{GroupBy, Rule, RuleSet};
use safezone_site::window::Absences;

use super::input::{Arrivals, GroupValues};

type Labels = BTreeMap<String, String>;

/// What each site's own code makes of the fields that come and go, after each tick at which it takes records.
pub(super) struct Fields<'a> {
    rules: &'a RuleSet,
    sites: BTreeMap<&'a Labels, BTreeMap<u64, Absences>>,
}

pub(super) struct Blindness<'a> {
    rule: &'a Rule,
    fields: &'a Fields<'a>,
    /// Each set of the rule's sites, by its values of the site labels in `by`.
    scopes: BTreeMap<Vec<String>, BTreeMap<&'a Labels, Keys>>,
}

/// The ticks at which a site takes records with a key, and records that lack only that.
#[derive(Default)]
struct Keys {
    keyed: BTreeSet<u64>,
    keyless: BTreeSet<u64>,
}

impl<'a> Fields<'a> {
    pub fn new(rules: &'a RuleSet, all: &'a [Arrivals]) -> Self {
        let mut inputs = BTreeMap::<_, Vec<_>>::new();
        for arrivals in all {
            let panes = arrivals.ticks().iter().map(|&tick| (tick, &arrivals.fields));
            inputs.entry(arrivals.site()).or_default().extend(panes);
        }
        let mut sites = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (site, mut panes) in inputs {
            panes.sort_by_key(|(tick, _)| *tick);
            // The records of one tick are one batch, so that the order of the inputs does not matter.
            let mut absences = Absences::new(rules);
            for batch in panes.chunk_by(|a, b| a.0 == b.0) {
                let (tick, mut pane) = (batch[0].0, batch[0].1.clone());
                batch[1..].iter().for_each(|(_, other)| pane.add(other));
                absences.push(Tick(tick), rules, &pane);
                sites.entry(site).or_default().insert(tick, absences.clone());
            }
        }
        Self { rules, sites }
    }
}

impl<'a> Blindness<'a> {
    /// The fleet is the sites that the inputs name, or one site with no labels if there are no inputs.
    pub fn new(rule: &'a Rule, all: &'a [Arrivals], fields: &'a Fields) -> Self {
        let mut scopes = BTreeMap::<_, BTreeMap<_, Keys>>::new();
        if all.is_empty() {
            let site = BTreeMap::from([("name".into(), "site-0".into())]);
            scopes.extend(scope_of(rule, &site).map(|labels| (labels, BTreeMap::new())));
        }
        for arrivals in all {
            let Some(labels) = scope_of(rule, arrivals.site()) else { continue };
            let keys = scopes.entry(labels).or_default().entry(arrivals.site()).or_default();
            match arrivals.has_key(rule) {
                Some(true) => keys.keyed.extend(arrivals.ticks()),
                Some(false) => keys.keyless.extend(arrivals.ticks()),
                None => {}
            }
        }
        Self { rule, fields, scopes }
    }

    /// Why the rule has no sites, if it has none.
    pub fn no_sites(&self) -> Option<&'static str> {
        self.scopes
            .is_empty()
            .then_some("no input has a `site` that the rule selects; one with `times = 0` will do")
    }

    /// Why the records in the window show nothing, over the sites of one group or of any.
    pub fn no_keys(&self, group: Option<&GroupValues>, now: u64) -> Option<String> {
        let is_of_group = |labels: &[String]| {
            group.is_none_or(|group| {
                let of_sites =
                    group.iter().zip(&self.rule.by).filter(|(_, by)| matches!(by, GroupBy::SiteLabel(_)));
                of_sites.map(|(value, _)| value).eq(labels)
            })
        };
        let mut scopes = self.scopes.iter().filter(|(labels, _)| is_of_group(labels));
        let (Fields { rules, sites: absences }, first) = (self.fields, self.rule.span_at(now).start);
        let holds = |ticks: &BTreeSet<u64>| ticks.range(first..).next().is_some_and(|tick| *tick <= now);
        scopes.find_map(|(_, sites)| {
            let latest = sites.keys().filter_map(|site| absences.get(site)?.range(..=now).next_back());
            let mut gaps = latest.flat_map(|(_, it)| it.gaps(rules, self.rule, Tick(now)));
            if let Some(gap) = gaps.find(|gap| gap.is_growing) {
                return Some(format!("records lack the required field `{}`", gap.cause.field()?));
            }
            let is_blind =
                sites.values().any(|it| holds(&it.keyless)) && !sites.values().any(|it| holds(&it.keyed));
            is_blind.then(|| "no record has the fields in `by`".into())
        })
    }
}

/// `None` if the rule does not select the site, or the site lacks a label that the rule is grouped by.
fn scope_of(rule: &Rule, site: &Labels) -> Option<Vec<String>> {
    if rule.sites.as_ref().is_some_and(|sites| !sites.matches(site)) {
        return None;
    }
    let label = |by: &GroupBy| match by {
        GroupBy::SiteLabel(name) => Some(site.get(name).cloned()),
        GroupBy::Field(_) => None,
    };
    rule.by.iter().filter_map(label).collect()
}
