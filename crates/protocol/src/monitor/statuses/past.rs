//! How far one monitor's alerts have been judged. Later ticks are unknown, and an alert that is across after them is too.

use std::sync::Arc;

use safezone_rules::Rule;

use super::alert::Alert;
use super::{Monitor, Prover};
use crate::monitor::scope::Scope;
use crate::store::JudgedWithout;
use crate::{Cut, Reason, SiteId, TICK_MS, Tick};

const UNTIL_CONFIRMED: Tick = Tick(u64::MAX);

/// Why what is found at a round may have fired already.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::monitor) enum Unjudged {
    /// Nobody judged the ticks before it.
    Gap,
    /// The store has lost what became of the alerts. Until this tick any of them may still be firing, whatever is known of its value.
    Lost(Option<Tick>),
}

#[derive(Clone, Debug, Default)]
pub(super) enum Past {
    /// The rule is new, and has yet to be judged.
    #[default]
    Empty,
    /// The last round of all keys was at this tick.
    Judged(Tick),
    /// It lasts until all keys have been settled with each site once.
    Unknown {
        cause: Unjudged,
        /// The last round before the gap.
        judged: Tick,
        unheard: Vec<SiteId>,
    },
}

impl Past {
    /// A round comes at `tick`. If `is_gap` says so of the last round's tick, the time since is unknown.
    pub fn advance(
        &mut self,
        tick: Tick,
        is_of_all_keys: bool,
        scope: &Scope,
        is_gap: impl Fn(Tick) -> bool,
    ) {
        match *self {
            Self::Judged(last) if is_gap(last) => self.doubt(Unjudged::Gap, last, scope),
            Self::Judged(last) if is_of_all_keys => *self = Self::Judged(last.max(tick)),
            Self::Empty if is_of_all_keys => *self = Self::Judged(tick),
            _ => {}
        }
    }

    /// The ticks after `judged` are unknown. A site that was missing already had no part in them.
    pub fn doubt(&mut self, cause: Unjudged, judged: Tick, scope: &Scope) {
        let may_know =
            |site: &SiteId| cause != Unjudged::Gap || scope.missing_since(*site).is_none_or(|it| it > judged);
        if !matches!((self.cause(), cause), (Some(Unjudged::Lost(_)), Unjudged::Gap)) {
            *self = Self::Unknown {
                cause,
                judged,
                unheard: scope.members.iter().copied().filter(may_know).collect(),
            };
        }
    }

    /// All keys have been settled at `tick`, with the sites of `cut`.
    pub fn settle(&mut self, tick: Tick, cut: &Cut, rule: &Rule, scope: &Scope) {
        let Self::Unknown { unheard, cause, .. } = self else { return };
        // No alert is known to have been back before each site was heard.
        if let Unjudged::Lost(Some(kept_until)) = cause
            && !unheard.is_empty()
        {
            *kept_until = (*kept_until).max(tick + rule.keep_firing_for_ms.div_ceil(TICK_MS));
        }
        let is_left_out = |site: &SiteId| scope.present.binary_search(site).is_ok() && !cut.covers(*site);
        unheard.retain(|site| scope.missing_since(*site).is_some() || is_left_out(site));
        if unheard.is_empty() && !matches!(*cause, Unjudged::Lost(kept_until) if Some(tick) < kept_until) {
            *self = Self::Judged(tick);
        }
    }

    /// Whether the store has lost it, and the keys have yet to be settled with this site or to wait out `keep_firing_for`.
    pub fn is_lost_at(&self, site: SiteId) -> bool {
        let Self::Unknown { cause: Unjudged::Lost(kept_until), unheard, .. } = self else { return false };
        let is_waiting = unheard.is_empty() && kept_until.is_some_and(|it| it < UNTIL_CONFIRMED);
        is_waiting || unheard.binary_search(&site).is_ok()
    }

    /// Why no alert can be SAFE yet, if any of them may still be firing.
    pub fn blindness(&self) -> Option<Reason> {
        matches!(self.cause(), Some(Unjudged::Lost(Some(_)))).then_some(Reason::UnknownPast)
    }

    pub fn cause(&self) -> Option<Unjudged> {
        if let Self::Unknown { cause, .. } = self { Some(*cause) } else { None }
    }

    /// The missing sites that have not been heard since the past became unknown. A store that has lost an edit may lack
    /// sites too, and one that knows of the edit is named for those.
    pub fn unheard(&self, scope: &Scope) -> Vec<SiteId> {
        let Self::Unknown { unheard, .. } = self else { return Vec::new() };
        unheard
            .iter()
            .copied()
            .filter(|site| scope.missing_since(*site).is_some())
            .chain(scope.site_ahead())
            .collect()
    }

    /// The tick through which the alerts were judged, unless the store has lost that.
    pub fn watermark(&self) -> Option<Tick> {
        match *self {
            Self::Empty | Self::Unknown { cause: Unjudged::Lost(_), .. } => None,
            Self::Judged(judged) | Self::Unknown { judged, .. } => Some(judged),
        }
    }
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// Earlier leaders have judged its alerts through this tick.
    pub fn go_on_from(&mut self, watermark: Tick) {
        self.past = Past::Judged(watermark);
    }

    /// They have judged all of its keys without these sites.
    pub fn go_on_without(&mut self, sites: &Arc<JudgedWithout>) {
        self.absences.judged_without = sites.under(self.subject.names.rule());
    }

    /// The same, for the next leader.
    pub fn judged_without(&self) -> &Arc<JudgedWithout> {
        &self.absences.judged_without
    }

    /// The store has lost what became of its alerts until this tick. None is SAFE until it has been back for `keep_firing_for`.
    pub fn lose_past(&mut self, until: Tick, scope: &Scope) {
        let kept_ticks = self.rule().keep_firing_for_ms.div_ceil(TICK_MS);
        self.past.doubt(Unjudged::Lost((kept_ticks > 0).then(|| until + kept_ticks)), Tick(0), scope);
        self.reconsider(|_| (), scope);
    }

    /// Sites state every key after a restore, to show those that only `recover_at` would keep firing. If one has no room for that,
    /// any key may be such a one. They then stop, since the keys that they leave out are not watched, and only an operator can end
    /// the doubt.
    pub(super) fn note_keys_left_out(&mut self) {
        let may_recover_elsewhere = self.rule().may_recover_elsewhere();
        if let Past::Unknown { cause: Unjudged::Lost(kept_until), unheard, .. } = &mut self.past
            && may_recover_elsewhere
        {
            (*kept_until, *unheard) = (Some(UNTIL_CONFIRMED), Vec::new());
        }
    }

    /// An operator has given up the past, so its unknown alerts start as calm ones.
    pub fn start_afresh(&mut self, scope: &Scope) {
        self.past = Past::Empty;
        self.reconsider(Alert::start_afresh, scope);
    }

    fn reconsider(&mut self, change: impl Fn(&mut Alert) + Copy, scope: &Scope) {
        self.keys.change_all(|_, watch| watch.reconsider(change));
        self.needs = self.find_needs(scope);
    }
}
