//! Heartbeats and pings for a leader whose driver is too busy to send its own.
//!
//! Taking in a storm's sums can occupy the driver for longer than the standbys wait. A successor would have to take them
//! all in again, and would be replaced in its turn. These heartbeats carry no read lease, so they keep no status on show.
//! They stop with the process, so a leader that is killed, paused or cut off is replaced as soon as ever.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use safezone_net::machine_now;
use safezone_protocol::coordinator::Understudy;
use safezone_protocol::message::{PeerMessage, Ping};
use safezone_protocol::timing::LEADER_HEARTBEAT_MS;
use safezone_protocol::{CoordinatorId, Term};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const HEARTBEAT: Duration = Duration::from_millis(LEADER_HEARTBEAT_MS);

/// After long work the leader needs a round of pings before its own heartbeats go on.
const RECOVERY: Duration = HEARTBEAT.saturating_mul(3);

/// If the stand-in has had no turn for this long, the process has been paused.
const PAUSE: Duration = HEARTBEAT.saturating_mul(3);

/// A leader that has spent this long on one step, or on one write to the store, is left to be replaced.
const MAX_SILENCE: Duration = Duration::from_secs(5);

/// A copy of the leader's election, which is given each ping as it comes.
#[derive(Clone, Default)]
pub struct SharedUnderstudy(Arc<Mutex<Option<Understudy>>>);

impl SharedUnderstudy {
    /// Takes the driver's present one, unless its own is as good.
    pub fn follow(&self, fresh: Option<Understudy>) {
        let mut own = self.lock();
        *own = fresh.map(|fresh| own.take().filter(|own| own.can_stand_for(&fresh)).unwrap_or(fresh));
    }

    pub fn handle_ping(&self, from: CoordinatorId, ping: Ping) {
        self.lock().iter_mut().for_each(|it| it.handle_ping(machine_now(), from, ping));
    }

    /// See [`Understudy::step`].
    pub fn step(&self) -> Option<Vec<(CoordinatorId, PeerMessage)>> {
        self.lock().as_mut()?.step(machine_now())
    }

    fn lock(&self) -> MutexGuard<'_, Option<Understudy>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The driver's end.
pub struct StandIn(watch::Sender<Pulse>);

#[derive(Clone, Copy)]
struct Pulse {
    /// The leader's last heartbeat of its own, for as long as it leads.
    heartbeat: Option<(Term, Instant)>,
    /// The end of the driver's last step.
    stepped: Instant,
    /// The same for the last step that came a heartbeat late.
    busy_until: Option<Instant>,
    /// Since when the stand-in has had its turns without a break, and its last turn.
    awake: (Instant, Instant),
    writing_since: Option<Instant>,
}

impl StandIn {
    /// Starts a task that calls `beat` whenever a heartbeat of that term must be sent for the driver.
    pub fn start(beat: impl Fn(Term) + Send + 'static) -> Self {
        let now = Instant::now();
        let sender = watch::Sender::new(Pulse {
            heartbeat: None,
            stepped: now,
            busy_until: None,
            writing_since: None,
            awake: (now, now),
        });
        let pulse = sender.clone();
        tokio::spawn(async move {
            while pulse.sender_count() > 1 {
                pulse.send_modify(|pulse| pulse.awake = (pulse.awake_since(), Instant::now()));
                let owed = pulse.borrow().owed();
                owed.into_iter().for_each(&beat);
                sleep(HEARTBEAT / 2).await;
            }
        });
        Self(sender)
    }

    pub fn note_heartbeat(&self, term: Term) {
        self.0.send_modify(|pulse| pulse.heartbeat = Some((term, Instant::now())));
    }

    /// Whether the process has not been paused since an instant.
    pub fn has_run_since(&self, instant: Instant) -> bool {
        self.0.borrow().awake_since() <= instant
    }

    /// The driver has asked the store for a write, or has had the answer.
    pub fn note_write(&self, is_awaited: bool) {
        self.0.send_modify(|pulse| pulse.writing_since = is_awaited.then(Instant::now));
    }

