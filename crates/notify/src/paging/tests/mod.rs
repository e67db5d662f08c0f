mod cells;
mod incidents;
mod pace;
mod pairs;
mod random;
mod restores;
mod sources;
mod turns;
mod upgrade;
mod wording;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use proptest::prelude::*;
use safezone_protocol::store::{AlertState, Fleet, Maintenance, Rules, Stored};
use safezone_protocol::{
    AlertId, Caveat, Change, CoordinatorId, Cut, Decision, Group, Incident, InputHealth, Mode, Phase, Reason,
    RecentInput, RuleView, SiteId, SiteView, Status, Term, Tick, View,
};
use safezone_rules::RuleSet;
use safezone_zones::Undefined;

use super::*;
use crate::troubles::Inspector;
use crate::{Evidence, Health, Kind, NotifyArgs, labels};

fn takeover(now_s: u64) -> Takeover {
    let webhooks = vec![("http://pager/".parse().unwrap(), Capacity { batch: 1, concurrency: 1 })];
    Takeover { now_ms: now_s * 1000, webhooks, ..Takeover::default() }
}

/// The name of that webhook's cells.
fn receiver() -> String {
    crate::fingerprint::fingerprint("http://pager/")
}

fn rules(rule_tail: &str) -> Arc<RuleSet> {
    let fields = "[fields]\norigin = { type = \"category\", values = [\"east\", \"west\"] }\nkey = { type = \"string\" }";
    let rule = "[[rule]]\nname = \"narrow\"\nvalue = \"entropy(origin)\"\nbelow = 0.5";
    Arc::new(RuleSet::parse(&format!("{fields}\n{rule}\n{rule_tail}")).unwrap())
}

/// The pager is given cuts without their inputs.
fn decision(across: bool) -> Decision {
    let cut = Arc::new(Cut { tick: Tick(7), fleet_version: 1, ..Cut::default() });
    Decision { value: Some(if across { 0.25 } else { 1.0 }), across, cut, ..Decision::default() }
}

fn status(status_name: &str) -> Status {
    let uncertain =
        |partial| Status::Uncertain { reason: Reason::MissingSites, missing: vec![SiteId(0)], partial };
    match status_name {
        "safe" => Status::Safe(decision(false)),
        "firing" | "replaced-with-all" => Status::Firing(decision(true)),
        "uncertain" => uncertain(None),
        "partly-safe" | "held" | "partly-over" => uncertain(Some(decision(false))),
        "partly-across" | "replaced" => uncertain(Some(decision(true))),
        _ => panic!("no such status: {status_name}"),
    }
}

/// Stores an alert's next change with its state, as a leader would. An incident opens at a finding that is across, and ends at SAFE,
/// unless the `step` says otherwise.
fn commit(stored: &mut Stored, id: AlertId, at_unix_ms: u64, status: Status, step: &str) -> Change {
    stored.epoch.0 += 1;
    let live = stored.alerts.get(&id).and_then(|state| state.incident);
    let new = Incident { id: stored.epoch, started_at_unix_ms: at_unix_ms, ..Incident::opening_at(Tick(0)) };
    let in_phase = |phase| live.map(|it| it.in_phase(phase));
    let incident = match step {
        "replaced" | "replaced-with-all" => Some(new),
        "held" => in_phase(Phase::Held),
        _ if step == "partly-over" || matches!(status, Status::Safe(_)) => in_phase(Phase::Ended),
        _ if status.decision().is_some_and(|it| it.across) => in_phase(Phase::Open).or(Some(new)),
        _ => live,
    };
    let is_summary = |it: &Rule| it.name == id.rule && it.is_grouped() && id.group.is_empty();
    let incident = incident.filter(|_| !stored.rules.set.rules().iter().any(is_summary));
    let state = incident.filter(|it| it.is_live()).map(|_| AlertState { incident, ..AlertState::default() });
    stored.update_alerts([(id.clone(), state)]);
    let (AlertId { rule, group }, holders) = (id, Vec::from_iter((step == "held").then_some(SiteId(0))));
    Change {
        epoch: stored.epoch,
        rule,
        group,
        rules_version: stored.rules.version,
        at_unix_ms,
        status,
        incident,
        holders,
        scopes: Vec::new(),
    }
}

