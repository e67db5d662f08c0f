//! A member's data directory, apart from what an engine does with it.

use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::ensure;
use safezone_protocol::Tick;
use safezone_protocol::pair::{Disk, InSyncSet, MemberId, Saved};
use serde::{Deserialize, Serialize};

use super::follower::Progress;
use super::mending;
use crate::daemon::SiteArgs;
use crate::log::format::Contents;
use crate::log::{Catalog, Misread, Place, Segment};
use crate::state::{Slots, State, StateFile};
use crate::watchdog::watched;
use crate::writer::{LOG_DIR, STATE_FILE};
use crate::{checkpoint, files, owner, recovery};

const FILE: &str = "pair";

/// Enough of a segment to hold its header's checksum and number.
pub const HEAD_BYTES: usize = 32;

/// A follower promises the tick that is running, and its horizon is exact only to a few milliseconds.
const PROMISE_LEAD_TICKS: u64 = 2;

/// What a member keeps beside its log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    #[serde(flatten)]
    pub saved: Saved,
    /// That of the state's file. It changes every few seconds, so whatever puts a backup in place makes it anew.
    birth: Option<Birth>,
    /// Whether it has left the set only for damage, and is no copy.
    #[serde(default)]
    pub is_only_damaged: bool,
}

/// A file's inode, and when that was made. No copy of it has both.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Birth(u64, Option<SystemTime>);

impl Birth {
    fn of_state(data: &Path) -> io::Result<Self> {
        watched(|| std::fs::metadata(data.join(STATE_FILE))).map(|file| Self(file.ino(), file.created().ok()))
    }
}

/// A directory that has been looked over.
pub struct Opened {
    pub kept: Slots<Kept>,
    /// Where its log ends.
    pub position: u64,
    /// Where it ends without its last group, which may never have been acknowledged.
    pub acknowledged: u64,
    /// Whether its log may lack batches that the partner's has.
    pub may_have_holes: bool,
}

/// A directory that is a copy, or is damaged, [leaves the set](Saved::disowned). One that a lone site `is_serving` may get a
/// batch at any moment.
pub fn open(args: &SiteArgs, member: MemberId, is_serving: bool) -> anyhow::Result<Opened> {
    let data = &args.data;
    files::create_dir(&data.join(LOG_DIR))?;
    StateFile::open(&data.join(STATE_FILE))?;
    let ((acknowledged, position), birth) = (ends(data)?, Birth::of_state(data)?);
    owner::claim(data, &args.name, position > 0)?;
    let fresh = Saved::new(Disk { member, id: rand::random() }, position > 0 || is_serving);
    let mut kept =
        Slots::open(&data.join(FILE), || Kept { saved: fresh, birth: None, is_only_damaged: false })?;
    let saved = kept.get().saved;
    // It has taken records as a lone site since a start that found no partner.
    let saved = if saved.set.is_none() { Saved { era: saved.era, ..fresh } } else { saved };
    let own = saved.disk.member;
    ensure!(
        own == member,
        "it is member {own}'s; give --member {own}, or empty it to have it catch up as member {member}"
    );
    let is_copy = kept.get().birth.is_some_and(|known| known != birth) && saved != fresh;
    // One that is alone has no better disk to give way to, and its site is down for as long as it reads.
    let is_damaged = !saved.is_alone() && is_damaged(data)?;
    if is_copy || is_damaged {
        tracing::warn!(
            is_copy,
            is_damaged,
            "this directory may lack acknowledged batches, so it must catch up"
        );
    }
    let may_have_holes = is_damaged || (saved.is_alone() && saved.set != Some(InSyncSet::first(saved.disk)));
    let was_copy = saved.former.is_some() && !kept.get().is_only_damaged;
    let is_only_damaged = !is_copy && !was_copy;
    let saved = if is_copy || is_damaged { saved.disowned(rand::random()) } else { saved };
    ensure!(
        !is_serving || saved.is_alone(),
        "its state's file has been replaced while it runs; restart this site"
    );
    kept.save(|kept| *kept = Kept { saved, birth: Some(birth), is_only_damaged })?;
    // What becomes of the files is noticed from now on.
    super::files::COPIED.iter().for_each(|name| _ = files::is_tampered_with(&data.join(name)));
    Ok(Opened { kept, position, acknowledged, may_have_holes })
}

fn is_damaged(data: &Path) -> io::Result<bool> {
    let checkpoint = data.join(checkpoint::FILE);
    Ok(!mending::holes(data, |_| ())?.is_empty()
        || (checkpoint.try_exists()? && !checkpoint::is_intact(&checkpoint)?)
        || recovery::lacks_checkpoint(data, &State::read(&data.join(STATE_FILE))?))
}

/// Saves what a running member keeps, if something else has deleted or changed that, or the state's file had to be made again.
pub fn refresh(data: &Path, kept: &mut Slots<Kept>) -> io::Result<()> {
    let due = Kept { birth: Some(Birth::of_state(data)?), ..*kept.get() };
    if Slots::read(&data.join(FILE)).ok() == Some(due) { Ok(()) } else { kept.save(|kept| *kept = due) }
}

