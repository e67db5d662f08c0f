//! Where a site gets the fleet's time when it starts, and what it does if it had to guess and guessed wrong.
//!
//! While it guesses, it removes nothing from its log and saves no checkpoint, so that it can write those batches again
//! under their true ticks. Where it cannot, a guess that was behind steps forward, and its batches leave the window
//! early. After a guess that was ahead, new batches share a tick until the time has caught up, and are dated by the
//! true time.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use safezone_net::link::{Dialer, Link, LinkError};
use safezone_net::machine_now;
use safezone_protocol::clock::{ASK_AGAIN_MS, ASK_FOR_MS, Clock, SiteClock};
use safezone_protocol::message::{FromSite, ToSite};
use safezone_protocol::{CoordinatorId, MachineTime, Now, Tick};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::log::Place;
use crate::sequencer::horizon::AHEAD_TICKS;
use crate::shared::Core;
use crate::state::{State, StateFile};

/// A site that restarts within one boot asks nobody if its wall clock is this close to the time that it kept.
const AGREEMENT_MS: u64 = 1_000;

/// Batches that were stamped more than this too early leave the window so soon that they count as lost.
const HARMLESS_STEP_MS: i64 = 10_000;

/// A quick reboot puts the open tick up to this far ahead. Any further, and the batches that pile up in it falsify the sums.
pub const PILES_UP_TICKS: u64 = AHEAD_TICKS + 10;

/// A guess of the time that can still be undone. The site does nothing by it that is for good: it removes no batch, forgets
/// no key and saves no checkpoint. If it proves wrong, the writer moves its batches to their true ticks.
#[derive(Clone, Copy, Debug)]
pub struct Guess {
    /// The time that stamps and seals go by, until the writer has done so.
    pub clock: Clock,
    /// The last tick that was sealed or stamped before the guess, and the last position.
    pub before: Place,
}

impl Guess {
    /// That of a process which finds a log that has `reached` so far. It may be an earlier process's.
    pub fn at_start(state: &State, clock: &SiteClock, reached: Place) -> Option<Self> {
        let earlier =
            state.before_guess.zip(state.guessed_after).map(|(tick, position)| Place { tick, position });
        if let Some(before) = earlier.filter(|_| state.is_of_this_boot()) {
            return Some(Self { clock: Clock::new(state.horizon.offset_ms), before });
        }
        // After a reboot, nothing tells how wrong the ticks of an earlier guess were.
        let has_guessed_batches = state.guessed_after.is_some_and(|after| reached.position > after);
        let before = earlier.or(clock.is_guess().then_some(reached)).filter(|_| !has_guessed_batches)?;
        Some(Self { clock: clock.clock(), before })
    }
}

/// Goes on with the steady clock of the last process. Certificates are judged by its [`guess`] from now on, since a link is needed to ask for the time.
pub fn resume(state_file: &Path) -> std::io::Result<()> {
    let state = StateFile::open(state_file)?;
    state
        .get()
        .slew
        .filter(|_| state.get().is_of_this_boot())
        .into_iter()
        .for_each(safezone_net::Slew::resume);
    let (guess, _) = guess(state.get(), machine_now());
    // After a reboot any time may have passed, and any certificate may have ended.
    if state.get().is_of_this_boot() {
        safezone_net::keep_time(guess.read(machine_now()));
    }
    Ok(())
}

/// Finds the time before anything is stamped or sealed. With nobody to ask, that is a guess.
pub async fn find_time((guess, is_sure): (Clock, bool), dialers: Vec<Dialer>) -> SiteClock {
    if dialers.is_empty() {
        return SiteClock::set(guess);
    }
    if is_sure {
        return SiteClock::kept(guess);
    }
    let coordinators = (0..).map(CoordinatorId).zip(dialers);
    let mut questions: JoinSet<_> = coordinators.map(|(id, dialer)| ask(id, dialer, guess)).collect();
    let first_answer = async {
        loop {
            if let Ok(Some(clock)) = questions.join_next().await? {
                return Some(clock);
            }
        }
    };
    let Ok(Some(clock)) = timeout(Duration::from_millis(ASK_FOR_MS), first_answer).await else {
        tracing::warn!("no coordinator has confirmed the time, so this site goes by its own until one does");
        return SiteClock::guess(guess);
    };
    let wall_lead_ms = machine_now().wall_offset_ms() - clock.clock().offset_ms(machine_now());
    if wall_lead_ms.unsigned_abs() > AGREEMENT_MS {
        tracing::warn!(
            wall_lead_ms,
            "this machine's wall clock is off, so the site goes by the fleet's time"
        );
    }
    safezone_net::keep_time(clock.clock().read(machine_now()));
    clock
}

/// The site's own idea of the time, and whether two sources agree on it.
pub fn guess(state: &State, machine: MachineTime) -> (Clock, bool) {
    if state.is_of_this_boot() {
        let kept_ms = state.horizon.offset_ms;
        // A time that was only ever guessed came from the wall clock, and is no second source.
        let is_sure =
            state.guessed_after.is_none() && kept_ms.abs_diff(machine.wall_offset_ms()) <= AGREEMENT_MS;
        return (Clock::new(kept_ms), is_sure);
    }
    // Whatever the wall clock says, the reboot came after the last horizon that was no guess.
    let wall_ms =
        machine.wall_ms.max((state.before_guess.unwrap_or(state.horizon.through) - AHEAD_TICKS - 1).end_ms());
    (Clock::from_wall(MachineTime { wall_ms, ..machine }), false)
}

