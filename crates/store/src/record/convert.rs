//! Between the protocol's types and their stored form.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use safezone_protocol::store::{AlertState, Fleet, HighWaterMark, Maintenance, Member, Row, StateRow};
use safezone_protocol::{
    AlertId, Caveat, Change, Crowding, Cut, Decision, Epoch, Group, Incident, LogId, Phase, Reason,
    ScopeStatus, SiteId, Status, Storm, Term, Tick, Unseen,
};
use safezone_rules::table::Shard;
use safezone_zones::Undefined;

use super::columns::{self, AlertRuns};
use super::published::{FirstChange, Published};
use super::{ChangeInputs, CheckpointPart, Epochs, PackedInputs, Record, Stamp, details, schema};
use crate::ended::{Displaced, Ended};
use crate::json::{Author, Config, Edit, Subject};

const BAD_COLUMNS: &str = "its columns do not fit together";

pub fn record(stored: schema::Record, bytes: usize) -> anyhow::Result<Record> {
    let ended_incidents = Vec::from_iter(stored.ended_incidents.into_iter().map(Ended::from));
    let displaced = Arc::new(ended_incidents.iter().map(|it| (it.alert.clone(), it.clone())).collect());
    let shared =
        Shared { cuts: stored.cuts.into_iter().map(cut).collect(), site_lists: stored.site_lists, displaced };
    let stamp: Stamp = stored.stamp.parse()?;
    let changes = shared.changes(stored.changes, stamp, Epoch(stored.previous_epoch), bytes)?;
    let alerts = read_alerts(stored.alerts, &changes)?;
    let ended_rules = stored.config.iter().flat_map(|config| config.ended_rules.clone()).collect();
    Ok(Record {
        stamp,
        restated_in: stored.restated_in_term.map_or(stamp.term, Term),
        follows: stored.follows.as_deref().map(str::parse).transpose()?,
        previous: Epoch(stored.previous_epoch),
        changes,
        config: stored.config.map(|config| Config { version: config.version, source: config.source }),
        ended_rules,
        shards: stored.shards.into_iter().map(|text| Arc::new(Shard::from_text(text))).collect(),
        manifest: stored.manifest,
        fleet: stored.fleet.map(|fleet| Arc::new(fleet.into())),
        lineage: stored.lineage.map(|lineage| Arc::new(lineage.into())),
        mended_in: Term(stored.mended_in_term),
        marks: stored.marks.map(|marks| Arc::new(marks.into())),
        last_sums: stored.last_sums.map(Into::into),
        alerts,
        ended_incidents,
        checkpoint: stored.checkpoint.map(TryInto::try_into).transpose()?,
        edit: stored.edit.map(Into::into),
        bytes,
    })
}

/// What the changes of one record refer to by index.
struct Shared {
    cuts: Vec<(Arc<Cut>, PackedInputs)>,
    site_lists: Vec<schema::SiteList>,
    displaced: Displaced,
}

impl Shared {
    fn changes(
        &self,
        stored: Vec<schema::Change>,
        stamp: Stamp,
        previous: Epoch,
        record_bytes: usize,
    ) -> anyhow::Result<Vec<Published>> {
        let in_runs = stored.iter().filter_map(|first| usize::try_from(first.run.as_ref()?.rows).ok());
        let count = in_runs.fold(stored.len(), usize::saturating_add);
        let mut changes = Vec::with_capacity(count.min(record_bytes));
        for mut first in stored {
            let (run, previous) = (first.run.take(), changes.last().map_or(previous, Published::epoch));
            let (change, inputs) = self.change(first)?;
            let group = change.group.clone();
            let first = FirstChange {
                change,
                stamp,
                previous,
                inputs,
                bytes: record_bytes / count,
                displaced: self.displaced.clone(),
            };
            match run {
                Some(run) => columns::read_changes(first, &run, &mut changes).context(BAD_COLUMNS)?,
                None => changes.push(Published(Row::alone(first, group))),
            }
        }
        Ok(changes)
    }

