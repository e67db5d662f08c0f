//! The rule that a key is judged by.

use std::borrow::Cow;

use super::Limits;
use crate::{GroupKey, Rule};

impl Limits {
    /// The rule as it is for a key, or with `None` for an alert that has none.
    ///
    /// A key's limit, its side and its waits are all by this, and never by the rule of the file.
    pub fn rule_of(&self, key: Option<&GroupKey>) -> Cow<'_, Rule> {
        match key.and_then(|key| self.of(key)) {
            Some(own) => Cow::Owned(self.rule().judged_by(own)),
            None => Cow::Borrowed(self.rule()),
        }
    }
}