/// See [`crate::shared::Start::guessed_offset_ms`]. The log has reached this `position`.
pub fn guessed_offset_ms(state: &State, position: u64, machine: MachineTime) -> Option<i64> {
    state.guessed_after.filter(|after| position > *after)?;
    // Nothing tells how long a reboot took, so all the time that has passed may have been the error of the guess.
    let stopped = Now { unix_ms: state.horizon.through.end_ms(), steady_ms: machine.steady_ms };
    Some(if state.is_of_this_boot() { state.horizon.offset_ms } else { stopped.offset_ms() })
}

/// Whether batches that were stamped by a time with this offset count as lost.
pub fn was_far_behind(offset_ms: i64, now: Now) -> bool {
    now.offset_ms() - offset_ms > HARMLESS_STEP_MS
}

/// Asks one coordinator until it has confirmed the guess or corrected it. Gives nothing if it turns the site away.
async fn ask(coordinator: CoordinatorId, dialer: Dialer, guess: Clock) -> Option<SiteClock> {
    let pause = Duration::from_millis(ASK_AGAIN_MS);
    let link: Link<FromSite, ToSite> = loop {
        match dialer.try_connect().await {
            Ok(link) => break link,
            Err(LinkError::Refused(_)) => return None,
            Err(LinkError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => return None,
            Err(_) => sleep(pause).await,
        }
    };
    let ((mut sender, mut receiver), mut clock) = (link.split(), SiteClock::guess(guess));
    let mut to_send = Some(clock.ask(machine_now()));
    while !clock.is_confirmed() {
        if let Some(message) = to_send {
            sender.send(&message).await.ok()?;
        }
        to_send = match timeout(pause, receiver.recv()).await {
            Ok(message) => clock.handle_message(machine_now(), coordinator, &message.ok()?),
            Err(_) => Some(clock.ask(machine_now())),
        };
    }
    Some(clock)
}

impl Core {
    /// Whether this sequencer has stamped a batch.
    pub fn has_stamped(&self) -> bool {
        self.sequencer.position() > self.start.position
    }

    /// Whether the time is still a guess that could be taken back at no cost.
    pub fn may_rewind(&self) -> bool {
        self.guess.is_some() || (!self.clock.is_confirmed() && !self.has_stamped())
    }

    /// Lets the guess follow a small correction, and ends it once the clock is set. Gives the time that it must be moved to, if
    /// that is further off.
    pub fn settle_guess(&mut self) -> Option<Clock> {
        let (guess, machine, clock) = (self.guess.as_mut()?, (self.machine)(), self.clock.clock());
        if guess.clock.offset_ms(machine).abs_diff(clock.offset_ms(machine)) > AGREEMENT_MS {
            return Some(clock);
        }
        guess.clock = clock;
        self.guess.take_if(|_| self.clock.is_set());
        None
    }

    /// Leaves the guess's batches in their ticks for good. Gives the tick through which input now counts as lost.
    pub fn keep_guess(&mut self) -> Option<Tick> {
        let before = self.now();
        let has_batches = self.sequencer.position() > self.guess.take()?.before.position;
        self.start.guessed_offset_ms = has_batches.then_some(before.offset_ms());
        self.loss_since(before)
    }

    /// What is to follow the `saved` [`State::guessed_after`].
    pub fn guessed_after(&self, saved: Option<u64>) -> Option<u64> {
        let unconfirmed = saved.or(self.clock.is_guess().then_some(self.start.position));
        self.guess.map(|it| it.before.position).or(unconfirmed.filter(|_| !self.clock.is_confirmed()))
    }

    /// Shows a coordinator's message to the clock. Gives the answer to send, and the tick through which input now
    /// counts as lost, which the caller must save.
    pub fn correct_clock(
        &mut self,
        from: CoordinatorId,
        message: &ToSite,
    ) -> (Option<FromSite>, Option<Tick>) {
        let (machine, was_guess) = ((self.machine)(), !self.clock.is_set());
        let (before, stamped_by) = (self.clock.clock().read(machine), self.now());
        self.clock.allow_borrowing(self.guess.map(|it| it.before.tick.end_ms()));
        let answer = self.clock.handle_message(machine, from, message);
        let now = self.clock.clock().read(machine);
        if self.clock.is_set() {
            safezone_net::keep_time(now);
            safezone_net::Slew::note_error(self.clock.last_error());
        }
        let step_ms = now.offset_ms() - before.offset_ms();
        if step_ms.unsigned_abs() > AGREEMENT_MS {
            tracing::warn!(
                step_ms,
                was_guess,
                "this site's time was not the fleet's, and has been put right"
            );
        }
        self.settle_guess();
        (answer, self.loss_since(stamped_by))
    }

    /// Notes the loss of the batches that have been left far behind by a step from the time `before`, and gives its tick.
    fn loss_since(&mut self, before: Now) -> Option<Tick> {
        let now = self.now();
        // A time that was right falls behind too, if the machine's clocks stand still while it is suspended.
        let own = self.has_stamped().then_some(before.offset_ms());
        let mut offsets_ms =
            own.into_iter().chain(self.start.guessed_offset_ms.take_if(|_| self.clock.is_confirmed()));
        let lost_through = offsets_ms.any(|it| was_far_behind(it, now)).then_some(now.tick());
        lost_through.into_iter().for_each(|tick| self.sequencer.window().note_loss(tick));
        lost_through
    }
}