    fn change(&self, mut stored: schema::Change) -> anyhow::Result<(Change, ChangeInputs)> {
        let (status, own) = self.status(&mut stored)?;
        let scopes = stored.scopes.into_iter().map(|scope| self.scope(scope));
        let (scopes, of_scopes): (_, Vec<_>) = scopes.collect::<Result<_, _>>()?;
        let change = Change {
            epoch: Epoch(stored.epoch),
            rule: stored.rule,
            group: read_group(stored.group),
            rules_version: stored.rules_version,
            at_unix_ms: stored.at_unix_ms,
            status,
            incident: stored.incident.map(Into::into),
            holders: sites(&stored.holders),
            scopes,
        };
        Ok((change, ChangeInputs { own, of_scopes: of_scopes.into() }))
    }

    fn scope(&self, mut stored: schema::Scope) -> anyhow::Result<(ScopeStatus, Option<PackedInputs>)> {
        let (status, inputs) = self.status(&mut stored.status)?;
        let crowding = stored
            .crowding
            .map(|reason| Crowding { reason: reason.into(), list: SiteId(stored.unwatched_list) });
        Ok((ScopeStatus { labels: read_group(stored.status.group), status, crowding }, inputs))
    }

    fn status(&self, stored: &mut schema::Change) -> anyhow::Result<(Status, Option<PackedInputs>)> {
        let (decision, inputs) =
            stored.decision.take().map(|decision| self.decision(decision)).transpose()?.unzip();
        let status = match (stored.reason.take(), decision) {
            (Some(reason), partial) => {
                let list = stored.missing_list.and_then(|index| self.site_lists.get(index as usize));
                let missing = sites(&list.context("a change names a list that its record lacks")?.sites);
                Status::Uncertain { reason: reason.into(), missing, partial }
            }
            (None, Some(decision)) if stored.is_firing => Status::Firing(decision),
            (None, decision) => Status::Safe(decision.context("a change has no reason and no decision")?),
        };
        Ok((status, inputs))
    }

    fn decision(&self, stored: schema::Decision) -> anyhow::Result<(Decision, PackedInputs)> {
        let (cut, inputs) =
            self.cuts.get(stored.cut as usize).context("a change names a cut that its record lacks")?;
        let mut decision = Decision {
            value: stored.value,
            across: stored.across,
            cut: cut.clone(),
            unseen: (stored.has_unwatched_keys.then_some(Unseen::UnwatchedKeys))
                .or(stored.is_of_forgotten_key.then_some(Unseen::ForgottenKey)),
            sums: postcard::from_bytes(&stored.sums)?,
            ..Decision::default()
        };
        details::set(&mut decision, stored)?;
        Ok((decision, inputs.clone()))
    }
}

fn cut(stored: schema::Cut) -> (Arc<Cut>, PackedInputs) {
    let (tick, fleet_version, excluded) = (Tick(stored.tick), stored.fleet_version, sites(&stored.excluded));
    (Arc::new(Cut { tick, fleet_version, inputs: Vec::new(), excluded }), PackedInputs(stored.inputs))
}

fn sites(ids: &[u32]) -> Vec<SiteId> {
    ids.iter().copied().map(SiteId).collect()
}

pub fn site_numbers(sites: &[SiteId]) -> Vec<u32> {
    sites.iter().map(|site| site.0).collect()
}

fn label((name, value): (&String, &String)) -> schema::Label {
    schema::Label { name: name.clone(), value: value.clone() }
}

pub fn group(group: &Group) -> Vec<schema::Label> {
    group.0.iter().map(|(name, value)| label((name, value))).collect()
}

fn read_group(labels: Vec<schema::Label>) -> Group {
    Group(labels.into_iter().map(|label| (label.name, label.value)).collect())
}

pub fn alert(id: &AlertId, state: Option<&AlertState>) -> schema::Alert {
    schema::Alert { rule: id.rule.clone(), group: group(&id.group), state: state.map(Into::into), run: None }
}

fn read_alerts(stored: Vec<schema::Alert>, changes: &[Published]) -> anyhow::Result<Vec<StateRow>> {
    let mut alerts = Vec::new();
    for mut first in stored {
        match (first.run.take(), read_alert(first)) {
            (Some(run), first) => {
                columns::read_states(first, &run, changes, &mut alerts).context(BAD_COLUMNS)?
            }
            (None, (id, state)) => alerts.push(StateRow::new(id, state)),
        }
    }
    Ok(alerts)
}

