//! The wall clock, by which runs on real processes are timed and judged.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use safezone_protocol::TICK_MS;

/// The time now.
pub fn unix_ms() -> u64 {
    safezone_net::now().unix_ms
}

/// Returns at an instant, or at once if it has passed.
pub async fn sleep_until(at_unix_ms: u64) {
    if let Some(wait_ms) = at_unix_ms.checked_sub(unix_ms()) {
        tokio::time::sleep(Duration::from_millis(wait_ms)).await;
    }
}

/// A bar over a run's ticks, on standard error if that is a terminal. It is cleared when dropped.
pub(crate) fn progress(message: &'static str, ticks: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:<18} {wide_bar} {percent:>3}% {elapsed}");
    let bar = ProgressBar::new(ticks).with_style(style.expect("the template is fixed")).with_message(message);
    bar.enable_steady_tick(Duration::from_millis(500));
    bar
}

/// Moves a bar with the clock, for ever.
pub(crate) async fn show(bar: &ProgressBar, start_unix_ms: u64, fill_ticks: u64) {
    loop {
        let tick = unix_ms().saturating_sub(start_unix_ms) / TICK_MS;
        bar.set_message(if tick < fill_ticks { "filling the window" } else { "playing" });
        bar.set_position(tick);
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}
