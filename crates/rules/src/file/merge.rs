//! Reads the files of [several namespaces](crate::namespace) as one.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde::de::IntoDeserializer;
use toml::Spanned;
use toml::de::{DeString, DeTable, DeValue};

use super::fields::FieldEntry;
use super::forms::OtherForm;
use super::{
    DEFAULT_COORDINATORS_APART_MS, DEFAULT_LEASE_MS, DEFAULT_UNSEEN_FOR_MS, File, SourcePolicy, Text,
    from_toml,
};
use crate::error::{Mistake, Span};
use crate::sections::{self, DEFAULT_NAMESPACE, Part, part_at};
use crate::{Field, duration, namespace};

type Key<'a> = Spanned<DeString<'a>>;
type Value<'a> = Spanned<DeValue<'a>>;

/// The settings, fields and rules of all the files in a source. Their spans are places in the whole source.
pub(super) fn read(source: &str) -> Result<File, Mistake> {
    let parts = sections::parts(source);
    if parts.len() == 1 {
        return toml::from_str(source).map_err(|error| from_toml(&error));
    }
    namespace::check_headings(source, &parts)?;
    let (settings, forms, rules, names) = Default::default();
    let mut merged = Merged { parts: &parts, settings, forms, rules, names };
    parts.iter().try_for_each(|part| merged.add(part))?;
    let Merged { mut settings, forms, rules, .. } = merged;
    let (mut fields, mut other_forms) = (DeTable::default(), Vec::new());
    for Form { name, entry, namespaces, .. } in forms.into_values().flatten() {
        if fields.contains_key(&name) {
            other_forms.push(OtherForm { name: text(&name), entry: field_entry(&entry)?, namespaces });
        } else {
            fields.insert(name, entry);
        }
    }
    for (name, value) in
        [("fields", DeValue::Table(fields)), ("rule", DeValue::Array(rules.into_iter().collect()))]
    {
        settings.insert(Spanned::new(0..0, name.into()), Spanned::new(0..0, value));
    }
    let mut file = File { other_forms, ..file_of(settings)? };
    for rule in &mut file.rule {
        rule.namespace = Some(part_at(&parts, rule.name.span().start).namespace.to_owned());
    }
    Ok(file)
}

fn file_of(table: DeTable<'_>) -> Result<File, Mistake> {
    File::deserialize(Spanned::new(0..0, table).into_deserializer()).map_err(|error| from_toml(&error))
}

/// The first declaration of a field with one default, and all the namespaces that make it.
struct Form<'a> {
    name: Key<'a>,
    entry: Value<'a>,
    field: Field,
    namespaces: BTreeSet<String>,
}

struct Merged<'a> {
    parts: &'a [Part<'a>],
    settings: DeTable<'a>,
    /// By the fields' names.
    forms: BTreeMap<String, Vec<Form<'a>>>,
    rules: Vec<Value<'a>>,
    /// Where each rule's name is.
    names: BTreeMap<String, usize>,
}

impl<'a> Merged<'a> {
    fn add(&mut self, part: &Part<'a>) -> Result<(), Mistake> {
        let in_source = |error| {
            let mistake = from_toml(&error);
            Mistake { span: moved(mistake.span, part.span.start), ..mistake }
        };
        let mut table =
            move_table(DeTable::parse(part.text).map_err(in_source)?.into_inner(), part.span.start);
        let own = file_of(table.clone())?;
        own.rule.iter().try_for_each(|rule| self.claim(&rule.name))?;
        let window = table.remove_entry("window");
        if let Some((key, _)) = window.as_ref().filter(|_| own.rule.is_empty() && !part.file.is_empty()) {
            let message = "`window` is for the rules of its own file, and this has none";
            return Err(Mistake::new(&key.span(), message, "move it to the files that have the rules"));
        }
        for (key, value) in table {
            match (key.get_ref().as_ref(), value.get_ref()) {
                ("rule", DeValue::Array(rules)) => {
                    self.rules.extend(rules.iter().map(|rule| with_window(rule.clone(), window.as_ref())));
                }
                ("fields", DeValue::Table(fields)) => {
                    fields.iter().try_for_each(|(name, entry)| self.add_field(part, name, entry))?;
                }
                _ => self.add_setting(part, key, value)?,
            }
        }
        Ok(())
    }

    fn claim(&mut self, name: &Text) -> Result<(), Mistake> {
        let Some(first) = self.names.insert(name.get_ref().clone(), name.span().start) else { return Ok(()) };
        let message =
            format!("two rules are called `{}`: this, and one in {}", name.get_ref(), self.place(first));
        Err(Mistake::new(&name.span(), message, "rename one; a rule's name is unique in the fleet"))
    }

