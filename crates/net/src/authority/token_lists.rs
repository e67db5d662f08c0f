//! The list of tokens that each node accepts. Writing it afresh brings back no withdrawn token, and replaces no ingest token.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs;
use std::path::Path;

use anyhow::ensure;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use super::{Holder, Kind, read, write};
use crate::security::{files, listed, token_line};
use crate::{Permit, Scope};

const INGEST_TOKEN: &str = "ingest.token";

/// What the register keeps of a node's list. The node's directory may be deleted once it has been copied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Remembered {
    /// The hashes that have been commented out.
    withdrawn: BTreeSet<String>,
    /// The lines of a site's ingest tokens.
    ingest: String,
    /// Whether those tokens went with the directory, so that only their lines are left.
    lacks_ingest_token: bool,
}

impl Holder {
    /// The hashes that are withdrawn at this node, once any edit of the list in its directory has been taken in.
    pub(super) fn withdrawn_tokens(&mut self, dir: &Path) -> anyhow::Result<BTreeSet<String>> {
        let (list, withdrawn) = (dir.join(files::TOKEN_HASHES), &mut self.tokens.withdrawn);
        let last = list.exists().then(|| read(&list)).transpose()?;
        for (hash, is_withdrawn) in last.iter().flat_map(|text| text.lines()).filter_map(listed) {
            if is_withdrawn {
                withdrawn.insert(hash)
            } else {
                withdrawn.remove(&hash)
            };
        }
        Ok(withdrawn.clone())
    }

    /// Writes the list into the node's directory, from the tokens there and in the authority's.
    pub(super) fn write_token_list(&mut self, dir: &Path, authority: &Path) -> anyhow::Result<()> {
        let list = dir.join(files::TOKEN_HASHES);
        self.withdrawn_tokens(dir)?;
        if self.kind == Kind::Site {
            self.tokens.lacks_ingest_token |= !list.exists() && self.expires_unix_s > 0;
            self.tokens.update_ingest(dir)?;
        }
        let lines = [
            self.tokens.ingest.clone(),
            // Every site is shown this one, so it opens nothing at a coordinator.
            if self.kind == Kind::Site {
                lines(authority, named_for(Scope::Metrics))?
            } else {
                String::new()
            },
            lines(authority, named_for(Scope::Read))?,
            lines(authority, named_for(Scope::Admin))?,
            lines(authority, Permit::at_start_of)?,
        ];
        let marked = |line: &str| {
            let is_withdrawn = listed(line).is_some_and(|(hash, _)| self.tokens.withdrawn.contains(&hash));
            format!("{}{line}\n", if is_withdrawn { "# " } else { "" })
        };
        write(&list, &String::from_iter(lines.concat().lines().map(marked)))
    }
}

impl Remembered {
    /// That of a new node.
    pub fn without(withdrawn: BTreeSet<String>) -> Self {
        Self { withdrawn, ..Self::default() }
    }

    /// A site gets a new ingest token when it is first issued, or when that file alone has been deleted.
    fn update_ingest(&mut self, dir: &Path) -> anyhow::Result<()> {
        let file = dir.join(INGEST_TOKEN);
        self.lacks_ingest_token &= !file.exists();
        if !file.exists() && !self.lacks_ingest_token {
            write(&file, &new_token())?;
        }
        let mut ingest = lines(dir, named_for(Scope::Ingest))?;
        if self.lacks_ingest_token {
            ensure!(
                !self.ingest.is_empty(),
                "{} is gone, and a new one would lock the site's shippers out; copy it back from the site, or write another",
                file.display()
            );
            let gone = self.ingest.split_inclusive('\n').filter(|line| !ingest.contains(line));
            ingest = String::from_iter(gone) + &ingest;
        }
        self.ingest = ingest;
        Ok(())
    }
}

pub(super) fn new_token() -> String {
    BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()) + "\n"
}

fn named_for(scope: Scope) -> impl Fn(&str) -> Option<Scope> {
    move |name| name.starts_with(&scope.to_string()).then_some(scope)
}

/// The lines for every `NAME.token` in a directory whose name, such as `admin-alice`, gives it a scope.
fn lines<S: Display>(dir: &Path, scope_of: impl Fn(&str) -> Option<S>) -> anyhow::Result<String> {
    let mut lines = String::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if let Some(scope) = name.strip_suffix(".token").and_then(&scope_of) {
            let token = read(&entry.path())?;
            ensure!(
                token.trim().len() >= 32,
                "{name} is too easy to guess: use at least 32 random characters"
            );
            lines += &token_line(scope, token.trim(), name.trim_end_matches(".token"));
        }
    }
    Ok(lines)
}
