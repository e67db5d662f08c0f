//! The rounds in which the sites give the hashes behind the rows of a distinct count.

use safezone_protocol::SiteView;
use safezone_protocol::lookup::Route;
use safezone_query::{Answer, Inquiry, Outcome, Question, Unions};
use tokio::task::block_in_place;
use tokio::time::Instant;

use super::inquire::{Missing, ROUND_PATIENCE, why_missing};
use super::rounds::{Deposed, Rounds};
use super::{Host, Subject};

/// The outcome of an inquiry that is over, with the fleet's counts. The question with the id `first` began it.
pub async fn count(
    rounds: &mut Rounds<'_, impl Host>,
    subject: &Subject,
    (sites, missing): (&[&SiteView], &mut Missing),
    (inquiry, first): (&mut Inquiry, u64),
    last_round: Instant,
) -> Result<Outcome, Deposed> {
    let begin = |inquiry: &Inquiry| Unions::new(inquiry, subject.goal, subject.rule.condition.limit);
    let mut unions = block_in_place(|| begin(inquiry));
    loop {
        rounds.keep_pace().await;
        let requests = unions.next_round();
        if requests.is_empty() || rounds.host.now() >= last_round {
            return Ok(block_in_place(|| unions.outcome(inquiry)));
        }
        let asked = Vec::from_iter(requests.iter().map(|(index, _)| *index));
        let question = |(index, request): (usize, _)| {
            (sites[index], Route::Via(sites[index].via), Question::Hashes(first, request))
        };
        let questions = Vec::from_iter(requests.into_iter().map(question));
        let mut answers = rounds.ask(questions, rounds.host.now(), ROUND_PATIENCE).await?;
        block_in_place(|| {
            let before = missing.len();
            for index in asked {
                let taken = match answers.remove(&sites[index].site) {
                    Some(Answer::Hashes(reply)) => {
                        unions.take(index, reply).map_err(|why| Some(why.to_owned()))
                    }
                    other => Err(other.map(why_missing)),
                };
                if let Err(why) = taken {
                    inquiry.give_up(index);
                    missing.insert(sites[index].site, why);
                }
            }
            if missing.len() > before {
                unions = begin(inquiry);
            }
        });
    }
}
