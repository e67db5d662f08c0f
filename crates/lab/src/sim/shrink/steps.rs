//! The ways to make a plan simpler. Each makes it strictly so, which is why shrinking ends.

use std::ops::Range;
use std::time::Duration;

use safezone_protocol::{Bounds, TICK_MS};
use safezone_rules::RuleSet;
use safezone_simnet::Links;
use toml::{Table, Value};

use crate::sim::world::BOOT_MS;
use crate::sim::{Disk, Episode, Fault, Plan, Regions, Target};

/// Each lists the steps of one kind that a plan allows. Those that make runs quicker, or tell the most, come first.
pub const KINDS: [fn(&Plan) -> Vec<Step>; 9] = [
    fewer_faults,
    fewer_rules,
    fewer_flows,
    fewer_sites,
    fewer_customers,
    plainer_rules,
    plainer_world,
    shorter_story,
    plainer_faults,
];

/// What a rule can do without.
const RULE_OPTIONS: [&str; 10] = [
    "max_groups",
    "max_key_bytes",
    "forget_after",
    "by",
    "sites",
    "for",
    "keep_firing_for",
    "recover_at",
    "where",
    "min_records",
];

/// One change. It gives nothing if the plan cannot take it.
pub struct Step(Box<Change>);

type Change = dyn Fn(&mut Plan) -> Option<()> + Sync;

impl Step {
    fn new(change: impl Fn(&mut Plan) + Sync + 'static) -> Self {
        Self::fallible(move |plan| {
            change(plan);
            Some(())
        })
    }

    fn fallible(change: impl Fn(&mut Plan) -> Option<()> + Sync + 'static) -> Self {
        Self(Box::new(change))
    }

    pub fn apply(&self, plan: &Plan) -> Option<Plan> {
        let mut plan = plan.clone();
        self.0(&mut plan).map(|()| plan)
    }
}

/// The whole of a list, then its halves, and so on down to each item.
fn parts(len: usize) -> impl Iterator<Item = Range<usize>> {
    let sizes = std::iter::successors((len > 0).then_some(len), |size| (*size > 1).then(|| size.div_ceil(2)));
    sizes.flat_map(move |size| (0..len).step_by(size).map(move |start| start..len.min(start + size)))
}

fn fewer_faults(plan: &Plan) -> Vec<Step> {
    let without = |part: Range<usize>| Step::new(move |plan| drop(plan.episodes.drain(part.clone())));
    parts(plan.episodes.len()).map(without).collect()
}

fn fewer_flows(plan: &Plan) -> Vec<Step> {
    let without = |part: Range<usize>| Step::new(move |plan| drop(plan.flows.drain(part.clone())));
    parts(plan.flows.len()).map(without).collect()
}

/// A flow keeps one half of its customers.
fn fewer_customers(plan: &Plan) -> Vec<Step> {
    let flows = plan.flows.iter().enumerate().filter(|(_, flow)| flow.customers.len() > 1);
    let halves = flows.flat_map(|(index, flow)| {
        let Range { start, end } = flow.customers;
        [start..start.midpoint(end), start.midpoint(end)..end].map(|half| (index, half))
    });
    halves.map(|(index, half)| Step::new(move |plan| plan.flows[index].customers = half.clone())).collect()
}

/// Every rule in any of the plan's configurations.
fn all_rules(plan: &Plan) -> Vec<Table> {
    let mut all = Vec::new();
    edit_rules(&mut plan.clone(), |rules| all.extend(rules.iter().filter_map(Value::as_table).cloned()));
    all
}

fn edit_rules(plan: &mut Plan, mut edit: impl FnMut(&mut Vec<Value>)) -> Option<()> {
    let mut edited = |source: &str| {
        let mut config: Table = source.parse().ok()?;
        edit(config.get_mut("rule")?.as_array_mut()?);
        RuleSet::parse(&config.to_string()).ok().filter(|rules| !rules.rules().is_empty())
    };
    plan.rules = edited(plan.rules.source())?.into();
    for source in &mut plan.next_configs {
        *source = edited(source)?.source().into();
    }
    Some(())
}

fn name_of(rule: &Table) -> String {
    rule.get("name").and_then(Value::as_str).unwrap_or_default().into()
}

