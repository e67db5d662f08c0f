//! The list of sources, for operators and for the leader.

use std::collections::BTreeMap;

use safezone_protocol::source_lists::{self, Answer, MAX_SOURCES, Question, SourceState};
use safezone_protocol::{TICK_MS, Tick};
use serde::Serialize;
use utoipa::ToSchema;

use super::source::{GRACE_TICKS, ProcessId, Source};
use super::{Sources, State};

/// Of so many retired sources, the last process is remembered.
const MAX_RETIRED: usize = 1_024;

/// What a shipper that starts needs, to tell whether its saved state is the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Progress {
    /// The highest `Batch-Number` of that process and of those that have followed it.
    pub last_batch: Option<u32>,
    /// How long ago the last of them was heard.
    pub heard_age_ms: u64,
    /// Whether that one has ended, or has missed its turn to speak.
    pub is_silent: bool,
}

impl Sources {
    /// How each is.
    pub fn states(&self, tick: Tick) -> BTreeMap<String, State> {
        let state = |it: &Source| if it.is_lagging(tick) && !it.is_leaving { State::Down } else { it.state };
        self.by_name.iter().map(|(name, source)| (name.clone(), state(source))).collect()
    }

    /// The name under which a process is listed.
    pub fn listed_as(&self, name: &str, shipper: &str) -> Option<String> {
        self.held_by(name, Some(shipper)).map(|(listed, _)| listed.clone())
    }

    /// How far the source has come that a process has spoken for.
    pub fn progress(&self, tick: Tick, name: &str, shipper: &str) -> Option<Progress> {
        let process = ProcessId::of(name, shipper);
        let (_, source) = self.namesakes(name).find(|(_, it)| it.processes().any(|it| it == process))?;
        let heard_age_ms = tick.since(source.heard) * TICK_MS;
        Some(Progress { last_batch: source.last_batch, heard_age_ms, is_silent: source.is_silent(tick) })
    }

    /// Stops waiting for a source, and for what it has not covered, so that it holds no page. False if there is none of that name.
    pub fn retire(&mut self, name: &str) -> bool {
        let Some(source) = self.by_name.remove(name) else { return false };
        tracing::info!(source = name, "a source has been retired");
        self.holes.retain(|hole| hole.source != source.id);
        self.old_holes.retain(|hole| hole.source != source.id);
        self.customers.forget(source.id);
        self.note_departure();
        self.retired.extend(source.processes().last());
        self.retired.drain(..self.retired.len().saturating_sub(MAX_RETIRED));
        self.note_news();
        true
    }

    /// The site has begun to look for its leader.
    pub fn expect_leader(&mut self) {
        self.expects_leader = true;
    }

    /// A leader has heard of this disk.
    pub fn meet_leader(&mut self) {
        if self.new_since.take().is_some() {
            self.note_news();
        }
    }

    /// A disk that replaces another has lost input, which keeps its rules from being SAFE until the leader has given it the list.
    /// If that loss is about to leave a window and no leader has come, the site must wait for the list itself.
    pub(super) fn doubt_new_list(&mut self, tick: Tick, shortest_window_ticks: u64) {
        let patience_ticks = (shortest_window_ticks / 2).max(GRACE_TICKS);
        if self.new_since.take_if(|since| self.expects_leader && tick > *since + patience_ticks).is_some() {
            self.unlisted_since.get_or_insert(tick);
            self.note_news();
        }
    }

    /// Does what the leader says, and gives a page of the list.
    pub fn answer(&mut self, tick: Tick, question: Question) -> Answer {
        let (before, gives_copy) = (self.saving.news, question.gives_copy);
        for (name, state) in question.adopt {
            let has_room = self.by_name.len() < MAX_SOURCES;
            match self.by_name.get_mut(&name) {
                Some(known) => known.origin = None,
                None if has_room => {
                    tracing::info!(source = name, "the coordinators know a source that this disk does not");
                    // Its records are not known any more. Unless it had been given up, it may have brought them all.
                    let weights = (state == SourceState::Tolerated).then(Default::default);
                    let is_leaving = state == SourceState::Leaving;
                    let source =
                        Source { weights, is_leaving, listed: state, ..Source::unheard(self.new_id(), tick) };
                    self.by_name.insert(name, source);
                    self.note_news();
                }
                None => {}
            }
        }
        if !question.withholds_copy && self.unlisted_since.take().is_some() {
            self.note_news();
        }
        for (name, asked) in question.retire {
            // One that has spoken since is not dead, and would only lose its weights.
            if self
                .by_name
                .get(&name)
                .is_some_and(|it| it.holder.is_none() || it.heard <= asked + GRACE_TICKS)
            {
                self.retire(&name);
            }
        }
        if self.saving.news > before {
            self.saving.ordered = self.saving.news;
        }
        let (page, is_last) = source_lists::page(&self.by_name, question.after.as_deref(), |it| it.listed);
        // A list that may lack sources must not replace the copy that has them.
        let is_saved =
            self.saving.saved >= self.saving.ordered && (gives_copy || self.unlisted_since.is_none());
        Answer { number: question.number, is_saved, page, is_last }
    }
}