fn key(value: &str) -> Group {
    Group([("key".into(), value.into())].into())
}

/// All that a store has had.
#[derive(Clone)]
struct History {
    stored: Stored,
    changes: Vec<Change>,
}

impl History {
    fn read(&self) -> News {
        News {
            stored: self.stored.clone(),
            changes: self.changes.iter().cloned().map_into().collect(),
            has_gap: false,
        }
    }
}

/// A leader and its store, in seconds.
struct Story {
    paging: PagingState,
    news: History,
    /// The last page that has left.
    last: Option<Arc<Alert>>,
    inspector: Inspector,
    /// How the leader sees the one site, and why it finds the rules UNCERTAIN.
    oslo: SiteView,
    reason: Option<Reason>,
    blind_rules: BTreeMap<String, Reason>,
    /// Whether the view has the rules.
    has_statuses: bool,
    is_unconfirmed: bool,
    too_far_apart: Option<String>,
    lagging_sources: Vec<crate::LaggingSource>,
}

impl Story {
    fn new(rule_tail: &str) -> Self {
        let mut paging = PagingState::default();
        paging.take_over(takeover(0), |_| None);
        let fleet = Arc::new(Fleet::of(["oslo".to_owned()]));
        let stored = Stored::new(Rules { version: 1, set: rules(rule_tail) }, fleet);
        let args =
            NotifyArgs { input_stopped_after: Duration::from_secs(30).into(), ..NotifyArgs::default() };
        let oslo = SiteView {
            pair: None,
            duplicate: false,
            fault: None,
            lost_through: None,
            is_mostly_late: false,
            site: SiteId(0),
            present: true,
            silent_ms: None,
            lag_ms: None,
            via: None,
            incarnation: 0,
            log: None,
            position: 0,
            records: 6_000_000,
            records_per_s: 10_000.0,
            input: Some(InputHealth::default()),
        };
        Self {
            paging,
            news: History { stored, changes: Vec::new() },
            last: None,
            inspector: Inspector::new(&args),
            oslo,
            reason: None,
            blind_rules: BTreeMap::new(),
            has_statuses: true,
            is_unconfirmed: false,
            too_far_apart: None,
            lagging_sources: Vec::new(),
        }
    }

    /// A new leader, which starts from what this one would save.
    fn successor(&self, now_s: u64) -> Self {
        let (mut last, mut paging) = (self.paging.clone(), PagingState::new("ours".into(), true));
        last.step_down();
        let Notes { cells, writing } = last.notes().unwrap();
        let (cells, writing) =
            serde_json::from_str(&serde_json::to_string(&(cells, writing)).unwrap()).unwrap();
        paging.follow(Notes { cells, writing });
        paging.catch_up(now_s * 1000, self.news.read());
        paging.take_over(takeover(now_s), |_| None);
        Self {
            paging,
            news: self.news.clone(),
            oslo: self.oslo.clone(),
            reason: self.reason.clone(),
            ..Self::new("")
        }
    }

    fn store(&mut self, at_s: u64, status_name: &str) {
        self.store_step(at_s, Group::default(), status(status_name), status_name);
    }

    fn store_change(&mut self, at_s: u64, group: Group, status: Status) {
        self.store_step(at_s, group, status, "");
    }

    fn store_step(&mut self, at_s: u64, group: Group, status: Status, step: &str) {
        let id = AlertId { rule: "narrow".into(), group };
        self.news.changes.push(commit(&mut self.news.stored, id, at_s * 1000, status, step));
    }

    fn store_group(&mut self, at_s: u64, value: &str, status_name: &str) {
        self.store_step(at_s, key(value), status(status_name), status_name);
    }

