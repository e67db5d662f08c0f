//! Rotations, edits, cuts and restarts in any order. Every line counts once.

use std::fs;
use std::time::{Duration, SystemTime};

use rand::prelude::*;

use super::{Bench, Follower, numbered};

struct Run {
    rng: StdRng,
    bench: Bench,
    follower: Follower,
    written: u32,
    rotations: u32,
}

impl Run {
    fn write(&mut self) {
        let count = *[20, 100, 1500].choose(&mut self.rng).unwrap();
        self.bench.write("log", numbered(self.written..self.written + count));
        self.written += count;
    }

    /// Does one thing to a log whose first `sent` lines have reached the site. It takes away only such lines.
    fn change(&mut self, sent: usize) {
        let text = fs::read_to_string(self.bench.path("log")).unwrap();
        let mut lines: Vec<&str> = text.split_inclusive('\n').collect();
        let (at, kind) = (self.rng.random_range(0..sent), self.rng.random_range(0..8));
        println!("change {kind} at {at}, with {sent} of {} lines sent", lines.len());
        self.rotations += 1;
        let rotated = format!("log-{}", self.rotations);
        match kind {
            0 | 1 => self.bench.rename("log", &rotated),
            2 | 3 => {
                self.bench.copy("log", &rotated);
                self.bench.cut(0);
            }
            4 => _ = lines.remove(at),
            5 => _ = lines.drain(..at.min(sent.saturating_sub(10))),
            _ => _ = lines.drain(at.max(1)..sent),
        }
        if kind == 1 || kind == 3 {
            self.bench.compress(&rotated, &format!("{rotated}.gz"));
        } else if kind >= 4 && self.rng.random() {
            println!("by a copy");
            self.bench.write("copy", lines.concat());
            self.bench.rename("copy", "log");
        } else if kind >= 4 {
            fs::write(self.bench.path("log"), lines.concat()).unwrap();
        }
    }

    fn step(&mut self) {
        self.write();
        self.bench.send_one(&mut self.follower);
        let is_acknowledged = self.rng.random();
        if is_acknowledged {
            self.follower.advance();
            self.follower.save().unwrap();
        }
        let sent = fs::read_to_string(self.bench.path("log")).unwrap().lines().count();
        if self.rng.random() {
            self.write();
        }
        self.change(sent);
        self.write();
        let is_restarted = self.rng.random();
        println!("acknowledged: {is_acknowledged}, restarted: {is_restarted}");
        if is_restarted {
            self.follower = self.bench.start();
        }
        self.bench.drain(&mut self.follower);
        // So that nothing is waited for as a copy in the making.
        self.bench.set_modified(SystemTime::now() - Duration::from_secs(2));
        self.bench.assert_counts(&mut self.follower, 0..self.written);
    }
}

fn run(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        println!("seed {seed}");
        let (bench, follower) = Bench::having_sent(numbered(0..20));
        let mut run = Run { rng: StdRng::seed_from_u64(seed), bench, follower, written: 20, rotations: 0 };
        (0..8).for_each(|_| run.step());
    }
}

#[test]
fn no_mix_of_rotations_edits_and_restarts_loses_or_doubles_a_line() {
    run(0..10);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_does_any_of_a_thousand_more() {
    let failed: Vec<u64> =
        (10..1010).filter(|&seed| std::panic::catch_unwind(|| run(seed..seed + 1)).is_err()).collect();
    assert_eq!(failed, [0; 0]);
}
