//! A leader that cannot reach its receivers gives way to a standby that can.
//!
//! It first asks the standbys, through a note in the store, how many receivers they can reach. So a receiver that is
//! simply down ends no term. A standby reads the other answers too, and lets one that reaches more stand first.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use safezone_net::now;
use safezone_protocol::Term;
use tokio::time::{Instant, sleep};

use crate::Source;
use crate::destination::{Access, Destination};
use crate::notes::read;

/// The leader asks once its requests have not got through for this long.
const SUSPECT_MS: u64 = 200;

/// A receiver that does not answer within this long counts as out of reach.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// How often a standby looks for a question.
const LISTEN_EVERY: Duration = Duration::from_millis(200);

/// How often the leader looks at its requests, and for an answer.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// How long the leader waits for an answer, besides the round trips to the store, before it asks again.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const ANSWER_ROUND_TRIPS: u64 = 8;

/// A coordinator gives way no more often than this, in case a receiver comes and goes between two probes.
const GIVE_WAY_EVERY: Duration = Duration::from_secs(10);

/// A standby whose own pages failed says so until no leader has asked for this long. So each coordinator has one turn
/// at a webhook that fails them all.
const TROUBLE_ENDS_AFTER: Duration = Duration::from_secs(60);

const QUESTION: &str = "reach/question";

/// A term, and when its leader asked.
type Question = (Term, u64);

/// Where a standby with this score from [`Reach::probe`] copies the question to.
fn answer_name(reach: usize) -> String {
    format!("reach/answer/{reach}")
}

pub(crate) struct Reach {
    pub alertmanagers: Vec<Destination>,
    pub webhooks: Vec<Destination>,
}

impl Reach {
    /// Asks while this coordinator leads, and answers while it follows. It never returns.
    pub async fn run(self, source: Arc<impl Source>) {
        let (mut answered, mut gave_way) = (Question::default(), None::<Instant>);
        let mut last_trouble = Instant::now();
        // This standby's last answer, and until when another's may outdo it.
        let mut contest = None::<(usize, Instant)>;
        loop {
            if self.is_cut_off(SUSPECT_MS) {
                last_trouble = Instant::now();
            } else if last_trouble.elapsed() > TROUBLE_ENDS_AFTER {
                self.webhooks.iter().for_each(Destination::forget_posts);
            }
            if let Some(term) = source.following() {
                let question: Question = read(&*source, QUESTION).await;
                if question.0 == term && question != answered {
                    (answered, last_trouble) = (question, Instant::now());
                    let own = self.probe().await;
                    write(&*source, &answer_name(own), question).await;
                    contest = Some((own, answer_deadline(&*source)));
                }
                if let Some((own, _)) = contest.filter(|(_, until)| Instant::now() < *until)
                    && self.better_answer(&*source, answered, own).await.is_some()
                    && source.in_office().is_none()
                {
                    source.give_way().await;
                }
                sleep(LISTEN_EVERY).await;
                continue;
            }
            // A lone coordinator has nobody to ask.
            let may_ask = gave_way.is_none_or(|at| at.elapsed() > GIVE_WAY_EVERY) && source.urls().len() > 1;
            if let Some(term) = source.leading().filter(|_| may_ask && self.is_cut_off(SUSPECT_MS))
                && self.is_outdone(&*source, term).await
            {
                source.give_way().await;
                gave_way = Some(Instant::now());
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Whether no request has got through for so long, to some webhook or to any Alertmanager.
    fn is_cut_off(&self, for_ms: u64) -> bool {
        let is_silent = |to: &Destination| to.unanswered_ms() >= for_ms;
        self.webhooks.iter().any(is_silent)
            || (!self.alertmanagers.is_empty() && self.alertmanagers.iter().all(is_silent))
    }

    /// This coordinator's [`Access`] to each receiver, added up. Alertmanager's replicas count as one.
    async fn probe(&self) -> usize {
        let (alertmanagers, webhooks) = tokio::join!(
            join_all(self.alertmanagers.iter().map(|to| to.probe_alertmanager(PROBE_TIMEOUT))),
            join_all(self.webhooks.iter().map(|to| to.probe_webhook(PROBE_TIMEOUT))),
        );
        alertmanagers.into_iter().max().into_iter().chain(webhooks).map(|access| access as usize).sum()
    }

    /// Whether some standby can reach more receivers than this leader.
    async fn is_outdone(&self, source: &impl Source, term: Term) -> bool {
        let question = (term, now().steady_ms);
        let deadline = answer_deadline(source);
        let ((), own) = tokio::join!(write(source, QUESTION, question), self.probe());
        while Instant::now() < deadline {
            // A receiver that is slow, or has just come back, may answer only the later probe. So the leader
            // must have heard nothing from it all along, and has the last word.
            if let Some(reach) = self.better_answer(source, question, own).await {
                return self.is_cut_off(now().steady_ms - question.1)
                    && self.is_still_short_of(reach).await
                    && source.leading() == Some(term);
            }
            sleep(LOOK_EVERY).await;
        }
        false
    }

    /// A score above this coordinator's `own` with which a standby has answered the question.
    async fn better_answer(&self, source: &impl Source, question: Question, own: usize) -> Option<usize> {
        let all = (usize::from(!self.alertmanagers.is_empty()) + self.webhooks.len()) * Access::Open as usize;
        for reach in own + 1..=all {
            if read::<Question>(source, &answer_name(reach)).await == question {
                return Some(reach);
            }
        }
        None
    }

    /// Probes again, but does not wait a second time for a receiver that hangs.
    async fn is_still_short_of(&self, reach: usize) -> bool {
        !tokio::time::timeout(2 * LOOK_EVERY, self.probe()).await.is_ok_and(|own| own >= reach)
    }
}

fn answer_deadline(source: &impl Source) -> Instant {
    Instant::now() + ANSWER_WITHIN + Duration::from_millis(ANSWER_ROUND_TRIPS * source.extra_round_trip_ms())
}

async fn write(source: &impl Source, name: &str, question: Question) {
    source.save(question.0, name, serde_json::to_vec(&question).expect("a question is plain data")).await;
}
