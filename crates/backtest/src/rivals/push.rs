//! Push: every site sends its sums as seldom as the rules allow, and that is all.
//!
//! It is what an engineer would build instead.

use safezone_protocol::{Now, SiteId, Tick};
use safezone_rules::RuleSet;

use super::{Check, Down, Holding, Method, Next, Reference, Up};

/// With no zones, nothing happens between cuts.
#[derive(Debug, Default)]
pub(crate) struct Push;

impl Method for Push {
    type Check = Self;

    fn uses_zones(_: &RuleSet) -> bool {
        false
    }

    fn handle(&mut self, _: SiteId, _: Tick, _: Up) {}

    fn step(&mut self, _: Now, _: &mut Reference, _: &mut Vec<(SiteId, Tick, Down)>) -> Next {
        Next::KeepReference
    }
}

impl Check for Push {
    fn begin(_: &Holding) -> Self {
        Self
    }

    fn check(&mut self, _: &Holding, _: &[i128]) -> Option<Up> {
        None
    }

    fn obey(&mut self, _: &mut Holding, _: Down, _: &[i128]) -> Option<Up> {
        None
    }
}
