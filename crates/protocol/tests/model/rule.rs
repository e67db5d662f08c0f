//! The one rule of a check. Its value crosses once, at the first site, and stays across.

use std::sync::Arc;

use safezone_protocol::store::Fleet;
use safezone_protocol::timing::PROMISE_MS;
use safezone_protocol::{Group, GroupSums};
use safezone_rules::{GroupKey, RuleSet};

use crate::world::{LEASE_MS, SITES};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Plain,
    /// With a `for` of this many milliseconds.
    Waiting(u64),
    /// By customer. Only `acme` crosses.
    Keyed,
    /// By region, with one site in each.
    Regional,
}

impl Rule {
    pub fn parse(self) -> Arc<RuleSet> {
        let options = match self {
            Self::Plain => String::new(),
            Self::Waiting(for_ms) => format!("for = '{for_ms}ms'"),
            Self::Keyed => "by = ['customer']".to_owned(),
            Self::Regional => "by = ['site.region']".to_owned(),
        };
        let source = format!(
            "lease = '{LEASE_MS}ms'
            fields.origin = {{ type = 'category', values = ['east', 'west'] }}
            fields.customer.type = 'string'
            [[rule]]
            name = 'concentration'
            value = 'entropy(origin)'
            below = 0.8
            {options}"
        );
        Arc::new(RuleSet::parse(&source).unwrap())
    }

    pub fn fleet() -> Arc<Fleet> {
        let mut fleet = Fleet::of((0..SITES).map(|site| format!("site-{site}")));
        for (member, region) in fleet.sites.iter_mut().zip(["eu", "us"]) {
            member.labels.insert("region".into(), region.into());
        }
        Arc::new(fleet)
    }

    /// A site's sums.
    pub fn sums(is_across: bool) -> Vec<i128> {
        vec![if is_across { 900_000 } else { 50_000 }, 50_000, 0]
    }

    /// A site's sums for each customer.
    pub fn groups(is_across: bool) -> Arc<GroupSums> {
        let rows = [("acme", Self::sums(is_across)), ("bolt", Self::sums(false))];
        Arc::new(GroupSums::from_rows(3, rows.iter().map(|(name, sums)| (GroupKey::new([name]), sums))))
    }

    /// The alert that crosses, and one that never does.
    pub fn alerts(self) -> (Group, Option<Group>) {
        let group = |label: &str, value: &str| Group(vec![(label.into(), value.into())]);
        match self {
            Self::Plain | Self::Waiting(_) => (Group::default(), None),
            Self::Keyed => (group("customer", "acme"), Some(group("customer", "bolt"))),
            Self::Regional => (group("site.region", "eu"), Some(group("site.region", "us"))),
        }
    }

    pub fn for_ms(self) -> u64 {
        if let Self::Waiting(for_ms) = self { for_ms } else { 0 }
    }

    /// How long it may take to fire, beyond its `for`.
    pub fn deadline_ms(self) -> u64 {
        if self.for_ms() >= LEASE_MS { 2 * LEASE_MS } else { PROMISE_MS }
    }
}
