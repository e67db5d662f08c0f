//! The rules that this leader ran before its last edits. A site follows those until it is told of the edits, and what it says
//! meanwhile still counts for every rule that they left alone.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use safezone_rules::RuleSet;

use crate::message::renumbering::Renumbering;
use crate::message::source::Patch;

/// A site that is further behind than this many edits is not understood until it has caught up.
const KEPT_EDITS: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct FormerRules {
    /// The latest first.
    sets: VecDeque<Former>,
    /// Those that have been made since the last edit, by their base.
    patches: BTreeMap<Option<u64>, Arc<Patch>>,
}

#[derive(Clone, Debug)]
struct Former {
    digest: u64,
    source: Arc<str>,
    to_running: Renumbering,
}

impl FormerRules {
    /// The rules `old` have been replaced by those with the digest `new`.
    pub fn note_edit(&mut self, old: &RuleSet, new: u64, places: &Renumbering) {
        self.sets.iter_mut().for_each(|former| former.to_running.extend_by(places));
        let (digest, source) = (old.digest(), old.source().into());
        self.sets.push_front(Former { digest, source, to_running: places.clone() });
        self.sets.retain(|former| former.digest != new);
        self.sets.truncate(KEPT_EDITS);
        self.patches.clear();
    }

    /// From the rules with this digest to the running ones, if it is that of former rules.
    pub fn renumbering_from(&self, digest: u64) -> Option<&Renumbering> {
        self.sets.iter().find(|former| former.digest == digest).map(|former| &former.to_running)
    }

    /// What brings a site to the `running` rules from those with this digest.
    pub fn patch_from(&mut self, digest: u64, running: &RuleSet) -> Arc<Patch> {
        let base = self.sets.iter().find(|former| former.digest == digest);
        let make = || match base {
            Some(base) => Arc::new(Patch::between(digest, &base.source, running.source())),
            None => Arc::new(Patch::whole(running)),
        };
        self.patches.entry(base.map(|_| digest)).or_insert_with(make).clone()
    }
}
