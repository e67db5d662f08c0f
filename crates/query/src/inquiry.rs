//! The leader's half: whom to ask for which rows, until the top is proved or the budget is spent.
//!
//! 1. Each site sends its best few rows, and a bound on the rest. A small table is sent whole, which ends the matter.
//! 2. The rows that look best are completed by the sites that have not spoken of them. That gives a bar.
//! 3. If a row that nobody has named could still beat the bar, each site says how many of its rows are above an equal part
//!    of what that takes. They are sent if the budget allows, and those that can still reach the top are completed in turn.
//!
//! What is asked decides only how much is proved. What is claimed rests on [`Standings`] alone.

use std::collections::HashMap;

use safezone_rules::GroupKey;
use safezone_zones::Condition;

use crate::message::{Pick, Search, size_of};
use crate::ranking::Ranking;
use crate::score::{Best, Promise, Score, Scorer, in_turn};
use crate::standings::{Doubt, RowKey, Standing, Standings, Testimony};
use crate::{Goal, MAX_MESSAGE_BYTES, Reply, Request, Summary};

/// Each round takes a round trip to the furthest site. A proof that is within the budget may take more than a guess.
const MAX_ROUNDS: usize = 60;
const MAX_GUESSING_ROUNDS: usize = 7;

/// A site may always send this much in a round, however small its budget is.
const MIN_ANSWER_BYTES: usize = 6 << 10;

/// Room in a question for all but its keys and scores.
const ENVELOPE_BYTES: usize = 256;

/// A row that one site sends is taken to cost it so many times its size, since it must complete the rows of the others.
const COMPLETION_FACTOR: usize = 3;

/// A further search brings one row for each so many bytes of the budget, up to so many.
const BYTES_PER_GUESS: usize = 400;
const MAX_GUESSES: usize = 500;

/// One search for the best rows.
#[derive(Debug)]
pub struct Inquiry {
    ranking: Ranking,
    /// `None` for a site that has been given up.
    sites: Vec<Option<Site>>,
    classes: usize,
    keys: Vec<RowKey>,
    indexes: HashMap<RowKey, usize>,
    /// About how many bytes each site may send and get in all.
    budget: usize,
    /// How many rows the sites have picked, and their bytes.
    picked: (usize, usize),
    round: usize,
    last: LastSearch,
}

#[derive(Debug, Default)]
struct LastSearch {
    round: usize,
    bar: f64,
    scores: Vec<(Score, Scorer)>,
}

#[derive(Debug)]
struct Site {
    said: Testimony,
    summary: Summary,
    /// The rows that it was last asked for.
    asked: Vec<usize>,
    spent: usize,
}

/// What an inquiry found, over the sites that were not given up.
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    /// The sums of all rows.
    pub total: Vec<i128>,
    /// Whether those give the value of all rows together. The distinct counts of several rows do not.
    pub has_total: bool,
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
    /// The highest comes first. For [`Goal::Pushing`], it is negative if the row holds the value back.
    pub rank: f64,
}

impl Inquiry {
    /// Each site has a class, by its labels, and only sites of one class add up. `budget` is in bytes for each site.
    pub fn new(goal: Goal, condition: Condition, classes: &[usize], budget: usize) -> Self {
        let site = |&class: &usize| {
            let said = Testimony { class, rows: HashMap::new(), left: u64::MAX, rests: Vec::new() };
            Some(Site { said, summary: Summary::default(), asked: Vec::new(), spent: 0 })
        };
        Self {
            ranking: Ranking::new(goal, condition),
            sites: classes.iter().map(site).collect(),
            classes: classes.iter().max().map_or(0, |last| last + 1),
            keys: Vec::new(),
            indexes: HashMap::new(),
            budget,
            picked: (0, 0),
            round: 0,
            last: LastSearch::default(),
        }
    }

