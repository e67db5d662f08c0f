//! The key of a fleet's hashes. A visitor who knew it could choose values that a distinct count's estimate misses.
//!
//! No operator writes it. The coordinator draws one with a fleet's first distinct rule, and adds it to the end of the file as a
//! comment. So the store, the wire and a site's log hold it like any other part of the rules.

use siphasher::sip::SipHasher13;
use xxhash_rust::xxh3::xxh3_64;

use crate::distinct::HASH_BITS;
use crate::{Rule, RuleSet, split_source};

/// The secret follows this, and then the end of the line. Stores and logs hold it.
const HEADING: &str = "\n# The fleet's secret for distinct counts is ";

/// The key of a fleet's hashes. The default is for replays and tests, which have no fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Secret(pub [u8; 16]);

impl Secret {
    /// The hash of a value that is spelled as in a group's label.
    #[inline]
    pub fn hash(&self, value: &[u8]) -> u64 {
        SipHasher13::new_with_key(&self.0).hash(value) >> (u64::BITS - HASH_BITS)
    }
}

/// Splits a file into what its author wrote, and its secret if it has one.
pub(crate) fn split(file: &str) -> (&str, Option<Secret>) {
    let parts = file.rsplit_once(HEADING).and_then(|(written, rest)| {
        let number = u128::from_str_radix(rest.strip_suffix('\n')?, 16).ok()?;
        Some((written, Some(Secret(number.to_be_bytes()))))
    });
    parts.unwrap_or((file, None))
}

/// The file that was applied, without what the coordinator has added to a [source](RuleSet::source).
pub fn as_written(source: &str) -> &str {
    split(split_source(source).0).0
}

impl RuleSet {
    /// The file that was applied, without what the coordinator has added to it.
    pub fn written(&self) -> &str {
        as_written(&self.source)
    }

    /// A hash of that. It tells edits apart, so the same file mends a store that has lost it, whatever the secret is by then.
    pub fn written_digest(&self) -> u64 {
        xxh3_64(self.written().as_bytes())
    }

    /// The fleet has none until it has a distinct rule.
    pub fn secret(&self) -> Option<Secret> {
        self.secret
    }

    /// The same file as a fleet with this secret runs it. One with no distinct rule stays as it is.
    #[must_use]
    pub fn with_secret(self, secret: Secret) -> Self {
        if !self.rules.iter().any(Rule::is_distinct) {
            return self;
        }
        let source = format!("{}{HEADING}{:032x}\n", self.written(), u128::from_be_bytes(secret.0));
        Self::parse(&source).expect("a comment at its end spoils no file")
    }
}
