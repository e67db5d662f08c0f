//! From a seed to a plan: a fleet, a story, and faults that cluster around its crossings.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use safezone_protocol::TICK_MS;

use super::plan::{Cue, Disk, Episode, Fault, Plan, Target, Way};
use super::world::BOOT_MS;
use super::{Input, Lie};
use crate::oracle::Truth;
use crate::scenario::{Options, Traffic};

/// One pair of seeds in this many has 800 sites.
const FULL_SIZE_EVERY: u64 = 200;
/// Keeps the dice of quiet seeds apart from the others'.
const QUIET_SEEDS: u64 = FULL_SIZE_EVERY << 40;
const CONFIG: &str = include_str!("../../../../scenarios/rules/faults.toml");
const STORY_RULES: [&str; 2] = ["origin-concentration", "latency-follows-size"];

impl Plan {
    /// The plan of a seed.
    pub fn draw(seed: u64) -> Self {
        let mut plan = Self::draw_without_options(seed);
        plan.add_options(seed);
        plan
    }

    /// The same, with only rules that watch the whole fleet and keep the 3 s. Two seeds in 400 have 800 sites.
    ///
    /// Even seeds have restless traffic, under which the protocol is mostly pushing or taking cuts. Odd seeds have
    /// quiet traffic, under which it is mostly silent, so that one lost message is all that stands for a crossing.
    pub fn draw_without_options(seed: u64) -> Self {
        let network_seed = seed;
        let (seed, is_quiet) =
            if seed.is_multiple_of(2) { (seed / 2, false) } else { (seed / 2 + QUIET_SEEDS, true) };
        let mut dice =
            Dice { rng: SmallRng::seed_from_u64(!seed), sites: 0, members: 0, culprit: 0, lease_ms: 0 };
        let is_full_size = seed % FULL_SIZE_EVERY == FULL_SIZE_EVERY - 1;
        let sites = if is_full_size { 800 } else { dice.pick(&[1, 2, 3, 3, 4, 5, 5, 8, 12, 24]) };
        let lease_ms = dice.pick(&[3000, 5000, 10_000, 10_000]);
        let mut options = Options {
            seed,
            sites: Some(sites),
            rate: Some(if is_full_size { 20.0 } else { dice.pick(&[600.0, 3000.0]) / sites as f64 }),
            duration: Some(seconds(if is_full_size { 40 } else { dice.pick(&[40, 60, 90]) })),
            window: Some(seconds(dice.pick(&[5, 10, 20]))),
            lease: Some(seconds(lease_ms / 1000)),
            ..Options::default()
        };
        // Sites forecast from their past, so they are quiet only once most of that has had a full window.
        options.fill = options.window.filter(|_| is_quiet).map(|window| 3 * window);
        // Very rarely, a small fleet's own noise drowns the story.
        let traffic = (0..10).find_map(|_| {
            let (story, config) = if is_quiet { dice.quiet_story() } else { (dice.story(), CONFIG.into()) };
            Input::new(&story, &config, &options).ok()
        });
        let mut plan = Self::new(seed, traffic.expect("some story fits the fleet"));
        plan.coordinators = dice.pick(&[1, 3, 3, 3, 3]);
        plan.round_trip_ms = dice.pick(&[2..=10, 20..=200, 20..=200, 180..=200]);
        plan.skew_ms = dice.pick(&[0, 100, 100]);
        plan.boot_ms = if is_quiet { plan.traffic.fill_ticks() * TICK_MS } else { 0 };

        let (crossings_ms, culprit) = scout(&plan.traffic);
        let joiners = usize::from(sites > 2 && dice.one_in(6));
        plan.members = sites - joiners;
        let mut dice = Dice { sites, members: plan.members, culprit, lease_ms, ..dice };
        let end_ms = plan.traffic.ticks() * TICK_MS;
        let mut edits = vec![Fault::AddSite; joiners];
        edits.extend(
            (plan.members > 2 && dice.one_in(6)).then(|| Fault::RetireSite(dice.site() % plan.members)),
        );
        if dice.one_in(5) {
            plan.next_config = Some(dice.next_config(plan.traffic.rules().source()));
            edits.push(Fault::ApplyRules);
        }
        // Each run leaves out some kinds of trouble, so that the others meet each other more often.
        let mut kinds: Vec<usize> = (0..Dice::KINDS).filter(|_| dice.one_in(3)).collect();
        kinds.push(dice.rng.random_range(0..4));
        for _ in 0..dice.pick(&[1, 2, 3, 4, 6, 10]) {
            let mut at_ms = dice.instant(&crossings_ms, end_ms).max(plan.boot_ms + BOOT_MS);
            plan.episodes.extend(edits.pop().map(|fault| Episode { at_ms, cue: None, for_ms: 0, fault }));
            for _ in 0..dice.pick(&[1, 1, 1, 2, 3]) {
                let kind = dice.pick(&kinds);
                plan.episodes.extend(dice.trouble(kind, at_ms, plan.coordinators));
                at_ms += dice.span(1, 6000);
            }
        }
        plan.episodes.extend(edits.into_iter().map(|fault| Episode {
            at_ms: end_ms.midpoint(plan.boot_ms),
            cue: None,
            for_ms: 0,
            fault,
        }));
        // These have dice of their own, so that a seed keeps the story that it had before they were added.
        Dice { rng: SmallRng::seed_from_u64(seed ^ 0x7157), ..dice }
            .add_time_and_lies(&mut plan, &crossings_ms);
        plan.draw_network(network_seed);
        plan
    }
}

