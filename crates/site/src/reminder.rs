//! The alerts that a leader last said were firing. They are saved for a leader whose store has been put back to before them.

use std::io;
use std::path::Path;

use safezone_protocol::Epoch;
use safezone_protocol::message::Reminder;

use crate::files;

const FILE: &str = "reminder.json";

/// Replaces the last one. That goes even if the disk has no room for this one, since it is no longer true.
pub fn save(data: &Path, reminder: Option<&Reminder>) -> io::Result<()> {
    let path = data.join(FILE);
    let content = serde_json::to_vec(&reminder.map(|it| (it.epoch.0, &it.firing)))?;
    files::replace(&path, &content).inspect_err(|_| _ = std::fs::remove_file(&path))
}

/// A file that is damaged counts as none: other sites have the same, and the leader sends it again.
pub fn read(data: &Path) -> Option<Reminder> {
    let (epoch, firing) = serde_json::from_slice(&std::fs::read(data.join(FILE)).ok()?).ok()?;
    Some(Reminder { epoch: Epoch(epoch), firing }).filter(Reminder::fits)
}
