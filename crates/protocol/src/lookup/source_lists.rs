//! The leader's copy of each site's list of sources.
//!
//! The site's own list is the true one. Each report has its [`digest`], and the leader asks for the list when that is not the
//! digest of its copy. Two things go the other way: an operator's retirements, and the whole copy if the site's disk has lost
//! input or the list itself, since it may have forgotten a source that is dead. No status rests on the copy.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::lookup::Route;
use crate::message::lookup::Opaque;
use crate::{LogId, Now, SiteView, Tick};

/// Questions and answers travel as those of `explain` do, under this id. Other lookups have the time as theirs.
pub const LOOKUP_ID: u64 = 0;
/// One message has at most so many names, which is about 32 KiB.
const PAGE: usize = 120;
/// A question is not repeated sooner.
const REPEAT_MS: u64 = 1_000;
/// A site that says it has more sources than this is not listed any further.
pub const MAX_SOURCES: usize = 65_536;
/// The longest name that a shipper may give.
pub const MAX_NAME_BYTES: usize = 256;

/// In place of a [`digest`]: the site has lost its list, and waits for the copy.
pub const LOST: [u8; 4] = [0xff; 4];

/// How a source is. Messages hold it by the place of its variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceState {
    /// It has covered its time until about now.
    Up,
    /// It lags, and is waited for.
    Awaited,
    /// It lags, within `source_tolerance`.
    Tolerated,
    /// It lags, and said that it may be leaving for good.
    Leaving,
}

/// Sources by name.
pub type List = BTreeMap<String, SourceState>;

/// Stands for a list, in any order. That of an empty one is all zeros, which a report leaves out.
pub fn digest<'a>(list: impl IntoIterator<Item = (&'a String, &'a SourceState)>) -> [u8; 4] {
    let hashes = list.into_iter().map(|(name, state)| xxh3_64_with_seed(name.as_bytes(), *state as u64));
    let [a, b, c, d, ..] = hashes.fold(0, u64::wrapping_add).to_le_bytes();
    [a, b, c, d].min([0xff, 0xff, 0xff, 0xfe])
}

/// The names that follow `after`, as many as fit a message, and whether they are the last.
pub fn page<T>(
    all: &BTreeMap<String, T>,
    after: Option<&str>,
    state: impl Fn(&T) -> SourceState,
) -> (List, bool) {
    let mut rest = all.range::<str, _>((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
    let page = rest.by_ref().take(PAGE).map(|(name, it)| (name.clone(), state(it))).collect();
    (page, rest.next().is_none())
}

/// From the leader. A repeat does no harm.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// The answer has the same.
    pub number: u64,
    /// A site with another log does not answer, since it may have to be given the copy first.
    pub log: LogId,
    /// Sources to wait for, unless the site knows them.
    pub adopt: List,
    /// Sources to retire, unless they have been heard since that tick.
    pub retire: BTreeMap<String, Tick>,
    /// The answer lists the names that follow this one.
    pub after: Option<String>,
    /// Whether `adopt` is a page of the copy.
    pub gives_copy: bool,
    /// Whether the site may lack some of the copy after this question. A leader that does not say never gives it for a lost list.
    pub withholds_copy: bool,
}

/// From a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// That of the question.
    pub number: u64,
    /// Whether the site's disk has all that it was told. The question is repeated until then.
    pub is_saved: bool,
    /// A [`page`] of its list.
    pub page: List,
    /// Whether the list ends there.
    pub is_last: bool,
}

/// A question or an answer, as it travels.
pub fn pack(message: &impl Serialize) -> Opaque {
    Opaque(postcard::to_allocvec(message).expect("a Vec takes any message"))
}

/// The reverse of [`pack`]. The flags at a [`Question`]'s end are false if its sender did not have them.
pub fn unpack<T: DeserializeOwned>(bytes: &Opaque) -> Option<T> {
    postcard::from_bytes(&[&bytes.0[..], &[0; 2]].concat()).ok()
}

/// What the store keeps of one site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SiteList {
    /// The site's sources, as it last listed them.
    pub sources: List,
    /// The retirements that the site has yet to save, each with the tick at which it was asked for.
    pub retiring: BTreeMap<String, Tick>,
    /// The log that the site had then, and the last loss of input that it was known to have had.
    log: LogId,
    lost_through: Option<Tick>,
    #[serde(skip)]
    cursor: Option<String>,
    #[serde(skip)]
    asked: Option<Asked>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Asked {
    at_ms: u64,
    question: Question,
    /// While the copy is being given back: the site's last loss, and whether this is the last page.
    giving: Option<(Option<Tick>, bool)>,
}

