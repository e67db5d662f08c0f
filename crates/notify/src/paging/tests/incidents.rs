//! One incident is one page.

use super::*;

/// The pages of these steps, each with its label `incident`. A new leader takes over before each.
fn pages_of(steps: &[&str]) -> Vec<String> {
    let mut story = Story::new("");
    for (at_s, step) in (0..).zip(steps) {
        story = story.successor(at_s);
        story.store(at_s, step);
        story.catch_up(at_s);
    }
    story
        .waiting(&receiver())
        .iter()
        .map(|it| format!("{} {}", describe(&it.alert), &it.alert.labels["incident"]))
        .collect()
}

#[test]
fn an_incident_pages_once_under_its_rules_name_whichever_sites_come_and_go() {
    let churn = ["partly-across", "firing", "uncertain", "partly-across", "partly-safe", "held", "firing"];
    for (first, last) in [("firing", "partly-over"), ("partly-across", "safe")] {
        assert_eq!(pages_of(&[&[first][..], &churn, &[last]].concat()), ["+narrow 1", "-narrow 1"]);
    }
}

#[test]
fn each_incident_has_a_page_of_its_own() {
    assert_eq!(
        pages_of(&["partly-across", "partly-over", "firing"]),
        ["+narrow 1", "-narrow 1", "+narrow 3"]
    );
}

#[test]
fn an_incident_that_replaces_a_held_one_pages_before_that_resolves() {
    let pages = pages_of(&["firing", "held", "replaced", "safe"]);
    assert_eq!(pages, ["+narrow 1", "+narrow 3", "-narrow 1", "-narrow 3"]);
}

#[test]
fn a_held_page_keeps_its_evidence_and_says_which_site_it_waits_for() {
    let mut story = Story::new("");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "held", &[]);
    let Evidence { value, waiting, incomplete, .. } = story.first_alert().evidence.clone();
    assert_eq!((value, incomplete.as_deref()), (Some(0.25), Some("oslo is missing")));
    let waiting = waiting.unwrap();
    assert!(
        waiting.contains("data from oslo.") && waiting.ends_with("maintenance oslo --for 2h"),
        "{waiting}"
    );
    story.expect(2, "firing", &[]);
    let evidence = &story.first_alert().evidence;
    assert_eq!([&evidence.waiting, &evidence.incomplete], [&None; 2]);
}

#[test]
fn a_finding_that_opens_no_incident_pages_nobody() {
    let mut story = Story::new("");
    story.store(0, "partly-across");
    story.news.changes[0].incident = None;
    story.expect(0, "", &[]);
}

#[test]
fn a_key_that_is_not_watched_raises_a_ticket_whatever_else_fires() {
    let mut story = Story::new("by = ['key']");
    story.store_group(0, "acme", "firing");
    story.reason = Some(Reason::Incomplete(SiteId(0), Caveat::TooManyGroups));
    story.expect(0, "firing", &["+narrow acme", "+SafezoneUncertain"]);
}

#[test]
fn a_store_that_is_behind_is_a_ticket_at_once_and_blames_no_site() {
    let mut story = Story::new("");
    let lost = Some((SiteId(0), safezone_protocol::Edition::default()));
    story.news.stored.lineage = Arc::new(safezone_protocol::Lineage { lost, ..Default::default() });
    (story.reason, story.oslo.present) = (Some(Reason::StoreBehind(SiteId(0))), false);
    assert_eq!(story.at(1, None).len(), 1);
    assert!(story.first_alert().evidence.summary.contains("StoreBehind"));
    story.expect(600, "", &[]);
    // The rule names no reason while it fires.
    story.reason = None;
    story.expect(1_200, "", &[]);
}

#[test]
fn labelling_a_missing_site_neither_restarts_its_wait_nor_closes_its_ticket() {
    let label = |story: &mut Story, owner: &str| {
        Arc::make_mut(&mut story.news.stored.fleet).sites[0].labels.insert("owner".into(), owner.into());
    };
    let mut story = Story::new("");
    story.oslo.present = false;
    story.expect(0, "", &[]);
    label(&mut story, "ann");
    story.expect(2, "", &[]);
    story = story.successor(3);
    label(&mut story, "bob");
    story.expect(5, "", &["+SafezoneSiteMissing oslo"]);
    label(&mut story, "cyd");
    [6, 20].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story = story.successor(21);
    [21, 40].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    assert_eq!(&story.first_alert().labels["site_owner"], "bob");
    story.oslo.present = true;
    story.expect(43, "", &["-SafezoneSiteMissing oslo"]);
}

#[test]
fn a_site_that_goes_missing_keeps_its_other_tickets_until_it_is_seen_to_be_well() {
    let mut story = Story::new("");
    let troubled = |story: &mut Story, is_so: bool| {
        story.oslo.is_mostly_late = is_so;
        story.oslo.input = Some(InputHealth { idle_ticks: 300 * u64::from(is_so), ..InputHealth::default() });
    };
    troubled(&mut story, true);
    story.expect(0, "", &["+SafezoneInputStopped oslo", "+SafezoneSiteFaulty oslo"]);
    troubled(&mut story, false);
    story.oslo.present = false;
    [1, 5].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.expect(6, "", &["+SafezoneSiteMissing oslo"]);
    story = story.successor(7);
    [7, 60].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.oslo.present = true;
    story.expect(
        63,
        "",
        &["-SafezoneInputStopped oslo", "-SafezoneSiteFaulty oslo", "-SafezoneSiteMissing oslo"],
    );
    troubled(&mut story, true);
    story.expect(64, "", &["+SafezoneInputStopped oslo", "+SafezoneSiteFaulty oslo"]);
}

