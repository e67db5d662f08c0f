//! Explanations: the leader has the sites split a window, and adds up the rows that matter. No status rests on them.
//!
//! One runs at a time, from a budget that all who ask share. The driver's thread only carries their bytes.

mod budget;
mod rates;
mod rounds;
mod subject;
mod words;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use safezone_explain::{Answer, Inquiry, Outcome, Question, Scope};
use safezone_net::http::ApiError;
use safezone_protocol::store::Stored;
use safezone_protocol::timing::MAX_PRESENT_LEAD_MS;
use safezone_protocol::{Group, Now, SiteId, SiteView, Tick};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use self::budget::{Asker, Bucket};
use self::rounds::{Deposed, Rounds};
pub use self::subject::Subject;
use crate::driver::Handle;
use crate::json::Explanation;

/// How long an explanation waits for those before it, for the sites' scans, and for each later round.
const QUEUE_PATIENCE: Duration = Duration::from_secs(5);
const SCAN_PATIENCE: Duration = Duration::from_secs(10);
const ROUND_PATIENCE: Duration = Duration::from_secs(3);

/// No round begins later than this.
const LAST_ROUND: Duration = Duration::from_secs(14);

/// No call takes longer.
pub const TIMEOUT: Duration = Duration::from_secs(25);

/// Every site keeps the records of this many ticks, and can read them in time.
const SURE_TICKS: u64 = 6000;

/// How many rows a page names at most.
const PAGE_ROWS: usize = 5;

#[derive(Clone, Default)]
pub struct Explainer(Arc<Mutex<(Bucket, Rounds)>>);

/// What came of asking the sites.
struct Findings {
    tick: Tick,
    /// The first tick that counts, if the window reaches further back.
    since: Option<Tick>,
    outcome: Outcome,
    /// The sites that were asked and are left out, each with why unless it was silent.
    missing: BTreeMap<SiteId, Option<String>>,
    /// What a site that has answered lacks.
    flaws: BTreeMap<SiteId, String>,
}

impl Explainer {
    /// A group's top rows by its rule's `explain_by`, in words. `None` if no site can be asked now.
    pub async fn explain_page(
        &self,
        driver: &Handle,
        stored: &Stored,
        rule: &str,
        group: &Group,
    ) -> Option<String> {
        let rule = stored.rules.set.rules().iter().find(|it| it.name == rule)?;
        let subject = match Subject::new(stored, rule, group.clone(), &rule.explain_by, PAGE_ROWS) {
            Ok(subject) => subject,
            Err(why) => return Some(format!("The window cannot be split: {why}")),
        };
        let explanation = self.explain(driver, subject, Asker::Page).await.ok()?;
        (explanation.sites > 0).then(|| words::words(&explanation))
    }

    /// Explains a window that holds every record which was acknowledged before the call.
    pub async fn explain_call(&self, driver: &Handle, subject: Subject) -> Result<Explanation, ApiError> {
        // By then the leader's clock has reached the ticks of those records, at whichever site.
        sleep(Duration::from_millis(MAX_PRESENT_LEAD_MS)).await;
        self.explain(driver, subject, Asker::Viewer).await
    }

    /// Asks the sites. It goes on, and is paid for, even if the caller leaves.
    async fn explain(
        &self,
        driver: &Handle,
        subject: Subject,
        asker: Asker,
    ) -> Result<Explanation, ApiError> {
        let refuse = |why: String| ApiError::new(StatusCode::TOO_MANY_REQUESTS, why);
        let turn = timeout(QUEUE_PATIENCE, self.0.clone().lock_owned()).await;
        let mut turn =
            turn.map_err(|_| refuse("the sites are busy with other explanations; ask again".into()))?;
        if let Some(wait) = turn.0.debt().checked_sub(asker.most_debt()) {
            let seconds = wait.as_secs() + 1;
            return Err(refuse(format!(
                "the sites have explained too much lately; ask again in {seconds} s"
            )));
        }
        let driver = driver.clone();
        let asking = tokio::spawn(async move {
            let (bucket, rounds) = &mut *turn;
            let (began, answers) = (Instant::now(), rounds.answers);
            let views = driver.call(|machine, now| Some((machine.sites(now).ok()?, machine.now(now)))).await;
            let (views, now) = views.flatten().ok_or(Deposed)?;
            let findings = inquire(&driver, rounds, &subject, &views, now, asker).await;
            bucket.spend(budget::cost(began.elapsed(), rounds.answers.wrapping_sub(answers)));
            Ok::<_, Deposed>(subject.describe(&views, now, findings?))
        });
        let explanation = asking.await.ok().and_then(Result::ok);
        explanation.ok_or_else(|| ApiError::unavailable("the leader is changing; ask again"))
    }
}

