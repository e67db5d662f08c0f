//! What the traffic is made of.
//!
//! Fields that some rule reads together form a facet, and facets are independent of each other. A facet
//! has a short list of kinds of record. Traffic is a mix of those kinds, so a tick's sums are a few counts
//! times each kind's own sums, whatever the rules are and however many records there are.

use std::ops::Range;

use anyhow::ensure;
use safezone_rules::{Batch, FieldKind, RuleSet};

/// Beyond this many kinds in a facet, generating would be too slow to be of use.
const MAX_KINDS: usize = 100_000;
/// The correlation between numbers in good records, roughly.
const GOOD_CORRELATION: f64 = 0.3;

/// One kind of record.
#[derive(Debug)]
pub struct Kind {
    /// Its value in each of the facet's fields.
    pub values: Vec<i64>,
    /// What one such record adds to a pane: indexes and amounts.
    pub sums: Vec<(usize, i128)>,
    /// How common it is, next to the other good or the other bad kinds.
    pub popularity: f64,
}

/// Fields that are read together.
#[derive(Debug)]
pub struct Facet {
    pub fields: Vec<usize>,
    /// The everyday kinds: categories by Zipf's law, and numbers that are loosely related.
    pub good: Range<usize>,
    /// The kinds that make rules fire: all in one category, with large numbers that rise together.
    pub bad: Range<usize>,
}

impl Facet {
    pub fn kinds(&self) -> Range<usize> {
        self.good.start..self.bad.end
    }
}

/// Every facet, and the kinds that their ranges index.
pub fn facets_of(rules: &RuleSet, has_customers: bool) -> anyhow::Result<(Vec<Facet>, Vec<Kind>)> {
    let (mut facets, mut kinds) = (Vec::new(), Vec::new());
    let is_taken = |field: &usize| has_customers && super::customers::owns(&rules.fields()[*field]);
    for fields in fields_read_together(rules).into_iter().filter(|fields| !fields.iter().any(is_taken)) {
        let [good, bad] = [false, true].map(|bad| -> anyhow::Result<_> {
            let start = kinds.len();
            kinds.extend(kinds_of(rules, &fields, bad)?);
            Ok(start..kinds.len())
        });
        facets.push(Facet { fields, good: good?, bad: bad? });
    }
    Ok((facets, kinds))
}

fn fields_read_together(rules: &RuleSet) -> Vec<Vec<usize>> {
    let mut groups: Vec<Vec<usize>> = (0..rules.fields().len()).map(|field| vec![field]).collect();
    for rule in rules.rules() {
        let read = groups.extract_if(.., |group| group.iter().any(|field| rule.fields.contains(field)));
        let mut joined: Vec<usize> = read.flatten().collect();
        joined.sort_unstable();
        groups.extend((!joined.is_empty()).then_some(joined));
    }
    groups.sort();
    groups
}

fn kinds_of(rules: &RuleSet, fields: &[usize], bad: bool) -> anyhow::Result<Vec<Kind>> {
    let width_of = |field: &usize| match &rules.fields()[*field].kind {
        FieldKind::Category { values } => values.len() + 1,
        FieldKind::Number { .. } | FieldKind::String => 1,
    };
    let mut widths: Vec<usize> = fields.iter().map(width_of).collect();
    let has_numbers = widths.contains(&1);
    let cells = widths.iter().fold(1, |cells: usize, width| cells.saturating_mul(*width));
    ensure!(cells <= MAX_KINDS, "the rules join too many categories for traffic to be generated for them");
    let samples = if has_numbers { (32 / cells).max(8) } else { 1 };
    if bad && let Some(widest) = widths.iter_mut().max() {
        *widest = 1;
    }

    let kind = |index: usize| {
        let (mut cell, mut popularity, mut numbers) = (index / samples, 1.0, 0);
        let value = |(field, width): (&usize, &usize)| match rules.fields()[*field].kind {
            FieldKind::Number { decimals } => {
                numbers += 1;
                (number(index % samples, samples, numbers, bad) * 10f64.powi(decimals.into())) as i64
            }
            FieldKind::String => Batch::ABSENT,
            FieldKind::Category { .. } => {
                let category = cell % width;
                cell /= width;
                popularity /= (category + 1) as f64;
                category as i64
            }
        };
        let values: Vec<i64> = fields.iter().zip(&widths).map(value).collect();
        Kind { sums: sums_of(rules, fields, &values), values, popularity }
    };
    Ok((0..widths.iter().product::<usize>() * samples).map(kind).collect())
}

/// The `nth` number of a sample. Samples lie on a lattice, so that a few of them cover the plane evenly.
fn number(sample: usize, samples: usize, nth: usize, bad: bool) -> f64 {
    let common = (sample as f64 + 0.5) / samples as f64 - 0.5;
    let own = ((sample as f64 + 0.5) * stride(nth - 1)).fract() - 0.5;
    let level = match (bad, nth) {
        (true, _) => common + 0.15,
        (false, 1) => common,
        (false, _) => GOOD_CORRELATION * common + (1.0 - GOOD_CORRELATION.powi(2)).sqrt() * own,
    };
    70.0 * nth as f64 * (2.5 * level).exp()
}

/// A step that visits the unit interval evenly, and is unrelated to the steps of other indexes.
fn stride(index: usize) -> f64 {
    const PRIMES: [f64; 12] = [7.0, 2.0, 3.0, 5.0, 11.0, 13.0, 19.0, 23.0, 29.0, 31.0, 41.0, 43.0];
    (PRIMES[index % PRIMES.len()].sqrt() * (index / PRIMES.len() + 1) as f64).fract()
}

fn sums_of(rules: &RuleSet, fields: &[usize], values: &[i64]) -> Vec<(usize, i128)> {
    let mut record =
        Batch { records: 1, columns: vec![vec![Batch::ABSENT]; rules.fields().len()], ..Batch::default() };
    for (field, value) in fields.iter().zip(values) {
        record.columns[*field][0] = *value;
    }
    // By the oracle's code, so that a ledger may take a generated pane in place of its records.
    let pane = crate::oracle::pane_of(rules, &record);
    pane.into_iter().enumerate().filter(|(_, amount)| *amount != 0).collect()
}