    fn catch_up(&mut self, now_s: u64) {
        let explain = |reason: &Reason, _: &[SiteId]| format!("{reason:?}");
        self.paging.catch_up(now_s * 1000, self.news.read());
        let live = |rule: &safezone_rules::Rule| RuleView {
            reasons: Vec::new(),
            name: rule.name.clone(),
            checked_through: Tick(0),
            reason: self.reason.clone(),
            missing: Vec::new(),
            excluded: Vec::new(),
            unwatched: None,
            unwatched_by_region: Vec::new(),
            doubted: Vec::new(),
            exact: None,
            estimate: None,
            mode: Mode::Zone,
            unconfirmed: self.is_unconfirmed,
            unseen: Vec::new(),
            handover: None,
            extra_ms: 0,
        };
        let view = View {
            lately_excluded: Vec::new(),
            leader: CoordinatorId(0),
            term: Term(0),
            epoch: Epoch(0),
            until_unix_ms: 0,
            missing: Vec::new(),
            rules: self
                .news
                .stored
                .rules
                .set
                .rules()
                .iter()
                .filter(|_| self.has_statuses)
                .map(live)
                .collect(),
        };
        let health = Health {
            lagging_sources: self.lagging_sources.clone(),
            view: Arc::new(view),
            sites: [self.oslo.clone()].into(),
            blind_rules: self.blind_rules.clone(),
            too_far_apart: self.too_far_apart.clone(),
        };
        let troubles = self.inspector.inspect(now_s * 1000, &self.news.stored, &health, explain);
        self.paging.see_troubles(now_s * 1000, troubles);
    }

    fn waiting(&self, receiver: &str) -> Vec<Page> {
        self.paging.undelivered(receiver).unwrap()
    }

    /// The pages that leave at this second, after the change if there is one.
    fn at(&mut self, now_s: u64, status_name: Option<&str>) -> Vec<String> {
        if let Some(status_name) = status_name {
            self.store(now_s, status_name);
        }
        self.catch_up(now_s);
        let pages = self.waiting(&receiver());
        pages.iter().for_each(|page| self.paging.delivered(&receiver(), page.number));
        self.last = pages.last().map(|page| page.alert.clone()).or(self.last.take());
        pages.iter().map(|page| describe(&page.alert)).collect()
    }

    #[track_caller]
    fn expect(&mut self, now_s: u64, status_name: &str, pages: &[&str]) {
        assert_eq!(self.at(now_s, Some(status_name).filter(|status_name| !status_name.is_empty())), pages);
    }

    fn open_alerts(&self) -> impl Iterator<Item = Alert> {
        let book = &self.paging.book;
        book.shelves.iter().flat_map(move |(rule, it)| {
            it.open.iter().filter_map(move |id| book.alert(rule, Event { id, is_end: false }))
        })
    }

    /// The first that is open, or else the last page.
    fn first_alert(&self) -> Alert {
        self.open_alerts().next().or(self.last.as_deref().cloned()).unwrap()
    }
}

fn describe(alert: &Alert) -> String {
    let subject = ["key", "site"].iter().find_map(|name| alert.labels.get(name));
    let subject = subject.map_or(String::new(), |subject| format!(" {subject}"));
    format!("{}{}{subject}", if alert.is_firing() { '+' } else { '-' }, &alert.labels["alertname"])
}

#[test]
fn a_crossing_pages_at_once_and_names_its_cut() {
    let mut story = Story::new("");
    story.expect(0, "safe", &[]);
    story.expect(1, "firing", &["+narrow"]);
    let evidence = &story.first_alert().evidence;
    assert_eq!((evidence.epoch, evidence.cut_tick), (Epoch(2), Some(Tick(7))));
    assert_eq!(evidence.summary, "narrow is FIRING: entropy(origin) = 0.25, below 0.5");
    story.expect(2, "firing", &[]);
    story.expect(3, "safe", &["-narrow"]);
}

#[test]
fn a_status_has_its_waits_applied_so_a_page_does_not_wait_again() {
    let mut story = Story::new("for = '1m'\nkeep_firing_for = '1m'");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "safe", &["-narrow"]);
}

#[test]
fn a_healthy_sites_return_pages_nobody_while_only_recover_at_holds_the_alert() {
    let mut story = Story::new("recover_at = 0.8");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "partly-across", &[]);
    story.expect(2, "partly-safe", &[]);
    story.store_change(3, Group::default(), Status::Firing(Decision { value: Some(0.7), ..decision(true) }));
    story.expect(3, "", &[]);
}

