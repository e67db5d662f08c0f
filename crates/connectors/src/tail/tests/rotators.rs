//! Logs are rotated step by step in each way that logrotate, rotatelogs, cronolog, kubelet and Docker have, while `tail`
//! is killed and stopped. No line counts twice, and a line that does not count was written in a hole.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;

use rand::prelude::*;

use super::{Bench, Follower, gzip};
use crate::shipper::Notice;

type Step = Box<dyn FnOnce(&mut Run)>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    /// The log is renamed and made anew, by logrotate's `create` or by its server, kubelet or Docker.
    Rename {
        creates: bool,
    },
    CopyTruncate,
    /// Logrotate's `renamecopy`.
    RenameCopy,
    /// Each file is begun under the name that it keeps. A hard or symbolic link may lead to the newest.
    Begin {
        link: Option<bool>,
    },
    /// `rotatelogs -t`.
    Truncate,
    /// `rotatelogs -n 3`.
    Circle,
}

#[derive(Clone, Debug)]
struct Plan {
    way: Way,
    /// Of a rotation, with `N` for a number that shifts or `D` for a date.
    name: &'static str,
    /// After how many further rotations a file is compressed, and deleted.
    compressed_after: Option<usize>,
    deleted_after: Option<usize>,
    is_declared: bool,
    is_pattern: bool,
    has_times: bool,
}

impl Plan {
    fn draw(rng: &mut StdRng) -> Self {
        use Way::*;
        let links = [None, Some(true), Some(false)].map(|link| Begin { link });
        let ways = [
            Rename { creates: true },
            Rename { creates: false },
            CopyTruncate,
            CopyTruncate,
            RenameCopy,
            Truncate,
            Circle,
        ];
        let way = *[&ways[..], &links].concat().choose(rng).unwrap();
        let names: &[&str] = match way {
            Begin { .. } => &["day.D.log", "day.log.D", "a-D.log"],
            _ => {
                &["a.log.N", "a.log-D", "a.log.D-185008", "a.N.log", "a-D.log", "old/a.log.N", "x/y/a.log-D"]
            }
        };
        Self {
            way,
            name: names.choose(rng).unwrap(),
            compressed_after: *[None, Some(0), Some(1)].choose(rng).unwrap(),
            deleted_after: *[None, None, Some(1), Some(3)].choose(rng).unwrap(),
            is_declared: rng.random(),
            is_pattern: rng.random_ratio(1, 3),
            has_times: rng.random(),
        }
    }

    fn words(&self) -> String {
        let rotated = format!("@{}*", self.name.replace(['N', 'D'], "*").trim_end_matches('*'));
        match self.way {
            Way::Begin { link: None } if self.is_pattern => rotated,
            Way::Begin { link: None } => format!("@{}", self.name.replace('D', "20270100")),
            Way::Circle => "@a.log* --rotated none".into(),
            _ => {
                let log = if self.is_pattern { "@*.log" } else { "@a.log" };
                if self.is_declared { format!("{log} --rotated {rotated}") } else { log.into() }
            }
        }
    }

    /// Whether every line stays where `tail` has been told to look.
    fn keeps_every_line(&self) -> bool {
        let is_found = self.is_declared || self.way == Way::Begin { link: None };
        is_found && self.deleted_after.is_none() && ![Way::Truncate, Way::Circle].contains(&self.way)
    }
}

struct Run {
    rng: StdRng,
    plan: Plan,
    bench: Bench,
    /// None while it is down.
    follower: Option<Follower>,
    steps_unseen: u32,
    /// None between the copy and the truncation of `copytruncate`, which would lose what is written then.
    server: Option<File>,
    /// Each line, and when it was written.
    written: Vec<(String, u64)>,
    covered: Vec<Notice>,
    rotations: usize,
    rotating: VecDeque<Step>,
}

impl Run {
    fn open(&mut self, name: &str) {
        self.server = Some(File::options().create(true).append(true).open(self.bench.path(name)).unwrap());
    }

    fn write(&mut self) {
        let Some(server) = &mut self.server else { return };
        let (now_ms, between) =
            (safezone_net::machine_now().wall_ms, if self.plan.has_times { ',' } else { '-' });
        let numbers = (self.written.len()..).take(*[1, 20, 300].choose(&mut self.rng).unwrap());
        let lines = Vec::from_iter(
            numbers.map(|nth| format!("{}.{:03}{between}n{nth}", now_ms / 1000, now_ms % 1000)),
        );
        server.write_all((lines.join("\n") + "\n").as_bytes()).unwrap();
        self.written.extend(lines.into_iter().map(|line| (line, now_ms)));
    }

    fn then(&mut self, step: impl FnOnce(&mut Self) + 'static) {
        self.rotating.push_back(Box::new(step));
    }