    pub fn note_step(&self, is_leading: bool) {
        self.0.send_modify(|pulse| {
            if pulse.stepped.elapsed() > HEARTBEAT {
                pulse.busy_until = Some(Instant::now());
            }
            (pulse.heartbeat, pulse.stepped) = (pulse.heartbeat.filter(|_| is_leading), Instant::now());
        });
    }
}

impl Pulse {
    fn awake_since(&self) -> Instant {
        if self.awake.1.elapsed() < PAUSE { self.awake.0 } else { Instant::now() }
    }

    /// A leader that has time to spare and is silent all the same, as when it has lost the store, means to be replaced.
    fn owed(&self) -> Option<Term> {
        let (term, sent) = self.heartbeat?;
        let is_busy =
            self.stepped.elapsed() > HEARTBEAT || self.busy_until.is_some_and(|end| end.elapsed() < RECOVERY);
        let is_stuck =
            self.writing_since.into_iter().chain([self.stepped]).any(|it| it.elapsed() >= MAX_SILENCE);
        (is_busy && !is_stuck && sent.elapsed() >= HEARTBEAT).then_some(term)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use safezone_protocol::timing::TAKEOVER_MS;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_step_is_put_down_to_work_only_if_the_process_has_not_been_paused() {
        let (stand_in, began) = (StandIn::start(|_| {}), Instant::now());
        sleep(Duration::from_secs(2)).await;
        assert!(stand_in.has_run_since(began));
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(!stand_in.has_run_since(began));
        sleep(Duration::from_secs(2)).await;
        assert!(!stand_in.has_run_since(began));
    }

    #[tokio::test(start_paused = true)]
    async fn a_minute_of_long_steps_costs_the_lead_only_if_the_store_does_not_answer() {
        for is_store_lost in [false, true] {
            let stand_in = StandIn::start(|_| {});
            stand_in.note_heartbeat(Term(1));
            stand_in.note_write(is_store_lost);
            for _ in 0..20 {
                stand_in.note_step(true);
                sleep(Duration::from_secs(3)).await;
            }
            assert_eq!(stand_in.0.borrow().owed().is_none(), is_store_lost);
        }
    }

    /// When heartbeats are sent for a driver that has sent one of its own, and then takes steps of this length for 8 s.
    async fn beats_ms(step_ms: u64, is_leading: bool) -> Vec<u128> {
        let ((sender, beats), start) = (mpsc::channel(), Instant::now());
        let stand_in = StandIn::start(move |_| sender.send(start.elapsed().as_millis()).unwrap());
        stand_in.note_heartbeat(Term(1));
        stand_in.note_step(is_leading);
        for _ in 0..8_000 / step_ms {
            sleep(Duration::from_millis(step_ms)).await;
            stand_in.note_step(is_leading);
        }
        beats.try_iter().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_leader_is_heard_without_a_gap_and_a_stuck_one_is_given_up() {
        for (step_ms, last_ms) in [(200, 7_900..8_001), (800, 7_900..8_001), (8_000, 4_900..5_000)] {
            let beats = [vec![0], beats_ms(step_ms, true).await].concat();
            assert!(
                beats.windows(2).all(|pair| pair[1] - pair[0] < u128::from(TAKEOVER_MS) / 2),
                "{beats:?}"
            );
            assert!(last_ms.contains(&beats[beats.len() - 1]), "{beats:?}");
        }
    }

    /// See journal/bugs/failovers-that-take-over-3-s.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "no standby can take over in time")]
    async fn a_stuck_leader_is_given_up_within_the_deadline_of_an_alert() {
        let last_ms = beats_ms(8_000, true).await.pop().unwrap();
        let promise_ms = safezone_protocol::timing::PROMISE_MS;
        assert!(last_ms < u128::from(promise_ms - TAKEOVER_MS), "no standby can take over in time");
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_speaks_for_a_leader_that_chooses_silence_or_for_a_standby() {
        assert_eq!((beats_ms(10, true).await, beats_ms(800, false).await), (vec![], vec![]));
    }
}