#[test]
fn each_group_pages_with_its_labels_and_its_rule_does_not() {
    let mut story = Story::new("by = ['key']");
    ["acme", "bolt"].into_iter().for_each(|key| story.store_group(0, key, "firing"));
    story.expect(0, "firing", &["+narrow acme", "+narrow bolt"]);
    story.store_group(1, "acme", "safe");
    ["bolt", "cork"].into_iter().for_each(|key| story.store_group(1, key, "partly-across"));
    story.expect(1, "partly-across", &["-narrow acme", "+narrow cork"]);
}

#[test]
fn a_key_cannot_replace_a_label_of_its_rule_or_garble_a_summary() {
    let mut story = Story::new("by = ['key', 'site.region']\nlabels = { key = 'ours' }");
    let group = Group([("key".into(), "a\n\u{1b}".into()), ("site.region".into(), "eu".into())].into());
    story.store_change(0, group, status("firing"));
    story.catch_up(0);
    let Alert { labels, evidence, .. } = story.first_alert();
    assert_eq!([&labels["key"], &labels["group_key"], &labels["site_region"]], ["ours", "a\n\u{1b}", "eu"]);
    assert!(!evidence.summary.contains(char::is_control), "{:?}", evidence.summary);
}

#[test]
fn a_group_that_recovers_while_its_rule_is_blind_stays_open_when_another_fires() {
    let mut story = Story::new("by = ['key']");
    story.store_group(0, "acme", "firing");
    story.expect(0, "firing", &["+narrow acme"]);
    let blind =
        Status::Uncertain { reason: Reason::LateRecords(SiteId(0)), missing: Vec::new(), partial: None };
    story.store_change(1, key("acme"), blind);
    story.expect(1, "uncertain", &[]);
    story.store_group(2, "other", "firing");
    story.expect(2, "firing", &["+narrow other"]);
    story.store_group(3, "acme", "safe");
    story.expect(3, "", &["-narrow acme"]);
}

#[test]
fn a_region_that_recovers_while_it_is_blind_stays_open_when_another_fires() {
    let mut story = Story::new("by = ['site.region']");
    let region = |name: &str| Group([("site.region".into(), name.into())].into());
    let blind =
        Status::Uncertain { reason: Reason::LateRecords(SiteId(0)), missing: Vec::new(), partial: None };
    let is_open = |story: &mut Story, at_s, changes: Vec<(Group, Status)>| {
        changes.into_iter().for_each(|(group, status)| story.store_change(at_s, group, status));
        story.catch_up(at_s);
        story.open_alerts().next().is_some()
    };
    assert!(is_open(&mut story, 0, vec![(region("eu"), status("firing"))]));
    assert!(is_open(&mut story, 1, vec![(region("eu"), blind), (Group::default(), status("firing"))]));
    assert!(!is_open(&mut story, 2, vec![(region("eu"), status("safe"))]));
}

#[test]
fn a_missing_site_is_one_alert_however_many_rules_it_makes_uncertain() {
    let mut story = Story::new("[[rule]]\nname = 'second'\nvalue = 'entropy(origin)'\nbelow = 0.1");
    (story.oslo.present, story.reason) = (false, Some(Reason::MissingSites));
    story.expect(0, "uncertain", &[]);
    story = story.successor(4);
    story.expect(5, "", &["+SafezoneSiteMissing oslo"]);
    story = story.successor(60);
    story.expect(60, "uncertain", &[]);
    (story.oslo.present, story.reason) = (true, None);
    story.expect(61, "safe", &[]);
    story.expect(63, "", &["-SafezoneSiteMissing oslo"]);
}

#[test]
fn a_site_in_maintenance_is_no_alert_until_that_expires() {
    let mut story = Story::new("");
    let maintenance = Maintenance { until_unix_ms: 100_000, reason: String::new() };
    Arc::make_mut(&mut story.news.stored.fleet).sites[0].maintenance = Some(maintenance);
    story.oslo.present = false;
    [0, 99, 100].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.expect(105, "", &["+SafezoneSiteMissing oslo"]);
}

