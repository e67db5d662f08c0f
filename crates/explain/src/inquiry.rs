//! The leader's half: whom to ask for which rows, until the top is proved or the budget is spent.
//!
//! 1. Each site sends its best few rows, and a bound on the rest. A small table is sent whole, which ends the matter.
//! 2. The rows that look best are completed by the sites that have not spoken of them.
//! 3. If a row that nobody has named could still beat the last of the top, each site sends all its rows above an equal part
//!    of that score. Those that can still reach the top are completed in turn.

use std::collections::HashMap;

use safezone_rules::GroupKey;
use safezone_zones::Condition;

use crate::message::size_of;
use crate::standings::{RowKey, Standing, Standings, Testimony, beats};
use crate::{MAX_MESSAGE_BYTES, Request, Rows, Weights};

/// Each round takes a round trip to the furthest site, and some of each site's allowance on its link.
const MAX_ROUNDS: usize = 7;

/// A site may always send this much in a round, however many sites share the budget.
const MIN_ANSWER_BYTES: usize = 6 << 10;

/// Room in a question for all but its keys and weights.
const SCOPE_BYTES: usize = 4 << 10;

/// One search for the best rows.
#[derive(Debug)]
pub struct Inquiry {
    condition: Condition,
    top: usize,
    /// They are known after the first round at the latest.
    weights: Option<Weights>,
    /// `None` for a site that has been given up.
    sites: Vec<Option<Site>>,
    classes: usize,
    keys: Vec<RowKey>,
    indexes: HashMap<RowKey, usize>,
    round: usize,
    /// What each site may send in a round, and in how many more rounds it may fill that with rows that nobody has named.
    answer_bytes: usize,
    deep_rounds: usize,
}

#[derive(Debug)]
struct Site {
    said: Testimony,
    total: Option<Vec<i128>>,
    /// How many of its best rows it has sent, by the fleet's weights. It is `None` until it has ranked by them.
    ranked: Option<usize>,
    /// The rows that it was last asked for.
    asked: Vec<usize>,
}

/// What an inquiry found, over the sites that were not given up.
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    /// The sums of all rows.
    pub total: Vec<i128>,
    /// The best rows that are known, best first. Their sums are exact.
    pub rows: Vec<Row>,
    /// How many of the first of them no row that is left out can beat.
    pub proved_rows: usize,
    /// Whether they all are, and no row is left out unless they are as many as were asked for.
    pub is_proved: bool,
}

/// One row of an [`Outcome`].
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// The class of its sites.
    pub class: usize,
    /// Its values for the record fields.
    pub key: GroupKey,
    /// Its sums.
    pub sums: Vec<i128>,
    /// How much it does to take the value across. It is negative for a row that holds the value back.
    pub score: f64,
}

impl Inquiry {
    /// Looks for the `top` best rows. Each site has a class, by its labels, and only sites of one class add up.
    ///
    /// `budget_bytes` is about what all sites together may send to prove the top.
    pub fn new(condition: &Condition, classes: &[usize], top: usize, budget_bytes: usize) -> Self {
        let site = |&class: &usize| {
            let said = Testimony { class, rows: HashMap::new(), rest: Some(0.0) };
            Some(Site { said, total: None, ranked: None, asked: Vec::new() })
        };
        let each = budget_bytes / classes.len().max(1);
        Self {
            condition: condition.clone(),
            top,
            weights: Weights::fixed(condition),
            sites: classes.iter().map(site).collect(),
            classes: classes.iter().max().map_or(0, |last| last + 1),
            keys: Vec::new(),
            indexes: HashMap::new(),
            round: 0,
            answer_bytes: each.max(top * 64).clamp(MIN_ANSWER_BYTES, MAX_MESSAGE_BYTES),
            deep_rounds: each.div_ceil(MAX_MESSAGE_BYTES),
        }
    }

    /// What to ask each site next, by its index. Each must answer or be given up. It is empty once the inquiry is over.
    pub fn next_round(&mut self) -> Vec<(usize, Request)> {
        self.round += 1;
        let first = Request {
            weights: self.weights.clone(),
            keys: Vec::new(),
            skip: 0,
            limit: self.shortlist(),
            floor: f64::NEG_INFINITY,
            max_bytes: self.answer_bytes,
        };
        if self.round == 1 {
            return self.open_sites().map(|(index, _)| (index, first.clone())).collect();
        } else if self.round > MAX_ROUNDS {
            return Vec::new();
        }
        let weights = self.weights.clone().unwrap_or_else(|| Weights::at(&self.condition, &self.total()));
        self.weights = Some(weights.clone());
        let standings = self.standings(&weights);
        let last = standings.exact.get(self.top - 1).map_or(f64::NEG_INFINITY, |row| row.score);
        let can_prove = self.has_bounds() && !beats(standings.unseen(), last);
        // The last rounds are kept for completing what the others have brought.
        let goes_deep = !can_prove && self.deep_rounds > 0 && (3..=MAX_ROUNDS - 2).contains(&self.round);
        self.deep_rounds -= usize::from(goes_deep);
        let wanted = self.contenders(&standings, last, can_prove, size_of(&weights));

        let mut requests = Vec::new();
        for (index, site) in self.sites.iter_mut().enumerate() {
            let Some((site, rest)) = site.as_mut().and_then(|site| site.said.rest.map(|rest| (site, rest)))
            else {
                continue;
            };
            let class = standings.classes[site.said.class];
            let floor = if last > 0.0 { last / class.sites as f64 } else { last };
            let (limit, floor) = match site.ranked {
                None => (first.limit, first.floor),
                Some(_) if goes_deep && beats(class.unseen(), last) && rest > floor => (usize::MAX, floor),
                Some(_) => (0, floor),
            };
            let lacks =
                |row: &usize| self.keys[*row].0 == site.said.class && !site.said.rows.contains_key(row);
            site.asked = wanted.iter().copied().filter(lacks).collect();
            if limit > 0 || !site.asked.is_empty() {
                let keys = site.asked.iter().map(|&row| self.keys[row].1.clone()).collect();
                let (weights, skip) = (Some(weights.clone()), site.ranked.unwrap_or(0));
                requests.push((index, Request { weights, keys, skip, limit, floor, ..first.clone() }));
            }
        }
        // The second round never goes deep, so it may have nothing to ask although the third has.
        if requests.is_empty() && self.round == 2 { self.next_round() } else { requests }
    }

