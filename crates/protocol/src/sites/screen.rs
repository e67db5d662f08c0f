//! The checks that every coordinator makes on a site's report before it relays it or acts on it.
//!
//! A site may be broken or hostile. Whatever it says, the worst that it can do to the fleet is to be missing.

use std::collections::BTreeMap;

use super::MAX_LEAD_MS;
use crate::message::Report;
use crate::store::Stored;
use crate::{Epoch, Now, SiteId, Term, Tick};

/// Above this, a term's epochs would pass 2^53. No honest site holds such a term before the year 2255.
const MAX_TERM: Term = Term((1 << 53) / Epoch::PER_TERM - 1_000_000);

/// A term is the second in which it began, or one more than the last. Quick elections put it at most this far ahead.
pub(crate) const MAX_TERM_LEAD_S: u64 = 60;

/// One site's report alone ends a term at most once in this long.
const DEPOSE_GAP_MS: u64 = 600_000;

/// A promise has a floor for each goal, which is one of three sides of one of two limits. The leader keeps each rule's last.
const MAX_FLOORS: usize = 6;

/// What one coordinator believes of all sites. It outlives terms.
#[derive(Clone, Debug, Default)]
pub(crate) struct Screen {
    sites: BTreeMap<SiteId, Witness>,
}

#[derive(Clone, Debug, Default)]
struct Witness {
    /// The last term that it named.
    term: Term,
    /// When its report alone last ended a term.
    deposed_ms: Option<u64>,
}

impl Screen {
    /// Whether a report is within the bounds that any honest one keeps. Only such a report is relayed.
    pub fn is_well_formed(now: Now, report: &Report) -> bool {
        // A loss of input is dated by the start of the process that shows it, so that may not lie in the future.
        let latest_start = Tick::at(now.unix_ms + 2 * MAX_LEAD_MS.unsigned_abs()).max(report.through + 1);
        report.process.boot_tick <= latest_start
            && report.samples.iter().flat_map(|it| &it.promise).all(|it| it.floors.len() <= MAX_FLOORS)
            && report.gaps.is_sorted_by(|a, b| a.0 < b.0)
            && report.gaps.iter().all(|(_, gaps)| gaps.fits())
            && report.samples.iter().all(|sample| sample.gaps.fits())
            && report.uncounted.no_keys.is_sorted_by(|a, b| a.0 < b.0)
    }

    /// Whether this process has had any report of a site.
    pub fn has_heard(&self, site: SiteId) -> bool {
        self.sites.contains_key(&site)
    }

    /// Whether to believe that `term` has begun, because a site names it. `own` is the term that this coordinator
    /// leads or stands for, and would have to give up.
    ///
    /// A site knows of a term that no coordinator does only after the store has gone backward. Most sites then say
    /// the same. One alone is believed only within the clock's bound, and seldom.
    pub fn believes_term(
        &mut self,
        now: Now,
        site: SiteId,
        term: Term,
        own: Option<Term>,
        stored: &Stored,
    ) -> bool {
        if term > MAX_TERM {
            return false;
        }
        let witness = self.sites.entry(site).or_default();
        witness.term = term;
        let is_plausible = term.0 <= now.unix_ms / 1000 + MAX_TERM_LEAD_S;
        if term <= own.unwrap_or(stored.term) || (is_plausible && own.is_none()) {
            return true;
        }
        if is_plausible && witness.deposed_ms.is_none_or(|ms| now.steady_ms >= ms + DEPOSE_GAP_MS) {
            witness.deposed_ms = Some(now.steady_ms);
            return true;
        }
        let agrees = |site: &SiteId| self.sites.get(site).is_some_and(|other| other.term >= term);
        let members = || stored.fleet.members().map(|(site, _)| site);
        2 * members().filter(agrees).count() > members().count()
    }
}
