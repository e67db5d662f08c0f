//! One question to each of some sites, and the wait for their answers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use safezone_protocol::SiteId;
use safezone_protocol::lookup::{LANES, Route};
use safezone_protocol::message::lookup::Opaque;
use safezone_protocol::timing::{CUT_DEADLINE_MS, PATIENCE_MS};
use safezone_query::{Answer, Question};
use tokio::time::{Instant, sleep};

use super::budget::Bucket;
use crate::driver::Handle;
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
pub struct Rounds<'a> {
    driver: &'a Handle,
    pace: &'a Pace,
    lane: usize,
    /// That of the last round.
    pub id: u64,
    /// How many answers have come, and for how long they were waited for.
    pub answers: u32,
    pub waited: Duration,
}

struct Awaited {
    question: Opaque,
    heard: Instant,
}

impl<'a> Rounds<'a> {
    pub fn new(driver: &'a Handle, pace: &'a Pace, lane: usize) -> Self {
        Self { driver, pace, lane, id: 0, answers: 0, waited: Duration::ZERO }
    }

    /// Waits until the next round may be sent.
    pub async fn keep_pace(&self) {
        sleep(self.pace.bucket.debt().saturating_sub(LINK_LEAD)).await;
    }

    /// Asks, and gives for each site its answer, if any. That may be [`Answer::Working`]. None is expected before `due`, or
    /// waited for once the `patience` after that is over.
    pub async fn ask(
        &mut self,
        questions: impl Iterator<Item = (SiteId, Route, Question)>,
        due: Instant,
        patience: Duration,
    ) -> Result<HashMap<SiteId, Answer>, Deposed> {
        // Ids follow the clock, so that a site can tell a late question of an earlier leader.
        self.pace.last_round.fetch_max(safezone_net::now().unix_ms, Ordering::Relaxed);
        self.id = self.pace.last_round.fetch_add(1, Ordering::Relaxed) * LANES as u64 + self.lane as u64;
        let mut to_send =
            Vec::from_iter(questions.map(|(site, route, it)| (site, route, Opaque(it.encode()))));
        let (id, due) = (self.id, due.max(Instant::now()));
        let awaited = to_send
            .iter()
            .map(|(site, _, question)| (*site, Awaited { question: question.clone(), heard: due }));
        let (mut awaited, mut answers) = (HashMap::<_, _>::from_iter(awaited), HashMap::new());
        let (mut asked, mut last_heard, mut longest, before) = (due, due, 0, self.answers);
        while !awaited.is_empty() && due.elapsed() < patience {
            let sending = std::mem::take(&mut to_send);
            let come = self.driver.call(move |machine, _| {
                sending.into_iter().for_each(|(site, route, it)| machine.ask_for_rows(id, site, route, it));
                machine.take_rows(id)
            });
            for (site, Opaque(bytes)) in come.await.and_then(Result::ok).ok_or(Deposed)? {
                let Some(wait) = awaited.get_mut(&site) else { continue };
                (wait.heard, last_heard) = (Instant::now(), Instant::now());
                let answer = Answer::decode(&bytes)
                    .unwrap_or_else(|| Answer::Refused("its answer cannot be read".into()));
                if answer != Answer::Working {
                    awaited.remove(&site);
                }
                (self.answers, longest) = (self.answers.saturating_add(1), bytes.len().max(longest));
                answers.insert(site, answer);
            }
            for (site, _) in awaited.extract_if(|_, wait| wait.heard.elapsed() > SILENCE) {
                answers.remove(&site);
            }
            if asked.elapsed() >= REPEAT_EVERY {
                asked = Instant::now();
                to_send
                    .extend(awaited.iter().map(|(site, wait)| (*site, Route::Every, wait.question.clone())));
            } else if !awaited.is_empty() {
                sleep(CHECK_EVERY).await;
            }
        }
        self.waited += last_heard.saturating_duration_since(due);
        self.pace.bucket.spend((2 * links::most_cost(longest)).max(ANSWER_COST * (self.answers - before)));
        Ok(answers)
    }
}
