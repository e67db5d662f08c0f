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
    /// Whether absent sites alone do that. Such a time is no part of the page's `for`. Records that a site never took are
    /// in no true value, so they put off a page and not its wait.
    pub stops_wait: bool,
    /// Whether the sites at hand can be across by their own fault. Under a total that fires on silence, they all are.
    pub may_fail_elsewhere: bool,
    /// The sites to wait for, in order, if the failure may be going on there.
    pub holders: Option<Vec<SiteId>>,
    /// Whether a site that a kept page waits for has just returned, and is failing. The alert was never seen to be back with it.
    pub resumes: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) enum Paging {
    /// The alert's incident is the page, if it has one.
    #[default]
    Follows,
    /// Nobody has been told of its incident, which may still be pending. The page's own `for` has run since this tick.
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
            Page::Pending { free_since } => Self::Withheld(free_since),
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
                page: match state.incident {
                    Some(incident) => Page::Withheld { incident, free_since },
                    None => Page::Pending { free_since },
                },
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
        let (new, since) = (Incident::opening_at(tick), self.state.pending_since().unwrap_or(tick));
        let is_late = since >= self.state.relapses_until && uncounted.may_fail_elsewhere;
        let free_since = if let Paging::Withheld(own) = self.paging { own } else { Some(since) };
        let free_since = free_since.filter(|_| !uncounted.stops_wait);
        let is_due = self.page().is_some() || self.is_page_due(tick, free_since, uncounted);
        let paging = if is_due { Paging::Follows } else { Paging::Withheld(free_since) };
        let Paging::Kept(kept) = std::mem::replace(&mut self.paging, paging) else { return new };
        let is_away = |site| uncounted.holders.as_ref().is_some_and(|it| it.contains(site));
        let is_elsewhere = is_late && !uncounted.explains && kept.state.holders.iter().any(is_away);
        kept.state.incident.filter(|_| !is_elsewhere).unwrap_or(new)
    }

    fn is_page_due(&self, tick: Tick, free_since: Option<Tick>, uncounted: &Uncounted) -> bool {
        !uncounted.explains && free_since.is_some_and(|since| tick.0.abs_diff(since.0) >= self.waits.fire)
    }

    /// The tick from which on a cut could end the page's own wait.
    pub fn wait_of_page_ends(&self) -> Option<Tick> {
        if let Paging::Withheld(since) = self.paging { Some(since? + self.waits.fire) } else { None }
    }

    /// A page has a wait of its own only within its alert's wait or incident.
    pub(super) fn end_wait_of_page(&mut self) {
        if let (Paging::Withheld(_), None, None) = (&self.paging, self.state.incident, self.state.opening) {
            self.paging = Paging::Follows;
        }
    }

    /// Its incident is about to end.
    pub(super) fn keep_page(&mut self, uncounted: &Uncounted) {
        let kept = self.page().zip(uncounted.holders.clone()).map(|(incident, holders)| {
            let (incident, movers) = (Some(incident.in_phase(Phase::Held)), self.state.movers.clone());
            Kept {
                state: AlertState { incident, holders, movers, ..AlertState::default() },
                free_since: None,
            }
        });
        self.paging = kept.map(Box::new).map_or(Paging::Follows, Paging::Kept);
    }

    /// Lets the page follow again once nothing keeps it from that.
    pub(super) fn release_page(&mut self, tick: Tick, seen: Option<Level>, uncounted: &Uncounted) {
        match &mut self.paging {
            Paging::Follows if uncounted.stops_wait && self.state.opening.is_some() => {
                self.paging = Paging::Withheld(None);
            }
            &mut Paging::Withheld(free_since) => {
                let is_free = seen == Some(Level::Across) && !uncounted.stops_wait;
                let free_since = free_since.or(Some(tick)).filter(|_| is_free);
                self.paging = Paging::Withheld(free_since);
                if self.is_open() && self.is_page_due(tick, free_since, uncounted) {
                    (self.paging, self.state.incident) = (Paging::Follows, Some(Incident::opening_at(tick)));
                }
            }
            Paging::Kept(kept) => {
                let (is_back, holders) = (seen == Some(Level::Back), &mut kept.state.holders);
                let all = uncounted.holders.as_deref().unwrap_or_default();
                // A failure that is seen soon after one has returned may be its own.
                if !holders.iter().all(|site| all.contains(site)) {
                    self.state.relapses_until = tick + self.waits.gap;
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
            Paging::Follows => {}
        }
    }
}
