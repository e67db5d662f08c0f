//! Which site a data directory belongs to.
//!
//! A copy that is started under a new name would report the records of a site that may still be running, and they
//! would count twice.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::files;

const FILE: &str = "owner";

#[derive(PartialEq, Serialize, Deserialize)]
struct Owner {
    name: String,
    /// The machine's boot, and the directory's device and inode. No copy has all three.
    place: (Option<String>, u64, u64),
}

/// Makes a data directory this site's, unless it `has_records` and may be a copy of another's.
pub fn claim(data: &Path, name: &str, has_records: bool) -> anyhow::Result<()> {
    let (path, dir) = (data.join(FILE), fs::metadata(data)?);
    let own = Owner { name: name.into(), place: (safezone_net::boot_id(), dir.dev(), dir.ino()) };
    let last = fs::read(&path).ok().and_then(|json| serde_json::from_slice::<Owner>(&json).ok());
    if let Some(Owner { name: last_name, place }) = last.as_ref().filter(|_| has_records) {
        ensure!(
            last_name == name || *place == own.place,
            "it has the records of the site {last_name}, and may be a copy, in which case they would count twice. \
             If {name} is a new site, empty the directory. If {last_name} has been renamed, remove {}",
            path.display()
        );
    }
    // A site must start on a full disk too.
    if last.as_ref() != Some(&own)
        && let Err(error) = files::replace(&path, &serde_json::to_vec(&own)?)
    {
        tracing::warn!(%error, "cannot note which site the data directory belongs to");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_may_be_moved_or_renamed_but_a_copy_with_records_cannot_take_a_new_name() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        claim(original.path(), "old", false).unwrap();
        fs::copy(original.path().join(FILE), copy.path().join(FILE)).unwrap();
        assert!(claim(copy.path(), "new", true).unwrap_err().to_string().contains("count twice"));
        claim(copy.path(), "old", true).unwrap();
        claim(original.path(), "new", true).unwrap();
    }
}
