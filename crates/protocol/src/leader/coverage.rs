//! Which sites each rule has at hand. The simulator tells its checker, which judges pages by what a leader could know.

use std::collections::{BTreeMap, BTreeSet};

use super::Leader;
use super::overlaps::deciding;
use crate::message::ledger::{Hashing, KeyId};
use crate::monitor::ledger::{LedgerMonitor, LedgerProver};
use crate::{Gaps, Now, SiteId, Term, Tick};

/// What a leader has of the sites of one rule, or of one of its regions. The lists are sorted.
#[derive(Clone, Debug)]
pub struct Coverage<'a> {
    /// The leader's term, which it may have yet to claim.
    pub term: Term,
    /// The rule's name.
    pub rule: &'a str,
    /// The sites at hand.
    pub present: &'a [SiteId],
    /// Those that are away.
    pub missing: &'a [SiteId],
    /// Those that are away on maintenance.
    pub excluded: &'a [SiteId],
    /// What the sums at hand do not cover.
    pub gaps: BTreeMap<SiteId, Gaps>,
    /// If the rule is keyed, the tick of the last word of each site that has one or lacks something.
    pub words: BTreeMap<SiteId, Option<Tick>>,
    keyed: Option<(&'a LedgerMonitor, Hashing)>,
}

/// What one site last said of a rule's keys, by their ids.
#[derive(Clone, Debug)]
pub struct KeyWords {
    /// What gives a key its id.
    pub hashing: Hashing,
    /// Those of which the leader has sums.
    pub sums: BTreeMap<KeyId, Vec<i128>>,
    /// Those of which it has a floor.
    pub floors: BTreeSet<KeyId>,
    /// The buckets with a floor that is of any key in them.
    pub debts: BTreeSet<u64>,
    /// Whether the site may have had records that matter for any other key.
    pub may_lack_keys: bool,
}

impl Coverage<'_> {
    /// One of its `words` in full.
    pub fn word_of(&self, site: SiteId) -> Option<KeyWords> {
        let (monitor, hashing) = self.keyed?;
        let (_, word) = monitor.last_words().find(|(of, _)| *of == site)?;
        Some(KeyWords {
            hashing,
            sums: word.sums.iter().map(|(key, sums)| (key, sums.to_vec())).collect(),
            floors: word.floors.iter().map(|(key, _)| key).collect(),
            debts: word.nameless_debts.iter().flat_map(|(_, all)| all.iter()).map(|it| it.0).collect(),
            may_lack_keys: word.may_lack_keys,
        })
    }
}

impl Leader {
    pub(crate) fn coverage(&self, now: Now) -> impl Iterator<Item = Coverage<'_>> {
        deciding(&self.running).iter().flat_map(|running| &running.monitored).map(move |monitored| {
            let (scope, monitor) = (&self.scopes[monitored.scope], monitored.monitor());
            let keyed = monitored.keyed().map(|it| &it.monitor);
            let gaps = scope.gaps(monitor.index(), monitor.rule(), now.tick() - 1);
            let words = keyed.iter().flat_map(|keyed| {
                let lacking = scope.missing.iter().chain(&scope.excluded).chain(gaps.keys());
                let words = keyed.last_words().map(|(site, word)| (site, Some(word.tick)));
                lacking.map(|site| (*site, None)).chain(words)
            });
            Coverage {
                words: words.collect(),
                keyed: keyed.map(|it| (it, LedgerProver::hashing_in(&scope.fleet, self.bounds))),
                term: self.term(),
                rule: &monitor.rule().name,
                present: &scope.present,
                missing: &scope.missing,
                excluded: &scope.excluded,
                gaps,
            }
        })
    }
}