fn read_alert(stored: schema::Alert) -> (AlertId, Option<AlertState>) {
    (AlertId { rule: stored.rule, group: read_group(stored.group) }, stored.state.map(Into::into))
}

impl From<Incident> for schema::Incident {
    fn from(Incident { id, started_at_unix_ms, phase, value, is_shadow, storm, .. }: Incident) -> Self {
        let phase = match phase {
            Phase::Open => schema::Phase::Open,
            Phase::Held => schema::Phase::Held,
            Phase::Ended => schema::Phase::Ended,
        };
        let (storm_since_unix_s, storm_site) =
            (storm.map(|it| it.since_unix_s), storm.and_then(|it| Some(it.site?.0)));
        Self {
            id: id.0,
            started_at_unix_ms,
            phase: phase.into(),
            value,
            is_shadow,
            storm_since_unix_s,
            storm_site,
        }
    }
}

impl From<schema::Incident> for Incident {
    fn from(stored: schema::Incident) -> Self {
        let phase = match stored.phase() {
            schema::Phase::Open | schema::Phase::Unknown => Phase::Open,
            schema::Phase::Held => Phase::Held,
            schema::Phase::Ended => Phase::Ended,
        };
        Self {
            id: Epoch(stored.id),
            started_at_unix_ms: stored.started_at_unix_ms,
            phase,
            value: stored.value,
            is_shadow: stored.is_shadow,
            awaits_storm: false,
            storm: stored
                .storm_since_unix_s
                .map(|since_unix_s| Storm { since_unix_s, site: stored.storm_site.map(SiteId) }),
        }
    }
}

impl From<Ended> for schema::EndedIncident {
    fn from(Ended { alert, incident, at_unix_ms }: Ended) -> Self {
        Self { group: group(&alert.group), rule: alert.rule, incident: incident.into(), at_unix_ms }
    }
}

impl From<schema::EndedIncident> for Ended {
    fn from(schema::EndedIncident { rule, group, incident, at_unix_ms }: schema::EndedIncident) -> Self {
        Self { alert: AlertId { rule, group: read_group(group) }, incident: incident.into(), at_unix_ms }
    }
}

/// A code that is added here must be added to the conversion below as well.
impl From<&Reason> for schema::Reason {
    fn from(reason: &Reason) -> Self {
        let of_site =
            |code: &str, site: &SiteId| Self { code: code.into(), site: site.0, field: String::new() };
        let plain = |code| of_site(code, &SiteId(0));
        match reason {
            Reason::MissingSites => plain("missing_sites"),
            Reason::DuplicateSite(site) => of_site("duplicate_site", site),
            Reason::Incomplete(site, Caveat::Filling) => of_site("filling", site),
            Reason::Incomplete(site, Caveat::LacksField(field)) => {
                Self { field: field.clone(), ..of_site("lacks_field", site) }
            }
            Reason::Incomplete(site, Caveat::ShortLog) => of_site("short_log", site),
            Reason::Incomplete(site, Caveat::LostInput) => of_site("lost_input", site),
            Reason::Incomplete(site, Caveat::InputBlocked) => of_site("input_blocked", site),
            Reason::Incomplete(site, Caveat::SourceDown) => of_site("source_down", site),
            Reason::Incomplete(site, Caveat::TooManyGroups) => of_site("too_many_groups", site),
            Reason::Undefined(Undefined::TooFewRecords) => plain("too_few_records"),
            Reason::Undefined(Undefined::NoVariance) => plain("no_variance"),
            Reason::Undefined(Undefined::OutOfDomain) => plain("out_of_domain"),
            Reason::NoSites => plain("no_sites"),
            Reason::Maintenance => plain("maintenance"),
            Reason::LateRecords(site) | Reason::Incomplete(site, Caveat::LateRecords) => {
                of_site("late_records", site)
            }
            Reason::Incomplete(site, Caveat::AbsentField(field)) => {
                Self { field: field.clone(), ..of_site("absent_field", site) }
            }
            Reason::NoKeys(site) => of_site("no_keys", site),
            Reason::KeyTooLong => plain("key_too_long"),
            Reason::StoreBehind(site) => of_site("store_behind", site),
            Reason::NoTable => plain("no_table"),
            Reason::RuleRemoved => plain("rule_removed"),
            Reason::UnknownPast => plain("unknown_past"),
            Reason::Unrecognized => plain("unrecognized"),
        }
    }
}