#[test]
fn a_fault_of_a_site_is_its_alert_and_a_fault_of_a_rule_is_the_rules() {
    let mut story = Story::new("uncertain_for = '20s'");
    story.reason = Some(Reason::Incomplete(SiteId(0), Caveat::InputBlocked));
    story.expect(0, "", &["+SafezoneSiteFaulty oslo"]);
    story.reason = Some(Reason::Undefined(Undefined::TooFewRecords));
    story.expect(10, "", &["-SafezoneSiteFaulty oslo"]);
    story.expect(30, "", &["+SafezoneUncertain"]);
    story.reason = None;
    story.expect(31, "", &["-SafezoneUncertain"]);
}

#[test]
fn a_group_with_no_value_pages_no_sooner_than_one_that_is_across() {
    let mut story = Story::new("by = ['key']\nfor = '1m'");
    story.reason = Some(Reason::OUT_OF_DOMAIN);
    [0, 59].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.expect(60, "", &["+SafezoneUncertain"]);
}

#[test]
fn another_sites_absence_neither_hides_a_faulty_site_nor_closes_a_rules_ticket() {
    let mut story = Story::new("");
    story.reason = Some(Reason::Incomplete(SiteId(0), Caveat::TooManyGroups));
    story.expect(0, "", &["+SafezoneUncertain"]);
    story.reason = Some(Reason::MissingSites);
    story.expect(1, "", &[]);
    story.oslo.fault = Some(Caveat::InputBlocked);
    story.expect(60, "", &["+SafezoneSiteFaulty oslo"]);
    story.reason = None;
    story.expect(61, "", &["-SafezoneUncertain"]);
}

#[test]
fn a_missing_site_does_not_close_the_ticket_of_a_rule_with_too_few_records() {
    let mut story = Story::new("");
    let too_few = Some(Reason::Undefined(Undefined::TooFewRecords));
    story.reason = too_few.clone();
    story.expect(0, "", &["+SafezoneUncertain"]);
    story.reason = Some(Reason::MissingSites);
    story.expect(1, "", &[]);
    story = story.successor(2);
    story.expect(2, "", &[]);
    story.reason = too_few;
    story.expect(3, "", &[]);
    story.reason = None;
    story.expect(4, "", &["-SafezoneUncertain"]);
}

#[test]
fn a_rule_that_has_no_status_for_a_while_keeps_its_ticket() {
    let mut story = Story::new("");
    story.has_statuses = false;
    story.expect(0, "", &[]);
    (story.has_statuses, story.reason) = (true, Some(Reason::Undefined(Undefined::TooFewRecords)));
    story.expect(1, "", &["+SafezoneUncertain"]);
    story.has_statuses = false;
    story.expect(2, "", &[]);
    (story.has_statuses, story.reason) = (true, None);
    story.expect(3, "", &["-SafezoneUncertain"]);
}

#[test]
fn a_group_of_a_field_that_starts_with_a_digit_has_a_label_that_alertmanager_takes() {
    let config = "fields = { 3ds = { type = 'string' } }\nrule = [{ name = 'r', value = 'count()', above = 1, by = ['3ds'] }]";
    let (set, group) = (RuleSet::parse(config).unwrap(), Group([("3ds".into(), "yes".into())].into()));
    let labels = labels::of_rule(Kind::Crossing, &set.rules()[0], &group, &Default::default());
    assert_eq!(labels.to_map().keys().collect::<Vec<_>>(), ["alertname", "group_3ds", "rule"]);
    assert_eq!(labels::group_in(&labels, &set.rules()[0]), group);
}

#[test]
fn an_uncertain_rule_is_not_described_as_if_it_had_fired() {
    let mut story = Story::new("annotations = { summary = 'Bad.', description = 'Very.', runbook = 'r' }");
    story.reason = Some(Reason::Undefined(Undefined::TooFewRecords));
    story.expect(0, "", &["+SafezoneUncertain"]);
    assert_eq!(story.first_alert().annotations.to_map().keys().collect::<Vec<_>>(), ["runbook"]);
}

