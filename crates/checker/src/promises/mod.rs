//! Judges the record of a run against the promises. Replays, simulated runs and real runs all go through the same code.
//!
//! A broken promise is *wrong* if clients were told something untrue, and otherwise *late*. [`served`], [`findings`],
//! [`cuts`], [`leases`], [`pages`] and [`epochs`] look for wrong answers, under any fault. [`timing`] looks for late ones,
//! wherever [`faults`] has no excuse. [`incidents`] holds each page to the rules of `docs/paging.md`, and
//! [`still`] to a simpler one where no value changes.

mod blind;
mod case;
mod choices;
mod cuts;
mod definition;
mod epochs;
mod faults;
mod findings;
mod fleet_time;
mod group_names;
mod groups;
mod hearing;
mod incidents;
mod leases;
mod lookups;
mod loss;
mod pages;
pub mod queries;
mod ranges;
mod record;
mod rule;
mod scope;
mod score;
mod served;
mod sides;
mod still;
mod timeline;
mod timing;
mod unknown_past;
mod unseen;
mod verdict;
mod waits;

use std::collections::BTreeMap;

use rayon::prelude::*;
use safezone_coordinator::json::{RuleStatus, State};
use safezone_protocol::TICK_MS;

use self::case::{Alert, Case};
use self::cuts::Evidence;
use self::definition::Definition;
pub use self::hearing::{Heard, Hearing, Hole, Sight, Spell, Word};
pub use self::leases::SLACK_MS;
pub use self::lookups::Ask;
pub use self::loss::LossRate;
pub use self::record::{
    Applied, Channel, FaultKind, FaultSpan, Maintenance, Oversized, Page, Question, Record, Refusal, Relabel,
    Restart, Sighting, Uncounted, WrongTime,
};
pub use self::score::{Mark, Score, score};
pub use self::verdict::{Broken, Counts, Excuse, Promise, Severity, Verdict};

/// How long a crossing or a recovery may go unreported.
pub const DEADLINE_MS: u64 = 3000;
const DEADLINE_TICKS: u64 = DEADLINE_MS / TICK_MS;

/// Judges a run.
pub fn check(record: &Record) -> Verdict {
    judge(record, &Evidence::of(record), None)
}

/// Judges a run in which any one group could have been asked for whenever its rule was.
pub fn check_asking(record: &Record, ask: Ask) -> Verdict {
    let verdict = judge(record, &Evidence::of(record), Some(ask));
    match &record.wrong_time {
        Some(time) => fleet_time::judge_again(record, time, ask, verdict),
        None => verdict,
    }
}

/// Judges a replay, whose sites keep no logs. In place of a cut, each epoch has the sites that it left out.
pub fn check_replay(record: &Record, left_out: &BTreeMap<u64, &[u32]>) -> Verdict {
    judge(record, &Evidence::LeftOut(left_out), None)
}

fn judge(record: &Record, evidence: &Evidence, ask: Option<Ask>) -> Verdict {
    let mut verdict = Verdict::default();
    epochs::check(record, &mut verdict);
    cuts::check_positions(record, &mut verdict);
    pages::check_orphans(record, &mut verdict);
    for &Oversized { site, at_ms, bytes } in &record.oversized {
        let evidence = format!("site-{site} lost a link over an honest report of {bytes} bytes");
        verdict.wrong(Promise::ReportsFit, at_ms..at_ms, evidence);
    }
    let (faults, definitions) = (faults::with_consequences(record), Definition::all(record));
    let parts = definitions.par_iter().map(|definition| rule::judge(definition, &faults, evidence, ask));
    parts.collect::<Vec<_>>().into_iter().for_each(|part| verdict.add(part));
    still::check(record, &definitions, &mut verdict);
    verdict.sort();
    verdict
}

/// Whether a status is FIRING, or its partial finding is across.
fn fires(status: &RuleStatus) -> bool {
    status.status == State::Firing || status.partial.is_some_and(|partial| partial.across)
}
