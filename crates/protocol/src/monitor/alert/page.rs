//! Where a page parts from its alert's status.
//!
//! A status is exact over the input that counts. That leaves out a site which is away on maintenance, and records that a site
//! never took. Neither is evidence, so the page waits while such input alone would open or end it.

use super::{Alert, Level};
use crate::store::{AlertState, Page};
use crate::{Incident, Phase, SiteId, Tick};

/// What input that does not count means for a page, at one cut.
#[derive(Clone, Debug, Default)]
pub(in crate::monitor) struct Uncounted {
    /// Whether the value would not be across with it.
    pub explains: bool,
    /// The sites to wait for, in order, if the failure may be going on there.
    pub holders: Option<Vec<SiteId>>,
}

#[derive(Clone, Debug, Default)]
pub(super) enum Paging {
    /// The alert's incident is the page, if it has one.
    #[default]
    Follows,
    /// Nobody has been told of its incident. It may be waiting out its `for` again, since this tick.
    Withheld(Option<Tick>),
    /// It has recovered, and its page is still open.
    Kept(Box<Kept>),
}

#[derive(Clone, Debug)]
pub(super) struct Kept {
    /// The incident, with its holders and movers.
    state: AlertState,
    /// Since when nothing has held it.
    free_since: Option<Tick>,
}

impl Paging {
    /// Takes the page out of a stored state.
    pub fn take_from(state: &mut AlertState) -> Self {
        match std::mem::take(&mut state.page) {
            Page::Follows => Self::Follows,
            Page::Withheld { incident, free_since } => {
                state.incident = Some(incident);
                Self::Withheld(free_since)
            }
            Page::Kept { free_since } => {
                let (holders, movers) =
                    (std::mem::take(&mut state.holders), std::mem::take(&mut state.movers));
                let state =
                    AlertState { incident: state.incident.take(), holders, movers, ..AlertState::default() };
                Self::Kept(Box::new(Kept { state, free_since }))
            }
        }
    }

    /// The state to store in place of this one, whose incident is that of the page.
    pub fn add_to(&self, state: &AlertState) -> Option<AlertState> {
        match self {
            Self::Follows => None,
            &Self::Withheld(free_since) => Some(AlertState {
                incident: None,
                page: Page::Withheld { incident: state.incident?, free_since },
                ..state.clone()
            }),
            Self::Kept(kept) => {
                let AlertState { incident, holders, movers, .. } = kept.state.clone();
                let page = Page::Kept { free_since: kept.free_since };
                Some(AlertState { incident, holders, movers, page, ..state.clone() })
            }
        }
    }
}

impl Alert {
    /// The state of the incident that has a page.
    pub fn paged(&self) -> Option<&AlertState> {
        match &self.paging {
            Paging::Follows => self.state.incident.map(|_| &self.state),
            Paging::Withheld(_) => None,
            Paging::Kept(kept) => Some(&kept.state),
        }
    }

    /// That incident.
    pub fn page(&self) -> Option<Incident> {
        self.paged()?.incident
    }

    /// Whether its page is open just while it has an incident. Otherwise it needs a cut at every judged tick.
    pub fn page_follows(&self) -> bool {
        matches!(self.paging, Paging::Follows)
    }

    /// The incident that opens at `tick`. A page that was kept is its page, unless it is a failure elsewhere.
    pub(super) fn next_incident(&mut self, tick: Tick, uncounted: &Uncounted) -> Incident {
        let (new, is_first) = (Incident::opening_at(tick), self.page().is_none());
        let is_late = self.state.pending_since().unwrap_or(tick) >= self.relapses_until;
        let paging = if is_first && uncounted.explains { Paging::Withheld(None) } else { Paging::Follows };
        let Paging::Kept(kept) = std::mem::replace(&mut self.paging, paging) else { return new };
        let is_away = |site| uncounted.holders.as_ref().is_some_and(|it| it.contains(site));
        let is_elsewhere = is_late && !uncounted.explains && kept.state.holders.iter().any(is_away);
        kept.state.incident.filter(|_| !is_elsewhere).unwrap_or(new)
    }

    /// Its incident is about to end.
    pub(super) fn keep_page(&mut self, tick: Tick, uncounted: &Uncounted) {
        let kept = self.page().zip(uncounted.holders.clone()).map(|(incident, holders)| {
            let (incident, movers) = (Some(incident.in_phase(Phase::Held)), self.state.movers.clone());
            Kept {
                state: AlertState { incident, holders, movers, ..AlertState::default() },
                free_since: None,
            }
        });
        self.relapses_until = tick + self.waits.gap - self.waits.recover;
        self.paging = kept.map(Box::new).map_or(Paging::Follows, Paging::Kept);
    }

    /// Lets the page follow again once nothing keeps it from that.
    pub(super) fn release_page(&mut self, tick: Tick, seen: Option<Level>, uncounted: &Uncounted) {
        let is_open = self.is_open();
        match &mut self.paging {
            Paging::Withheld(free_since) => {
                let is_free = is_open && seen == Some(Level::Across) && !uncounted.explains;
                *free_since = free_since.or(Some(tick)).filter(|_| is_free);
                if free_since.is_some_and(|since| tick.0.abs_diff(since.0) >= self.waits.fire) {
                    (self.paging, self.state.incident) = (Paging::Follows, Some(Incident::opening_at(tick)));
                }
            }
            Paging::Kept(kept) => {
                let (is_back, holders) = (seen == Some(Level::Back), &mut kept.state.holders);
                let all = uncounted.holders.as_deref().unwrap_or_default();
                // A failure that is seen soon after one has returned may be its own.
                if !holders.iter().all(|site| all.contains(site)) {
                    self.relapses_until = tick + self.waits.gap;
                    holders.clear();
                }
                if is_back {
                    all.clone_into(holders);
                }
                kept.free_since =
                    kept.free_since.or(Some(tick)).filter(|_| is_back && uncounted.holders.is_none());
                if kept.free_since.is_some_and(|since| tick.0.abs_diff(since.0) >= self.waits.recover) {
                    self.paging = Paging::Follows;
                }
            }
            _ => {}
        }
    }

    /// Makes its page its incident again, as when nobody knows what has become of either.
    pub(super) fn rejoin_page(&mut self) {
        if let Some(state) = std::mem::take(&mut self.paging).add_to(&self.state) {
            self.state = AlertState { page: Page::Follows, ..state };
        }
    }
}
