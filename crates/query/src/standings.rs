//! What the sites' answers so far prove about each row.

use std::collections::HashMap;

use safezone_rules::GroupKey;

use crate::message::Rest;
use crate::ranking::{Ranking, beats};
use crate::score::{Score, Scorer};

/// A row of the fleet: the class of its sites, and its key.
pub(crate) type RowKey = (usize, GroupKey);

/// There are never more scores at once.
const SCORES: usize = 3;

/// What one site has said.
#[derive(Debug)]
pub(crate) struct Testimony {
    /// Sites of different classes have no row in common.
    pub class: usize,
    /// Its sums for each row that it has spoken of, by the row's index. They are empty if it has no such row.
    pub rows: HashMap<usize, Vec<i128>>,
    /// How many other rows it has.
    pub left: u64,
    /// Those, by each score of the last search. It is empty until the site has answered that.
    pub rests: Vec<Rest>,
}

impl Testimony {
    fn highest(&self, nth: usize) -> f64 {
        self.rests.get(nth).map_or(f64::INFINITY, |rest| rest.highest)
    }
}

#[derive(Debug)]
pub(crate) struct Standing {
    pub row: usize,
    /// The sums over the sites that have spoken of it.
    pub sums: Vec<i128>,
    /// By each score, the most that it can have over all sites.
    most: [f64; SCORES],
    /// How many sites may have the row, and have not spoken of it.
    unheard: usize,
}

/// The sites of one class that have rows left.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Class {
    pub sites: usize,
    /// By each score, the sum of their positive bounds, and the highest of their bounds.
    slack: [f64; SCORES],
    highest: [f64; SCORES],
}

impl Class {
    /// The highest scores that a row of which none has spoken can have. At least one site has such a row.
    fn unseen(&self) -> [f64; SCORES] {
        std::array::from_fn(|nth| if self.highest[nth] > 0.0 { self.slack[nth] } else { self.highest[nth] })
    }
}

#[derive(Debug)]
pub(crate) struct Standings<'a> {
    ranking: &'a Ranking,
    scores: &'a [(Score, Scorer)],
    /// The rows that beat the lowest bar and whose sums are known over all sites, with their ranks, best first.
    pub exact: Vec<(f64, Standing)>,
    partial: Vec<Standing>,
    pub classes: Vec<Class>,
}

/// What may yet beat a bar.
pub(crate) struct Doubt<'a> {
    /// Whether a row may of which no site has spoken.
    pub has_unseen: bool,
    pub rows: Vec<&'a Standing>,
}

impl Doubt<'_> {
    pub fn is_none(&self) -> bool {
        !self.has_unseen && self.rows.is_empty()
    }
}

impl<'a> Standings<'a> {
    pub fn new<'s>(
        sites: impl Iterator<Item = &'s Testimony> + Clone,
        keys: &[RowKey],
        classes: usize,
        (ranking, scores): (&'a Ranking, &'a [(Score, Scorer)]),
    ) -> Self {
        let none = Class { sites: 0, slack: [0.0; SCORES], highest: [f64::NEG_INFINITY; SCORES] };
        let mut classes = vec![none; classes];
        for site in sites.clone().filter(|site| site.left > 0) {
            let class = &mut classes[site.class];
            class.sites += 1;
            for nth in 0..SCORES {
                class.slack[nth] += site.highest(nth).max(0.0);
                class.highest[nth] = class.highest[nth].max(site.highest(nth));
            }
        }
        let blank = |(row, (class, _)): (usize, &RowKey)| {
            let Class { sites, slack, .. } = classes[*class];
            Standing { row, sums: Vec::new(), most: slack, unheard: sites }
        };
        let mut rows = Vec::from_iter(keys.iter().enumerate().map(blank));
        for site in sites {
            for (&row, sums) in &site.rows {
                let row = &mut rows[row];
                row.sums.resize(row.sums.len().max(sums.len()), 0);
                row.sums.iter_mut().zip(sums).for_each(|(sum, more)| *sum = sum.saturating_add(*more));
                if site.left > 0 {
                    row.unheard -= 1;
                    let known = row.most.iter_mut().enumerate().filter(|(_, most)| most.is_finite());
                    known.for_each(|(nth, most)| *most -= site.highest(nth).max(0.0));
                }
            }
        }
        // A row has no sums if the only sites that had it have since been given up. It is then as good as unseen.
        rows.retain(|row| !row.sums.is_empty());
        let (exact, mut partial): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| row.unheard == 0);
        for Standing { sums, most, .. } in &mut partial {
            most.iter_mut()
                .zip(scores)
                .for_each(|(most, (_, scorer))| *most = most.max(0.0) + scorer.of(sums));
        }
        let ranked = exact.into_iter().filter_map(|row| Some((ranking.rank(&row.sums)? + 0.0, row)));
        let mut exact = Vec::from_iter(ranked.filter(|(rank, _)| *rank > ranking.lowest_bar()));
        exact.sort_unstable_by(|(a, one), (b, other)| {
            b.total_cmp(a).then_with(|| keys[one.row].cmp(&keys[other.row]))
        });
        Self { ranking, scores, exact, partial, classes }
    }

    pub fn bar(&self) -> f64 {
        self.exact.get(self.ranking.top() - 1).map_or(self.ranking.lowest_bar(), |(rank, _)| *rank)
    }

    pub fn doubt(&self, bar: f64) -> Doubt<'_> {
        let needs = Vec::from_iter(self.scores.iter().map(|score| self.ranking.need(score, bar)));
        let is_beatable = !self.ranking.is_unbeatable(bar);
        let may_beat =
            |most: &[f64]| is_beatable && most.iter().zip(&needs).all(|(most, need)| beats(*most, *need));
        Doubt {
            has_unseen: self.classes.iter().any(|class| class.sites > 0 && may_beat(&class.unseen())),
            rows: self.partial.iter().filter(|row| may_beat(&row.most)).collect(),
        }
    }
}