fn seconds(seconds: u64) -> std::time::Duration {
    std::time::Duration::from_secs(seconds)
}

/// When some rule would change sides if nothing went wrong, and the site with the busiest tick.
pub(super) fn scout(traffic: &std::sync::Arc<Traffic>) -> (Vec<u64>, usize) {
    let (rules, ticks) = (traffic.rules(), traffic.ticks() as usize);
    let mut pane = vec![0; rules.pane_keys().len()];
    let (mut totals, mut busiest) = (vec![pane.clone(); ticks + 1], (0, 0));
    for site in 0..traffic.sites() {
        let (mut feed, mut so_far) = (traffic.site(site), vec![0; pane.len()]);
        for (tick, total) in (0..).zip(&mut totals[1..]) {
            feed.pane(tick, &mut pane);
            busiest = busiest.max((pane.iter().sum(), site));
            for ((so_far, total), sum) in so_far.iter_mut().zip(total).zip(&pane) {
                *so_far += sum;
                *total += *so_far;
            }
        }
    }
    let mut crossings_ms = Vec::new();
    for rule in rules.rules() {
        let side = |end: usize| {
            let (new, old) = (&totals[end], &totals[end.saturating_sub(rule.window_ticks as usize)]);
            Truth::at(
                &rule.condition,
                &rule.pane_indexes.iter().map(|at| new[*at] - old[*at]).collect::<Vec<_>>(),
            )
            .across
        };
        let story = traffic.fill_ticks() as usize..ticks;
        crossings_ms
            .extend(story.filter(|end| side(*end) != side(end + 1)).map(|end| (end as u64 + 1) * TICK_MS));
    }
    (crossings_ms, busiest.1)
}

struct Dice {
    rng: SmallRng,
    sites: usize,
    members: usize,
    /// The site that is likeliest to be hiding a crossing.
    culprit: usize,
    lease_ms: u64,
}

impl Dice {
    /// How many kinds of trouble there are. The first four lose a coordinator.
    const KINDS: usize = 19;

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    fn one_in(&mut self, times: u32) -> bool {
        self.rng.random_ratio(1, times)
    }

    /// A length of time whose order of magnitude is as likely to be small as large.
    fn span(&mut self, least_ms: u64, most_ms: u64) -> u64 {
        self.rng.random_range((least_ms as f64).ln()..=(most_ms as f64).ln()).exp() as u64
    }

    fn instant(&mut self, crossings_ms: &[u64], end_ms: u64) -> u64 {
        match crossings_ms.choose(&mut self.rng) {
            Some(crossing_ms) if !self.one_in(5) => {
                let before_ms = self.pick(&[0, 1500, 1500, 4000, self.lease_ms + 5000]);
                crossing_ms.saturating_sub(before_ms) + self.rng.random_range(0..2000)
            }
            _ => self.rng.random_range(0..end_ms),
        }
    }