fn distinct<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    items.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
}

fn fewer_rules(plan: &Plan) -> Vec<Step> {
    let names = distinct(all_rules(plan).iter().map(name_of));
    let without = |part: Range<usize>| {
        let dropped = names[part].to_vec();
        let is_kept =
            move |rule: &Value| rule.as_table().is_some_and(|rule| !dropped.contains(&name_of(rule)));
        Step::fallible(move |plan| edit_rules(plan, |rules| rules.retain(&is_kept)))
    };
    parts(names.len()).skip(1).map(without).collect()
}

fn plainer_rules(plan: &Plan) -> Vec<Step> {
    let rules = all_rules(plan);
    let options = rules.iter().flat_map(|rule| {
        RULE_OPTIONS
            .into_iter()
            .filter(|option| rule.contains_key(*option))
            .map(|option| (name_of(rule), option))
    });
    let without = |(name, option): (String, &'static str)| {
        Step::fallible(move |plan| {
            edit_rules(plan, |rules| {
                let named = rules.iter_mut().filter_map(Value::as_table_mut).filter(|it| name_of(it) == name);
                named.for_each(|rule| drop(rule.remove(option)));
            })
        })
    };
    distinct(options).into_iter().map(without).collect()
}

/// The sites that a fault names.
fn sites_of(fault: &mut Fault) -> &mut [usize] {
    use Fault::*;
    use Target::{Active, Partner, Site};
    match fault {
        Kill(Site(site) | Active(site) | Partner(site), _)
        | PowerLoss(Site(site) | Active(site) | Partner(site), _)
        | Pause(Site(site) | Active(site) | Partner(site))
        | Isolate(Site(site) | Active(site) | Partner(site), _)
        | CutPeers(Active(site) | Partner(site), _)
        | CutSites(Active(site) | Partner(site), ..)
        | Jam(Site(site), _)
        | ClockStep(Site(site), _)
        | Hostile(site, _)
        | SlowDisk(site)
        | FullDisk(site)
        | LateInput(site, _)
        | Backlog(site, _)
        | Duplicate(site)
        | Clone(site)
        | Relabel(site, _)
        | RetireSite(site)
        | ReturnSite(site)
        | Maintenance(site) => std::slice::from_mut(site),
        _ => list_of(fault).map_or(&mut [], Vec::as_mut_slice),
    }
}

fn list_of(fault: &mut Fault) -> Option<&mut Vec<usize>> {
    use Fault::*;
    let (IsolateSites(sites, _) | CutSites(_, sites, _) | Reset(_, sites) | Drought(sites)) = fault else {
        return None;
    };
    Some(sites)
}

/// A smaller fleet takes the same traffic in all. A fault of a site that is gone hits one that is left.
pub fn fewer_sites(plan: &Plan) -> Vec<Step> {
    let (members, sites) = (plan.members, plan.traffic.sites());
    // The promises about a hostile site hold only while it is a minority.
    let least = if plan.episodes.iter().any(|it| matches!(it.fault, Fault::Hostile(..))) { 3 } else { 1 };
    let down_to = |fewer: usize| {
        Step::fallible(move |plan| {
            let (mut recipe, left) = (plan.traffic.recipe().clone(), sites - members + fewer);
            recipe.options.sites = Some(left);
            recipe.options.rate = recipe.options.rate.map(|rate| rate * sites as f64 / left as f64);
            (plan.traffic, plan.members) = (recipe.try_into().ok()?, fewer);
            plan.labels.truncate(left);
            for flow in &mut plan.flows {
                flow.sites = distinct(flow.sites.iter().map(|site| site % fewer));
            }
            for episode in &mut plan.episodes {
                for site in sites_of(&mut episode.fault) {
                    *site = if *site < members { *site % fewer } else { *site - members + fewer };
                }
                list_of(&mut episode.fault).into_iter().for_each(|sites| *sites = distinct(sites.drain(..)));
            }
            Some(())
        })
    };
    let sizes =
        [1, 2, 3, 5, 24, members / 2, members - 1].into_iter().filter(|it| (least..members).contains(it));
    distinct(sizes).into_iter().map(down_to).collect()
}

