//! A member's data directory, while no engine has it open.

use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;

use anyhow::ensure;
use safezone_protocol::Tick;
use safezone_protocol::pair::{Disk, InSyncSet, MemberId, Saved};

use crate::daemon::SiteArgs;
use crate::log::format::Contents;
use crate::log::{Catalog, Misread, Place, Segment};
use crate::state::{Slots, StateFile};
use crate::writer::{LOG_DIR, STATE_FILE};
use crate::{files, owner, recovery};

const FILE: &str = "pair";

/// Enough of a segment to hold its header's checksum and number.
pub const HEAD_BYTES: usize = 32;

/// A follower promises the tick that is running, and its horizon is exact only to a few milliseconds.
const PROMISE_LEAD_TICKS: u64 = 2;

/// What the member has saved, and where its log ends.
pub fn open(args: &SiteArgs, member: MemberId) -> anyhow::Result<(Slots<Saved>, u64)> {
    files::create_dir(&args.data.join(LOG_DIR))?;
    let position = position(&args.data)?;
    owner::claim(&args.data, &args.name, position > 0)?;
    let fresh = Saved::new(Disk { member, id: rand::random() }, position > 0);
    let mut saved = Slots::open(&args.data.join(FILE), || fresh)?;
    // It has taken records as a lone site since a start that found no partner.
    if saved.get().set.is_none() {
        saved.save(|saved| *saved = Saved { era: saved.era, ..fresh })?;
    }
    let own = saved.get().disk.member;
    ensure!(
        own == member,
        "it is member {own}'s; give --member {own}, or empty it to have it catch up as member {member}"
    );
    Ok((saved, position))
}

/// Fails unless a lone site may run on this directory.
pub fn check_alone(data: &Path) -> anyhow::Result<()> {
    let path = data.join(FILE);
    if path.try_exists()? {
        let saved =
            *Slots::open(&path, || Saved::new(Disk { member: MemberId::A, id: rand::random() }, true))?.get();
        ensure!(
            saved.set.is_none() || saved.is_alone(),
            "it is member {}'s, and the other member may have batches that it lacks. To make the site a lone one, run this \
             member with its --member flags, stop the other, and wait until `safezone sites list` shows this one alone in sync",
            saved.disk.member
        );
    }
    Ok(())
}

/// The last batch that the log holds or has removed.
pub fn position(data: &Path) -> io::Result<u64> {
    let mut buffer = Vec::new();
    for segment in Segment::list(&data.join(LOG_DIR))?.iter().rev() {
        segment.read(&mut buffer)?;
        if let Some(group) = Contents::parse(&buffer).groups.last() {
            return Ok(group.span().last);
        }
    }
    Ok(StateFile::open(&data.join(STATE_FILE))?.get().removed.unwrap_or_default().position)
}

/// A segment's first bytes.
pub fn head(segment: &Segment) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    std::fs::File::open(&segment.path)?.take(HEAD_BYTES as u64).read_to_end(&mut head)?;
    Ok(head)
}

/// Readies the state for an engine. `promised` is this process's last promise as a follower, if it has made one.
pub fn prepare_to_serve(data: &Path, set: InSyncSet, promised: Option<Tick>) -> io::Result<()> {
    let mut state = StateFile::open(&data.join(STATE_FILE))?;
    let lead_ticks = if state.get().is_of_this_boot() { PROMISE_LEAD_TICKS } else { 0 };
    let earlier = || recovery::last_sealed(state.get(), safezone_net::machine_now()) + lead_ticks;
    let promised = promised.unwrap_or_else(earlier);
    state.save(|state| {
        state.open = state.open.max(promised + 1);
        // The lost disk gave out positions that this log will give out again.
        if let Some(tick) = set.lost_through.filter(|tick| Some(*tick) > state.accepted_loss) {
            state.renew_log();
            state.note_loss(Place { tick, position: 0 });
            state.accepted_loss = Some(tick);
        }
    })
}

/// The log. Only the segments that may hold batches of these ticks are read for their ends.
pub fn catalog(data: &Path, ticks: &Range<Tick>) -> io::Result<Catalog> {
    let (mut segments, misread) =
        (Segment::list(&data.join(LOG_DIR))?, std::sync::Arc::new(Misread::load(data)));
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
