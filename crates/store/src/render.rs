//! From the protocol's types to the API's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use safezone_protocol::store::{AlertState, Fleet};
use safezone_protocol::{
    Caveat, Change, Cut, Decision, Group, Incident, Inputs, Phase, Reason, RegionMover, RuleView, SiteId,
    Status, Storm, Tick, View,
};
use safezone_zones::Undefined;

use crate::json::{self, ReasonCode, State};

/// How many missing sites a reason names. `missing_sites` has them all.
const NAMES_IN_REASON: usize = 3;

/// A change, as it was when it was decided.
pub fn change(change: &Change, fleet: &Fleet) -> json::RuleStatus {
    let (status, why, missing) = match &change.status {
        Status::Safe(_) => (State::Safe, None, &[][..]),
        Status::Firing(_) => (State::Firing, None, &[][..]),
        Status::Uncertain { reason, missing, .. } => (State::Uncertain, Some(reason), &missing[..]),
    };
    let excluded = change.status.decision().map_or(&[][..], |decision| &decision.cut.excluded);
    let decision = change.status.decision().filter(|decision| decision.has_side());
    let cut_tick = decision.map(|decision| decision.cut.tick.0);
    let (whole, partial) = if why.is_none() { (decision, None) } else { (None, decision) };
    json::RuleStatus {
        reasons: Vec::new(),
        rule: change.rule.clone(),
        group: group(&change.group),
        status,
        epoch: change.epoch.0,
        value: whole.and_then(|decision| decision.value),
        checked_through_tick: cut_tick.unwrap_or((Tick::at(change.at_unix_ms) - 1).0),
        reason: why.map(|why| explain(why, missing, fleet)),
        reason_code: why.map(code),
        missing_sites: names(missing, fleet),
        excluded_sites: names(excluded, fleet),
        pending_since_tick: None,
        unresolved: false,
        incident: change
            .incident
            .map(|it| incident(it, &change.holders, (!it.is_live()).then_some(change.at_unix_ms), fleet)),
        replaced_incident: None,
        recovering_since_tick: None,
        partial: partial.map(|decision| json::Partial {
            across: decision.across,
            value: decision.value,
            pending_since_tick: None,
        }),
        cut_tick,
        rules_version: change.rules_version,
        changed_at_unix_ms: change.at_unix_ms,
    }
}

/// An incident, with the sites that it waits for.
pub(crate) fn incident(
    incident: Incident,
    holders: &[SiteId],
    ended_at_unix_ms: Option<u64>,
    fleet: &Fleet,
) -> json::Incident {
    json::Incident {
        id: incident.id.0,
        state: incident_state(incident),
        phase: match incident.phase {
            Phase::Open => json::Phase::Open,
            Phase::Held => json::Phase::Held,
            Phase::Ended => json::Phase::Ended,
        },
        value: incident.value,
        started_at_unix_ms: incident.started_at_unix_ms,
        ended_at_unix_ms,
        waiting_for: names(holders, fleet),
        shadow: incident.is_shadow,
    }
}

pub(crate) fn incident_state(incident: Incident) -> json::IncidentState {
    if incident.is_live() { json::IncidentState::Open } else { json::IncidentState::Ended }
}

/// The last change of a rule or of one of its groups, brought up to date by the leader's view.
pub fn status(last: &Change, live: &RuleView, view: &View, fleet: &Fleet) -> json::RuleStatus {
    let mut status = change(last, fleet);
    if view.epoch < last.epoch {
        return status;
    }
    status.checked_through_tick = live.checked_through.0.max(status.cut_tick.unwrap_or(0));
    status.excluded_sites = names_in_group(&live.excluded, &last.group, fleet);
    let doubt = |why| json::Doubt { reason: explain(why, &live.missing, fleet), reason_code: code(why) };
    if last.group.is_empty() && status.status != State::Safe {
        status.reasons = live.reasons.iter().map(doubt).collect();
    }
    // The view can see a site come or go just before the change that follows from it is stored.
    if let (State::Uncertain, Some(why)) = (status.status, &live.reason) {
        let missing: Vec<_> =
            live.missing.iter().copied().filter(|&site| is_in_group(site, &last.group, fleet)).collect();
        // The rule's reason may be about another region than this group's.
        let is_own = status.reason_code == Some(code(why))
            && why.site().is_some_and(|site| is_in_group(site, &last.group, fleet));
        if last.group.is_empty() || is_own || (*why == Reason::MissingSites && !missing.is_empty()) {
            status.reason = Some(explain(why, &missing, fleet));
            status.reason_code = Some(code(why));
        }
        status.missing_sites = names(&missing, fleet);
    }
    status
}

/// Adds what an alert is waiting for to its status.
pub fn add_waits(status: &mut json::RuleStatus, state: &AlertState) {
    status.recovering_since_tick = state.recovering_since().map(|tick| tick.0);
    if status.status != State::Firing {
        status.pending_since_tick = state.pending_since().map(|tick| tick.0);
    }
    if let Some(partial) = status.partial.as_mut().filter(|partial| !partial.across) {
        partial.pending_since_tick = state.pending_since().map(|tick| tick.0);
    }
}

