//! Audits: an alert's value, worked out again from the records in the sites' logs.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, stream};
use safezone_net::Client;
use safezone_protocol::Caveat;
use safezone_rules::distinct::{self, COUNT_SUM, Smallest};
use safezone_rules::table::OwnLimit;
use safezone_rules::{Rule, RuleSet};
use safezone_zones::{Finding, Undefined};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::window;

const SITES_AT_ONCE: usize = 64;
const MAX_TESTIMONY_BYTES: usize = 1 << 20;
/// A site reads its whole window, and perhaps another auditor's first.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
/// How far a reported value may be from the exact one, relatively.
const TOLERANCE: f64 = 1e-9;

/// The body of `POST /v1/audit`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Question {
    /// The text of the configuration that defined the rule at the time.
    pub config: String,
    /// The rule's name.
    pub rule: String,
    /// For a rule that is grouped by record fields, the group's value for each, in the order of `by`.
    /// Without one, such a rule has batches and no sums.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key: Vec<String>,
    /// The last tick of the window.
    pub tick: u64,
}

/// What one site's log holds for that window.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Testimony {
    /// The log, in hex.
    pub log: String,
    /// The oldest batch in the window. Null if it is empty.
    pub first: Option<u64>,
    /// The newest.
    pub last: Option<u64>,
    /// The rule's sums over those batches, as decimal strings, since they outgrow JSON's numbers.
    pub sums: Vec<String>,
    /// For a distinct rule, the smallest hashes of its values, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hashes: Vec<u64>,
    /// Why the log cannot speak for the whole window, if it cannot.
    #[schema(value_type = Option<Value>)]
    pub caveat: Option<Caveat>,
    /// For a rule that remembers silent keys, whether the site had that key at the tick. It is left out if the site no
    /// longer knows, as for its last seconds before a crash.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remembered: Option<bool>,
}

/// What a coordinator says that a change of status was computed from.
#[derive(Clone, Debug)]
pub struct Claim {
    /// What each site is asked.
    pub question: Question,
    /// The value at the cut. A group may have none, and a grouped rule never has one of its own.
    pub value: Option<f64>,
    /// Whether the change is a group's.
    pub is_of_group: bool,
    /// Whether that is across the limit.
    pub across: bool,
    /// The limit that the cut names. It counts only for a key of a rule that has a table, which no site holds.
    pub limit: Option<f64>,
    /// The same for `recover_at`.
    pub recover_at: Option<f64>,
    /// The sites in the cut.
    pub witnesses: Vec<Witness>,
}

/// One site, and its inputs according to the cut.
#[derive(Clone, Debug)]
pub struct Witness {
    /// Its name.
    pub site: String,
    /// Where to ask it, if that is known.
    pub url: Option<String>,
    /// Its log, in hex.
    pub log: String,
    /// The oldest batch.
    pub first: Option<u64>,
    /// The newest batch.
    pub last: Option<u64>,
    /// The last tick of its window, if that is not the question's. Each region of a rule has a cut of its own.
    pub tick: Option<u64>,
}

/// How an audit came out. A later one is graver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The logs give the same inputs, the same value and the same side of the limit.
    Match,
    /// Some site could not be asked, or no longer holds the records.
    Unverifiable,
    /// The logs contradict the cut.
    Mismatch,
}

/// The outcome of an audit.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The gravest of the findings.
    pub verdict: Verdict,
    /// The value according to the logs, if every site gave its sums and they define one.
    pub recomputed_value: Option<f64>,
    /// How many records count for the rule in the sums that were given.
    pub records: u64,
    /// What stands in the way of a match.
    pub problems: Vec<Problem>,
}

/// One thing that stands in the way of a match.
#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    /// What follows from it.
    pub verdict: Verdict,
    /// The site concerned, unless it is the total.
    pub site: Option<String>,
    /// What it is.
    pub detail: String,
}

