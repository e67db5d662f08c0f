//! Runs the leader's rounds in simulated time.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use safezone_coordinator::asking::{Deposed, Findings, Host, LEAD, Pace, Rounds, inquire};
use safezone_protocol::MachineTime;
use safezone_protocol::coordinator::Coordinator;
use safezone_protocol::lookup::{LANES, LOG_LANE};
use tokio::time::Instant;

use super::questions::Asked;
use crate::promises::queries::Query;
use crate::sim::world::Outside;

/// More calls than this are refused while they wait for a lane.
const MAX_WAITING: usize = 2;

/// The queries of one coordinator's process.
pub struct Calls {
    host: Arc<Simulated>,
    pace: Arc<Pace>,
    waiting: VecDeque<Call>,
    lanes: [Option<(Call, Asking)>; LANES],
}

type Asking = BoxFuture<'static, Result<Option<Findings>, Deposed>>;
type Work = Box<dyn FnOnce(&mut Coordinator, MachineTime) + Send>;

struct Call {
    query: Query,
    asked: Asked,
    needs_logs: bool,
}

struct Simulated {
    /// Stands for the time 0. Only differences from it matter.
    origin: Instant,
    /// The present, and what waits to be run on the state machine.
    state: Mutex<(u64, Vec<Work>)>,
}

impl Default for Calls {
    fn default() -> Self {
        let host = Arc::new(Simulated { origin: Instant::now(), state: Mutex::default() });
        Self { host, pace: Arc::default(), waiting: VecDeque::new(), lanes: Default::default() }
    }
}

impl Calls {
    pub(super) fn begin(&mut self, query: Query, asked: Asked) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back(Call { needs_logs: !asked.subject().has_running_sums(), query, asked });
        }
    }

    /// Takes each query as far as it can go now.
    pub fn step(&mut self, outside: &mut Outside, machine: &mut Coordinator, now: MachineTime) {
        let Some(client) = &mut outside.queries else { return };
        self.host.state().0 = outside.agenda.now_ms;
        std::mem::take(&mut self.waiting).into_iter().for_each(|call| self.give_a_lane(call));
        loop {
            for lane in &mut self.lanes {
                let polled =
                    lane.as_mut().map(|(_, it)| it.poll_unpin(&mut Context::from_waker(Waker::noop())));
                let Some(Poll::Ready(outcome)) = polled else { continue };
                match (lane.take(), outcome) {
                    (Some((Call { mut query, asked, .. }, _)), Ok(Some(found))) => {
                        query.when_ms.end = outside.agenda.now_ms;
                        client.calls.push((query, asked.reply(found)));
                    }
                    (Some((call, _)), Ok(None)) => self.waiting.push_back(Call { needs_logs: true, ..call }),
                    _ => {}
                }
            }
            let work = std::mem::take(&mut self.host.state().1);
            if work.is_empty() {
                return;
            }
            work.into_iter().for_each(|work| work(machine, now));
        }
    }

    fn give_a_lane(&mut self, call: Call) {
        let fits = |lane: &usize| (*lane == LOG_LANE) == call.needs_logs && self.lanes[*lane].is_none();
        let Some(lane) = (0..LANES).find(fits) else { return self.waiting.push_back(call) };
        let (host, pace, subject) = (self.host.clone(), self.pace.clone(), call.asked.subject().clone());
        let not_before = host.at(call.query.when_ms.start) + LEAD;
        let asking =
            async move { inquire(&mut Rounds::new(&*host, &pace, lane), &subject, not_before).await };
        self.lanes[lane] = Some((call, asking.boxed()));
    }
}

impl Simulated {
    fn state(&self) -> MutexGuard<'_, (u64, Vec<Work>)> {
        self.state.lock().expect("a run has one thread")
    }

    fn at(&self, ms: u64) -> Instant {
        self.origin + Duration::from_millis(ms)
    }
}

impl Host for Simulated {
    fn now(&self) -> Instant {
        self.at(self.state().0)
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        let end = self.now() + span;
        poll_fn(move |_| if self.now() >= end { Poll::Ready(()) } else { Poll::Pending })
    }

    fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Coordinator, MachineTime) -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send {
        let (done, outcome) = oneshot::channel();
        self.state().1.push(Box::new(|machine, now| drop(done.send(work(machine, now)))));
        outcome.map(Result::ok)
    }
}
