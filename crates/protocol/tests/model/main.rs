//! A model check of the shipped coordinator and site: the election, the kernel, the clocks and the publisher.
//!
//! A state is a whole small fleet. Time passes in slots, and before each slot the checker tries every choice: to
//! begin any fault, to end one, or to do nothing. After the last slot the faults are held for longer than a lease,
//! and then healed. So it covers every order and spacing of a few faults around a crossing, where the simulator
//! draws some at random. docs/internals/testing.md says what it leaves out.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

mod client;
mod fault;
mod rule;
mod store;
mod world;

use std::fmt::{self, Write};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard};

use stateright::{Checker, HasDiscoveries, Model, Path, Property};

use self::fault::{Fault, Node};
use self::rule::Rule;
use self::world::{LEASE_MS, World};

/// A little over the wait for a takeover, so that the next choice falls into the failover.
const SLOT_MS: u64 = 440;

/// A healed fleet must serve the right status within this long: the two leases for which a duplicate counts,
/// a takeover and a cut.
const RECOVERY_MS: u64 = 2 * LEASE_MS + 5_000;

/// The bounds of one check.
struct Scope {
    rule: Rule,
    coordinators: u8,
    faults: Vec<Fault>,
    /// How many faults one run may have, and in how many slots.
    most_faults: usize,
    slots: u64,
}

/// A scope, with some faults that last through all of its slots.
struct Search {
    scope: Scope,
    throughout: Vec<Fault>,
    /// A site that has been paused for so long before the first slot that it is missing. It may wake.
    missing: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Choice {
    Wait,
    Begin(Fault),
    End(Fault),
    HoldAndHeal,
}

#[derive(Clone)]
struct State {
    world: Arc<Mutex<World>>,
    slot: u64,
    faults_begun: usize,
    /// Of all that `Debug` shows of the world, which is every field.
    fingerprint: u64,
}

impl State {
    fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    fn new(world: World, slot: u64, faults_begun: usize) -> Self {
        struct Hashing(DefaultHasher);
        impl Write for Hashing {
            fn write_str(&mut self, text: &str) -> fmt::Result {
                self.0.write(text.as_bytes());
                Ok(())
            }
        }
        let mut hashing = Hashing(DefaultHasher::new());
        write!(hashing, "{slot} {faults_begun} {world:?}").unwrap();
        Self { world: Arc::new(world.into()), slot, faults_begun, fingerprint: hashing.0.finish() }
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl Model for Search {
    type State = State;
    type Action = Choice;

    fn init_states(&self) -> Vec<State> {
        let (Scope { coordinators, rule, .. }, due_in_ms) = (&self.scope, SLOT_MS + SLOT_MS / 2);
        let mut world = match self.missing {
            Some(site) => World::lacking(site, *coordinators, *rule, due_in_ms),
            None => World::settled(*coordinators, *rule, due_in_ms),
        };
        self.throughout.iter().for_each(|fault| world.begin(*fault));
        vec![State::new(world, 0, 0)]
    }

    fn actions(&self, state: &State, choices: &mut Vec<Choice>) {
        let Scope { faults, most_faults, slots, .. } = &self.scope;
        if state.slot == *slots {
            choices.push(Choice::HoldAndHeal);
        } else if state.slot < *slots {
            let active = state.world().faults().clone();
            let unused = faults.iter().filter(|fault| active.iter().all(|other| fault.can_meet(*other)));
            choices.push(Choice::Wait);
            let can_end = |fault: &Fault| fault.can_end() && !self.throughout.contains(fault);
            choices.extend(active.iter().copied().filter(can_end).map(Choice::End));
            choices.extend(unused.filter(|_| state.faults_begun < *most_faults).copied().map(Choice::Begin));
        }
    }

    fn next_state(&self, state: &State, choice: Choice) -> Option<State> {
        let mut world = state.world().clone();
        match choice {
            Choice::Wait => {}
            Choice::Begin(fault) => world.begin(fault),
            Choice::End(fault) => world.end(fault),
            Choice::HoldAndHeal => {
                world.run(LEASE_MS);
                world.faults().clone().into_iter().for_each(|fault| world.end(fault));
                world.run_until_recovered(RECOVERY_MS);
            }
        }
        world.run(SLOT_MS);
        let faults_begun = state.faults_begun + usize::from(matches!(choice, Choice::Begin(_)));
        Some(State::new(world, state.slot + 1, faults_begun))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no SAFE without cover", |_, state: &State| {
                !state.world().client.saw_wrong_status
            }),
            Property::always("no UNCERTAIN without cause", |_, state: &State| {
                !state.world().client.saw_needless_doubt
            }),
            Property::always("epochs rise", |_, state: &State| !state.world().client.saw_epoch_fall),
            Property::always("a healed cluster gets a leader", |search: &Self, state: &State| {
                state.slot <= search.scope.slots || state.world().has_recovered
            }),
        ]
    }
}

fn check(scope: Scope) {
    check_under(Vec::new(), scope);
}

fn check_under(throughout: Vec<Fault>, scope: Scope) {
    search(Search { scope, throughout, missing: None });
}

