//! One site's recorded log, line by line, as JSON with a time.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader, Split};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flate2::bufread::MultiGzDecoder;
use safezone_ingest::{Decoded, LogFormat, parse_unix_ms};
use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::{Decimal, RuleSet};
use serde_json::Value;

/// Lines go to the decoder in batches of about this size at most.
const BATCH_BYTES: usize = 1 << 20;
/// Servers with several workers, and times in whole seconds, put lines this far out of order all the time.
const USUAL_DISORDER_TICKS: u64 = 20;
/// A line is taken to be from a wrong clock if it jumps ahead by this much, and most of the next few do not follow it.
const AHEAD_TICKS: u64 = 100;
const LINES_COMPARED: usize = 32;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// How recorded logs are laid out.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Layout {
    /// The field of a record that holds its time [default: the rule file's time_field, or else `time`]
    #[arg(long, value_name = "NAME")]
    pub time_field: Option<String>,
    /// How lines that are not JSON are laid out: `combined`, `common`, or the text of an nginx log_format
    #[arg(long, value_name = "FORMAT", default_value = "combined")]
    pub log_format: LogFormat,
}

/// A record that is older than the one before it counts with that one, as it would at a site.
pub(super) struct LogFile {
    pub path: PathBuf,
    layout: Layout,
    lines: Split<Box<dyn BufRead + Send + Sync>>,
    /// A line that was read before its tick came.
    early: Option<(Tick, Vec<u8>)>,
    /// The lines that follow that one, with their own times.
    coming: VecDeque<(Tick, Vec<u8>)>,
    /// The latest time so far.
    newest: Tick,
    /// The tick in which the last batch counts.
    batch_tick: Tick,
    flaws: Flaws,
}

/// What has been wrong with the lines so far.
#[derive(Default)]
struct Flaws {
    skipped: usize,
    late: usize,
    unreadable: usize,
    out_of_order: usize,
    ahead: usize,
    worst_disorder_ticks: u64,
}

impl LogFile {
    pub fn open(path: &Path, layout: &Layout) -> Result<Self> {
        let cannot_read = || format!("cannot read {}", path.display());
        let file = File::open(path).with_context(cannot_read)?;
        ensure!(file.metadata()?.is_file(), "{} is read twice, so it must be a plain file", path.display());
        let mut file = BufReader::new(file);
        let text: Box<dyn BufRead + Send + Sync> =
            match file.fill_buf().with_context(cannot_read)?.starts_with(&GZIP_MAGIC) {
                true => Box::new(BufReader::new(MultiGzDecoder::new(file))),
                false => Box::new(file),
            };
        let (path, layout, lines) = (path.into(), layout.clone(), text.split(b'\n'));
        Ok(Self {
            path,
            layout,
            lines,
            early: None,
            coming: VecDeque::new(),
            newest: Tick(0),
            batch_tick: Tick(0),
            flaws: Flaws::default(),
        })
    }

    /// The first record's tick and the latest. A file of which nothing can be read must not pass for a quiet site.
    pub fn span(mut self) -> Result<Option<(Tick, Tick)>> {
        let first = self.next()?.map(|(tick, _)| tick);
        while self.next()?.is_some() {}
        ensure!(
            first.is_some() || self.flaws.skipped == 0,
            "no line of {} is a record with a time in `{}`; give its --log-format, or name the field with --time-field",
            self.path.display(),
            self.time_field()
        );
        Ok(first.map(|first| (first, self.newest)))
    }

    /// A batch of the lines that are due by a tick, while there are any.
    pub fn lines_through(&mut self, tick: Tick) -> Result<Option<Vec<u8>>> {
        self.batch_tick = tick;
        let mut batch = Vec::new();
        while let Some((due, line)) = self.next()? {
            if due > tick || batch.len() >= BATCH_BYTES {
                self.early = Some((due, line));
                break;
            }
            batch.extend(line);
            batch.push(b'\n');
        }
        Ok((!batch.is_empty()).then_some(batch))
    }

    /// Drops what a site would have answered as late from the last batch, and counts its flaws.
    pub fn settle(&mut self, decoded: &mut Decoded, rules: &RuleSet) {
        if let Some(freshness) = rules.freshness() {
            let oldest_unix_ms = (self.batch_tick.0 * TICK_MS).saturating_sub(freshness.max_age_ms);
            decoded.drop_older_than(oldest_unix_ms.cast_signed());
        }
        self.flaws.skipped += decoded.flaws.rejected;
        self.flaws.late += decoded.flaws.late;
        self.flaws.unreadable += decoded.flaws.unreadable;
    }

