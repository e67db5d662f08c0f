//! Acknowledged batches that the standby has and the active member lacks, as after a start on a snapshot or on a damaged log.
//!
//! The standby's log must become a copy of the active one's. So it first saves those batches beside its log, and the active
//! member then takes them again, under their old dates and at new positions.
//!
//! In `log.strays`, a `.log` file has what was cut from a segment, until the log is complete again and it can be compared.
//! An `.owed` file is a segment of the batches that were then found lacking, until they count again.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::Context;
use safezone_protocol::Tick;
use safezone_rules::{Batch, RuleSet};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64;

use crate::inbox::{Outcome, Refusal, Submission};
use crate::keys::{FlawCounts, Key};
use crate::log::format::{BatchGroup, Contents, Logged};
use crate::log::{Segment, Translation, columns, frame};
use crate::shared::Shared;
use crate::sources::Delivery;
use crate::state::State;
use crate::watchdog::watched;
use crate::window::Pane;
use crate::writer::{LOG_DIR, SET_ASIDE_DIR};
use crate::{files, lock};

pub const DIR: &str = "log.strays";
const OWED: &str = "owed";

/// Batches that the active member lacks and does not know of.
pub struct Lack {
    /// The last of their ticks.
    pub through: Tick,
    /// The positions of the groups that it will be given.
    pub spans: Vec<RangeInclusive<u64>>,
}

/// Durably saves what a segment's file has beyond its `bytes`, and gives how many groups that is.
pub fn save_cut(data: &Path, segment: &Segment) -> io::Result<usize> {
    let mut bytes = Vec::new();
    Segment { bytes: files::version(&segment.path)?.map_or(0, |it| it.1), ..segment.clone() }
        .read(&mut bytes)?;
    let mut groups = &bytes[..];
    frame::take(&mut groups);
    let header = &bytes[..bytes.len() - groups.len()];
    let from = usize::try_from(segment.bytes).unwrap_or(usize::MAX).clamp(header.len(), bytes.len());
    let cut = [header, &bytes[from..]].concat();
    let count = Contents::parse(&cut).groups.len();
    let copy = Segment::new(&data.join(DIR), segment.first).path;
    if count > 0 && files::version(&copy)?.is_none() {
        files::create_dir(&data.join(DIR))?;
        files::replace(&copy, &cut)?;
    }
    Ok(count)
}

pub fn are_saved(data: &Path) -> bool {
    !matches!(files::version(&data.join(DIR)), Ok(None))
}

/// Compares what was cut with the log, which is now a copy of the one that has this `state`. Gives any loss
/// which that state does not know of. If the batches `may_have_moved`, the same ones may have other ticks by now.
pub fn compare(data: &Path, state: &State, may_have_moved: bool) -> io::Result<Option<Lack>> {
    if !are_saved(data) {
        return Ok(None);
    }
    let cuts = Segment::list(&data.join(DIR))?;
    let name = |group: &BatchGroup<'_>| name_of(group, &group.batches[0], group.first, may_have_moved);
    let mut lacking = HashMap::new();
    for_each_group(&cuts, |group| _ = lacking.insert(name(group), (group.first, group.tick)))?;
    let first = lacking.values().map(|(first, _)| *first).min();
    for_each_group(&log_from(data, first)?, |group| _ = lacking.remove(&name(group)))?;

    // A group is written only once the one before has been acknowledged, so only the last may not have been. Those in a hole were.
    let unknown = lacking.values().filter(|(first, _)| !state.has_recorded(&(*first..=*first)));
    let lost_through = unknown.map(|(_, tick)| *tick).max().filter(|_| lacking.len() > 1);
    let is_owed = |group: &BatchGroup<'_>| {
        let is_in_hole = state.has_recorded(&(group.first..=group.first));
        lacking.contains_key(&name(group))
            && if is_in_hole { is_in(&state.uncounted, group) } else { lacking.len() > 1 }
    };
    let spans = spans_of(&cuts, is_owed)?;
    let aside = data.join(SET_ASIDE_DIR);
    if save_owed(data, &cuts, is_owed)? || lacking.len() > 1 {
        tracing::error!(copy = %aside.display(), "the active member's log lacks acknowledged batches; it will be given those that it has not counted");
        files::create_dir(&aside)?;
        cuts.iter()
            .try_for_each(|it| watched(|| fs::rename(&it.path, Segment::new(&aside, it.first).path)))?;
        files::sync_parent(&aside.join(DIR))?;
    }
    cuts.iter().try_for_each(Segment::remove)?;
    // It stays while anything is owed.
    let _ = watched(|| fs::remove_dir(data.join(DIR)));
    Ok(lost_through.map(|through| Lack { through, spans }))
}

