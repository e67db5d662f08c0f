use super::*;
use crate::message::{FromSite, ToSite};
use crate::{CoordinatorId, SiteId};

const START_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;
const ONE_WAY_MS: u64 = 40;

/// A machine's clocks, as errors from the true time.
#[derive(Clone, Copy, Default)]
struct Machine {
    wall_error_ms: i64,
    steady_error_ms: i64,
    /// How fast both run, in parts per million.
    drift_ppm: i64,
}

impl Machine {
    fn read(self, ms: u64) -> MachineTime {
        let ms = ms.saturating_add_signed(ms.cast_signed() * self.drift_ppm / 1_000_000);
        let wall_ms = (START_MS + ms).saturating_add_signed(self.wall_error_ms);
        MachineTime { wall_ms, steady_ms: (10_000_000 + ms).saturating_add_signed(self.steady_error_ms) }
    }
}

fn known(nodes: usize, last_ms: u64) -> KnownFleet {
    KnownFleet { nodes, is_lone: true, last_ms, term_ms: last_ms }
}

/// A lone coordinator on machine 0, and a site on each of the others.
struct Fleet {
    ms: u64,
    machines: Vec<Machine>,
    coordinator: CoordinatorClock,
    sites: Vec<SiteClock>,
    /// How many more sites there are, which cannot be heard.
    unheard: usize,
    /// The messages that carried nothing but a reading.
    messages: usize,
}

impl Fleet {
    fn start(wall_errors_ms: &[i64]) -> Self {
        let machine = |&wall_error_ms: &i64| Machine { wall_error_ms, ..Machine::default() };
        let machines: Vec<Machine> = wall_errors_ms.iter().map(machine).collect();
        let coordinator = CoordinatorClock::new(machines[0].read(0));
        let sites =
            machines[1..].iter().map(|site| SiteClock::guess(Clock::from_wall(site.read(0)))).collect();
        let mut fleet = Self { ms: 0, machines, coordinator, sites, unheard: 0, messages: 0 };
        (0..8).for_each(|_| fleet.pass(ASK_AGAIN_MS));
        fleet.messages = 0;
        fleet
    }

    /// Every site sends a reading, with `delay_ms` on the way up, and whatever follows from that is exchanged.
    fn exchange(&mut self, delay_ms: u64) {
        for (nth, site) in (1..).zip(&mut self.sites) {
            let (here, there) = (self.machines[nth as usize], self.machines[0]);
            let (mut ms, mut message) = (self.ms, Some(site.ask(here.read(self.ms))));
            if let Some(FromSite::Clock(reading, _)) = message.as_mut().filter(|_| site.is_set()) {
                reading.purpose = Purpose::Tell;
            }
            while let Some(FromSite::Clock(reading, _)) = message.take() {
                ms += delay_ms;
                let Some(reply) = self.coordinator.handle_site(there.read(ms), 0, SiteId(nth), reading)
                else {
                    break;
                };
                ms += ONE_WAY_MS;
                message = site.handle_message(here.read(ms), CoordinatorId(0), &ToSite::Clock(reply));
                self.messages += 1 + usize::from(message.is_some());
            }
        }
    }

    fn pass(&mut self, ms: u64) {
        self.exchange(ONE_WAY_MS);
        self.ms += ms;
        let fleet = known(self.machines.len() + self.unheard, START_MS);
        self.coordinator.step(self.machines[0].read(self.ms), || Some(fleet), [].into_iter());
    }

    fn pass_minutes(&mut self, minutes: u64) {
        (0..minutes).for_each(|_| self.pass(60_000));
    }

    /// How far the node that is furthest from the true time is.
    fn worst_error_ms(&self) -> u64 {
        let clocks = [self.coordinator.clock()].into_iter().chain(self.sites.iter().map(SiteClock::clock));
        let errors = clocks.zip(&self.machines).map(|(clock, machine)| clock.read(machine.read(self.ms)));
        errors.map(|now| now.unix_ms.abs_diff(START_MS + self.ms)).max().unwrap()
    }
}

