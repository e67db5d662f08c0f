//! The last bookmark that a leader left for its pages. It is saved for a leader that cannot tell its store from a backup.

use std::io;
use std::path::Path;

use safezone_protocol::message::{Bookmark, ToSite};

use crate::files;

const FILE: &str = "bookmark.json";

/// The bookmark that replaces the `kept` one after this message, if any does.
pub fn advanced_by(message: &ToSite, kept: Option<Bookmark>) -> Option<Bookmark> {
    let offered = match message {
        ToSite::Bookmark(given) => *given,
        _ => None,
    };
    offered.filter(|_| offered > kept)
}

/// Replaces the last one. That goes even if the disk has no room for this one, since it would vouch for a backup.
pub fn save(data: &Path, bookmark: Bookmark) -> io::Result<()> {
    let path = data.join(FILE);
    files::replace(&path, &serde_json::to_vec(&bookmark)?).inspect_err(|_| _ = std::fs::remove_file(&path))
}

/// A file that is damaged counts as none.
pub fn read(data: &Path) -> Option<Bookmark> {
    serde_json::from_slice(&std::fs::read(data.join(FILE)).ok()?).ok()
}