fn plainer_world(plan: &Plan) -> Vec<Step> {
    let applies_rules = plan.episodes.iter().any(|episode| matches!(episode.fault, Fault::ApplyRules(_)));
    let lasting_losses =
        plan.episodes.iter().filter(|episode| episode.for_ms == Episode::FOR_GOOD_MS).count();
    let uses_labels = all_rules(plan).iter().any(|rule| {
        rule.contains_key("sites") || rule.get("by").is_some_and(|by| by.to_string().contains("site."))
    });
    let steps = [
        (!plan.next_configs.is_empty() && !applies_rules, Step::new(|plan| plan.next_configs.clear())),
        (plan.bounds != Bounds::default(), Step::new(|plan| plan.bounds = Bounds::default())),
        (!plan.labels.is_empty() && !uses_labels, Step::new(|plan| plan.labels.clear())),
        (plan.regions != Regions::default(), Step::new(|plan| plan.regions = Regions::default())),
        (plan.links != Links::default(), Step::new(|plan| plan.links = Links::default())),
        (
            plan.links.site_loss != Links::default().site_loss,
            Step::new(|plan| plan.links.site_loss = Links::default().site_loss),
        ),
        (plan.coordinators > 3 && lasting_losses < 2, Step::new(|plan| plan.coordinators = 3)),
        (plan.skew_ms > 0, Step::new(|plan| plan.skew_ms = 0)),
        (*plan.round_trip_ms.end() > 10, Step::new(|plan| plan.round_trip_ms = 2..=10)),
        (
            !plan.episodes.is_sorted_by_key(|episode| episode.at_ms),
            Step::new(|plan| plan.episodes.sort_by_key(|episode| episode.at_ms)),
        ),
    ];
    steps.into_iter().filter_map(|(applies, step)| applies.then_some(step)).collect()
}

/// The story is played in half the time, and each fault begins at the same point of it.
fn shorter_story(plan: &Plan) -> Vec<Step> {
    let fill_ms = plan.traffic.fill_ticks() * TICK_MS;
    let story_ms = plan.traffic.ticks() * TICK_MS - fill_ms;
    let halve = Step::fallible(move |plan| {
        let mut recipe = plan.traffic.recipe().clone();
        recipe.options.duration = Some(Duration::from_millis(story_ms / 2));
        plan.traffic = recipe.try_into().ok()?;
        for episode in plan.episodes.iter_mut().filter(|episode| episode.at_ms > fill_ms) {
            episode.at_ms = episode.at_ms.midpoint(fill_ms).max(plan.boot_ms + BOOT_MS);
        }
        Some(())
    });
    // Flows keep their own times, so the faults would no longer meet them.
    (story_ms >= 30_000 && plan.flows.is_empty()).then_some(halve).into_iter().collect()
}

fn plainer_faults(plan: &Plan) -> Vec<Step> {
    let mut steps = Vec::new();
    for (index, episode) in plan.episodes.iter().enumerate() {
        let plainer = plainer(&episode.fault).into_iter();
        steps.extend(plainer.map(|fault| Step::new(move |plan| plan.episodes[index].fault = fault.clone())));
        if episode.cue.is_some() {
            steps.push(Step::new(move |plan| plan.episodes[index].cue = None));
        }
        if episode.for_ms == Episode::FOR_GOOD_MS {
            steps.push(Step::new(move |plan| plan.episodes[index].for_ms = 30_000));
        } else if episode.for_ms >= 1000 {
            steps.push(Step::new(move |plan| plan.episodes[index].for_ms /= 2));
        }
    }
    steps
}

fn plainer(fault: &Fault) -> Vec<Fault> {
    let mut fault = fault.clone();
    let listed = list_of(&mut fault).map_or(0, |sites| sites.len());
    match fault {
        Fault::PowerLoss(target, disk) => vec![Fault::Kill(target, disk)],
        Fault::Kill(target, Disk::Old(_) | Disk::Empty) => vec![Fault::Kill(target, Disk::Intact)],
        Fault::StoreRollback(2..) => vec![Fault::StoreRollback(1)],
        _ => {
            let without = |half: Range<usize>| {
                let mut fault = fault.clone();
                list_of(&mut fault).map(|sites| drop(sites.drain(half))).map(|()| fault)
            };
            parts(listed).skip(1).take(2).filter_map(without).collect()
        }
    }
}
