//! One incident is one page.

use super::*;

const PARTIAL_FIRES: &str = "+SafezonePartialFinding";
const PARTIAL_RESOLVES: &str = "-SafezonePartialFinding";

#[test]
fn sites_that_come_and_go_page_no_open_incident_again() {
    let mut story = Story::new("resolve_on_partial = true");
    story.expect(0, "firing", &["+narrow"]);
    for status_name in
        ["partly-across", "firing", "uncertain", "partly-across", "safe-at-fewer-sites", "firing"]
    {
        story.expect(1, status_name, &[]);
    }
    story.expect(2, "safe", &["-narrow"]);
}

#[test]
fn a_partial_finding_stays_open_when_it_is_confirmed_and_the_rules_own_alert_says_that_it_has_paged() {
    let mut story = Story::new("");
    story.expect(0, "partly-across", &[PARTIAL_FIRES]);
    story.expect(1, "firing", &["+narrow"]);
    let own = story.paging.alerts().find(|alert| alert.kind == Kind::Crossing).unwrap();
    assert_eq!(own.labels["paged_as"], "SafezonePartialFinding");
    story = story.successor(2);
    ["partly-across", "firing"].into_iter().for_each(|status_name| story.expect(2, status_name, &[]));
    story.expect(3, "safe", &["-narrow", PARTIAL_RESOLVES]);
}

#[test]
fn a_second_incident_while_a_site_is_down_pages_and_only_safe_resolves_the_first() {
    let mut story = Story::new("");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "partly-across", &[]);
    story = story.successor(2);
    story.expect(2, "partly-safe", &[]);
    let waiting = story.first_alert().evidence.waiting.clone().unwrap();
    assert!(waiting.ends_with("safezone sites maintenance oslo --for 2h"), "{waiting}");
    story = story.successor(3);
    story.expect(3, "safe-at-fewer-sites", &[]);
    story.expect(4, "partly-across", &[PARTIAL_FIRES]);
    assert!(story.paging.alerts().all(|alert| alert.evidence.waiting.is_none()));
    story.expect(5, "partly-safe", &[PARTIAL_RESOLVES]);
    story.expect(6, "firing", &[PARTIAL_FIRES]);
    story.expect(7, "uncertain", &[]);
    story.expect(9000, "", &[]);
    story.expect(9001, "safe", &["-narrow", PARTIAL_RESOLVES]);
}

#[test]
fn resolve_on_partial_resolves_at_a_turn_and_a_crossing_after_it_pages_again() {
    let mut story = Story::new("resolve_on_partial = true");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "partly-across", &[]);
    story.expect(2, "partly-safe", &["-narrow"]);
    story.expect(3, "partly-across", &[PARTIAL_FIRES]);
    story.expect(4, "partly-safe", &[PARTIAL_RESOLVES]);
    story.expect(5, "firing", &["+narrow"]);
}

#[test]
fn setting_resolve_on_partial_resolves_an_alert_that_only_waits_for_a_site() {
    let mut story = Story::new("");
    story.expect(0, "firing", &["+narrow"]);
    ["partly-across", "partly-safe"].into_iter().for_each(|status_name| story.expect(1, status_name, &[]));
    story.news.stored.rules.set = rules("resolve_on_partial = true");
    story.expect(2, "", &["-narrow"]);
}

#[test]
fn a_site_that_takes_the_failures_with_it_resolves_nothing() {
    let mut story = Story::new("resolve_on_partial = true\nkeep_firing_for = '1m'");
    story.expect(0, "firing", &["+narrow"]);
    for status_name in ["partly-safe", "firing", "partly-held", "partly-safe", "firing"] {
        story.expect(1, status_name, &[]);
    }
    story.expect(2, "safe", &["-narrow"]);
    story.expect(3, "partly-across", &[PARTIAL_FIRES]);
    story.expect(4, "safe-at-fewer-sites", &[]);
    story.expect(5, "across-at-fewer-sites", &[]);
    story.expect(6, "safe-at-fewer-sites", &[PARTIAL_RESOLVES]);
}

