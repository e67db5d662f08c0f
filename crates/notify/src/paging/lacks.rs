//! For how long a rule's SAFE may rest on input that it lacks.
//!
//! The kernel keeps an incident open through such a SAFE if the input is that of a site at fault. Nobody knows which sites
//! were at fault for a page that the store has forgotten, so that one waits whichever they are.

use std::collections::{BTreeMap, BTreeSet};

use safezone_protocol::store::Stored;
use safezone_protocol::timing::{ABSENCE_TICKS, PROMISE_MS};
use safezone_protocol::{Change, GapKind, Reason, SiteId, Status, TICK_MS};
use safezone_rules::Rule;

/// Shippers take a second to find a site that has returned, and their records are then judged within the usual time.
const RETURN_MS: u64 = 1000 + PROMISE_MS;

#[derive(Clone, Debug, Default)]
pub(super) struct Lacks {
    /// The sites that have been missing or on maintenance, and in no cut since.
    away: BTreeSet<SiteId>,
    /// Those on maintenance, each with the end of its two minutes.
    excused: BTreeMap<SiteId, u64>,
    is_refusing: bool,
    /// Until when a site that is back may lack records.
    filled_ms: u64,
}

impl Lacks {
    /// Takes in the rule's own next change. The pager is not given the inputs of its cuts, only the sites that those lack.
    pub fn note(&mut self, now_ms: u64, rule: &Rule, change: &Change, stored: &Stored) {
        let statuses = || change.scopes.iter().map(|it| &it.status).chain([&change.status]);
        let cuts = || statuses().filter_map(Status::decision).map(|it| &it.cut);
        let mut away = BTreeSet::from_iter(cuts().flat_map(|cut| &cut.excluded).copied());
        for &site in &away {
            self.excused.entry(site).or_insert(now_ms + ABSENCE_TICKS * TICK_MS);
        }
        if let Status::Uncertain { missing, .. } = &change.status {
            away.extend(missing);
        }
        // A change with no cut, or with that of one region alone, does not show that a site is back.
        let is_of_one_scope = rule.is_grouped() && change.scopes.is_empty();
        if cuts().next().is_some() && !(is_of_one_scope && matches!(change.status, Status::Firing(_))) {
            let is_member =
                |site: &SiteId| stored.fleet.sites.get(site.index()).is_some_and(|it| !it.retired);
            if std::mem::take(&mut self.away).difference(&away).any(is_member) {
                // A rule with a long `for` may be judged only once in a lease.
                let unjudged_ms = rule.for_ms.min(stored.rules.set.lease_ms());
                self.filled_ms = self.filled_ms.max(now_ms + RETURN_MS + unjudged_ms);
            }
            self.excused.retain(|site, _| away.contains(site));
        }
        self.away.append(&mut away);
        if std::mem::replace(&mut self.is_refusing, statuses().any(is_refusal)) {
            self.filled_ms = self.filled_ms.max(now_ms + rule.span_ticks().min(ABSENCE_TICKS) * TICK_MS);
        }
    }

    /// From when a SAFE shows a recovery.
    pub fn end_ms(&self) -> u64 {
        self.excused.values().copied().fold(self.filled_ms, u64::max)
    }
}

fn is_refusal(status: &Status) -> bool {
    match status {
        Status::Uncertain { reason: Reason::LateRecords(_) | Reason::NoKeys(_), .. } => true,
        Status::Uncertain { reason: Reason::Incomplete(_, cause), .. } => cause.kind() == GapKind::Refused,
        _ => false,
    }
}
