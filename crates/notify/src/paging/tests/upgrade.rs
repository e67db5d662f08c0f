//! The notes of the releases that kept a queue.

use serde_json::{Value, json};

use super::*;

const OLD_PAGES: [&str; 2] = ["-SafezonePartialFinding", "-narrow"];

impl Story {
    /// A new leader that finds these notes.
    fn upgrade(&mut self, notes: &[(&str, Value)]) {
        let find = |name: String| {
            std::future::ready(notes.iter().find(|it| it.0 == name).map(|it| it.1.to_string().into_bytes()))
        };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let earlier = runtime.block_on(Earlier::load(find)).unwrap();
        self.paging.catch_up(0, self.news.read());
        self.paging.follow_earlier(earlier, 0);
        self.paging.take_over(takeover(0), |_| None);
    }
}

/// An incident paged as a partial finding, and was then confirmed, under a release that stored no incidents. Its stored state
/// has been given one if it `goes_on`.
fn upgraded(goes_on: bool) -> Story {
    let alert = |kind: &str, labels: Value| {
        json!({"kind": kind, "labels": labels, "annotations": {}, "starts_at_unix_ms": 1, "ends_at_unix_ms": null,
               "evidence": {"epoch": 1}, "may_have_paged": true})
    };
    let partial = alert("partial_finding", json!({"alertname": "SafezonePartialFinding", "rule": "narrow"}));
    let own = alert(
        "crossing",
        json!({"alertname": "narrow", "rule": "narrow", "paged_as": "SafezonePartialFinding"}),
    );
    let waits = json!([[{"alertname": "SafezoneSiteMissing", "site": "oslo"}, 0]]);
    let checkpoint = json!({"lineage": 7, "epoch": 1, "alerts": [partial], "last_page": 2, "waits": waits,
        "outboxes": {receiver(): {"pages": []}}, "partials": [[["narrow", {}], {"across": 5}]], "unjudged": ["narrow"]});
    let entries = json!([[3, {"alert": own}], [4, {"partial": [["narrow", {}], null]}]]);
    let recent =
        json!({"lineage": 7, "after": 2, "last_page": 4, "rules": {"narrow": [1, entries]}, "waits": waits});

    let mut story = Story::new("");
    story.store(0, if goes_on { "firing" } else { "uncertain" });
    story.upgrade(&[("pages", checkpoint), ("pages/recent", recent)]);
    story
}

#[test]
fn pages_with_no_incident_stay_open_as_they_are_until_their_incident_ends() {
    let mut story = upgraded(true);
    ["", "uncertain", "firing", "held"].into_iter().for_each(|step| story.expect(1, step, &[]));
    story = story.successor(2);
    story.expect(2, "partly-over", &OLD_PAGES);
    story.expect(3, "partly-across", &["+narrow"]);
}

#[test]
fn they_hide_no_later_incident() {
    let mut story = upgraded(true);
    story.expect(1, "held", &[]);
    story.expect(2, "replaced", &[&["+narrow"][..], &OLD_PAGES].concat());

    let mut story = upgraded(false);
    story.expect(1, "", &OLD_PAGES);
    story.expect(2, "partly-across", &["+narrow"]);
}

#[test]
fn the_wait_of_a_ticket_goes_on() {
    let mut story = upgraded(true);
    story.oslo.present = false;
    story.expect(5, "", &["+SafezoneSiteMissing oslo"]);
}

/// The page of the `nth` key, whose incident has that id.
fn page_of(nth: u64, ends_at_unix_ms: Option<u64>) -> Value {
    let labels = json!({"alertname": "narrow", "rule": "narrow", "key": nth.to_string(), "incident": nth.to_string(), "team": "old"});
    json!({"kind": "crossing", "labels": labels, "group": {"key": nth.to_string()}, "annotations": {}, "starts_at_unix_ms": 0,
           "ends_at_unix_ms": ends_at_unix_ms, "evidence": {"epoch": nth}, "fleet": "ours",
           "incident": {"id": nth, "started_at_unix_ms": 0, "phase": if nth == 1 { "unknown" } else { "open" }}})
}

