//! The thread that writes to the disk: group commit here, and everything else in `maintenance`.

mod checkpoints;
mod maintenance;
mod pacing;
mod restamp;
mod rewind;
mod room;
mod seed;
mod sources;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use maintenance::{Pairing, RULES_FILE, Retention, STATE_FILE, own_rules, save_rules};
pub use rewind::SET_ASIDE_DIR;
pub use room::{LOG_DIR, give_up_audit_records};
use safezone_protocol::{Now, Tick, Witnessed};
use safezone_rules::RuleSet;

use self::checkpoints::Checkpoints;
pub use self::checkpoints::Saved as SavedCheckpoint;
use self::pacing::Pacing;
use crate::inbox::{Inquiry, Outcome, Refusal, Submission};
use crate::keys::{Keys, Receipt, Seen};
use crate::log::format::Logged;
use crate::log::{Log, Segment};
use crate::mirror::Mirror;
use crate::sequencer::{Ack, CATCH_UP_TICKS, Unsynced};
use crate::shared::Shared;
use crate::state::StateFile;
use crate::window::{Pane, Stamp};
use crate::{files, lock, reserve_file};

/// How often an idle writer does its maintenance, and how often a task that failed is tried again.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// The segments that a start did not read are checked after this, when the machine's other programs have started too.
const SCRUB_DELAY: Duration = Duration::from_secs(10);

pub struct Writer {
    pub shared: Arc<Shared>,
    data: PathBuf,
    retention: Retention,
    state: StateFile,
    log: Log,
    keys: Keys,
    checkpoints: Checkpoints,
    silent_keys: crate::silent_keys::SilentKeysFile,
    reserves: reserve_file::Saver,
    /// The segments that the start did not read, until they are handed over to be checked.
    unread: Vec<Segment>,
    /// The newest rules, which may not be running yet.
    rules: Arc<RuleSet>,
    rules_are_saved: bool,
    /// The latest epoch that this process has been told to save. It is told only once, so a failed save is retried.
    witnessed: Witnessed,
    /// At the active member of a pair, the way to the other disk.
    mirror: Option<Arc<Mirror>>,
}

/// Batches that share a stamp, a write and an fsync.
struct BatchGroup {
    stamp: Unsynced,
    batches: Vec<Submission>,
}

impl Writer {
    /// Runs until it is told to stop, or its log has to be begun again and cannot be.
    pub fn run(mut self) -> anyhow::Result<()> {
        let (started, mut maintained) = (Instant::now(), Instant::now());
        let mut pacing = Pacing::new(started);
        // A repeated key is answered from what was recovered, so the partner must have that first.
        let _ = self.wait_for_partner();
        loop {
            let requests = self.shared.inbox.take(MAINTENANCE_INTERVAL);
            if self.is_deposed() {
                self.checkpoints.finish();
                return Ok(());
            }
            pacing
                .handle_taken(Instant::now(), requests.last_batch_at.filter(|_| requests.batches.len() > 1));
            let records = requests.batches.iter().map(|batch| u64::from(batch.accepted)).sum();
            self.rewind()?;
            self.keep_state(&requests);
            requests.seed.map_or(Ok(()), |rules| self.reseed(rules))?;
            requests.corrected_seed.map_or(Ok(()), |(rules, since)| self.correct_seed(rules, &since))?;
            self.commit_all(requests.batches);
            requests.inquiries.into_iter().for_each(|inquiry| self.answer(inquiry));
            if requests.stop {
                self.save_sources(true);
                self.save_last_checkpoint();
                return Ok(self.save_position()?);
            }
            if self.is_time_to_maintain(maintained.elapsed()) {
                self.maintain()?;
                maintained = Instant::now();
                if !self.unread.is_empty() && started.elapsed() >= SCRUB_DELAY {
                    let scrub = self.start_scrub().map(drop);
                    self.log_failure("check the older segments", scrub);
                }
            }
            std::thread::sleep(pacing.pause(Instant::now(), records));
        }
    }

    fn wait_for_partner(&self) -> io::Result<()> {
        self.mirror.as_ref().map_or(Ok(()), |mirror| mirror.wait())
    }

    fn is_deposed(&self) -> bool {
        self.mirror.as_ref().is_some_and(|mirror| mirror.has_ended())
    }

    /// Maintenance reads the window. It is put off a little for a seal, so that no batch waits for that.
    fn is_time_to_maintain(&self, since_last: Duration) -> bool {
        since_last >= MAINTENANCE_INTERVAL
            && (since_last >= 2 * MAINTENANCE_INTERVAL || !lock(&self.shared.core).sequencer.is_sealing())
    }

