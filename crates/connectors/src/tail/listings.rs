//! The names in the logs' directories. A thousand logs that are rotated together must not each list theirs afresh.

use std::collections::{BTreeSet, HashMap};
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use super::source::Identity;

/// A directory's time of change may stay the same across changes that are this close together.
const COARSENESS: Duration = Duration::from_secs(1);
/// A smaller directory is as quickly listed again.
const MANY_NAMES: usize = 200;

/// All clones share them.
#[derive(Clone, Debug, Default)]
pub struct Listings(Arc<Mutex<HashMap<PathBuf, Listing>>>);

#[derive(Debug)]
struct Listing {
    /// The directory, and when it had last changed.
    version: (Identity, SystemTime),
    listed: SystemTime,
    names: BTreeSet<OsString>,
}

impl Listings {
    /// The paths in a directory whose names begin so.
    pub fn beginning(&self, dir: &Path, start: &OsStr) -> io::Result<Vec<PathBuf>> {
        let mut known = self.0.lock().expect("nothing panics with the listings locked");
        let (listed, file) = (SystemTime::now(), fs::metadata(dir)?);
        let version = (Identity::of(&file), file.modified()?);
        let listing = match known.remove(dir).filter(|it| it.version == version && it.is_sure()) {
            Some(listing) => listing,
            None => {
                let names =
                    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
                Listing { version, listed, names }
            }
        };
        let names = listing.names.range(start.to_owned()..);
        let names = names.take_while(|it| it.as_encoded_bytes().starts_with(start.as_encoded_bytes()));
        let paths = names.map(|name| dir.join(name)).collect();
        known.extend((listing.names.len() >= MANY_NAMES).then(|| (dir.into(), listing)));
        Ok(paths)
    }
}

impl Listing {
    /// Whether any later change has given the directory another time.
    fn is_sure(&self) -> bool {
        self.listed > self.version.1 + COARSENESS
    }
}
