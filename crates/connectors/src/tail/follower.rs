//! Numbered batches from the logs, which stay the same across a crash until they are acknowledged.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use anyhow::{Context, anyhow, bail};
use safezone_ingest::{TimeFields, whole_records_len};
use safezone_net::files;

use super::TailArgs;
use super::breaks::split;
use super::chain::{Chain, Place};
use super::growing::{self, Grown};
use super::pattern::Logs;
use super::source::{Fingerprint, Source};
use super::state::State;
use super::timeline::{Loss, Round, Timeline};
use crate::clock::{BATCH_MS, Pace};
use crate::deliver::Batch;
use crate::shipper::{Notice, Outrun};

/// An idle `tail` saves this often when it last looked, since a backlog is dated from then.
const SAVE_MS: u64 = 5_000;
/// While an old log is being sent, the others are read this often.
const OLD_LOGS_TURN_MS: u64 = 100;

pub struct Follower {
    args: TailArgs,
    pub logs: Logs,
    /// Its places are those that were last saved. The current ones are the chains'.
    pub state: State,
    saved_ms: Option<u64>,
    pub chains: Vec<Chain>,
    /// What [`Logs::files`] last gave.
    files: Vec<PathBuf>,
    /// Those of them that match, and are named as rotations.
    rotations: Vec<PathBuf>,
    /// Whether this run has drawn the stream's name. One that was saved may be in a copy of the state too.
    has_own_stream: bool,
    /// Why a log could not be read for the last batch. The others are sent all the same.
    pub failure: Option<String>,
    pub pace: Pace,
}

impl Follower {
    /// With no saved state, begins after what the logs hold; or, with `--from-start`, before it.
    pub fn open(args: &TailArgs) -> anyhow::Result<Self> {
        let (logs, cannot_keep) =
            (Logs::new(&args.file)?, || format!("cannot keep --state {}", args.state.display()));
        let saved = State::load(&args.state, &logs).with_context(cannot_keep)?;
        let (is_first, mut state) = (saved.is_none(), saved.unwrap_or_default());
        if is_first {
            state.timeline = Timeline::at(state.clock.now_ms());
        }
        let mut args = args.clone();
        args.rotated.logs = logs.pattern.clone();
        args.log_format = args.log_format.timed_by(state.times.clone());
        let chain = |(log, place): &(String, Place)| {
            let log = if logs.pattern.is_none() && state.places.len() == 1 {
                logs.path.clone()
            } else {
                log.into()
            };
            Chain::new(log, args.log_format.clone(), args.rotated.clone(), place.clone())
        };
        let (chains, files) = (state.places.iter().map(chain).collect(), Vec::new());
        let mut follower = Self {
            args,
            logs,
            state,
            saved_ms: None,
            chains,
            files,
            rotations: Vec::new(),
            has_own_stream: false,
            failure: None,
            pace: Pace::default(),
        };
        if follower.state.logs != follower.logs.description() {
            follower.discover(Some(is_first))?;
            follower.state.watches = None;
            growing::look(
                &mut follower.state.watches,
                &follower.rotations,
                &follower.files,
                &follower.chains,
            );
            follower.state.logs = follower.logs.description();
        }
        follower.save().with_context(cannot_keep)?;
        Ok(follower)
    }

