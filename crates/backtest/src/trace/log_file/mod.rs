//! One site's recorded log, with its records in the order of their times.
//!
//! A file does not say when its lines were written, so a line from a clock that is ahead looks the same as late lines
//! after a sound one. Each record therefore counts at its own time, which leaves none out.

mod bodies;
#[cfg(test)]
mod tests;
mod waiting;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use safezone_ingest::{Decoded, Decoder, Encoding, Format, LogFormat, Problem, USUAL_TIME_FIELD};
use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::{Batch, Field, RuleSet};

use self::bodies::Bodies;
use self::waiting::Waiting;

/// Servers with several workers, and times in whole seconds, put lines this far out of order all the time.
const USUAL_DISORDER_MS: u64 = 2000;

/// How recorded logs are laid out.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Layout {
    /// The field of a record that holds its time [default: the rule file's time_field, or else `time`]
    #[arg(long, value_name = "NAME")]
    pub time_field: Option<String>,
    /// How lines that are not JSON are laid out: combined, common, vhost_combined, haproxy, haproxy_raw, envoy,
    /// cloudfront, or an nginx log_format
    #[arg(long, value_name = "FORMAT", default_value = "combined")]
    pub log_format: LogFormat,
}

impl Layout {
    pub(super) fn time_field<'a>(&'a self, rules: &'a RuleSet) -> &'a str {
        let declared = rules.freshness().map(|freshness| &*freshness.time_field);
        self.time_field.as_deref().or(declared).unwrap_or(USUAL_TIME_FIELD)
    }
}

/// The file is read twice, and only the records that come before their turn are held.
pub(super) struct LogFile {
    reader: Reader,
    /// For each body that is still to be read, the earliest tick in it or after it.
    earliest: VecDeque<Tick>,
    waiting: Waiting,
    fields: Vec<Field>,
    survey: Survey,
}

struct Reader {
    path: PathBuf,
    bodies: Bodies,
    log_format: LogFormat,
    decoder: Arc<Decoder>,
    last_unix_ms: i64,
}

/// What the first reading found.
#[derive(Default)]
struct Survey {
    /// The earliest tick and the latest.
    span: Option<(Tick, Tick)>,
    /// The earliest tick of each body.
    earliest: VecDeque<Tick>,
    /// Whether nothing tells in which of two like hours it begins.
    fits_both_hours: bool,
    skipped: usize,
    unreadable: usize,
    first_problem: Option<String>,
    out_of_order: usize,
    beyond_max_age: usize,
    worst_disorder_ms: u64,
}

impl LogFile {
    /// A file of which nothing can be read is refused, or it would pass for a quiet site.
    pub fn open(path: &Path, layout: &Layout, rules: &RuleSet, decoder: &Arc<Decoder>) -> Result<Self> {
        let max_age_ms = rules.max_age_ms().unwrap_or(u64::MAX);
        let open = |near_unix_ms| Reader::open(path, layout, decoder, near_unix_ms);
        let (mut near_unix_ms, mut survey) = (0, Survey::of(open(0)?, max_age_ms)?);
        // A first time with no zone may be in the hour that comes twice. Read wrongly, the log jumps back or has a hole.
        if open(i64::MAX)?.first_tick()? != open(0)?.first_tick()? {
            let later = Survey::of(open(i64::MAX)?, max_age_ms)?;
            survey.fits_both_hours = later.misfit() == survey.misfit();
            if later.misfit() < survey.misfit() {
                (near_unix_ms, survey) = (i64::MAX, later);
            }
        }
        let mut earliest = std::mem::take(&mut survey.earliest);
        for body in (1..earliest.len()).rev() {
            earliest[body - 1] = earliest[body - 1].min(earliest[body]);
        }
        ensure!(
            survey.span.is_some() || survey.skipped == 0,
            "no line of {} is a record with a time in `{}`{}; give its --log-format, or name the field with --time-field",
            path.display(),
            layout.time_field(rules),
            survey.example()
        );
        Ok(Self {
            reader: open(near_unix_ms)?,
            earliest,
            waiting: Waiting::default(),
            fields: rules.fields().into(),
            survey,
        })
    }

    /// The earliest record's tick and the latest's.
    pub fn span(&self) -> Option<(Tick, Tick)> {
        self.survey.span
    }

    /// The records of a tick. Ticks are asked for in order.
    pub fn batches_of(&mut self, tick: Tick) -> Result<Vec<Batch>> {
        while self.earliest.pop_front_if(|earliest| *earliest <= tick).is_some()
            && let Some((Decoded { batch, .. }, ticks)) = self.reader.next()?
        {
            let mut by_tick: BTreeMap<Tick, Vec<usize>> = BTreeMap::new();
            for (record, tick) in ticks.into_iter().enumerate().filter_map(|(record, it)| Some((record, it?)))
            {
                by_tick.entry(tick).or_default().push(record);
            }
            for (tick, records) in by_tick {
                self.waiting.put(tick, &select(&batch, &records))?;
            }
        }
        self.waiting.take(tick, &self.fields)
    }

