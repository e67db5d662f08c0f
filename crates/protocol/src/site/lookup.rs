//! Answers a lookup from what the site has at hand. It takes `&Site`, so it can change nothing that a status rests on.

use safezone_rules::{GroupKey, Rule};

use super::{Site, history};
use crate::message::RuleIndex;
use crate::message::lookup::{Answer, Found, KeySample, Lookup, MAX_TICKS, Question, SiteSums};
use crate::{Caveat, Tick};

impl Site {
    /// The answer to a lookup, to be sent back on the link that brought it.
    pub fn look_up(&self, Lookup { id, question }: &Lookup) -> Found {
        let answer = match question {
            Question::Sums { rule, key, ticks } => {
                let sums_at = |&tick| match key {
                    Some(key) => self.sums_of_key(*rule, key, tick),
                    None => self.sums_of_rule(*rule, tick),
                };
                Answer::Sums(ticks.iter().take(MAX_TICKS).map(sums_at).collect())
            }
            Question::Keys(rules) => Answer::Keys(rules.iter().map(|&rule| self.keys_of(rule)).collect()),
            Question::Explain(_) => Answer::Explain(Default::default()),
        };
        Found { id: *id, answer }
    }

    fn rule(&self, fingerprint: u64) -> Option<(RuleIndex, &Rule)> {
        self.plan.rules.rules().iter().enumerate().find(|(_, rule)| rule.fingerprint == fingerprint)
    }

    fn sums_of_key(&self, fingerprint: u64, key: &GroupKey, tick: Tick) -> Option<SiteSums> {
        let (index, rule) = self.rule(fingerprint)?;
        let snapshot = history::groups(self.history.at(tick)?, index, rule)?;
        let sums = snapshot.table.get(key).map(|sums| sums.to_vec());
        let may_be_unwatched = sums.is_none() && snapshot.window.may_lack(key, rule.key_limits);
        Some(SiteSums { sums, is_whole: snapshot.window.gaps.flaw().is_none() && !may_be_unwatched })
    }

    fn sums_of_rule(&self, fingerprint: u64, tick: Tick) -> Option<SiteSums> {
        let (index, rule) = self.rule(fingerprint)?;
        let sample = history::sample(self.history.at(tick)?, index, rule);
        (!sample.gaps.has(&Caveat::Filling))
            .then(|| SiteSums { is_whole: sample.gaps.flaw().is_none(), sums: Some(sample.sums) })
    }

    fn keys_of(&self, fingerprint: u64) -> Option<KeySample> {
        let (index, rule) = self.rule(fingerprint)?;
        let latest = self.history.latest_groups(index, rule)?;
        Some(KeySample::of(latest.table.iter().map(|(_, key, _)| key.as_bytes())))
    }
}