    fn answer(&self, Inquiry { key, digest, reply }: Inquiry) {
        if let Some(outcome) = self.settled(self.keys.look_up(key, digest)) {
            let _ = reply.send(outcome);
        }
    }

    /// The answer to a batch whose key has been used, whatever its body.
    fn settled(&self, seen: Seen) -> Option<Outcome> {
        match seen {
            Seen::Repeat(receipt) => {
                self.shared.metrics.repeats.inc();
                Some(Ok((self.state.get().log, receipt)))
            }
            Seen::Overtaken => Some(Err(Refusal::Overtaken)),
            Seen::Unknown | Seen::Next => None,
        }
    }

    /// Whether an earlier attempt at a batch whose key is unknown may have been taken.
    fn may_have_taken(&self, batch: &Submission) -> bool {
        let Some(first_sent) = batch.first_sent else { return false };
        let forgotten = self.keys.shippers.forgotten().map(|tick| tick + CATCH_UP_TICKS);
        let has_gone_on = batch.key.is_some_and(|key| self.keys.shippers.last_of(key).is_some());
        self.may_have_forgotten(first_sent)
            && (batch.digest.is_none() || has_gone_on || Some(first_sent) <= forgotten)
    }

    fn commit_all(&mut self, mut batches: Vec<Submission>) {
        while !batches.is_empty() && !self.is_deposed() {
            batches = self.commit(batches);
        }
        // A group is written only once the one before has been acknowledged. These share their keys with one that was not.
        batches
            .into_iter()
            .for_each(|it| it.answer(Err(Refusal::InDoubt("the partner has taken over".into()))));
    }

    /// Answers the batches, but for those that share a key with another of them. Those are given back,
    /// since their answer is that other's.
    fn commit(&mut self, batches: Vec<Submission>) -> Vec<Submission> {
        let (mut fresh, mut repeats, mut seen) = (Vec::new(), Vec::new(), HashSet::new());
        for mut batch in batches {
            match batch.key {
                None => fresh.push(batch),
                Some(key) if seen.contains(&key.stream()) => repeats.push(batch),
                Some(key) => {
                    let known = self.keys.look_up(key, batch.digest);
                    let is_new = known == Seen::Unknown;
                    if let Some(outcome) = self.settled(known) {
                        outcome.iter().for_each(|(_, receipt)| self.deliver_again(receipt.tick, &mut batch));
                        batch.answer(outcome);
                    } else if is_new && self.may_have_taken(&batch) {
                        batch.answer(Err(Refusal::Forgotten));
                    } else if is_new && self.keys.count() + seen.len() >= self.retention.max_keys {
                        batch.answer(Err(Refusal::TooManyKeys));
                    } else {
                        seen.insert(key.stream());
                        fresh.push(batch);
                    }
                }
            }
        }
        let fresh = Vec::from_iter(fresh.into_iter().filter_map(|batch| self.weigh(batch)));
        if let Err(error) = self.repair() {
            self.refuse(fresh, &error, false);
        } else if let Some(group) = self.stamp(fresh) {
            self.write(group);
        }
        repeats
    }

    /// Gives a batch back if the window has room for its weight, and else refuses it.
    fn weigh(&mut self, batch: Submission) -> Option<Submission> {
        if batch.excess_weight == 0 {
            return Some(batch);
        }
        let (tick, window_ticks) = (lock(&self.shared.core).now().tick(), batch.rules.longest_window_ticks());
        let Some(excess) =
            self.state.get().excess.with(batch.excess_weight, tick, window_ticks + CATCH_UP_TICKS)
        else {
            batch.answer(Err(Refusal::TooHeavy));
            return None;
        };
        if let Err(error) = self.state.save(|state| state.excess = excess) {
            self.refuse(vec![batch], &error, false);
            return None;
        }
        Some(batch)
    }

    fn stamp(&self, mut batches: Vec<Submission>) -> Option<BatchGroup> {
        let mut core = lock(&self.shared.core);
        let now = core.now();
        let rules = core.sequencer.rules(now);
        for stale in batches.extract_if(.., |batch| !Arc::ptr_eq(&batch.rules, rules)) {
            stale.answer(Err(Refusal::RulesChanged));
        }
        let tick = core.sequencer.open_tick();
        let panes = Vec::from_iter(batches.iter_mut().map(|batch| batch.date(now, tick)));
        (!panes.is_empty()).then(|| BatchGroup { stamp: core.sequencer.stamp(now, panes), batches })
    }