impl SiteList {
    /// The sources that have not been retired.
    pub fn listed(&self) -> impl Iterator<Item = (&String, SourceState)> {
        self.sources
            .iter()
            .filter(|(name, _)| !self.retiring.contains_key(*name))
            .map(|(name, it)| (name, *it))
    }

    /// Whether the store would hold the same for both.
    pub fn stores_the_same_as(&self, other: &Self) -> bool {
        (&self.sources, &self.retiring, self.log, self.lost_through)
            == (&other.sources, &other.retiring, other.log, other.lost_through)
    }

    /// Has a source retired, now or when its site is back. False if it is not listed.
    pub fn retire(&mut self, name: &str, tick: Tick) -> bool {
        let is_known = self.sources.contains_key(name);
        self.retiring.extend(is_known.then(|| (name.to_owned(), tick)));
        is_known
    }

    /// What to ask the site now, if anything. A repeat takes every route, since the usual one may be dead.
    pub fn poll(&mut self, now: Now, view: &SiteView) -> Option<(Question, Route)> {
        let (log, input) = view.log.zip(view.input).filter(|_| view.present && !view.duplicate)?;
        let is_new_disk = self.log != log || view.lost_through > self.lost_through;
        if is_new_disk && self.sources.is_empty() {
            (self.log, self.lost_through, self.cursor) = (log, view.lost_through, None);
        }
        let must_give = is_new_disk && !self.sources.is_empty() || input.sources.digest == LOST;
        let is_calm = !must_give && self.retiring.is_empty() && digest(&self.sources) == input.sources.digest;
        if is_calm || self.asked.as_ref().is_some_and(|it| now.steady_ms < it.at_ms + REPEAT_MS) {
            return None;
        }
        // A cursor is good only for the same work on the same disk.
        let work = (log, must_give.then_some(view.lost_through));
        if self.asked.as_ref().is_none_or(|it| (it.question.log, it.giving.map(|it| it.0)) != work) {
            self.cursor = None;
        }
        let (adopt, is_last) = if must_give {
            page(&self.sources, self.cursor.as_deref(), |it| *it)
        } else {
            Default::default()
        };
        let question = Question {
            number: now.unix_ms,
            log,
            adopt: adopt.into_iter().filter(|(name, _)| !self.retiring.contains_key(name)).collect(),
            retire: self.retiring.iter().take(PAGE).map(|(name, tick)| (name.clone(), *tick)).collect(),
            after: self.cursor.clone(),
            gives_copy: must_give,
            withholds_copy: !is_last,
        };
        let giving = must_give.then_some((view.lost_through, is_last));
        // An answer to an earlier copy of the same question is as good, or a slow line would never deliver one.
        let number = self.asked.as_ref().filter(|it| it.at_ms > 0).map(|it| &it.question);
        let number = number
            .filter(|it| Question { number: it.number, ..question.clone() } == **it)
            .map(|it| it.number);
        let question = Question { number: number.unwrap_or(question.number), ..question };
        self.asked = Some(Asked { at_ms: now.steady_ms.max(1), question: question.clone(), giving });
        Some((question, if number.is_some() { Route::Every } else { Route::Via(view.via) }))
    }

    /// Takes the site's answer.
    pub fn handle_answer(&mut self, answer: Answer) {
        let is_awaited =
            |it: &&mut Asked| it.at_ms > 0 && it.question.number == answer.number && answer.is_saved;
        let Some(Asked { at_ms, question, giving }) = self.asked.as_mut().filter(is_awaited) else { return };
        *at_ms = 0;
        if let Some((lost_through, is_last)) = *giving {
            self.cursor =
                page(&self.sources, question.after.as_deref(), |it| *it).0.pop_last().map(|it| it.0);
            if is_last {
                (self.log, self.lost_through, self.cursor) = (question.log, lost_through, None);
            }
            return;
        }
        for (name, tick) in &question.retire {
            if self.retiring.get(name) == Some(tick) {
                self.retiring.remove(name);
                self.sources.remove(name);
            }
        }
        self.cursor = answer.page.keys().next_back().filter(|_| !answer.is_last).cloned();
        let is_elsewhere = |name: &String| {
            question.after.as_ref().is_some_and(|after| name <= after)
                || self.cursor.as_ref().is_some_and(|last| name > last)
        };
        self.sources.retain(|name, _| is_elsewhere(name));
        let room = MAX_SOURCES.saturating_sub(self.sources.len()).min(PAGE);
        self.sources
            .extend(answer.page.into_iter().filter(|(name, _)| name.len() <= 2 * MAX_NAME_BYTES).take(room));
    }
}
