//! Shippers that say how often they send, so that their silence is a gap and does not pass for calm.
//!
//! A source is waited for until it is retired or replaced, however long it is silent and however often the site restarts.

mod namesakes;

use std::collections::BTreeMap;
use std::path::Path;

use safezone_protocol::{Caveat, Gap, Gaps, TICK_MS, Tick};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use xxhash_rust::xxh3::xxh3_64;

use self::namesakes::Holder;
use crate::files;

/// The file of the data directory that lists them.
pub const FILE: &str = "sources.json";
/// A source that was stopped in good order may be restarting for this long, as a site may. After that it is down.
const RESTART_TICKS: u64 = 120_000 / TICK_MS;
/// A batch may be this late, or one more interval if that is longer.
const GRACE_MS: u64 = 2_000;
/// A batch counts in one tick, so it must not stand for more than this part of the shortest window.
const PARTS_OF_A_WINDOW: u64 = 5;
/// A window holds one batch more or less as it slides. With so many in it, that moves a steady total by 2% at most.
const BATCHES_IN_A_WINDOW: u64 = 50;
/// No source is asked to send more often.
const SHORTEST_INTERVAL_MS: u64 = 1_000;
const MAX_SOURCES: usize = 65_536;
pub const MAX_NAME_BYTES: usize = 256;
/// Further words of [`Notice::reads`] are ignored.
pub const MAX_READS: usize = 128;

/// What a batch says of its source.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Notice {
    /// Names a shipper that sends a batch at a steady interval. The site's rules are not SAFE while it does not.
    #[param(required = false)]
    pub source: String,
    /// With `source`: that interval.
    #[param(required = false)]
    pub every_ms: u32,
    /// With `source`: how it is.
    #[param(inline, required = false)]
    pub state: State,
    /// With `source`: for how long this batch's input has gathered. It gives none as it starts.
    pub age_ms: Option<u64>,
    /// In place of `age_ms`: the Unix time since which it has gathered. The shipper's clock must then be right.
    pub since_ms: Option<u64>,
    /// With `source`, as it starts: words that stand for what it reads. A new source replaces the latest that gave one of the same.
    pub reads: Option<String>,
    /// With `source`: what tells this shipper from others of that name while it runs, so that each is waited for. It must give `reads` as it starts.
    pub shipper: Option<String>,
}

/// How a source is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// The batch has its input until now.
    Up,
    /// It cannot get its input.
    Down,
    /// It was told to stop.
    Stopping,
}

impl Notice {
    fn patience_ms(&self) -> u64 {
        u64::from(self.every_ms) + u64::from(self.every_ms).max(GRACE_MS)
    }

    /// For how long its input has gathered.
    pub fn age_ms(&self, now_unix_ms: u64) -> Option<u64> {
        self.age_ms.or(self.since_ms.map(|since_ms| now_unix_ms.saturating_sub(since_ms)))
    }

    /// The shortest window in which input of that age would not pass for a surge.
    pub fn least_window_ms(&self, age_ms: Option<u64>) -> u64 {
        age_ms
            .filter(|&age_ms| age_ms > self.patience_ms())
            .map_or(0, |it| it.saturating_mul(PARTS_OF_A_WINDOW))
    }
}

/// The longest interval at which a source's batches give a steady value for steady input.
pub fn longest_interval_ms(shortest_window_ms: u64) -> u32 {
    (shortest_window_ms / BATCHES_IN_A_WINDOW).max(SHORTEST_INTERVAL_MS).try_into().unwrap_or(u32::MAX)
}

#[derive(Debug, Serialize, Deserialize)]
struct Source {
    /// It is down if it says so, or has been silent for too long.
    state: State,
    /// The site has its input through this tick.
    covered: Tick,
    /// The tick of its last batch, or else that at which this process began to wait for it.
    #[serde(skip)]
    heard: Option<Tick>,
    /// After this tick the site lacks its input, even if it is the site that has been away.
    #[serde(skip)]
    due: Tick,
    /// Whether a pause of the site has been left out of its present silence.
    #[serde(skip)]
    is_excused: bool,
    patience_ticks: u64,
    /// A hash of each word of [`Notice::reads`], and of [`Notice::shipper`].
    #[serde(default)]
    reads: Vec<u64>,
    #[serde(skip)]
    holder: Option<Holder>,
}

