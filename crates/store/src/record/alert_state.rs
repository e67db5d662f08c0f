//! An alert's state in a record, and what becomes of one that an earlier release has stored.

use safezone_protocol::store::{AlertState, Recovery, Track, Verdicts, Wait};
use safezone_protocol::{BlindSpot, Incident, Phase, Reason, SiteId, Tick};

use super::schema;

impl From<&AlertState> for schema::AlertState {
    fn from(state: &AlertState) -> Self {
        let AlertState { incident, opening, seen, ending, ref verdicts, .. } = *state;
        Self {
            unknown: state.unknown.map(|why| (&Reason::from(why)).into()),
            wait_fingerprints: Some(state.fingerprint),
            changed: state.changed.0,
            gap: state.gap,
            keeps_up: state.keeps_up,
            status: state.status.as_deref().map(|status| Box::new(status.into())),
            ..(&Track { incident, opening, seen, ending, verdicts: verdicts.clone() }).into()
        }
    }
}

impl From<&Track> for schema::AlertState {
    fn from(Track { incident, opening, seen, ending, verdicts }: &Track) -> Self {
        let wait = |wait: Wait| schema::Wait { since: wait.since.0, seen: wait.seen.0 };
        let recovery =
            |it: Recovery| (it != Recovery::NotBegun).then(|| schema::Recovery { wait: it.wait().map(wait) });
        Self {
            incident: incident.map(Into::into),
            opening: opening.map(wait),
            seen: recovery(*seen),
            ending: recovery(*ending),
            holders: verdicts.awaited.iter().map(|site| site.0).collect(),
            verdicts: Some(schema::Verdicts {
                explainers: verdicts.explainers.iter().map(|(site, _)| site.0).collect(),
                explainers_left: verdicts.explainers.iter().map(|(_, since)| since.0).collect(),
                unconfirmed_since: verdicts.unconfirmed_since.map(|tick| tick.0),
                takers: verdicts.takers.iter().map(|site| site.0).collect(),
                takers_seen: verdicts.takers_seen,
                back_since: verdicts.back_since.map(|tick| tick.0),
                first_opened: verdicts.first_opened.map(|tick| tick.0),
                lack_explainers: verdicts.lack_explainers,
            }),
            ..Self::default()
        }
    }
}

impl From<&schema::AlertState> for Track {
    fn from(stored: &schema::AlertState) -> Self {
        let wait = |wait: &schema::Wait| Wait { since: Tick(wait.since), seen: Tick(wait.seen) };
        let recovery =
            |it: &schema::Recovery| it.wait.as_ref().map(wait).map_or(Recovery::Done, Recovery::Waiting);
        let sites = |numbers: &[u32]| Vec::from_iter(numbers.iter().copied().map(SiteId));
        let verdicts = stored.verdicts.as_ref().map(|it| Verdicts {
            explainers: sites(&it.explainers)
                .into_iter()
                .zip(it.explainers_left.iter().copied().map(Tick))
                .collect(),
            unconfirmed_since: it.unconfirmed_since.map(Tick),
            takers: sites(&it.takers),
            takers_seen: it.takers_seen,
            awaited: Vec::new(),
            back_since: it.back_since.map(Tick),
            first_opened: it.first_opened.map(Tick),
            lack_explainers: it.lack_explainers,
        });
        Self {
            incident: stored.incident.clone().map(Into::into),
            opening: stored.opening.as_ref().map(wait),
            seen: stored.seen.as_ref().map(recovery).unwrap_or_default(),
            ending: stored.ending.as_ref().map(recovery).unwrap_or_default(),
            verdicts: Verdicts { awaited: sites(&stored.holders), ..verdicts.unwrap_or_default() },
        }
    }
}

impl From<schema::AlertState> for AlertState {
    fn from(stored: schema::AlertState) -> Self {
        let reason = stored.unknown.clone().map(Reason::from);
        let page = Track::from(&stored);
        let tracks = match stored.verdicts {
            Some(_) => [page.clone(), stored.status.as_deref().map_or(page, Track::from)],
            None => from_one_track(page, &stored),
        };
        let state = Self {
            // An incident that a restore had put in doubt is held until it is judged.
            unknown: match reason.as_ref().filter(|_| tracks[1].incident.is_none()) {
                Some(Reason::UnknownPast) => Some(BlindSpot::UnknownPast),
                Some(Reason::Incomplete(site, _)) => Some(BlindSpot::Unwatched(*site)),
                _ => None,
            },
            fingerprint: stored.wait_fingerprints.unwrap_or(stored.fingerprint),
            changed: Tick(stored.changed),
            gap: stored.gap,
            keeps_up: stored.keeps_up,
            ..Self::default()
        }
        .with_tracks(tracks);
        let Some(tracks) = stored.whole.zip(stored.partial) else { return state };
        let was_blind = reason.is_some() && state.unknown.is_none();
        from_tracks(state, tracks, stored.paged_over.is_some() || was_blind)
    }
}

/// The tracks of the page and of the status, from a release that had one for both and said where the page differed. Its incident
/// is that of the page, and its waits are those of the status.
fn from_one_track(mut both: Track, stored: &schema::AlertState) -> [Track; 2] {
    // The sites that held an incident go on holding it, whatever their last words are.
    both.verdicts.takers.clone_from(&both.verdicts.awaited);
    both.verdicts.back_since = (!both.verdicts.awaited.is_empty()).then_some(Tick(stored.changed));
    let Track { opening, seen, ending, .. } = both;
    let free_since = stored.free_since.map(Tick);
    let wait = free_since
        .map(|since| Wait { since, seen: opening.map_or(Tick(stored.changed), |it| it.seen).max(since) });
    if stored.withheld.is_some() || stored.has_own_wait {
        let verdicts = Verdicts { lack_explainers: true, ..Verdicts::default() };
        let status = Track { incident: stored.withheld.clone().map(Into::into), ..both };
        [Track { opening: wait, verdicts, ..Track::default() }, status]
    } else if stored.is_kept {
        let page = Track { opening: None, seen: Recovery::Done, ending: Recovery::NotBegun, ..both };
        [page, Track { opening, seen, ending, ..Track::default() }]
    } else if stored.is_across_again {
        let incident = both.incident.map(|it| it.in_phase(Phase::Open));
        [both, Track { incident, seen, ending, ..Track::default() }]
    } else {
        [both.clone(), both]
    }
}

/// An older state has one track over all sites and one over those at hand. It has an incident if a page was open.
fn from_tracks(
    state: AlertState,
    (whole, partial): (schema::Track, schema::Track),
    was_kept_open: bool,
) -> AlertState {
    let wait_of = |track: &schema::Track, firing: bool| {
        let since = track.wait_since.filter(|_| track.firing == firing)?;
        Some(Wait { since: Tick(since), seen: Tick(track.wait_seen) })
    };
    let recovery_of = |track| wait_of(track, true).map_or(Recovery::NotBegun, Recovery::Waiting);
    let incident = |phase| Some(Incident::opening_at(state.changed).in_phase(phase));
    if partial.firing {
        let seen = recovery_of(&partial);
        AlertState { incident: incident(Phase::Open), unknown: None, seen, ending: seen, ..state }
    } else if whole.firing || was_kept_open {
        let opening = wait_of(&partial, false);
        AlertState { incident: incident(Phase::Held), unknown: None, opening, seen: Recovery::Done, ..state }
    } else {
        AlertState { opening: wait_of(&whole, false).or(wait_of(&partial, false)), ..state }
    }
}
