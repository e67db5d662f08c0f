//! What a coordinator has been told of the store from outside it, for as long as its copy lacks any of that.

use crate::store::Stored;
use crate::{Epoch, FleetId, Recall, Recollection};

#[derive(Clone, Debug)]
pub(crate) struct Recollections {
    /// The latest of what its own file and its peers' files say.
    of_coordinators: Option<Recollection>,
    /// What sites showed its last term.
    of_sites: Option<Recollection>,
    /// See [`Recall::unused_id`].
    pub unused_id: FleetId,
}

impl Default for Recollections {
    fn default() -> Self {
        Self { of_coordinators: None, of_sites: None, unused_id: FleetId(1) }
    }
}

impl Recollections {
    /// Takes in what a coordinator's file says. True if that is news.
    pub fn note_coordinators(&mut self, heard: Recollection, stored: &Stored) -> bool {
        let order = |it: Recollection| (it.epoch, it.edition.map(|(_, edition)| edition));
        let is_news = Some(order(heard)) > self.of_coordinators.map(order) && stored.is_behind(heard);
        if is_news {
            self.of_coordinators = Some(heard);
        }
        is_news
    }

    pub fn note_sites(&mut self, shown: Recollection) {
        self.of_sites = Some(shown);
    }

    /// What the other coordinators must know before any of them claims a term.
    pub fn for_peers(&mut self, stored: &Stored) -> Option<Recollection> {
        self.of_coordinators.take_if(|it| !stored.is_behind(*it));
        self.of_coordinators
    }

    /// All that is known, for a claim. `peers_epoch` is the last in any peer's copy of the store.
    pub fn for_claim(&mut self, stored: &Stored, peers_epoch: Epoch) -> Recall {
        let of_copies =
            (peers_epoch > stored.epoch).then(|| Recollection { epoch: peers_epoch, ..Default::default() });
        let recollections =
            [self.for_peers(stored), self.of_sites.take(), of_copies].into_iter().flatten().collect();
        Recall { recollections, unused_id: self.unused_id, is_fork: false }
    }
}