#[test]
fn a_step_of_any_one_wall_clock_moves_no_clock_and_costs_no_message() {
    for nodes in 2..=4 {
        for (node, by_ms) in (0..nodes).flat_map(|node| [500, -500, HOUR_MS, -HOUR_MS].map(|ms| (node, ms))) {
            let mut fleet = Fleet::start(&vec![0; nodes]);
            fleet.machines[node].wall_error_ms = by_ms;
            fleet.pass_minutes(60);
            assert_eq!((fleet.worst_error_ms(), fleet.messages), (0, 0));
        }
    }
}

#[test]
fn a_node_that_starts_far_off_takes_the_time_of_the_others() {
    for errors in [[HOUR_MS, 0, 0], [-HOUR_MS, 0, 0], [0, HOUR_MS, 0], [0, 0, -HOUR_MS]] {
        let fleet = Fleet::start(&errors);
        assert!(fleet.worst_error_ms() <= 1 && fleet.sites.iter().all(SiteClock::is_set), "{errors:?}");
    }
}

#[test]
fn one_wrong_clock_is_outvoted_whenever_its_node_joins_a_new_fleet() {
    for (wrong, by_ms) in (0..4).flat_map(|node| [HOUR_MS, -HOUR_MS].map(|ms| (node, ms))) {
        let mut fleet = Fleet::start(&[0; 6]);
        // The store's last time is then behind every clock, and rules none out.
        fleet.ms += 2 * HOUR_MS.unsigned_abs();
        fleet.machines[wrong].wall_error_ms = by_ms;
        (fleet.coordinator, fleet.sites) =
            (CoordinatorClock::new(fleet.machines[0].read(fleet.ms)), Vec::new());
        for site in 1..6 {
            fleet.sites.push(SiteClock::guess(Clock::from_wall(fleet.machines[site].read(fleet.ms))));
            (0..8).for_each(|_| fleet.pass(ASK_AGAIN_MS));
        }
        assert!(
            fleet.worst_error_ms() <= 100 && fleet.sites.iter().all(SiteClock::is_set),
            "{wrong}: {by_ms}"
        );
    }
}

#[test]
fn in_a_fleet_of_two_the_node_that_was_running_knows_the_time() {
    let mut fleet = Fleet::start(&[0, HOUR_MS]);
    assert_eq!(fleet.worst_error_ms(), 0);
    fleet.machines[0].wall_error_ms = HOUR_MS;
    fleet.coordinator = CoordinatorClock::new(fleet.machines[0].read(fleet.ms));
    fleet.pass(ASK_AGAIN_MS);
    assert_eq!(fleet.worst_error_ms(), 0);
}

#[test]
fn the_only_site_that_is_heard_corrects_a_coordinator_but_sets_no_clock() {
    for (own_ms, site_ms) in [(HOUR_MS, 0), (-HOUR_MS, 0), (-500, 0), (0, HOUR_MS), (0, -HOUR_MS)] {
        let mut fleet = Fleet::start(&[0, 0]);
        (fleet.machines[0].wall_error_ms, fleet.machines[1].steady_error_ms) = (own_ms, site_ms);
        (fleet.coordinator, fleet.unheard) = (CoordinatorClock::new(fleet.machines[0].read(fleet.ms)), 1);
        (0..8).for_each(|_| fleet.pass(ASK_AGAIN_MS));
        let now = fleet.coordinator.clock().read(fleet.machines[0].read(fleet.ms));
        assert!(now.unix_ms.abs_diff(START_MS + fleet.ms) <= 100, "{own_ms}, {site_ms}");
        assert_eq!(fleet.coordinator.is_known(), site_ms == 0);
        let ask = fleet.sites[0].ask(fleet.machines[1].read(fleet.ms));
        let FromSite::Clock(reading, _) = ask else { unreachable!() };
        let reply = fleet.coordinator.handle_site(fleet.machines[0].read(fleet.ms), 0, SiteId(1), reading);
        assert!(!reply.unwrap().is_set);
    }
}