    /// The name of the file that was the log before so many further rotations.
    fn name(&self, age: usize) -> String {
        let date = (20_270_099 + self.rotations - age).to_string();
        self.plan.name.replace('N', &(age + 1).to_string()).replace('D', &date)
    }

    /// Begins the newest file of `rotatelogs` or `cronolog`.
    fn begin(&mut self, link: Option<bool>) {
        let name = self.plan.name.replace('D', &(20_270_100 + self.rotations).to_string());
        self.open(&name);
        let Some(is_hard) = link else { return };
        _ = fs::remove_file(self.bench.path("a.log"));
        let (file, link) = (self.bench.path(&name), self.bench.path("a.log"));
        if is_hard { fs::hard_link(file, link) } else { symlink(file, link) }.unwrap();
    }

    fn plan_rotation(&mut self) {
        for (age, ending) in (0..self.rotations).rev().flat_map(|age| [(age, ""), (age, ".gz")]) {
            let [from, to] = [age, age + 1].map(|age| self.name(age) + ending);
            if self.plan.way != Way::Circle && self.plan.name.contains('N') && self.bench.path(&from).exists()
            {
                self.bench.rename(&from, &to);
            }
        }
        self.rotations += 1;
        match self.plan.way {
            Way::Rename { creates } => {
                self.then(|run| run.bench.rename("a.log", &run.name(0)));
                if creates {
                    self.then(|run| run.bench.write("a.log", ""));
                }
                self.then(|run| run.open("a.log"));
            }
            Way::CopyTruncate => {
                self.then(|run| run.write_half(&run.name(0), &fs::read(run.bench.path("a.log")).unwrap()));
                self.then(|run| {
                    run.server = None;
                    run.bench.copy("a.log", &run.name(0));
                });
                self.then(|run| run.truncate("a.log"));
            }
            Way::RenameCopy => {
                self.then(|run| run.bench.rename("a.log", "a.log.tmp"));
                self.then(|run| run.open("a.log"));
                self.then(|run| {
                    run.write_half(&run.name(0), &fs::read(run.bench.path("a.log.tmp")).unwrap())
                });
                self.then(|run| run.bench.copy("a.log.tmp", &run.name(0)));
                self.then(|run| fs::remove_file(run.bench.path("a.log.tmp")).unwrap());
            }
            Way::Begin { link } => self.begin(link),
            Way::Truncate => return self.truncate("a.log"),
            Way::Circle => return self.truncate(["a.log", "a.log.1", "a.log.2"][self.rotations % 3]),
        }
        if let Some(name) =
            self.plan.compressed_after.filter(|age| *age < self.rotations).map(|age| self.name(age))
        {
            let (packed, again) = (name.clone() + ".gz", name.clone());
            let text = |run: &Self, name: &str| gzip(&fs::read_to_string(run.bench.path(name)).unwrap());
            self.then(move |run| run.write_half(&format!("{again}.gz"), &text(run, &again)));
            self.then(move |run| {
                fs::write(run.bench.path(&packed), text(run, &name)).unwrap();
                let modified = fs::metadata(run.bench.path(&name)).unwrap().modified().unwrap();
                File::open(run.bench.path(&packed)).unwrap().set_modified(modified).unwrap();
                fs::remove_file(run.bench.path(&name)).unwrap();
            });
        }
        if let Some(name) =
            self.plan.deleted_after.filter(|age| *age < self.rotations).map(|age| self.name(age))
        {
            self.then(move |run| {
                _ = ["", ".gz"].map(|ending| fs::remove_file(run.bench.path(&(name.clone() + ending))))
            });
        }
    }

    fn truncate(&mut self, name: &str) {
        fs::write(self.bench.path(name), "").unwrap();
        self.open(name);
    }

    fn write_half(&mut self, name: &str, bytes: &[u8]) {
        self.bench.write(name, &bytes[..self.rng.random_range(0..=bytes.len())]);
    }

    /// One turn of `tail`'s loop. False if it had no batch.
    fn look(&mut self, follower: &mut Follower) -> bool {
        if std::mem::take(&mut self.steps_unseen) > 2 {
            follower.chains.iter_mut().for_each(|chain| chain.look_away());
        }
        let has_batch = self.bench.send_one(follower);
        let notice = follower.notice();
        self.covered.push(notice);
        follower.state.timeline.acknowledge(notice);
        follower.advance(true);
        has_batch
    }

