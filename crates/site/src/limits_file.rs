//! The [`FollowedLimits`] on disk.
//!
//! They matter only while a restored store lacks rows. Without the file, keys page by that store's rows.

use std::io;
use std::path::Path;
use std::sync::Arc;

use safezone_protocol::site::FollowedLimits;

use crate::log::frame;

const FILE: &str = "limits";

/// What the file holds.
#[derive(Debug)]
pub struct LimitsFile(Arc<FollowedLimits>);

impl LimitsFile {
    pub fn read(data: &Path) -> Self {
        Self(Arc::new(frame::read_file(&data.join(FILE)).unwrap_or_default()))
    }

    pub fn get(&self) -> Arc<FollowedLimits> {
        Arc::clone(&self.0)
    }

    /// Writes them, unless they are those that it has read or last written.
    pub fn save(&mut self, data: &Path, limits: Arc<FollowedLimits>) -> io::Result<()> {
        if !Arc::ptr_eq(&self.0, &limits) {
            frame::write_file(&data.join(FILE), &*limits)?;
            self.0 = limits;
        }
        Ok(())
    }
}