#[test]
fn a_lone_coordinator_that_hears_nobody_goes_by_a_wall_clock_that_its_store_makes_likely() {
    let cases = [
        (0, known(4, START_MS), true),
        (240 * HOUR_MS, known(4, START_MS), true),
        (-HOUR_MS, known(4, START_MS), false),
        (0, known(4, 0), false),
        (0, KnownFleet { term_ms: START_MS + 60_000, ..known(4, START_MS) }, false),
        (0, KnownFleet { is_lone: false, ..known(4, START_MS) }, false),
    ];
    for (wall_error_ms, fleet, is_known) in cases {
        assert_eq!(knows_the_time_alone(wall_error_ms, fleet), is_known, "{wall_error_ms}, {fleet:?}");
    }
}

#[test]
fn a_lone_coordinator_that_hears_nobody_serves_although_its_clock_is_years_ahead() {
    assert!(knows_the_time_alone(24_000 * HOUR_MS, known(4, START_MS)), "it serves nothing");
}

#[test]
fn a_lone_coordinator_whose_clock_is_centuries_ahead_leaves_room_for_later_terms() {
    let machine = Machine { wall_error_ms: 3_000_000 * HOUR_MS, ..Machine::default() };
    let mut clock = CoordinatorClock::new(machine.read(0));
    for ms in [2_000, 3_000] {
        clock.step(machine.read(ms), || Some(known(4, START_MS)), [].into_iter());
        let ahead_ms = clock.clock().read(machine.read(ms)).unix_ms - START_MS;
        assert!(clock.is_known() && ahead_ms / 86_400_000 == 365, "{ahead_ms}");
    }
}

#[test]
fn a_lone_coordinator_whose_clock_is_centuries_ahead_does_not_add_a_year_with_every_start() {
    let machine = Machine { wall_error_ms: 3_000_000 * HOUR_MS, ..Machine::default() };
    let mut fleet = known(4, START_MS);
    for _ in 0..300 {
        let mut clock = CoordinatorClock::new(machine.read(0));
        clock.step(machine.read(2_000), || Some(fleet), [].into_iter());
        assert!(clock.is_known());
        fleet.term_ms = clock.clock().read(machine.read(3_000)).unix_ms;
    }
    assert_eq!((fleet.term_ms - START_MS) / 86_400_000, 365);
}

/// The coordinator's clock is an hour behind. One of the two sites that answer quickly says the same.
#[test]
fn slow_sites_still_outvote_a_time_that_they_rule_out() {
    let machine = Machine { wall_error_ms: -HOUR_MS, ..Machine::default() };
    let (mut clock, now) = (CoordinatorClock::new(machine.read(0)), machine.read(2_000));
    let sites = [(-HOUR_MS, 80), (0, 80), (0, 1_500), (0, 1_500), (0, 1_500)];
    for (site, (error_ms, exchange_ms)) in (0..).map(SiteId).zip(sites) {
        let offset_ms = (START_MS + 2_000 - exchange_ms / 2).cast_signed() + error_ms;
        let (echo_ms, purpose) = (Some(now.steady_ms - exchange_ms), Purpose::Answer);
        let reading = Reading { steady_ms: 0, offset_ms, wall_lead_ms: 0, echo_ms, is_set: true, purpose };
        clock.handle_site(now, 0, site, reading);
    }
    clock.step(now, || Some(known(6, 0)), [].into_iter());
    let error_ms = clock.clock().read(now).unix_ms.abs_diff(START_MS + 2_000);
    assert!(error_ms < 1_000, "{error_ms}");
}