    /// What to ask each site next, by its index. Each must answer or be given up. It is empty once the inquiry is over.
    pub fn next_round(&mut self) -> Vec<(usize, Request)> {
        self.round += 1;
        if self.round == 2 {
            self.ranking.settle(&self.total());
        }
        let standings = self.standings();
        let (bar, classes) = (standings.bar(), standings.classes.clone());
        let doubt = standings.doubt(bar);
        if doubt.is_none() || self.round > MAX_ROUNDS {
            return Vec::new();
        }
        let scores = self.ranking.scores(bar);
        let cost: usize = doubt.rows.iter().map(|row| self.bytes_of(row)).sum();
        let can_finish = !doubt.has_unseen && cost <= self.room();
        let search = self.choose_search(&doubt, bar, &scores).filter(|_| !can_finish);
        let is_short = standings.exact.len() < self.ranking.top() && self.ranking.goal != Goal::Across;
        let goes_on = search.is_some()
            || self.round == self.last.round + 1
            || (is_short && self.round <= MAX_GUESSING_ROUNDS);
        let count = if can_finish {
            usize::MAX
        } else if goes_on {
            self.guesses()
        } else {
            0
        };
        let wanted = self.to_complete(&doubt, &scores, count);
        let (max_bytes, whole_bytes) = (self.answer_bytes(), self.room().min(self.answer_bytes()) * 7 / 8);

        let needs = Vec::from_iter(scores.iter().map(|score| self.ranking.need(score, bar)));
        let mut requests = Vec::new();
        for (index, site) in self.sites.iter_mut().enumerate() {
            let Some(site) = site.as_mut().filter(|site| site.said.left > 0) else { continue };
            let lacks =
                |row: &usize| self.keys[*row].0 == site.said.class && !site.said.rows.contains_key(row);
            site.asked = wanted.iter().copied().filter(lacks).collect();
            let floor = |need: &f64| need.min(need / classes[site.said.class].sites as f64);
            let search = search.map(|(pick, count)| {
                site.said.rests.clear();
                let bounds = scores.iter().map(|(score, _)| score.clone()).zip(needs.iter().map(floor));
                Search { bounds: bounds.collect(), pick, count, whole_bytes }
            });
            if search.is_some() || !site.asked.is_empty() {
                let keys = site.asked.iter().map(|&row| self.keys[row].1.clone()).collect();
                let request = Request { keys, search, max_bytes };
                site.spent += size_of(&request);
                requests.push((index, request));
            }
        }
        if search.is_some() {
            self.last = LastSearch { round: self.round, bar, scores };
        }
        // The second round may have nothing to ask although the third has.
        if requests.is_empty() && self.round == 2 { self.next_round() } else { requests }
    }

    /// Which rows the sites are to choose for themselves in this round, and how many.
    fn choose_search(
        &self,
        doubt: &Doubt<'_>,
        bar: f64,
        scores: &[(Score, Scorer)],
    ) -> Option<(Pick, usize)> {
        let is_scored = scores.len() > 1;
        let least_records = self.ranking.condition.min_records / self.sites.len().max(1) as u64;
        let guess = (if is_scored { Pick::Above(0) } else { Pick::Promising(least_records) }, self.guesses());
        let has_bar = self.last.round > 1 || self.ranking.goal == Goal::Across;
        match self.round {
            1 => return Some(guess),
            // No bar is known until some rows are complete.
            2 if !has_bar => return (is_scored && self.last.scores.len() == 1).then_some(guess),
            _ if !has_bar => return Some(guess),
            _ => {}
        }
        let most = |count: &dyn Fn(&Testimony) -> Option<u64>| {
            let counts =
                self.open_sites().map(|site| count(&site.said).and_then(|it| usize::try_from(it).ok()));
            counts.map(|it| it.unwrap_or(usize::MAX)).max().unwrap_or(0).saturating_mul(self.row_bytes())
        };
        let above = |nth: usize| {
            let bytes = most(&|said| said.rests.get(nth).map(|rest| rest.above));
            (bytes.saturating_mul(COMPLETION_FACTOR), Pick::Above(nth))
        };
        let is_comparable = doubt.has_unseen && scores.len() == self.last.scores.len();
        let proofs = (0..scores.len()).filter(|_| is_comparable).map(above);
        let proofs = proofs.chain([(most(&|said| Some(said.left)), Pick::Any)]);
        let cheapest = proofs.filter(|(bytes, _)| *bytes <= self.room()).min_by_key(|(bytes, _)| *bytes);
        // A higher bar gives tighter bounds, which may rule out rows that are too many to complete.
        let is_worth_it = self.room() > self.budget * 3 / 4 || (!doubt.has_unseen && bar > self.last.bar);
        let proof = cheapest.map(|(_, pick)| (pick, usize::MAX));
        proof.or((is_worth_it && self.round < MAX_GUESSING_ROUNDS).then_some(guess))
    }

    /// The most promising of the rows that are in doubt, as far as they fit a message.
    fn to_complete(&self, doubt: &Doubt<'_>, scores: &[(Score, Scorer)], count: usize) -> Vec<usize> {
        let condition = Condition { min_records: 0, ..self.ranking.condition.clone() };
        let promise = Promise::new(&condition, &self.total());
        let least_records = self.ranking.condition.min_records / self.sites.len().max(1) as u64;
        let mut best = [Best::new(count), Best::new(count)];
        for (index, Standing { sums, .. }) in doubt.rows.iter().enumerate() {
            if let [(_, scorer), _, ..] = scores {
                best[0].offer((scorer.of(sums), 0.0), index);
            } else {
                best[0].offer((promise.pull(sums), 0.0), index);
                promise.own(sums, least_records).into_iter().for_each(|own| best[1].offer(own, index));
            }
        }
        let scores_bytes: usize = scores.iter().map(|(score, _)| size_of(score)).sum();
        let mut room = vec![MAX_MESSAGE_BYTES.saturating_sub(ENVELOPE_BYTES + scores_bytes); self.classes];
        let fits = |row: &usize| {
            let (class, key) = &self.keys[*row];
            room[*class].checked_sub(size_of(key)).inspect(|left| room[*class] = *left).is_some()
        };
        in_turn(best).into_iter().take(count).map(|index| doubt.rows[index].row).filter(fits).collect()
    }