    /// Gives each log a chain. One that has appeared is read from its start. For logs that it has only now been given,
    /// `is_first` says whether it has never followed any.
    fn discover(&mut self, is_first: Option<bool>) -> anyhow::Result<()> {
        let (mut files, state);
        ((files, self.failure), state) = (self.logs.files(), std::path::absolute(&self.args.state)?);
        let own = ["lock", "batch", "new"].map(|it| state.with_added_extension(it));
        files.retain(|it| *it != state && !own.contains(it));
        if let Some(failure) = self.failure.take_if(|_| is_first.is_some()) {
            bail!(failure);
        }
        if files == self.files && is_first.is_none() {
            return Ok(());
        }
        let known = BTreeSet::from_iter(self.chains.iter().map(|chain| chain.log.clone()));
        let (logs, rotations) = self.logs.among(&files, &self.args.rotated, &known);
        let is_given = |log: &PathBuf| logs.iter().any(|it| it.canonicalize().is_ok_and(|it| it == *log));
        // A log that no longer matches is followed until its files are gone, unless it was given by an earlier pattern.
        self.chains.retain(|it| {
            logs.contains(&it.log) || !it.is_empty() && (is_first.is_none() || is_given(&it.log))
        });
        let State { clock, timeline, .. } = &mut self.state;
        let looked =
            SystemTime::now() - Duration::from_millis(clock.now_ms().saturating_sub(timeline.looked_ms));
        for log in logs.difference(&known) {
            let (format, rotated) = (self.args.log_format.clone(), self.args.rotated.clone());
            let mut chain = Chain::new(log.clone(), format, rotated, Place::new(looked));
            let file = match Source::open(log) {
                Err(error) if is_first.is_some() => bail!(cannot_read(log, error)),
                file => file.ok().flatten(),
            };
            let is_claimed =
                file.as_ref().is_some_and(|file| self.chains.iter().any(|it| it.claims(log, file, true)));
            let is_old = file
                .is_some_and(|file| file.made().is_ok_and(|it| clock.of(it) + BATCH_MS < timeline.looked_ms));
            let is_named = !self.logs.names_a_log || *log == self.logs.path;
            let from_start = is_first
                .is_none_or(|is_first| if is_first { self.args.from_start && is_named } else { !is_old });
            if is_first.is_some() && !is_claimed {
                chain.begin(from_start).map_err(|error| anyhow!(cannot_read(log, error)))?;
            }
            if from_start && !is_claimed && (is_old || is_first == Some(true)) {
                timeline.floor_ms = 0;
                timeline.covered_ms.take_if(|_| is_first == Some(true));
            }
            self.chains.push(chain);
        }
        (self.files, self.rotations) = (files, rotations.into_iter().collect());
        Ok(())
    }

    /// Follows a file that looked like a rotation and has lines of its own, unless it has just turned out to be a log's copy.
    /// Gives the index of its chain.
    fn take_as_log(&mut self, path: &Path, grown: Grown) -> io::Result<Option<usize>> {
        if self.chains.iter().any(|it| it.follows(grown.identity)) {
            return Ok(None);
        }
        let index = self.chains.iter().position(|it| it.log == path).unwrap_or_else(|| {
            let (format, rotated) = (self.args.log_format.clone(), self.args.rotated.clone());
            self.chains.push(Chain::new(path.into(), format, rotated, Place::new(SystemTime::now())));
            self.chains.len() - 1
        });
        self.rotations.retain(|it| it != path);
        tracing::info!(log = %path.display(), "a file that looked like a log's rotation gains lines of its own; following it");
        Ok(self.chains[index].begin_after(grown.identity, grown.settled_bytes)?.then_some(index))
    }

    /// Gives each log that has been renamed to another match the cursor that it had.
    fn follow_renames(&mut self) {
        let renamed =
            self.chains.iter().enumerate().filter_map(|(index, it)| Some((index, it.unfollowed_log()?)));
        for (index, file) in Vec::from_iter(renamed) {
            if let Some(former) = self.chains.iter().position(|it| it.follows(file))
                && let Ok([chain, former]) = self.chains.get_disjoint_mut([index, former])
                && let Err(error) = chain.take_over(former, file)
            {
                self.failure = Some(cannot_read(&chain.log, error));
            }
        }
    }

    /// Reads the lines' times from where the site's rules say that they are.
    pub fn use_times(&mut self, times: Option<TimeFields>) {
        self.args.log_format = self.args.log_format.clone().timed_by(times.clone());
        self.chains.iter_mut().for_each(|chain| chain.format = self.args.log_format.clone());
        (self.state.times, self.saved_ms) = (times, None);
    }

