//! What kind of last word a finding may have of one key at one site: rule 3.

use safezone_protocol::message::ledger::Hashing;
use safezone_rules::GroupKey;

use super::super::{Alert, Word};
use super::{Departure, Look, Sums, Values};

/// What a leader has of a key at a site that it lacks.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum KeyWord {
    /// The site may explain a crossing, and otherwise counts as nothing.
    Nothing,
    Sums(Sums),
    /// A floor, which stands for some part of the site's sums, or sums that the ledger does not bear out.
    /// Or else the record does not say, or the rule is not keyed.
    Unknown,
}

impl Values<'_> {
    /// Each that a finding may have of a site. There is at least one.
    pub(super) fn key_words(&self, alert: &Alert, departure: &Departure, look: &Look) -> Vec<KeyWord> {
        let (oracle, hearing) = (self.case.oracle, self.case.record.hearing.as_ref());
        let spells = hearing
            .filter(|_| alert.is_key)
            .and_then(|it| it.words.get(&oracle.rule.name)?.get(&departure.site));
        let pending = || spells.into_iter().flatten().filter(|it| it.when_ms.end > look.made_ms.start);
        // While nobody leads, the finding is the next leader's.
        let end_ms = pending().next().map_or(0, |it| it.when_ms.start + 1).max(look.made_ms.end);
        let of_key = |word: &Word| {
            let key = GroupKey::new(&oracle.keys()[alert.key]);
            let hashing = Hashing { secret: word.secret, bits: word.bucket_bits };
            let id = hashing.id(key.as_bytes());
            match word.sums.get(&id) {
                _ if word.floors.contains(&id) => KeyWord::Unknown,
                Some(sums) if self.may_have_said(alert, look, departure, sums) => KeyWord::Sums(sums.clone()),
                Some(_) => KeyWord::Unknown,
                None if word.has_every_key || word.debts.contains(&hashing.bucket(id).into()) => {
                    KeyWord::Unknown
                }
                None => KeyWord::Nothing,
            }
        };
        let mut all = Vec::from_iter(pending().take_while(|it| it.when_ms.start < end_ms).map(of_key));
        all.dedup();
        if all.is_empty() { vec![KeyWord::Unknown] } else { all }
    }
}