fn gap(from: Tick, through: Tick) -> Gap {
    Gap { cause: Caveat::SourceDown, from, through, is_growing: false, ..Gap::WHOLE }
}

/// The exporter in a `scrape`'s default name, which is `HOST EXPORTER:PORT DIGEST`, with the host if it is on loopback.
fn origin(name: &str) -> Option<&str> {
    let (origin, digest) = name.rsplit_once(' ')?;
    let (_, exporter) = origin.split_once(' ')?;
    let (host, port) = exporter.rsplit_once(':')?;
    let address = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
    let is_own = host == "localhost" || address.is_ok_and(|it| it.is_loopback() || it.is_unspecified());
    let origin = if is_own { origin } else { exporter };
    (port.parse::<u16>().is_ok() && u64::from_str_radix(digest, 16).is_ok()).then_some(origin)
}

/// The sources that the site waits for.
#[derive(Debug, Default)]
pub struct Sources {
    by_name: BTreeMap<String, Source>,
    /// Whether one has come, gone or changed its state since [`FILE`] was written.
    pub has_news: bool,
}

impl Sources {
    /// Those of a data directory whose last process was still running at the tick `ran`.
    pub fn load(data: &Path, ran: Tick) -> Self {
        let read = || match files::read_if_present(&data.join(FILE))? {
            Some(json) => anyhow::Ok(serde_json::from_slice(&json)?),
            None => Ok(BTreeMap::<String, Source>::new()),
        };
        let mut by_name = read().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read {FILE}, so each source is waited for only from its next batch");
            BTreeMap::new()
        });
        for source in by_name.values_mut().filter(|it| it.state == State::Up) {
            source.covered = source.covered.max(ran - source.patience_ticks);
            source.due = ran + source.patience_ticks;
        }
        Self { by_name, has_news: false }
    }

    /// What [`FILE`] is to hold, if that has changed.
    pub fn take_news(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.has_news)
            .then(|| serde_json::to_vec(&self.by_name).expect("the map has strings for keys"))
    }

    /// Moves every tick that was noted by a guess of the time.
    pub fn move_ticks(&mut self, moved: impl Fn(Tick) -> Tick) {
        for source in self.by_name.values_mut() {
            (source.covered, source.heard) = (moved(source.covered), source.heard.map(&moved));
            source.due = moved(source.due - source.patience_ticks) + source.patience_ticks;
            self.has_news = true;
        }
    }

    /// How each is.
    pub fn states(&self) -> BTreeMap<String, State> {
        self.by_name.iter().map(|(name, source)| (name.clone(), source.state)).collect()
    }

    /// Stops waiting for a source. False if there is none of that name.
    pub fn retire(&mut self, tick: Tick, name: &str, ended: &mut Gaps) -> bool {
        let Some(source) = self.by_name.remove(name) else { return false };
        tracing::info!(source = name, "a source has been retired");
        ended.extend((source.state != State::Up).then(|| gap(source.covered, tick)));
        self.has_news = true;
        true
    }

    /// Whether there is room for a source.
    pub fn admits(&self, name: &str) -> bool {
        self.by_name.len() < MAX_SOURCES || self.by_name.contains_key(name)
    }

    /// A shipper that restarts with other metrics, or on a renamed host, has a new name. It takes the place, and the gap, of
    /// one that read some of the same, or else of a stopped `scrape` of its exporter. If that one lives, it is soon heard again.
    fn replace_former(&mut self, name: &str, reads: &[u64]) {
        if self.by_name.contains_key(name) {
            return;
        }
        let alike = self.by_name.iter().filter(|(_, it)| it.reads.iter().any(|word| reads.contains(word)));
        let is_stopped = |(former, it): &(&String, &Source)| {
            it.state == State::Stopping && origin(name).is_some() && origin(former) == origin(name)
        };
        let former = alike.max_by_key(|(_, it)| it.covered).or_else(|| self.by_name.iter().find(is_stopped));
        let Some(former) = former.map(|(former, _)| former.clone()) else { return };
        let Some(source) = self.by_name.remove(&former) else { return };
        tracing::info!(source = name, former, "a source has replaced another");
        self.by_name.insert(name.into(), source);
        self.has_news = true;
    }

    /// Notes a batch that is durable, and gives the stretch whose input will now never come.
    pub fn hear(&mut self, tick: Tick, notice: Notice, age_ms: Option<u64>, is_backlog: bool) -> Option<Gap> {
        let (source, holder) = self.entry_for(tick, &notice);
        let notice = Notice { source, ..notice };
        let words = notice.reads.iter().flat_map(|it| it.split_whitespace()).take(MAX_READS);
        let reads = Vec::from_iter(words.map(|word| xxh3_64(word.as_bytes())));
        self.replace_former(&notice.source, &reads);
        let known = self.by_name.get(&notice.source);
        if notice.state == State::Down && known.is_none_or(|it| it.state != State::Down) {
            tracing::warn!(source = notice.source, "a source is down, so this site's rules are not SAFE");
        }
        let since = age_ms.map(|age_ms| tick - age_ms / TICK_MS).or(known.map(|it| it.covered));
        let is_up = notice.state == State::Up;
        // A source that is down may still send a part of its input, which covers no time.
        let down_since = known.filter(|it| it.state == State::Down).map(|it| it.covered);
        let id = holder.map(|holder| holder.id);
        let own = known.filter(|it| reads.is_empty() && id.is_none_or(|id| it.reads.contains(&id)));
        let reads = own.map_or_else(|| reads.into_iter().chain(id).collect(), |it| it.reads.clone());
        let source = Source {
            state: notice.state,
            covered: down_since.or(since).filter(|_| !is_up).unwrap_or(tick),
            heard: Some(tick),
            is_excused: false,
            due: tick + notice.patience_ms() / TICK_MS,
            patience_ticks: notice.patience_ms() / TICK_MS,
            reads,
            holder,
        };
        self.has_news |= known.is_none_or(|it| it.state != source.state || it.reads != source.reads);
        self.by_name.insert(notice.source, source);
        since.filter(|_| is_up && (is_backlog || age_ms.is_none())).map(|since| gap(since, tick))
    }

    /// Notes a source that has sent its backlog, of which the site could count only what was not before `oldest`.
    pub fn hear_caught_up(&mut self, tick: Tick, notice: Notice, oldest: Tick) -> Option<Gap> {
        let (name, _) = self.entry_for(tick, &notice);
        let was_away = self.by_name.get(&name).is_none_or(|it| it.state != State::Up || tick > it.due);
        let away = self.hear(tick, notice, None, false)?;
        (was_away && away.from < oldest).then(|| gap(away.from, oldest))
    }

    /// The site has stood still for so many ticks. Only one such pause is left out of a source's silence, or a site that
    /// keeps stalling would never miss it.
    pub fn note_pause(&mut self, ticks: u64) {
        for source in self.by_name.values_mut().filter(|it| !it.is_excused) {
            (source.heard, source.is_excused) = (source.heard.map(|heard| heard + ticks), true);
        }
    }

    /// The gaps of the sources that lack input at `tick`.
    pub fn gaps(&mut self, tick: Tick) -> Gaps {
        let mut gaps = Gaps::default();
        for (name, source) in &mut self.by_name {
            // The site's time may have been set back.
            let heard = *source
                .heard
                .insert(source.heard.map_or(tick, |heard| heard.min(tick + source.patience_ticks)));
            let restart_ticks = if source.state == State::Stopping { RESTART_TICKS } else { 0 };
            if source.state != State::Down && tick > heard + source.patience_ticks + restart_ticks {
                tracing::warn!(
                    source = name,
                    "a source is silent, so this site's rules are not SAFE until it is back or retired"
                );
                (source.state, self.has_news) = (State::Down, true);
            }
            if source.state != State::Up || tick > source.due {
                gaps.add(Gap {
                    is_growing: source.state == State::Down,
                    ..gap(source.covered.min(tick), tick)
                });
            }
        }
        gaps
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn notice(state: State) -> Notice {
        Notice {
            source: "a".into(),
            every_ms: 1_000,
            state,
            age_ms: None,
            since_ms: None,
            reads: None,
            shipper: None,
        }
    }

    /// The first tick of the gap at `tick`, and whether it grows.
    fn gap_at(sources: &mut Sources, tick: u64) -> Option<(u64, bool)> {
        sources.gaps(Tick(tick)).iter().next().map(|gap| (gap.from.0, gap.is_growing))
    }

    fn up_at(tick: u64) -> Sources {
        let mut sources = Sources::default();
        assert_eq!(sources.hear(Tick(tick), notice(State::Up), None, false), None);
        sources
    }

    #[test]
    fn a_silent_source_is_a_growing_gap_until_it_is_retired() {
        let (mut sources, mut ended) = (up_at(100), Gaps::default());
        let gaps = [130, 131, 1_000_000].map(|tick| gap_at(&mut sources, tick));
        assert_eq!(gaps, [None, Some((100, true)), Some((100, true))]);
        assert!(sources.retire(Tick(1_000_000), "a", &mut ended));
        assert_eq!(gap_at(&mut sources, 1_000_001), None);
        assert_eq!(ended, Gaps::from_iter([gap(Tick(100), Tick(1_000_000))]));
    }

    #[test]
    fn a_site_that_keeps_stalling_still_misses_a_dead_source() {
        let mut sources = up_at(100);
        (0..4).for_each(|_| sources.note_pause(12));
        assert_eq!(gap_at(&mut sources, 148), Some((100, true)));
    }

    #[test]
    fn a_stopped_source_that_does_not_return_is_down() {
        let mut sources = up_at(100);
        sources.hear(Tick(105), notice(State::Stopping), Some(500), false);
        assert_eq!(
            [1335, 1336].map(|tick| gap_at(&mut sources, tick)),
            [Some((100, false)), Some((100, true))]
        );
    }

    #[test]
    fn a_restarted_site_waits_for_the_same_sources() {
        let restarted = |mut sources: Sources, ran| {
            let data = tempfile::tempdir().unwrap();
            gap_at(&mut sources, ran);
            std::fs::write(data.path().join(FILE), sources.take_news().unwrap()).unwrap();
            Sources::load(data.path(), Tick(ran))
        };
        assert_eq!(gap_at(&mut restarted(up_at(100), 200), 300), Some((100, true)));
        let mut was_well = restarted(up_at(100), 110);
        let gaps = [300, 330, 331].map(|tick| gap_at(&mut was_well, tick));
        assert_eq!(gaps, [false, false, true].map(|is_down| Some((100, is_down))));
        assert_eq!(gap_at(&mut restarted(up_at(100), 110), 130), None);
    }

    #[test]
    fn a_source_that_says_it_is_down_is_never_forgotten() {
        let mut sources = up_at(100);
        for tick in (110..20_000).step_by(10) {
            sources.hear(Tick(tick), notice(State::Down), Some((tick - 100) * TICK_MS), true);
            assert_eq!(gap_at(&mut sources, tick), Some((100, true)));
        }
    }

    #[test]
    fn a_source_that_sends_a_part_of_its_input_is_down_since_it_last_sent_all() {
        let mut sources = up_at(100);
        for tick in [110, 120, 130] {
            sources.hear(Tick(tick), notice(State::Down), Some(1_000), false);
            assert_eq!(gap_at(&mut sources, tick), Some((100, true)));
        }
    }

    #[test]
    fn a_new_scraper_replaces_only_a_stopped_one_of_its_exporter() {
        assert_ne!(origin("edge localhost:80 a1"), origin("other localhost:80 a1"));
        let named = |name: &str, state| Notice { source: name.into(), ..notice(state) };
        for (state, next, is_replaced) in [
            (State::Stopping, "edge web:80 c3", true),
            (State::Stopping, "edge web:80 b2", false),
            (State::Stopping, "edge web:81 c3", false),
            (State::Stopping, "other web:80 c3", true),
            (State::Down, "other web:80 c3", false),
            (State::Up, "edge web:80 c3", false),
            (State::Down, "edge web:80 c3", false),
        ] {
            let mut sources = Sources::default();
            sources.hear(Tick(100), named("edge web:80 b2", State::Up), None, false);
            sources.hear(Tick(100), named("edge web:80 a1", state), None, false);
            let missed = sources.hear(Tick(120), named(next, State::Up), None, false);
            assert_eq!(!sources.states().contains_key("edge web:80 a1"), is_replaced, "{state:?}, {next}");
            assert!(!is_replaced || missed == Some(gap(Tick(100), Tick(120))));
        }
    }

    #[test]
    fn a_new_source_replaces_a_dead_one_that_read_some_of_the_same() {
        let named = |name: &str, reads: &str| Notice {
            source: name.into(),
            reads: Some(reads.into()),
            ..notice(State::Up)
        };
        for (reads, is_replaced) in [("b c", true), ("c", false)] {
            let mut sources = Sources::default();
            sources.hear(Tick(90), named("a", "a b"), None, false);
            sources.hear(Tick(100), notice(State::Up), Some(1_000), false);
            assert_eq!(gap_at(&mut sources, 5_000), Some((100, true)));
            let missed = sources.hear(Tick(5_000), named("renamed", reads), None, false);
            assert_eq!(missed, is_replaced.then(|| gap(Tick(100), Tick(5_000))));
            assert_eq!(gap_at(&mut sources, 5_001).is_none(), is_replaced);
        }
    }

    #[test]
    #[should_panic(expected = "the site is still blind")]
    fn a_source_that_has_left_for_good_is_not_waited_for_a_day_later() {
        let mut sources = up_at(100);
        sources.hear(Tick(105), notice(State::Stopping), None, false);
        assert_eq!(gap_at(&mut sources, 1_000_000), None, "the site is still blind");
    }

    #[test]
    #[should_panic(expected = "nothing withholds a page")]
    fn a_source_that_retires_as_it_stops_may_be_restarting() {
        let mut sources = up_at(100);
        sources.hear(Tick(105), notice(State::Stopping), None, false);
        sources.retire(Tick(105), "a", &mut Gaps::default());
        assert!(gap_at(&mut sources, 200).is_some(), "nothing withholds a page");
    }

    #[test]
    #[should_panic(expected = "it passes for a surge")]
    fn a_batch_that_stands_for_most_of_a_window_does_not_count_in_it() {
        let seldom = Notice { every_ms: 10_000, ..notice(State::Up) };
        assert!(seldom.least_window_ms(Some(10_000)) > 15_000, "it passes for a surge");
    }

    #[test]
    #[should_panic(expected = "the past is taken for whole")]
    fn a_source_that_begins_to_read_more_leaves_a_gap_in_the_past() {
        let named =
            |name: &str| Notice { source: name.into(), reads: Some(name.into()), ..notice(State::Up) };
        let mut sources = Sources::default();
        sources.hear(Tick(1_000), named("a"), None, false);
        let missed = sources.hear(Tick(1_020), named("a b"), None, false).unwrap();
        assert!(missed.from < Tick(1_000), "the past is taken for whole");
    }

    #[test]
    #[should_panic(expected = "it passes for up")]
    fn a_source_that_only_ever_starts_is_down() {
        let (mut sources, mut has_grown) = (up_at(100), false);
        for tick in (120..3_000).step_by(20) {
            has_grown |=
                sources.hear(Tick(tick), notice(State::Up), None, false).is_some_and(|it| it.is_growing);
            has_grown |= sources.gaps(Tick(tick + 19)).is_growing();
        }
        assert!(has_grown, "it passes for up");
    }

    #[test]
    fn a_stated_age_needs_no_clock() {
        assert_eq!(Notice { age_ms: Some(1_000), ..notice(State::Up) }.age_ms(16_000), Some(1_000));
    }

    #[test]
    fn a_batch_that_counts_fills_the_gap_and_a_backlog_leaves_it() {
        for (is_backlog, left) in [(false, None), (true, Some(gap(Tick(100), Tick(200))))] {
            let mut sources = up_at(100);
            assert_eq!(sources.hear(Tick(200), notice(State::Up), Some(10_000), is_backlog), left);
            assert_eq!(gap_at(&mut sources, 201), None);
        }
    }

    #[test]
    fn a_restart_leaves_a_gap_that_does_not_grow() {
        let mut sources = up_at(100);
        sources.hear(Tick(105), notice(State::Stopping), Some(500), false);
        assert_eq!(gap_at(&mut sources, 400), Some((100, false)));
        assert_eq!(sources.hear(Tick(500), notice(State::Up), None, false), Some(gap(Tick(100), Tick(500))));
    }

    #[test]
    fn a_source_that_has_caught_up_leaves_a_gap_where_its_backlog_was_too_old() {
        for (oldest, left) in [(90, None), (450, Some(gap(Tick(100), Tick(450))))] {
            let mut sources = up_at(100);
            sources.hear(Tick(100), notice(State::Stopping), None, false);
            assert_eq!(sources.hear_caught_up(Tick(550), notice(State::Up), Tick(oldest)), left);
            assert_eq!(sources.hear_caught_up(Tick(565), notice(State::Up), Tick(555)), None);
        }
    }
}