/// Takes out of the log the batches that the active member has found damaged and has not counted. They will have new positions,
/// so a takeover must not find them at their old ones too.
pub fn take_uncounted(data: &Path, uncounted: &[RangeInclusive<u64>]) -> io::Result<()> {
    let mut segments = log_from(data, uncounted.iter().map(|hole| *hole.start()).min())?;
    segments.retain(|it| uncounted.iter().any(|hole| it.first.position <= *hole.end()));
    if !save_owed(data, &segments, |group| is_in(uncounted, group))? && owed(data)?.is_empty() {
        return Ok(());
    }
    let mut bytes = Vec::new();
    for segment in segments {
        segment.read(&mut bytes)?;
        let is_owed = |payload| BatchGroup::parse(payload).is_some_and(|group| is_in(uncounted, &group));
        let marks = frame::intact(&bytes).filter(|(.., payload)| is_owed(payload));
        segment.overwrite(&Vec::from_iter(marks.map(|(offset, ..)| (offset, [0]))))?;
    }
    Ok(())
}

pub fn is_in(holes: &[RangeInclusive<u64>], group: &BatchGroup<'_>) -> bool {
    holes.iter().any(|hole| hole.contains(&group.first))
}

/// The segments that may hold this position or a later one.
pub fn log_from(data: &Path, position: Option<u64>) -> io::Result<Vec<Segment>> {
    let Some(position) = position else { return Ok(Vec::new()) };
    let mut segments = Segment::list(&data.join(LOG_DIR))?;
    Ok(segments.split_off(segments.partition_point(|it| it.first.position <= position).saturating_sub(1)))
}