    /// One sentence for each way in which the replay differs from what the file says.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let Flaws { skipped, late, unreadable, out_of_order, ahead, worst_disorder_ticks } = self.flaws;
        let disorder = format!(
            "lines were out of order, by up to {} s, and counted later than their time; sort the file by time",
            (worst_disorder_ticks * TICK_MS).div_ceil(1000)
        );
        let counts = [
            (skipped, "lines were malformed or had no time".to_owned()),
            (out_of_order, disorder),
            (ahead, "lines were dated well ahead of those after them, and counted with those".to_owned()),
            (late, "lines were further out of order than max_age, and did not count".to_owned()),
            (unreadable, "fields could not be read, and were taken as absent".to_owned()),
        ];
        let counts = counts.into_iter().filter(|(count, _)| *count > 0);
        counts.map(|(count, what)| format!("{}: {count} {what}", self.path.display()))
    }

    fn time_field(&self) -> &str {
        self.layout.time_field.as_deref().unwrap_or("time")
    }

    fn next(&mut self) -> Result<Option<(Tick, Vec<u8>)>> {
        if let Some(early) = self.early.take() {
            return Ok(Some(early));
        }
        self.read_ahead()?;
        let Some((mut tick, json)) = self.coming.pop_front() else { return Ok(None) };
        // To wait for a line from a wrong clock would make all that follow it late. Nothing tells a first line
        // of that kind from a sound one before a run of late lines.
        if self.newest > Tick(0) && tick > self.newest + AHEAD_TICKS {
            let goes_on = |next: &Tick| *next + AHEAD_TICKS < tick && *next + AHEAD_TICKS >= self.newest;
            let older = self.coming.iter().map(|(next, _)| *next).filter(goes_on);
            if older.clone().count() > (self.coming.len() / 2).max(1) {
                self.flaws.ahead += 1;
                tick = older.min().unwrap_or(tick).max(self.newest);
            }
        }
        self.newest = self.newest.max(tick);
        let disorder_ticks = self.newest.0 - tick.0;
        self.flaws.out_of_order += usize::from(disorder_ticks > USUAL_DISORDER_TICKS);
        self.flaws.worst_disorder_ticks = self.flaws.worst_disorder_ticks.max(disorder_ticks);
        Ok(Some((tick, json)))
    }

    fn read_ahead(&mut self) -> Result<()> {
        while self.coming.len() < LINES_COMPARED
            && let Some(line) = self.lines.next()
        {
            let (line, mut json) =
                (line.with_context(|| format!("cannot read {}", self.path.display()))?, Vec::new());
            self.layout.log_format.write_json(&line, &mut json);
            let Some(tick) = tick_of(&json, self.time_field()) else {
                self.flaws.skipped += usize::from(!line.trim_ascii().is_empty());
                continue;
            };
            self.coming.push_back((tick, json));
        }
        Ok(())
    }
}

/// A time in any form that a site reads, or seconds since the start of a made-up log.
fn tick_of(line: &[u8], time_field: &str) -> Option<Tick> {
    let record: Value = serde_json::from_str(&String::from_utf8_lossy(line)).ok()?;
    let nested = || time_field.split('.').try_fold(&record, |object, key| object.get(key));
    let text = match record.get(time_field).or_else(nested)? {
        Value::String(text) => text.clone(),
        other => other.to_string(),
    };
    let seconds = || Some(Decimal::round(text.as_bytes(), 3).ok()?.units);
    let unix_ms = parse_unix_ms(text.as_bytes()).or_else(seconds)?;
    jiff::Timestamp::from_millisecond(unix_ms).ok()?;
    unix_ms.try_into().ok().map(Tick::at)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::Compression;
    use flate2::write::GzEncoder;
    use safezone_ingest::{Decoder, Encoding, Format, Limits};

    use super::*;

    #[test]
    fn a_line_from_the_future_holds_back_no_other_although_one_after_a_pause_waits_for_its_time() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let seconds = [1, 3600, 2, 3600, 3, 4, 5, 900, 6, 901, 902];
        std::fs::write(&file, seconds.map(|second| format!("{{\"time\": {second}}}\n")).concat()).unwrap();
        let mut log = LogFile::open(file.path(), &Layout::default()).unwrap();
        let lines = log.lines_through(Tick::at(899_000)).unwrap().unwrap_or_default();
        assert_eq!(lines.lines().count(), 7);
        assert!(log.warnings().any(|warning| warning.contains("2 lines were dated well ahead")));
    }

    #[test]
    fn a_first_line_is_not_from_the_future_because_the_next_are_late() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let seconds = [3600, 1, 2, 3];
        std::fs::write(&file, seconds.map(|second| format!("{{\"time\": {second}}}\n")).concat()).unwrap();
        let span = LogFile::open(file.path(), &Layout::default()).unwrap().span().unwrap();
        assert_eq!(span, Some((Tick::at(3_600_000), Tick::at(3_600_000))));
    }

    /// A known issue: see journal/bug-backtest-one-future-line-drops-the-rest.md.
    #[test]
    #[should_panic(expected = "the sound lines are held back")]
    fn a_first_line_from_the_future_holds_back_no_other() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, [3600, 1, 2, 3].map(|second| format!("{{\"time\": {second}}}\n")).concat())
            .unwrap();
        let mut log = LogFile::open(file.path(), &Layout::default()).unwrap();
        assert!(log.lines_through(Tick::at(4000)).unwrap().is_some(), "the sound lines are held back");
    }

    #[test]
    fn a_compressed_combined_log_is_read_and_its_disorder_is_reported() {
        let line = |second| {
            format!("::1 - - [04/Jan/2027:18:50:{second:02} +0000] \"GET / HTTP/1.1\" 502 1 \"-\" \"-\"\n")
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut gzip = GzEncoder::new(&file, Compression::fast());
        gzip.write_all([21, 50, 49, 45, 11].map(line).concat().as_bytes()).unwrap();
        gzip.finish().unwrap();
        let rules = "time_field = 'time'\nmax_age = '30s'\n[fields]\nstatus = { type = 'number' }";
        let rules = RuleSet::parse(rules).unwrap();

        let mut log = LogFile::open(file.path(), &Layout::default()).unwrap();
        let lines = log.lines_through(Tick::at(1_799_088_650_000)).unwrap().unwrap();
        let decoder = Decoder::new(&rules, Limits::default());
        let mut decoded = decoder.decode(Format::Ndjson, Encoding::Identity, &lines).unwrap();
        log.settle(&mut decoded, &rules);
        assert_eq!(decoded.batch.columns, [[502; 4]]);
        let warnings = log.warnings().collect::<String>();
        assert!(warnings.contains("2 lines were out of order, by up to 39 s"), "{warnings}");
        assert!(warnings.contains("1 lines were further out of order than max_age"), "{warnings}");
    }
}
