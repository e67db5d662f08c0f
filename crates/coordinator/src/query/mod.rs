//! Queries: the leader has the sites split a window into rows, and adds up those that matter. No status rests on them.
//!
//! `POST /v1/query`, a preview, an explanation and the value of a calm group are each a [`Subject`]. A few run at once, each in
//! a lane, and only one of those may have the sites read their logs. The driver's thread only carries their bytes.

mod budget;
pub mod explain;
mod host;
mod inquire;
pub mod preview;
mod rounds;
pub mod rows;
mod subject;
mod unions;
mod words;

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use safezone_net::http::ApiError;
use safezone_protocol::lookup::{LANES, LOG_LANE};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use self::budget::Budgets;
pub use self::budget::{Asker, Pass};
pub use self::host::Host;
pub use self::inquire::{LEAD, inquire};
pub use self::rounds::{Deposed, Pace, Rounds};
pub use self::subject::{Findings, Subject, Wanted};
use crate::driver::Handle;

/// How long a query waits for a lane.
const QUEUE_PATIENCE: Duration = Duration::from_secs(5);

/// No call takes longer.
pub const TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Queries {
    pub budgets: Budgets,
    lanes: [Arc<Mutex<()>>; LANES],
    pace: Arc<Pace>,
}

impl Queries {
    /// Asks about a window that holds every record which was acknowledged before the call.
    pub async fn ask(
        &self,
        driver: &Handle,
        pass: &Pass,
        subject: &Arc<Subject>,
    ) -> Result<Findings, ApiError> {
        // A page is about older records.
        let not_before = Instant::now() + if pass.asker == Asker::Pages { Duration::ZERO } else { LEAD };
        let ask = |may_read_logs| self.ask_in_a_lane(driver, pass, subject, (not_before, may_read_logs));
        if subject.has_running_sums()
            && let Some(findings) = ask(false).await?
        {
            return Ok(findings);
        }
        ask(true).await?.ok_or_else(changing)
    }

    /// `None` if a site needs its log, and may not read it. It goes on, and is paid for, even if the caller leaves.
    async fn ask_in_a_lane(
        &self,
        driver: &Handle,
        pass: &Pass,
        subject: &Arc<Subject>,
        (not_before, may_read_logs): (Instant, bool),
    ) -> Result<Option<Findings>, ApiError> {
        let lanes = self.lanes.iter().enumerate().filter(|(lane, _)| (*lane == LOG_LANE) == may_read_logs);
        let lanes =
            lanes.map(|(lane, lock)| Box::pin(async move { (lane, lock.clone().lock_owned().await) }));
        let lanes = Vec::from_iter(lanes);
        let turn = async { (pass.wait_for_turn(may_read_logs).await, select_all(lanes).await.0) };
        let turn = timeout(QUEUE_PATIENCE, turn).await;
        let (turn, (lane, held)) =
            turn.map_err(|_| ApiError::too_many(1, "the sites are busy with other queries; ask again"))?;
        pass.check()?;
        let (driver, pass, subject, pace) =
            (driver.clone(), pass.clone(), subject.clone(), self.pace.clone());
        let asking = tokio::spawn(async move {
            let (_turn, _held, mut rounds) = (turn, held, Rounds::new(&driver, &pace, lane));
            let findings = inquire(&mut rounds, &subject, not_before).await;
            pass.pay_for_query(rounds.answers);
            pass.pay_for_work(if may_read_logs { rounds.waited } else { Duration::ZERO });
            findings
        });
        asking.await.ok().and_then(Result::ok).ok_or_else(changing)
    }
}

fn changing() -> ApiError {
    ApiError::unavailable("the leader is changing; ask again")
}
