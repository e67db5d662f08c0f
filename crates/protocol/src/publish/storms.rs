//! Tells the incidents of a storm from lone ones as they open. That is stored with each, so its page's labels never change.

use std::collections::BTreeMap;

use safezone_rules::Rule;

use crate::blame::Blame;
use crate::store::Fleet;
use crate::{Decision, SiteId, Storm};

/// Incidents that open further apart than this have nothing to do with each other.
const APART_MS: u64 = 60_000;

/// One rule's incidents of the last minute, in this term.
#[derive(Clone, Debug, Default)]
pub(super) struct Storms {
    /// Oldest first, each with when its last incident opened.
    storms: Vec<(Storm, u64)>,
    /// There are fewer than [`Storm::INCIDENTS_MIN`].
    lone: Vec<Lone>,
}

#[derive(Clone, Debug)]
struct Lone {
    group: u128,
    at_ms: u64,
    blamed: Vec<SiteId>,
}

impl Storms {
    /// Only incidents that are still open can begin a storm, so one group that comes and goes begins none.
    pub fn forget_ended(&mut self, is_open: impl Fn(u128) -> bool) {
        self.lone.retain(|it| is_open(it.group));
    }

    /// Takes in an incident of the group with this digest. Gives the storm that it joins or begins.
    pub fn take(
        &mut self,
        group: u128,
        at_ms: u64,
        (rule, found, fleet): (&Rule, &Decision, &Fleet),
    ) -> Option<Storm> {
        self.storms.retain(|(_, last_ms)| at_ms <= last_ms + APART_MS);
        self.lone.retain(|it| at_ms <= it.at_ms + APART_MS);
        let may_come_from =
            |site: &SiteId| !found.compares_sites || found.movers.iter().any(|it| it.site == *site);
        if let Some((storm, last_ms)) =
            self.storms.iter_mut().find(|(it, _)| it.site.iter().all(may_come_from))
        {
            *last_ms = at_ms.max(*last_ms);
            return Some(*storm);
        }
        self.lone.push(Lone { group, at_ms, blamed: blamed(rule, found, fleet) });
        if self.lone.len() < Storm::INCIDENTS_MIN {
            return None;
        }
        let mut counts = BTreeMap::<_, usize>::new();
        self.lone.drain(..).flat_map(|it| it.blamed).for_each(|site| *counts.entry(site).or_default() += 1);
        counts.retain(|_, incidents| *incidents > Storm::INCIDENTS_MIN / 2);
        let site = counts.keys().next().copied().filter(|site| counts.len() == 1 && may_come_from(site));
        let storm = Storm { since_unix_s: u32::try_from(at_ms / 1000).unwrap_or(u32::MAX), site };
        self.storms.push((storm, at_ms));
        Some(storm)
    }
}

fn blamed(rule: &Rule, found: &Decision, fleet: &Fleet) -> Vec<SiteId> {
    let own_rule = found.limit.map(|own| rule.judged_by(own));
    let blame = Blame::new(own_rule.as_ref().unwrap_or(rule), found, fleet.members().count());
    let is_blamed = |site: &&_| blame.as_ref().is_some_and(|it| it.falls_on_site(site));
    found.movers.iter().filter(is_blamed).map(|it| it.site).collect()
}

#[cfg(test)]
mod tests {
    use safezone_rules::RuleSet;

    use super::*;
    use crate::Mover;

    /// A tenth of the records of three equal sites fail: all of them at this one, or else everywhere.
    fn failure(site: Option<u32>) -> Decision {
        let mover =
            |site| Mover { site: SiteId(site), moved_by: 0.1, own_value: Some(0.3), sums: vec![1000, 300] };
        let (movers, sums) = (site.into_iter().map(mover).collect(), vec![3000, 300]);
        Decision { value: Some(0.1), across: true, compares_sites: true, movers, sums, ..Decision::default() }
    }

    /// For incidents that open at these seconds: how many in a row are in each storm, or in none.
    fn storms_of(
        incidents: impl IntoIterator<Item = (u64, Decision)>,
        are_open: bool,
    ) -> Vec<(usize, Option<Storm>)> {
        let rule = "fields.x.type = 'number'\nrule = [{ name = 'r', value = 'mean(x > 0)', above = 0.05 }]";
        let (rules, fleet) = (RuleSet::parse(rule).unwrap(), Fleet::of(["a", "b", "c"].map(String::from)));
        let mut storms = Storms::default();
        let take = |(group, (at_s, found)): (u128, (u64, Decision))| {
            storms.forget_ended(|_| are_open);
            storms.take(group, 1000 * at_s, (&rules.rules()[0], &found, &fleet))
        };
        let taken = Vec::from_iter((0..).zip(incidents).map(take));
        taken.chunk_by(PartialEq::eq).map(|same| (same.len(), same[0])).collect()
    }

    #[test]
    fn a_storm_at_one_site_takes_in_what_may_come_from_there_until_a_minute_has_passed_without_that() {
        let uncompared = Decision { compares_sites: false, ..failure(None) };
        let later =
            [(10, failure(Some(2))), (20, uncompared), (70, failure(Some(1))), (131, failure(Some(1)))];
        let storm = Some(Storm { since_unix_s: 4, site: Some(SiteId(1)) });
        let incidents = (0..6).map(|at_s| (at_s, failure(Some(1)))).chain(later);
        assert_eq!(storms_of(incidents, true), [(4, None), (2, storm), (1, None), (2, storm), (1, None)]);
    }

    #[test]
    fn a_storm_that_is_everywhere_or_at_several_sites_names_none() {
        for sites in [[None; 6], [0, 1, 2, 2, 0, 1].map(Some)] {
            let storms = storms_of((0..).zip(sites.map(failure)), true);
            assert_eq!(storms, [(4, None), (2, Some(Storm { since_unix_s: 4, site: None }))]);
        }
    }

    #[test]
    fn incidents_that_are_far_apart_or_have_ended_make_no_storm() {
        let every = |seconds: u64| (0..20).map(move |nth| (seconds * nth, failure(Some(0))));
        assert_eq!([storms_of(every(16), true), storms_of(every(1), false)], [[(20, None)]; 2]);
    }
}