#[test]
fn a_partial_finding_whose_wait_begins_again_has_not_turned_back() {
    let mut story = Story::new("for = '1m'");
    story.expect(0, "partly-across", &[PARTIAL_FIRES]);
    let partial = Some(Decision { across: false, ..decision(true) });
    let pending = Status::Uncertain { reason: Reason::MissingSites, missing: vec![SiteId(0)], partial };
    story.store_change(1, Group::default(), pending);
    story.expect(1, "", &[]);
    story.expect(61, "partly-across", &[]);
}

#[test]
fn a_partial_finding_turns_back_when_its_silent_key_is_forgotten() {
    let mut story = Story::new("by = ['key']");
    story.store_group(0, "a", "partly-across");
    story.expect(0, "", &["+SafezonePartialFinding a"]);
    let unseen = Some(safezone_protocol::Unseen::ForgottenKey);
    let partial = Some(Decision { across: false, unseen, ..decision(true) });
    let forgotten = Status::Uncertain { reason: Reason::MissingSites, missing: vec![SiteId(0)], partial };
    story.store_change(1, key("a"), forgotten);
    story.expect(1, "", &["-SafezonePartialFinding a"]);
}

#[test]
fn an_alert_that_keep_firing_for_holds_when_a_site_returns_is_no_new_incident() {
    let mut story = Story::new("keep_firing_for = '1m'");
    story.expect(0, "firing", &["+narrow"]);
    for status_name in ["partly-across", "partly-safe", "held", "partly-held", "partly-safe"] {
        story.expect(1, status_name, &[]);
    }
    story.expect(2, "partly-across", &[PARTIAL_FIRES]);
}

#[test]
fn a_failover_during_keep_firing_for_does_not_hide_the_next_incident() {
    let mut story = Story::new("keep_firing_for = '1m'");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "partly-across", &[]);
    story = story.successor(2);
    story.expect(2, "partly-held", &[]);
    story.expect(61, "partly-safe", &[]);
    story.expect(62, "partly-across", &[PARTIAL_FIRES]);
}