#[test]
fn applying_a_rule_pages_only_if_its_window_is_slow_to_fill() {
    let mut story = Story::new("");
    let filling = Some(Reason::Incomplete(SiteId(0), Caveat::Filling));
    for (at_s, reason) in [(0, &filling), (2, &None), (20, &filling), (29, &filling)] {
        story.reason.clone_from(reason);
        story.expect(at_s, "", &[]);
    }
    story.expect(30, "", &["+SafezoneUncertain"]);
}

#[test]
fn a_rule_that_goes_blind_gets_its_ticket_although_a_sites_trouble_hides_the_reason() {
    for (hiding, blind) in [
        (Reason::MissingSites, Reason::NoKeys(SiteId(0))),
        (
            Reason::Incomplete(SiteId(1), Caveat::LostInput),
            Reason::Incomplete(SiteId(0), Caveat::TooManyGroups),
        ),
    ] {
        let mut story = Story::new("by = ['key']");
        story.reason = Some(hiding);
        story.expect(0, "", &[]);
        story.expect(60, "", &[]);
        story.blind_rules.insert("narrow".into(), blind.clone());
        story.expect(61, "", &["+SafezoneUncertain"]);
        story.reason = Some(blind);
        story.expect(62, "", &[]);
        story.reason = None;
        story.expect(63, "", &["-SafezoneUncertain"]);
    }
}

#[test]
fn short_spells_of_blindness_beside_a_missing_site_do_not_add_up_to_uncertain_for() {
    let mut story = Story::new("by = ['key']\nuncertain_for = '20s'");
    story.reason = Some(Reason::MissingSites);
    let at = |at_s| {
        let blind = ("narrow".into(), Reason::Incomplete(SiteId(0), Caveat::TooManyGroups));
        story.blind_rules = BTreeMap::from_iter((at_s % 25 < 3 || (50..75).contains(&at_s)).then_some(blind));
        story.at(at_s, None).pop().map(|page| format!("{page} at {at_s}"))
    };
    assert_eq!(
        Vec::from_iter((0..110).filter_map(at)),
        ["+SafezoneUncertain at 70", "-SafezoneUncertain at 80"]
    );
}

#[test]
fn the_absence_of_the_site_at_which_a_rule_is_blind_does_not_put_off_its_ticket() {
    let mut story = Story::new("by = ['key']\nuncertain_for = '20s'");
    let blind = Some(Reason::Incomplete(SiteId(0), Caveat::TooManyGroups));
    story.reason = blind.clone();
    story.expect(0, "", &[]);
    (story.reason, story.oslo.present) = (Some(Reason::MissingSites), false);
    story.expect(15, "", &[]);
    story = story.successor(15);
    [15, 19].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    (story.reason, story.oslo.present) = (blind, true);
    story.expect(20, "", &["+SafezoneUncertain"]);
}

#[test]
fn coordinators_that_stay_too_far_apart_raise_one_ticket() {
    let mut story = Story::new("");
    story.too_far_apart = Some("they are up to 80 ms apart".into());
    story.expect(0, "", &[]);
    story.expect(10, "", &["+SafezoneCoordinatorsTooFarApart"]);
    story.expect(20, "", &[]);
    story.too_far_apart = None;
    story.expect(29, "", &[]);
    story.expect(30, "", &["-SafezoneCoordinatorsTooFarApart"]);
}

fn lately(accepted: u64, rejected: u64, late: u64) -> Option<InputHealth> {
    Some(InputHealth {
        sources: Default::default(),
        recent: RecentInput { accepted, rejected, late, unreadable: 0 },
        ..InputHealth::default()
    })
}

#[test]
fn input_that_stops_or_is_turned_away_is_an_alert_but_a_stray_bad_record_is_not() {
    let mut story = Story::new("");
    let mut report = |at_s, rejected, idle_ticks, pages| {
        story.oslo.input = lately(3_000_000, rejected, 0).map(|input| InputHealth { idle_ticks, ..input });
        story.oslo.position += u64::from(idle_ticks == 0);
        story.expect(at_s, "", pages);
    };
    report(0, 0, 0, &[]);
    report(10, 10, 0, &[]);
    report(20, 11_000, 0, &["+SafezoneRecordsRejected oslo"]);
    report(317, 11_000, 299, &[]);
    report(320, 0, 300, &["-SafezoneRecordsRejected oslo", "+SafezoneInputStopped oslo"]);
    report(330, 0, 0, &["-SafezoneInputStopped oslo"]);
}

