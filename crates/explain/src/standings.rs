//! What the sites' answers so far prove about each row's score.

use std::collections::HashMap;

use safezone_rules::GroupKey;

use crate::Weights;

/// A row of the fleet: the class of its sites, and its key.
pub(crate) type RowKey = (usize, GroupKey);

/// What one site has said.
#[derive(Debug)]
pub(crate) struct Testimony {
    /// Sites of different classes have no row in common.
    pub class: usize,
    /// Its sums for each row that it has spoken of, by the row's index. They are empty if it has no such row.
    pub rows: HashMap<usize, Vec<i128>>,
    /// None of its other rows has a higher score than this. It is `None` once it has no others.
    pub rest: Option<f64>,
}

#[derive(Debug)]
pub(crate) struct Standing {
    pub row: usize,
    /// The sums and the score, over the sites that have spoken of it.
    pub sums: Vec<i128>,
    pub score: f64,
    /// The most that the other sites can add to that.
    slack: f64,
    /// How many of those may have the row.
    unheard: usize,
}

impl Standing {
    pub fn most(&self) -> f64 {
        self.score + self.slack.max(0.0)
    }
}

/// The sites of one class that have rows left.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Class {
    pub sites: usize,
    /// The sum of their positive bounds, and the highest of their bounds.
    slack: f64,
    highest: f64,
}

impl Class {
    /// The highest score that a row of which none has spoken can have. At least one site has such a row.
    pub fn unseen(self) -> f64 {
        if self.highest > 0.0 { self.slack } else { self.highest }
    }
}

#[derive(Debug)]
pub(crate) struct Standings {
    /// The rows whose sums are known over all sites, best first.
    pub exact: Vec<Standing>,
    /// The others, by their scores so far.
    pub partial: Vec<Standing>,
    pub classes: Vec<Class>,
}

impl Standings {
    pub fn new<'a>(
        sites: impl Iterator<Item = &'a Testimony> + Clone,
        keys: &[RowKey],
        classes: usize,
        weights: &Weights,
    ) -> Self {
        let mut classes = vec![Class { sites: 0, slack: 0.0, highest: f64::NEG_INFINITY }; classes];
        for (class, rest) in sites.clone().filter_map(|site| Some((site.class, site.rest?))) {
            let Class { sites, slack, highest } = classes[class];
            classes[class] =
                Class { sites: sites + 1, slack: slack + rest.max(0.0), highest: highest.max(rest) };
        }
        let blank = |(row, (class, _)): (usize, &RowKey)| {
            let Class { sites, slack, .. } = classes[*class];
            Standing { row, sums: Vec::new(), score: 0.0, slack, unheard: sites }
        };
        let mut rows = Vec::from_iter(keys.iter().enumerate().map(blank));
        for site in sites {
            for (&row, sums) in &site.rows {
                let row = &mut rows[row];
                row.sums.resize(row.sums.len().max(sums.len()), 0);
                row.sums.iter_mut().zip(sums).for_each(|(sum, more)| *sum = sum.saturating_add(*more));
                row.unheard -= usize::from(site.rest.is_some());
                row.slack -= site.rest.map_or(0.0, |rest| rest.max(0.0));
            }
        }
        // A row has no sums if the only sites that had it have since been given up.
        rows.iter_mut().for_each(|row| row.score = weights.score(&row.sums));
        rows.retain(|row| !row.sums.is_empty());
        rows.sort_unstable_by(|a, b| b.score.total_cmp(&a.score).then_with(|| keys[a.row].cmp(&keys[b.row])));
        let (exact, partial) = rows.into_iter().partition(|row| row.unheard == 0);
        Self { exact, partial, classes }
    }

    /// The highest score that a row of which no site has spoken can have.
    pub fn unseen(&self) -> f64 {
        self.classes.iter().map(|class| class.unseen()).fold(f64::NEG_INFINITY, f64::max)
    }

    /// The highest score that any row which is not exact can have.
    pub fn rival(&self) -> f64 {
        self.partial.iter().map(Standing::most).fold(self.unseen(), f64::max)
    }
}

/// Whether one score is higher than another by more than rounding can explain.
pub(crate) fn beats(score: f64, other: f64) -> bool {
    score > other && (other.is_infinite() || score - other > 1e-9 * other.abs())
}