    /// Whether there were more lines than the last batch had room for.
    pub fn is_behind(&self) -> bool {
        self.chains.iter().any(Chain::is_behind)
    }

    /// See [`Chain::has_log`].
    pub fn has_log(&self) -> bool {
        self.chains.iter().any(Chain::has_log)
    }

    pub fn has_had_log(&self) -> bool {
        self.state.number > 0 || self.chains.iter().any(|chain| !chain.is_empty())
    }

    /// The next batch. It is the same one, also after a restart, until [`Self::advance`].
    pub fn next(&mut self) -> anyhow::Result<Option<Batch>> {
        let now_ms = self.state.clock.now_ms();
        self.discover(None)?;
        self.follow_renames();
        let grown = growing::look(&mut self.state.watches, &self.rotations, &self.files, &self.chains);
        let mut readable = Vec::new();
        for index in 0..self.chains.len() {
            let (chain, others) = one_and_others(&mut self.chains, index);
            let is_anothers = |path: &Path, file: &Source, is_a_log| {
                others.clone().any(|it| it.claims(path, file, is_a_log))
            };
            match chain.survey(&is_anothers).and_then(|()| chain.retire_quiet_files()) {
                Ok(()) => readable.push(index),
                Err(error) => self.failure = Some(cannot_read(&chain.log, error)),
            }
        }
        for (path, grown) in grown {
            match grown.and_then(|it| self.take_as_log(&path, it)) {
                Ok(index) => readable.extend(index.filter(|it| !readable.contains(it))),
                Err(error) => self.failure = Some(cannot_read(&path, error)),
            }
        }
        self.failure = self.failure.take().or_else(|| self.logs.successors.as_ref()?.failure(&self.chains));
        let (lines, chosen_earlier_ms) = match self.in_flight()? {
            Some(lines) => (lines, Some(self.state.chosen_ms)),
            None => (self.choose(now_ms, &readable)?, None),
        };
        if let Some(loss) = self.chains.iter_mut().filter_map(|chain| chain.loss.take()).max() {
            self.state.timeline.lose_until(now_ms, loss);
            self.saved_ms = None;
        }
        self.save().context("cannot keep --state")?;
        let is_kept = |line: &&[u8]| !self.args.skip.iter().any(|it| it.is_match(line.trim_ascii_end()));
        let is_any = !lines.is_empty();
        let lines = if self.args.skip.is_empty() {
            lines
        } else {
            Vec::from_iter(split(&lines).filter(is_kept)).concat()
        };
        let State { stream, number, .. } = self.state;
        Ok(is_any.then(|| Batch { stream, number, lines: lines.into(), chosen_earlier_ms }))
    }

    /// That of the batch in flight, or else of all the time for which there is nothing more to send.
    pub fn notice(&self) -> Notice {
        let State { timeline, clock, in_flight, dated_ms, .. } = &self.state;
        timeline.notice(if in_flight.is_some() { *dated_ms } else { timeline.floor_ms }, clock.now_ms())
    }

    /// The last batch needs no more sending. Unless the site `has_it`, its time is a hole.
    pub fn advance(&mut self, has_it: bool) {
        if !has_it {
            self.state.timeline.lose_until(self.state.dated_ms, Loss::Lines);
        }
        self.state.in_flight = None;
        self.chains.iter_mut().for_each(Chain::advance);
    }

    /// The state is older than what the site has. Only their times tell which lines that is, so without times it may be all.
    pub fn pass_over(&mut self, outrun: &Outrun) {
        self.advance(true);
        let has_times = self.chains.iter().all(|it| it.latest_ms().is_some() || it.is_empty());
        let State { number, timeline, clock, .. } = &mut self.state;
        *number = outrun.last_batch;
        if let Some(until_ms) = outrun.until_ms {
            timeline.lose_until(until_ms, Loss::Moment);
            timeline.sent_until_ms = timeline.covered_ms.max((!has_times).then(|| clock.now_ms()));
        }
    }

