//! Every kind of edit, mixed at random with restarts, checkpoints and fills, on long windows and hundreds of keys.

mod oracle;

use std::collections::BTreeMap;

use rand::prelude::*;
use safezone_protocol::{Caveat, SealedTick};

use self::oracle::{Config, FORGET_AFTER, Kind, Record, Rule, WINDOWS};
use super::rules::install;
use super::{MINUTE_MS, Site};
use crate::lock;

const ORIGINS: [&str; 4] = ["east", "west", "north", "south"];
const CUSTOMERS: usize = 600;

struct Run {
    rng: StdRng,
    site: Site,
    config: Config,
    /// Each has its date as its tick.
    records: Vec<Record>,
    has_backlogs: bool,
}

impl Run {
    fn new(seed: u64, has_backlogs: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let kinds = [Kind::East, Kind::Mix, Kind::Each, Kind::Origins, Kind::Quiet, Kind::Quiet];
        let rules = kinds.map(|kind| Rule::new(kind, *WINDOWS.choose(&mut rng).unwrap())).into();
        let config = Config { origins: ORIGINS[..3].into(), rules };
        let mut run =
            Self { rng, site: Site::new(&config.source()), config, records: Vec::new(), has_backlogs };
        run.take(0..CUSTOMERS);
        run
    }

