//! Answers a lookup from what the site has at hand. It takes `&Site`, so it can change nothing that a status rests on.

use safezone_rules::Rule;

use super::Site;
use crate::message::RuleIndex;
use crate::message::lookup::{Answer, Found, KeySample, Lookup, Question};

impl Site {
    /// The answer to a lookup, to be sent back on the link that brought it.
    pub fn look_up(&self, Lookup { id, question }: &Lookup) -> Found {
        let answer = match question {
            Question::Sums { .. } => Answer::Sums(Vec::new()),
            Question::Keys(rules) => Answer::Keys(rules.iter().map(|&rule| self.keys_of(rule)).collect()),
            Question::Explain(_) => Answer::Explain(Default::default()),
        };
        Found { id: *id, answer }
    }

    fn rule(&self, fingerprint: u64) -> Option<(RuleIndex, &Rule)> {
        self.plan.rules.rules().iter().enumerate().find(|(_, rule)| rule.fingerprint == fingerprint)
    }

    fn keys_of(&self, fingerprint: u64) -> Option<KeySample> {
        let (index, rule) = self.rule(fingerprint)?;
        let latest = self.history.latest_groups(index, rule)?;
        Some(KeySample::of(latest.table.iter().map(|(_, key, _)| key.as_bytes())))
    }
}
