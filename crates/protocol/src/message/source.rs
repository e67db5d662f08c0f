//! The text of the rules on its way to a site. A site that has an earlier text is sent only the lines that are new.

use std::collections::BTreeMap;

use safezone_rules::{MAX_SOURCE_BYTES, RuleSet};

/// A shorter line is sent again unless it goes on from the last one that was kept, since naming its place would save nothing.
const MIN_KEPT_BYTES: usize = 8;

/// How to put a rule set's source together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Patch {
    /// The digest of the rules whose source it keeps parts of, if it does.
    pub base: Option<u64>,
    /// The parts, in order.
    pub hunks: Vec<Hunk>,
}

/// A part of a [`Patch`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Hunk {
    /// The bytes of the base from the first offset up to the second.
    Kept(usize, usize),
    /// Text that the base lacks.
    New(String),
}

impl Patch {
    /// One that needs no base.
    pub fn whole(rules: &RuleSet) -> Self {
        Self { base: None, hunks: vec![Hunk::New(rules.source().into())] }
    }

    /// One that makes `new` out of `old`, whose digest is `base`. Rules may have moved, so a line is kept from anywhere.
    pub(crate) fn between(base: u64, old: &str, new: &str) -> Self {
        let (mut starts, mut offset) = (BTreeMap::new(), 0);
        for line in old.split_inclusive('\n') {
            starts.entry(line).or_insert(offset);
            offset += line.len();
        }
        let mut hunks = Vec::new();
        for line in new.split_inclusive('\n') {
            match (hunks.last_mut(), starts.get(line).filter(|_| line.len() >= MIN_KEPT_BYTES)) {
                (Some(Hunk::Kept(_, end)), _) if old[*end..].starts_with(line) => *end += line.len(),
                (_, Some(start)) => hunks.push(Hunk::Kept(*start, start + line.len())),
                (Some(Hunk::New(text)), None) => text.push_str(line),
                (_, None) => hunks.push(Hunk::New(line.into())),
            }
        }
        Self { base: Some(base), hunks }
    }

    /// The source, given that of the base. `None` if the patch does not fit that, or makes more text than any rules have.
    pub(crate) fn apply(&self, base: &str) -> Option<String> {
        self.hunks.iter().try_fold(String::new(), |source, hunk| {
            let text = match hunk {
                Hunk::Kept(start, end) => base.get(*start..*end)?,
                Hunk::New(text) => text,
            };
            (source.len() + text.len() <= MAX_SOURCE_BYTES).then(|| source + text)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const LINES: &str = "(\n|é|name = 'a'\n|above = 0.5\n|above = 0.55){0,12}";

    proptest! {
        #[test]
        fn a_patch_gives_the_new_text(old in LINES, new in LINES) {
            prop_assert_eq!(Patch::between(0, &old, &new).apply(&old), Some(new));
        }
    }

    #[test]
    fn a_patch_that_does_not_fit_its_base_or_is_too_large_gives_nothing() {
        let apply = |hunks| Patch { base: Some(0), hunks }.apply("é");
        assert_eq!(apply(vec![Hunk::Kept(0, 1)]), None);
        assert_eq!(apply(vec![Hunk::Kept(0, 3)]), None);
        assert_eq!(apply(vec![Hunk::Kept(0, 2); MAX_SOURCE_BYTES]), None);
    }
}
