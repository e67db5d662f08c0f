//! A site's part of an explanation. It runs on a thread of the lowest priority, which exists only while the leader is asking.

mod scan;

use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use safezone_explain::{Answer, Question, decode, encode};
use safezone_protocol::message::FromSite;
use safezone_protocol::message::lookup::{self, Found, Opaque};
use tokio::sync::mpsc::{Sender, WeakSender};

use self::scan::Scanned;
use crate::lock;
use crate::shared::Shared;

/// A table is kept this long for the next round.
const KEEP: Duration = Duration::from_secs(5);

/// No leader waits longer for an answer.
const MOST_WORK: Duration = Duration::from_secs(10);

/// The uplink's handle. Nothing that it does waits for the work.
#[derive(Clone)]
pub struct Explainer {
    shared: Arc<Shared>,
    /// The latest question. There is one exactly while the thread runs.
    job: Arc<(Mutex<Option<Job>>, Condvar)>,
}

struct Job {
    id: u64,
    question: Opaque,
    state: State,
}

enum State {
    /// The link that asked last.
    Working(WeakSender<FromSite>),
    /// The answer, and the links that have had it.
    Done(Opaque, Vec<WeakSender<FromSite>>),
}

impl Explainer {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, job: Arc::default() }
    }

    /// Takes a question. A later one ends the work on it, and a repeat is answered with how far that has come.
    pub fn ask(&self, id: u64, question: Opaque, link: &Sender<FromSite>) {
        let mut job = lock(&self.job.0);
        match &mut *job {
            Some(known) if known.id > id => {}
            Some(known) if known.id == id => known.repeat(link),
            job => {
                let is_running =
                    job.replace(Job { id, question, state: State::Working(link.downgrade()) }).is_some();
                let worker = self.clone();
                if is_running {
                    self.job.1.notify_one();
                } else if let Err(error) =
                    thread::Builder::new().name("explain".into()).spawn(move || worker.run())
                {
                    send(
                        link,
                        id,
                        Opaque(encode(&Answer::Refused(format!("it cannot start a thread: {error}")))),
                    );
                    *job = None;
                }
            }
        }
    }

    fn run(self) {
        // On Linux this concerns one thread, and those that it starts.
        if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10) {
            tracing::debug!(%error, "cannot lower the priority of an explanation");
        }
        let mut scanned = None;
        while let Some((id, question)) = self.next_question() {
            let began = Instant::now();
            let is_wanted =
                || began.elapsed() < MOST_WORK && lock(&self.job.0).as_ref().is_some_and(|it| it.id == id);
            let answer = self.answer(&question, &mut scanned, &is_wanted);
            let answer =
                Opaque(encode(&answer.unwrap_or_else(|error| Answer::Refused(format!("{error:#}")))));
            let mut job = lock(&self.job.0);
            if let Some(Job { state, .. }) = job.as_mut().filter(|job| job.id == id)
                && let State::Working(link) = state
            {
                link.upgrade().inspect(|link| send(link, id, answer.clone()));
                *state = State::Done(answer, vec![link.clone()]);
            }
        }
    }

    fn next_question(&self) -> Option<(u64, Opaque)> {
        let is_done = |job: &mut Option<Job>| matches!(job, Some(Job { state: State::Done(..), .. }));
        let waited = self.job.1.wait_timeout_while(lock(&self.job.0), KEEP, is_done);
        let (mut job, _) = waited.expect("no thread panics while it holds a lock");
        if is_done(&mut job) {
            *job = None;
        }
        job.as_ref().map(|job| (job.id, job.question.clone()))
    }

    fn answer(
        &self,
        question: &Opaque,
        last: &mut Option<Scanned>,
        is_wanted: &(impl Fn() -> bool + Sync),
    ) -> anyhow::Result<Answer> {
        match decode(&question.0).ok_or_else(|| anyhow::anyhow!("it cannot read the question"))? {
            Question::Reach => Ok(Answer::Reach(scan::reach(&lock(&self.shared.catalog)).0)),
            Question::Rows(scope, request) => {
                let scanned = match last.take().filter(|last| last.scope == scope) {
                    Some(scanned) => last.insert(scanned),
                    None => last.insert(scan::scan(&self.shared, scope, is_wanted)?),
                };
                let rows = scanned.table.answer(&scanned.condition, &request);
                Ok(Answer::Rows(rows, scanned.flaw.clone()))
            }
        }
    }
}

impl Job {
    fn repeat(&mut self, link: &Sender<FromSite>) {
        match &mut self.state {
            State::Working(last) => {
                *last = link.downgrade();
                send(link, self.id, Opaque(encode(&Answer::Working)));
            }
            State::Done(answer, told) => {
                if !told.iter().filter_map(WeakSender::upgrade).any(|told| told.same_channel(link)) {
                    told.push(link.downgrade());
                    send(link, self.id, answer.clone());
                }
            }
        }
    }
}

/// A link that has a backlog is left to its reports.
fn send(link: &Sender<FromSite>, id: u64, answer: Opaque) {
    if link.capacity() > link.max_capacity() / 2 {
        _ = link.try_send(FromSite::Found(Found { id, answer: lookup::Answer::Explain(answer) }));
    }
}
