//! What a rule is grouped by, and the keys of its groups.

use std::borrow::Borrow;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// One entry of a rule's `by`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupBy {
    /// The record field with this index.
    Field(usize),
    /// The site label with this name, which is written `site.NAME`.
    SiteLabel(String),
}

impl GroupBy {
    /// The index of its field, unless it is a site's label.
    pub fn field(&self) -> Option<usize> {
        if let Self::Field(index) = self { Some(*index) } else { None }
    }
}

/// Keys come from outside, so a keyed rule bounds them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyLimits {
    /// `max_groups`: how many keys are watched.
    pub max_groups: usize,
    /// `max_key_bytes`: a key that is longer than this is not watched.
    pub max_key_bytes: usize,
    /// `forget_after`: how long a key is remembered once its windows are empty. It is 0 unless a group with
    /// no records is across the limit, as with `count()` and `below`.
    pub forget_after_ticks: u64,
}

impl KeyLimits {
    /// Whether there is room under these for every key that `other` has room for.
    pub fn are_as_wide_as(self, other: Self) -> bool {
        self.max_groups >= other.max_groups && self.max_key_bytes >= other.max_key_bytes
    }
}

/// Stands between the values of a key. No UTF-8 text contains it.
pub(crate) const SEPARATOR: u8 = 0xFF;

/// The values that a group has for the record fields in its rule's `by`, in order. It is cheap to clone.
///
/// A map with these keys can be searched with [`KeyRef::as_bytes`].
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupKey(Arc<[u8]>);

/// A borrowed [`GroupKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyRef<'a>(pub(crate) &'a [u8]);

impl GroupKey {
    /// The key with these values, of which there should be at least one.
    pub fn new<T: AsRef<str>>(values: impl IntoIterator<Item = T>) -> Self {
        let mut bytes = Vec::new();
        for value in values {
            bytes.extend_from_slice(value.as_ref().as_bytes());
            bytes.push(SEPARATOR);
        }
        bytes.pop();
        Self(bytes.into())
    }

    /// The key that [`Self::as_bytes`] gave these bytes for, or `None` if no key has them.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        KeyRef(bytes).is_valid().then(|| Self(bytes.into()))
    }

    /// Its values.
    pub fn values(&self) -> impl Iterator<Item = &str> {
        KeyRef(&self.0).values()
    }

    /// Its values, with one byte between each two. This is the length that `max_key_bytes` bounds.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

fn split(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split(|&byte| byte == SEPARATOR)
}

impl<'a> KeyRef<'a> {
    /// The key that [`Self::as_bytes`] gave these bytes for. Bytes from outside must be [checked](Self::is_valid).
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Whether some key has these bytes.
    pub fn is_valid(self) -> bool {
        split(self.0).all(|value| str::from_utf8(value).is_ok())
    }

    /// Its values.
    pub fn values(self) -> impl Iterator<Item = &'a str> {
        split(self.0).map(|value| str::from_utf8(value).unwrap_or_default())
    }

    /// The same bytes as [`GroupKey::as_bytes`].
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// An owned copy.
    pub fn to_key(self) -> GroupKey {
        GroupKey(self.0.into())
    }
}

impl Borrow<[u8]> for GroupKey {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for GroupKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.values()).finish()
    }
}

impl Serialize for GroupKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.values().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for GroupKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<String>::deserialize(deserializer).map(Self::new)
    }
}