fn for_each_group(segments: &[Segment], mut take: impl FnMut(&BatchGroup<'_>)) -> io::Result<()> {
    let mut bytes = Vec::new();
    for segment in segments {
        segment.read(&mut bytes)?;
        Contents::parse(&bytes).groups.iter().for_each(&mut take);
    }
    Ok(())
}

/// The positions of some groups of these segments. Those behind a damaged header cannot be read, and are left out.
pub fn spans_of(
    segments: &[Segment],
    is_wanted: impl Fn(&BatchGroup<'_>) -> bool,
) -> io::Result<Vec<RangeInclusive<u64>>> {
    let (mut bytes, mut spans) = (Vec::new(), Vec::new());
    for segment in segments {
        segment.read(&mut bytes)?;
        let Contents { header, groups, .. } = Contents::parse(&bytes);
        let wanted = groups.iter().filter(|group| header.is_some() && is_wanted(group));
        spans.extend(wanted.map(|group| group.first..=group.span().last));
    }
    Ok(spans)
}

/// What tells a batch from another that has been given its position. It serves as the key of one that came without.
fn name_of(group: &BatchGroup<'_>, batch: &Logged<'_>, position: u64, may_have_moved: bool) -> Key {
    let tick = if may_have_moved { 0 } else { group.tick.0 };
    let numbers = [position, tick, xxh3_64(batch.columns)].map(u64::to_le_bytes);
    Key::of(&[numbers.as_flattened(), &batch.key.map_or([0; 16], |key| key.0)].concat())
}

/// Durably saves some groups of these segments, less the batches that the log has at other positions, as it has those that
/// their shippers have sent again. Says whether there were any.
fn save_owed(
    data: &Path,
    segments: &[Segment],
    is_owed: impl Fn(&BatchGroup<'_>) -> bool,
) -> io::Result<bool> {
    let key_of = |group: &BatchGroup<'_>, batch: &Logged<'_>, position| {
        batch.key.unwrap_or_else(|| name_of(group, batch, position, false))
    };
    let mut keys = HashMap::new();
    for_each_group(segments, |group| {
        let batches = group.iter().filter(|_| is_owed(group));
        keys.extend(batches.map(|(position, _, batch)| (key_of(group, batch, position), position)));
    })?;
    for_each_group(&log_from(data, keys.values().copied().min())?, |group| {
        let batches = group.batches.iter().filter(|_| !is_owed(group));
        batches.filter_map(|batch| batch.key).for_each(|key| _ = keys.remove(&key));
    })?;
    let mut bytes = Vec::new();
    for segment in segments.iter().filter(|_| !keys.is_empty()) {
        segment.read(&mut bytes)?;
        let (contents, mut file) = (Contents::parse(&bytes), Vec::new());
        contents.header.iter().for_each(|header| header.put(&mut file));
        let header_bytes = file.len();
        for group in contents.groups.iter().filter(|group| is_owed(group)) {
            for (first, _, batch) in group.iter() {
                let key = key_of(group, batch, first);
                if keys.contains_key(&key) {
                    let batches = vec![Logged { key: Some(key), ..*batch }];
                    BatchGroup { tick: group.tick, first, batches }.put(&mut file);
                }
            }
        }
        if file.len() > header_bytes {
            let name = format!("{:016}-{:016x}.{OWED}", segment.first.position, xxh3_64(&file));
            files::create_dir(&data.join(DIR))?;
            files::replace(&data.join(DIR).join(name), &file)?;
        }
    }
    Ok(!keys.is_empty())
}

/// The files of batches that are to count again, oldest first.
pub fn owed(data: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = match watched(|| fs::read_dir(data.join(DIR))?.map(|it| Ok(it?.path())).collect()) {
        Err::<Vec<_>, io::Error>(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        paths => paths?,
    };
    paths.retain(|path| path.extension().is_some_and(|it| it == OWED));
    paths.sort();
    Ok(paths)
}

/// Has an engine take the batches of such a file, and returns once they are durable. Each has a key, so it may be repeated.
pub async fn count_again(shared: &Shared, file: &[u8]) -> anyhow::Result<()> {
    let Contents { header, groups, .. } = Contents::parse(file);
    let Some(header) = header else { return Ok(()) };
    let (logged_rules, rules) = (RuleSet::parse(header.source)?, shared.rules());
    let offer = |group: &BatchGroup<'_>, key| offer(shared, (&logged_rules, &rules), group, key);
    let offers = groups.iter().map(|group| Ok((group, offer(group, group.batches[0].key)?)));
    for (group, outcome) in offers.collect::<anyhow::Result<Vec<_>>>()? {
        let Some(outcome) = outcome else { continue };
        match outcome.await? {
            // Its shipper has gone on to later numbers.
            Err(Refusal::Overtaken) => {
                let key = name_of(group, &group.batches[0], group.first, false);
                if let Some(outcome) = offer(group, Some(key))? {
                    outcome.await??;
                }
            }
            outcome => _ = outcome?,
        }
    }
    Ok(())
}

/// Hands a group of one batch to the writer, unless it has left every window.
fn offer(
    shared: &Shared,
    (logged_rules, rules): (&RuleSet, &Arc<RuleSet>),
    group: &BatchGroup<'_>,
    key: Option<Key>,
) -> anyhow::Result<Option<oneshot::Receiver<Outcome>>> {
    let ((_, stamp, logged), now) =
        (group.iter().next().expect("no group is empty"), lock(&shared.core).now());
    if stamp.dated + rules.longest_window_ticks() <= now.tick() {
        return Ok(None);
    }
    let (mut old, mut batch) = (Batch::default(), Batch::default());
    columns::unpack(logged.columns, logged.accepted as usize, logged_rules.fields(), &mut old)
        .context("a batch does not fit its fields")?;
    Translation::new(logged_rules, rules).apply(&old, &mut batch, drop);
    let (reply, outcome) = oneshot::channel();
    shared.inbox.submit(Submission {
        key,
        digest: logged.digest,
        first_sent: None,
        time_steady_ms: Some(stamp.dated.end_ms().cast_signed() - 1 - now.offset_ms()),
        age_ticks: 0,
        rules: Arc::clone(rules),
        accepted: logged.accepted,
        input: 0,
        flaws: FlawCounts::default(),
        columns: columns::pack(&batch),
        pane: Pane::of(rules, &batch),
        delivery: Delivery::default(),
        excess_weight: rules.excess_weight(&batch),
        reply,
        _room: Box::new(()),
    });
    Ok(Some(outcome))
}