/// The cut behind a change, given its own and then those of its scopes. Its categories and its limit are left empty, since naming them
/// takes the rule.
pub(crate) fn cut(change: &Change, cuts: &[Cut], fleet: &Fleet) -> Option<json::Cut> {
    let (first, no_finding) = (cuts.first()?, Decision::default());
    let decision = change.status.decision().unwrap_or(&no_finding);
    let site = |inputs: &Inputs, tick: Tick| json::CutSite {
        site: name(inputs.site, fleet),
        log: inputs.log.to_string(),
        first: inputs.span.map(|span| span.first),
        last: inputs.span.map(|span| span.last),
        tick: (tick != first.tick).then_some(tick.0),
    };
    let (mut sites, mut excluded) = (BTreeMap::new(), BTreeSet::new());
    for cut in cuts.iter().rev() {
        sites.extend(cut.inputs.iter().map(|inputs| (inputs.site, site(inputs, cut.tick))));
        excluded.extend(&cut.excluded);
    }
    let region = |mover: &RegionMover| json::Region {
        region: mover.region.clone(),
        moved_by: mover.moved_by,
        own_value: mover.own_value,
    };
    let movers = decision.movers.iter();
    Some(json::Cut {
        rule: change.rule.clone(),
        group: group(&change.group),
        epoch: change.epoch.0,
        tick: first.tick.0,
        value: decision.value,
        across: change.status.decision().filter(|found| found.has_side()).map(|found| found.across),
        partial: matches!(change.status, Status::Uncertain { .. }),
        rules_version: change.rules_version,
        fleet_version: first.fleet_version,
        sites: sites.into_values().collect(),
        excluded_sites: names(&Vec::from_iter(excluded), fleet),
        regions: decision.regions.iter().map(region).collect(),
        limit: None,
        recover_at: None,
        categories: Vec::new(),
        accepted_losses: Vec::new(),
        movers: movers
            .map(|mover| json::Mover {
                site: name(mover.site, fleet),
                moved_by: mover.moved_by,
                own_value: mover.own_value,
            })
            .collect(),
        other_movers: decision.other_movers.sites,
        other_movers_across: decision.other_movers.across,
        blame: None,
        moved_since_tick: decision.moved_since.map(|tick| tick.0),
    })
}

/// A group, by the names in its rule's `by`.
pub fn group(group: &Group) -> BTreeMap<String, String> {
    group.0.iter().cloned().collect()
}

/// A storm's name: `at oslo since 2027-01-10T03:12:45Z`.
pub fn storm(Storm { since_unix_s, site }: Storm, fleet: &Fleet) -> String {
    let since = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(since_unix_s.into()));
    let place = site.map(|site| format!("at {} ", name(site, fleet)));
    format!("{}since {since}", place.unwrap_or_default())
}

/// A site's name.
pub fn name(site: SiteId, fleet: &Fleet) -> String {
    fleet.sites.get(site.0 as usize).map_or_else(|| format!("#{site}"), |member| member.name.clone())
}

/// Whether a site has the labels that a group names. A label that is not set counts as empty.
pub fn is_in_group(site: SiteId, group: &Group, fleet: &Fleet) -> bool {
    let label = |name| fleet.sites.get(site.index())?.label(name);
    let mut wanted = group.0.iter().filter_map(|(name, value)| Some((name.strip_prefix("site.")?, value)));
    wanted.all(|(name, value)| label(name).unwrap_or("") == value)
}

pub(crate) fn names_in_group(sites: &[SiteId], group: &Group, fleet: &Fleet) -> Vec<String> {
    sites.iter().filter(|&&site| is_in_group(site, group, fleet)).map(|&site| name(site, fleet)).collect()
}

fn names(sites: &[SiteId], fleet: &Fleet) -> Vec<String> {
    sites.iter().map(|&site| name(site, fleet)).collect()
}

