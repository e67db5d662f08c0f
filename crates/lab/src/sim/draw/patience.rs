//! A short `unseen_for`, so that last words and explanations run out within a run.

use safezone_rules::RuleSet;

use super::config::{Config, duration};
use super::{Dice, Plan};

const CHOICES_MS: [u64; 5] = [2000, 8000, 15_000, 15_000, 40_000];

/// Gives every second plan one: for the fleet, or for its first rule, or both. An edit changes it in one plan of four.
pub fn add(plan: Plan) -> Plan {
    let dice = &mut Dice::new(plan.seed.rotate_left(16));
    if dice.one_in(2) {
        return plan;
    }
    let (is_edited, has_own) =
        (dice.one_in(4), dice.pick(&[[true, false], [true, false], [false, true], [true; 2]]));
    let mut chosen_ms = [dice.pick(&CHOICES_MS), dice.pick(&CHOICES_MS)];
    let mut set = |rules: &RuleSet| {
        let mut config = Config::of(rules);
        let tables = [Some(&mut config.settings), config.rules.first_mut()];
        for ((table, ms), _) in tables.into_iter().zip(chosen_ms).zip(has_own).filter(|(_, has)| *has) {
            table.map(|table| table.insert("unseen_for".into(), duration(ms)));
        }
        if is_edited {
            chosen_ms = [dice.pick(&CHOICES_MS), dice.pick(&CHOICES_MS)];
        }
        config.parse().expect("any rule may have that setting")
    };
    let rules = set(&plan.rules);
    let edited =
        |source: &String| set(&RuleSet::parse(source).expect("the drawn rules are valid")).source().into();
    Plan { rules, next_configs: plan.next_configs.iter().map(edited).collect(), ..plan }
}