#[test]
fn a_time_that_was_presumed_on_a_wrong_wall_clock_is_given_to_no_site_once_that_is_right() {
    let mut fleet = Fleet::start(&[0, 20]);
    (fleet.machines[0].wall_error_ms, fleet.unheard) = (240 * HOUR_MS, 2);
    fleet.coordinator = CoordinatorClock::new(fleet.machines[0].read(fleet.ms));
    fleet.sites.clear();
    (0..8).for_each(|_| fleet.pass(ASK_AGAIN_MS));
    assert!(fleet.coordinator.is_known());
    fleet.machines[0].wall_error_ms = 0;
    fleet.sites.push(SiteClock::guess(Clock::from_wall(fleet.machines[1].read(fleet.ms))));
    // The site's first reading has no echo, so it cannot show that the site is behind.
    let FromSite::Clock(first, _) = fleet.sites[0].ask(fleet.machines[1].read(fleet.ms)) else {
        unreachable!()
    };
    let machine = fleet.machines[0].read(fleet.ms);
    fleet.coordinator.handle_site(machine, 0, SiteId(1), first);
    fleet.coordinator.step(machine, || Some(known(4, START_MS)), [].into_iter());
    (0..8).for_each(|_| fleet.pass(ASK_AGAIN_MS));
    assert!(fleet.worst_error_ms() <= 100 && fleet.sites[0].is_set(), "{} ms", fleet.worst_error_ms());
}

fn knows_the_time_alone(wall_error_ms: i64, fleet: KnownFleet) -> bool {
    let machine = Machine { wall_error_ms, ..Machine::default() };
    let mut clock = CoordinatorClock::new(machine.read(0));
    clock.step(machine.read(2_000), || Some(fleet), [].into_iter());
    clock.is_known()
}

#[test]
fn messages_that_are_held_up_move_no_clock() {
    let mut fleet = Fleet::start(&[0; 4]);
    fleet.exchange(30_000);
    fleet.ms += 61_000;
    fleet.pass_minutes(2);
    assert_eq!(fleet.worst_error_ms(), 0);
}

#[test]
fn a_machine_whose_steady_clock_stood_still_catches_up() {
    for node in [0, 1] {
        let mut fleet = Fleet::start(&[0; 4]);
        fleet.machines[node].steady_error_ms = -30_000;
        fleet.ms += 30_000;
        (0..5).for_each(|_| fleet.pass(1000));
        assert!(fleet.worst_error_ms() <= 100, "{}", fleet.worst_error_ms());
    }
}

#[test]
fn crystals_that_drift_for_a_day_are_kept_together_by_a_few_messages() {
    let mut fleet = Fleet::start(&[0; 5]);
    (fleet.machines[0].drift_ppm, fleet.machines[1].drift_ppm) = (50, -50);
    for _ in 0..24 * 60 {
        fleet.pass_minutes(1);
        assert!(fleet.worst_error_ms() <= 250, "{}", fleet.worst_error_ms());
    }
    assert!(fleet.messages < 200, "{}", fleet.messages);
}

#[test]
fn the_fleet_slews_to_most_wall_clocks_and_never_goes_back() {
    let mut fleet = Fleet::start(&[2000; 3]);
    fleet.machines.iter_mut().for_each(|machine| machine.wall_error_ms = 0);
    let mut last_ms = 0;
    for _ in 0..3600 {
        fleet.pass(1000);
        let now_ms = fleet.sites[0].clock().read(fleet.machines[1].read(fleet.ms)).unix_ms;
        assert!(std::mem::replace(&mut last_ms, now_ms) + 900 <= now_ms);
    }
    assert!(fleet.worst_error_ms() <= 200, "{}", fleet.worst_error_ms());
}

#[test]
fn no_reading_of_one_site_moves_the_coordinator() {
    let mut fleet = Fleet::start(&[0; 2]);
    for (steady_ms, offset_ms) in [(u64::MAX, i64::MAX), (0, i64::MIN), (0, 2 * START_MS.cast_signed())] {
        let (echo_ms, purpose) = (Some(steady_ms), Purpose::Tell);
        let lie = Reading { steady_ms, offset_ms, wall_lead_ms: offset_ms, echo_ms, is_set: true, purpose };
        fleet.coordinator.handle_site(fleet.machines[0].read(fleet.ms), 0, SiteId(1), lie);
        fleet.ms += 60_000;
        fleet.coordinator.step(fleet.machines[0].read(fleet.ms), || Some(known(2, 0)), [].into_iter());
    }
    assert_eq!(fleet.worst_error_ms(), 0);
}

