//! Every history of a fleet of three sites, by a search that ends when it finds no new state.
//!
//! At each step one site may fail or recover, and one may go missing, get a hole, leave on maintenance or return. Or else a new
//! leader takes over from the stored state, with or without the last words. The real alert must do just what [`model`] does,
//! and both must have the properties that are said to follow from the rules.

mod last_words;
mod model;
mod ranges;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use itertools::iproduct;
use safezone_rules::{Rule, RuleSet};

use self::model::{
    Kind, LEASE, Model, Presence, SITES, Setting, Side, Site, Stage, Sums, UNSEEN_FOR, View, add,
};
use super::Absences;
use crate::monitor::parts::LastWord;
use crate::monitor::parts::rows::Rows;
use crate::monitor::scope::Scope;
use crate::monitor::statuses::watch::{Basis, KeySums, Watch};
use crate::sites::Departure;
use crate::store::{AlertState, Fleet};
use crate::{Cut, Gap, Gaps, Inputs, LogId, Phase, Reason, SiteId, TICK_MS, Tick};

/// In ticks. A site leaves half a step before the cut that lacks it.
const STEP: u64 = 100;

fn rule_of(setting: Setting) -> Rule {
    let (value, side, unit) = match setting.kind {
        Kind::TotalAbove => ("sum(x)", "above", 1.0),
        Kind::TotalBelow => ("sum(x)", "below", 1.0),
        Kind::MeanAbove => ("mean(x)", "above", 100.0),
    };
    let [limit, recover_at] = setting.limits().map(|it| it as f64 / unit);
    let recover_at =
        if setting.has_recover_at { format!("recover_at = {recover_at:?}") } else { String::new() };
    let [wait, keep, unseen_for] = [setting.wait, setting.keep, UNSEEN_FOR].map(ms);
    let file = format!(
        "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nwindow = '1s'\nvalue = '{value}'\n{side} = {limit:?}\n{recover_at}\n\
         for = '{wait}ms'\nkeep_firing_for = '{keep}ms'\nunseen_for = '{unseen_for}ms'\nresolve_on_partial = {}",
        setting.resolves_on_partial
    );
    RuleSet::parse(&file).unwrap().rules()[0].clone()
}

fn ms(steps: u8) -> u64 {
    u64::from(steps) * STEP * TICK_MS
}

#[derive(Clone, Copy, Debug, Default)]
struct Event {
    /// This site fails or recovers.
    turns: Option<usize>,
    moves: Option<(usize, Presence)>,
    /// A new leader takes over, and whether it has the last words.
    takeover: Option<bool>,
}

/// All that tells one state of the search from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    are_failing: [bool; SITES],
    sites: [Site; SITES],
    status: Model,
    page: Model,
    /// The seen sums when this leader first found them across over the sites that it sees now, with no page open.
    onset: Option<Sums>,
    /// Whether this leader has had the status recover without some site, and the page has stayed open.
    has_lapsed: bool,
}

#[derive(Clone)]
struct Node {
    world: World,
    tick: Tick,
    left: [Tick; SITES],
    watch: Watch,
    stored: Option<AlertState>,
    absences: Absences,
    history: Vec<Event>,
}

struct Search {
    setting: Setting,
    rule: Rule,
    scope: Scope,
    /// How many of the sites may become unseen.
    movable: usize,
}

impl Search {
    fn new(setting: Setting, movable: usize) -> Self {
        let fleet = Fleet::of((0..SITES).map(|nth| format!("site-{nth}")));
        Self {
            setting,
            movable,
            rule: rule_of(setting),
            scope: Scope::new(0, Arc::new(fleet), (0..3).map(SiteId).collect()),
        }
    }

    fn watch(&self, stored: Option<AlertState>) -> Watch {
        Watch::new(&self.rule, ms(LEASE), STEP, stored)
    }

    fn start(&self) -> Node {
        let site = |nth| Site { sums: Some(self.setting.sums(nth, false)), ..Site::default() };
        let world = World { sites: std::array::from_fn(site), ..World::default() };
        let (tick, (left, stored, absences, history)) = (Tick(100 * STEP), Default::default());
        let node = Node { world, tick, left, watch: self.watch(None), stored, absences, history };
        self.step(&node, Event::default())
    }

