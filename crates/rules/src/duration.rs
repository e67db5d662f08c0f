//! Durations, as a file writes them.

use std::time::Duration;

use crate::error::{Mistake, Span};

/// The length of a tick, in which windows are measured.
pub(crate) const TICK_MS: u64 = 100;
pub(crate) const MAX_DURATION_MS: u64 = 30 * 24 * 3600 * 1000;

pub(crate) fn milliseconds(text: &str, span: &Span) -> Result<u64, Mistake> {
    let mistake =
        |message: String| Mistake::new(span, message, r#"write one such as "500ms", "30s" or "10m""#);
    let duration =
        humantime::parse_duration(text).map_err(|_| mistake(format!("`{text}` is not a duration")))?;
    match u64::try_from(duration.as_millis()) {
        _ if duration.subsec_nanos() % 1_000_000 != 0 => {
            Err(mistake("a duration is in whole milliseconds".into()))
        }
        Ok(ms @ ..=MAX_DURATION_MS) => Ok(ms),
        _ => Err(mistake("a duration is at most 30 days".into())),
    }
}

/// The length or the offset of a window, which is at least one tick.
pub(crate) fn whole_ticks(text: &str, span: &Span) -> Result<u64, Mistake> {
    let ms = milliseconds(text, span)?;
    if ms == 0 || ms % TICK_MS != 0 {
        let message = format!("a window is a whole number of {TICK_MS} ms ticks");
        return Err(Mistake::new(span, message, format!("try \"{}ms\"", (ms / TICK_MS + 1) * TICK_MS)));
    }
    Ok(ms / TICK_MS)
}

pub(crate) fn in_words(ms: u64) -> String {
    humantime::format_duration(Duration::from_millis(ms)).to_string()
}
