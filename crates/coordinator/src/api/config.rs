//! Reading and replacing the running configuration.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use safezone_net::Permit;
use safezone_net::http::ApiError;
use safezone_protocol::Edition;
use safezone_protocol::TICK_MS;
use safezone_protocol::coordinator::Coordinator;
use safezone_protocol::store::{OfGroup, OpenIncidents, Rules, StateRow, Stored};
use safezone_rules::namespace::{DEFAULT_NAMESPACE, check_name, namespace_of, namespaces_in};
use safezone_rules::table::Limits;
use safezone_rules::{Difference, Rule, RuleSet, as_written, split_source};

use super::call::{ApplyQuery, Call, open_incidents};
use super::{Answer, Api, Shared, aside};
use crate::json::{Applied, Config, Edit, RunningConfig, Subject, Switch};
use crate::{capacity, secret, unmatched};

/// The running configuration, with the files of all namespaces.
#[utoipa::path(get, path = "/v1/config", operation_id = "running_config", responses(
    (status = 200, body = RunningConfig), (status = 503, description = "This replica cannot read the store"),
))]
pub async fn running(State(api): Shared) -> Answer<RunningConfig> {
    api.replica.confirm().await?;
    let stored = api.replica.store.stored();
    let store_behind = stored.lacks_an_edit(api.remembered);
    let Stored { rules: Rules { version, set }, .. } = stored;
    let source = set.written().to_owned();
    Ok(Json(RunningConfig { version, source, switches: switches(&set), store_behind }))
}

fn switches(rules: &RuleSet) -> Vec<Switch> {
    rules.switches().map(|(rule, tick)| Switch { rule: rule.into(), at_unix_ms: tick * TICK_MS }).collect()
}

/// The configuration that a change or a cut names. It is retained as long as they are.
#[utoipa::path(get, path = "/v1/config/{version}", operation_id = "config_version",
    params(("version" = u64, Path)),
    responses(
        (status = 200, body = Config),
        (status = 404, description = "No such version is retained"),
        (status = 503, description = "This replica cannot read the store"),
    ),
)]
pub async fn version(State(api): Shared, Path(version): Path<u64>) -> Answer<Config> {
    api.replica.confirm().await?;
    let config = api.replica.store.copy().config(version).cloned();
    config.map(Json).ok_or_else(|| ApiError::not_found(format!("configuration {version} is not retained")))
}

/// Makes a file's rules the running ones. Needs an admin token or one for the namespace, and for a dry run the read token.
///
/// With `If-Match: VERSION` it replaces only that version. A call that is repeated with the same `Idempotency-Key` takes
/// effect once.
#[utoipa::path(put, path = "/v1/config", operation_id = "apply_config", params(ApplyQuery),
    request_body(content = String, content_type = "application/toml"),
    responses(
        (status = 200, body = Applied),
        (status = 400, description = "The file has a mistake, and nothing changed"),
        (status = 412, description = "Another version than that in If-Match is running, and nothing changed"),
        (status = 503, description = "The outcome is unknown; make the call again"),
    ),
)]
pub async fn apply(
    State(api): Shared,
    Query(query): Query<ApplyQuery>,
    call: Call,
    source: String,
) -> Answer<Applied> {
    // That is what a download which failed leaves behind, or a request whose body was forgotten.
    if source.trim().is_empty() {
        return Err(ApiError::bad_request(
            "the file is empty, so nothing was changed; to remove every rule and field, apply a file that has only a comment",
        ));
    }
    let (names_none, incidents) = (query.namespace.is_none(), open_incidents(query.end_incidents));
    let namespace = namespace_to_replace(query.namespace, &source)?;
    call.needs(namespace.clone().map(Permit::Namespace))?;
    let asked = namespace.as_ref().filter(|it| *it != DEFAULT_NAMESPACE).map_or("", String::as_str);
    let call = call.asking(&format!("{asked}{source}"));
    let change = move |api: Arc<Api>, stored: Stored, call: Call| async move {
        let running = stored.rules.version;
        let is_current = |version: u64| is_current(&api, &stored.rules, version, namespace.as_deref());
        if let Some((version, first)) = api.first_answer(&call) {
            let mut applied = Applied { version, ..first.unwrap_or_default() };
            if !is_current(version) {
                applied
                    .warnings
                    .push(format!("version {running} has replaced this one since; see GET /v1/edits"));
            }
            return Ok(applied);
        }
        let (file, name, is_limited) =
            (stored.rules.set.file().clone(), namespace.clone(), call.permit.is_some());
        let lost = stored.lineage.lost.filter(|_| names_none && !is_limited);
        let parse = move || {
            let own = RuleSet::parse_new(&source).map_err(|mistake| mistake.to_string())?;
            // The whole configuration that the store has lost has no heading if it has no other namespace.
            let is_whole = lost.is_some_and(|(_, lost)| lost.has_rules(own.written_digest()));
            let secret = secret::of_fleet(&file);
            let Some(name) = name.filter(|_| !is_whole) else { return Ok((own.with_secret(secret), None)) };
            let rules =
                file.with_namespace(&name, &own).map_err(|mistake| mistake.to_string())?.with_secret(secret);
            let beyond = is_limited.then(|| file.changed_beyond(&rules, &name)).flatten();
            Ok((rules, beyond))
        };
        let (rules, beyond) = aside(parse).await?;
        if let Some(subject) = beyond {
            let why = format!(
                "this would change {}, which other namespaces share or own, so nothing was changed; use the admin token",
                in_words(&subject)
            );
            return Err(ApiError::new(StatusCode::FORBIDDEN, why));
        }
        let is_running = stored.rules.set.file().source() == rules.source();
        if let Some(version) = call.replaces.filter(|version| !is_running && !is_current(*version)) {
            let why = format!(
                "somebody has changed the rules from version {version} to {running} meanwhile, so this file was not \
                 applied; add their edit to it, from GET /v1/config, and apply it again"
            );
            return Err(ApiError::new(StatusCode::PRECONDITION_FAILED, why));
        }
        replace(api, stored, rules, incidents, call).await
    };
    let is_dry_run = call.is_dry_run;
    let applied = api.clone().make(call, 0, change).await?;
    let is_of_a_field = |it: &Difference| matches!(it.subject, safezone_rules::Subject::Field(_));
    if !is_dry_run && applied.differences.iter().any(is_of_a_field) {
        api.until_sites_run(applied.version).await;
    }
    Ok(applied)
}

