//! Files that the user names.

use std::path::Path;

use anyhow::Context;

/// A file's text, or an error that names the file.
pub fn read(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
