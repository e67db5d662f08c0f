//! The window's [`Reserves`] on disk, so that a start has them before it reads the log.
//!
//! They decide only which keys get room in a full table. Without the file, such keys may be in doubt, and no sum is wrong.

use std::io;
use std::path::Path;
use std::thread::{self, JoinHandle};

use safezone_rules::GroupKey;

use crate::log::frame;
use crate::window::Reserves;

pub const FILE: &str = "reserves";
/// In a flood they change with every round.
const INTERVAL_MS: u64 = 5_000;

pub fn read(data: &Path) -> Reserves {
    let saved: Vec<((String, bool), Vec<GroupKey>)> = frame::read_file(&data.join(FILE)).unwrap_or_default();
    Reserves(saved.into_iter().map(|(rule, keys)| (rule, keys.into())).collect())
}

/// Writes the file on a thread of its own, so that no batch waits for that.
#[derive(Debug, Default)]
pub struct Saver {
    saved: Reserves,
    writing: Option<JoinHandle<io::Result<Reserves>>>,
    next_ms: u64,
}

impl Saver {
    /// Waits for a write that has begun.
    #[cfg(test)]
    pub fn wait(&mut self) {
        self.saved = self.writing.take().unwrap().join().unwrap().unwrap();
    }

    /// Begins a write if one is due at this time of the steady clock. It gives the error of the last one.
    pub fn advance(&mut self, data: &Path, reserves: Reserves, now_ms: u64) -> io::Result<()> {
        if let Some(thread) = self.writing.take_if(|thread| thread.is_finished()) {
            self.saved = thread.join().expect("writing a file does not panic")?;
        }
        if self.writing.is_none() && now_ms >= self.next_ms && !reserves.is_clone_of(&self.saved) {
            let path = data.join(FILE);
            self.next_ms = now_ms + INTERVAL_MS;
            self.writing = Some(thread::Builder::new().name("reserves".into()).spawn(move || {
                frame::write_file(
                    &path,
                    &Vec::from_iter(reserves.0.iter().map(|(rule, keys)| (rule, &keys[..]))),
                )?;
                Ok(reserves)
            })?);
        }
        Ok(())
    }
}
