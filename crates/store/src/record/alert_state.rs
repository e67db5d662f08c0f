//! An alert's state in a record, and what becomes of one from before incidents were stored.

use safezone_protocol::store::{AlertState, Blame, Page, Recovery, Wait};
use safezone_protocol::{BlindSpot, Incident, Phase, Reason, SiteId, Tick};

use super::schema;

impl From<&AlertState> for schema::AlertState {
    fn from(state: &AlertState) -> Self {
        let wait = |wait: Wait| schema::Wait { since: wait.since.0, seen: wait.seen.0 };
        let recovery =
            |it: Recovery| (it != Recovery::NotBegun).then(|| schema::Recovery { wait: it.wait().map(wait) });
        Self {
            incident: state.incident.map(Into::into),
            unknown: state.unknown.map(|why| (&Reason::from(why)).into()),
            opening: state.opening.map(wait),
            seen: recovery(state.seen),
            presumed: recovery(state.presumed),
            holders: state.holders.iter().map(|site| site.0).collect(),
            movers: state.movers.iter().map(|mover| mover.site.0).collect(),
            mover_parts: state.movers.iter().map(|mover| mover.part).collect(),
            wait_fingerprints: Some(state.fingerprint),
            changed: state.changed.0,
            gap: state.gap,
            is_across_again: state.is_across_again,
            keeps_up: state.keeps_up,
            withheld: if let Page::Withheld { incident, .. } = state.page {
                Some(incident.into())
            } else {
                None
            },
            is_kept: matches!(state.page, Page::Kept { .. }),
            relapses_until: state.relapses_until.0,
            is_theirs: state.is_theirs,
            has_own_wait: matches!(state.page, Page::Pending { .. }),
            free_since: match state.page {
                Page::Kept { free_since }
                | Page::Withheld { free_since, .. }
                | Page::Pending { free_since } => free_since.map(|it| it.0),
                Page::Follows => None,
            },
            ..Self::default()
        }
    }
}

impl From<schema::AlertState> for AlertState {
    fn from(stored: schema::AlertState) -> Self {
        let wait = |wait: schema::Wait| Wait { since: Tick(wait.since), seen: Tick(wait.seen) };
        let recovery = |it: schema::Recovery| it.wait.map(wait).map_or(Recovery::Done, Recovery::Waiting);
        let reason = stored.unknown.map(Reason::from);
        let free_since = stored.free_since.map(Tick);
        let movers = stored.movers.into_iter().zip(stored.mover_parts);
        let state = Self {
            incident: stored.incident.map(Into::into),
            unknown: match reason {
                Some(Reason::UnknownPast) => Some(BlindSpot::UnknownPast),
                Some(Reason::Incomplete(site, _)) => Some(BlindSpot::Unwatched(site)),
                _ => None,
            },
            opening: stored.opening.map(wait),
            seen: stored.seen.map(recovery).unwrap_or_default(),
            presumed: stored.presumed.map(recovery).unwrap_or_default(),
            holders: stored.holders.into_iter().map(SiteId).collect(),
            movers: movers.map(|(site, part)| Blame { site: SiteId(site), part }).collect(),
            fingerprint: stored.wait_fingerprints.unwrap_or(stored.fingerprint),
            changed: Tick(stored.changed),
            gap: stored.gap,
            is_across_again: stored.is_across_again,
            keeps_up: stored.keeps_up,
            relapses_until: Tick(stored.relapses_until),
            is_theirs: stored.is_theirs,
            page: match stored.withheld {
                Some(incident) => Page::Withheld { incident: incident.into(), free_since },
                None if stored.is_kept => Page::Kept { free_since },
                None if stored.has_own_wait => Page::Pending { free_since },
                None => Page::Follows,
            },
        };
        let Some(tracks) = stored.whole.zip(stored.partial) else { return state };
        let was_blind = reason.is_some() && state.unknown.is_none();
        from_tracks(state, tracks, stored.paged_over.is_some() || was_blind)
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
        AlertState { incident: incident(Phase::Open), unknown: None, seen, presumed: seen, ..state }
    } else if whole.firing || was_kept_open {
        let opening = wait_of(&partial, false);
        AlertState { incident: incident(Phase::Held), unknown: None, opening, seen: Recovery::Done, ..state }
    } else {
        AlertState { opening: wait_of(&whole, false).or(wait_of(&partial, false)), ..state }
    }
}
