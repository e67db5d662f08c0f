//! What the kernel asks of a prover, and all that a prover can tell it.
//!
//! A prover talks to the sites and does the arithmetic. It never decides a status: it says what it knows of each key
//! at each tick, and the kernel takes whatever it does not vouch for to be unknown.

use std::fmt::Debug;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use safezone_rules::GroupKey;

use super::left_out::LeftOut;
use super::{Keys, Regrouping};
use crate::message::RuleIndex;
use crate::message::ledger::Sums;
use crate::monitor::parts::rows::KeyId;
use crate::monitor::parts::{Crowded, LastWord};
use crate::monitor::scope::Scope;
use crate::{Cut, Decision, Gaps, Now, Reason, SiteId, Tick, Workers};

/// A key's number in its prover. A rule with no keys has one, whose number is 0.
pub(crate) type Slot = usize;

/// What a prover has learnt about one tick.
#[derive(Clone, Debug)]
pub(crate) struct Round {
    pub tick: Tick,
    pub source: Source,
    /// Whether it speaks of every key. A key that it does not list is then proved not to be across the limit.
    pub is_of_all_keys: bool,
    /// False if it only revises what the sites said of this tick before. Any doubt about that then still stands.
    pub is_fresh: bool,
    /// Whether a site's words have come or gone as a whole, so that keys which were cut at this tick must be cut again.
    pub has_other_sites: bool,
    /// The present sites that returned too late for it. It is judged as if they were still away.
    pub latecomers: Vec<SiteId>,
    /// Whether some keys that it does not list are proved only with the floors of sites that have left since its tick.
    pub leans_on_lost_sites: bool,
    /// Why none of its findings is whole.
    pub flaw: Option<Reason>,
    /// The sites whose sums had holes at its tick. A backlog may have filled those since.
    pub holes: Vec<(SiteId, Gaps)>,
    /// A site that has keys which nobody watches. Only a round of all keys says so.
    pub unwatched: Option<SiteId>,
    /// The calm keys among its findings that may be across, and that nobody watched at the round before. Each has a site to name.
    pub returned: Vec<(Slot, SiteId)>,
    pub findings: Vec<(Slot, Finding)>,
    /// More keys that are proved to be across, in a round of all keys. They cost the kernel nothing, so a storm that lasts
    /// costs only what changes. One that is not [steady](Keys::steady) is left open.
    pub still_across: FixedBitSet,
}

impl Round {
    /// Fresh and flawless findings about the listed keys alone.
    pub fn new(tick: Tick, source: Source, findings: Vec<(Slot, Finding)>) -> Self {
        let (flaw, unwatched) = (None, None);
        Self {
            tick,
            source,
            is_of_all_keys: false,
            is_fresh: true,
            has_other_sites: false,
            latecomers: Vec::new(),
            leans_on_lost_sites: false,
            flaw,
            holes: Vec::new(),
            unwatched,
            returned: Vec::new(),
            findings,
            still_across: FixedBitSet::new(),
        }
    }
}

/// What the findings of a round rest on.
#[derive(Clone, Debug)]
pub(crate) enum Source {
    /// Floors, so none of them is exact.
    Floors,
    /// The sums of these inputs. Only this can start or stop a firing.
    Cut(Arc<Cut>),
    /// A cut that has no site, or lacks the sums of one that is present. Its findings can only keep a wait going.
    Void,
    /// The sums at an earlier tick, at which these keys were open. A cut of the latest tick follows at once.
    Past,
}

/// What is known of one key at one tick.
#[derive(Clone, Debug)]
pub(crate) enum Finding {
    /// Its sums, to which the crowded sites add nothing.
    Exact(Vec<i128>, Crowded),
    /// No site has heard of it. It is not across, even where a known key with no records would be.
    Absent(Vec<i128>),
    /// The floors show that it is across the limit in force, or that it is not.
    Proved { across: bool },
    /// The floors of all its sites show that it is safe, as it was with these sums at the round's older cut.
    SafeAgain(Vec<i128>),
    /// Nothing.
    Open,
}

/// Why the kernel needs a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// Keys are open at this judged tick.
    Open(Tick),
    /// A wait can end at this tick, or at any later one.
    WaitEnds(Tick),
    /// Nothing is in doubt, but the last cut is not whole. The next must be at this tick or later.
    Whole(Tick),
}

/// A key to cut, and the first judged tick whose sums are wanted.
pub(crate) type Wanted = (Slot, Tick);

/// One key's sums at each site that has records of it.
pub(crate) type Parts = Vec<(SiteId, Vec<i128>)>;

/// Finds out on which side of its limit each key of one rule is.
pub(crate) trait Prover: Debug + Sync {
    /// The next thing that it has learnt. It is called until there is nothing.
    fn round(&mut self, now: Now, scope: &Scope, keys: &Keys) -> Option<Round>;

