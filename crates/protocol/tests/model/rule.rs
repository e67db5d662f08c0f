//! The one rule of a check. Its value crosses once, at the first site, and stays across.

use std::collections::BTreeSet;
use std::sync::Arc;

use safezone_protocol::advice::{Advice, Advise, Situation};
use safezone_protocol::coordinator::Coordinator;
use safezone_protocol::store::Fleet;
use safezone_protocol::timing::{PROMISE_MS, Schedule};
use safezone_protocol::{Bounds, Group, GroupSums, Tick};
use safezone_rules::{GroupKey, RuleSet};

use crate::fault::Fault;
use crate::world::{LEASE_MS, SITES};

/// Far more than a site of a cramped rule has credit for.
const FLOOD_KEYS: usize = 80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Plain,
    /// With a `for` of this many milliseconds.
    Waiting(u64),
    /// By customer. Only `acme` crosses.
    Keyed,
    /// The same with room for only one key in a query, and no policy to spare the kernel any.
    Cramped,
    /// By customer, with a `for`.
    KeyedWaiting(u64),
    /// By region, with one site in each.
    Regional,
}

impl Rule {
    /// The rule, with `edit` as one more line.
    pub fn parse(self, edit: &str) -> Arc<RuleSet> {
        let options = match self {
            Self::Plain => String::new(),
            Self::Waiting(for_ms) => format!("for = '{for_ms}ms'"),
            Self::Keyed | Self::Cramped => "by = ['customer']".to_owned(),
            Self::KeyedWaiting(for_ms) => format!("by = ['customer']\nfor = '{for_ms}ms'"),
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
            {options}
            {edit}"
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
    pub fn groups(is_across: bool, host: usize, faults: &BTreeSet<Fault>) -> Arc<GroupSums> {
        let mut rows = vec![("acme".to_owned(), Self::sums(is_across)), ("bolt".into(), Self::sums(false))];
        if host == 0 && faults.contains(&Fault::KeyTurnedAway) {
            rows.remove(0);
        }
        if faults.contains(&Fault::Junk) || (host == 0 && faults.contains(&Fault::Flood)) {
            // These are further across than acme, so they get the credit.
            let sums = if host == 0 { vec![9_000_000, 1, 0] } else { vec![1, 9_000_000, 0] };
            rows.extend((0..FLOOD_KEYS).map(|nth| (format!("flood-{nth:02}"), sums.clone())));
        }
        Arc::new(GroupSums::from_rows(3, rows.iter().map(|(name, sums)| (GroupKey::new([name]), sums))))
    }

    /// The alert that crosses, and one that never does.
    pub fn alerts(self) -> (Group, Option<Group>) {
        let group = |label: &str, value: &str| Group([(label.into(), value.into())].into());
        match self {
            Self::Plain | Self::Waiting(_) => (Group::default(), None),
            Self::Keyed | Self::Cramped | Self::KeyedWaiting(_) => {
                (group("customer", "acme"), Some(group("customer", "bolt")))
            }
            Self::Regional => (group("site.region", "eu"), Some(group("site.region", "us"))),
        }
    }

    pub fn is_keyed(self) -> bool {
        matches!(self, Self::Keyed | Self::Cramped | Self::KeyedWaiting(_))
    }

    pub fn set_up(self, coordinator: &mut Coordinator) {
        if self == Self::Cramped {
            coordinator.set_bounds(Bounds { statements: 1, ..Bounds::default() });
            coordinator.set_adviser(Arc::new(NoAdvice));
        }
    }

    pub fn for_ms(self) -> u64 {
        if let Self::Waiting(for_ms) | Self::KeyedWaiting(for_ms) = self { for_ms } else { 0 }
    }

    /// The last judged tick that has ended by an instant.
    pub fn last_judged(self, unix_ms: u64) -> Tick {
        let Schedule { beat_ticks, heartbeat_ticks, .. } = Schedule::for_lease(LEASE_MS);
        let ended = Tick::at(unix_ms) - 1;
        ended - ended.0 % if self.for_ms() >= LEASE_MS { heartbeat_ticks } else { beat_ticks }
    }

    /// How long it may take to fire, beyond its `for`.
    pub fn deadline_ms(self) -> u64 {
        if self.for_ms() >= LEASE_MS { 2 * LEASE_MS } else { PROMISE_MS }
    }
}

#[derive(Debug)]
struct NoAdvice;

impl Advise for NoAdvice {
    fn advise(&self, _: Situation<'_>) -> Option<Advice> {
        None
    }
}
