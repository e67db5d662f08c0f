//! One question to each of some sites, and the wait for their answers.

use std::collections::HashMap;
use std::time::Duration;

use safezone_explain::{Answer, Question, decode, encode};
use safezone_protocol::lookup::Route;
use safezone_protocol::message::lookup::Opaque;
use safezone_protocol::timing::{CUT_DEADLINE_MS, PATIENCE_MS};
use safezone_protocol::{SiteId, SiteView};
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

/// This coordinator has stopped leading.
pub struct Deposed;

/// What outlasts one explanation.
#[derive(Default)]
pub struct Rounds {
    last_id: u64,
    link: Bucket,
    /// How many answers have come.
    pub answers: u32,
}

struct Awaited {
    question: Opaque,
    heard: Instant,
}

impl Rounds {
    /// Asks, and gives what has come by the deadline: for each site its answer, if any. That may be [`Answer::Working`].
    pub async fn ask(
        &mut self,
        driver: &Handle,
        questions: Vec<(&SiteView, Question)>,
        deadline: Instant,
    ) -> Result<HashMap<SiteId, Answer>, Deposed> {
        sleep(self.link.debt().saturating_sub(LINK_LEAD)).await;
        // Ids follow the clock, so that a site can tell a late question of an earlier leader.
        self.last_id = safezone_net::now().unix_ms.max(self.last_id + 1);
        let (id, mut asked) = (self.last_id, Instant::now());
        let encoded = |(view, question): (&SiteView, Question)| {
            (view.site, Route::Via(view.via), Opaque(encode(&question)))
        };
        let mut to_send = Vec::from_iter(questions.into_iter().map(encoded));
        let awaited = to_send
            .iter()
            .map(|(site, _, question)| (*site, Awaited { question: question.clone(), heard: asked }));
        let (mut awaited, mut answers, mut longest) =
            (HashMap::<_, _>::from_iter(awaited), HashMap::new(), 0);
        while !awaited.is_empty() && Instant::now() < deadline {
            let sending = std::mem::take(&mut to_send);
            let come = driver.call(move |machine, _| {
                sending.into_iter().for_each(|(site, route, it)| machine.ask_to_explain(id, site, route, it));
                machine.take_explanations()
            });
            for (site, Opaque(bytes)) in come.await.and_then(Result::ok).ok_or(Deposed)? {
                let Some(wait) = awaited.get_mut(&site) else { continue };
                wait.heard = Instant::now();
                let answer =
                    decode(&bytes).unwrap_or_else(|| Answer::Refused("its answer cannot be read".into()));
                if answer != Answer::Working {
                    awaited.remove(&site);
                }
                (self.answers, longest) = (self.answers.wrapping_add(1), bytes.len().max(longest));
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
        self.link.spend(2 * links::most_cost(longest));
        Ok(answers)
    }
}
