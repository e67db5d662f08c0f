//! The pages that a release which stored no incidents has left open.

use serde_json::{Value, json};

use super::*;

const OLD_PAGES: [&str; 2] = ["-SafezonePartialFinding", "-narrow"];

/// An incident paged as a partial finding, and was then confirmed. Its stored state has been given an incident if it `goes_on`.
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
        "outboxes": {RECEIVER: {"pages": []}}, "partials": [[["narrow", {}], {"across": 5}]], "unjudged": ["narrow"]});
    let entries = json!([[3, {"alert": own}], [4, {"partial": [["narrow", {}], null]}]]);
    let recent =
        json!({"lineage": 7, "after": 2, "last_page": 4, "rules": {"narrow": [1, entries]}, "waits": waits});

    let mut story = Story::new("");
    story.store(0, if goes_on { "firing" } else { "uncertain" });
    let (checkpoint, recent) =
        (serde_json::from_str(&checkpoint.to_string()), serde_json::from_str(&recent.to_string()));
    story.paging =
        PagingState::restore(Book::default(), checkpoint.unwrap(), recent.unwrap(), &BTreeMap::new(), |_| {
            true
        });
    story
}

#[test]
fn they_stay_open_as_they_are_until_their_incident_ends() {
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
