//! Tells the incidents of a storm from lone ones as they open. That is stored with each, so its page's labels never change.

use std::collections::BTreeSet;

use safezone_rules::Rule;

use crate::status::blame::Blame;
use crate::store::Fleet;
use crate::{Decision, Mover, SiteId, Storm};

/// Incidents that open further apart than this have nothing to do with each other.
const APART_MS: u64 = 60_000;

/// One rule's incidents of the last minute, in this term.
#[derive(Clone, Debug, Default)]
pub(super) struct Storms {
    /// Oldest first.
    storms: Vec<Raging>,
    /// There are fewer than [`Storm::INCIDENTS_MIN`].
    lone: Vec<Lone>,
}

#[derive(Clone, Debug)]
struct Raging {
    storm: Storm,
    /// When its last incident opened, and how many are open.
    last_ms: u64,
    open: usize,
    /// How many it has had, with any lone ones that led up to it.
    count: usize,
}

#[derive(Clone, Debug)]
struct Lone {
    group: u128,
    at_ms: u64,
    sums: Vec<i128>,
    movers: Vec<Mover>,
}

impl Storms {
    /// Only incidents that are still open can begin a storm, so one group that comes and goes begins none.
    pub fn forget_ended(&mut self, is_open: impl Fn(u128) -> bool) {
        self.lone.retain(|it| is_open(it.group));
    }

    /// One of this storm's incidents has ended. The storm ends with the last, since on-call's page may resolve then.
    /// One that had enough is remembered, so that customers who fail on and off begin the next at once.
    pub fn note_end(&mut self, storm: Storm) {
        self.storms.retain_mut(|it| {
            it.open -= usize::from(it.storm == storm);
            it.open > 0 || it.count >= Storm::INCIDENTS_MIN
        });
    }

    /// Takes in an incident of the group with this digest. Gives the storm that it joins or begins.
    pub fn take(
        &mut self,
        group: u128,
        at_ms: u64,
        (rule, found, fleet): (&Rule, &Decision, &Fleet),
    ) -> Option<Storm> {
        self.storms.retain(|it| at_ms <= it.last_ms + APART_MS);
        self.lone.retain(|it| at_ms <= it.at_ms + APART_MS);
        let may_come_from = |site: &SiteId| may_come_from(*site, (rule, found, fleet));
        if let Some(raging) = self.storms.iter_mut().find(|it| it.storm.site.iter().all(may_come_from)) {
            if raging.open == 0 {
                raging.storm.since_unix_s = unix_s(at_ms).max(raging.storm.since_unix_s.saturating_add(1));
                raging.count = 0;
            }
            (raging.last_ms, raging.open, raging.count) =
                (at_ms.max(raging.last_ms), raging.open + 1, raging.count + 1);
            return Some(raging.storm);
        }
        self.lone.push(Lone { group, at_ms, sums: found.sums.clone(), movers: found.movers.clone() });
        if self.lone.len() < Storm::INCIDENTS_MIN {
            return None;
        }
        let mut lone = std::mem::take(&mut self.lone);
        lone.retain(|it| it.sums.len() == found.sums.len());
        let suspects = BTreeSet::from_iter(lone.iter().flat_map(|it| &it.movers).map(|it| it.site));
        let own_rule = found.limit.map(|own| rule.judged_by(own));
        let (rule, sites) = (own_rule.as_ref().unwrap_or(rule), fleet.members().count());
        let blamed = Vec::from_iter(suspects.into_iter().filter(|it| is_blamed(*it, &lone, rule, sites)));
        let site = blamed.first().copied().filter(|site| blamed.len() == 1 && may_come_from(site));
        let storm = Storm { since_unix_s: unix_s(at_ms), site };
        self.storms.push(Raging { storm, last_ms: at_ms, open: 1, count: Storm::INCIDENTS_MIN });
        Some(storm)
    }
}

fn unix_s(unix_ms: u64) -> u32 {
    u32::try_from(unix_ms / 1000).unwrap_or(u32::MAX)
}

/// Whether a site moved an incident's value, and its page does not blame other sites alone.
fn may_come_from(site: SiteId, (rule, found, fleet): (&Rule, &Decision, &Fleet)) -> bool {
    let blames_only_others = |own: &Mover| {
        let own_rule = found.limit.map(|own| rule.judged_by(own));
        Blame::new(own_rule.as_ref().unwrap_or(rule), found, fleet.members().count()).is_some_and(|blame| {
            !blame.falls_on_site(own) && found.movers.iter().any(|it| blame.falls_on_site(it))
        })
    };
    let own = found.movers.iter().find(|it| it.site == site);
    !found.compares_sites || own.is_some_and(|own| found.movers.len() == 1 || !blames_only_others(own))
}

