//! One question to each of some sites, and the wait for their answers.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use safezone_protocol::lookup::{LANES, LOG_LANE, Route};
use safezone_protocol::message::lookup::Opaque;
use safezone_protocol::timing::{CUT_DEADLINE_MS, PATIENCE_MS};
use safezone_protocol::{Now, SiteId, SiteView};
use safezone_query::{Answer, Question};
use tokio::time::Instant;

use super::Host;
use super::budget::Bucket;
use crate::links;

const CHECK_EVERY: Duration = Duration::from_millis(10);

/// A late site is asked again this often, on every route. One that is at work says so.
const REPEAT_EVERY: Duration = Duration::from_millis(PATIENCE_MS + 100);

/// A site that says nothing for this long is missing.
const SILENCE: Duration = Duration::from_millis(CUT_DEADLINE_MS);

/// A site's reports wait once it has used up its allowance on its link. Answers are paced to take half of that, and to
/// run this far ahead of their half.
const LINK_LEAD: Duration = Duration::from_millis(1500);

/// They are also paced so that the leader takes in no more than 5,000 a second, however many tokens ask.
const ANSWER_COST: Duration = Duration::from_micros(200);

/// This coordinator has stopped leading.
pub struct Deposed;

/// What all lanes share.
#[derive(Default)]
pub struct Pace {
    last_round: AtomicU64,
    bucket: Bucket,
}

/// The rounds of one query.
pub struct Rounds<'a, H> {
    pub(super) host: &'a H,
    pace: &'a Pace,
    lane: usize,
    /// That of the last round.
    pub(super) id: u64,
    /// How many answers have come, and for how long they were waited for or the slowest site was at work.
    pub(super) answers: u32,
    pub(super) waited: Duration,
}

struct Awaited {
    question: Opaque,
    heard: Instant,
}

impl<'a, H: Host> Rounds<'a, H> {
    /// The caller sees to it that no other query is in this `lane`.
    pub fn new(host: &'a H, pace: &'a Pace, lane: usize) -> Self {
        Self { host, pace, lane, id: 0, answers: 0, waited: Duration::ZERO }
    }

    /// Whether the sites may read their logs.
    pub(super) fn may_read_logs(&self) -> bool {
        self.lane == LOG_LANE
    }

    /// Waits until the next round may be sent.
    pub(super) async fn keep_pace(&self) {
        self.host.sleep(self.pace.bucket.debt(self.host.now()).saturating_sub(LINK_LEAD)).await;
    }

    /// The sites as the leader sees them, and the fleet's time.
    pub(super) async fn look(&self) -> Result<(Vec<SiteView>, Now), Deposed> {
        let seen = self.host.call(|machine, now| Some((machine.sites(now).ok()?, machine.now(now)))).await;
        let (views, now) = seen.flatten().ok_or(Deposed)?;
        // Ids follow the clock, so that a site can tell a late question of an earlier leader.
        self.pace.last_round.fetch_max(now.unix_ms, Ordering::Relaxed);
        Ok((views, now))
    }

    /// Asks, and gives for each site its answer, if any. That may be [`Answer::Working`]. None is expected before `due`, or
    /// waited for once the `patience` after that is over.
    pub(super) async fn ask(
        &mut self,
        questions: Vec<(&SiteView, Route, Question)>,
        due: Instant,
        patience: Duration,
    ) -> Result<HashMap<SiteId, Answer>, Deposed> {
        self.id = self.pace.last_round.fetch_add(1, Ordering::Relaxed) * LANES as u64 + self.lane as u64;
        let mut to_send = Vec::from_iter(
            questions.into_iter().map(|(to, route, it)| (to.site, route, Opaque(it.encode(to.incarnation)))),
        );
        let (host, id, due) = (self.host, self.id, due.max(self.host.now()));
        let awaited = to_send
            .iter()
            .map(|(site, _, question)| (*site, Awaited { question: question.clone(), heard: due }));
        let (mut awaited, mut answers) = (BTreeMap::from_iter(awaited), HashMap::new());
        let (mut asked, mut last_heard, mut longest, before) = (due, due, 0, self.answers);
        while !awaited.is_empty() && host.now() < due + patience {
            let sending = std::mem::take(&mut to_send);
            let come = host.call(move |machine, _| {
                sending.into_iter().for_each(|(site, route, it)| machine.ask_for_rows(id, site, route, it));
                machine.take_rows(id)
            });
            let (come, now) = (come.await.and_then(Result::ok).ok_or(Deposed)?, host.now());
            for (site, Opaque(bytes)) in come {
                let Some(wait) = awaited.get_mut(&site) else { continue };
                (wait.heard, last_heard) = (now, now);
                let answer = Answer::decode(&bytes)
                    .unwrap_or_else(|| Answer::Refused("its answer cannot be read".into()));
                if answer != Answer::Working {
                    awaited.remove(&site);
                }
                (self.answers, longest) = (self.answers.saturating_add(1), bytes.len().max(longest));
                answers.insert(site, answer);
            }
            for (site, _) in awaited.extract_if(.., |_, wait| now > wait.heard + SILENCE) {
                answers.remove(&site);
            }
            if now >= asked + REPEAT_EVERY {
                asked = now;
                to_send
                    .extend(awaited.iter().map(|(site, wait)| (*site, Route::Every, wait.question.clone())));
            } else if !awaited.is_empty() {
                host.sleep(CHECK_EVERY).await;
            }
        }
        // A site begins its scan before the answer is due.
        let work = answers
            .values()
            .filter_map(|it| if let Answer::Begun(summary, _) = it { Some(summary.work) } else { None });
        self.waited += work.fold(last_heard.saturating_duration_since(due), Duration::max).min(patience);
        self.pace
            .bucket
            .spend(host.now(), (2 * links::most_cost(longest)).max(ANSWER_COST * (self.answers - before)));
        Ok(answers)
    }
}