#[test]
fn a_fast_coordinator_moves_no_other_that_hears_only_it() {
    let machines = [40_000, 0, 0].map(|wall_error_ms| Machine { wall_error_ms, ..Machine::default() });
    let mut clocks = machines.map(|machine| CoordinatorClock::new(machine.read(0)));
    for ms in (0..6000).step_by(100) {
        assert_eq!(clocks[1].clock().read(machines[1].read(ms)).unix_ms, START_MS + ms);
        let ids = (0..if ms < 3000 { 2 } else { 3 }).map(CoordinatorId);
        for (here, from) in ids.clone().enumerate() {
            let (now, peers) = (machines[here].read(ms), ids.clone().filter(|id| *id != from));
            for (to, reading) in
                clocks[here].step(now, || Some(KnownFleet { is_lone: false, ..known(6, START_MS) }), peers)
            {
                let there = usize::from(to.0);
                let reply = clocks[there].handle_peer(machines[there].read(ms), from, false, reading);
                reply.and_then(|reply| clocks[here].handle_peer(now, to, false, reply));
            }
        }
    }
    for (clock, machine) in clocks.iter().zip(machines) {
        assert_eq!(clock.clock().read(machine.read(6000)).unix_ms, START_MS + 6000);
    }
}

/// The store's last time is after the site's in the first case, and before both in the others.
#[test]
fn a_coordinator_and_the_only_site_that_is_up_share_a_time_although_the_site_is_slow() {
    for (errors_ms, stop_ms) in [([0, -HOUR_MS], 0), ([0, -HOUR_MS], 2 * HOUR_MS), ([HOUR_MS, 0], 0)] {
        let mut fleet = Fleet::start(&errors_ms);
        fleet.ms += stop_ms.cast_unsigned();
        (fleet.coordinator, fleet.unheard) = (CoordinatorClock::new(fleet.machines[0].read(fleet.ms)), 1);
        fleet.sites[0] = SiteClock::guess(Clock::from_wall(fleet.machines[1].read(fleet.ms)));
        fleet.sites[0].allow_borrowing(Some(0));
        fleet.sites[0].leader = Some(CoordinatorId(0));
        (0..8).for_each(|_| fleet.pass(ASK_AGAIN_MS));
        let here = fleet.coordinator.clock().read(fleet.machines[0].read(fleet.ms)).unix_ms;
        let there = fleet.sites[0].clock().read(fleet.machines[1].read(fleet.ms)).unix_ms;
        assert!(fleet.coordinator.is_known() && here.abs_diff(there) <= 100, "they share no time");
        assert!((START_MS..=START_MS + fleet.ms + 100).contains(&here) && !fleet.sites[0].is_set());

        fleet.unheard = 0;
        fleet.machines.push(Machine::default());
        fleet.sites.push(SiteClock::guess(Clock::from_wall(Machine::default().read(fleet.ms))));
        (0..8).for_each(|_| fleet.pass(ASK_AGAIN_MS));
        assert!(fleet.worst_error_ms() <= 100, "{errors_ms:?}: {}", fleet.worst_error_ms());
    }
}

#[test]
fn a_site_knows_which_way_it_has_drifted_and_takes_no_wrong_first_guess_for_that() {
    let mut fleet = Fleet::start(&[0, 0, 0, HOUR_MS, 0]);
    (fleet.machines[1].drift_ppm, fleet.machines[2].drift_ppm) = (10_000, -10_000);
    fleet.pass_minutes(2);
    let errors = Vec::from_iter(fleet.sites.iter().map(|site| site.last_error() as i8));
    assert_eq!(errors, [1, -1, 0, 0]);
}