    /// Takes a site's answer to this round, or says why it has given the site up.
    pub fn take(&mut self, index: usize, answer: Rows) -> Result<(), &'static str> {
        let Some(mut site) = self.sites[index].take() else { return Ok(()) };
        let mut all = answer.asked.iter().flatten().chain(answer.best.iter().map(|(_, sums)| sums));
        let fits = |sums: &Vec<i128>| sums.len() == self.condition.dims();
        if !fits(&answer.total) || !all.all(fits) || answer.rest.is_some_and(|rest| !rest.is_finite()) {
            return Err("its answer is malformed");
        } else if site.total.get_or_insert_with(|| answer.total.clone()) != &answer.total {
            return Err("its log changed between two answers");
        }
        if self.weights.is_some() {
            *site.ranked.get_or_insert(0) += answer.best.len();
        }
        site.said.rest = answer.rest;
        site.said
            .rows
            .extend(site.asked.drain(..).zip(answer.asked.into_iter().map(Option::unwrap_or_default)));
        for (key, sums) in answer.best {
            let row = *self.indexes.entry((site.said.class, key)).or_insert_with_key(|key| {
                self.keys.push(key.clone());
                self.keys.len() - 1
            });
            site.said.rows.insert(row, sums);
        }
        self.sites[index] = Some(site);
        Ok(())
    }

    /// Goes on without a site, and without all that it has said.
    pub fn give_up(&mut self, index: usize) {
        self.sites[index] = None;
    }

    /// What has been found.
    pub fn outcome(&self) -> Outcome {
        let total = self.total();
        let weights = self.weights.clone().unwrap_or_else(|| Weights::at(&self.condition, &total));
        let standings = self.standings(&weights);
        let rival = if self.has_bounds() { standings.rival() } else { f64::INFINITY };
        let top = &standings.exact[..self.top.min(standings.exact.len())];
        let proved_rows = top.iter().take_while(|row| !beats(rival, row.score)).count();
        let row = |row: &Standing| {
            let (class, key) = self.keys[row.row].clone();
            Row { class, key, sums: row.sums.clone(), score: row.score }
        };
        let is_proved = proved_rows == self.top || rival == f64::NEG_INFINITY;
        Outcome { rows: top.iter().map(row).collect(), total, proved_rows, is_proved }
    }

    /// How many rows are looked at first.
    fn shortlist(&self) -> usize {
        self.top + self.top.clamp(10, 100)
    }

    /// The rows to complete next. If the top can be proved, those are all that can reach it, as far as they fit a message.
    /// Otherwise they are those that look as if they will.
    fn contenders(
        &self,
        standings: &Standings,
        last: f64,
        can_prove: bool,
        weights_bytes: usize,
    ) -> Vec<usize> {
        let contends = |row: &&Standing| beats(if can_prove { row.most() } else { row.score }, last);
        let mut room = vec![self.answer_bytes.saturating_sub(SCOPE_BYTES + weights_bytes); self.classes];
        let mut is_first = true;
        let fits = |row: &&Standing| {
            let (class, key) = &self.keys[row.row];
            let bytes = size_of(key).max(size_of(&row.sums) + 1);
            let left = room[*class].checked_sub(bytes);
            room[*class] = left.unwrap_or(0);
            std::mem::take(&mut is_first) || left.is_some()
        };
        let most = if can_prove { usize::MAX } else { self.shortlist() };
        standings.partial.iter().filter(contends).take(most).filter(fits).map(|row| row.row).collect()
    }

    fn open_sites(&self) -> impl Iterator<Item = (usize, &Site)> {
        let sites = self.sites.iter().enumerate().filter_map(|(index, site)| Some((index, site.as_ref()?)));
        sites.filter(|(_, site)| site.said.rest.is_some())
    }

    /// Whether every site's bound on its other rows is by the fleet's weights.
    fn has_bounds(&self) -> bool {
        self.open_sites().all(|(_, site)| site.ranked.is_some())
    }

    fn standings(&self, weights: &Weights) -> Standings {
        Standings::new(self.sites.iter().flatten().map(|site| &site.said), &self.keys, self.classes, weights)
    }

    fn total(&self) -> Vec<i128> {
        let mut total = vec![0i128; self.condition.dims()];
        for sums in self.sites.iter().flatten().flat_map(|site| &site.total) {
            total.iter_mut().zip(sums).for_each(|(sum, more)| *sum = sum.saturating_add(*more));
        }
        total
    }
}