/// Asks every site of a claim, trusting what `client` trusts. It shows each the pass that `pass_to` gives for its name.
/// `heard` is called after each.
pub async fn audit(
    claim: &Claim,
    client: &Client,
    pass_to: impl AsyncFn(&str) -> anyhow::Result<Option<String>>,
    heard: impl Fn(),
) -> anyhow::Result<Report> {
    let ask =
        async |witness: &Witness| ask(client, pass_to(&witness.site).await?, witness, &claim.question).await;
    let answers = stream::iter(&claim.witnesses).map(&ask);
    claim.weigh(answers.buffered(SITES_AT_ONCE).inspect(|_| heard()).collect().await)
}

async fn ask(
    client: &Client,
    pass: Option<String>,
    witness: &Witness,
    question: &Question,
) -> anyhow::Result<Testimony> {
    let url = witness.url.as_deref().context("the leader does not know its address")?;
    let site = client.at_advertised(url, pass)?;
    let question = Question { tick: witness.tick.unwrap_or(question.tick), ..question.clone() };
    let answer = site.send(site.post("/v1/audit").json(&question).timeout(ANSWER_TIMEOUT)).await?;
    Ok(serde_json::from_slice(&safezone_net::read_within(answer, MAX_TESTIMONY_BYTES).await?)?)
}

impl Question {
    /// The question about a rule, or about the group of it that has these labels.
    pub fn new(
        config: String,
        rule: &str,
        group: &BTreeMap<String, String>,
        tick: u64,
    ) -> anyhow::Result<Self> {
        let mut question = Self { config, rule: rule.into(), key: Vec::new(), tick };
        let rule = question.compile()?;
        let fields = rule.by.iter().zip(&rule.by_names).filter(|(entry, _)| entry.field().is_some());
        question.key = fields.filter_map(|(_, name)| group.get(name).cloned()).collect();
        Ok(question)
    }

    fn compile(&self) -> anyhow::Result<Rule> {
        let rules = RuleSet::parse(&self.config)?;
        let rule = rules.rules().iter().find(|rule| rule.name == self.rule);
        rule.cloned().context("that version of the configuration lacks the rule")
    }
}

impl Claim {
    /// Whether the side that is claimed can go with these sums. A wait or `recover_at` may hold a status on either.
    fn side_fits(&self, rule: &Rule, sums: &[i128]) -> bool {
        if self.across {
            rule.keep_firing_for_ms > 0
                || match rule.recovery().judge(sums) {
                    Finding::Across(_) => true,
                    // A group that has its records and loses its value goes on firing.
                    Finding::Undefined(why) => self.is_of_group && why != Undefined::TooFewRecords,
                    Finding::Safe(_) => false,
                }
        } else {
            rule.for_ms > 0 || !matches!(rule.condition.judge(sums), Finding::Across(_))
        }
    }

    /// A silent key is no longer across once it has been forgotten.
    fn may_be_forgotten(&self, rule: &Rule, sums: &[i128]) -> bool {
        !self.across && rule.key_limits.forget_after_ticks > 0 && sums.iter().all(|sum| *sum == 0)
    }