#[test]
fn a_group_whose_sites_are_all_on_maintenance_pages_nobody() {
    let mut story = Story::new("by = ['key']");
    let cut = Arc::new(Cut { excluded: vec![SiteId(0)], ..Cut::default() });
    let partial = Some(Decision { cut, ..decision(true) });
    story.store_change(
        0,
        key("eu"),
        Status::Uncertain { reason: Reason::MissingSites, missing: Vec::new(), partial },
    );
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
    assert_eq!(story.first_alert().labels["site_owner"], "bob");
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

/// Every coordinator has started afresh, on a store that has paged nobody.
fn after_a_cold_start(rule_tail: &str) -> Story {
    let mut story = Story::new(rule_tail);
    let takeover = Takeover { term: Term(1), first_term: Term(1), after_outage: true, ..Takeover::default() };
    let notes = Notes { receivers: [(RECEIVER.into(), Default::default())].into(), ..Notes::default() };
    let (news, explain) = (story.news.clone(), |_: &Reason, _: &[SiteId]| String::new());
    story.paging = PagingState::take_over_uncrowded(notes, takeover, Bounds::default(), news, explain).0;
    story.news.stored.epoch = Epoch::start_of(Term(1));
    story
}

/// Whether a webhook holds any page open, if it was paged for `firing` and then for these statuses on a new store.
fn is_left_open(statuses: &[&str]) -> bool {
    let mut open = BTreeMap::new();
    for (mut story, statuses) in [(Story::new(""), &["firing"][..]), (after_a_cold_start(""), statuses)] {
        (0..).zip(statuses).for_each(|(at_s, status_name)| story.store(at_s, status_name));
        story.catch_up(3);
        let pages = story.waiting(RECEIVER).into_iter();
        open.extend(pages.map(|page| (page.alert.labels.clone(), page.alert.is_firing())));
    }
    open.values().any(|is_open| *is_open)
}

#[test]
fn a_page_that_a_new_store_knows_only_as_a_partial_finding_resolves_at_the_webhook() {
    assert!(!is_left_open(&["partly-across", "firing", "safe"]), "the first page is never resolved");
    assert!(!is_left_open(&["partly-across", "safe"]), "the first page is never resolved");
}

/// A known issue: see journal/bug-one-to-three-strands-webhook-page.md.
#[test]
#[should_panic(expected = "the first page is never resolved")]
fn a_page_that_a_new_store_lacks_resolves_although_its_incident_ends_before_the_last_site_is_back() {
    assert!(!is_left_open(&["partly-across", "partly-safe", "safe"]), "the first page is never resolved");
}

/// The same known issue.
#[test]
#[should_panic(expected = "the first page is never resolved")]
fn a_page_that_a_new_store_lacks_resolves_although_a_site_is_away_again_when_its_incident_ends() {
    let statuses = ["partly-across", "firing", "partly-across", "partly-safe", "safe"];
    assert!(!is_left_open(&statuses), "the first page is never resolved");
}

#[test]
fn a_page_from_before_a_cold_start_resolves_only_at_safe_and_the_next_incidents_page_as_usual() {
    let mut story = after_a_cold_start("");
    story.expect(0, "uncertain", &[]);
    story = story.successor(1);
    story.expect(1, "partly-across", &[PARTIAL_FIRES]);
    story.expect(2, "safe-at-fewer-sites", &[]);
    story = story.successor(3);
    story.expect(3, "firing", &["+narrow"]);
    story.expect(4, "safe", &["-narrow", PARTIAL_RESOLVES, "-narrow"]);
    assert_eq!(story.paging.snapshot(|_| true).alerts.len(), 2, "Alertmanager is sent a third alert");
    story.expect(5, "firing", &["+narrow"]);
    story.expect(6, "safe", &["-narrow"]);
    story.expect(7, "partly-across", &[PARTIAL_FIRES]);
    story.expect(8, "safe", &[PARTIAL_RESOLVES]);
}

#[test]
fn a_receiver_that_refuses_the_resolution_of_an_alert_that_it_never_had_is_paged_for_the_next_incident() {
    let mut story = after_a_cold_start("");
    (0..).zip(["partly-across", "safe", "firing"]).for_each(|(at_s, name)| story.store(at_s, name));
    story.catch_up(3);
    let checkpoint = story.paging.save(3000, Term(1)).outline();
    story.paging.checkpoint_saved(checkpoint);
    let mut held = BTreeMap::new();
    for now_ms in (0..100).map(|nth| nth * 1000) {
        let Some(page) = story.paging.next_page(RECEIVER, now_ms) else { continue };
        let was_open = held.insert(page.alert.labels.clone(), page.alert.is_firing()) == Some(true);
        let outcome = if was_open || page.alert.is_firing() { Outcome::Taken } else { Outcome::Refused(500) };
        if story.paging.settle(RECEIVER, now_ms, &page, outcome) == Outcome::Taken {
            let progress = story.paging.progress(RECEIVER);
            story.paging.progress_saved(RECEIVER, progress.deliveries);
        }
    }
    assert!(held.values().any(|is_open| *is_open) && story.waiting(RECEIVER).is_empty());
}

#[test]
fn a_safe_that_only_waits_out_its_for_resolves_no_page_from_before_a_cold_start() {
    let mut story = after_a_cold_start("for = '1m'");
    story.expect(0, "partly-across", &[PARTIAL_FIRES]);
    story.store_change(1, Group::default(), Status::Safe(Decision { across: false, ..decision(true) }));
    story.expect(1, "", &[PARTIAL_RESOLVES]);
}

#[test]
fn only_the_groups_that_page_before_their_rule_is_certain_resolve_a_page_from_before_a_cold_start() {
    let mut story = after_a_cold_start("by = ['key']");
    story.store_group(0, "a", "partly-across");
    story.expect(0, "partly-across", &["+SafezonePartialFinding a"]);
    story.store_group(1, "a", "firing");
    story.expect(1, "firing", &["+narrow a"]);
    story.store_group(2, "b", "partly-across");
    story.expect(2, "partly-across", &["+SafezonePartialFinding b"]);
    ["a", "b"].into_iter().for_each(|key| story.store_group(3, key, "safe"));
    let pages = ["-narrow a", "-SafezonePartialFinding a", "-narrow a", "-SafezonePartialFinding b"];
    story.expect(3, "safe", &pages);
}
