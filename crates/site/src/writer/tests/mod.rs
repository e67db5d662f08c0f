//! The writer, the log and recovery together, on a real directory and a clock that the test sets.

#![allow(clippy::cast_possible_truncation, reason = "a test makes its own data")]

mod backlogs;
mod categories;
mod checkpoints;
mod clocks;
mod damage;
mod full_disk;
mod keys;
mod long_windows;
mod mirrored;
mod random;
mod refused;
mod rejected;
mod reserve;
mod rules;
mod seed;
mod silent_keys;
mod weights;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use safezone_ingest::{Decoded, Decoder, Encoding, Format, Limits};
use safezone_protocol::clock::{Clock, SiteClock};
use safezone_protocol::message::Predecessor;
use safezone_protocol::{Caveat, MachineTime, SealedTick, Tick};
use safezone_rules::RuleSet;
use tempfile::TempDir;
use tokio::sync::oneshot;

use super::{Retention, STATE_FILE, Writer};
use crate::inbox::{Outcome, Requests, Submission};
use crate::keys::{Key, Receipt};
use crate::lock;
use crate::log::{Segment, columns, reread};
use crate::metrics::Metrics;
use crate::sources::{Delivery, Lines};
use crate::state::StateFile;
use crate::window::Pane;

const MEAN_OF_X: &str = "window = '5m'\n[fields]\nx = { type = 'number' }\n\
                         [[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 1\n";
const MINUTE_MS: u64 = 60_000;

struct Site {
    writer: Writer,
    dir: Arc<TempDir>,
    now: Arc<Mutex<MachineTime>>,
}

impl Site {
    fn new(config: &str) -> Self {
        let now = MachineTime { wall_ms: 1_800_000_000_000, steady_ms: 1_000_000 };
        Self::open(config, Arc::new(TempDir::new().unwrap()), Arc::new(Mutex::new(now)))
    }

    fn open(config: &str, dir: Arc<TempDir>, now: Arc<Mutex<MachineTime>>) -> Self {
        Self::open_by(config, dir, now, SiteClock::set)
    }

    fn open_by(
        config: &str,
        dir: Arc<TempDir>,
        now: Arc<Mutex<MachineTime>>,
        clock: fn(Clock) -> SiteClock,
    ) -> Self {
        let retention = Retention { audit_ticks: 1200, max_log_bytes: u64::MAX, max_keys: 100 };
        let (rules, metrics) = (RuleSet::parse(config).unwrap(), Metrics::register(&mut Default::default()));
        let state = StateFile::open(&dir.path().join(STATE_FILE)).unwrap();
        let clock = clock(crate::clock::guess(state.get(), *lock(&now)).0);
        let machine = Arc::clone(&now);
        let writer = Writer::open(
            dir.path(),
            rules,
            retention,
            metrics,
            Arc::new(move || *lock(&machine)),
            clock,
            None,
        );
        Self { writer: writer.unwrap(), dir, now }
    }

    /// As after `kill -9`.
    fn restart(&mut self) {
        *self = Self::open(MEAN_OF_X, Arc::clone(&self.dir), Arc::clone(&self.now));
    }

    /// The same, with no coordinator to ask for the time.
    fn restart_on_a_guess(&mut self) {
        *self = Self::open_by(MEAN_OF_X, Arc::clone(&self.dir), Arc::clone(&self.now), SiteClock::kept);
    }

    fn pass(&mut self, ms: u64) {
        let now = *lock(&self.now);
        *lock(&self.now) = MachineTime { wall_ms: now.wall_ms + ms, steady_ms: now.steady_ms + ms };
        self.writer.rewind().unwrap();
        self.writer.keep_state(&Requests::default());
        self.writer.maintain().unwrap();
        self.writer.checkpoints.wait();
        self.writer.keep_state(&Requests::default());
    }

    fn submission(&self, key: Option<&str>, ndjson: &str) -> (Submission, oneshot::Receiver<Outcome>) {
        let (rules, (reply, outcome)) = (self.writer.shared.rules(), oneshot::channel());
        let decoder = Decoder::new(&rules, Limits::default());
        let Decoded { batch, .. } =
            decoder.decode(Format::Ndjson, Encoding::Identity, ndjson.as_bytes()).unwrap();
        let pane = Pane::of(&rules, &batch);
        let excess_weight = rules.excess_weight(&batch);
        let _room = Box::new(());
        let lines = Some(Lines::new(&rules, batch.records as u64, pane.counted(&rules)));
        let (key, columns) = (key.map(|key| Key::of(key.as_bytes())), columns::pack(&batch));
        let accepted = batch.records as u32;
        (
            Submission {
                key,
                digest: None,
                first_sent: None,
                time_steady_ms: None,
                age_ticks: 0,
                rules,
                accepted,
                input: accepted,
                flaws: Default::default(),
                columns,
                pane,
                delivery: Delivery { lines, has_batch: true, ..Delivery::default() },
                excess_weight,
                reply,
                _room,
            },
            outcome,
        )
    }

    fn offer(&mut self, key: Option<&str>, ndjson: &str) -> Outcome {
        let (batch, mut outcome) = self.submission(key, ndjson);
        self.writer.commit_all(vec![batch]);
        outcome.try_recv().unwrap()
    }

    fn take(&mut self, ndjson: &str) -> Receipt {
        self.offer(None, ndjson).unwrap().1
    }

    /// Takes a batch whose own time is so long ago.
    fn take_aged(&mut self, key: Option<&str>, ndjson: &str, age_ms: u64) -> Receipt {
        let (batch, mut outcome) = self.submission(key, ndjson);
        let time_steady_ms = Some(lock(&self.now).steady_ms.cast_signed() - age_ms.cast_signed());
        self.writer.commit_all(vec![Submission { time_steady_ms, ..batch }]);
        outcome.try_recv().unwrap().unwrap().1
    }