    fn events(&self, world: &World) -> Vec<Event> {
        let is_seen = |nth: usize| world.sites[nth].presence == Presence::Seen;
        let ways = |nth| {
            if is_seen(nth) {
                &[Presence::Missing, Presence::Draining, Presence::Excused][..]
            } else {
                &[Presence::Seen]
            }
        };
        // Only one site ever has a hole, and only one is ever on maintenance.
        let may_go = |&(nth, to): &(usize, Presence)| {
            !matches!((nth, to), (0 | 2, Presence::Draining) | (1 | 2, Presence::Excused))
        };
        let moves =
            (0..self.movable).flat_map(|nth| ways(nth).iter().map(move |to| (nth, *to))).filter(may_go);
        let with_each = |moves: Option<(usize, Presence)>| {
            // Nobody can tell when an unseen site fails or recovers, so it does that as it returns.
            let may_turn = move |nth: &usize| {
                moves.filter(|it| it.0 == *nth).map_or(is_seen(*nth), |it| it.1 == Presence::Seen)
            };
            let turns =
                (0..SITES).filter(may_turn).map(move |nth| Event { turns: Some(nth), moves, takeover: None });
            turns.chain([None, Some(true), Some(false)].map(|takeover| Event {
                turns: None,
                moves,
                takeover,
            }))
        };
        moves.map(Some).chain([None]).flat_map(with_each).collect()
    }

    fn step(&self, node: &Node, event: Event) -> Node {
        let (mut next, before) = (node.clone(), node.world.sites);
        next.history.push(event);
        next.tick = node.tick + STEP;
        let World { are_failing, sites, .. } = &mut next.world;
        event.turns.into_iter().for_each(|nth| are_failing[nth] ^= true);
        let seen_before =
            add(before.iter().filter(|it| it.presence == Presence::Seen).filter_map(|it| it.sums));
        let mut others_before = Some(seen_before).filter(|_| event.takeover.is_none());
        for site in sites.iter_mut() {
            (site.age, site.is_new) =
                ((site.age + 1).min(UNSEEN_FOR), site.is_new && event.takeover.is_none());
        }
        let total = if self.setting.kind == Kind::TotalBelow { seen_before[1] } else { 0 };
        if let Some((nth, presence)) = event.moves {
            sites[nth] = Site { presence, age: 0, is_new: true, total, ..sites[nth] };
            next.left[nth] = next.tick - STEP / 2;
            if let (Some(sums), true) = (before[nth].sums, presence != Presence::Seen) {
                others_before = others_before.map(|all| add([all, sums.map(|sum| -sum)]));
                let [sums, totals] = [sums, seen_before].map(|row| Rows::from_iter([(0, row)]));
                let word = LastWord {
                    tick: node.tick,
                    sums: sums.into(),
                    totals,
                    totals_tick: node.tick + 1,
                    ..LastWord::default()
                };
                next.absences.words.add(&self.rule, SiteId(nth.try_into().unwrap()), word, next.left[nth]);
            }
        }
        for (nth, site) in sites.iter_mut().enumerate() {
            if site.presence == Presence::Seen {
                *site = Site { sums: Some(self.setting.sums(nth, are_failing[nth])), ..Site::default() };
            } else if event.takeover == Some(false) {
                (site.sums, site.total) = (None, 0);
            }
        }
        if let Some(has_words) = event.takeover {
            let old = std::mem::take(&mut next.absences);
            has_words.then(|| next.absences.words.succeed(&old.words));
            next.absences.judged_without = old.judged_without;
            next.watch = self.watch(node.stored.clone());
        }
        self.judge(&mut next);
        let is_whole = next.world.sites.iter().all(|it| it.presence != Presence::Missing);
        let World { sites, status, page, onset, has_lapsed, .. } = &mut next.world;
        let seen = add(sites.iter().filter(|it| it.presence == Presence::Seen).filter_map(|it| it.sums));
        let may_be_explained = self.setting.side(seen) == Some(Side::Across)
            && sites.iter().any(|it| it.presence != Presence::Seen)
            && (status.stage, page.stage) != (Stage::Open, Stage::Open);
        let kept = onset.filter(|_| event.moves.is_none() && event.takeover.is_none());
        *onset = kept.or(Some(seen)).filter(|_| may_be_explained);
        let has_worsened = onset.is_some_and(|then| self.setting.has_worsened(then, seen));
        let mut view = View {
            sites: *sites,
            is_for_page: false,
            others_before,
            has_worsened,
            may_open: true,
            may_end: true,
        };
        *has_lapsed &= event.takeover.is_none();
        if *has_lapsed && is_whole {
            *status = Model::recovered(self.setting);
        }
        let had_spell = *has_lapsed || status.stage != Stage::Calm;
        (_, view.may_end) = status.step(self.setting, &view);
        (view.is_for_page, view.may_open) = (true, status.fires(self.setting, is_whole));
        let (has_paged, _) = page.step(self.setting, &view);
        *has_lapsed = had_spell && !is_whole && status.stage == Stage::Calm && page.stage != Stage::Calm;
        if sites.iter().any(|it| matches!(it.presence, Presence::Seen | Presence::Draining)) {
            sites.iter_mut().for_each(|site| site.is_new = false);
        }
        self.check(node, &next, has_paged, is_whole);
        next
    }

