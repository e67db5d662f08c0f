//! The leader's part in a pair: which changes of its set to commit.

use super::{Ask, InSyncSet, Role, Wish, Word};
use crate::{Epoch, Tick};

/// What the leader knows of a site, apart from what its members ask.
#[derive(Clone, Copy, Debug)]
pub struct Records {
    /// Its set in the store, or on the way there.
    pub set: Option<InSyncSet>,
    /// See [`super::Announcement::era`].
    pub era: Epoch,
    /// A generation that is later than any of an earlier term, and than the era.
    pub unused_generation: Epoch,
    /// A position that its log has reached.
    pub position: u64,
    /// An operator has given up its input through this tick, and it has not been heard since.
    pub accepted_loss: Option<Tick>,
    /// Whether the one process that speaks for it is a lone site, or has been active since it was one.
    pub has_first_speaker: bool,
    /// The tick that is running.
    pub tick: Tick,
}

/// What becomes of an [`Ask`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Commit this set. The members learn of it from the store.
    Commit(InSyncSet),
    /// The member wants the lead, and may lack acknowledged batches. Only an operator can let it go on.
    Stranded,
    /// It is out of date, or asks for no change.
    Nothing,
}

/// What one pair's members have said in this term, for as long as the store may lack their set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Controller {
    /// Each member's last word in this era. It will take no set from an earlier one.
    words: [Option<Word>; 2],
    /// The latest set in any of their words.
    latest: Option<InSyncSet>,
}

impl Controller {
    /// Takes a member's ask.
    pub fn decide(&mut self, ask: Ask, records: Records) -> Decision {
        let (decision, saved) = (self.weigh(ask, records), ask.word.saved);
        if let Decision::Commit(set) = decision
            && set.tenure == set.generation
        {
            let is_new_loss = set.lost_through > saved.set.and_then(|known| known.lost_through);
            assert!(saved.is_in_sync() || is_new_loss, "no loss gives a stale disk the lead twice");
        }
        decision
    }

    fn weigh(&mut self, Ask { word, wish }: Ask, records: Records) -> Decision {
        let saved = word.saved;
        if saved.era != records.era {
            return Decision::Nothing;
        }
        self.words[saved.disk.member as usize] = Some(Word { position: 0, ..word });
        // Of two sets with one generation, the last is taken.
        self.latest = [saved.set, self.latest].into_iter().flatten().max_by_key(|set| set.generation);
        let latest = [self.latest, records.set].into_iter().flatten().max_by_key(|set| set.generation);
        let Some(set) = latest else { return Decision::Nothing };
        let generation = records.unused_generation.max(Epoch(set.generation.0 + 1));
        let is_confirmed = latest == records.set && set.generation > records.era;
        if is_confirmed {
            *self = Self::default();
        }
        // A pair begins with the lone site's own log, and with no other that a new member's directory may hold.
        let is_long_enough = word.position >= records.position;
        if let Some(first) =
            self.lone_sites_set().filter(|_| records.set.is_none() && records.has_first_speaker)
        {
            if first.active != saved.disk || !is_long_enough {
                return Decision::Nothing;
            }
            *self = Self::default();
            return Decision::Commit(InSyncSet { generation, ..first });
        }
        let is_sound = set.generation > InSyncSet::FIRST || (set.active == saved.disk && is_long_enough);
        let has_its_disks = self.has_its_disks(set).filter(|_| !is_confirmed && is_sound);
        if has_its_disks == Some(true) {
            *self = Self::default();
            return Decision::Commit(InSyncSet { generation, ..set });
        }
        if saved.set != latest {
            return Decision::Nothing;
        }
        let alone = InSyncSet { generation, tenure: generation, active: saved.disk, standby: None, ..set };
        match wish {
            Wish::Add(disk) if is_confirmed && set.active == saved.disk && saved.invited == Some(disk) => {
                Decision::Commit(InSyncSet { generation, standby: Some(disk), ..set })
            }
            Wish::Lead if is_confirmed && saved.is_in_sync() && is_long_enough => {
                let tenure = if set.active == saved.disk { set.tenure } else { generation };
                Decision::Commit(InSyncSet { tenure, ..alone })
            }
            // The part of the store that is lost may have made the disk that is gone the only one. Waiting would bring nothing
            // back, so the site goes on and reports that input may be lost.
            Wish::Lead if has_its_disks == Some(false) && saved.is_in_sync() => {
                *self = Self::default();
                Decision::Commit(InSyncSet {
                    lost_through: set.lost_through.max(Some(records.tick)),
                    ..alone
                })
            }
            Wish::Lead if records.accepted_loss > set.lost_through => {
                Decision::Commit(InSyncSet { lost_through: records.accepted_loss, ..alone })
            }
            Wish::Lead => Decision::Stranded,
            Wish::Add(_) | Wish::Confirm | Wish::Call | Wish::Answer => Decision::Nothing,
        }
    }

    /// The first set of a member that serves, if the other stands idle with a set from the site's earlier time as a pair.
    fn lone_sites_set(&self) -> Option<InSyncSet> {
        let mut words = [self.words[0]?, self.words[1]?];
        words.sort_by_key(|word| word.saved.generation());
        let [serves, other_serves] = words.map(|word| matches!(word.role, Role::Active(_)));
        let is_former = !other_serves && words[1].saved.generation() > InSyncSet::FIRST;
        words[0].saved.set.filter(|set| serves && is_former && set.generation == InSyncSet::FIRST)
    }

    /// Once both have spoken: whether they have each disk that a later set could have made active, so that there was none.
    fn has_its_disks(&self, set: InSyncSet) -> Option<bool> {
        let [a, b] = [self.words[0]?.saved, self.words[1]?.saved];
        // Two lone sites' disks each have a first set, and nothing tells whose records to give up.
        if a.set != b.set && a.generation() == b.generation() {
            return None;
        }
        let invited = [a, b].into_iter().filter(|word| word.set == Some(set)).filter_map(|word| word.invited);
        Some(set.disks().chain(invited).all(|disk| [a.disk, b.disk].contains(&disk)))
    }
}
