//! Warnings of rules that would not watch the sites that their author most likely meant.

use std::collections::BTreeSet;

use safezone_protocol::store::{Fleet, Member};
use safezone_rules::{GroupBy, Rule, RuleSet, SiteSelector};

const HOW_TO_LABEL: &str = "`safezone sites list` shows the labels, and `safezone sites label` sets them";

/// One sentence for each label that a rule names and no site has, and for each rule that leaves sites out unasked.
pub fn warnings(rules: &RuleSet, fleet: &Fleet) -> Vec<String> {
    let members: Vec<_> = fleet.sites.iter().filter(|member| !member.retired).collect();
    rules.rules().iter().flat_map(|rule| of_rule(rule, &members)).collect()
}

fn of_rule(rule: &Rule, members: &[&Member]) -> Vec<String> {
    let name = &rule.name;
    let grouped_by = rule.by.iter().filter_map(|entry| match entry {
        GroupBy::SiteLabel(label) => Some(label.as_str()),
        GroupBy::Field(_) => None,
    });
    let labels: BTreeSet<_> =
        grouped_by.chain(rule.sites.iter().flat_map(SiteSelector::label_names)).collect();
    let counted = members.iter().filter(|member| member.group_in(rule).is_some()).count();
    let outcome = if counted == 0 { ", so it watches nothing" } else { "" };
    let unknown = labels.iter().filter(|label| members.iter().all(|member| member.label(label).is_none()));
    let warnings: Vec<_> = unknown
        .map(|label| format!("{name} uses the label `{label}`, which no site has{outcome}; {HOW_TO_LABEL}"))
        .collect();
    if !warnings.is_empty() {
        return warnings;
    }
    let selected = members.iter().filter(|member| member.is_selected_by(rule)).count();
    match &rule.sites {
        Some(selector) if selected == 0 => {
            vec![format!(
                "{name} watches nothing, as no site matches `{}`; {HOW_TO_LABEL}",
                selector.as_str()
            )]
        }
        _ if counted < selected => vec![format!(
            "{name} leaves out {} of its {selected} sites, which lack a label that is in its `by`; {HOW_TO_LABEL}",
            selected - counted
        )],
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn warned(options: &str) -> String {
        let mut fleet = Fleet::of(["oslo".into(), "lima".into()]);
        fleet.sites[0].labels.insert("region".into(), "eu".into());
        let rules = RuleSet::parse(&format!("[[rule]]\nname = 'r'\nvalue = 'rate()'\nabove = 1\n{options}"));
        warnings(&rules.unwrap(), &fleet).concat().replace(&format!("; {HOW_TO_LABEL}"), "")
    }

    #[test]
    fn a_label_or_a_selector_that_matches_no_site_is_named() {
        assert_eq!(
            warned("by = ['site.regoin']"),
            "r uses the label `regoin`, which no site has, so it watches nothing"
        );
        assert_eq!(warned("sites = \"canary != 'yes'\""), "r uses the label `canary`, which no site has");
        assert_eq!(
            warned("sites = \"region == 'EU'\""),
            "r watches nothing, as no site matches `region == 'EU'`"
        );
        assert_eq!(
            warned("by = ['site.region']"),
            "r leaves out 1 of its 2 sites, which lack a label that is in its `by`"
        );
    }

    #[test]
    fn a_rule_that_watches_the_sites_it_names_has_no_warning() {
        for options in ["", "by = ['site.name']", "by = ['site.region']\nsites = \"name == 'oslo'\""] {
            assert_eq!(warned(options), "");
        }
    }
}