    fn site(&mut self) -> usize {
        if self.one_in(2) { self.culprit } else { self.rng.random_range(0..self.sites) }
    }

    fn some_sites(&mut self) -> Vec<usize> {
        let count = self.pick(&[1, 1, self.sites.div_ceil(8), self.sites.div_ceil(2), self.sites]);
        if count == 1 {
            vec![self.site()]
        } else {
            index::sample(&mut self.rng, self.sites, count).into_vec()
        }
    }

    /// Makes some clock steps far larger, up to decades, and now and then turns one site hostile.
    fn add_time_and_lies(&mut self, plan: &mut Plan, crossings_ms: &[u64]) {
        for episode in &mut plan.episodes {
            if let Fault::ClockStep(_, by_ms) = &mut episode.fault {
                *by_ms *= self.pick(&[1, 1, 100, 100_000, 40_000_000]);
            }
        }
        // In a fleet of one, the hostile site would be most of the fleet.
        if self.members > 2 && self.one_in(8) {
            let at_ms =
                self.instant(crossings_ms, plan.traffic.ticks() * TICK_MS).max(plan.boot_ms + BOOT_MS);
            let (for_ms, fault) =
                (self.span(2000, 40_000), Fault::Hostile(self.site(), self.pick(&Lie::ALL)));
            plan.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
        }
    }

    fn trouble(&mut self, kind: usize, at_ms: u64, coordinators: usize) -> Vec<Episode> {
        let coordinator = self.pick(&[
            Target::Leader,
            Target::Leader,
            Target::Leader,
            Target::Standby(1),
            Target::Standby(2),
        ]);
        let (site, sites, way) =
            (self.site(), self.some_sites(), self.pick(&[Way::Both, Way::Both, Way::In, Way::Out]));
        let anyone = self.pick(&[Target::Site(site), Target::Site(site), coordinator]);
        let disks =
            [Disk::Intact, Disk::Intact, Disk::Intact, Disk::Empty, Disk::Old(self.span(200, 40_000))];
        let (disk, step_ms) = (self.pick(&disks), self.span(100, 20_000).cast_signed() * self.pick(&[-1, 1]));
        let nth = self.rng.random_range(1..=self.members);
        let cue = self.pick(&[
            None,
            None,
            None,
            Some(Cue::Messages(nth)),
            Some(Cue::References(nth)),
            Some(Cue::Commit),
        ]);
        let (for_ms, flap_ms) = (self.span(200, 3 * self.lease_ms), self.span(2000, 2 * self.lease_ms));
        let episode = |fault| Episode { at_ms, cue, for_ms, fault };
        let fault = match kind {
            0 => self
                .pick(&[Fault::Kill(coordinator, Disk::Intact), Fault::PowerLoss(coordinator, Disk::Intact)]),
            1 => Fault::Pause(coordinator),
            2 => Fault::Isolate(coordinator, way),
            3 => self.pick(&[Fault::CutPeers(coordinator, way), Fault::CutStore(coordinator)]),
            4 => Fault::CutSites(coordinator, (0..self.sites).collect(), way),
            5 => Fault::CutSites(coordinator, sites, way),
            6 => return vec![Episode { for_ms: 1, ..episode(Fault::Reset(coordinator, sites)) }],
            7 => self
                .pick(&[Fault::Kill(Target::Site(site), disk), Fault::PowerLoss(Target::Site(site), disk)]),
            8 => Fault::Pause(Target::Site(site)),
            9 => Fault::IsolateSites(sites, way),
            10 => {
                let flap = |nth| Episode {
                    at_ms: at_ms + nth * (flap_ms + 2500),
                    cue: None,
                    for_ms: flap_ms,
                    fault: Fault::Isolate(Target::Site(site), way),
                };
                return (0..4).map(flap).collect();
            }
            11 => Fault::Jam(anyone, self.span(100, 1500)),
            12 => Fault::ClockStep(anyone, step_ms),
            13 => self.pick(&[Fault::SlowDisk(site), Fault::FullDisk(site)]),
            14 => Fault::Duplicate(site),
            15 => Fault::Drought(sites),
            16 => Fault::StoreStall,
            17 => {
                return vec![Episode {
                    for_ms: 1,
                    ..episode(Fault::StoreRollback(self.rng.random_range(1..6)))
                }];
            }
            _ => {
                return vec![
                    episode(Fault::SlowDisk(site)),
                    Episode {
                        at_ms: at_ms + for_ms / 2,
                        cue: None,
                        ..episode(Fault::PowerLoss(Target::Site(site), Disk::Intact))
                    },
                ];
            }
        };
        let election = Episode { for_ms: self.pick(&[300, 500, 700]), ..episode(Fault::StoreStall) };
        let with_election = kind < 4 && coordinators > 1 && self.one_in(2);
        [episode(fault)].into_iter().chain(with_election.then_some(election)).collect()
    }

