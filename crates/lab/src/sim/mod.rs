//! A whole deployment in simulated time, with faults, judged by the promise checker.
//!
//! The state machines, the wire codec, the store, the pager and the site's window and sealing are the product's own. The
//! network, the disks, the database, the time that work takes and the clients are models.
//! One seed decides everything, so any run can be replayed.

mod agenda;
mod backlogs;
mod clients;
mod draw;
mod failovers;
mod faults;
mod flows;
mod generations;
mod hearing;
mod input;
mod invariants;
mod key_visits;
mod lies;
mod network;
mod operator;
mod pairs;
mod plan;
mod policies;
mod queries;
mod reach;
mod replica;
mod rows;
mod saved;
mod shrink;
mod site;
mod sometimes;
mod store;
#[cfg(test)]
mod tests;
mod text;
mod visits;
mod work;
mod world;

use std::io::Write;

pub use self::agenda::Detail;
use self::agenda::Trace;
pub use self::backlogs::Holdup;
pub use self::draw::{Feature, Generator};
pub use self::failovers::{FailoverReport, Failovers};
pub use self::flows::Flow;
pub use self::input::{Input, Recipe};
pub use self::lies::Lie;
pub use self::network::Regions;
pub use self::plan::{Cue, Disk, Episode, Fault, Plan, Target, Way};
pub use self::policies::Policy;
pub use self::saved::{Failure, KnownFailure, Saved};
pub use self::shrink::shrink;
pub use self::site::Shippers;
pub use self::sometimes::{Coverage, Reached, Sometimes};
pub use self::work::WorkScale;
use self::world::{Outside, World};
use crate::promises::{self, Record, Score, Severity, Verdict};

/// What became of a run.
#[derive(Debug)]
pub struct Outcome {
    /// What went in, what was seen, and what was done to the system.
    pub record: Record,
    /// What the checker makes of that.
    pub verdict: Verdict,
    /// Which of the states that should sometimes occur did.
    pub reached: Reached,
    /// The instant from which the plan's times count.
    pub start_ms: u64,
    /// The bytes of all packets with data between sites and coordinators.
    pub site_bytes: u64,
    /// The bytes of streams and snapshots that leaders have sent to all standbys.
    pub mirrored_bytes: u64,
}

/// Runs a plan until everything has healed and settled, and judges it.
pub fn run(plan: &Plan) -> Outcome {
    judge(World::new(plan, None), |_| {})
}

/// The same, telling the story as it goes.
pub fn replay(plan: &Plan, detail: Detail, out: Box<dyn Write>) -> Outcome {
    judge(World::new(plan, Some(Trace { detail, out })), |_| {})
}

/// Runs a plan, and scores its pages against the whole truth. Also gives the instant from which the plan's times count.
pub fn score(plan: &Plan) -> (Score, u64) {
    let mut world = World::new(plan, None);
    world.outside.offered = Some(world.outside.record.ledger.clone());
    world.run();
    let Outside { mut record, offered, agenda, .. } = world.outside;
    record.pages = Some(visits::pages(&world.clients.visits));
    (promises::score(&record, offered.expect("it was set above")), agenda.start_ms)
}

/// Tests may falsify the record before it is judged.
fn judge(mut world: World, falsify: impl FnOnce(&mut Record)) -> Outcome {
    world.run();
    world.note_unseen_changes();
    let (mut record, start_ms) = (world.outside.record, world.outside.agenda.start_ms);
    let (visits, key_visits) = (&world.clients.visits, &world.clients.key_visits);
    record.pages = Some(visits::pages(visits));
    record.hearing = Some(world.outside.listener.finish(&world.outside.store.head().stored.fleet, visits));
    falsify(&mut record);
    let mut verdict = promises::check_asking(&record, &|question| {
        if question.is_alone { key_visits.look_up(question) } else { visits::look_up(visits, question) }
    });
    world
        .outside
        .queries
        .iter()
        .for_each(|client| verdict.add(client.judge(&record, world.outside.plan, start_ms)));
    network::name_full_lines(&record, &mut verdict);
    // Under bad advice a status may be late, as long as the old one is not served.
    verdict.broken.retain(|broken| !record.has_bad_advice || broken.severity == Severity::Wrong);
    let mut reached = world.outside.reached;
    reached.note(Sometimes::AlertOwedInFailover, verdict.counts.alerts_in_failover > 0);
    reached.note(Sometimes::LineFull, !record.full_lines.is_empty());
    Outcome {
        verdict,
        record,
        reached,
        start_ms,
        site_bytes: world.outside.network.site_traffic().bytes,
        mirrored_bytes: world.outside.mirrored_bytes,
    }
}
