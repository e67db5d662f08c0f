//! What a prover hands over of a site that has left, or whose sums have got a gap.

use std::sync::Arc;

use safezone_rules::Rule;

use super::SiteSums;
use super::rows::{KeyId, Rows};
use crate::message::ledger::{Bucket, Hashing};
use crate::{Caveat, Gaps, LogId, Tick};

/// For so long after a site went missing, it may be all that knows of a silent key.
pub(in crate::monitor) fn memory_ticks(rule: &Rule) -> u64 {
    rule.span_ticks().max(rule.unseen_for_ticks()) + rule.key_limits.forget_after_ticks
}

/// How a leader came by a last word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Origin {
    #[default]
    Heard,
    /// The last leader heard it, and passed it on at once.
    Mirror,
    /// It was stored some seconds before its site left. Sites lend floors as those are needed, so it may lack the one that
    /// kept a key calm. Its floors and omissions do not show that the other sites were calm without it.
    Store,
}

/// The keys that an earlier leader had a site's sums of, although the site's statements need not show that.
#[derive(Clone, Debug, Default)]
pub(crate) enum Unstated {
    #[default]
    None,
    /// Those of these buckets, which are in order.
    In(Hashing, Arc<[Bucket]>),
    Any,
}

/// The last that a prover had of one site.
#[derive(Clone, Debug, Default)]
pub(crate) struct LastWord {
    pub tick: Tick,
    pub log: LogId,
    pub origin: Origin,
    /// Whether its site's log has covered the rule's windows. If that is short afterward, the site has lost sums.
    pub had_whole_past: bool,
    /// What those sums already lacked.
    pub gaps: Gaps,
    pub sums: SiteSums,
    /// Whether the last loss of the site's input had left every window by then. Not stored.
    pub is_past_loss: bool,
    /// Whether the site spoke for itself by then, although it had holes. Not stored.
    pub has_returned: bool,
    /// What the site added to the margins of other keys. A positive floor is in
    /// [harmless records](safezone_zones::KeyZones::harmless_record), since a limit may be edited while the site is away.
    /// A negative one is a margin of the default zone.
    pub floors: Rows<f64>,
    /// The debts that named no key, each of which is of any key in its bucket. Not stored.
    pub nameless_debts: Option<(Hashing, Rows<f64>)>,
    /// Whether the site may have been a witness for keys that it says nothing of.
    pub may_lack_keys: bool,
    /// The keys that it may have kept calm in the same way. Only whether there are any is stored.
    pub unstated: Unstated,
    /// Whether it had sent the sums of only the keys that it was asked for.
    pub is_of_some_keys: bool,
    /// The same keys' sums over the sites at hand, if the rule fires on silence.
    pub totals: Rows,
    /// Those sites include all that left at this tick or later, or together with this one.
    pub totals_tick: Tick,
    /// What it had when other sites left before it, if that is known. The totals of their words have that much of it.
    pub earlier: Rows,
    /// The sums over all sites at hand at its tick, of the keys for which those are known and may have an alert. Sites that
    /// leave together share them. Not stored.
    pub all_sites: Arc<Rows>,
}

impl LastWord {
    /// Whether the site may have had a part in a key's proof, although this says nothing of the key.
    pub fn may_lack(&self, key: KeyId) -> bool {
        self.may_lack_keys
            || match &self.unstated {
                Unstated::None => false,
                Unstated::In(hashing, buckets) => buckets.binary_search(&hashing.bucket(key)).is_ok(),
                Unstated::Any => true,
            }
    }

    /// Its part of the totals in the words of sites that left before it. Its own fall since then is none of the sites at hand.
    pub fn part_of_totals(&self, key: KeyId) -> Option<&[i128]> {
        self.earlier.get(key).max(self.sums.get(key))
    }

    /// What the site added to a key's margin. See [`Self::floors`].
    pub fn floor_of(&self, key: KeyId) -> Option<f64> {
        let nameless = || {
            self.nameless_debts.as_ref().and_then(|(hashing, debts)| debts.get(hashing.bucket(key).into()))
        };
        Some(self.floors.get(key).or_else(nameless)?[0])
    }

    /// Whether sums with the `new` log and gaps lack something that those with the `old` had. What a log never
    /// held, no sums have had, unless the site `has_restarted` without its checkpoint.
    pub fn is_outlived(old: (LogId, &Gaps), new: (LogId, &Gaps), has_restarted: bool) -> bool {
        old.0 != new.0
            || (has_restarted && new.1.has(&Caveat::ShortLog) && !old.1.has(&Caveat::ShortLog))
            || (new.1.is_growing() && !old.1.is_growing())
            || new
                .1
                .causes()
                .any(|cause| !old.1.has(cause) && !matches!(cause, Caveat::ShortLog | Caveat::LacksField(_)))
    }
}
