//! Charging a coordinator's work to simulated time.
//!
//! Its jobs run in turn on this thread, and count for as long as its cores would take for them side by side. Waking a
//! core is free here, and cores do not slow each other.

use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use safezone_protocol::coordinator::STEP_MS;
use safezone_protocol::{Job, Now, Workers};

use super::options::Options;

thread_local! {
    /// Those of the processor that this thread is working for.
    static CORES: Cell<u32> = const { Cell::new(1) };
    /// The part of this thread's processor time that other cores would have taken.
    static SPARED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// What some work takes.
#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    /// On all cores together.
    work: Duration,
    /// From its start to its end.
    time: Duration,
}

/// It goes by this thread's processor time, which other work on the machine does not add to.
fn cost_of(work: impl FnOnce()) -> Cost {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    let (began, spared) = (used(), SPARED.get());
    work();
    let work = used() - began;
    Cost { work, time: work.saturating_sub(SPARED.get() - spared) }
}

/// Each job goes to the core that is free first. Jobs that have jobs of their own cannot use more than all cores.
fn side_by_side(jobs: Vec<Job<'_>>) {
    let (mut ends, mut work) = (vec![Duration::ZERO; CORES.get() as usize], Duration::ZERO);
    for cost in jobs.into_iter().map(cost_of) {
        *ends.iter_mut().min().expect("there is a core") += cost.time;
        work += cost.work;
    }
    let time = ends.iter().fold(work / CORES.get(), |time, end| time.max(*end));
    SPARED.set(SPARED.get() + ends.iter().sum::<Duration>().saturating_sub(time));
}

/// How leaders whose work takes simulated time have spent it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    longest_step: Duration,
    /// The steps that left work to the next: their time, and that for which the average core worked in them.
    behind: (Duration, Duration),
}

impl Load {
    pub(super) fn and(self, other: Self) -> Self {
        let behind = (self.behind.0 + other.behind.0, self.behind.1 + other.behind.1);
        Self { longest_step: self.longest_step.max(other.longest_step), behind }
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { longest_step, behind: (time, busy) } = self;
        write!(f, "the leader's longest step took {longest_step:.1?}, and it had work left for {time:.1?}")?;
        if time.is_zero() {
            return Ok(());
        }
        write!(f, ", in which its cores were {:.0}% busy", 100.0 * busy.div_duration_f64(*time))
    }
}

/// The cores that a coordinator's protocol runs on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Processor {
    cores: u32,
    factor: u32,
    /// On the simulated steady clock.
    busy_until: Duration,
    next_step_ms: u64,
    pub load: Load,
}

impl Processor {
    /// For work that is [charged](Self::charge).
    pub const WORKERS: Workers = Workers(side_by_side);

    pub fn new(options: &Options) -> Self {
        let (busy_until, next_step_ms, load) = Default::default();
        Self { cores: options.leader_cores, factor: options.work_factor, busy_until, next_step_ms, load }
    }

    /// `None` if its work takes no time.
    pub fn cores(self) -> Option<usize> {
        (self.factor > 0).then_some(self.cores as usize)
    }

    /// Does some work for the coordinator, which says whether it has left any.
    #[must_use]
    pub fn charge(self, now: Now, work: impl FnOnce() -> bool) -> Self {
        let mut is_behind = false;
        let cost = cost_of(|| {
            CORES.set(self.cores);
            is_behind = work();
        });
        let (time, busy) = (cost.time * self.factor, cost.work * self.factor / self.cores);
        let load =
            Load { longest_step: time, behind: if is_behind { (time, busy) } else { Default::default() } };
        let busy_until = self.busy_until.max(Duration::from_millis(now.steady_ms)) + time;
        Self { busy_until, load: self.load.and(load), ..self }
    }

    /// Whether its work lasts beyond this millisecond.
    pub fn is_busy(self, now: Now) -> bool {
        self.busy_until >= Duration::from_millis(now.steady_ms + 1)
    }

    /// Whether a step is due.
    pub fn take_step(&mut self, now: Now, has_work_left: bool) -> bool {
        let is_due = has_work_left || now.steady_ms >= self.next_step_ms;
        if is_due {
            self.next_step_ms = now.steady_ms + STEP_MS;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB: Duration = Duration::from_millis(20);

    fn job<'a>(length: u32) -> Job<'a> {
        Box::new(move || {
            let end = clock_gettime(ClockId::ThreadCPUTime) + (JOB * length).try_into().unwrap();
            while clock_gettime(ClockId::ThreadCPUTime) < end {}
        })
    }

    #[test]
    fn jobs_take_as_long_as_the_longest_or_as_all_cores_need() {
        CORES.set(4);
        let forked =
            |count| -> Job<'_> { Box::new(move || side_by_side((0..count).map(|_| job(1)).collect())) };
        let lengths = [vec![job(1), job(3), job(1)], vec![forked(4), forked(4)], vec![forked(3), job(1)]]
            .map(|jobs| cost_of(|| side_by_side(jobs)).time.div_duration_f64(JOB).round());
        assert_eq!(lengths, [3.0, 2.0, 1.0]);
    }
}
