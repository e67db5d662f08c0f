//! A site's part of a query. Each lane has a thread of low priority, which exists only while the leader is asking in it.

mod scan;
mod worker;

use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use safezone_protocol::lookup::{LANES, lane_of};
use safezone_protocol::message::FromSite;
use safezone_protocol::message::lookup::{self, Found, Opaque};
use safezone_protocol::{SealedTick, Tick};
use safezone_query::{Answer, Question, UNREADABLE};
use safezone_rules::Rule;
use tokio::sync::mpsc::{Sender, WeakSender};

use crate::lock;
use crate::shared::Shared;

/// A query's tick ends within a second of its question. A site that has not sealed it after this long says why it cannot answer.
const MOST_WAIT: Duration = Duration::from_millis(2200);
const BEHIND: &str = "its disk or its clock is behind";

/// The uplink's handle. Nothing that it does waits for the work.
pub struct Queries {
    incarnation: u64,
    lanes: [Arc<Lane>; LANES],
    wanted: [Option<Wanted>; LANES],
}

struct Lane {
    shared: Arc<Shared>,
    /// The latest question. There is one exactly while the thread runs.
    job: Mutex<Option<Job>>,
    has_news: Condvar,
}

/// The tick at which a query needs the sums of a running rule.
struct Wanted {
    tick: Tick,
    sums_fingerprint: u64,
    to: mpsc::Sender<SealedTick>,
}

struct Job {
    id: u64,
    /// Until the thread takes it.
    task: Option<Task>,
    state: State,
}

struct Task {
    question: Question,
    /// It brings the scope's tick, if that names a running rule and was not sealed before the question came.
    sealed: mpsc::Receiver<SealedTick>,
}

enum State {
    /// The link that asked last.
    Working(WeakSender<FromSite>),
    /// The answer, and the links that have had it.
    Done(Answer, Vec<WeakSender<FromSite>>),
}

impl Queries {
    pub fn new(shared: &Arc<Shared>, incarnation: u64) -> Self {
        let lane =
            |_| Arc::new(Lane { shared: shared.clone(), job: Mutex::default(), has_news: Condvar::new() });
        Self { incarnation, lanes: std::array::from_fn(lane), wanted: Default::default() }
    }

    /// Takes a question. A later one in its lane ends the work on it, and a repeat is answered with how far that has come.
    pub fn ask(&mut self, id: u64, question: &Opaque, link: &Sender<FromSite>) {
        let lane = &self.lanes[lane_of(id)];
        let mut job = lock(&lane.job);
        if let Some(known) = job.as_mut().filter(|known| known.id >= id) {
            if known.id == id {
                known.repeat(link);
            }
            return;
        }
        let question = match Question::decode(&question.0) {
            Some((incarnation, question)) if incarnation == self.incarnation => question,
            Some(_) => return,
            None => {
                send(link, id, &Answer::Refused(UNREADABLE.into()));
                return;
            }
        };
        let (to, sealed) = mpsc::channel();
        self.wanted[lane_of(id)] = match &question {
            Question::Begin(scope, _) => {
                scope.running.map(|sums_fingerprint| Wanted { tick: Tick(scope.tick), sums_fingerprint, to })
            }
            Question::Reach | Question::More(..) | Question::Hashes(..) => None,
        };
        let (task, state) = (Some(Task { question, sealed }), State::Working(link.downgrade()));
        let own = lane.clone();
        if job.replace(Job { id, task, state }).is_some() {
            lane.has_news.notify_one();
        } else if let Err(error) =
            thread::Builder::new().name("query".into()).spawn(move || worker::run(&own))
        {
            send(link, id, &Answer::Refused(format!("it cannot start a thread: {error}")));
            *job = None;
        }
    }

    /// Whether a tick that is about to be sealed must hold the groups of a keyed rule.
    pub fn wants_groups(&self, rule: &Rule, tick: Tick) -> bool {
        self.wanted.iter().flatten().any(|it| (it.tick, it.sums_fingerprint) == (tick, rule.sums_fingerprint))
    }

    /// Hands a tick to the queries that wait for it. True if any was waiting.
    pub fn offer(&mut self, sealed: &SealedTick) -> bool {
        let due = self.wanted.iter_mut().filter_map(|wanted| wanted.take_if(|it| it.tick <= sealed.tick));
        due.map(|wanted| drop(wanted.to.send(sealed.clone()))).count() > 0
    }
}

impl Job {
    fn repeat(&mut self, link: &Sender<FromSite>) {
        match &mut self.state {
            State::Working(last) => {
                *last = link.downgrade();
                send(link, self.id, &Answer::Working);
            }
            State::Done(answer, told) => {
                let is_told = told.iter().filter_map(WeakSender::upgrade).any(|told| told.same_channel(link));
                if !is_told && send(link, self.id, answer) {
                    told.push(link.downgrade());
                }
            }
        }
    }

    fn finish(&mut self, answer: Answer) {
        if let State::Working(link) = &self.state {
            let is_sent = link.upgrade().is_some_and(|link| send(&link, self.id, &answer));
            self.state = State::Done(answer, Vec::from_iter(is_sent.then(|| link.clone())));
        }
    }
}

/// False for a link that has a backlog, which is left to its reports.
fn send(link: &Sender<FromSite>, id: u64, answer: &Answer) -> bool {
    let found = || FromSite::Found(Found { id, answer: lookup::Answer::Explain(Opaque(answer.encode())) });
    link.capacity() > link.max_capacity() / 2 && link.try_send(found()).is_ok()
}