/// Whether a site moved most of these incidents, and is to blame for those taken together. A storm begins with the smallest
/// groups, each of which has too few failures to tell.
fn is_blamed(site: SiteId, incidents: &[Lone], rule: &Rule, sites: usize) -> bool {
    let moved = incidents.iter().filter_map(|it| Some((it.movers.iter().find(|it| it.site == site)?, it)));
    let (own, all): (Vec<_>, Vec<_>) = moved.map(|(mover, it)| (&mover.sums[..], &it.sums[..])).unzip();
    let add_up = |parts: &[&[i128]]| {
        Vec::from_iter((0..parts[0].len()).map(|nth| parts.iter().map(|it| it[nth]).sum()))
    };
    if own.len() <= Storm::INCIDENTS_MIN / 2 || all[0].len() != rule.condition.dims() {
        return false;
    }
    let (own, sums) = (add_up(&own), add_up(&all));
    let movers = vec![Mover { site, moved_by: 0.0, own_value: rule.condition.estimate(&own), sums: own }];
    let (value, across, compares_sites) = (rule.condition.estimate(&sums), true, true);
    let together = Decision { value, across, compares_sites, sums, movers, ..Decision::default() };
    // Each choice among the incidents is one more way for chance to single a site out.
    Blame::new(rule, &together, sites << incidents.len())
        .is_some_and(|it| it.falls_on_site(&together.movers[0]))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::RngExt;
    use proptest::test_runner::{RngAlgorithm, TestRng};
    use safezone_rules::RuleSet;

    use super::*;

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
        let (rules, fleet) =
            (RuleSet::parse(rule).unwrap(), Fleet::of((0..8).map(|site| format!("s{site}"))));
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
    fn an_incident_whose_page_blames_only_another_site_does_not_join_although_the_storms_site_has_a_few_of_its_failures()
     {
        let with_some_at_first = |failures: i128| {
            let mut found = failure(Some(2));
            found.movers.push(Mover {
                site: SiteId(1),
                moved_by: 0.01,
                own_value: None,
                sums: vec![1000, failures],
            });
            found.sums[1] += failures;
            found
        };
        let later = [(10, with_some_at_first(3)), (11, with_some_at_first(300))];
        let storm = Some(Storm { since_unix_s: 4, site: Some(SiteId(1)) });
        let incidents = (0..5).map(|at_s| (at_s, failure(Some(1)))).chain(later);
        assert_eq!(storms_of(incidents, true), [(4, None), (1, storm), (1, None), (1, storm)]);
    }

    #[test]
    fn a_storm_that_is_everywhere_or_at_several_sites_names_none() {
        for sites in [[None; 6], [0, 1, 2, 2, 0, 1].map(Some)] {
            let storms = storms_of((0..).zip(sites.map(failure)), true);
            assert_eq!(storms, [(4, None), (2, Some(Storm { since_unix_s: 4, site: None }))]);
        }
    }

    /// Each group has ten records at each of eight sites, and four of its records fail.
    #[test]
    fn groups_that_are_too_small_to_blame_a_site_do_so_together_and_seldom_by_chance() {
        let mut dice = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
        let mut named = |share_at_first: f64| {
            let mut group = || {
                let mut failures = [0; 8];
                for _ in 0..4 {
                    failures[if dice.random_bool(share_at_first) { 0 } else { dice.random_range(1..8) }] += 1;
                }
                let mover = |(site, failures)| Mover {
                    site: SiteId(site),
                    sums: vec![10, failures],
                    ..Mover::default()
                };
                let movers = (0..).zip(failures).filter(|(_, failures)| *failures > 0).map(mover).collect();
                Decision { sums: vec![80, 4], movers, ..failure(None) }
            };
            let sites =
                (0..200).filter_map(|_| storms_of((0..5).map(|at_s| (at_s, group())), true)[1].1?.site);
            Vec::from_iter(sites)
        };
        let (by_chance, rightly) = (named(1.0 / 8.0), named(0.75));
        println!("of 200, {} named a site by chance, and {} rightly", by_chance.len(), rightly.len());
        assert!(by_chance.len() <= 4 && rightly.len() >= 180 && rightly.iter().all(|it| *it == SiteId(0)));
    }

    #[test]
    fn incidents_that_are_far_apart_or_have_ended_make_no_storm() {
        let every = |seconds: u64| (0..20).map(move |nth| (seconds * nth, failure(Some(0))));
        assert_eq!([storms_of(every(16), true), storms_of(every(1), false)], [[(20, None)]; 2]);
    }
}