/// `None` for a whole configuration, as GET gives it, which replaces every namespace.
pub(super) fn namespace_to_replace(asked: Option<String>, source: &str) -> Result<Option<String>, ApiError> {
    let name = asked.as_deref().unwrap_or(DEFAULT_NAMESPACE);
    check_name("namespace", name).map_err(ApiError::bad_request)?;
    match (namespaces_in(source).into_iter().find(|other| *other != name), &asked) {
        (None, _) => Ok(Some(name.to_owned())),
        (Some(_), None) => Ok(None),
        (Some(other), Some(_)) => Err(ApiError::bad_request(format!(
            "the file has a heading for the namespace {other}, so it cannot be applied to {name} alone; remove that part"
        ))),
    }
}

/// Whether a version is the running one, or differs from it only by switches, which are nobody's edit, and in other namespaces.
fn is_current(api: &Api, running: &Rules, version: u64, namespace: Option<&str>) -> bool {
    let now = running.set.file().source();
    let is_alike = |config: &Config| match (split_source(&config.source), namespace) {
        ((file, appendix), _) if file == now => appendix.is_some(),
        ((file, _), Some(name)) => {
            namespace_of(as_written(file), name) == namespace_of(as_written(now), name)
        }
        (_, None) => false,
    };
    version == running.version || api.replica.store.copy().config(version).is_some_and(is_alike)
}