    /// Has the real alert take in a cut.
    fn judge(&self, node: &mut Node) {
        let (tick, sites, mut scope) = (node.tick, node.world.sites, self.scope.clone());
        let ids = || (0..SITES).zip((0..).map(SiteId));
        let those = |presence| ids().filter(move |(nth, _)| sites[*nth].presence == presence);
        let departure = |(nth, site): (usize, SiteId)| {
            (site, Departure { heard: node.left[nth] - STEP / 2, missed: node.left[nth] })
        };
        scope.set_away(those(Presence::Missing).map(departure), those(Presence::Excused).map(departure));
        let hole = |nth: usize| Gap { from: node.left[nth], through: tick, is_growing: true, ..Gap::WHOLE };
        let gaps = BTreeMap::from_iter(
            those(Presence::Draining).map(|(nth, site)| (site, Gaps::from_iter([hole(nth)]))),
        );
        let own = |nth: usize| {
            sites[nth].sums.filter(|_| sites[nth].presence == Presence::Seen).unwrap_or_default()
        };
        let part_of = |site: SiteId, _| Some(own(site.index()).into_iter().collect());
        let inputs =
            scope.present.iter().map(|&site| Inputs { site, log: LogId::default(), span: None }).collect();
        let basis = Basis {
            tick,
            cut: Some(Arc::new(Cut { tick, inputs, excluded: scope.excluded.clone(), fleet_version: 0 })),
            flaw: (!scope.missing.is_empty()).then_some(Reason::MissingSites),
            may_start_wait: true,
            ..Basis::default()
        };
        node.absences.follow((&self.rule, &scope, tick), &scope.present, &gaps, Some(&|_| true));
        let lacks = node.absences.lacks((&self.rule, &scope, tick), &scope.present, &gaps, &part_of);
        let sums = KeySums { key: 0, sums: add((0..SITES).map(own)).to_vec(), is_known: true };
        node.watch.take_sums(&self.rule, &basis, &lacks, (sums, 0..lacks.serial), None);
        if !scope.present.is_empty() {
            node.absences.note_met(&self.rule, node.absences.serial);
        }
        if let Some(state) = node.watch.alert.take_state(false, None, None) {
            node.stored = state;
        }
    }

    fn check(&self, old: &Node, new: &Node, has_paged: bool, is_whole: bool) {
        let (setting, World { sites, status, page, .. }, alert) = (self.setting, new.world, &new.watch.alert);
        let case = || {
            format!(
                "{setting:?} after {:#?}\n{:?}\n{:?}",
                new.history.iter().map(|it| format!("{it:?}")).collect::<Vec<_>>(),
                new.world,
                new.stored
            )
        };
        let stage = alert
            .page()
            .map_or(Stage::Calm, |it| if it.phase == Phase::Held { Stage::Held } else { Stage::Open });
        let start = |node: &Node| node.watch.alert.page().map(|it| it.started_at_unix_ms);
        let awaited = (0..).map(SiteId).zip(page.awaited).filter(|(_, it)| *it && page.stage == Stage::Held);
        assert_eq!(
            (
                stage,
                start(new).is_some() && start(new) != start(old),
                alert.is_firing(is_whole),
                alert.awaited()
            ),
            (
                page.stage,
                has_paged,
                status.fires(setting, is_whole),
                &Vec::from_iter(awaited.map(|(site, _)| site))[..]
            ),
            "{}",
            case()
        );
        assert_eq!(alert.is_unconfirmed_at(new.tick), page.is_unconfirmed(setting), "{}", case());

        let seen = setting
            .side(add(sites.iter().filter(|it| it.presence == Presence::Seen).filter_map(|it| it.sums)));
        if has_paged {
            assert!(
                seen == Some(Side::Across) && alert.is_firing(is_whole),
                "it pages, and does not fire: {}",
                case()
            );
        } else if start(old).is_some() && start(new).is_none() {
            assert_eq!(seen, Some(Side::Back), "it resolves, and is not back: {}", case());
        }
    }

