//! What a value that was read as a category or a string would have been, had its field been declared otherwise.
//!
//! A category matches a number by its value, and a list of statuses by its last. So the text that was kept does not
//! always say what the record had.

use safezone_rules::{Batch, Field, FieldKind};

use crate::slot::{Cell, Slot, shortest};
use crate::texts::Texts;
use crate::upstreams;

/// A field whose old and new types are each a category or a string.
#[derive(Debug)]
pub struct Retyping {
    old: Side,
    new: Side,
    /// The listed values of either that a category may take for another text.
    aliases: Vec<String>,
}

#[derive(Debug)]
enum Side {
    Category(Slot, Vec<String>),
    String,
}

/// What a record may have had.
enum Original {
    Text(String),
    Number(String),
}

/// What a field holds for a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kept {
    /// A category's cell, which may be absent.
    Index(i64),
    /// A string.
    Text(String),
}

impl Retyping {
    /// For two versions of a field, neither of which is a number.
    pub fn new(old: &Field, new: &Field) -> Self {
        let (old, new) = (Side::of(old), Side::of(new));
        let is_alias = |value: &[u8]| *shortest(value) != *value || upstreams::may_be_statuses(value);
        let listed = old.values().iter().chain(new.values());
        Self { aliases: listed.filter(|value| is_alias(value.as_bytes())).cloned().collect(), old, new }
    }

    /// What the new field holds for the records for which the old one has this string or listed value, if that is the
    /// same for all of them.
    pub fn of(&self, text: &str) -> Option<Kept> {
        let own = Original::Text(text.into());
        let (before, after) = (self.old.read(&own), self.new.read(&own));
        let mut originals = Vec::new();
        for value in self.aliases.iter().map(String::as_str).chain([text]) {
            originals.push(Original::Text(value.into()));
            if value.parse::<f64>().is_ok_and(f64::is_finite) {
                originals.extend([value.into(), shortest_text(value)].map(Original::Number));
            }
        }
        let retried = format!("{text}, {text}");
        originals.extend(upstreams::may_be_statuses(retried.as_bytes()).then_some(Original::Text(retried)));
        originals.iter().all(|it| self.old.read(it) != before || self.new.read(it) == after).then_some(after)
    }
}

impl Side {
    fn of(field: &Field) -> Self {
        match &field.kind {
            FieldKind::Category { values } => Self::Category(Slot::new(field, 0), values.clone()),
            FieldKind::String | FieldKind::Number { .. } => Self::String,
        }
    }

    fn values(&self) -> &[String] {
        match self {
            Self::Category(_, values) => values,
            Self::String => &[],
        }
    }

    fn read(&self, original: &Original) -> Kept {
        let (index, texts) = (|cell: Cell| Kept::Index(cell.unwrap_or(Batch::ABSENT)), Texts::default());
        match (self, original) {
            (Self::Category(slot, _), Original::Text(text)) => {
                index(slot.converter(&texts).text(text.as_bytes()))
            }
            (Self::Category(slot, _), Original::Number(text)) => {
                index(slot.converter(&texts).number(text.as_bytes()))
            }
            (Self::String, Original::Text(text)) => Kept::Text(text.clone()),
            (Self::String, Original::Number(text)) => Kept::Text(shortest_text(text)),
        }
    }
}

fn shortest_text(number: &str) -> String {
    String::from_utf8_lossy(&shortest(number.as_bytes())).into()
}