    /// Proves nothing more until every site has answered it. Reports may have piled up unread, or there were none.
    fn restart(&mut self, now: Now, scope: &Scope, keys: &Keys);

    /// The present sites that it cannot ask before its next round.
    fn latecomers(&self) -> &[SiteId] {
        &[]
    }

    /// How many keys the kernel may judge in one step. With more, it takes several, and asks for no round in between.
    fn slice(&self) -> usize {
        usize::MAX
    }

    /// Who may judge them.
    fn workers(&self) -> Workers {
        Workers::default()
    }

    /// Whether a round may have more keys than that.
    fn may_exceed_slice(&self) -> bool {
        false
    }

    /// The last tick at which it has proved every key that fires to be still across, ahead of that tick's round.
    fn still_across_at(&self) -> Option<Tick> {
        None
    }

    /// Whether it gave no round only because it had done a step's share of the work.
    fn has_work_left(&self) -> bool {
        false
    }

    /// Its rule has this place in the file now.
    fn renumber(&mut self, _index: RuleIndex) {}

    /// Whether it can go on after such a change of its sites.
    fn can_regroup(&self, _change: &Regrouping) -> bool {
        true
    }

    /// Goes on over the sites of `scope`. What those that stay have said still holds.
    fn regroup(&mut self, now: Now, change: &Regrouping, scope: &Scope);

    /// The tick at which to ask for a cut now. `None` if one is on its way, or cannot be had yet.
    fn tick_for(&self, now: Now, need: Need, scope: &Scope) -> Option<Tick>;

    /// The next tick at which waits end that may have begun a round late. Their cut is not left to the next heartbeat.
    fn late_wait_end(&self) -> Option<Tick> {
        None
    }

    /// Asks all sites for the sums of some keys.
    fn ask(&mut self, now: Now, tick: Tick, wanted: Vec<Wanted>, scope: &Scope);

    /// The sites that owe an answer, and since when on the steady clock.
    fn awaited(&self) -> Box<dyn Iterator<Item = (SiteId, u64)> + '_>;

    /// Adds to decisions which sites moved their values. True if it has done so for any.
    fn explain(&mut self, decisions: Vec<(Slot, &mut Decision)>, scope: &Scope) -> bool;

    /// The newest sums that it holds of some keys that fire, whatever their ticks.
    fn newest_parts(&self, _slots: &[Slot]) -> Vec<(Slot, Parts)> {
        Vec::new()
    }

    /// Whether its last round looked for every key that the store may have lost an alert of.
    fn has_seen_every_key(&self) -> bool {
        true
    }

    /// What it last had of each site that has gone missing, or whose sums have got a gap, since this was last asked.
    fn take_last_words(&mut self) -> Vec<(SiteId, LastWord)>;

    /// What those words would be for the sites at hand, if they have no more than so many rows of sums together.
    fn newest_words(&self, rows: usize) -> Vec<(SiteId, LastWord)>;

    /// Whether the store should have those at once, since this was last asked.
    fn take_news_of_words(&mut self) -> bool {
        false
    }

    /// Whether it would have a last word of a site that is in its latest round.
    fn has_sums_of(&self, _site: SiteId) -> bool {
        true
    }

    /// One site's sums in the cut of the round that it has just given, of a key that is exact there.
    fn part_of(&self, cut: &Arc<Cut>, site: SiteId, key: KeyId) -> Option<Sums>;

    /// A key's name in a [`LastWord`].
    fn id_of(&self, slot: Slot) -> KeyId;

    /// The number of a key that has an alert. There is always room for one.
    fn slot_for(&mut self, key: Option<&GroupKey>) -> Slot;

    /// The key that has a number, if the rule has keys.
    fn key(&self, slot: Slot) -> Option<&GroupKey>;
}

/// What more the kernel asks of the prover of a keyed rule.
pub(crate) trait KeyedProver: Prover {
    /// That of the round.
    fn tick(&self) -> Tick;

    /// The keys that its rounds have left out.
    fn left_out(&self) -> &LeftOut;

    fn left_out_mut(&mut self) -> &mut LeftOut;

    /// The kernel's number for a key, if it has one.
    fn slot_of_key(&self, key: &GroupKey) -> Option<Slot>;

    /// Whether the round is bound to find a key `across`, or else to say nothing of it.
    fn proves(&self, now: Now, key: &GroupKey, across: bool, scope: &Scope) -> bool;

    /// The last judged tick through which no site has changed those statements.
    fn unchanged_through(&self, now: Now, key: &GroupKey, scope: &Scope) -> Tick;

    /// Whether the round at `tick` has closed with all that its sites will ever say of that tick.
    fn has_read_all(&self, tick: Tick, heard_through: impl Fn(SiteId) -> Option<Tick>) -> bool;
}