    /// Every state that can be reached, each by one of the shortest histories.
    fn all_states(&self) -> Vec<Node> {
        let (mut known, mut queue, mut all) =
            (HashSet::<World, FixedState>::default(), VecDeque::from([self.start()]), Vec::new());
        while let Some(node) = queue.pop_front() {
            for event in self.events(&node.world) {
                let next = self.step(&node, event);
                queue.extend(known.insert(next.world).then_some(next));
            }
            all.push(node);
        }
        all
    }

    /// What must come of any state if nothing more happens, or if every site returns.
    fn check_what_follows(&self, node: &Node) {
        let Setting { wait, keep, .. } = self.setting;
        let rest = |node: &Node, steps: u8| {
            (0..steps).fold(node.clone(), |node, _| self.step(&node, Event::default()))
        };
        let seen = |node: &Node| {
            let at_hand = node.world.sites.iter().filter(|it| it.presence == Presence::Seen);
            self.setting.side(add(at_hand.clone().filter_map(|it| it.sums))).filter(|_| at_hand.count() > 0)
        };
        if seen(node) == Some(Side::Across) {
            let later = rest(node, wait + LEASE + 1);
            let (alert, page) = (&later.watch.alert, later.world.page);
            let has_a_word = page.stage == Stage::Open || alert.is_unconfirmed_at(later.tick);
            assert!(has_a_word, "a lasting crossing has neither a page nor a ticket: {:?}", later.history);
        }
        let returns = (0..SITES).filter(|nth| node.world.sites[*nth].presence != Presence::Seen);
        let back = returns.fold(node.clone(), |node, nth| {
            self.step(&node, Event { moves: Some((nth, Presence::Seen)), ..Event::default() })
        });
        let later = rest(&back, wait.max(keep) + 1);
        let is_right = match seen(&later) {
            Some(Side::Across) => later.world.page.stage == Stage::Open,
            Some(Side::Between) => later.world.page.stage != Stage::Held,
            _ => later.watch.alert.is_calm(),
        };
        assert!(is_right, "with every site seen, it is not the plain rule: {:?}", later.history);
    }

    /// From a fleet that has long been seen whole, every run of absences and takeovers that is shorter than `unseen_for`.
    fn check_still_data(&self, node: &Node, steps_left: u8) {
        let keeps_data = |it: &Event| it.turns.is_none() && it.takeover != Some(false);
        for event in self.events(&node.world).into_iter().filter(keeps_data).filter(|_| steps_left > 0) {
            let next = self.step(node, event);
            let start = |node: &Node| node.watch.alert.page().map(|it| it.started_at_unix_ms);
            assert_eq!(
                start(&next),
                start(node),
                "still data open or end a page: {:?} {:?}",
                self.setting,
                next.history
            );
            self.check_still_data(&next, steps_left - 1);
        }
    }
}

/// Searches under each of a kind's settings. Only two of the sites become unseen, unless `SAFEZONE_EXHAUSTIVE` is set, which
/// takes a quarter of an hour.
fn search(kind: Kind) {
    let movable = if std::env::var_os("SAFEZONE_EXHAUSTIVE").is_some() { SITES } else { 2 };
    for (has_recover_at, wait, keep, resolves_on_partial) in
        iproduct!([false, true], [0, 1], [0, 1], [true, false])
    {
        let search = Search::new(Setting { kind, has_recover_at, wait, keep, resolves_on_partial }, movable);
        let states = search.all_states();
        states.iter().for_each(|node| search.check_what_follows(node));
        for failing in 0..1 << SITES {
            let fail = (0..SITES)
                .filter(|nth| failing >> nth & 1 == 1)
                .map(|nth| Event { turns: Some(nth), ..Event::default() });
            let settled = fail
                .chain([Event::default(); 3])
                .fold(search.start(), |node, event| search.step(&node, event));
            search.check_still_data(&settled, UNSEEN_FOR);
        }
        let has = |test: fn(&World) -> bool| states.iter().any(|node| test(&node.world));
        assert!(has(|it| it.page.stage == Stage::Open) && has(|it| it.page != it.status));
        println!("{:?}: {} states", search.setting, states.len());
    }
}

#[test]
fn every_history_of_three_sites_under_a_total_above_a_limit() {
    search(Kind::TotalAbove);
}

#[test]
fn every_history_of_three_sites_under_a_total_below_a_limit() {
    search(Kind::TotalBelow);
}

#[test]
fn every_history_of_three_sites_under_a_mean() {
    search(Kind::MeanAbove);
}
