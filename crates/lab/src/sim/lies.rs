//! What a broken or hostile site says in place of the truth.

use safezone_protocol::clock::{Purpose, Reading};
use safezone_protocol::message::{FromSite, Report};
use safezone_protocol::{Caveat, Gaps, LogId, Now, Term, Tick};
use serde::{Deserialize, Serialize};

/// A way to falsify every report. None of them may do more than make the site missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lie {
    /// It names a term that is always a little ahead of the clock, in reports about the distant past.
    RisingTerm,
    /// It names the highest term that epochs have room for, likewise.
    HugeTerm,
    /// It has a new log, in a process that will start in a million years.
    FutureStart,
    /// It has sealed next year's ticks, and says that its clocks agree with that.
    FutureTime,
    /// It lacks a field whose name no store would take.
    HugeCaveat,
}

impl Lie {
    /// Every kind.
    pub const ALL: [Self; 5] =
        [Self::RisingTerm, Self::HugeTerm, Self::FutureStart, Self::FutureTime, Self::HugeCaveat];

    pub(super) fn tell(self, now: Now, mut report: Report) -> FromSite {
        const YEAR_MS: u64 = 365 * 86_400_000;
        match self {
            Self::RisingTerm => (report.term, report.through) = (Term(now.unix_ms / 1000 + 10), Tick(1)),
            Self::HugeTerm => (report.term, report.through) = (Term(9_006_199_254), Tick(1)),
            Self::FutureStart => (report.process.boot_tick, report.log) = (Tick(1 << 50), LogId(99)),
            Self::HugeCaveat => {
                report.gaps = vec![(0, Gaps::up_to(Caveat::LacksField("x".repeat(4096)), Tick(0)))]
            }
            Self::FutureTime => {
                report.through = Tick::at(now.unix_ms + YEAR_MS);
                let reading = Reading {
                    steady_ms: now.steady_ms + YEAR_MS,
                    offset_ms: now.offset_ms(),
                    wall_lead_ms: 0,
                    echo_ms: None,
                    is_set: true,
                    purpose: Purpose::Answer,
                };
                return FromSite::Clock(reading, Some(report));
            }
        }
        FromSite::Report(report)
    }
}