impl From<schema::Reason> for Reason {
    fn from(stored: schema::Reason) -> Self {
        let site = SiteId(stored.site);
        match stored.code.as_str() {
            "missing_sites" => Self::MissingSites,
            "duplicate_site" => Self::DuplicateSite(site),
            "filling" => Self::Incomplete(site, Caveat::Filling),
            "lacks_field" => Self::Incomplete(site, Caveat::LacksField(stored.field)),
            "absent_field" => Self::Incomplete(site, Caveat::AbsentField(stored.field)),
            "short_log" => Self::Incomplete(site, Caveat::ShortLog),
            "lost_input" => Self::Incomplete(site, Caveat::LostInput),
            "input_blocked" => Self::Incomplete(site, Caveat::InputBlocked),
            "source_down" => Self::Incomplete(site, Caveat::SourceDown),
            "too_many_groups" => Self::Incomplete(site, Caveat::TooManyGroups),
            "too_few_records" => Self::Undefined(Undefined::TooFewRecords),
            "no_variance" => Self::Undefined(Undefined::NoVariance),
            "out_of_domain" => Self::Undefined(Undefined::OutOfDomain),
            "no_sites" => Self::NoSites,
            "maintenance" => Self::Maintenance,
            "late_records" => Self::LateRecords(site),
            "no_keys" => Self::NoKeys(site),
            "key_too_long" => Self::KeyTooLong,
            "store_behind" => Self::StoreBehind(site),
            "no_table" => Self::NoTable,
            "rule_removed" => Self::RuleRemoved,
            "unknown_past" => Self::UnknownPast,
            _ => Self::Unrecognized,
        }
    }
}

impl From<&Fleet> for schema::Fleet {
    fn from(fleet: &Fleet) -> Self {
        let member = |Member {
                          name,
                          former_names,
                          retired,
                          labels,
                          maintenance,
                          excused_since,
                          accepted_losses,
                      }: &Member| {
            schema::Member {
                name: name.clone(),
                former_names: former_names.clone(),
                retired: *retired,
                labels: labels.iter().map(label).collect(),
                maintenance_until_unix_ms: maintenance.as_ref().map(|it| it.until_unix_ms),
                maintenance_reason: maintenance.as_ref().map(|it| it.reason.clone()).unwrap_or_default(),
                excused_since_tick: excused_since.0,
                accepted_losses: accepted_losses.iter().map(|(version, tick)| (*version, tick.0)).collect(),
            }
        };
        Self {
            version: fleet.version,
            sites: fleet.sites.iter().map(member).collect(),
            regrouped_tick: fleet.regrouped.0,
            former: fleet.former.iter().map(|(site, old)| (site.0, member(old))).collect(),
            regrouped_before_tick: fleet.regrouped_before.0,
        }
    }
}

impl From<schema::Fleet> for Fleet {
    fn from(stored: schema::Fleet) -> Self {
        let member = |stored: schema::Member| Member {
            name: stored.name,
            former_names: stored.former_names,
            retired: stored.retired,
            labels: stored.labels.into_iter().map(|label| (label.name, label.value)).collect(),
            maintenance: stored
                .maintenance_until_unix_ms
                .map(|until_unix_ms| Maintenance { until_unix_ms, reason: stored.maintenance_reason }),
            excused_since: Tick(stored.excused_since_tick),
            accepted_losses: stored
                .accepted_losses
                .into_iter()
                .map(|(version, tick)| (version, Tick(tick)))
                .collect(),
        };
        Self {
            version: stored.version,
            sites: stored.sites.into_iter().map(member).collect(),
            regrouped: Tick(stored.regrouped_tick),
            former: stored.former.into_iter().map(|(site, old)| (SiteId(site), member(old))).collect(),
            regrouped_before: Tick(stored.regrouped_before_tick),
        }
    }
}