/// The name that clients know a reason by.
pub fn code(reason: &Reason) -> ReasonCode {
    match reason {
        Reason::MissingSites => ReasonCode::MissingSites,
        Reason::DuplicateSite(_) => ReasonCode::DuplicateSite,
        Reason::Incomplete(_, Caveat::Filling) => ReasonCode::Filling,
        Reason::Incomplete(_, Caveat::LacksField(_)) => ReasonCode::LacksField,
        Reason::Incomplete(_, Caveat::ShortLog) => ReasonCode::ShortLog,
        Reason::Incomplete(_, Caveat::LostInput) => ReasonCode::LostInput,
        Reason::Incomplete(_, Caveat::InputBlocked) => ReasonCode::InputBlocked,
        Reason::Incomplete(_, Caveat::SourceDown) => ReasonCode::SourceDown,
        Reason::Incomplete(_, Caveat::TooManyGroups) => ReasonCode::TooManyGroups,
        Reason::NoSites => ReasonCode::NoSites,
        Reason::Maintenance => ReasonCode::Maintenance,
        Reason::LateRecords(_) | Reason::Incomplete(_, Caveat::LateRecords) => ReasonCode::LateRecords,
        Reason::NoKeys(_) | Reason::Incomplete(_, Caveat::AbsentField(_)) => ReasonCode::NoKeys,
        Reason::KeyTooLong => ReasonCode::KeyTooLong,
        Reason::StoreBehind(_) => ReasonCode::StoreBehind,
        Reason::NoTable => ReasonCode::NoTable,
        Reason::RuleRemoved => ReasonCode::RuleRemoved,
        Reason::UnknownPast => ReasonCode::UnknownPast,
        Reason::Unrecognized => ReasonCode::Unrecognized,
        Reason::Undefined(Undefined::TooFewRecords) => ReasonCode::TooFewRecords,
        Reason::Undefined(Undefined::NoVariance) => ReasonCode::NoVariance,
        Reason::Undefined(Undefined::OutOfDomain) => ReasonCode::OutOfDomain,
    }
}

/// A reason, for people.
pub fn explain(reason: &Reason, missing: &[SiteId], fleet: &Fleet) -> String {
    let name = |site: &SiteId| name(*site, fleet);
    match reason {
        Reason::MissingSites => explain_missing(missing, fleet),
        Reason::DuplicateSite(site) => format!("two processes claim to be {}", name(site)),
        Reason::Incomplete(site, Caveat::Filling) => {
            format!("{} is still filling this rule's window from its log", name(site))
        }
        Reason::Incomplete(site, Caveat::LacksField(field)) => {
            format!("the older part of {}'s log lacks the field {field}", name(site))
        }
        Reason::Incomplete(site, Caveat::ShortLog) => {
            format!("the rule reaches back further than {}'s log", name(site))
        }
        Reason::Incomplete(site, Caveat::LostInput) => {
            format!("{} lost acknowledged input that a rule still depends on", name(site))
        }
        Reason::Incomplete(site, Caveat::TooManyGroups) => {
            format!("some groups are not watched at {}, as their keys are too many or too long", name(site))
        }
        Reason::Incomplete(site, Caveat::InputBlocked) => {
            format!("{} has been unable to take records, or to read most of them", name(site))
        }
        Reason::Incomplete(site, Caveat::SourceDown) => {
            format!("a tail, a scrape or an exporter that feeds {} is down or behind", name(site))
        }
        Reason::NoSites => "no site has the labels that its `sites` and `by` ask for".into(),
        Reason::NoTable => {
            "its `table` does not exist and its limit has no `default`, so no key is watched".into()
        }
        Reason::RuleRemoved => "the rule has been removed".into(),
        Reason::Maintenance => "all of its sites are away for maintenance".into(),
        Reason::Incomplete(site, Caveat::AbsentField(field)) => {
            format!(
                "records at {} lack the field {field}, or have it in a form that cannot be read; \
                 if that is as it should be, give the field a `default` or `required = false`",
                name(site)
            )
        }
        Reason::LateRecords(site) | Reason::Incomplete(site, Caveat::LateRecords) => {
            format!("{} has turned away most of its records in the last 10 s, as too old", name(site))
        }
        Reason::NoKeys(site) => {
            format!(
                "records reach {}, but lack a field that the rule reads, or have it under another name",
                name(site)
            )
        }
        Reason::UnknownPast => {
            "it may have fired while no leader kept a record, as after a restore or a long stop, and may not be over yet"
                .into()
        }
        Reason::KeyTooLong => {
            "its key is longer than the rule's `max_key_bytes`, so it is not watched".into()
        }
        Reason::StoreBehind(site) => format!(
            "the store has lost an edit of the rules, the tables or the fleet that {} has followed; put them back with \
             `safezone store restore`, or edit them again and run `safezone store confirm`",
            if *site == SiteId::OUTSIDER {
                "a coordinator, or a site that it lacks,".into()
            } else {
                name(site)
            }
        ),
        Reason::Unrecognized => "the leader runs a newer release; ask it why".into(),
        Reason::Undefined(Undefined::TooFewRecords) => "the window holds no records, or too few".into(),
        Reason::Undefined(Undefined::NoVariance) => "a field that must vary has no variance".into(),
        Reason::Undefined(Undefined::OutOfDomain) => {
            "the value is undefined: a denominator is zero, or a root or logarithm is out of range".into()
        }
    }
}

fn explain_missing(missing: &[SiteId], fleet: &Fleet) -> String {
    let (named, others) = missing.split_at(missing.len().min(NAMES_IN_REASON));
    let named = names(named, fleet).join(", ");
    match (missing.len(), others.len()) {
        (0, _) => "sites were missing, and no cut has covered them since".into(),
        (1, _) => format!("{named} is missing"),
        (_, 0) => format!("{named} are missing"),
        (_, others) => format!("{named} and {others} more are missing"),
    }
}