    /// The text of a scenario in which one rule crosses a few times, and perhaps another hovers.
    fn story(&mut self) -> String {
        let first = self.rng.random_range(0..2);
        let (rule, other) = (STORY_RULES[first], STORY_RULES[1 - first]);
        let (kind, mut phase, mut level) = (self.rng.random_range(0..4), 0.0, 0.0);
        let mut curve = Vec::new();
        while phase < 0.9 {
            let (calm, bad) = if kind == 0 { (0.0, 0.6) } else { (-1.0, 1.0) };
            phase += self.rng.random_range(0.08..0.25);
            let next = if curve.len() % 4 == 0 { bad } else { calm };
            level = if curve.is_empty() { calm } else { level };
            curve.push([phase, level]);
            (phase, level) = (phase + self.pick(&[0.0, 0.0, 0.05, 0.2]), next);
            curve.push([phase, level]);
        }
        let hover =
            |rule| format!("[[steer]]\nrule = '{rule}'\ndepth = 0.01\nwobble = 1\ncurve = [[0, 0]]\n");
        let main = match kind {
            0 => format!("[[push]]\nrule = '{rule}'\nkind = 'surge'\ncurve = {curve:?}\n"),
            1 if self.one_in(2) => hover(rule),
            _ => format!("[[steer]]\nrule = '{rule}'\ndepth = 0.1\ncurve = {curve:?}\n"),
        };
        let (gap, counting) = (self.pick(&[0.02, 0.3, 0.3]), self.pick(&[0, 1]));
        let second = if self.one_in(5) { hover(other) } else { String::new() };
        format!("gap = {gap}\n[noise]\ncounting = {counting}\n{main}{second}")
    }

    /// The texts of a scenario in which one site is flooded now and then, and of its two rules.
    fn quiet_story(&mut self) -> (String, String) {
        let (rule, height, length) =
            (self.pick(&STORY_RULES), self.pick(&[0.5, 3.0]), self.pick(&[0.03, 0.03, 0.1]));
        let starts = [self.rng.random_range(0.1..0.3), self.rng.random_range(0.6..0.8)];
        let curve =
            starts.map(|at| [[at, 0.0], [at, height], [at + length, height], [at + length, 0.0]]).concat();
        let noise = "{ site_rate = 0.01, site_mix = 0.01, shared_rate = 0, shared_mix = 0, counting = 0 }";
        let push = format!("{{ rule = '{rule}', kind = 'surge', curve = {curve:?} }}");
        let two_rules = CONFIG.rsplit_once("[[rule]]").expect("there are three").0;
        (format!("gap = 0.5\nnoise = {noise}\npush = [{push}]\n"), two_rules.into())
    }

    /// Adds a rule that must be filled from the logs, and moves a limit or drops a rule.
    fn next_config(&mut self, source: &str) -> String {
        let mut config: toml::Table = source.parse().expect("the first configuration is valid");
        let rules = config["rule"].as_array_mut().expect("it has rules");
        let mut added = rules[self.rng.random_range(0..2)].as_table().expect("a rule is a table").clone();
        added.extend([("name".into(), "added".into()), ("where".into(), "size_kib > 50".into())]);
        match self.rng.random_range(0..3) {
            0 => drop(rules.remove(self.rng.random_range(0..rules.len()))),
            1 => rules[0]["below"] = rules[0]["below"].as_float().map_or(0.0, |limit| limit * 1.01).into(),
            _ => {}
        }
        rules.insert(self.rng.random_range(0..=rules.len()), added.into());
        config.to_string()
    }
}