async fn replace(
    api: Arc<Api>,
    before: Stored,
    rules: RuleSet,
    incidents: OpenIncidents,
    call: Call,
) -> Result<Applied, ApiError> {
    let (running, set) = (&before.rules, before.rules.set.clone());
    // A store that has lost edits may have `by` in another order than the sites, and theirs is the one to keep.
    // See `the_saved_rules_mend_a_store_that_began_with_by_in_another_order`.
    let sites_run_them = before.lineage.lost.is_some_and(|(_, lost)| lost.has_rules(rules.written_digest()));
    let (tick, is_behind) =
        (api.lead(|machine, now| Ok(machine.now(now).tick())).await?, before.lineage.lost.is_some());
    // The leader works the same out as it stores the rules, for a tick that may be a little later.
    let tables = before.tables.clone();
    let plan = move || {
        // A rule that is running as it is may be another team's, and holds up no edit.
        // A store that is behind may have other tables than those that these rules are for, and then judges by neither.
        let is_running = |rule: &Rule| set.file().rules().iter().any(|it| it.fingerprint == rule.fingerprint);
        let check = |rule| {
            tables
                .check(rule)
                .or_else(|why| if is_behind || is_running(rule) { Ok(Some(why)) } else { Err(why) })
        };
        let of_tables = rules.rules().iter().filter_map(|rule| check(rule).transpose());
        let of_tables: Vec<_> = of_tables.collect::<Result<_, _>>()?;
        let rules = Arc::new(if sites_run_them { rules } else { rules.with_order_of_by(set.file()) });
        Ok((rules.replacing(if is_behind { &rules } else { &set }, tick.0), rules, of_tables))
    };
    let (deciding, rules, of_tables) = aside(plan).await?;
    // A store that is behind is given the rules that sites run already.
    let known = if is_behind { &*rules } else { running.set.file() };
    let of_load = capacity::check(&rules, known, &before.fleet).map_err(ApiError::bad_request)?;
    let already_running = running.set.file().source() == rules.source();
    let switches = switches(if already_running { &running.set } else { &deciding });
    let mut differences = running.set.file().diff(&rules);
    let later = BTreeSet::from_iter(switches.iter().map(|it| safezone_rules::Subject::Rule(it.rule.clone())));
    differences.iter_mut().for_each(|it| it.needs_new_sums &= !later.contains(&it.subject));
    let version = running.version;
    if !already_running {
        api.check_edit(
            &before,
            Stored { rules: Rules { version, set: deciding }, ..before.clone() },
            incidents,
        )
        .await?;
    }
    let clauses = differences.iter().map(|difference| (None, describe(difference))).collect();
    let warnings =
        [unmatched::warnings(&rules, &before.fleet), restarted_waits(&before, &rules), of_tables, of_load];
    let mut applied =
        Applied { version, already_running, differences, switches, warnings: warnings.concat() };
    let edit = call.edit((Subject::Rules, version), clauses, &applied);
    if already_running {
        api.note_idle_call(&before, edit).await?;
    } else if !call.is_dry_run {
        let (wanted, announcer) = (rules.clone(), api.clone());
        // A switch may take the next version, so only the leader knows which this edit gets.
        let apply = move |machine: &mut Coordinator, now| {
            let version = machine.apply_rules(now, wanted, incidents)?;
            announcer.announce(Edit { version, ..edit });
            Ok(version)
        };
        applied.version = api.edit(&before, apply).await?;
        let done = |stored: &Stored| {
            stored.rules.version >= applied.version && stored.rules.set.file().source() == rules.source()
        };
        api.stored_unless_refused(&before, done).await?;
    }
    let would_mend = |lost: Edition| {
        lost.digest == before.fleet.edition(tick, rules.written_digest(), before.tables.digest()).digest
            && !before.lineage.maintenance.contains(&lost.since)
    };
    let lost = api.replica.store.stored().lineage.lost;
    if lost.is_some_and(|(_, lost)| !(call.is_dry_run && would_mend(lost))) {
        applied.warnings.push(
            "the store has lost edits, so sites keep the rules that they run until you make those edits again, \
             or give them up with `safezone store confirm`"
                .to_owned(),
        );
    }
    Ok(applied)
}

/// A warning for each rule whose edit makes some alert wait out its `for` from the start again.
fn restarted_waits(before: &Stored, rules: &RuleSet) -> Vec<String> {
    let warning = |edited: &Rule| {
        let running = before.rules.set.rules().iter().find(|rule| rule.name == edited.name)?;
        let both = [running, edited].map(|rule| Limits::new(Arc::new(rule.clone()), &before.tables));
        let restarts = |row: &&StateRow| {
            let Some(state) = row.state().filter(|state| state.pending_since().is_some()) else {
                return false;
            };
            let (key, _) = row.to_group().split(running);
            both.each_ref().map(|limits| state.under(&limits.rule_of(key.as_ref())).pending_since().is_some())
                == [true, false]
        };
        let count = before.alerts.of_rule(&edited.name).filter(restarts).count();
        let alerts = if count == 1 { "alert" } else { "alerts" };
        (count > 0).then(|| {
            format!("{}: this edit starts the wait of `for` again, for {count} pending {alerts}", edited.name)
        })
    };
    rules.rules().iter().filter_map(warning).collect()
}

fn describe(difference: &Difference) -> String {
    let verb = match (difference.before, difference.after) {
        (false, _) => "added",
        (true, false) => "removed",
        (true, true) => "changed",
    };
    format!("{verb} {}", in_words(&difference.subject))
}

fn in_words(subject: &safezone_rules::Subject) -> String {
    match subject {
        safezone_rules::Subject::Fleet => "the settings".into(),
        safezone_rules::Subject::Field(name) => format!("the field {name}"),
        safezone_rules::Subject::Rule(name) => format!("the rule {name}"),
    }
}
