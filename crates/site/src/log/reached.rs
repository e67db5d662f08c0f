//! The last position that a member's log has made durable, noted beside the log at each write.
//!
//! The state says the same only every few seconds, so without this a log that has lost its end looks like one that never got
//! it. The note is not synced: one that is old or lost shows less, and is never wrong.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::frame;
use crate::files;
use crate::watchdog::watched;

const FILE: &str = "reached";

pub fn read(data: &Path) -> u64 {
    frame::read_file(&data.join(FILE)).map_or(0, u64::from_le_bytes)
}

/// Call it once the batch at this position is durable.
pub fn note(data: &Path, position: u64) {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, |out| out.extend(position.to_le_bytes()));
    let open = || File::options().write(true).create(true).truncate(false).open(data.join(FILE));
    let _ = watched(|| open()?.write_all_at(&bytes, 0));
}

/// Call it before the log is cut on purpose.
pub fn forget(data: &Path) -> io::Result<()> {
    files::remove_if_present(&data.join(FILE))?;
    files::sync_parent(&data.join(FILE))
}
