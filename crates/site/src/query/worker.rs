//! One lane's thread. It keeps a query's rows from one round to the next.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, ensure};
use safezone_protocol::SealedTick;
use safezone_protocol::lookup::{LOG_LANE, lane_of};
use safezone_query::{Answer, Plan, Question, Rows, Summary, UNREADABLE, Witness};

use super::{Job, Lane, Task, scan};
use crate::lock;
use crate::shared::Shared;

/// Rows are kept this long for the next round, which may wait for the slowest site's scan.
const KEEP: Duration = Duration::from_secs(15);

/// No leader waits longer for an answer.
const MOST_WORK: Duration = Duration::from_secs(10);

/// A query's tick ends within a second of its question.
const MOST_WAIT: Duration = Duration::from_millis(2200);

pub fn run(lane: &Lane) {
    // On Linux this concerns one thread, and those that it starts.
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10) {
        tracing::debug!(%error, "cannot lower the priority of a query");
    }
    let mut held = None;
    while let Some((id, task)) = next_task(lane) {
        let began = Instant::now();
        let is_wanted =
            || began.elapsed() < MOST_WORK && lock(&lane.job).as_ref().is_some_and(|it| it.id == id);
        let answer = answer(&lane.shared, id, task, &mut held, &is_wanted);
        let answer = answer.unwrap_or_else(|error| Answer::Refused(format!("{error:#}")));
        if let Some(job) = lock(&lane.job).as_mut().filter(|job| job.id == id) {
            job.finish(answer);
        }
    }
}

fn next_task(lane: &Lane) -> Option<(u64, Task)> {
    let is_idle = |job: &mut Option<Job>| job.as_ref().is_some_and(|job| job.task.is_none());
    let waited = lane.has_news.wait_timeout_while(lock(&lane.job), KEEP, is_idle);
    let (mut job, _) = waited.expect("no thread panics while it holds a lock");
    if is_idle(&mut job) {
        *job = None;
    }
    job.as_mut().and_then(|job| Some((job.id, job.task.take()?)))
}

/// `held` has the rows of the last query, and the id of the question that began it.
fn answer(
    shared: &Shared,
    id: u64,
    Task { question, sealed }: Task,
    held: &mut Option<(u64, Witness)>,
    is_wanted: &(impl Fn() -> bool + Sync),
) -> anyhow::Result<Answer> {
    match question {
        Question::Reach => Ok(Answer::Reach(scan::reach(&lock(&shared.catalog)).0)),
        Question::Begin(scope, request) => {
            *held = None;
            let plan = Plan::new(*scope).map_err(Error::msg)?;
            let (rows, flaw, is_from_log): (Box<dyn Rows>, _, _) = match running_rows(&plan, &sealed)? {
                Some((rows, flaw)) => (rows, flaw, false),
                None if lane_of(id) != LOG_LANE => return Ok(Answer::NeedsLog),
                None => scan::scan(shared, &plan, is_wanted)
                    .map(|(rows, flaw)| (Box::new(rows) as _, flaw, true))?,
            };
            let (witness, summary) = Witness::new(rows, plan.condition, plan.scope.keeps_empty_rows);
            let reply = held.insert((id, witness)).1.answer(&request).context(UNREADABLE)?;
            let catalog = lock(&shared.catalog);
            let first = catalog.segments.front().map_or(plan.scope.tick, |segment| segment.first.tick.0);
            let first_tick = if catalog.removed.is_some() { 0 } else { first };
            Ok(Answer::Begun(Summary { is_from_log, first_tick, flaw, ..summary }, reply))
        }
        Question::More(first, request) => {
            let (_, witness) =
                held.as_mut().filter(|it| it.0 == first).context("it has restarted meanwhile")?;
            witness.answer(&request).map(Answer::More).context(UNREADABLE)
        }
        Question::Hashes(first, request) => {
            let (_, witness) =
                held.as_ref().filter(|it| it.0 == first).context("it has restarted meanwhile")?;
            witness.hashes(&request).map(Answer::Hashes).context("it was asked for its hashes too late")
        }
    }
}

type Found = Option<(Box<dyn Rows>, Option<String>)>;

fn running_rows(plan: &Plan, sealed: &Receiver<SealedTick>) -> anyhow::Result<Found> {
    let sealed = sealed.recv_timeout(MOST_WAIT);
    ensure!(
        !matches!(sealed, Err(std::sync::mpsc::RecvTimeoutError::Timeout)),
        "its disk or its clock is behind"
    );
    Ok(sealed.ok().and_then(|sealed| plan.running_rows(&sealed, rand::random())))
}