async fn inquire(
    driver: &Handle,
    rounds: &mut Rounds,
    subject: &Subject,
    views: &[SiteView],
    now: Now,
    asker: Asker,
) -> Result<Findings, Deposed> {
    let present = views.iter().filter(|view| view.present);
    let (sites, classes): (Vec<_>, Vec<_>) =
        present.filter_map(|it| Some((it, subject.class_of(it.site)?))).unzip();
    let (rule, began) = (&subject.rule, Instant::now());
    let tick = now.tick();
    let mut inquiry = Inquiry::new(&rule.condition, &classes, subject.top, asker.proof_bytes());
    let (mut missing, mut flaws) = (BTreeMap::new(), BTreeMap::new());

    let mut since = None;
    if rule.span_ticks() > SURE_TICKS {
        let questions = sites.iter().map(|view| (*view, Question::Reach)).collect();
        let answers = rounds.ask(driver, questions, began + ROUND_PATIENCE).await?;
        let reach = |answer: &Answer| if let Answer::Reach(tick) = answer { Some(Tick(*tick)) } else { None };
        let reach = answers.values().filter_map(reach).max().map(|it| it.min(tick + 1 - SURE_TICKS));
        since = reach.filter(|since| since.0 > rule.span_at(tick.0).start);
        for (index, view) in sites.iter().enumerate().filter(|(_, view)| !answers.contains_key(&view.site)) {
            inquiry.give_up(index);
            missing.insert(view.site, None);
        }
    }
    let scope = Scope {
        rule: rule.fingerprint,
        key: subject.key.clone(),
        by: subject.field_names(),
        since: since.map_or(0, |since| since.0),
        tick: tick.0,
    };
    let (mut requests, mut patience) = (inquiry.next_round(), SCAN_PATIENCE);
    while !requests.is_empty() && began.elapsed() < LAST_ROUND {
        let asked = Vec::from_iter(requests.iter().map(|(index, _)| *index));
        let question = |(index, request)| (sites[index], Question::Rows(scope.clone(), request));
        let questions = requests.into_iter().map(question).collect();
        let mut answers: HashMap<_, _> = rounds.ask(driver, questions, Instant::now() + patience).await?;
        // Adding up a fleet's rows can take a tenth of a second.
        requests = tokio::task::block_in_place(|| {
            for index in asked {
                let site = sites[index].site;
                let taken = match answers.remove(&site) {
                    Some(Answer::Rows(rows, flaw)) => {
                        flaws.extend(flaw.map(|flaw| (site, flaw)));
                        inquiry.take(index, rows).map_err(|why| Some(why.to_owned()))
                    }
                    other => Err(other.map(why_missing)),
                };
                if let Err(why) = taken {
                    inquiry.give_up(index);
                    missing.insert(site, why);
                }
            }
            inquiry.next_round()
        });
        patience = ROUND_PATIENCE;
    }
    let outcome = tokio::task::block_in_place(|| inquiry.outcome());
    Ok(Findings { tick, since, outcome, missing, flaws })
}

fn why_missing(answer: Answer) -> String {
    match answer {
        Answer::Refused(why) => why,
        Answer::Working => "it could not read its log in time".into(),
        Answer::Reach(_) | Answer::Rows(..) => "it answered another question".into(),
    }
}