/// Fails unless a lone site may run on this directory.
pub fn check_alone(data: &Path) -> anyhow::Result<()> {
    let path = data.join(FILE);
    if path.try_exists()? {
        let saved = Saved::new(Disk { member: MemberId::A, id: rand::random() }, true);
        let mut kept = Slots::open(&path, || Kept { saved, birth: None, is_only_damaged: false })?;
        let Kept { saved, birth, .. } = *kept.get();
        ensure!(
            saved.set.is_none() || saved.is_alone(),
            "it is member {}'s, and the other member may have batches that it lacks. To make the site a lone one, run this \
             member with its --member flags, stop the other, and wait until `safezone sites list` shows this one alone in sync",
            saved.disk.member
        );
        // A lone site's directory may be moved.
        if birth.is_some() {
            kept.save(|kept| kept.birth = None)?;
        }
    }
    Ok(())
}

/// The last batch that the log holds or has removed.
pub fn position(data: &Path) -> io::Result<u64> {
    ends(data).map(|(_, position)| position)
}

/// The same without the log's last group, and with it.
fn ends(data: &Path) -> io::Result<(u64, u64)> {
    files::create_dir(&data.join(LOG_DIR))?;
    let mut buffer = Vec::new();
    for segment in Segment::list(&data.join(LOG_DIR))?.iter().rev() {
        segment.read(&mut buffer)?;
        if let Some(group) = Contents::parse(&buffer).groups.last() {
            return Ok((group.first.saturating_sub(1), group.span().last));
        }
    }
    let removed = StateFile::open(&data.join(STATE_FILE))?.get().removed.unwrap_or_default().position;
    Ok((removed, removed))
}

/// A segment's first bytes.
pub fn head(segment: &Segment) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    Segment { bytes: HEAD_BYTES as u64, ..segment.clone() }.read(&mut head)?;
    Ok(head)
}

/// A process that has followed goes by the state that it saved then, whatever has become of the file.
pub fn restore_state(data: &Path, progress: &Progress) -> io::Result<()> {
    files::create_dir(&data.join(LOG_DIR))?;
    let mut state = StateFile::open(&data.join(STATE_FILE))?;
    if progress.promised.is_some() && *state.get() != *progress.state {
        state.save(|state| state.clone_from(&progress.state))?;
    }
    Ok(())
}

/// Readies the state for an engine. `promised` is this process's last promise as a follower, if it has made one. A member that
/// `was_alone_unawares` has found itself alone in a set that its disk did not know.
pub fn prepare_to_serve(
    data: &Path,
    set: InSyncSet,
    promised: Option<Tick>,
    was_alone_unawares: bool,
) -> io::Result<()> {
    let mut state = StateFile::open(&data.join(STATE_FILE))?;
    let lead_ticks = if state.get().is_of_this_boot() { PROMISE_LEAD_TICKS } else { 0 };
    let earlier = || recovery::last_sealed(state.get(), safezone_net::machine_now()) + lead_ticks;
    let promised = promised.unwrap_or_else(earlier);
    state.save(|state| {
        state.open = state.open.max(promised + 1);
        state.may_have_parted_earlier |= was_alone_unawares;
        // The lost disk gave out positions that this log will give out again.
        if let Some(tick) = set.lost_through.filter(|tick| Some(*tick) > state.lost.map(|lost| lost.tick)) {
            state.renew_log();
            state.note_loss(Place { tick, position: 0 });
        }
    })
}

/// The log. Only the segments that may hold batches of these ticks are read for their ends.
pub fn catalog(data: &Path, ticks: &Range<Tick>) -> io::Result<Catalog> {
    let (mut segments, misread) = (Segment::list(&data.join(LOG_DIR))?, Arc::new(Misread::load(data)));
    let removed = StateFile::open(&data.join(STATE_FILE))?.get().removed;
    segments.retain(|segment| removed.is_none_or(|last| segment.first.position > last.position));
    let (mut buffer, mut next): (_, Option<Place>) = (Vec::new(), None);
    for segment in segments.iter_mut().rev() {
        segment.misread = Some(misread.clone());
        segment.last = next.map_or(segment.first, |next| Place { position: next.position - 1, ..next });
        if segment.first.tick < ticks.end && next.is_none_or(|next| next.tick >= ticks.start) {
            segment.read(&mut buffer)?;
            let contents = Contents::parse(&buffer);
            let last =
                contents.groups.last().map(|group| Place { tick: group.tick, position: group.span().last });
            (segment.last, segment.bytes) =
                last.map_or((segment.first, 0), |last| (last, contents.intact_bytes as u64));
        }
        next = Some(segment.first);
    }
    Ok(Catalog {
        segments: segments.into_iter().filter(|it| it.bytes > 0).collect(),
        removed,
        holes: Vec::new(),
    })
}
