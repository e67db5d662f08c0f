//! A checkpoint: the window and the idempotency keys as of one batch, saved beside the log.
//!
//! With one, a start reads only the log's newest segments, and a window may reach back further than the log does.
//! It never holds a batch that the log has not made durable, and nothing is acknowledged because of it. So losing it
//! costs a slow start, and what the log no longer has: the older part of a long window, and silent keys.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use safezone_protocol::LogId;
use safezone_rules::RuleSet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::keys::PackedKeys;
use crate::log::{Place, RECORD_TICKS};
use crate::watchdog::{Piecewise, watched};
use crate::window::{Format2Window, Format3Window, SavedTotals, SavedWindow, Window};
use crate::{files, threads};

pub const FILE: &str = "checkpoint";
/// A mark and the format's version. Change the version with any type that [`Body`] holds, unless the
/// change only appends a field that the file may lack.
const MAGIC: &[u8] = b"\xf5SZC\x05";
const FORMAT_4_MAGIC: &[u8] = b"\xf5SZC\x04";
const FORMAT_3_MAGIC: &[u8] = b"\xf5SZC\x03";
const FORMAT_2_MAGIC: &[u8] = b"\xf5SZC\x02";
/// The file is synced as it grows, so that the log's next fsync never queues behind all of it.
const SYNC_BYTES: usize = 4 << 20;

/// What a start would have found, had it read the log up to the window's last batch.
#[derive(Debug)]
pub struct Checkpoint {
    pub window: Window,
    pub keys: PackedKeys,
    /// The segments that a start need not read, oldest first.
    pub segments: Vec<Extent>,
}

/// A closed segment's first and last batch, and its size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub first: Place,
    pub last: Place,
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Body<Saved> {
    log: LogId,
    segments: Vec<Extent>,
    keys: PackedKeys,
    window: Saved,
}

/// Whether some rule remembers more than the log does, so that a checkpoint is more than a cache.
pub fn outlast_the_log(rules: &RuleSet) -> bool {
    rules
        .rules()
        .iter()
        .any(|rule| rule.span_ticks() > RECORD_TICKS || rule.key_limits.forget_after_ticks > 0)
}

/// Whether a file has the checksum that it ends with, as any checkpoint does.
pub fn is_intact(path: &Path) -> io::Result<bool> {
    /// The CRC-32 of any bytes that end with that of the others.
    const RESIDUE: u32 = 0x2144_df1c;
    let mut read = Checksummed { out: io::sink(), crc: crc32fast::Hasher::new(), error: None };
    match io::copy(
        &mut BufReader::with_capacity(1 << 16, Piecewise(watched(|| File::open(path))?)),
        &mut read,
    ) {
        Err(error) if files::is_unreadable(&error) => Ok(false),
        outcome => outcome.map(|_| read.crc.finalize() == RESIDUE),
    }
}

impl Checkpoint {
    /// Durably replaces the checkpoint in a data directory, and gives its size. A crash leaves the old or the new.
    pub fn write(self, data: &Path) -> io::Result<u64> {
        let (path, draft) = (data.join(FILE), data.join(FILE).with_added_extension("new"));
        let write = || {
            let file = watched(|| File::create(&draft))?;
            self.encode(SyncedAsItGrows { file: &file, unsynced_bytes: 0 })?;
            watched(|| file.sync_all())?;
            files::change(&path, || fs::rename(&draft, &path))?;
            files::sync_parent(&path)?;
            Ok(file.metadata()?.len())
        };
        // The disk may be full, and the log needs the room more.
        write().inspect_err(|_| _ = files::remove_if_present(&draft))
    }

    /// The checkpoint in a data directory and its size, if there is one. `known` rules are not compiled again.
    pub fn read(data: &Path, known: &Arc<RuleSet>) -> anyhow::Result<Option<(Self, u64)>> {
        let bytes = match watched(|| File::open(data.join(FILE))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => read_side_by_side(&file?)?,
        };
        Ok(Some((Self::decode(&bytes, known)?, bytes.len() as u64)))
    }

