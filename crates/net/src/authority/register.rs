//! The record of what has been issued.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::token_lists::Remembered;

/// What a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A site
    Site,
    /// A coordinator
    Coordinator,
    /// A member of the coordinators' etcd
    Etcd,
}

/// A node that has been given credentials.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    /// What it is.
    pub kind: Kind,
    /// The host names and addresses that clients reach it by, besides loopback.
    pub hosts: Vec<String>,
    /// When its newest certificate ends.
    pub expires_unix_s: u64,
    /// Every certificate that it has been given. A renewal leaves the earlier ones good.
    pub(super) serials: Vec<u64>,
    #[serde(default)]
    pub(super) tokens: Remembered,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Register {
    pub holders: BTreeMap<String, Holder>,
    pub revoked_serials: Vec<u64>,
    /// The nodes whose certificates are among those, but perhaps not yet in every list.
    #[serde(default)]
    pub being_revoked: BTreeSet<String>,
    /// The hashes of the tokens that were withdrawn at nodes which have since been revoked, by their kind.
    #[serde(default)]
    pub withdrawn: BTreeMap<Kind, BTreeSet<String>>,
}

/// A name becomes a directory and part of a URI.
pub(super) fn check_name(name: &str) -> anyhow::Result<()> {
    let fit = name.starts_with(|c: char| c.is_ascii_alphanumeric()) && name.chars().all(is_name_char);
    ensure!(
        fit && name.len() <= 64,
        "{name:?} is not a name: use up to 64 letters, digits, '-', '_' and '.'"
    );
    Ok(())
}

/// No wildcard and nothing under `.invalid`, so that no host can stand for the coordinators' own name.
pub(super) fn check_host(host: &str) -> anyhow::Result<()> {
    let reserved = host.trim_end_matches('.').to_ascii_lowercase().ends_with(".invalid");
    let fit =
        host.parse::<std::net::IpAddr>().is_ok() || (!host.is_empty() && host.chars().all(is_name_char));
    ensure!(
        fit && !reserved,
        "--host {host:?} must be one real host name or address, with no port or wildcard"
    );
    Ok(())
}

fn is_name_char(c: char) -> bool {
    c.is_ascii_alphanumeric() || "-_.".contains(c)
}