impl From<&BTreeMap<SiteId, HighWaterMark>> for schema::HighWaterMarks {
    fn from(marks: &BTreeMap<SiteId, HighWaterMark>) -> Self {
        let mark = |(site, mark): (&SiteId, &HighWaterMark)| schema::HighWaterMark {
            site: site.0,
            log: mark.log.0,
            position: mark.position,
            tick: mark.tick.0,
            lost_through: mark.lost_through.map(|tick| tick.0),
            incarnation: mark.incarnation,
            is_silent: mark.is_silent,
            crowded_rules: mark.crowded_rules,
            duplicate_through: mark.duplicate_through.map(|tick| tick.0),
            away_since: mark.away_since.map(|tick| tick.0),
            tenure: mark.tenure.0,
        };
        Self { marks: marks.iter().map(mark).collect() }
    }
}

impl From<schema::HighWaterMarks> for BTreeMap<SiteId, HighWaterMark> {
    fn from(stored: schema::HighWaterMarks) -> Self {
        let mark = |mark: &schema::HighWaterMark| HighWaterMark {
            log: LogId(mark.log),
            position: mark.position,
            tick: Tick(mark.tick),
            lost_through: mark.lost_through.map(Tick),
            incarnation: mark.incarnation,
            is_silent: mark.is_silent,
            crowded_rules: mark.crowded_rules,
            duplicate_through: mark.duplicate_through.map(Tick),
            away_since: mark.away_since.map(Tick),
            tenure: Epoch(mark.tenure),
        };
        stored.marks.iter().map(|stored| (SiteId(stored.site), mark(stored))).collect()
    }
}

impl From<&CheckpointPart> for schema::CheckpointPart {
    fn from(part: &CheckpointPart) -> Self {
        let step = |last: &mut u64, epoch: Epoch| Some(epoch.0 - std::mem::replace(last, epoch.0));
        let whole = Vec::from_iter(part.states.iter().map(|row| (row.id(), row.state())));
        let mut states = AlertRuns::default();
        whole.iter().for_each(|(id, state)| states.push(id, state.as_ref(), None));
        Self {
            is_first: part.is_first,
            is_last: part.in_force.is_some(),
            states: states.finish(),
            in_force_steps: part.in_force.iter().flat_map(Epochs::iter).scan(0, step).collect(),
        }
    }
}

impl TryFrom<schema::CheckpointPart> for CheckpointPart {
    type Error = anyhow::Error;

    fn try_from(stored: schema::CheckpointPart) -> anyhow::Result<Self> {
        let add = |epoch: &mut u64, step: &u64| {
            *epoch = epoch.saturating_add(*step);
            Some(Epoch(*epoch))
        };
        Ok(Self {
            is_first: stored.is_first,
            states: read_alerts(stored.states, &[])?,
            in_force: stored.is_last.then(|| stored.in_force_steps.iter().scan(0, add).collect()),
        })
    }
}

impl From<Edit> for schema::Edit {
    fn from(
        Edit { subject, version, at_unix_ms, author, summary, sites, call, changed_nothing, answer, .. }: Edit,
    ) -> Self {
        Self {
            is_of_fleet: subject == Subject::Fleet,
            is_of_tables: subject == Subject::Tables,
            version,
            at_unix_ms,
            token: author.token,
            user: author.user,
            summary,
            sites,
            call,
            changed_nothing,
            answer,
        }
    }
}

impl From<schema::Edit> for Edit {
    fn from(stored: schema::Edit) -> Self {
        let schema::Edit {
            is_of_fleet,
            is_of_tables,
            version,
            at_unix_ms,
            token,
            user,
            summary,
            sites,
            call,
            changed_nothing,
            answer,
        } = stored;
        let subject = match (is_of_fleet, is_of_tables) {
            (true, _) => Subject::Fleet,
            (_, true) => Subject::Tables,
            _ => Subject::Rules,
        };
        Self {
            subject,
            version,
            at_unix_ms,
            author: Author { token, user },
            summary,
            sites,
            call,
            keeps_version: false,
            changed_nothing,
            answer,
        }
    }
}
