//! Cuts a failing plan down to the least that still fails.
//!
//! Any change to a plan throws the dice of every later message anew, so a smaller plan may pass or fail by luck.
//! Each is therefore tried under several timings.

mod steps;

use rayon::prelude::*;

use self::steps::Step;
use super::Plan;

/// Under how many timings a plan is tried to see whether its failure rests on luck.
const TRIES: u64 = 4;
/// A fleet with more sites than this takes seconds to run.
const LARGE: usize = 50;

/// The simplest plan that was found to fail, in which no one step is left to take unless the time ran out.
pub fn shrink(plan: &Plan, fails: impl Fn(&Plan) -> bool + Sync, has_time: impl Fn() -> bool) -> Plan {
    let fails_under = |plan: &Plan, timing| fails(&plan.with_timing(timing));
    let ever =
        |plan: Plan, tries| Some(plan.with_timing((0..tries).find(|timing| fails_under(&plan, *timing))?));
    // A minute has room for only a few runs of a large fleet, so it is first tried with a handful of sites.
    let handfuls = if plan.members > LARGE { steps::fewer_sites(plan) } else { Vec::new() };
    let mut smaller =
        handfuls.iter().filter_map(|step| step.apply(plan)).take_while(|plan| plan.members <= LARGE);
    let plan = &smaller.find_map(|plan| ever(plan, TRIES)).unwrap_or_else(|| plan.clone());
    // A failure that needs no luck is worth more than a smaller one that does, so it must stay that way.
    let always = |plan: Plan| (0..2).all(|timing| fails_under(&plan, timing)).then_some(plan);
    if (1..TRIES).into_par_iter().all(|timing| fails_under(plan, timing)) {
        return descend(plan.clone(), &always, &has_time);
    }
    // The cheap descent comes first, since it makes each run of the thorough one shorter.
    [1, TRIES]
        .into_iter()
        .fold(plan.clone(), |plan, tries| descend(plan, &|plan| ever(plan, tries), &has_time))
}

/// Takes every step that `accept` allows, until a whole round finds none.
fn descend(
    mut plan: Plan,
    accept: &(impl Fn(Plan) -> Option<Plan> + Sync),
    has_time: &impl Fn() -> bool,
) -> Plan {
    let (mut kind, mut kinds_in_vain) = (0, 0);
    while kinds_in_vain < steps::KINDS.len() && has_time() {
        let (mut steps, mut next) = (steps::KINDS[kind](&plan), 0);
        kinds_in_vain += 1;
        while next < steps.len() && has_time() {
            let batch = &steps[next..steps.len().min(next + rayon::current_num_threads())];
            let try_step = |(place, step): (usize, &Step)| Some((place, accept(step.apply(&plan)?)?));
            match batch.par_iter().enumerate().find_map_first(try_step) {
                Some((place, simpler)) => {
                    // What followed the part that was taken away now has its place in the list.
                    (plan, next, kinds_in_vain) = (simpler, next + place, 0);
                    steps = steps::KINDS[kind](&plan);
                }
                None => next += batch.len(),
            }
        }
        kind = (kind + 1) % steps::KINDS.len();
    }
    plan
}
