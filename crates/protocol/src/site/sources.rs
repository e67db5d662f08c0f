//! The texts of the rules that a site has lately followed. The leader patches the last one that it has heard of, and in a run
//! of edits the site may be several ahead of that.

use std::collections::VecDeque;

use safezone_rules::RuleSet;

use crate::message::Order;

/// A patch of an older text is of no use. The site's next report then tells the leader which one it has.
const KEPT_SOURCES: usize = 16;

/// Each with its digest, the oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Sources(VecDeque<(u64, String)>);

impl Sources {
    /// The rules that an order carries, which are to replace `followed`.
    pub fn unpack(&mut self, order: &Order, followed: &RuleSet) -> Option<RuleSet> {
        let patch = order.rules.as_ref()?;
        self.0.retain(|(digest, _)| *digest != followed.digest());
        self.0.push_back((followed.digest(), followed.source().into()));
        let base = self.0.iter().position(|(digest, _)| patch.base.is_none_or(|base| base == *digest));
        let source = base.and_then(|base| patch.apply(&self.0[base].1));
        self.0.drain(..base.unwrap_or(0).max(self.0.len().saturating_sub(KEPT_SOURCES)));
        RuleSet::parse(&source?).ok().filter(|rules| rules.digest() == order.rules_digest)
    }
}