fn search(search: Search) {
    let scope = &search.scope;
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let name = format!(
        "{:?}, {} coordinators, {} faults out of {} and {} slots",
        scope.rule,
        scope.coordinators,
        scope.most_faults,
        scope.faults.len(),
        scope.slots
    );
    let checker = search.checker().threads(threads).finish_when(HasDiscoveries::Any).spawn_dfs().join();
    println!("{} states of {name}", checker.unique_state_count());
    let describe =
        |(property, path): (_, Path<_, _>)| format!("broke \"{property}\" after {:?}", path.into_actions());
    let broken: Vec<_> = checker.discoveries().into_iter().map(describe).collect();
    assert!(broken.is_empty(), "{}", broken.join("\n"));
}

#[test]
fn three_coordinators_survive_any_two_faults() {
    let (leader, standby, site) = (Node::Coordinator(0), Node::Coordinator(1), Node::Site(0));
    let mut faults = vec![Fault::DuplicateSite, Fault::StoreStall, Fault::StoreRollback, Fault::StoreWiped];
    for id in [0, 1] {
        faults.extend([
            Fault::Crash(id),
            Fault::CutFromPeers(id),
            Fault::CutFromSites(id),
            Fault::CutFromStore(id),
        ]);
    }
    faults.extend([leader, standby, site].map(Fault::Pause));
    faults.extend([Fault::ClockAhead(leader), Fault::ClockBehind(leader), Fault::ClockAhead(site)]);
    check(Scope { rule: Rule::Plain, coordinators: 3, faults, most_faults: 2, slots: 5 });
}

#[test]
fn epochs_rise_when_the_store_forgets_a_failover() {
    let lost = [Fault::Crash(0), Fault::Crash(1), Fault::CutFromPeers(0), Fault::CutFromStore(0)];
    let faults = lost.into_iter().chain([Fault::Pause(Node::Coordinator(0)), Fault::StoreRollback]).collect();
    check(Scope { rule: Rule::Plain, coordinators: 3, faults, most_faults: 3, slots: 5 });
}

#[test]
fn epochs_rise_when_a_leader_returns_to_a_store_that_has_forgotten_its_successor() {
    let faults = vec![Fault::Isolated(0), Fault::Pause(Node::Coordinator(0)), Fault::StoreRollback];
    check(Scope { rule: Rule::Plain, coordinators: 3, faults, most_faults: 2, slots: 8 });
}

#[test]
fn a_lone_coordinator_survives_any_two_faults() {
    let (leader, site) = (Node::Coordinator(0), Node::Site(0));
    let mut faults = vec![Fault::Crash(0), Fault::CutFromSites(0), Fault::DuplicateSite, Fault::StoreWiped];
    faults.extend(
        [leader, site]
            .into_iter()
            .flat_map(|node| [Fault::Pause(node), Fault::ClockAhead(node), Fault::ClockBehind(node)]),
    );
    check(Scope { rule: Rule::Plain, coordinators: 1, faults, most_faults: 2, slots: 6 });
}

/// The faults that bear on a rule's own state: a failover, a missing site, and a store that loses what was saved.
fn faults_of_a_rule() -> Vec<Fault> {
    let paused = [Node::Coordinator(0), Node::Site(0), Node::Site(1)].map(Fault::Pause);
    let lost = [Fault::Crash(0), Fault::CutFromSites(0), Fault::CutFromStore(0), Fault::StoreRollback];
    paused.into_iter().chain(lost).collect()
}

#[test]
fn a_wait_that_is_judged_at_beats_survives_any_two_faults() {
    let rule = Rule::Waiting(LEASE_MS - 500);
    check(Scope { rule, coordinators: 3, faults: faults_of_a_rule(), most_faults: 2, slots: 5 });
}

#[test]
fn a_wait_that_is_judged_at_heartbeats_survives_any_two_faults() {
    let rule = Rule::Waiting(3 * LEASE_MS);
    check(Scope { rule, coordinators: 3, faults: faults_of_a_rule(), most_faults: 2, slots: 5 });
}

#[test]
fn a_keyed_rule_survives_any_two_faults() {
    let faults = [faults_of_a_rule(), vec![Fault::DuplicateSite]].concat();
    check(Scope { rule: Rule::Keyed, coordinators: 3, faults, most_faults: 2, slots: 5 });
}

#[test]
fn a_key_that_waits_survives_any_two_faults() {
    for rule in [LEASE_MS - 500, 3 * LEASE_MS].map(Rule::KeyedWaiting) {
        check(Scope { rule, coordinators: 3, faults: faults_of_a_rule(), most_faults: 2, slots: 4 });
    }
}

#[test]
fn an_inherited_status_is_right_however_long_the_first_round_takes() {
    let lost = [Fault::Pause(Node::Site(0)), Fault::DuplicateSite, Fault::StoreRollback, Fault::Edit];
    let faults = Vec::from_iter([Fault::KeysHeldUp, Fault::Crash(0)].into_iter().chain(lost));
    check(Scope { rule: Rule::KeyedWaiting(LEASE_MS), coordinators: 3, faults, most_faults: 3, slots: 4 });
}

