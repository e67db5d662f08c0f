//! A site's side of one lane. It makes a query's rows, and keeps them from one round to the next.

use std::time::Duration;

use safezone_protocol::lookup::{LOG_LANE, lane_of};
use safezone_protocol::{SealedTick, Tick};

use crate::{Answer, Parts, Plan, Question, Rows, Summary, UNREADABLE, Witness};

/// A site's records. The daemon has them in files, and the simulator in memory. An error says why it has no rows.
pub trait Records {
    /// The first tick from which the log is whole, and short enough to read.
    fn reach(&self) -> Tick;

    /// The tick that the question names, with the sums of its running rule. `None` if that was sealed before the question came.
    fn sealed(&self) -> Result<Option<SealedTick>, String>;

    /// Reads a window from the log.
    fn scan(&self, plan: &Plan) -> Result<Scanned, String>;

    /// See [`Summary::first_tick`]. `None` if it has never had a record.
    fn first_tick(&self) -> Option<Tick>;
}

/// A window that has been read from the log.
pub struct Scanned {
    /// Its rows.
    pub rows: Parts,
    /// What the log lacks there.
    pub flaw: Option<String>,
    /// How long that took, without the wait for its last tick.
    pub work: Duration,
}

/// Answers the questions of one lane.
#[derive(Default)]
pub struct Respondent {
    /// The rows of the last query, and the id of the question that began it.
    held: Option<(u64, Witness)>,
}

impl Respondent {
    /// Answers the question with this `id`. The caller draws the `seed` at random.
    pub fn answer(&mut self, id: u64, question: Question, records: &impl Records, seed: u64) -> Answer {
        self.try_to_answer(id, question, records, seed).unwrap_or_else(Answer::Refused)
    }

    fn try_to_answer(
        &mut self,
        id: u64,
        question: Question,
        records: &impl Records,
        seed: u64,
    ) -> Result<Answer, String> {
        Ok(match question {
            Question::Reach => Answer::Reach(records.reach().0),
            Question::Begin(scope, request) => {
                self.held = None;
                let plan = Plan::new(*scope)?;
                let running = records.sealed()?.and_then(|sealed| plan.running_rows(&sealed, seed));
                let is_from_log = running.is_none();
                let (rows, flaw, work): (Box<dyn Rows>, _, _) = match running {
                    Some((rows, flaw)) => (rows, flaw, Duration::ZERO),
                    None if lane_of(id) != LOG_LANE => return Ok(Answer::NeedsLog),
                    None => records
                        .scan(&plan)
                        .map(|it| (Box::new(it.rows.finish(&plan)) as _, it.flaw, it.work))?,
                };
                let (witness, summary) = Witness::new(rows, plan.condition, plan.scope.keeps_empty_rows);
                let reply = self.held.insert((id, witness)).1.answer(&request).ok_or(UNREADABLE)?;
                let first_tick = records.first_tick().map_or(plan.scope.tick, |tick| tick.0);
                Answer::Begun(Summary { is_from_log, first_tick, flaw, work, ..summary }, reply)
            }
            Question::More(first, request) => {
                Answer::More(self.witness(first)?.answer(&request).ok_or(UNREADABLE)?)
            }
            Question::Hashes(first, request) => Answer::Hashes(
                self.witness(first)?.hashes(&request).ok_or("it was asked for its hashes too late")?,
            ),
        })
    }

    fn witness(&mut self, first: u64) -> Result<&mut Witness, &'static str> {
        let held = self.held.as_mut().filter(|(id, _)| *id == first);
        held.map(|(_, witness)| witness).ok_or("it was asked for more rows too late")
    }
}
