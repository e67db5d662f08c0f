//! Cuts, audits and explanations agree with the answers that a shipper got, however its batches are dated.

use std::collections::BTreeSet;
use std::ops::Range;

use serde_json::{Value, json};

use super::*;
use crate::harness::safezone;

const COORDINATOR: Node = Node::Coordinator(0);
const KEYS: [&str; 2] = ["a", "b"];

/// A rule's name, its window in seconds, its offset, and whether it is keyed. The last two come with an edit.
const RULES: [(&str, u64, u64, bool); 8] = [
    ("plain", 6, 0, false),
    ("keyed", 6, 0, true),
    ("past", 4, 4, false),
    ("keyed-past", 4, 4, true),
    ("long", 3600, 0, false),
    ("keyed-long", 3600, 0, true),
    ("new", 9, 0, false),
    ("keyed-new", 9, 0, true),
];

fn config(rules: usize) -> String {
    let rule = |&(name, seconds, offset, is_keyed): &(&str, u64, u64, bool)| {
        let offset = if offset > 0 { format!(" offset {offset}s") } else { String::new() };
        let by = if is_keyed { "by = ['k']" } else { "" };
        format!("[[rule]]\nname = '{name}'\nvalue = 'sum(x)[{seconds}s]{offset}'\nabove = 0.5\n{by}\n")
    };
    String::from("fields = { x.type = 'number', k.type = 'string' }\n")
        + &String::from_iter(RULES[..rules].iter().map(rule))
}

struct Sent {
    key: &'static str,
    x: i64,
    answer: Answer,
}

/// The batches that count for a rule at a tick, by the documents. An hour slides in steps of 10 s.
fn counted<'a>(sent: &'a [Sent], rule: &str, key: Option<&str>, tick: u64) -> Vec<&'a Sent> {
    let &(_, seconds, offset, _) = RULES.iter().find(|it| it.0 == rule).unwrap();
    let step = if seconds > 600 { 100 } else { 1 };
    let window: Range<u64> = (tick - 10 * (seconds + offset)) / step * step + 1..tick - 10 * offset + 1;
    let counts = |it: &&Sent| {
        let Answer { accepted, tick: came, dated_tick, .. } = it.answer;
        accepted > 0
            && came <= tick
            && window.contains(&dated_tick.unwrap_or(came))
            && key.is_none_or(|key| key == it.key)
    };
    sent.iter().filter(counts).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_cut_audit_and_explanation_counts_each_batch_by_its_date_through_a_restart_and_an_edit() {
    let mut cluster = Cluster::start(Spec::new(BINARY, config(6), 1)).await.unwrap();
    let (mut sent, mut epochs, mut explained) = (Vec::new(), BTreeSet::new(), 0);
    let mut pace = tokio::time::interval(Duration::from_millis(100));
    for nth in 0..200_u64 {
        pace.tick().await;
        if nth == 70 {
            cluster.restart(SITE).await.unwrap();
        } else if nth == 110 {
            let edit = cluster.http().put(format!("{}/v1/config", cluster.url(COORDINATOR)));
            edit.body(config(8)).send().await.unwrap().error_for_status().unwrap();
        }
        // Each stretch outweighs those before it, with the other sign, so that every rule turns again and again.
        let (stretch, dice) =
            (u32::try_from(nth / 25).unwrap(), nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40);
        let (key, x) =
            (KEYS[usize::from(dice % 2 == 0)], (-8_i64).pow(stretch) * (1 + dice.cast_signed() % 7));
        let age_ms =
            [0, dice % 11_000, dice % 11_000, 3_590_000 + dice % 25_000][usize::try_from(nth % 4).unwrap()];
        let record = json!({"k": key, "x": x, "time": clock::unix_ms() - age_ms});
        sent.push(Sent {
            key,
            x,
            answer: answer(post(&cluster, "/v1/records").body(record.to_string())).await,
        });

        let (rule, .., is_keyed) = RULES[usize::try_from(nth).unwrap() % RULES.len()];
        let paths =
            if is_keyed { KEYS.map(|key| format!("/group?k={key}")).into() } else { vec![String::new()] };
        for path in paths {
            let status = cluster.get(COORDINATOR, &format!("/v1/rules/{rule}{path}")).await;
            epochs
                .extend(status.filter(|it| it["status"] != "UNCERTAIN").and_then(|it| it["epoch"].as_u64()));
        }
    }

    for rule in ["plain", "past", "keyed-new"] {
        let request = || cluster.http().post(format!("{}/v1/rules/{rule}/explain", cluster.url(COORDINATOR)));
        let ask = async || {
            request()
                .json(&json!({"by": ["k"]}))
                .send()
                .await
                .ok()?
                .error_for_status()
                .ok()?
                .json()
                .await
                .ok()
        };
        let said: Value = wait_until("the rule is explained", PATIENCE, ask).await.unwrap();
        for row in said["rows"].as_array().unwrap() {
            let counted = counted(&sent, rule, row["values"]["k"].as_str(), said["tick"].as_u64().unwrap());
            assert_eq!(
                row["value"].as_f64(),
                Some(counted.iter().map(|it| it.x).sum::<i64>() as f64),
                "{rule}: {said}"
            );
            explained += usize::from(counted.iter().any(|it| it.answer.dated_tick.is_some()));
        }
    }
    assert!(explained > 0, "no explanation had a backdated batch");

    let mut checked = BTreeSet::new();
    for epoch in epochs {
        let cut = cluster.get(COORDINATOR, &format!("/v1/cuts/{epoch}")).await;
        let Some(cut) = cut.filter(|cut| cut["value"].is_number()) else { continue };
        let (rule, named) = (cut["rule"].as_str().unwrap(), &cut["sites"][0]);
        let counted = counted(&sent, rule, cut["group"]["k"].as_str(), cut["tick"].as_u64().unwrap());
        assert_eq!(cut["value"].as_f64(), Some(counted.iter().map(|it| it.x).sum::<i64>() as f64), "{cut}");
        let bounds = named["first"].as_u64()..=named["last"].as_u64();
        assert!(counted.iter().all(|it| bounds.contains(&Some(it.answer.position))), "{cut}");
        safezone(&["audit", &epoch.to_string(), "--url", cluster.url(COORDINATOR)]);
        checked.extend(counted.iter().any(|it| it.answer.dated_tick.is_some()).then(|| rule.to_owned()));
    }
    assert_eq!(checked.len(), RULES.len(), "only {checked:?} had a cut with a backdated batch");
    assert!(sent.iter().any(|it| it.answer.late > 0), "no batch was outside every window");
}