    /// One sentence for each way in which the replay may differ from what a site would have counted.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let Survey { skipped, unreadable, out_of_order, beyond_max_age, worst_disorder_ms, .. } = self.survey;
        let (example, worst_s) = (self.survey.example(), worst_disorder_ms.div_ceil(1000));
        let counts = [
            (skipped, format!("lines were malformed or had no time{example}")),
            (out_of_order, format!("lines were out of order, by up to {worst_s} s; each counted at its own time")),
            (
                beyond_max_age,
                "lines were further out of order than max_age; they counted here, but a site would have turned them \
                 away as late, unless it is the lines before them that are dated wrongly"
                    .to_owned(),
            ),
            (unreadable, format!("fields could not be read, and were taken as absent{example}")),
        ];
        let counts = counts.into_iter().filter(|(count, _)| *count > 0);
        let hours =
            "its times have no zone, and lie in an hour that came twice; they were taken to be of the first";
        let all = counts
            .map(|(count, what)| format!("{count} {what}"))
            .chain(self.survey.fits_both_hours.then(|| hours.into()));
        all.map(|what| format!("{}: {what}", self.reader.path.display()))
    }
}

impl Reader {
    /// The first time is taken to be near `near_unix_ms`.
    fn open(path: &Path, layout: &Layout, decoder: &Arc<Decoder>, near_unix_ms: i64) -> Result<Self> {
        let cannot_read = || format!("cannot read {}", path.display());
        let is_file = path.metadata().with_context(cannot_read)?.is_file();
        ensure!(is_file, "{} is read twice, so it must be a plain file", path.display());
        let bodies = Bodies::open(path).with_context(cannot_read)?;
        Ok(Self {
            path: path.into(),
            bodies,
            log_format: layout.log_format.clone(),
            decoder: Arc::clone(decoder),
            last_unix_ms: near_unix_ms,
        })
    }

    fn first_tick(mut self) -> Result<Option<Tick>> {
        while let Some((_, ticks)) = self.next()? {
            if let Some(first) = ticks.into_iter().flatten().next() {
                return Ok(Some(first));
            }
        }
        Ok(None)
    }

    /// The next body's records, and the tick of each that has one.
    fn next(&mut self) -> Result<Option<(Decoded, Vec<Option<Tick>>)>> {
        let cannot_read = || format!("cannot read {}", self.path.display());
        let Some((format, body)) = self.bodies.next().with_context(cannot_read)? else { return Ok(None) };
        let decoded = match format {
            Format::Log => self.decoder.decode_log(&self.log_format, Encoding::Identity, &body),
            _ => self.decoder.decode(format, Encoding::Identity, &body),
        };
        let decoded = match decoded {
            // A collector that is killed leaves a part of a line, which is one bad line like any other.
            Err(error) if format == Format::OtlpJson && !body.trim_ascii().contains(&b'\n') => {
                let mut nothing = self.decoder.decode(Format::Ndjson, Encoding::Identity, b"")?;
                nothing.flaws.rejected = 1;
                nothing.flaws.problems.push(Problem { line: 1, reason: error.to_string() });
                nothing
            }
            decoded => decoded.with_context(cannot_read)?,
        };
        let ticks = decoded.times_unix_ms(self.last_unix_ms).map(|unix_ms| {
            self.last_unix_ms =
                unix_ms.filter(|&unix_ms| jiff::Timestamp::from_millisecond(unix_ms).is_ok())?;
            self.last_unix_ms.try_into().ok().map(Tick::at)
        });
        let ticks = ticks.collect();
        Ok(Some((decoded, ticks)))
    }
}

impl Survey {
    fn of(mut reader: Reader, max_age_ms: u64) -> Result<Self> {
        let mut survey = Self::default();
        while let Some((decoded, ticks)) = reader.next()? {
            survey.earliest.push_back(ticks.iter().flatten().copied().min().unwrap_or(Tick(u64::MAX)));
            survey.add(decoded, &ticks, max_age_ms);
        }
        Ok(survey)
    }

    /// Of two readings of one log, the one with less of this is the right one.
    fn misfit(&self) -> (u64, u64) {
        (self.worst_disorder_ms, self.span.map_or(0, |(first, last)| last.since(first)))
    }

    fn add(&mut self, Decoded { flaws, .. }: Decoded, ticks: &[Option<Tick>], max_age_ms: u64) {
        self.skipped += flaws.rejected + ticks.iter().filter(|tick| tick.is_none()).count();
        self.unreadable += flaws.unreadable;
        self.first_problem =
            self.first_problem.take().or(flaws.problems.into_iter().next().map(|it| it.reason));
        for &tick in ticks.iter().flatten() {
            let (earliest, latest) = self.span.unwrap_or((tick, tick));
            self.span = Some((earliest.min(tick), latest.max(tick)));
            let disorder_ms = latest.0.saturating_sub(tick.0) * TICK_MS;
            self.out_of_order += usize::from(disorder_ms > USUAL_DISORDER_MS);
            self.beyond_max_age += usize::from(disorder_ms > max_age_ms);
            self.worst_disorder_ms = self.worst_disorder_ms.max(disorder_ms);
        }
    }

    fn example(&self) -> String {
        self.first_problem.as_ref().map(|problem| format!(" (the first flaw: {problem})")).unwrap_or_default()
    }
}

/// Some of a batch's records, with only the texts that they have.
fn select(batch: &Batch, records: &[usize]) -> Batch {
    let columns = batch.columns.iter().map(|column| records.iter().map(|&record| column[record]).collect());
    let dictionaries = vec![Default::default(); batch.dictionaries.len()];
    let weights = records.iter().filter_map(|&record| batch.weights.get(record).copied()).collect();
    let mut selected =
        Batch { records: records.len(), columns: columns.collect(), dictionaries, weights, ..*batch };
    for ((column, texts), all) in
        selected.columns.iter_mut().zip(&mut selected.dictionaries).zip(&batch.dictionaries)
    {
        let mut indexes = HashMap::new();
        for index in column {
            if let Some(text) = all.get(*index) {
                *index = *indexes.entry(*index).or_insert_with(|| texts.push(text));
            }
        }
    }
    selected
}
