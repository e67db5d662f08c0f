//! Plans in files, which replay whatever becomes of the generator. `crates/lab/plans/README.md` describes them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use toml::Table;

use super::{Plan, run, text};
use crate::promises::{Broken, Promise, Severity};

/// A plan, and what is expected of it.
#[derive(Clone, Debug, Serialize)]
pub struct Saved {
    /// What it shows, and where it came from.
    pub about: String,
    /// Set while the product is known to fail it.
    pub known_failure: Option<KnownFailure>,
    /// How many timings it is replayed under: its own seed, and those that follow.
    pub timings: u64,
    /// The run itself.
    #[serde(flatten)]
    pub plan: Plan,
}

/// A defect that is known, and not yet mended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KnownFailure {
    /// The promises that the plan may break in any way.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub breaks: BTreeSet<Promise>,
    /// Those for which it may be late, but never wrong. It must keep all that are in neither set.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub late_for: BTreeSet<Promise>,
    /// What is known of the cause.
    pub reason: String,
}

/// A promise that a saved plan broke under one timing.
#[derive(Clone, Debug)]
pub struct Failure {
    /// Which timing, counted from the plan's own seed.
    pub timing: u64,
    /// What broke.
    pub broken: Broken,
    /// The instant from which the plan's times count.
    pub start_ms: u64,
}

impl Saved {
    /// Enough that a plan does not rest on one throw of the network's dice.
    pub const TIMINGS: u64 = 3;

    /// A plan that is expected to keep every promise.
    pub fn new(about: String, plan: Plan) -> Self {
        Self { about, known_failure: None, timings: Self::TIMINGS, plan }
    }

    /// The file itself, or every plan in a folder and the folders within it, in order of name.
    pub fn files(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
        if !path.is_dir() {
            return Ok(vec![path.into()]);
        }
        let mut files = Vec::new();
        for entry in fs::read_dir(path)? {
            let path = entry?.path();
            if path.is_dir() || path.extension().is_some_and(|it| it == "toml") {
                files.extend(Self::files(&path)?);
            }
        }
        files.sort();
        Ok(files)
    }

    /// Reads a file.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let load = || Self::parse(&fs::read_to_string(path)?);
        load().with_context(|| format!("cannot read the plan {}", path.display()))
    }

    /// Writes a file.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        fs::write(path, self.text()?).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads the text of a file.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        // The header is taken off by hand, because serde cannot refuse a misspelt field of a flattened struct.
        let mut table: Table = text.parse()?;
        Ok(Self {
            about: table.remove("about").context("it has no `about`")?.try_into()?,
            known_failure: table.remove("known_failure").map(toml::Value::try_into).transpose()?,
            timings: table.remove("timings").map_or(Ok(Self::TIMINGS), toml::Value::try_into)?,
            plan: table.try_into()?,
        })
    }

    /// The text of its file.
    pub fn text(&self) -> anyhow::Result<String> {
        let first =
            ["about", "known_failure", "timings", "seed", "episodes", "flows", "rules", "next_configs"];
        Ok(text::layout(&Table::try_from(self)?, &first))
    }

    /// Replays the plan under this many timings, and gives every promise that broke.
    pub fn failures(&self, timings: u64) -> Vec<Failure> {
        let under = |timing| {
            let outcome = run(&self.plan.with_timing(timing));
            let start_ms = outcome.start_ms;
            outcome.verdict.broken.into_iter().map(move |broken| Failure { timing, broken, start_ms })
        };
        (0..timings).into_par_iter().flat_map_iter(under).collect()
    }

    /// Adds these promises to those that the plan is known to break.
    pub fn mark<'a>(&mut self, broken: impl IntoIterator<Item = &'a Broken>, reason: &str) {
        for broken in broken {
            let known = self.known_failure.get_or_insert_default();
            match broken.severity {
                Severity::Wrong => known.breaks.insert(broken.promise),
                Severity::Late => known.late_for.insert(broken.promise),
            };
            known.late_for.retain(|promise| !known.breaks.contains(promise));
            if !known.reason.contains(reason) {
                known.reason = format!("{} {reason}", known.reason).trim().into();
            }
        }
    }

    /// Whether the plan is known to break this promise.
    pub fn expects(&self, broken: &Broken) -> bool {
        self.known_failure.as_ref().is_some_and(|known| {
            known.breaks.contains(&broken.promise)
                || broken.severity == Severity::Late && known.late_for.contains(&broken.promise)
        })
    }
}