    fn take(&mut self, customers: std::ops::Range<usize>) {
        let rng = &mut self.rng;
        let record = |customer| Record {
            tick: 0,
            position: 0,
            who: format!("{}{customer}", if customer % 50 == 0 { "long-named-" } else { "c" }),
            origin: ORIGINS.choose(rng).unwrap(),
            status: *[200, 200, 404, 503].choose(rng).unwrap(),
            x: rng.random_range(-1000..1000),
        };
        let records: Vec<Record> = customers.map(record).collect();
        let line = |Record { who, origin, status, x, .. }: &Record| {
            format!(r#"{{"who": "{who}", "origin": "{origin}", "status": {status}, "x": {x}}}"#)
        };
        let most_ms =
            self.has_backlogs.then(|| *[1, 40_000, 8 * MINUTE_MS, 90 * MINUTE_MS].choose(rng).unwrap());
        let age_ms = most_ms.map_or(0, |most_ms| rng.random_range(0..most_ms));
        let receipt =
            self.site.take_aged(None, &records.iter().map(line).collect::<Vec<_>>().join("\n"), age_ms);
        for record in records {
            self.records.push(Record {
                tick: receipt.tick.0 - u64::from(receipt.age_ticks),
                position: receipt.position,
                ..record
            });
            self.config.rules.iter_mut().for_each(|rule| rule.note(self.records.last().unwrap()));
        }
    }

    fn edit(&mut self) {
        let (rng, mut next) = (&mut self.rng, self.config.clone());
        for _ in 0..rng.random_range(1..4) {
            let rule = next.rules.choose_mut(rng).unwrap();
            match rng.random_range(0..12) {
                0..4 => rule.window = *WINDOWS.choose(rng).unwrap(),
                4 => rule.status_below = *[400, 500, 600].choose(rng).unwrap(),
                5 => rule.limit = 1.0 - rule.limit / 2.0,
                6 | 7 => rule.max_groups = *[2, 520, 700, 1000].choose(rng).unwrap(),
                8 => rule.max_key_bytes = *[8, 16, 32].choose(rng).unwrap(),
                9 if rule.kind == Kind::Quiet => rule.forget_after = *FORGET_AFTER.choose(rng).unwrap(),
                9 => next.origins.shuffle(rng),
                _ => {
                    let origin = ORIGINS[rng.random_range(1..4)];
                    match next.origins.iter().position(|listed| *listed == origin) {
                        Some(place) => _ = next.origins.remove(place),
                        None => next.origins.insert(0, origin),
                    }
                }
            }
        }
        if next.source() == self.config.source() {
            return;
        }
        install(&mut self.site, &next.source());
        let now = lock(&self.site.writer.shared.core).sequencer.rules_since().unwrap().0;
        let has_new_origin = next.origins.iter().any(|origin| !self.config.origins.contains(origin));
        for (rule, old) in next.rules.iter_mut().zip(&mut self.config.rules) {
            old.forget(now);
            rule.remembered.clone_from(&old.remembered);
            rule.follow(old, has_new_origin, &self.records, now);
        }
        self.config = next;
    }

    fn step(&mut self) {
        match self.rng.random_range(0..20) {
            0..5 => {
                let first = self.rng.random_range(0..CUSTOMERS);
                let count = *[1, 30, CUSTOMERS].choose(&mut self.rng).unwrap();
                self.take(first..CUSTOMERS.min(first + count));
            }
            5..10 => {
                let most_ms = *[5000, 5 * MINUTE_MS, 25 * MINUTE_MS].choose(&mut self.rng).unwrap();
                self.site.pass(self.rng.random_range(0..most_ms));
                self.site.try_seal();
            }
            10..13 => self.edit(),
            13..15 => self.site.restart_with(&self.config.source()),
            _ => self.check(),
        }
    }

    fn check(&mut self) {
        self.site.window();
        let sealed = self.site.seal_groups();
        for (index, rule) in self.config.rules.iter_mut().enumerate() {
            rule.forget(sealed.tick.0);
            if sealed.caveats().iter().all(|it| it.0 != index || it.1 == Caveat::TooManyGroups) {
                let first = self.records.iter().find(|it| it.tick >= rule.start(sealed.tick.0));
                assert_eq!(sealed.spans[index].map(|span| span.first), first.map(|it| it.position));
            }
            check(&sealed, index, rule, rule.sums(&self.config.origins, &self.records, sealed.tick.0));
        }
    }
}

fn check(sealed: &SealedTick, index: usize, rule: &Rule, truth: BTreeMap<String, Vec<i128>>) {
    let (now, context) = (sealed.tick.0, Rule { remembered: BTreeMap::new(), ..rule.clone() });
    let all = sealed.caveats();
    let caveats: Vec<&Caveat> = all.iter().filter(|it| it.0 == index).map(|it| &it.1).collect();
    let is_crowded = caveats.contains(&&Caveat::TooManyGroups);
    if let Some(caveat) = caveats.iter().find(|caveat| ***caveat != Caveat::TooManyGroups) {
        let may_lack = rule.start(now - rule.forget_after) < rule.whole_from;
        assert!(
            may_lack && **caveat != Caveat::Filling,
            "{caveat:?} at {now}, for sums that it had: {context:?}"
        );
        return;
    }
    let Some((_, table)) = sealed.groups.iter().find(|(rule, _)| *rule == index) else {
        let sums = &sealed.sums[sealed.rules.rules()[index].range.clone()];
        return assert_eq!(sums, truth.get("").unwrap_or(&vec![0; sums.len()]), "at {now}: {context:?}");
    };
    let held: BTreeMap<String, Vec<i128>> =
        table.iter().map(|(_, key, sums)| (key.values().collect(), sums.to_vec())).collect();
    for (key, sums) in &held {
        assert_eq!(sums, truth.get(key).unwrap_or(&vec![0; sums.len()]), "{key} at {now}: {context:?}");
    }
    for key in truth.keys().chain(rule.remembered.keys()).filter(|key| !held.contains_key(*key)) {
        let is_doubted = key.len() > rule.max_key_bytes || table.turned_away().contains(key.as_bytes());
        assert!(is_crowded && is_doubted, "{key} is forgotten at {now}: {context:?}");
    }
}

fn run(seeds: std::ops::Range<u64>) {
    run_with(seeds, false);
}

fn run_with(seeds: std::ops::Range<u64>, has_backlogs: bool) {
    for seed in seeds {
        println!("seed {seed}");
        let mut run = Run::new(seed, has_backlogs);
        (0..120).for_each(|_| run.step());
        run.check();
    }
}

#[test]
fn no_mix_of_edits_and_restarts_loses_a_sum_or_forgets_a_key() {
    run(0..16);
}

#[test]
fn nor_does_any_with_backlogs() {
    run_with(0..16, true);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_does_any_of_a_thousand_more_with_backlogs() {
    run_with(16..1016, true);
}

#[test]
fn a_key_that_was_turned_away_is_still_doubted_when_the_sums_come_from_another_rules_table() {
    run(914..915);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_does_any_of_a_thousand_more() {
    run(16..1016);
}