    fn write(&mut self, BatchGroup { stamp, batches }: BatchGroup) {
        let started = Instant::now();
        let logged = batches.iter().map(Submission::logged).collect();
        let append = |stamp: &_| {
            self.log.append(stamp, &batches[0].rules, logged).and_then(|()| self.wait_for_partner())
        };
        let synced = match stamp.sync(append) {
            Ok(synced) => synced,
            // The partner may have them, and has taken over.
            Err(error) if self.is_deposed() => {
                return batches
                    .into_iter()
                    .for_each(|it| it.answer(Err(Refusal::InDoubt(error.to_string()))));
            }
            Err(error) => {
                // If the repair fails too, the group stays in the sequencer, and holds up its tick's seal.
                let error = self.repair().err().unwrap_or(error);
                // A restart would then find the group, so its shippers must not be told that it does not count.
                return self.refuse(batches, &error, self.log.may_hold_failed_group());
            }
        };
        let (ack, now) = {
            let mut core = lock(&self.shared.core);
            core.sequencer.handle_synced(synced);
            (core.sequencer.poll_ack().expect("a synced group is acknowledged"), core.now())
        };
        if ack.tick < now.tick() {
            self.shared.sealable.notify_one();
        }
        self.acknowledge(ack, batches);
        self.shared.metrics.sync_seconds.observe(started.elapsed().as_secs_f64());
        self.shared.set_fault(None);
    }

    fn acknowledge(&mut self, ack: Ack, batches: Vec<Submission>) {
        let metrics = &self.shared.metrics;
        for (mut batch, position) in batches.into_iter().zip(ack.span.first..) {
            let receipt = Receipt {
                accepted: batch.accepted,
                flaws: batch.flaws,
                age_ticks: batch.age_ticks,
                tick: ack.tick,
                position,
            };
            if let Some(key) = batch.key {
                self.keys.insert(key, receipt);
                self.keys.shippers.note(key, receipt, batch.digest);
            }
            self.deliver(ack.tick, &mut batch);
            metrics.batches.inc();
            metrics.records_accepted.inc_by(batch.input.into());
            metrics.records_rejected.inc_by(batch.flaws.rejected.into());
            metrics.records_late.inc_by(batch.flaws.late.into());
            metrics.fields_unreadable.inc_by(batch.flaws.unreadable.into());
            batch.answer(Ok((ack.log, receipt)));
        }
    }

    /// Clears away a group that failed, if there is one: first from the disk, and only then from the sequencer.
    fn repair(&mut self) -> io::Result<()> {
        if self.log.repair()? {
            lock(&self.shared.core).sequencer.handle_discarded();
            self.shared.sealable.notify_one();
        }
        Ok(())
    }

    fn refuse(&mut self, batches: Vec<Submission>, error: &io::Error, may_be_logged: bool) {
        let refusal = if files::is_full(error) {
            self.make_room();
            Refusal::DiskFull
        } else {
            Refusal::Disk(error.to_string())
        };
        self.shared.metrics.disk_errors.inc();
        self.shared.set_fault(Some(refusal.to_string()));
        let refusal = if may_be_logged { Refusal::InDoubt(error.to_string()) } else { refusal };
        batches.into_iter().for_each(|batch| batch.answer(Err(refusal.clone())));
    }
}

impl Submission {
    /// Works out its age, as it gets the stamp `tick`, and gives its pane with that date.
    fn date(&mut self, now: Now, tick: Tick) -> Pane {
        let own = self.time_steady_ms.map(|ms| Tick::at(u64::try_from(ms + now.offset_ms()).unwrap_or(0)));
        let stamp = if self.delivery.claim.is_some() { Stamp::of_interval } else { Stamp::at };
        let stamp = stamp(tick, now.tick(), own);
        self.age_ticks = stamp.age_ticks().try_into().unwrap_or(u32::MAX);
        std::mem::take(&mut self.pane).dated((self.age_ticks > 0).then(|| tick - u64::from(self.age_ticks)))
    }

    fn logged(&self) -> Logged<'_> {
        Logged {
            key: self.key,
            digest: self.digest,
            accepted: self.accepted,
            flaws: self.flaws,
            age_ticks: self.age_ticks,
            columns: &self.columns,
        }
    }

    fn answer(self, outcome: Outcome) {
        // A client that has hung up will ask again with its key.
        let _ = self.reply.send(outcome);
    }
}