    fn weigh(&self, answers: Vec<anyhow::Result<Testimony>>) -> anyhow::Result<Report> {
        let mut rule = self.question.compile()?;
        if rule.table.is_some() && self.is_of_group {
            rule = rule.judged_by(OwnLimit::named(rule.condition.limit, self.limit, self.recover_at));
        }
        let condition = &rule.condition;

        let (mut total, mut problems) = (vec![0; condition.dims()], Vec::new());
        let remembered = Vec::from_iter(answers.iter().map(|answer| answer.as_ref().ok()?.remembered));
        let mut hashes = Smallest::default();
        for (witness, answer) in self.witnesses.iter().zip(answers) {
            answer.iter().flat_map(|said| &said.hashes).for_each(|hash| hashes.add(*hash));
            match witness.check(answer, total.len()) {
                Ok(sums) => window::add(&mut total, &sums),
                Err((verdict, detail)) => {
                    problems.push(Problem { verdict, site: Some(witness.site.clone()), detail });
                }
            }
        }
        if rule.is_distinct() {
            total[COUNT_SUM] = total[COUNT_SUM].min(distinct::count(hashes.sort()).into());
        }
        let mut recomputed_value = None;
        // A group that has lost its sites is resolved on a cut of none, which claims no value.
        let has_ended = self.is_of_group && self.witnesses.is_empty() && self.value.is_none() && !self.across;
        if problems.is_empty() && rule.is_grouped() == self.is_of_group && !has_ended {
            let finding = condition.judge(&total);
            if let Finding::Safe(value) | Finding::Across(value) = finding {
                recomputed_value = Some(value);
            }
            let same_value = match (recomputed_value, self.value) {
                (Some(exact), Some(claimed)) => (exact - claimed).abs() <= TOLERANCE * exact.abs(),
                (exact, claimed) => exact == claimed,
            };
            let side_fits = self.side_fits(&rule, &total);
            if same_value && !side_fits && self.may_be_forgotten(&rule, &total) {
                let sites = self.witnesses.iter().zip(remembered);
                problems
                    .extend(sites.filter_map(|(witness, remembered)| witness.check_forgotten(remembered)));
            } else if !same_value || !side_fits {
                let claimed = self.value.map_or_else(|| "no value".into(), |value| value.to_string());
                let detail = format!("the logs give {finding:?}, and the cut has {claimed}");
                problems.push(Problem { verdict: Verdict::Mismatch, site: None, detail });
            }
        }
        let verdict = problems.iter().map(|problem| problem.verdict).max().unwrap_or(Verdict::Match);
        Ok(Report {
            verdict,
            recomputed_value,
            records: u64::try_from(condition.count(&total).max(0)).unwrap_or(u64::MAX),
            problems,
        })
    }
}

impl Witness {
    /// What stands against a claim that the site had forgotten a silent key.
    fn check_forgotten(&self, remembered: Option<bool>) -> Option<Problem> {
        let (verdict, detail) = match remembered {
            Some(false) => return None,
            Some(true) => {
                (Verdict::Mismatch, "it had not yet forgotten this silent key, which was thus across")
            }
            None => {
                (Verdict::Unverifiable, "it no longer knows whether it had forgotten this silent key by then")
            }
        };
        Some(Problem { verdict, site: Some(self.site.clone()), detail: detail.into() })
    }

    /// The site's sums, if they are over exactly the batches that the cut names.
    fn check(&self, answer: anyhow::Result<Testimony>, dims: usize) -> Result<Vec<i128>, (Verdict, String)> {
        let unverifiable = |detail| (Verdict::Unverifiable, detail);
        let said = answer.map_err(|error| unverifiable(format!("{error:#}")))?;
        if said.log != self.log {
            return Err(unverifiable(format!("its log is now {}, and the cut names {}", said.log, self.log)));
        }
        if let Some(caveat) = said.caveat {
            return Err(unverifiable(match caveat {
                Caveat::LacksField(field) => format!("its log lacks the field `{field}` in that window"),
                Caveat::LostInput => "its log is damaged in that window".into(),
                Caveat::LateRecords => {
                    "an earlier release left some of that window's records out of some rules for their age"
                        .into()
                }
                _ => "its log no longer reaches back that far; see --audit-retention".into(),
            }));
        }
        if (said.first, said.last) != (self.first, self.last) {
            let (logged, named) = (batches(said.first, said.last), batches(self.first, self.last));
            return Err((Verdict::Mismatch, format!("its window holds {logged}, and the cut names {named}")));
        }
        let sums: Option<Vec<i128>> = said.sums.iter().map(|sum| sum.parse().ok()).collect();
        sums.filter(|sums| sums.len() == dims).ok_or_else(|| unverifiable("its sums are malformed".into()))
    }
}

