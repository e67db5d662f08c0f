//! A server, logrotate and a `tail` that is killed take their steps in any order. Every line counts once.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::Write;

use rand::prelude::*;

use super::{Bench, Follower, gzip, numbered};

type Step = Box<dyn FnOnce(&mut Run)>;

struct Run {
    rng: StdRng,
    bench: Bench,
    /// None while it is down.
    follower: Option<Follower>,
    /// None between the copy and the truncation of `copytruncate`, which would lose what is written then.
    server: Option<File>,
    has_times: bool,
    has_banner: bool,
    written: Vec<String>,
    rotations: u32,
    rotating: VecDeque<Step>,
}

impl Run {
    fn reopen(&mut self) {
        self.bench.write("log", if self.has_banner { "#\n" } else { "" });
        self.server = Some(File::options().append(true).open(self.bench.path("log")).unwrap());
    }

    fn write(&mut self) {
        let Some(server) = &mut self.server else { return };
        let (first, count) =
            (u32::try_from(self.written.len()).unwrap(), *[1, 20, 300].choose(&mut self.rng).unwrap());
        let lines = numbered(first..first + count).replace(',', if self.has_times { "," } else { "-" });
        server.write_all(lines.as_bytes()).unwrap();
        self.written.extend(lines.lines().map(String::from));
    }

    fn then(&mut self, step: impl FnOnce(&mut Self) + 'static) {
        self.rotating.push_back(Box::new(step));
    }

    fn plan_rotation(&mut self) {
        for (nth, ending) in (1..=self.rotations).rev().flat_map(|nth| [(nth, ""), (nth, ".gz")]) {
            let [from, to] = [nth, nth + 1].map(|nth| format!("log.{nth}{ending}"));
            if self.bench.path(&from).exists() {
                self.bench.rename(&from, &to);
            }
        }
        self.rotations += 1;
        if self.rng.random() {
            self.then(|run| run.bench.rename("log", "log.1"));
            self.then(|run| run.bench.write("log", ""));
        } else {
            self.then(|run| run.write_half("log.1", &fs::read(run.bench.path("log")).unwrap()));
            self.then(|run| {
                run.server = None;
                run.bench.copy("log", "log.1");
            });
            self.then(|run| run.bench.cut(0));
        }
        self.then(Self::reopen);
        if self.rng.random() {
            let packed = |run: &Self| gzip(&fs::read_to_string(run.bench.path("log.1")).unwrap());
            self.then(move |run| run.write_half("log.1.gz", &packed(run)));
            self.then(move |run| fs::write(run.bench.path("log.1.gz"), packed(run)).unwrap());
            self.then(|run| {
                let modified = fs::metadata(run.bench.path("log.1")).unwrap().modified().unwrap();
                File::open(run.bench.path("log.1.gz")).unwrap().set_modified(modified).unwrap();
                fs::remove_file(run.bench.path("log.1")).unwrap();
            });
        }
    }

    fn write_half(&mut self, name: &str, bytes: &[u8]) {
        self.bench.write(name, &bytes[..self.rng.random_range(0..=bytes.len())]);
    }

    fn step(&mut self) -> String {
        let kind = self.rng.random_range(0..12);
        match (kind, &mut self.follower) {
            (0..3, _) => self.write(),
            (3..8, _) => match self.rotating.pop_front() {
                Some(step) => step(self),
                None => self.plan_rotation(),
            },
            (8, None) => self.follower = Some(self.bench.start()),
            (_, None) => {}
            (8, Some(follower)) => {
                // It is killed before its batch reaches the site, or before the answer comes.
                _ = if self.rng.random() { self.bench.send_one(follower) } else { follower.next().is_ok() };
                self.follower = None;
            }
            (_, Some(follower)) => {
                self.bench.send_one(follower);
                follower.advance(true);
            }
        }
        let length = |name| fs::metadata(self.bench.path(name)).map(|file| file.len()).ok();
        let taken = self.bench.taken.values().flat_map(|lines| lines.split(|&byte| byte == b'\n'));
        let (lengths, taken) =
            (["log", "log.1", "log.1.gz"].map(length), taken.filter(|it| it.len() > 1).count());
        format!(
            "{kind}: {lengths:?}, {taken} of {}, running: {}",
            self.written.len(),
            self.follower.is_some()
        )
    }
}

fn counts_each_line_once(seed: u64) -> bool {
    let (mut rng, bench) = (StdRng::seed_from_u64(seed), Bench::given("@log --rotated @log.*"));
    bench.write_old("log.999");
    let mut run = Run {
        follower: Some(bench.start()),
        server: None,
        has_times: rng.random(),
        has_banner: rng.random_ratio(1, 3),
        written: Vec::new(),
        rotations: 0,
        rotating: VecDeque::new(),
        rng,
        bench,
    };
    run.reopen();
    let story = Vec::from_iter((0..100).map(|_| run.step()));
    let mut follower = run.follower.unwrap_or_else(|| run.bench.start());
    let counted = run.bench.drain(&mut follower);
    let counted = Vec::from_iter(counted.split_whitespace().filter(|line| *line != "#"));
    let is_right = counted == run.written && !follower.has_lost();
    if !is_right {
        println!(
            "{}\nseed {seed}: {} of {}, banner: {}",
            story.join("\n"),
            counted.len(),
            run.written.len(),
            run.has_banner
        );
    }
    is_right
}

#[track_caller]
fn run(seeds: impl IntoIterator<Item = u64>) {
    assert_eq!(Vec::from_iter(seeds.into_iter().filter(|&seed| !counts_each_line_once(seed))), [0; 0]);
}

#[test]
fn no_mix_of_rotations_and_kills_loses_or_doubles_a_line() {
    run(0..100);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_does_any_of_three_thousand_more() {
    run(100..3100);
}

#[test]
fn nor_does_a_file_with_only_a_banner_pass_for_a_loss() {
    run([813, 1231, 1538, 1611, 2269, 2459]);
}