#[test]
fn the_share_of_rejected_records_that_opens_a_ticket_depends_neither_on_the_rules_nor_on_how_often_a_site_reports()
 {
    for (every_s, counted_per_s) in [(1, 10_000.0), (1, 2500.0), (3, 0.0), (10, 10_000.0)] {
        // The site takes 10,000 records a second.
        for (per_s, tickets) in [(5, 0), (9, 0), (12, 1)] {
            let mut story =
                Story::new("[[rule]]\nname = 'budget'\nvalue = 'count()'\nabove = 1\nwindow = '30d'");
            story.oslo.records_per_s = counted_per_s;
            let report = |at_s| {
                story.oslo.input = lately(10_000 * at_s, per_s * at_s, 0);
                story.at(at_s, None)
            };
            let pages = (0..60).step_by(every_s).flat_map(report);
            assert_eq!(pages.count(), tickets, "{per_s} a second, reported every {every_s} s");
        }
    }
}

#[test]
fn records_that_are_turned_away_just_before_a_takeover_open_a_ticket() {
    let mut story = Story::new("");
    story.expect(0, "", &[]);
    story = story.successor(1);
    story.oslo.input = lately(3_000_000, 0, 30_000);
    story.expect(2, "", &["+SafezoneRecordsRejected oslo"]);
}

#[test]
fn a_quiet_site_that_turns_away_each_record_as_it_comes_is_an_alert() {
    let mut story = Story::new("");
    let mut report = |rejected| {
        story.oslo.input = lately(0, rejected, 0);
        story.at(10 * rejected, None)
    };
    assert_eq!(Vec::from_iter((0..30).flat_map(&mut report)), ["+SafezoneRecordsRejected oslo"]);
}

/// Alertmanager leaves such a label out, so its list would never match the alert.
#[test]
fn an_alert_has_no_label_with_an_empty_value() {
    let mut story = Story::new("labels = { team = '' }");
    story.expect(0, "firing", &["+narrow"]);
    assert_eq!(
        Vec::from_iter(story.first_alert().labels.to_map().keys().cloned()),
        ["alertname", "incident", "rule"]
    );
}

#[test]
fn a_site_whose_records_are_all_late_is_not_said_to_get_none() {
    for (late, words) in [(5, "no records are reaching it"), (6, "too old to count")] {
        let mut story = Story::new("");
        story.oslo.input = Some(InputHealth { late: 5, ..InputHealth::default() });
        story.catch_up(0);
        story.oslo.input = Some(InputHealth { late, idle_ticks: 300, ..InputHealth::default() });
        story.catch_up(30);
        let summary = &story.first_alert().evidence.summary;
        assert!(summary.contains(words), "{summary}");
    }
}

#[test]
fn an_alert_keeps_its_labels_through_an_edit_and_resolves_if_its_rule_is_removed() {
    let mut story = Story::new("");
    story.expect(0, "firing", &["+narrow"]);
    story.news.stored.rules.set = rules("labels = { team = 'edge' }\nannotations = { note = 'new' }");
    story = story.successor(1);
    story.expect(1, "firing", &[]);
    assert_eq!(
        (story.first_alert().labels.get("team"), &story.first_alert().annotations["note"]),
        (None, "new")
    );
    story.expect(2, "safe", &["-narrow"]);
    story.expect(3, "firing", &["+narrow"]);
    assert!(story.open_alerts().any(|alert| &alert.labels["team"] == "edge"));
    story = story.successor(4);
    story.news.stored.rules.set =
        Arc::new(RuleSet::parse(&rules("").source().replace("narrow", "other")).unwrap());
    story.expect(4, "", &["-narrow"]);
}