#[test]
fn a_silence_that_the_last_leader_took_for_good_news_is_not_inherited() {
    let faults = vec![Fault::KeysHeldUp, Fault::Crash(0), Fault::Pause(Node::Site(0))];
    check(Scope { rule: Rule::Keyed, coordinators: 3, faults, most_faults: 3, slots: 5 });
}

/// It takes eight slots for a round to close while a site is paused, for its leader to die, and for the site to wake.
#[test]
fn a_round_that_closed_while_a_site_was_paused_is_not_inherited() {
    let faults = vec![Fault::Crash(0), Fault::Pause(Node::Site(0))];
    let scope = Scope { rule: Rule::Keyed, coordinators: 3, faults, most_faults: 2, slots: 8 };
    check_under(vec![Fault::KeysHeldUp], scope);
}

/// Without this, those checks could pass because nothing was ever inherited.
#[test]
fn a_new_leader_whose_first_round_is_held_up_does_serve_an_inherited_status() {
    let mut world = World::settled(3, Rule::KeyedWaiting(LEASE_MS), SLOT_MS);
    [Fault::KeysHeldUp, Fault::Crash(0)].into_iter().for_each(|fault| world.begin(fault));
    world.run(2 * SLOT_MS);
    assert!(world.client.saw_inherited_status);
}

/// Either site may be the one that the last leader lacked. It may return around the takeover, and the other may leave.
#[test]
fn a_status_that_lacked_a_site_is_inherited_rightly_whichever_sites_come_and_go() {
    let paused = [Node::Site(0), Node::Site(1)].map(Fault::Pause);
    let faults = Vec::from_iter(paused.into_iter().chain([Fault::Crash(0), Fault::KeysHeldUp]));
    for rule in [Rule::Plain, Rule::Keyed, Rule::KeyedWaiting(LEASE_MS)] {
        for missing in [0, 1].map(Some) {
            let scope = Scope { rule, coordinators: 3, faults: faults.clone(), most_faults: 2, slots: 4 };
            search(Search { scope, throughout: Vec::new(), missing });
        }
    }
}

/// Without this, that check could pass because nothing was ever inherited.
#[test]
fn a_new_leader_does_serve_an_inherited_status_although_another_site_has_left() {
    let mut world = World::lacking(1, 3, Rule::KeyedWaiting(LEASE_MS), SLOT_MS);
    [Fault::Pause(Node::Site(0)), Fault::Crash(0)].into_iter().for_each(|fault| world.begin(fault));
    world.run(2 * SLOT_MS);
    assert!(world.client.saw_inherited_status);
}

#[test]
fn a_flood_of_keys_that_fire_hides_no_crossing() {
    let faults = vec![Fault::Flood, Fault::KeyTurnedAway, Fault::Crash(0), Fault::Pause(Node::Site(1))];
    check(Scope { rule: Rule::Cramped, coordinators: 3, faults, most_faults: 2, slots: 4 });
}

#[test]
fn a_key_that_is_given_up_or_turned_away_is_never_safe() {
    let faults = vec![Fault::Junk, Fault::KeyTurnedAway, Fault::Crash(0), Fault::Edit];
    check(Scope { rule: Rule::Cramped, coordinators: 3, faults, most_faults: 2, slots: 5 });
}

/// Without this, the checks above could pass because there was always room after all.
#[test]
fn a_flood_or_a_crowded_site_does_leave_the_key_that_crosses_unwatched() {
    for fault in [Fault::Flood, Fault::Junk, Fault::KeyTurnedAway] {
        let mut world = World::settled(3, Rule::Cramped, SLOT_MS);
        world.begin(fault);
        world.run(LEASE_MS);
        assert!(world.client.saw_unwatched_key, "{fault:?}");
    }
}

#[test]
fn an_edit_loses_no_wait_and_resolves_no_page() {
    let paused = [Node::Coordinator(0), Node::Site(0), Node::Site(1)].map(Fault::Pause);
    let faults = Vec::from_iter(paused.into_iter().chain([Fault::Edit, Fault::Crash(0)]));
    for rule in [Rule::Waiting(LEASE_MS - 500), Rule::KeyedWaiting(LEASE_MS - 500)] {
        check(Scope { rule, coordinators: 3, faults: faults.clone(), most_faults: 2, slots: 5 });
    }
}

#[test]
fn a_regional_rule_survives_any_two_faults() {
    let faults = [faults_of_a_rule(), vec![Fault::DuplicateSite]].concat();
    check(Scope { rule: Rule::Regional, coordinators: 3, faults, most_faults: 2, slots: 5 });
}

#[test]
fn any_two_clocks_may_step_around_a_failover() {
    let nodes = [Node::Coordinator(0), Node::Coordinator(1), Node::Site(0), Node::Site(1)];
    let steps = nodes.into_iter().flat_map(|node| [Fault::ClockAhead(node), Fault::ClockBehind(node)]);
    let faults = steps.chain([Fault::Crash(0)]).collect();
    check(Scope { rule: Rule::Plain, coordinators: 3, faults, most_faults: 2, slots: 4 });
}
