//! What a daemon needs of its process: clocks, logs and signals.

use std::io::IsTerminal;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use safezone_protocol::clock::Clock;
use safezone_protocol::{MachineTime, Now};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

const MAX_QUEUED_LINES: usize = 2048;

/// How far the fleet's time is ahead of the steady clock, or [`UNKNOWN`].
static FLEET_OFFSET_MS: AtomicI64 = AtomicI64::new(UNKNOWN);
/// The same for [`keep_time`].
static KEPT_OFFSET_MS: AtomicI64 = AtomicI64::new(UNKNOWN);
const UNKNOWN: i64 = i64::MIN;

/// Names this boot of the machine, where the system tells. The steady clock runs on within one boot.
pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok().map(|id| id.trim().to_owned())
}

/// Reads a flag such as `--label region=eu`.
pub fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    let label = text.split_once('=').filter(|_| !text.contains(char::is_control));
    label.map(|(name, value)| (name.into(), value.into())).ok_or("write it as NAME=VALUE, on one line")
}

/// The fleet's time in a process that has called [`share_fleet_time`], and else the machine's.
pub fn now() -> Now {
    read(&FLEET_OFFSET_MS).unwrap_or_else(|| {
        let machine = machine_now();
        Clock::from_wall(machine).read(machine)
    })
}

fn read(offset_ms: &AtomicI64) -> Option<Now> {
    let offset_ms = Some(offset_ms.load(Ordering::Relaxed)).filter(|ms| *ms != UNKNOWN)?;
    Some(Clock::new(offset_ms).read(machine_now()))
}

/// Has certificates judged by a time that goes on from this reading, if the wall clock is behind that.
pub fn keep_time(now: Now) {
    KEPT_OFFSET_MS.store(now.offset_ms(), Ordering::Relaxed);
}

/// The fleet's time, if this process has been told it in either way.
pub(crate) fn kept_time() -> Option<Now> {
    read(&FLEET_OFFSET_MS).or_else(|| read(&KEPT_OFFSET_MS))
}

/// Makes [`now`] go on from this reading on every thread, so that no step of the wall clock reaches an API or a page.
pub fn share_fleet_time(now: Now) {
    FLEET_OFFSET_MS.store(now.offset_ms(), Ordering::Relaxed);
}

/// Reads the machine's wall clock and its steady clock.
pub fn machine_now() -> MachineTime {
    read_together(crate::steady::now, || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default())
}

/// A node takes the fleet's time from the difference of the two clocks, and keeps it. If the thread is put aside between
/// the two readings, that time is behind by as long, and a site stamps batches with ticks that had ended.
fn read_together(steady: impl Fn() -> Duration, wall: impl Fn() -> Duration) -> MachineTime {
    const ATTEMPTS: usize = 5;
    const CLOSE: Duration = Duration::from_micros(50);
    let mut readings = (0..ATTEMPTS).map(|_| (steady(), wall(), steady()));
    let close = readings.find(|(before, _, after)| after.saturating_sub(*before) <= CLOSE);
    let (_, unix, steady) = close.unwrap_or_else(|| (Duration::ZERO, wall(), steady()));
    let ms = |time: Duration| u64::try_from(time.as_millis()).unwrap_or(u64::MAX);
    MachineTime { wall_ms: ms(unix), steady_ms: ms(steady) }
}

/// Sends logs to standard error: as text to a terminal, and as JSON lines to anything else.
///
/// `SAFEZONE_LOG` sets the levels, such as `debug` or `info,safezone_net=debug`. Keep the guard until the
/// process ends: dropping it writes the last lines.
pub fn init_logging() -> WorkerGuard {
    // Lines are dropped once the queue is full, so that a stuck reader of the log cannot stall a link.
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES).finish(std::io::stderr());
    // Debug lines are off by default. They say more about what a node does, which is a gain that was not measured.
    // They are off because lines are dropped once the queue is full. Turn them on while you trace a fault. No journal
    // entry covers it.
    let levels = std::env::var("SAFEZONE_LOG").ok().and_then(|levels| levels.parse().ok());
    let levels = levels.unwrap_or_else(|| Targets::new().with_default(Level::INFO));
    let lines = tracing_subscriber::fmt::layer().with_writer(writer);
    let lines = if std::io::stderr().is_terminal() {
        lines.boxed()
    } else {
        lines.json().flatten_event(true).boxed()
    };
    let _ = tracing_subscriber::registry().with(levels).with(lines).try_init();
    guard
}

/// A token that SIGTERM or SIGINT cancels. Call it inside a runtime.
pub fn shutdown_signal() -> CancellationToken {
    let shutdown = CancellationToken::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let mut signals = signal(kind).expect("SIGTERM and SIGINT can be handled");
        let shutdown = shutdown.clone();
        tokio::spawn(async move {
            signals.recv().await;
            shutdown.cancel();
        });
    }
    shutdown
}

/// The same for a daemon, which also lives through SIGHUP. A terminal that closes sends that, and so do scripts that rotate logs or
/// reload Prometheus. By default it would end the process without a line in the log.
pub fn daemon_shutdown_signal() -> CancellationToken {
    let mut hangups = signal(SignalKind::hangup()).expect("SIGHUP can be handled");
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::info!("ignoring SIGHUP; SIGTERM stops this process");
        }
    });
    shutdown_signal()
}

/// A token that `shutdown` cancels, and SIGUSR1 too. That signal says that the process will be started again.
pub fn or_restart_signal(shutdown: &CancellationToken) -> CancellationToken {
    let mut restarts = signal(SignalKind::user_defined1()).expect("SIGUSR1 can be handled");
    let stop = shutdown.child_token();
    let restart = stop.clone();
    tokio::spawn(async move {
        restarts.recv().await;
        restart.cancel();
    });
    stop
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_pause_between_reading_the_two_clocks_does_not_shift_their_difference() {
        for paused_after in 0..3 {
            let (reads, elapsed_ms) = (Cell::new(0), Cell::new(0));
            let read = |start_ms: u64| {
                let pause_ms = if reads.replace(reads.get() + 1) == paused_after { 8 } else { 0 };
                Duration::from_millis(start_ms + elapsed_ms.replace(elapsed_ms.get() + pause_ms))
            };
            assert_eq!(read_together(|| read(1000), || read(5000)).wall_offset_ms(), 4000);
        }
    }
}