#[test]
fn a_silence_matches_the_open_page_and_the_next_although_labels_are_edited() {
    let mut story = Story::new("labels = { team = 'old' }");
    story.paging.book.fleet = Some("ours".into());
    story.expect(0, "firing", &["+narrow"]);
    story.news.stored.rules.set = rules("labels = { team = 'new' }");
    story.expect(1, "firing", &[]);
    assert_eq!(&story.first_alert().labels["team"], "old");
    let (alertmanager, fleet_name) = (vec!["http://am".parse().unwrap()], Some("ours".into()));
    let args = NotifyArgs { alertmanager, fleet_name, ..NotifyArgs::default() };
    let rule = &story.news.stored.rules.set.rules()[0];
    let form = crate::Silences::new(&args, "").form_url(rule, &Group::default()).unwrap();
    let (_, filter) = form_urlencoded::parse(form.as_bytes()).next().unwrap();
    assert_eq!(filter, r#"{rule="narrow",safezone_fleet="ours"}"#);
    assert_eq!(args.links(Vec::new()).silence(&story.first_alert()), Some(form));
}

#[test]
fn ten_thousand_groups_that_fire_and_resolve_before_any_page_leaves_lose_none() {
    let mut story = Story::new("by = ['key']");
    for status_name in ["firing", "safe"] {
        (0..10_000).for_each(|key| story.store_group(0, &key.to_string(), status_name));
    }
    story.catch_up(0);
    assert_eq!(story.successor(0).at(0, None).len(), 20_000);
}

proptest! {
    #[test]
    fn a_new_leader_that_replays_from_any_saved_state_pages_as_the_old_one_would_have(
        status_names in prop::collection::vec(
            prop::sample::select(&["safe", "firing", "uncertain", "partly-safe", "partly-across", "partly-over", "held", "replaced"][..]),
            1..40,
        ),
        saved_after in any::<prop::sample::Index>(),
    ) {
        let (mut old, mut new) = (Story::new(""), Story::new(""));
        for (now_s, status_name) in (0..).zip(&status_names) {
            old.store(now_s, status_name);
            old.catch_up(now_s);
            if now_s == saved_after.index(status_names.len()) as u64 {
                new = old.successor(now_s);
            }
        }
        new.news = old.news.clone();
        new.catch_up(40);
        let words = |story: &Story| story.waiting(&receiver()).into_iter().map(|it| Alert { fleet: None, ..Alert::clone(&it.alert) }).collect_vec();
        prop_assert_eq!(words(&new), words(&old));
    }
}

/// A rule is UNCERTAIN for this reason, but for a site's absence from 15 to 18 s, in which a new leader begins.
fn with_a_site_away_at_a_takeover(reason: Reason) -> Story {
    let mut story = Story::new("uncertain_for = '20s'");
    story.reason = Some(reason.clone());
    story.expect(0, "", &[]);
    story = story.successor(15);
    story.reason = Some(Reason::MissingSites);
    [15, 16].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.reason = Some(reason);
    story.expect(18, "", &[]);
    story
}

#[test]
fn a_site_that_is_away_at_a_takeover_does_not_restart_the_wait_of_an_uncertain_rule() {
    let mut story = with_a_site_away_at_a_takeover(Reason::Undefined(Undefined::TooFewRecords));
    story.expect(20, "", &["+SafezoneUncertain"]);
}

#[test]
fn a_site_that_is_away_at_a_takeover_still_restarts_the_wait_for_a_window_to_fill() {
    let mut story = with_a_site_away_at_a_takeover(Reason::Incomplete(SiteId(0), Caveat::Filling));
    story.expect(37, "", &[]);
    story.expect(38, "", &["+SafezoneUncertain"]);
}

#[test]
fn a_group_resolves_although_the_history_has_forgotten_its_recovery() {
    let mut story = Story::new("by = ['key']");
    ["acme", "bolt"].into_iter().for_each(|key| story.store_group(0, key, "firing"));
    story.expect(0, "", &["+narrow acme", "+narrow bolt"]);
    story.store_group(1, "acme", "safe");
    story.news.changes.pop();
    story.news.stored.term = Term(1);
    story.expect(2, "", &["-narrow acme"]);
}