    fn take_x(&mut self, x: i64) -> Receipt {
        self.take(&format!("{{\"x\": {x}}}"))
    }

    /// Lets a tick pass, and gives the last that is sealed then.
    fn try_seal(&mut self) -> Option<SealedTick> {
        self.pass(100);
        let mut core = lock(&self.writer.shared.core);
        let now = core.now();
        std::iter::from_fn(|| core.sequencer.poll_sealed(now, |_, _| true)).last()
    }

    /// The next tick that is sealed with groups.
    fn seal_groups(&mut self) -> SealedTick {
        std::iter::repeat_with(|| self.try_seal()).flatten().find(|it| !it.groups.is_empty()).unwrap()
    }

    /// Runs on with no input.
    fn idle(&mut self, minutes: u64) {
        for _ in 0..minutes {
            self.pass(MINUTE_MS);
            self.try_seal();
        }
    }

    /// Is killed, and started again so much later.
    fn stop_for(&mut self, minutes: u64) {
        lock(&self.now).wall_ms += minutes * MINUTE_MS;
        lock(&self.now).steady_ms += minutes * MINUTE_MS;
        self.restart();
    }

    /// The sums and the first caveat at the next tick, once any fill is done.
    fn window(&mut self) -> (Vec<i128>, Option<Caveat>) {
        self.try_seal();
        let shared = &self.writer.shared;
        let wanted = || lock(&shared.core).sequencer.window().wanted_fill();
        while let Some(fill) = wanted().map(|fill| reread::fill(&mut lock(&shared.catalog), fill).unwrap()) {
            lock(&shared.core).sequencer.window().handle_filled(fill);
        }
        let sealed = self.try_seal().unwrap();
        (sealed.sums.clone(), sealed.caveats().first().map(|(_, caveat)| caveat.clone()))
    }

    fn save_checkpoint(&self) {
        self.writer.take_checkpoint().write(self.dir.path()).unwrap();
    }

    fn segments(&self) -> Vec<PathBuf> {
        Segment::list(&self.dir.path().join("log")).unwrap().into_iter().map(|segment| segment.path).collect()
    }
}

#[test]
fn a_restart_gives_the_same_window() {
    let mut site = Site::new(MEAN_OF_X);
    for batch in 0..200 {
        site.take(&"{\"x\": 3}\n".repeat(batch % 7));
        site.pass([0, 0, 100, 2000][batch % 4]);
    }
    let before = site.window();
    assert_eq!(before, (vec![594, 1782], None));
    site.restart();
    assert_eq!(site.window(), before);
}

#[test]
fn the_first_start_that_no_leader_has_heard_of_is_kept_until_one_has() {
    let unheard = |site: &Site| lock(&site.writer.shared.core).boot.as_ref().unwrap().unheard_start;
    let mut site = Site::new(MEAN_OF_X);
    assert_eq!(unheard(&site), None);
    for _ in 0..2 {
        site.take_x(1);
        site.restart();
        assert_eq!(unheard(&site).map(|start| start.position), Some(0));
    }
    let heard = Some(Predecessor { incarnation: 7, boot_tick: Tick(9) });
    site.writer.keep_state(&Requests { heard, ..Requests::default() });
    site.restart();
    assert_eq!(lock(&site.writer.shared.core).boot.as_ref().unwrap().last_heard, heard);
    assert_eq!(unheard(&site), None);
}

#[test]
fn the_later_starts_that_no_leader_has_heard_of_are_kept_too() {
    let positions = |site: &Site| {
        let starts = lock(&site.writer.shared.core).boot.as_ref().unwrap().later_starts;
        Vec::from_iter(starts.iter().map(|start| start.position))
    };
    let mut site = Site::new(MEAN_OF_X);
    for _ in 0..3 {
        site.take_x(1);
        site.restart();
    }
    assert_eq!(positions(&site), [1, 2]);
    let heard = Some(Predecessor { incarnation: 7, boot_tick: Tick(9) });
    site.writer.keep_state(&Requests { heard, ..Requests::default() });
    site.restart();
    assert!(positions(&site).is_empty());
}

#[test]
fn segments_go_after_the_window_and_the_retention_or_sooner_beyond_the_disk_limit() {
    let mut site = Site::new(MEAN_OF_X);
    for _ in 0..10 {
        site.pass(MINUTE_MS);
        site.take_x(1);
    }
    assert_eq!(site.segments().len(), 8);
    site.writer.retention.max_log_bytes = 0;
    site.pass(10_000);
    assert_eq!(site.segments().len(), 5);
    site.restart();
    assert_eq!(site.window(), (vec![5, 5], None));

    site.pass(60 * MINUTE_MS);
    site.restart();
    assert_eq!((site.segments().len(), site.take_x(1).position), (0, 11));
}

#[test]
fn a_log_from_before_checkpoints_is_read() {
    let dir = TempDir::new().unwrap();
    let segment = dir.path().join("log/0000000000000001-17990905049.log");
    std::fs::create_dir(dir.path().join("log")).unwrap();
    std::fs::write(segment, include_bytes!("with-logged-sums.segment")).unwrap();
    let now = MachineTime { wall_ms: 1_799_090_510_000, steady_ms: 1_000_000 };
    let mut site = Site::open(MEAN_OF_X, dir.into(), Mutex::new(now).into());
    assert_eq!(site.window(), (vec![6, 36], None));
    assert_eq!(site.offer(Some("k2"), "").unwrap().1.position, 2);
}
