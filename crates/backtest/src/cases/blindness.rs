//! What keeps a rule from being SAFE because it can see nothing: a fleet's `no_sites` and `no_keys`.

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::{GroupBy, Rule};

use super::input::{Arrivals, GroupValues};

pub(super) struct Blindness<'a> {
    rule: &'a Rule,
    /// Each set of the rule's sites, by its values of the site labels in `by`.
    scopes: BTreeMap<Vec<String>, Scope>,
}

/// The ticks at which a set of sites takes records with a key, and records that lack only that.
#[derive(Default)]
struct Scope {
    keyed: BTreeSet<u64>,
    keyless: BTreeSet<u64>,
}

impl<'a> Blindness<'a> {
    /// The fleet is the sites that the inputs name, or one site with no labels if there are no inputs.
    pub fn new(rule: &'a Rule, all: &[Arrivals]) -> Self {
        let mut scopes = BTreeMap::<_, Scope>::new();
        if all.is_empty() {
            let site = BTreeMap::from([("name".into(), "site-0".into())]);
            scopes.extend(scope_of(rule, &site).map(|labels| (labels, Scope::default())));
        }
        for arrivals in all {
            let Some(labels) = scope_of(rule, arrivals.site()) else { continue };
            let scope = scopes.entry(labels).or_default();
            match arrivals.has_key(rule) {
                Some(true) => scope.keyed.extend(arrivals.ticks()),
                Some(false) => scope.keyless.extend(arrivals.ticks()),
                None => {}
            }
        }
        Self { rule, scopes }
    }

    /// Why the rule has no sites, if it has none.
    pub fn no_sites(&self) -> Option<&'static str> {
        self.scopes
            .is_empty()
            .then_some("no input has a `site` that the rule selects; one with `times = 0` will do")
    }

    /// Why the records in the window show nothing, over the sites of one group or of any.
    pub fn no_keys(&self, group: Option<&GroupValues>, now: u64) -> Option<&'static str> {
        let is_of_group = |labels: &[String]| {
            group.is_none_or(|group| {
                let of_sites =
                    group.iter().zip(&self.rule.by).filter(|(_, by)| matches!(by, GroupBy::SiteLabel(_)));
                of_sites.map(|(value, _)| value).eq(labels)
            })
        };
        let first = self.rule.span_at(now).start;
        let holds = |ticks: &BTreeSet<u64>| ticks.range(first..).next().is_some_and(|tick| *tick <= now);
        let is_blind = |scope: &Scope| holds(&scope.keyless) && !holds(&scope.keyed);
        let found = self.scopes.iter().any(|(labels, scope)| is_of_group(labels) && is_blind(scope));
        found.then_some("no record has the fields in `by`")
    }
}

/// `None` if the rule does not select the site, or the site lacks a label that the rule is grouped by.
fn scope_of(rule: &Rule, site: &BTreeMap<String, String>) -> Option<Vec<String>> {
    if rule.sites.as_ref().is_some_and(|sites| !sites.matches(site)) {
        return None;
    }
    let label = |by: &GroupBy| match by {
        GroupBy::SiteLabel(name) => Some(site.get(name).cloned()),
        GroupBy::Field(_) => None,
    };
    rule.by.iter().filter_map(label).collect()
}
