//! A field that namespaces declare with other defaults comes once for each, and a rule sees only its own namespace's.

use std::collections::{BTreeMap, BTreeSet};

use super::fields::FieldEntry;
use super::{File, Text};
use crate::Field;

/// A declaration of a field, whose default differs from that of the first.
pub(super) struct OtherForm {
    pub name: Text,
    pub entry: FieldEntry,
    /// Those that declare it so.
    pub namespaces: BTreeSet<String>,
}

/// One form of a field. The first of each name has no namespaces: it is that of all which have no other.
type Form<'a> = (&'a Text, &'a FieldEntry, Option<&'a BTreeSet<String>>);

impl File {
    /// Every form of every field, in the order of their names.
    pub(super) fn forms(&self) -> Vec<Form<'_>> {
        let first = self.fields.iter().map(|(name, entry)| (name, entry, None));
        let others = self.other_forms.iter().map(|it| (&it.name, &it.entry, Some(&it.namespaces)));
        let mut forms = Vec::from_iter(first.chain(others));
        forms.sort_by_key(|(name, ..)| *name);
        forms
    }
}

/// A set's fields as the rules of each namespace see them. No expression can name the others, which have no name here.
pub(super) struct Visible {
    usual: Vec<Field>,
    by_namespace: BTreeMap<String, Vec<Field>>,
}

impl Visible {
    /// `places` says where each of the file's forms is among `fields`.
    pub fn new(file: &File, fields: &[Field], places: &[usize]) -> Self {
        let forms = file.forms();
        let seen_by = |namespace: Option<&String>| {
            let is_own = |(.., owners): &Form<'_>| {
                owners.is_none_or(|it| namespace.is_some_and(|own| it.contains(own)))
            };
            // A later form of a name replaces the first.
            let own = BTreeMap::from_iter(
                forms.iter().zip(places).filter(|(it, _)| is_own(it)).map(|(it, place)| (it.0, *place)),
            );
            let mut visible =
                Vec::from_iter(fields.iter().map(|field| Field { name: String::new(), ..field.clone() }));
            own.into_values().for_each(|place| visible[place].clone_from(&fields[place]));
            visible
        };
        let namespaces = BTreeSet::from_iter(file.other_forms.iter().flat_map(|it| &it.namespaces));
        let by_namespace = namespaces.into_iter().map(|name| (name.clone(), seen_by(Some(name)))).collect();
        Self { usual: seen_by(None), by_namespace }
    }

    pub fn to(&self, namespace: Option<&String>) -> &[Field] {
        namespace.and_then(|name| self.by_namespace.get(name)).unwrap_or(&self.usual)
    }
}
