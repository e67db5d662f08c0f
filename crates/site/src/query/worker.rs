//! One lane's thread. It keeps a query's rows from one round to the next.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use safezone_protocol::{SealedTick, Tick};
use safezone_query::{Plan, Records, Respondent, Scanned};

use super::{BEHIND, Job, Lane, MOST_WAIT, Task, scan};
use crate::lock;
use crate::shared::Shared;

/// Rows are kept this long for the next round, which may wait for the slowest site's scan.
const KEEP: Duration = Duration::from_secs(15);

/// No leader waits longer for an answer.
const MOST_WORK: Duration = Duration::from_secs(10);

pub fn run(lane: &Lane) {
    // On Linux this concerns one thread, and those that it starts.
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10) {
        tracing::debug!(%error, "cannot lower the priority of a query");
    }
    let mut respondent = Respondent::default();
    while let Some((id, Task { question, sealed })) = next_task(lane) {
        let began = Instant::now();
        let is_wanted =
            || began.elapsed() < MOST_WORK && lock(&lane.job).as_ref().is_some_and(|it| it.id == id);
        let records = OnDisk { shared: &lane.shared, sealed, is_wanted };
        let answer = respondent.answer(id, question, &records, rand::random());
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

/// The site's records, for one question.
struct OnDisk<'a, F> {
    shared: &'a Shared,
    sealed: Receiver<SealedTick>,
    is_wanted: F,
}

impl<F: Fn() -> bool + Sync> Records for OnDisk<'_, F> {
    fn reach(&self) -> Tick {
        scan::reach(&lock(&self.shared.catalog))
    }

    fn sealed(&self) -> Result<Option<SealedTick>, String> {
        match self.sealed.recv_timeout(MOST_WAIT) {
            Err(RecvTimeoutError::Timeout) => Err(BEHIND.into()),
            outcome => Ok(outcome.ok()),
        }
    }

    fn scan(&self, plan: &Plan) -> Result<Scanned, String> {
        scan::scan(self.shared, plan, &self.is_wanted).map_err(|error| format!("{error:#}"))
    }

    fn first_tick(&self) -> Option<Tick> {
        let catalog = lock(&self.shared.catalog);
        catalog.removed.map(|_| Tick(0)).or(catalog.segments.front().map(|segment| segment.first.tick))
    }
}
