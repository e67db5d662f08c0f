//! The time that a source has missed while it restarted.
//!
//! Like any refused input, that leaves the sums exact and the cut whole. But its site is not blind, and nothing is wrong
//! with the traffic, so no incident opens for the lack of those records alone.

use std::rc::Rc;

use safezone_rules::Rule;

use super::{Absences, Absent, Lack};
use crate::timing::ABSENCE_TICKS;
use crate::{Caveat, Gap, Gaps, Tick, Uncovered};

fn is_restart(gap: &&Gap) -> bool {
    gap.cause == Caveat::SourceDown && !gap.is_growing
}

impl Absent<'_> {
    fn restarts(&self) -> impl Iterator<Item = &Gap> {
        let gaps = if let Lack::Gaps(gaps) = &self.lack { gaps } else { Gaps::NONE };
        gaps.iter().filter(is_restart)
    }

    /// Whether a source's restart has left too little of its window to tell its share by.
    pub(super) fn is_emptied_by_a_restart(&self, tick: Tick) -> bool {
        self.uncovered.iter().any(|it| it.unseen > 0.5)
            && self.restarts().any(|gap| tick < gap.from + ABSENCE_TICKS)
    }
}

/// The same sites, with the restarts of their sources as unseen gaps. `None` if there are none.
pub(super) fn as_unseen<'a>(rule: &Rule, tick: Tick, sites: &[Absent<'a>]) -> Option<Rc<[Absent<'a>]>> {
    let unseen = |absent: &Absent<'a>| {
        let restarts = Gaps::from_iter(absent.restarts().cloned());
        let uncovered = absent.uncovered.iter().zip(&rule.windows).map(|(it, window)| {
            let missed = restarts.uncovered(*window, tick).refused.min(it.refused);
            Uncovered { unseen: it.unseen + missed, refused: it.refused - missed }
        });
        Absent { lack: absent.lack.clone(), uncovered: uncovered.collect(), ..*absent }
    };
    sites.iter().any(|it| it.restarts().next().is_some()).then(|| sites.iter().map(unseen).collect())
}

impl Absences<'_> {
    /// Those that tell whether an incident opens, if a source has restarted. Its gap is filled as a restarting site's is.
    pub fn with_restarts_unseen(&self) -> Option<Self> {
        Some(Self { sites: self.restarts_unseen.clone()?, ..self.under(self.rule) })
    }
}
