//! Queries for a distinct count, against the sets of all sites together.

use std::collections::BTreeSet;

use safezone_rules::distinct::{self, COUNT_SUM, Secret};

use super::*;

/// For each site, each record's key and value.
type Sites = Vec<Vec<(u32, u32)>>;

fn hash(value: u32) -> u64 {
    Secret::default().hash(&value.to_le_bytes())
}

fn witness(condition: &Condition, records: &[(u32, u32)]) -> (Witness, Summary) {
    let (mut table, mut rows) = (Table::new(2, 7), RowList::new(2));
    for (key, value) in records {
        let row = rows.row(KeyRef::new(key.to_string().as_bytes()));
        rows.sums()[2 * row..].fill(1);
        rows.saw(row, hash(*value));
    }
    table.add(&rows);
    table.count_values();
    Witness::new(Box::new(table), condition.clone(), false)
}

/// Checks all that the outcome claims, if there is time for so many rounds of hashes.
fn ask_for(sites: &Sites, top: usize, side: &str, rounds: usize) -> Outcome {
    let rule = condition("value = 'distinct(x)', above = 0");
    let limit = condition(&format!("value = 'count()', {side} = 1")).limit;
    let condition = Condition { statistic: rule.statistic.additive(), limit, min_records: 0 };
    let mut witnesses = Vec::from_iter(sites.iter().map(|records| witness(&condition, records)));
    let mut inquiry =
        Inquiry::new(Unions::inquiry_goal(Goal::Top(top)), condition, &vec![0; sites.len()], BUDGET);
    while let requests @ [_, ..] = &inquiry.next_round()[..] {
        for (site, request) in requests.iter().cloned() {
            let (witness, summary) = &mut witnesses[site];
            inquiry.take(site, Some(summary.clone()), ask(witness, request)).unwrap();
        }
    }
    let mut unions = Unions::new(&inquiry, Goal::Top(top), limit);
    for _ in 0..rounds {
        for (site, request) in unions.next_round() {
            let bytes = Answer::Hashes(witnesses[site].0.hashes(&request).unwrap()).encode();
            let Some(Answer::Hashes(reply)) = Answer::decode(&bytes) else { panic!("it is too long") };
            unions.take(site, reply).unwrap();
        }
    }
    let (outcome, mut sets) = (unions.outcome(&inquiry), BTreeMap::<_, BTreeSet<u64>>::new());
    for (key, value) in sites.iter().flatten() {
        sets.entry(GroupKey::new([key.to_string()])).or_default().insert(hash(*value));
    }
    let count = |set: &BTreeSet<u64>| i128::from(distinct::count(&Vec::from_iter(set.iter().copied())));
    assert!(outcome.rows.iter().all(|row| row.sums[COUNT_SUM] == count(&sets[&row.key])));
    let mut best = Vec::from_iter(sets.values().map(count));
    best.sort_by_key(|it| if side == "above" { -it } else { *it });
    assert!(
        outcome
            .rows
            .iter()
            .zip(&best)
            .take(outcome.proved_rows)
            .all(|(row, best)| row.sums[COUNT_SUM] == *best)
    );
    assert!(!outcome.is_proved || outcome.proved_rows == top.min(best.len()));
    assert!(!outcome.has_total || (sets.len() == 1 && outcome.total[COUNT_SUM] == best[0]));
    outcome
}

#[test]
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a rank is a small whole number")]
fn rows_have_the_counts_of_their_unions_and_are_proved_only_if_no_other_is_better() {
    let (rng, mut proved) = (&mut StdRng::seed_from_u64(1), 0);
    for _ in 0..200 {
        let (keys, values) =
            (Zipf::new(rng.random_range(1..60).into(), 1.0).unwrap(), rng.random_range(1..200));
        let (sites, mut record) =
            (rng.random_range(1..8), || (keys.sample(rng) as u32, rng.random_range(0..values)));
        let sites =
            Vec::from_iter((0..sites).map(|_| std::iter::repeat_with(&mut record).take(300).collect()));
        let top = rng.random_range(1..8);
        proved += usize::from(ask_for(&sites, top, "above", 9).is_proved);
        ask_for(&sites, top, "above", rng.random_range(0..2));
        ask_for(&sites, top, "below", 9);
    }
    assert!(proved > 150, "{proved}");
}

#[test]
fn a_large_set_comes_in_several_messages_and_again_if_too_many_sites_share_its_values() {
    let outcome = ask_for(&vec![(0..40_000).map(|value| (0, value)).collect(); 12], 1, "above", 12);
    assert!(outcome.is_proved && outcome.has_total);
}
