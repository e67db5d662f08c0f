//! What a site's window tells the protocol.

use std::sync::Arc;

use safezone_rules::RuleSet;
use safezone_rules::distinct::Bound;
use serde::{Deserialize, Serialize};

use crate::{Caveat, Gaps, GroupSums, LogId, Tick};

/// Batches `first` to `last` of a site's log, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The position of the oldest batch.
    pub first: u64,
    /// The position of the newest batch.
    pub last: u64,
}

/// How a site's input is faring. These counts change no status: they are for the fleet view, and for alerts on the pipeline.
///
/// The counts start from zero with each process, like Prometheus counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputHealth {
    /// Records that were turned away because they were malformed.
    pub rejected: u64,
    /// Records that were turned away because they were older than the greatest age.
    pub late: u64,
    /// Fields of accepted records that could not be read, and so were taken as absent.
    pub unreadable: u64,
    /// The ticks since a record was last accepted, or since the process started if none has been.
    pub idle_ticks: u64,
    /// What this process has been sent in the last five minutes. Any leader can read it from one report.
    pub recent: RecentInput,
    /// What it says of its sources. A change in this is reported at the next beat.
    #[serde(default)]
    pub sources: SourcesSummary,
}

/// The little of a site's sources that each report carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourcesSummary {
    /// The [digest](crate::lookup::source_lists::digest) of their names and states.
    pub digest: [u8; 4],
    /// The first tick that its input covers, while some rule compares with an earlier past. A site that has had no input
    /// gives [`Self::NO_INPUT`].
    pub young_since: Option<Tick>,
}

impl SourcesSummary {
    /// Later than any tick.
    pub const NO_INPUT: Tick = Tick(u64::MAX);
}

/// What a site has accepted and turned away lately. See [`InputHealth`] for each count's meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentInput {
    /// Records that were accepted.
    pub accepted: u64,
    /// Records that were malformed.
    pub rejected: u64,
    /// Records that were too old.
    pub late: u64,
    /// Fields that could not be read.
    pub unreadable: u64,
}

impl RecentInput {
    /// The time that it covers.
    pub const SPAN_MS: u64 = 300_000;
}

/// The keyed rules that a site counts no record for. That is no [gap](Gaps), since it matters only if no other site does either.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Uncounted {
    /// The rules whose window holds no record with a key, by index and in order.
    pub no_keys: Vec<(usize, NoKeys)>,
}

/// A rule for which a site has no record with a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoKeys {
    /// Since when it has held none.
    pub since: Tick,
    /// Since when it would have held records, had those had a key. It is `None` if it is just empty.
    pub keyless_since: Option<Tick>,
}

impl Uncounted {
    /// `None` if the rule's window holds a record with a key.
    pub(crate) fn without_keys(&self, rule: usize) -> Option<NoKeys> {
        self.no_keys.binary_search_by_key(&rule, |(rule, _)| *rule).ok().map(|place| self.no_keys[place].1)
    }

    /// The same, where these rules are not known to have a key either.
    pub(crate) fn and_unknown(&self, rules: impl Iterator<Item = usize>) -> Self {
        let mut no_keys = self.no_keys.clone();
        for rule in rules {
            if let Err(place) = no_keys.binary_search_by_key(&rule, |(rule, _)| *rule) {
                no_keys.insert(place, (rule, NoKeys { since: Tick(0), keyless_since: None }));
            }
        }
        Self { no_keys }
    }

    /// The rules that have records but no key, and since when they have had those records.
    pub(crate) fn keyless(&self) -> impl Iterator<Item = (usize, Tick)> {
        self.no_keys.iter().filter_map(|(rule, it)| Some((*rule, it.keyless_since?)))
    }

    /// Whether the change from `reported` is worth a report of its own. A quiet site's window empties and fills all
    /// the time, so that waits for a heartbeat.
    pub(crate) fn is_news(&self, reported: &Self) -> bool {
        self.keyless().ne(reported.keyless())
    }
}

/// The hashes behind a distinct rule's counts. They are too many to copy at each tick, so they are read only if a leader asks.
pub trait Sets: std::fmt::Debug + Send + Sync {
    /// Whether it still has those of a sealed tick.
    fn has(&self, tick: Tick) -> bool;

    /// Appends a key's hashes at such a tick that are below a bound, in order: all, or the first
    /// [`KEPT`](safezone_rules::distinct::KEPT). A rule with no keys has the empty one.
    fn read(&self, tick: Tick, key: &[u8], bound: Bound, hashes: &mut Vec<u64>);
}

/// A site's window at a sealed tick.
#[derive(Clone, Debug)]
pub struct SealedTick {
    /// The last tick of the window.
    pub tick: Tick,
    /// The rules that these sums are for.
    pub rules: Arc<RuleSet>,
    /// Every rule's sums over its window, each at the rule's `range`.
    pub sums: Vec<i128>,
    /// The groups of each keyed rule, by index, at the ticks for which
    /// [`Site::wants_groups`](crate::site::Site::wants_groups).
    pub groups: Vec<(usize, Arc<GroupSums>)>,
    /// The sets of each distinct rule, by index, at the ticks that have its sums or groups.
    pub sets: Vec<(usize, Arc<dyn Sets>)>,
    /// For each rule, the batches in its window.
    pub spans: Vec<Option<Span>>,
    /// What the sums do not cover, for each rule that has gaps, by index and in order.
    pub gaps: Vec<(usize, Gaps)>,
    /// What has reached the site and is not counted.
    pub uncounted: Uncounted,
    /// The log that holds the batches.
    pub log: LogId,
    /// The position of the last batch stamped with this tick or an earlier one; 0 if there is none.
    pub position: u64,
    /// How the site's input is faring.
    pub input: InputHealth,
}

impl SealedTick {
    /// The rules whose sums lack acknowledged input, by index, each with its [flaw](Gaps::flaw) and then
    /// [`Caveat::TooManyGroups`] if it has those.
    pub fn caveats(&self) -> Vec<(usize, Caveat)> {
        let of_rule = |(rule, gaps): &(usize, Gaps)| {
            [gaps.flaw().cloned(), Some(Caveat::TooManyGroups).filter(|it| gaps.has(it))]
                .map(|it| Some((*rule, it?)))
        };
        self.gaps.iter().flat_map(of_rule).flatten().collect()
    }

    /// Adds some gaps to those of each rule, in the rules' order.
    pub fn add_gaps(&mut self, more: impl IntoIterator<Item = Vec<crate::Gap>>) {
        for (index, more) in more.into_iter().enumerate().filter(|(_, more)| !more.is_empty()) {
            let place = self.gaps.binary_search_by_key(&index, |(rule, _)| *rule).unwrap_or_else(|place| {
                self.gaps.insert(place, (index, Gaps::default()));
                place
            });
            self.gaps[place].1.extend(more);
            self.gaps[place].1.shorten();
        }
    }

    /// How many such rules there are.
    pub fn incomplete_rules(&self) -> usize {
        self.gaps.iter().filter(|(_, gaps)| gaps.has_unseen()).count()
    }
}