fn with_keys_firing(keys: u64) -> Story {
    let mut story = Story::new("by = ['key']");
    (1..=keys).for_each(|nth| story.store_group(0, &nth.to_string(), "firing"));
    story
}

#[test]
fn the_first_releases_progress_is_the_number_of_the_last_page() {
    let page =
        |number: u64, nth| json!({"number": number, "epoch": 1, "alert": page_of(nth, None), "turn": 1});
    let note = json!({"epoch": 2, "alerts": [page_of(1, None), page_of(2, None)], "last_page": 9,
        "outboxes": {receiver(): {"pages": [page(9, 1), page(8, 2)], "last_turns": {"narrow": 2}}}});
    let mut story = with_keys_firing(2);
    story.upgrade(&[("pages", note), (&format!("delivered/{}", receiver()), json!(9))]);
    story.expect(1, "", &["+narrow 2"]);
}

#[test]
fn every_page_that_waited_in_the_queue_is_delivered_under_its_labels_and_its_id_and_no_other() {
    let mut story = with_keys_firing(5);
    ["2", "5"].into_iter().for_each(|key| story.store_group(0, key, "safe"));
    let page = |number: u64, nth, end| json!({"number": number, "epoch": 1, "alert": page_of(nth, end)});
    let alerts = [page_of(1, None), page_of(3, None), page_of(4, None), page_of(2, Some(1))];
    let outbox = json!({"pages": [page(2, 2, None), page(5, 2, Some(1))],
        "brief": [[1, 1, 0, true, "few"], [3, 3, 1, true, "storm"], [4, 4, 2, true, "few"]]});
    let checkpoint = json!({"head": {"left_out": ["narrow"]}, "lineage": 7, "epoch": 4, "ahead": {}, "alerts": alerts, "last_page": 5,
        "outboxes": {receiver(): outbox}, "unshown": [[page_of(2, None), page_of(2, Some(1))]]});
    let recent =
        json!({"lineage": 7, "last_page": 6, "rules": {"narrow": [6, [[6, {"page": page(6, 5, None)}]]]}});
    let progress =
        json!({"lineage": 7, "epoch": 4, "rules": {"narrow": {"passed": 2, "set_aside": [2], "ahead": [4]}}});
    let heard = json!({"through": 4, "behind": {"narrow": 1}, "ahead": {"narrow": [3]}});
    let name = format!("delivered/{}/rules", receiver());
    story.upgrade(&[
        ("pages", checkpoint),
        ("pages/recent", recent),
        (&name, progress),
        ("heard/alertmanager", heard),
    ]);
    let pages = story.waiting(&receiver());
    let told = pages.iter().map(|page| describe(&page.alert)).sorted();
    assert_eq!(told.collect_vec(), ["+narrow 2", "+narrow 3", "+narrow 5", "-narrow 2", "-narrow 5"]);
    assert!(pages.iter().all(|page| &page.alert.labels["team"] == "old"));
    let third = pages.iter().find(|page| describe(&page.alert) == "+narrow 3").unwrap();
    let name = r#"["ours",{"alertname":"narrow","incident":"3","key":"3","rule":"narrow","team":"old"},0,true,null]"#;
    assert_eq!(third.alert.page_id(), crate::fingerprint::fingerprint(name));
    let cells = &story.paging.notes().unwrap().cells;
    assert_eq!(Vec::from_iter(&cells.account("narrow", book::ALERTMANAGER).unwrap().unheard), [2, 4, 5]);
}

#[test]
fn a_fork_resolves_none_of_the_pages_in_these_notes() {
    let mut story = with_keys_firing(1);
    let stored = &mut story.news.stored;
    stored.alerts = Default::default();
    Arc::make_mut(&mut stored.lineage).generation = safezone_protocol::Generation {
        fleet: safezone_protocol::FleetId(8),
        began: Epoch::start_of(Term(2)),
        origin: safezone_protocol::Origin::Fork,
        review: safezone_protocol::Review::Done,
    };
    let note = json!({"epoch": 1, "alerts": [page_of(1, None)], "last_page": 1, "outboxes": {receiver(): {"pages": []}}});
    story.upgrade(&[("pages", note)]);
    story.expect(1, "", &[]);
}
