//! The sources, as the site's disk holds them.

use std::collections::BTreeMap;

use safezone_protocol::source_lists::SourceState;
use safezone_protocol::{TICK_MS, Tick};
use serde::{Deserialize, Serialize};

use super::source::{GRACE_TICKS, Source};
use super::{Lines, Sources, State};

/// The file of the data directory that holds them.
pub const FILE: &str = "sources.json";
/// A change of a source's state or of a hole is saved at once. Weights and watermarks are saved this often.
const SAVE_TICKS: u64 = 10_000 / TICK_MS;

/// Which changes are on the disk. Each is a count of changes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Progress {
    pub news: u64,
    /// The last that the leader asked for.
    pub ordered: u64,
    pub saved: u64,
    saved_at: Tick,
    /// Whether any request has been taken in since then.
    pub has_heard: bool,
}

#[derive(Serialize, Deserialize)]
struct File<S> {
    format: u32,
    sources: S,
}

/// In the first format, the file was a map of these by name.
#[derive(Deserialize)]
struct FirstSource {
    state: State,
    covered: Tick,
    patience_ticks: u64,
}

/// What a site knows as it starts.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// The earlier process was still running at this tick.
    pub ran: Tick,
    /// It was not running after this one.
    pub sealed: Tick,
    /// The present tick.
    pub now: Tick,
    /// The stamp of its last batch, if the site has ever taken one.
    pub last_batch: Option<Tick>,
}

impl Sources {
    /// Those of a site that starts, with what [`Self::to_save`] last gave.
    pub fn load(saved: Option<&[u8]>, start: Start) -> Self {
        let read = |json| Self::parse(json).or_else(|error| Self::parse_first(json, start).ok_or(error));
        let known = saved.map(read).transpose().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read {FILE}, so no rule is SAFE until a coordinator has listed the sources");
            None
        });
        // Named sources keep the file fresh, so one from long before the last batch is an old copy.
        let is_whole = match &known {
            Some(known) => known.by_name.is_empty() || start.last_batch <= Some(known.tick + 2 * SAVE_TICKS),
            None => saved.is_none() && start.last_batch.is_none(),
        };
        let mut sources = known.unwrap_or_else(|| Self::of_unknown_past(BTreeMap::new(), start));
        if !is_whole {
            sources.unlisted_since.get_or_insert(start.now);
        }
        sources.new_since = sources.new_since.or(saved.is_none().then_some(start.now));
        sources.note_news();
        let saved_at = sources.tick;
        // Had one become overdue, that would have been saved at once. So the others were at most an interval behind as the site
        // ended. Each is credited with no more than that and the grace, and only once, since it has yet to speak again.
        for source in sources.by_name.values_mut().filter(|it| is_whole && it.keeps_pace(saved_at)) {
            let credit = |last: Tick, every_ticks: u64| {
                last.max((last + start.ran.since(saved_at)).min(start.ran + GRACE_TICKS - every_ticks))
            };
            source.covered = credit(source.covered, source.every_ticks);
            source.heard = credit(source.heard, source.turn_ticks()).max(source.covered);
        }
        for source in
            sources.by_name.values_mut().filter(|it| it.state == State::Up && !it.is_lagging(saved_at))
        {
            source.holder.iter_mut().for_each(|holder| holder.unsaved_through = start.sealed);
        }
        sources.note_downtime(start.ran.max(saved_at).min(start.now), start.now);
        sources
    }

    fn parse(json: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice::<File<Self>>(json).map(|file| file.sources)
    }

    fn parse_first(json: &[u8], start: Start) -> Option<Self> {
        let first: BTreeMap<String, FirstSource> = serde_json::from_slice(json).ok()?;
        let source = |((name, old), id): ((String, FirstSource), u64)| {
            let every_ticks = (old.patience_ticks / 2).min(old.patience_ticks.saturating_sub(GRACE_TICKS));
            // It was saved only when its state changed.
            let covered =
                if old.state == State::Up { old.covered.max(start.ran - every_ticks) } else { old.covered };
            let listed = if old.state == State::Down { SourceState::Awaited } else { SourceState::Up };
            (name, Source { every_ticks, state: old.state, listed, ..Source::unheard(id, covered) })
        };
        Some(Self::of_unknown_past(first.into_iter().zip(1..).map(source).collect(), start))
    }

    fn of_unknown_past(by_name: BTreeMap<String, Source>, start: Start) -> Self {
        let (last_id, first_input) = (by_name.len() as u64, start.last_batch.and(Some(Tick(0))));
        let mut sources = Self { by_name, last_id, first_input, tick: start.ran, ..Self::default() };
        if start.last_batch.is_some() && sources.by_name.is_empty() {
            sources.nameless.weights.add(&Lines::uncounted(1));
        }
        sources
    }

    /// An earlier release was rejecting so many nameless records, from one tick to another.
    pub(crate) fn recall_rejections(&mut self, from: Tick, through: Tick, records: u64) {
        for (tick, rejected) in [(from, 1), (through, records.saturating_sub(1))] {
            let lines = Some(Lines::default().with_flaws(rejected, 0));
            self.hear(tick, super::Delivery { lines, ..Default::default() });
        }
    }

    pub(super) fn note_news(&mut self) {
        self.saving.news += 1;
    }

    /// What [`FILE`] is to hold, if it is time to save that, and what to give [`Self::handle_saved`] afterward.
    pub fn to_save(&mut self, is_stopping: bool) -> Option<(Vec<u8>, u64)> {
        if is_stopping {
            self.take_in(Tick(u64::MAX));
        }
        let is_stale = match is_stopping {
            true => self.saving.has_heard || !self.by_name.is_empty(),
            false => self.saving.has_heard && self.tick.since(self.saving.saved_at) >= SAVE_TICKS,
        };
        (is_stale || self.saving.news > self.saving.saved).then_some(())?;
        (self.saving.saved_at, self.saving.has_heard) = (self.tick, false);
        let json = serde_json::to_vec(&File { format: 2, sources: &*self })
            .expect("every key is a string or a number");
        Some((json, self.saving.news))
    }

    /// That file is durable.
    pub fn handle_saved(&mut self, news: u64) {
        self.saving.saved = self.saving.saved.max(news);
    }
}