    /// Goes on as another shipper would, because the site has other batches from this one.
    pub fn rename_stream(&mut self) {
        (self.state.stream, self.saved_ms) = (rand::random(), None);
    }

    /// Saves the state if a place has changed, or `SAVE_MS` have passed.
    fn save(&mut self) -> io::Result<()> {
        let places = Vec::from_iter(self.chains.iter().map(|it| (it.log.display().to_string(), it.place())));
        let is_alike = |((_, one), (_, other)): (&(String, Place), &(String, Place))| {
            // Only its time shows that an empty log was emptied again while it was watched.
            one.cursors == other.cursors
                && (one.looked == other.looked || one.cursors.last().is_none_or(|it| !it.is_blank()))
        };
        let is_saved =
            places.len() == self.state.places.len() && places.iter().zip(&self.state.places).all(is_alike);
        let now_ms = self.state.clock.now_ms();
        if !is_saved || self.saved_ms.is_none_or(|saved_ms| now_ms >= saved_ms + SAVE_MS) {
            (self.state.places, self.saved_ms) = (places, None);
            self.state.save(&self.args.state)?;
            self.saved_ms = Some(now_ms);
        }
        Ok(())
    }

    pub fn close(mut self) -> anyhow::Result<()> {
        self.saved_ms = None;
        self.save().with_context(|| format!("cannot keep --state {}", self.args.state.display()))
    }

    /// A copy of the batch in flight, in case a log is edited. It is not synced, since the logs are.
    fn spool_file(&self) -> PathBuf {
        self.args.state.with_added_extension("batch")
    }

    fn in_flight(&mut self) -> io::Result<Option<Vec<u8>>> {
        let parts = self.chains.iter_mut().filter_map(|chain| chain.sending().transpose());
        let in_logs = parts.collect::<io::Result<Vec<_>>>()?.concat();
        let Some(fingerprint) = self.state.in_flight else {
            return Ok(Some(in_logs).filter(|it| !it.is_empty()));
        };
        let mut copies = [in_logs].into_iter().chain(files::read_if_present(&self.spool_file())?);
        let lines = copies.find(|lines| Fingerprint::of(lines) == fingerprint);
        if lines.is_none() {
            tracing::warn!(
                "a break: the batch that was being sent is gone, and is lost unless the site has it"
            );
            self.advance(false);
        }
        Ok(lines)
    }

    /// Chooses a batch from the chains with these indices. Old logs that have been put among them hold up no other.
    fn choose(&mut self, now_ms: u64, indices: &[usize]) -> io::Result<Vec<u8>> {
        let (mut live, mut old) = (Vec::new(), None);
        for &index in indices.iter() {
            let (chain, others) = one_and_others(&mut self.chains, index);
            match if self.logs.pattern.is_some() { chain.sift(others)? } else { None } {
                Some(unix_ms) => {
                    old = Some((index, self.state.clock.of_unix_ms(unix_ms.max(0).cast_unsigned())))
                }
                None => live.push(index),
            }
        }
        let is_due = old.is_none() || now_ms >= self.state.timeline.looked_ms + OLD_LOGS_TURN_MS;
        let (mut lines, mut dated_ms) =
            if is_due { self.take_oldest(now_ms, &live)? } else { Default::default() };
        if let Some((index, from_ms)) = old.filter(|_| lines.is_empty()) {
            let (format, clock, floor_ms) = (&self.args.log_format, &self.state.clock, Some(from_ms));
            let mut round =
                Round { format, clock, pace: self.pace, now_ms, floor_ms, taken_ms: None, left_ms: None };
            (lines, dated_ms) = (self.chains[index].choose(&mut round)?, round.taken_ms.unwrap_or(from_ms));
        }
        if !lines.is_empty() {
            // On a full disk the lines must go all the same, and a copy that is cut short is known by its fingerprint.
            let _ = overwrite(&self.spool_file(), &lines);
            let state = &mut self.state;
            // No batch is in doubt now, and the name is saved with this one before it is sent.
            if !std::mem::replace(&mut self.has_own_stream, true) {
                state.stream = rand::random();
            }
            (state.number, state.chosen_ms, state.dated_ms) =
                (state.number.wrapping_add(1), now_ms, dated_ms);
            state.in_flight = Some(Fingerprint::of(&lines));
        }
        Ok(lines)
    }

