//! Runs plans in processes of their own. A release build aborts on a panic, and a run can hang or exhaust memory, so
//! only a process boundary lets a sweep name the seed and go on.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::Context;
use safezone_lab::promises::{Score, Verdict};
use safezone_lab::sim::{self, Outcome, Reached, Saved};
use serde::{Deserialize, Serialize};

use super::Generator;

/// What a worker is asked to run.
#[derive(Serialize, Deserialize)]
pub enum Job {
    Seed(u64, Generator),
    /// The text of a saved plan.
    Plan(String),
    /// The same, to be scored and not judged.
    Score(String),
}

/// What is kept of a run that came to its end.
#[derive(Default, Serialize, Deserialize)]
pub struct Run {
    pub verdict: Verdict,
    pub score: Score,
    pub reached: Reached,
    pub start_ms: u64,
}

impl From<Outcome> for Run {
    fn from(outcome: Outcome) -> Self {
        Self {
            verdict: outcome.verdict,
            reached: outcome.reached,
            start_ms: outcome.start_ms,
            ..Self::default()
        }
    }
}

/// A run that did not come to its end.
#[derive(Serialize, Deserialize)]
pub struct Crash {
    /// The line that panicked, or else what happened to the process.
    pub place: String,
    pub message: String,
}

/// As many processes as there are threads that ask for runs at once.
#[derive(Default)]
pub struct Workers {
    idle: Mutex<Vec<Worker>>,
}

impl Workers {
    /// The outer error is the machine's, and the inner one is the job's.
    pub fn run(&self, job: &Job, patience: Duration) -> anyhow::Result<Result<Run, Crash>> {
        let idle = || self.idle.lock().expect("no holder panics");
        let worker = idle().pop();
        let mut worker = worker.map_or_else(Worker::start, Ok).context("cannot start a worker")?;
        worker.jobs.write_all(format!("{}\n", serde_json::to_string(job)?).as_bytes())?;
        let crash = |place: &str, message| Err(Crash { place: place.into(), message });
        let answer = match worker.answers.recv_timeout(patience) {
            Ok(line) => serde_json::from_str(&line)?,
            Err(RecvTimeoutError::Timeout) => crash("hung", format!("it had not ended after {patience:.0?}")),
            Err(RecvTimeoutError::Disconnected) => crash("died", worker.process.wait()?.to_string()),
        };
        idle().extend(answer.is_ok().then_some(worker));
        Ok(answer)
    }
}

struct Worker {
    process: Child,
    jobs: ChildStdin,
    answers: Receiver<String>,
}

impl Worker {
    fn start() -> anyhow::Result<Self> {
        // A long sweep must not run another binary because somebody has rebuilt this one meanwhile.
        let program =
            if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
        let mut process = Command::new(program)
            .args(["sim", "--worker"])
            // Memory that one run frees is kept for the next, and not handed back to be cleared again.
            .env("MIMALLOC_PURGE_DELAY", "5000")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (jobs, lines) = process.stdin.take().zip(process.stdout.take()).context("it has no pipes")?;
        let (sender, answers) = mpsc::channel();
        std::thread::spawn(move || {
            BufReader::new(lines).lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Ok(Self { process, jobs, answers })
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // It may have ended already.
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The worker's side: a line of JSON in for each job, and one out.
pub fn serve() -> anyhow::Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    std::panic::set_hook(Box::new(|panic| {
        let place = panic.location().map_or("panicked".into(), |at| format!("panicked at {at}"));
        let _ = answer(&Err(Crash { place, message: panic.payload_as_str().unwrap_or_default().into() }));
        std::process::exit(1);
    }));
    for line in io::stdin().lines() {
        let run = match serde_json::from_str(&line?)? {
            Job::Seed(seed, generator) => generator.draw(seed).map(|plan| sim::run(&plan).into()),
            Job::Plan(text) => Saved::parse(&text).map(|saved| sim::run(&saved.plan).into()),
            Job::Score(text) => Saved::parse(&text).map(|saved| {
                let (score, start_ms) = sim::score(&saved.plan);
                Run { score, start_ms, ..Run::default() }
            }),
        };
        let invalid = |error| Crash { place: "invalid".into(), message: format!("{error:#}") };
        answer(&run.map_err(invalid))?;
    }
    Ok(())
}

fn answer(answer: &Result<Run, Crash>) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(answer)?)?)
}