#[test]
fn a_restart_that_forgets_how_long_input_has_been_stopped_does_not_close_its_ticket() {
    let mut story = Story::new("");
    story.oslo.input = Some(InputHealth { idle_ticks: 300, ..InputHealth::default() });
    story.expect(0, "", &["+SafezoneInputStopped oslo"]);
    story.oslo.input = Some(InputHealth::default());
    [1, 10].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.oslo.position += 1;
    story.expect(13, "", &["-SafezoneInputStopped oslo"]);
}

#[test]
fn an_edit_of_a_rules_labels_does_not_close_its_ticket() {
    let mut story = Story::new("");
    story.reason = Some(Reason::Undefined(Undefined::TooFewRecords));
    story.expect(0, "", &["+SafezoneUncertain"]);
    story.news.stored.rules.set = rules("labels = { team = 'edge' }");
    story.expect(1, "", &[]);
    story.reason = None;
    story.expect(2, "", &["-SafezoneUncertain"]);
}

#[test]
fn a_ticket_that_a_clock_dated_in_the_future_opens_and_ends_by_the_right_time() {
    for seen_s in [&[86_400][..], &[86_400, 86_410]] {
        let mut story = Story::new("");
        story.oslo.present = false;
        seen_s.iter().for_each(|at_s| story.catch_up(*at_s));
        story = story.successor(86_410);
        [20, 25].into_iter().for_each(|at_s| story.catch_up(at_s));
        story.oslo.present = true;
        story.expect(30, "", &["+SafezoneSiteMissing oslo", "-SafezoneSiteMissing oslo"]);
        assert_eq!(story.first_alert().ends_at_unix_ms, Some(30_000));
    }
}

#[test]
fn a_restart_that_forgets_rejected_records_does_not_close_their_ticket() {
    let mut story = Story::new("");
    let recent = RecentInput { rejected: 100_000, ..RecentInput::default() };
    story.oslo.input = Some(InputHealth { rejected: 100_000, recent, ..InputHealth::default() });
    story.expect(0, "", &["+SafezoneRecordsRejected oslo"]);
    story.oslo.input = Some(InputHealth::default());
    [1, 10, 299].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.expect(303, "", &["-SafezoneRecordsRejected oslo"]);
}

#[test]
fn a_page_that_is_not_across_names_the_sites_that_are_missing_now() {
    let mut story = Story::new("");
    story.expect(0, "partly-across", &["+narrow"]);
    let reason = Reason::Undefined(Undefined::TooFewRecords);
    story.store_change(1, Group::default(), Status::Uncertain { reason, missing: Vec::new(), partial: None });
    story.expect(1, "", &[]);
    assert_eq!(story.first_alert().evidence.missing_sites, [""; 0]);
}

#[test]
fn the_resolution_of_a_forgotten_key_speaks_of_no_wait() {
    let mut story = Story::new("by = ['key']");
    story.store_group(0, "acme", "firing");
    story.store_change(1, key("acme"), Status::Safe(Decision { across: false, ..decision(true) }));
    story.expect(1, "", &["+narrow acme", "-narrow acme"]);
    assert!(story.first_alert().evidence.summary.ends_with("but it is no longer watched"));
}

#[test]
fn a_rule_that_is_added_gets_no_ticket_for_ten_seconds_whatever_it_lacks() {
    let mut story = Story::new("");
    let added = std::mem::replace(&mut story.news.stored.rules.set, Arc::new(RuleSet::parse("").unwrap()));
    story.expect(0, "", &[]);
    (story.news.stored.rules.set, story.reason) = (added, Some(Reason::Undefined(Undefined::TooFewRecords)));
    [5, 14].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.expect(15, "", &["+SafezoneUncertain"]);
}

#[test]
fn a_crossing_that_may_not_page_yet_is_a_ticket_which_outlasts_a_takeover() {
    let mut story = Story::new("labels = { team = 'edge' }");
    story.is_unconfirmed = true;
    story.expect(0, "", &["+SafezoneUnconfirmed"]);
    let Alert { kind, labels, .. } = story.first_alert();
    assert_eq!(
        (serde_json::json!(kind), &labels["rule"], &labels["team"]),
        ("unconfirmed".into(), "narrow", "edge")
    );
    story = story.successor(1);
    story.has_statuses = false;
    story.expect(1, "", &[]);
    story.has_statuses = true;
    story.expect(2, "partly-across", &["+narrow", "-SafezoneUnconfirmed"]);
}

#[test]
fn a_series_gives_its_page_those_of_its_labels_that_the_rule_has_not_taken() {
    let config = "fields.__series__.type = 'string'\n[[rule]]\nname = 'errors'\nvalue = 'count()'\nabove = 1\nby = ['__series__']\n\
                  labels = { alertname = 'E', team = 'x' }";
    let (set, group) = (
        RuleSet::parse(config).unwrap(),
        Group([("__series__".into(), r#"{job="api", rule="r", team="y"}"#.into())].into()),
    );
    let labels = labels::of_rule(Kind::Crossing, &set.rules()[0], &group, &Default::default());
    assert_eq!(["alertname", "job", "team", "rule"].map(|name| &labels[name]), ["E", "api", "x", "errors"]);
}