    /// Writes the magic, the keyed rules' totals and the body in postcard's encoding, and a CRC-32 of all that.
    pub fn encode(self, out: impl Write) -> io::Result<()> {
        let Self { window, keys, segments } = self;
        let mut body = Body { log: window.log(), segments, keys, window: window.save() };
        let totals = Vec::from_iter(body.window.totals().map(std::mem::take));
        let mut out = BufWriter::with_capacity(
            1 << 16,
            Checksummed { out, crc: crc32fast::Hasher::new(), error: None },
        );
        out.write_all(MAGIC)?;
        let mut encoded = postcard::to_io(&(totals, &body), &mut out).map(drop);
        let SavedWindow { distinct, misread, .. } = &body.window;
        if !distinct.is_empty() || !misread.is_empty() {
            encoded = encoded.and_then(|()| postcard::to_io(distinct, &mut out).map(drop));
        }
        if !misread.is_empty() {
            encoded = encoded.and_then(|()| postcard::to_io(misread, &mut out).map(drop));
        }
        // Postcard does not pass on why a write failed.
        encoded.map_err(|error| out.get_mut().error.take().unwrap_or_else(|| io::Error::other(error)))?;
        let Checksummed { mut out, crc, .. } = out.into_inner()?;
        out.write_all(&crc.finalize().to_le_bytes())
    }

    pub fn decode(bytes: &[u8], known: &Arc<RuleSet>) -> anyhow::Result<Self> {
        let (content, crc) = bytes.split_last_chunk().context("it is cut short")?;
        ensure!(crc32fast::hash(content) == u32::from_le_bytes(*crc), "it is damaged");
        if let Some(body) = content.strip_prefix(FORMAT_2_MAGIC) {
            return Self::decode_body(body, known, |window: Format2Window, _| window.migrate(known));
        }
        if let Some(body) = content.strip_prefix(FORMAT_3_MAGIC) {
            return Self::decode_body(body, known, |window: Format3Window, _| Some(window.into()));
        }
        if let Some(body) = content.strip_prefix(FORMAT_4_MAGIC) {
            return Self::decode_body(body, known, |window, _| Some(window));
        }
        let rest = content.strip_prefix(MAGIC).context("another release wrote it in another format")?;
        let (totals, body): (Vec<SavedTotals>, _) =
            postcard::take_from_bytes(rest).context("it is malformed")?;
        Self::decode_body(body, known, |mut window: SavedWindow, mut rest| {
            if !rest.is_empty() {
                (window.distinct, rest) = postcard::take_from_bytes(rest).ok()?;
            }
            if !rest.is_empty() {
                window.misread = postcard::from_bytes(rest).ok()?;
            }
            window.totals().zip(totals).for_each(|(place, totals)| *place = totals);
            Some(window)
        })
    }

    /// `migrate` also gets the bytes that follow the body.
    fn decode_body<Saved: DeserializeOwned>(
        body: &[u8],
        known: &Arc<RuleSet>,
        migrate: impl FnOnce(Saved, &[u8]) -> Option<SavedWindow>,
    ) -> anyhow::Result<Self> {
        let (Body { log, segments, keys, window }, rest) =
            postcard::take_from_bytes(body).context("it is malformed")?;
        let window = migrate(window, rest).and_then(|window| Window::restore(window, known, log));
        let window = window.context("this release keeps other sums for its rules")?;
        Ok(Self { window, keys, segments })
    }
}

/// Most of the time for a file that is cached goes on faulting in the memory for it.
fn read_side_by_side(file: &File) -> io::Result<Vec<u8>> {
    const PIECE_BYTES: usize = 4 << 20;
    let length = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
    let (mut bytes, failure) = (vec![0; length], OnceLock::new());
    threads::share_out(
        threads::for_bytes(length),
        bytes.chunks_mut(PIECE_BYTES).enumerate(),
        |(nth, piece)| {
            if let Err(error) = watched(|| file.read_exact_at(piece, (nth * PIECE_BYTES) as u64)) {
                let _ = failure.set(error);
            }
        },
    );
    failure.into_inner().map_or(Ok(bytes), Err)
}

struct Checksummed<W> {
    out: W,
    crc: crc32fast::Hasher,
    error: Option<io::Error>,
}

impl<W: Write> Write for Checksummed<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.out.write(bytes).inspect_err(|error| self.error = Some(error.kind().into()))?;
        self.crc.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

struct SyncedAsItGrows<'a> {
    file: &'a File,
    unsynced_bytes: usize,
}

impl Write for SyncedAsItGrows<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_BYTES {
            watched(|| self.file.sync_data())?;
            self.unsynced_bytes = 0;
        }
        watched(|| self.file.write(&bytes[..bytes.len().min(SYNC_BYTES)]))
            .inspect(|written| self.unsynced_bytes += written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
