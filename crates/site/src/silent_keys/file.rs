//! Keeps the [`SilentKeys`] through a restart: a frame for each [`Update`].
//!
//! The file is never synced. Whatever first part of it survives is true, and an audit of a later beat gives no verdict.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Mutex;

use super::{SilentKeys, Update};
use crate::log::frame;
use crate::{files, lock};

pub const FILE: &str = "silent-keys";
/// The file is written afresh once it has doubled, and grown by this much more.
const SLACK_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct SilentKeysFile {
    /// How much more may be appended. Nothing may to the file of an earlier process, whose end may be torn.
    room: usize,
}

impl SilentKeysFile {
    pub fn load(data: &Path) -> SilentKeys {
        let (file, mut keys) = (
            files::read_if_present(&data.join(FILE)).ok().flatten().unwrap_or_default(),
            SilentKeys::default(),
        );
        let mut rest = &file[..];
        while let Some(Ok(update)) = frame::take(&mut rest).map(postcard::from_bytes::<Update>) {
            keys.histories.entry(update.table).or_default().inherit(update);
        }
        keys
    }

    /// Saves what is new. While the disk has no room for the log, it waits, and then saves everything.
    pub fn advance(&mut self, data: &Path, keys: &Mutex<SilentKeys>, has_room: bool) -> io::Result<()> {
        let (news, room) = (std::mem::take(&mut lock(keys).news), std::mem::take(&mut self.room));
        if !has_room {
            return Ok(());
        }
        let (path, news) = (data.join(FILE), frames(news)?);
        if let Some(left) = room.checked_sub(news.len()).filter(|_| !files::is_tampered_with(&path)) {
            if !news.is_empty() {
                files::change(&path, || File::options().append(true).open(&path)?.write_all(&news))?;
            }
            self.room = left;
            return Ok(());
        }
        let histories = {
            let mut keys = lock(keys);
            keys.news.clear();
            keys.histories.clone()
        };
        let all = frames(histories.into_iter().map(|(table, history)| history.into_update(table)))?;
        let draft = path.with_added_extension("new");
        let write = || fs::write(&draft, &all).and_then(|()| fs::rename(&draft, &path));
        files::change(&path, || write().inspect_err(|_| _ = fs::remove_file(&draft)))?;
        self.room = all.len() + SLACK_BYTES;
        Ok(())
    }
}

fn frames(updates: impl IntoIterator<Item = Update>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for update in updates {
        let payload = postcard::to_stdvec(&update).map_err(io::Error::other)?;
        frame::put(&mut bytes, |out| out.extend_from_slice(&payload));
    }
    Ok(bytes)
}