    /// Takes a site's answer to this round, which has a `summary` if it is the first. The error says why the site has been given up.
    pub fn take(&mut self, index: usize, summary: Option<Summary>, reply: Reply) -> Result<(), &'static str> {
        let Some(mut site) = self.sites[index].take() else { return Ok(()) };
        site.summary = summary.unwrap_or(site.summary);
        let asked = reply.asked.iter().filter(|sums| !sums.is_empty());
        let mut all = asked.chain(reply.picked.iter().map(|(_, sums)| sums)).chain(Some(&site.summary.total));
        if !all.all(|sums| sums.len() == self.ranking.condition.dims())
            || reply.rests.iter().any(|rest| !rest.highest.is_finite())
        {
            return Err("its answer is malformed");
        }
        site.spent += size_of(&reply);
        self.picked = (self.picked.0 + reply.picked.len(), self.picked.1 + size_of(&reply.picked));
        site.said.left = reply.left;
        if self.last.round == self.round {
            site.said.rests = reply.rests;
        }
        site.said.rows.extend(site.asked.drain(..).zip(reply.asked));
        for (key, sums) in reply.picked {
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

    /// What a site has said of all its rows, unless it has been given up.
    pub fn summary(&self, index: usize) -> Option<&Summary> {
        self.sites[index].as_ref().map(|site| &site.summary)
    }

    /// The sites that have a record of a row of its outcome.
    pub(crate) fn holders(&self, row: &Row) -> Vec<usize> {
        let row = self.indexes[&(row.class, row.key.clone())];
        let holds =
            |site: &Site| site.said.rows.get(&row).is_some_and(|sums| sums.iter().any(|sum| *sum != 0));
        (0..self.sites.len()).filter(|index| self.sites[*index].as_ref().is_some_and(holds)).collect()
    }

    /// What has been found.
    pub fn outcome(&self) -> Outcome {
        let standings = self.standings();
        let top = &standings.exact[..self.ranking.top().min(standings.exact.len())];
        let is_proved = standings.doubt(standings.bar()).is_none();
        let proved_rows = top.partition_point(|(rank, _)| is_proved || standings.doubt(*rank).is_none());
        let row = |(rank, row): &(f64, Standing)| {
            let (class, key) = self.keys[row.row].clone();
            Row { class, key, sums: row.sums.clone(), rank: *rank }
        };
        Outcome {
            rows: top.iter().map(row).collect(),
            total: self.total(),
            has_total: true,
            proved_rows,
            is_proved,
        }
    }

    /// How many rows are looked at in a round that proves nothing.
    fn guesses(&self) -> usize {
        let few = match self.ranking.goal {
            Goal::Top(top) | Goal::Pushing(top) => top + top.clamp(10, 100),
            Goal::Across => 20,
        };
        if self.round <= 2 { few } else { few.max((self.budget / BYTES_PER_GUESS).min(MAX_GUESSES)) }
    }

    fn answer_bytes(&self) -> usize {
        let guesses = self.guesses() * (32 + 4 * self.ranking.condition.dims());
        self.budget.max(guesses).clamp(MIN_ANSWER_BYTES, MAX_MESSAGE_BYTES)
    }

    /// What is left of the budget at the site that has spent most.
    fn room(&self) -> usize {
        self.budget.saturating_sub(self.open_sites().map(|site| site.spent).max().unwrap_or(0))
    }

    fn row_bytes(&self) -> usize {
        self.picked.1.div_ceil(self.picked.0.max(1))
    }

    fn bytes_of(&self, row: &Standing) -> usize {
        size_of(&self.keys[row.row].1) + size_of(&row.sums)
    }

    fn open_sites(&self) -> impl Iterator<Item = &Site> {
        self.sites.iter().flatten().filter(|site| site.said.left > 0)
    }

    fn standings(&self) -> Standings<'_> {
        let sites = self.sites.iter().flatten().map(|site| &site.said);
        Standings::new(sites, &self.keys, self.classes, (&self.ranking, &self.last.scores))
    }

    fn total(&self) -> Vec<i128> {
        let mut total = vec![0i128; self.ranking.condition.dims()];
        for site in self.sites.iter().flatten() {
            total
                .iter_mut()
                .zip(&site.summary.total)
                .for_each(|(sum, more)| *sum = sum.saturating_add(*more));
        }
        total
    }
}
