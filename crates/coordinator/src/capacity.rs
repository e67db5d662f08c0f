//! The load that a leader has been measured to hold, and what is said of more. docs/performance.md has the measurements.

use safezone_protocol::Bounds;
use safezone_protocol::store::Fleet;
use safezone_rules::{Rule, RuleSet};

const MEASURED_SITES: usize = 800;
const MEASURED_KEYED_RULES: usize = 10;

/// A site is taken to have this many keys, unless a rule's `max_groups` is lower. The leader knows none of a new rule's.
const ASSUMED_KEYS: usize = 200_000;

/// A warning if a fleet has more sites than have been measured.
pub fn of_sites(sites: usize) -> Option<String> {
    (sites > MEASURED_SITES).then(|| {
        format!("the fleet has {sites} sites, and the deadlines have been measured with up to {MEASURED_SITES}; pages may be late")
    })
}

/// The warnings for a file that is to replace the `running` one, or why it is refused.
pub(crate) fn check(rules: &RuleSet, running: &RuleSet, fleet: &Fleet) -> Result<Vec<String>, String> {
    let keyed =
        Vec::from_iter(rules.rules().iter().filter(|it| it.is_keyed()).map(|it| (it, sites_of(it, fleet))));
    let mut warnings = Vec::from_iter(of_sites(fleet.members().count()));
    if keyed.iter().map(|(_, sites)| sites).sum::<usize>() > MEASURED_SITES * MEASURED_KEYED_RULES {
        warnings.push(format!(
            "{} rules have keys, which is more work than the {MEASURED_KEYED_RULES} over {MEASURED_SITES} sites that have been measured; pages may be late",
            keyed.len()
        ));
    }
    for (rule, why) in keyed.iter().filter_map(|(rule, sites)| Some((rule, outgrows_the_book(rule, *sites)?)))
    {
        // A rule that is running as it is may be another team's, and holds up no edit.
        if !running.rules().iter().any(|it| it.fingerprint == rule.fingerprint) {
            return Err(why);
        }
        warnings.push(why);
    }
    Ok(warnings)
}

/// Refuses a change of the fleet with which a rule would no longer fit the leader. A first fleet replaces an empty one.
pub(crate) fn check_growth(rules: &RuleSet, before: &Fleet, after: &Fleet) -> Result<(), String> {
    let outgrows = |rule, fleet| outgrows_the_book(rule, sites_of(rule, fleet));
    let fitting = rules.rules().iter().filter(|rule| outgrows(rule, before).is_none());
    fitting.filter_map(|rule| outgrows(rule, after)).next().map_or(Ok(()), Err)
}

fn sites_of(rule: &Rule, fleet: &Fleet) -> usize {
    fleet.sites.iter().filter(|it| !it.retired && it.group_in(rule).is_some()).count()
}

/// Under a total that fires below a limit, a site states every key that it has too little of by itself. The keys that the
/// leader then has no room for might not page.
fn outgrows_the_book(rule: &Rule, sites: usize) -> Option<String> {
    let zones = rule.condition.key_zones().filter(|it| it.needs_witness() && rule.condition.dims() == 1)?;
    let room = Bounds::default().statements / sites.max(1);
    let is_bounded = zones.calm(1.0, &[1]) >= 0.0
        || rule.watches_only_listed()
        || rule.key_limits.max_groups.min(ASSUMED_KEYS) <= room;
    (!is_bounded).then(|| {
        format!(
            "{} fires below a limit that one record does not meet, so each of its {sites} sites would report most of its keys, and \
             the leader has room for {room} from each; set `max_groups` to that or less, lower the limit, or watch only the keys of a table",
            rule.name
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rules(count: usize, options: &str) -> RuleSet {
        let rule = |nth| format!("[[rule]]\nname = 'r{nth}'\nby = ['key']\nvalue = 'count()'\n{options}\n");
        let rules = String::from_iter((0..count).map(rule));
        RuleSet::parse(&format!("window = '5m'\nfields.key.type = 'string'\n{rules}")).unwrap()
    }

    fn fleet(sites: usize) -> Fleet {
        let add = (0..sites).map(|nth| format!("site-{nth}")).collect();
        crate::membership::changed(
            &Fleet::default(),
            &crate::json::FleetChange { add, ..Default::default() },
            0,
        )
        .unwrap()
    }

    #[test]
    fn a_total_below_a_large_limit_is_refused_unless_its_keys_fit_the_leader() {
        let (large, other) = (rules(1, "below = 3000"), rules(1, "above = 1"));
        assert!(check(&large, &other, &fleet(800)).unwrap_err().contains("room for 40000 from each"));
        assert_eq!(check(&large, &large, &fleet(800)).unwrap().len(), 1);
        assert_eq!(check(&large, &other, &fleet(160)), Ok(Vec::new()));
        let listed = "table = 'keys'\nbelow = { column = 'least' }";
        for options in ["below = 3000\nmax_groups = 40000", "below = 1", "above = 3000", listed] {
            assert_eq!(check(&rules(1, options), &other, &fleet(800)), Ok(Vec::new()), "{options}");
        }
    }

    #[test]
    fn a_fleet_may_not_grow_past_what_a_rule_has_room_for_and_one_that_has_may_still_change() {
        let large = rules(1, "below = 3000");
        assert!(check_growth(&large, &fleet(160), &fleet(161)).unwrap_err().contains("its 161 sites"));
        for (before, after) in [(100, 160), (200, 199), (200, 201)] {
            assert_eq!(check_growth(&large, &fleet(before), &fleet(after)), Ok(()), "{before} to {after}");
        }
    }

    #[test]
    fn a_load_beyond_what_has_been_measured_gets_a_warning() {
        for (count, sites, warnings) in [(10, 800, 0), (11, 800, 1), (11, 700, 0), (1, 801, 1), (10, 801, 2)]
        {
            let rules = rules(count, "above = 1");
            assert_eq!(check(&rules, &rules, &fleet(sites)).unwrap().len(), warnings, "{count} over {sites}");
        }
    }
}