    /// A default changes nothing of what sites read and log, so each namespace may have its own.
    fn add_field(&mut self, part: &Part<'a>, name: &Key<'a>, entry: &Value<'a>) -> Result<(), Mistake> {
        let field = field_entry(entry)?.check(&text(name))?;
        let forms = self.forms.entry(field.name.clone()).or_default();
        let clashes = |known: &&Form<'a>| {
            let may_differ = (&known.field.path, &known.field.kind) == (&field.path, &field.kind)
                && known.field.default() != field.default()
                && !known.namespaces.contains(part.namespace);
            known.field != field && !may_differ
        };
        let Some(first) = forms.iter().find(clashes).map(|known| known.name.clone()) else {
            match forms.iter_mut().find(|known| known.field == field) {
                Some(known) => _ = known.namespaces.insert(part.namespace.into()),
                None => forms.push(Form {
                    name: name.clone(),
                    entry: entry.clone(),
                    field,
                    namespaces: [part.namespace.into()].into(),
                }),
            }
            return Ok(());
        };
        Err(Mistake::new(
            &name.span(),
            format!(
                "the field `{}` is declared otherwise in {}",
                name.get_ref(),
                self.place(first.span().start)
            ),
            "declare both alike, or give one another name and keep this as its `path`. To change a shared field \
             everywhere at once, edit the whole configuration from GET /v1/config, and apply that",
        ))
    }

    /// Any other setting is of the whole fleet. Only `default` chooses it, and other namespaces may repeat it.
    fn add_setting(&mut self, part: &Part<'a>, key: Key<'a>, value: Value<'a>) -> Result<(), Mistake> {
        let (name, first) = (key.get_ref().as_ref(), self.settings.get_key_value(&key));
        let unset_ms = match name {
            "lease" => Some(DEFAULT_LEASE_MS),
            "unseen_for" => Some(DEFAULT_UNSEEN_FOR_MS),
            "source_expiry" => Some(SourcePolicy::DEFAULT.expiry_ms),
            "coordinators_apart" => Some(DEFAULT_COORDINATORS_APART_MS),
            _ => None,
        };
        let elsewhere = match first {
            Some((_, known)) if are_alike(known, &value) => return Ok(()),
            Some((first, _)) => format!("is set otherwise in {}", self.place(first.span().start)),
            None if part.namespace == DEFAULT_NAMESPACE => {
                self.settings.insert(key, value);
                return Ok(());
            }
            None if unset_ms.is_some() && milliseconds(&value) == unset_ms => return Ok(()),
            None if name == "source_tolerance" && share(&value) == Some(SourcePolicy::DEFAULT.tolerance) => {
                return Ok(());
            }
            None => format!("the namespace {DEFAULT_NAMESPACE} does not set it so"),
        };
        let help = format!("remove it here, and set it in the namespace {DEFAULT_NAMESPACE} alone");
        Err(Mistake::new(&key.span(), format!("`{name}` is for the whole fleet, and {elsewhere}"), help))
    }

    fn place(&self, offset: usize) -> String {
        part_at(self.parts, offset).place(offset)
    }
}

fn field_entry(entry: &Value<'_>) -> Result<FieldEntry, Mistake> {
    FieldEntry::deserialize(entry.clone().into_deserializer()).map_err(|error| from_toml(&error))
}

fn text(name: &Key<'_>) -> Text {
    Text::new(name.span(), name.get_ref().to_string())
}

fn milliseconds(value: &Value<'_>) -> Option<u64> {
    duration::milliseconds(value.get_ref().as_str()?, &value.span()).ok()
}

fn share(value: &Value<'_>) -> Option<f64> {
    f64::deserialize(value.clone().into_deserializer()).ok()
}

fn are_alike(a: &Value<'_>, b: &Value<'_>) -> bool {
    let plain = |value: &Value<'_>| toml::Value::deserialize(value.clone().into_deserializer()).ok();
    plain(a) == plain(b) || milliseconds(a).is_some_and(|ms| milliseconds(b) == Some(ms))
}

/// A rule with no window of its own has that of its file.
fn with_window<'a>(mut rule: Value<'a>, window: Option<&(Key<'a>, Value<'a>)>) -> Value<'a> {
    if let (DeValue::Table(settings), Some((key, value))) = (rule.get_mut(), window) {
        settings.entry(key.clone()).or_insert_with(|| value.clone());
    }
    rule
}

fn moved(span: Span, by: usize) -> Span {
    span.start + by..span.end + by
}

fn move_table(table: DeTable<'_>, by: usize) -> DeTable<'_> {
    let entries = table.into_iter();
    entries
        .map(|(key, value)| (Spanned::new(moved(key.span(), by), key.into_inner()), move_value(value, by)))
        .collect()
}

fn move_value(value: Value<'_>, by: usize) -> Value<'_> {
    let span = moved(value.span(), by);
    let value = match value.into_inner() {
        DeValue::Table(table) => DeValue::Table(move_table(table, by)),
        DeValue::Array(array) => DeValue::Array(array.into_iter().map(|it| move_value(it, by)).collect()),
        plain => plain,
    };
    Spanned::new(span, value)
}
