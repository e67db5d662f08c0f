//! Times a monitor's cuts, so that the log can say what a change of status waited for.

use std::collections::BTreeMap;

use crate::event::CutTimes;
use crate::monitor::Monitor;
use crate::{Now, Tick};

/// The cuts that sites have been asked for.
#[derive(Clone, Debug, Default)]
pub(super) struct Stopwatch {
    laps: BTreeMap<Tick, Lap>,
}

/// Instants of the fleet's time.
#[derive(Clone, Copy, Debug)]
struct Lap {
    asked_ms: u64,
    half_ms: Option<u64>,
    nine_tenths_ms: Option<u64>,
}

impl Stopwatch {
    /// Notes how far each cut has come. `sites` is how many a cut needs.
    pub fn observe(&mut self, now: Now, monitor: &Monitor, sites: usize) {
        self.laps.retain(|tick, _| monitor.pending().contains_key(tick));
        for (tick, cut) in monitor.pending() {
            let (answers, awaited) = (cut.answers(), cut.awaited().len());
            if answers + awaited >= sites && awaited > 0 {
                let lap = Lap { asked_ms: now.unix_ms, half_ms: None, nine_tenths_ms: None };
                let lap = self.laps.entry(*tick).or_insert(lap);
                lap.half_ms = lap.half_ms.or((awaited * 2 <= sites).then_some(now.unix_ms));
                lap.nine_tenths_ms = lap.nine_tenths_ms.or((awaited * 10 <= sites).then_some(now.unix_ms));
            }
        }
    }

    /// The times of the cut at `tick`, if it has completed since the last observation.
    pub fn stop(&mut self, now: Now, tick: Tick) -> Option<CutTimes> {
        let lap = self.laps.remove(&tick)?;
        let after = |at_ms: Option<u64>| at_ms.unwrap_or(now.unix_ms).saturating_sub(tick.end_ms());
        Some(CutTimes {
            tick,
            asked_ms: lap.asked_ms.cast_signed() - tick.end_ms().cast_signed(),
            half_ms: after(lap.half_ms),
            nine_tenths_ms: after(lap.nine_tenths_ms),
            all_ms: after(None),
        })
    }
}
