//! Times a monitor's cuts, to find the answers that were lost and to log what a change of status waited for.

use std::collections::BTreeMap;

use crate::monitor::plain::PlainMonitor;
use crate::outputs::event::CutTimes;
use crate::{Now, SiteId, Tick};

/// When no more than one site in this many still owes its sums…
pub(super) const FEW: usize = 32;

/// …and none has answered for this long, their packets were probably lost. TCP would wait 200 ms more to find out.
const STALL_MS: u64 = 30;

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
    /// How many sites owe their sums, and since when it has been that many.
    awaited: (usize, u64),
}

impl Stopwatch {
    /// Notes how far each cut has come. `sites` is how many a cut needs.
    pub fn observe(&mut self, now: Now, monitor: &PlainMonitor, sites: usize) {
        self.laps.retain(|tick, _| monitor.pending().contains_key(tick));
        for (tick, cut) in monitor.pending() {
            let (answers, awaited) = (cut.answers(), cut.awaited().len());
            if answers + awaited >= sites && awaited > 0 {
                let lap = Lap { asked_ms: now.unix_ms, half_ms: None, nine_tenths_ms: None, awaited: (0, 0) };
                let lap = self.laps.entry(*tick).or_insert(lap);
                if lap.awaited.0 != awaited {
                    lap.awaited = (awaited, now.unix_ms);
                }
                lap.half_ms = lap.half_ms.or((awaited * 2 <= sites).then_some(now.unix_ms));
                lap.nine_tenths_ms = lap.nine_tenths_ms.or((awaited * 10 <= sites).then_some(now.unix_ms));
            }
        }
    }

    /// The last few sites of each cut that has stalled.
    pub fn stragglers<'a>(
        &'a self,
        now: Now,
        monitor: &'a PlainMonitor,
    ) -> impl Iterator<Item = SiteId> + 'a {
        let stalled = monitor.pending().iter().filter(move |(tick, cut)| {
            let has_stalled = |lap: &Lap| now.unix_ms >= lap.awaited.1 + STALL_MS;
            cut.awaited().len() * FEW <= cut.answers() && self.laps.get(tick).is_some_and(has_stalled)
        });
        stalled.flat_map(|(_, cut)| cut.awaited().map(|(site, _)| site))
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