fn batches(first: Option<u64>, last: Option<u64>) -> String {
    first.zip(last).map_or_else(|| "no batch".into(), |(first, last)| format!("batches {first} to {last}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(value: f64, change: impl FnOnce(&mut Testimony)) -> Verdict {
        let config =
            "[fields]\nx = { type = 'number' }\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 2\n";
        let (log, first, last) = (String::from("9f"), Some(3), Some(7));
        let claim = Claim {
            limit: None,
            recover_at: None,
            question: Question { config: config.into(), rule: "r".into(), key: Vec::new(), tick: 100 },
            value: Some(value),
            is_of_group: false,
            across: true,
            witnesses: vec![Witness {
                site: "a".into(),
                url: None,
                log: log.clone(),
                first,
                last,
                tick: None,
            }],
        };
        let mut said = Testimony {
            log,
            first,
            last,
            sums: vec!["4".into(), "12".into()],
            hashes: Vec::new(),
            caveat: None,
            remembered: None,
        };
        change(&mut said);
        claim.weigh(vec![Ok(said)]).unwrap().verdict
    }

    #[test]
    fn only_the_same_batches_and_value_match() {
        assert_eq!(verdict(3.0, |_| ()), Verdict::Match);
        assert_eq!(verdict(3.000_001, |_| ()), Verdict::Mismatch);
        assert_eq!(verdict(3.0, |said| said.first = Some(2)), Verdict::Mismatch);
    }

    #[test]
    fn a_group_that_has_lost_its_sites_is_not_contradicted_by_a_count_of_nothing() {
        let config = "[[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['site.region']\nabove = 2\n".into();
        let question = Question { config, rule: "r".into(), key: Vec::new(), tick: 100 };
        let claim = Claim {
            limit: None,
            recover_at: None,
            question,
            value: None,
            is_of_group: true,
            across: false,
            witnesses: Vec::new(),
        };
        assert_eq!(claim.weigh(Vec::new()).unwrap().verdict, Verdict::Match);
        assert_eq!(Claim { across: true, ..claim }.weigh(Vec::new()).unwrap().verdict, Verdict::Mismatch);
    }

    #[test]
    fn the_safe_of_a_silent_key_is_confirmed_or_contradicted() {
        let verdict = |by: &str, count: u8, remembered| {
            let rule = format!("name = 'r'\nvalue = 'count()'\nby = ['{by}']\nbelow = 5\n");
            let config = format!("fields.customer.type = 'string'\n[[rule]]\n{rule}");
            let (log, first, last) = (String::from("9f"), Some(3), Some(7));
            let claim = Claim {
                limit: None,
                recover_at: None,
                question: Question { config, rule: "r".into(), key: Vec::new(), tick: 100 },
                value: Some(count.into()),
                is_of_group: true,
                across: false,
                witnesses: vec![Witness {
                    site: "a".into(),
                    url: None,
                    log: log.clone(),
                    first,
                    last,
                    tick: None,
                }],
            };
            let said = Testimony {
                log,
                first,
                last,
                sums: vec![count.to_string()],
                hashes: Vec::new(),
                caveat: None,
                remembered,
            };
            claim.weigh(vec![Ok(said)]).unwrap().verdict
        };
        assert_eq!(verdict("customer", 0, Some(false)), Verdict::Match);
        assert_eq!(verdict("customer", 0, Some(true)), Verdict::Mismatch);
        assert_eq!(verdict("customer", 0, None), Verdict::Unverifiable);
        assert_eq!(
            verdict("customer", 1, Some(false)),
            Verdict::Mismatch,
            "a key that has a record is known"
        );
        assert_eq!(verdict("site.name", 0, Some(false)), Verdict::Mismatch, "only keys are forgotten");
    }

    #[test]
    fn a_log_that_is_gone_proves_nothing() {
        assert_eq!(verdict(3.0, |said| said.log = "new".into()), Verdict::Unverifiable);
        assert_eq!(verdict(3.0, |said| said.caveat = Some(Caveat::ShortLog)), Verdict::Unverifiable);
    }
}