    fn step(&mut self) -> String {
        let kind = self.rng.random_range(0..14);
        match (kind, self.follower.take()) {
            (0..8, follower) => {
                // Files are dated by a coarse clock, and real steps are further apart than its ticks.
                std::thread::sleep(std::time::Duration::from_millis(5));
                match self.rotating.pop_front_if(|_| kind >= 3) {
                    Some(step) => step(self),
                    None if kind >= 3 => self.plan_rotation(),
                    None => self.write(),
                }
                (self.follower, self.steps_unseen) = (follower, self.steps_unseen + 1);
            }
            (8 | 9, None) => self.follower = Some(self.bench.start()),
            (_, None) => {}
            // It is killed before its batch reaches the site, or before the answer comes.
            (8, Some(mut follower)) => {
                follower.chains.iter_mut().for_each(|chain| chain.look_away());
                _ = if self.rng.random() {
                    self.bench.send_one(&mut follower)
                } else {
                    follower.next().is_ok()
                };
            }
            (_, Some(mut follower)) => {
                self.look(&mut follower);
                self.follower = Some(follower);
            }
        }
        let files = fs::read_dir(self.bench.path("")).unwrap().flatten().filter(|it| it.path().is_file());
        let files = BTreeMap::from_iter(files.map(|it| (it.file_name(), it.metadata().unwrap().len())));
        let files =
            Vec::from_iter(files.iter().filter(|(name, _)| !name.to_string_lossy().starts_with("state")));
        let counted =
            self.bench.taken.values().map(|lines| lines.iter().filter(|&&byte| byte == b'\n').count());
        format!(
            "{kind}: {} of {}, running: {}, {files:?}",
            counted.sum::<usize>(),
            self.written.len(),
            self.follower.is_some()
        )
    }
}

/// What went wrong, if anything. Otherwise whether some lines were lost in a hole.
fn play(seed: u64) -> Result<bool, String> {
    let mut rng = StdRng::seed_from_u64(seed);
    let plan = Plan::draw(&mut rng);
    let bench = Bench::given(&plan.words());
    ["old", "x/y"].into_iter().for_each(|dir| fs::create_dir_all(bench.path(dir)).unwrap());
    let (written, covered, rotating) = Default::default();
    let mut run = Run {
        rng,
        plan,
        bench,
        follower: None,
        steps_unseen: 0,
        server: None,
        written,
        covered,
        rotations: 0,
        rotating,
    };
    match run.plan.way {
        Way::Begin { link } => run.begin(link),
        _ => run.open("a.log"),
    }
    let mut follower = run.bench.start();
    run.look(&mut follower);
    run.follower = Some(follower);
    let mut story = Vec::from_iter((0..70).map(|_| run.step()));
    while let Some(step) = run.rotating.pop_front() {
        step(&mut run);
        run.steps_unseen += 1;
    }
    let mut follower = run.follower.take().unwrap_or_else(|| run.bench.start());
    while run.look(&mut follower) || run.look(&mut follower) {}

    let mut counts = BTreeMap::<&str, usize>::new();
    // A line that lacks its newline is rejected.
    let lines = run.bench.taken.values().flat_map(|it| str::from_utf8(it).unwrap().split_inclusive('\n'));
    lines.filter_map(|line| line.strip_suffix('\n')).for_each(|line| *counts.entry(line).or_default() += 1);
    let is_covered = |ms: u64| run.covered.iter().any(|it| it.from_ms + 2 < ms && ms + 2 < it.to_ms);
    let lost = Vec::from_iter(run.written.iter().filter(|(line, _)| !counts.contains_key(&**line)));
    let fault = match counts.iter().find(|(_, count)| **count > 1) {
        Some((line, _)) => format!("{line} counts twice"),
        None => match lost.iter().find(|(_, ms)| run.plan.keeps_every_line() || is_covered(*ms)) {
            Some((line, _)) => format!("{line} is lost"),
            None => return Ok(!lost.is_empty()),
        },
    };
    story.push(format!("seed {seed}: {fault}, under `{}` and {:?}", run.plan.words(), run.plan));
    println!("{}", story.join("\n"));
    Err(story.pop().unwrap())
}

#[track_caller]
fn run(seeds: std::ops::Range<u64>) {
    const THREADS: usize = 8;
    let outcomes = std::thread::scope(|scope| {
        let part = |first| Vec::from_iter(seeds.clone().skip(first).step_by(THREADS).map(play));
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || part(first))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let faults = Vec::from_iter(outcomes.iter().filter_map(|it| it.clone().err()));
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    let with_losses = outcomes.iter().filter(|it| **it == Ok(true)).count();
    println!("{with_losses} of {} runs lost lines, each in a hole", outcomes.len());
    assert!(outcomes.len() < 100 || (1..outcomes.len() / 2).contains(&with_losses));
}

#[test]
fn however_a_log_is_rotated_each_line_counts_once_or_is_in_a_hole() {
    run(0..200);
}

#[test]
fn the_archive_of_a_log_that_was_last_seen_empty_is_not_taken_for_another_logs_rotation() {
    run(21_927..21_928);
}

/// `SEEDS=A..B` gives others.
#[test]
#[ignore = "it takes minutes"]
fn so_it_is_with_thousands_of_further_seeds() {
    let seeds = std::env::var("SEEDS").unwrap_or("200..5200".into());
    let (first, end) = seeds.split_once("..").unwrap();
    run(first.parse().unwrap()..end.parse().unwrap());
}
