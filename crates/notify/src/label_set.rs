//! A map from names to texts that is cheap to copy.

use std::collections::BTreeMap;
use std::ops;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// An alert's labels, group or annotations, in the order of their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Labels(Arc<BTreeMap<String, String>>);

impl Labels {
    /// The text with this name.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    /// Each name with its text.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, text)| (name.as_str(), text.as_str()))
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A copy that can be changed.
    pub fn to_map(&self) -> BTreeMap<String, String> {
        BTreeMap::clone(&self.0)
    }

    /// The same, with this text under this name, or with none.
    pub(crate) fn with(mut self, name: &str, text: Option<&str>) -> Self {
        match text {
            Some(text) => Arc::make_mut(&mut self.0).insert(name.into(), text.into()),
            None => Arc::make_mut(&mut self.0).remove(name),
        };
        self
    }

    pub(crate) fn without(&self, name: &str) -> Self {
        self.clone().with(name, None)
    }
}

/// Of two with the same name, the later is kept.
impl<N: Into<String>, T: Into<String>> FromIterator<(N, T)> for Labels {
    fn from_iter<I: IntoIterator<Item = (N, T)>>(pairs: I) -> Self {
        Self(Arc::new(pairs.into_iter().map(|(name, text)| (name.into(), text.into())).collect()))
    }
}

impl<const N: usize> From<[(String, String); N]> for Labels {
    fn from(pairs: [(String, String); N]) -> Self {
        Self::from_iter(pairs)
    }
}

impl ops::Index<&str> for Labels {
    type Output = str;

    fn index(&self, name: &str) -> &str {
        &self.0[name]
    }
}