    /// The oldest lines of the chains with these indices, as long as they are within one batch's time, and their date.
    fn take_oldest(&mut self, now_ms: u64, indices: &[usize]) -> io::Result<(Vec<u8>, u64)> {
        let is_whole = self.failure.is_none() && self.has_log();
        let State { timeline, clock, .. } = &mut self.state;
        let format = &self.args.log_format;
        let mut round =
            Round { format, clock, pace: self.pace, now_ms, floor_ms: None, taken_ms: None, left_ms: None };
        let is_watching = timeline.is_watching(now_ms);
        for &index in indices.iter().filter(|_| is_watching) {
            let silent_since_ms = clock.of(self.chains[index].written_before);
            if silent_since_ms + BATCH_MS < now_ms {
                timeline.notice_flush(&round, &self.chains[index].peek()?, silent_since_ms);
            }
        }
        let (mut lines, mut dated_ms, mut is_behind) = (Vec::new(), now_ms, true);
        while lines.is_empty() && is_behind {
            round.floor_ms = Some(timeline.floor_ms).filter(|_| !is_watching || timeline.trail_ms() > 0);
            // The batch ends where the first log does that may have more lines of its time.
            let (mut last_ms, mut end_ms, mut next_ms) = (timeline.floor_ms, u64::MAX, None);
            let mut is_full = false;
            is_behind = false;
            for &index in indices {
                let (chain, is_skipped) = (&mut self.chains[index], is_full);
                match if is_skipped { Ok(Vec::new()) } else { chain.choose(&mut round) } {
                    Ok(more) => {
                        // Half a line must be the last.
                        is_full |= more.last().is_some_and(|&last| last != b'\n')
                            || indices.len() > 1 && whole_records_len(&more) < more.len();
                        lines.extend(more);
                    }
                    Err(error) => self.failure = Some(cannot_read(&chain.log, error)),
                }
                let (taken_ms, left_ms) =
                    (round.taken_ms.take().unwrap_or(timeline.floor_ms), round.left_ms.take());
                last_ms = last_ms.max(taken_ms);
                next_ms = next_ms.into_iter().chain(left_ms).min();
                if is_skipped || chain.is_behind() {
                    (is_behind, end_ms) = (true, end_ms.min(left_ms.unwrap_or(taken_ms)));
                }
            }
            let was_sent = !lines.is_empty() && Some(timeline.floor_ms) <= timeline.sent_until_ms;
            if round.floor_ms.is_some() {
                dated_ms = last_ms.min(end_ms);
                timeline.floor_ms = next_ms.filter(|_| lines.is_empty()).unwrap_or(dated_ms);
            }
            if was_sent {
                // Its last lines may be new, and a log's times may be in whole seconds.
                timeline.lose_until(dated_ms + 1_000, Loss::Moment);
                self.chains.iter_mut().for_each(Chain::advance);
                lines.clear();
            } else if next_ms.is_none() {
                break;
            }
        }
        if is_whole && self.failure.is_none() && !is_behind {
            timeline.catch_up(now_ms);
        }
        Ok((lines, dated_ms))
    }
}

fn one_and_others(chains: &mut [Chain], index: usize) -> (&mut Chain, impl Iterator<Item = &Chain> + Clone) {
    let (before, rest) = chains.split_at_mut(index);
    let (chain, after) = rest.split_first_mut().expect("the index is a chain's");
    (chain, before.iter().chain(&*after))
}

fn cannot_read(log: &Path, error: io::Error) -> String {
    format!("cannot read the log {}: {error}", log.display())
}

/// Keeps the file's pages. Truncating it first would free them, and have ext4 write every batch to the disk.
fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, 0)?;
    file.set_len(bytes.len() as u64)
}
