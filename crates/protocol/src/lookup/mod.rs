//! Carries queries to the sites, and counts the rules' keys for someone who is looking.
//!
//! It stands beside the kernel, which never sees these messages, so an answer that is wrong, late or lost cannot change a
//! status. The caller bounds how often it asks.

mod exchange;
mod keys;
pub mod source_lists;

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::Rule;

use self::exchange::Exchange;
pub use self::exchange::{LANES, LOG_LANE, Route, lane_of};
pub use self::keys::KeyCount;
use self::keys::KeyCounter;
use crate::message::ToSite;
use crate::message::lookup::{Answer, Found, Lookup, Opaque, Question};
use crate::outputs::outbox::Outbox;
use crate::store::Stored;
use crate::timing::{CUT_DEADLINE_MS, PATIENCE_MS};
use crate::{Now, SiteId, SiteView};

/// The keys of each rule that some site answered for, by its fingerprint.
pub type KeyCounts = BTreeMap<u64, KeyCount>;

/// What is under way.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lookups {
    last_id: u64,
    counting: Option<Counting>,
    pub exchange: Exchange,
    /// Each site's last answer about its [sources](crate::lookup::source_lists), until the daemon takes it.
    pub source_lists: BTreeMap<SiteId, Opaque>,
}

#[derive(Clone, Debug)]
struct Counting {
    asked_ms: u64,
    /// The question, until it has been repeated.
    to_repeat: Option<Lookup>,
    awaited: BTreeSet<SiteId>,
    /// For each rule in the question: its fingerprint, the sites that count for it, and their keys so far.
    rules: Vec<(u64, BTreeSet<SiteId>, KeyCounter)>,
}

impl Lookups {
    /// Asks each site that is present for its keys, in place of any earlier such question.
    pub fn count_keys(&mut self, now: Now, stored: &Stored, views: &[SiteView], outbox: &mut Outbox) {
        let present = || views.iter().filter(|view| view.present);
        let tally = |rule: &Rule| {
            let counts = |site: &SiteId| {
                stored.fleet.sites.get(site.index()).is_some_and(|it| it.group_in(rule).is_some())
            };
            (
                rule.fingerprint,
                BTreeSet::from_iter(present().map(|view| view.site).filter(counts)),
                KeyCounter::default(),
            )
        };
        let rules = Vec::from_iter(stored.rules.set.rules().iter().filter(|rule| rule.is_keyed()).map(tally));
        let awaited = BTreeSet::from_iter(rules.iter().flat_map(|(_, sites, _)| sites).copied());
        // Ids follow the clock, so that a late answer to an earlier leader matches none.
        self.last_id = now.unix_ms.max(self.last_id + 1);
        let lookup =
            Lookup { id: self.last_id, question: Question::Keys(rules.iter().map(|it| it.0).collect()) };
        for view in present().filter(|view| awaited.contains(&view.site)) {
            outbox.send(view.site, view.via, ToSite::Lookup(lookup.clone()));
        }
        self.counting = Some(Counting { asked_ms: now.steady_ms, to_repeat: Some(lookup), awaited, rules });
    }

    /// Asks late sites once more, on every route. A calm site's heartbeats go through the standbys, so the leader may
    /// not know that its own link is dead. See `keys_are_counted_through_a_standby_and_without_a_site_that_does_not_answer`.
    pub fn step(&mut self, now: Now, outbox: &mut Outbox) {
        if let Some(open) = self.counting.as_mut().filter(|open| now.steady_ms >= open.asked_ms + PATIENCE_MS)
            && let Some(lookup) = open.to_repeat.take()
        {
            open.awaited
                .iter()
                .for_each(|&site| outbox.send_everywhere(site, ToSite::Lookup(lookup.clone())));
        }
    }

    /// Takes a site's answer.
    pub fn take(&mut self, site: SiteId, Found { id, answer }: Found) {
        match answer {
            Answer::Explain(answer) if id == crate::lookup::source_lists::LOOKUP_ID => {
                _ = self.source_lists.insert(site, answer)
            }
            Answer::Explain(answer) => self.exchange.take(site, id, answer),
            Answer::Keys(samples) => {
                if let Some(open) = self.counting.as_mut().filter(|_| id == self.last_id)
                    && open.awaited.remove(&site)
                {
                    for ((_, sites, tally), sample) in open.rules.iter_mut().zip(samples) {
                        sample
                            .filter(|_| sites.contains(&site))
                            .into_iter()
                            .for_each(|sample| tally.add(sample));
                    }
                }
            }
            Answer::Sums(_) => {}
        }
    }

    /// Ends the count if every site has answered, or has had as long as it would for a cut.
    pub fn counted_keys(&mut self, now: Now) -> Option<KeyCounts> {
        let is_over =
            |open: &mut Counting| open.awaited.is_empty() || now.steady_ms >= open.asked_ms + CUT_DEADLINE_MS;
        let rules = self.counting.take_if(is_over)?.rules;
        Some(rules.iter().filter_map(|(rule, _, tally)| Some((*rule, tally.count()?))).collect())
    }
}
