//! A question about the records, in the words of a rule. It has its fields with it, so it means the same at every site,
//! whichever rules are running there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::distinct::Secret;
use crate::duration::TICK_MS;
use crate::syntax::{self, Ast, Comparison, Form, Operator};
use crate::{Field, FieldKind, Presence, Rule, RuleSet, file};

/// The settings of a rule that say what it adds up, with the fields that those may name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// In the order of their names.
    pub fields: Vec<Field>,
    /// Its `value`.
    pub value: String,
    /// Its `where`.
    pub filter: Option<String>,
    /// Its `sites`.
    pub sites: Option<String>,
    /// Its `by`.
    pub by: Vec<String>,
    /// Its `window`.
    pub window: String,
    /// Its `min_records`.
    pub min_records: Option<u64>,
    /// How `distinct` hashes values. A question has it after all else, where a site of an earlier release does not look.
    #[serde(skip)]
    pub secret: Secret,
}

/// By field, the one value that a record must have there, as a key spells it.
pub type Pins = BTreeMap<String, String>;

/// A query that can be answered from the sums of a running rule.
#[derive(Clone, Debug)]
pub struct Shortcut<'a> {
    /// That rule.
    pub rule: &'a Rule,
    /// The query, with that rule's `by`.
    pub query: Query,
    /// The tests that have been taken out of its `where`, since they only pick some of the rule's keys.
    pub pins: Pins,
}

impl Query {
    /// One over the declared fields and the usual window of a file, which has yet to get its `value`.
    pub fn over(file: &RuleSet) -> Self {
        let mut fields = file.fields().to_vec();
        fields.dedup_by(|later, first| later.name == first.name);
        Self { fields, window: file::usual_window(file.source()), ..Self::default() }
    }

    /// What each site adds up for a rule of `set`. It also has the fields of these `more` names.
    pub fn of_rule(set: &RuleSet, rule: &Rule, more: &[String]) -> Self {
        let own = rule.fields.iter().map(|&index| &set.fields()[index]);
        let mut fields = BTreeMap::new();
        // A field may come in several forms, and the rule's own goes first.
        for field in own.chain(set.fields().iter().filter(|field| more.contains(&field.name))) {
            let presence = field.default().cloned().map_or(Presence::Optional, Presence::Default);
            fields.entry(&field.name).or_insert(Field { path: String::new(), presence, ..field.clone() });
        }
        Self {
            fields: fields.into_values().collect(),
            value: rule.value.clone(),
            filter: rule.filter.clone(),
            by: rule.key_names().cloned().collect(),
            window: format!("{}ms", rule.window_ticks * TICK_MS),
            secret: rule.distinct().map(|it| it.secret).unwrap_or_default(),
            ..Self::default()
        }
    }

    /// A set with one rule, whose limit means nothing. The error says which setting is wrong, and how.
    pub fn compile(&self) -> Result<RuleSet, String> {
        file::compile_query(self)
    }

    /// A rule among those that are `running` whose sums are all that it needs, to be split by these fields.
    pub fn shortcut<'a>(&self, running: &'a RuleSet, split: &[String]) -> Option<Shortcut<'a>> {
        let mut forms = BTreeMap::new();
        running.rules().iter().find_map(|rule| {
            let keys = Vec::from_iter(rule.key_names().cloned());
            self.by.iter().chain(split).all(|name| keys.contains(name)).then_some(())?;
            let forms = forms.entry(keys).or_insert_with_key(|keys| self.forms_by(keys));
            let (query, pins, _) =
                forms.iter().find(|(.., set)| rule.places_of(&set.rules()[0]).is_some())?;
            Some(Shortcut { rule, query: query.clone(), pins: pins.clone() })
        })
    }

    /// The ways to write it with these `keys` for its `by`, so that the same records count.
    fn forms_by(&self, keys: &[String]) -> Vec<(Self, Pins, RuleSet)> {
        let forms = [Some((self.filter.clone(), Pins::new())), self.without_pins(keys)];
        let compile = |(filter, pins): (_, Pins)| {
            keys.iter().all(|key| self.by.contains(key) || pins.contains_key(key)).then_some(())?;
            let query = Self { filter, by: keys.to_vec(), ..self.clone() };
            query.compile().ok().map(|set| (query, pins, set))
        };
        forms.into_iter().flatten().filter_map(compile).collect()
    }

    /// Its `where` without the tests such as `customer == 'acme'` of these fields, if it has any.
    fn without_pins(&self, keys: &[String]) -> Option<(Option<String>, Pins)> {
        let filter = syntax::parse(self.filter.as_ref()?).ok()?;
        let (mut pins, mut rest) = (Pins::new(), Vec::new());
        for test in conjuncts(&filter) {
            match self.pin(test).filter(|(name, _)| keys.contains(name) && !pins.contains_key(name)) {
                Some((name, value)) => _ = pins.insert(name, value),
                None => rest.push(format!("({})", test.text)),
            }
        }
        (!pins.is_empty()).then(|| ((!rest.is_empty()).then(|| rest.join(" and ")), pins))
    }

    fn pin(&self, test: &Ast) -> Option<(String, String)> {
        let Form::Binary(Operator::Compare(Comparison::Equal), subject, value) = &test.form else {
            return None;
        };
        let field =
            self.fields.iter().find(|field| matches!(subject.form, Form::Name(it) if it == field.name))?;
        let text = match (&field.kind, &value.form) {
            (FieldKind::Number { .. }, Form::Number(text)) => text,
            (FieldKind::String | FieldKind::Category { .. }, Form::Text(text)) => text,
            _ => return None,
        };
        Some((field.name.clone(), field.kind.key_value(text).filter(|spelled| spelled == text)?))
    }
}

fn conjuncts<'a>(test: &'a Ast<'a>) -> Vec<&'a Ast<'a>> {
    match &test.form {
        Form::Binary(Operator::And, a, b) => [conjuncts(a), conjuncts(b)].concat(),
        _ => vec![test],
    }
}

impl Rule {
    /// The record fields in its `by`.
    pub fn key_names(&self) -> impl Iterator<Item = &String> {
        self.by.iter().zip(&self.by_names).filter(|(entry, _)| entry.field().is_some()).map(|(_, name)| name)
    }

    /// Where each of another rule's sums is among its own, if it has them all, by the same keys and over the same windows.
    pub fn places_of(&self, other: &Self) -> Option<Vec<usize>> {
        let own = BTreeMap::from_iter(self.sum_keys().iter().zip(&self.windows).zip(0..));
        other.sum_keys().iter().zip(&other.windows).map(|sum| own.get(&sum).copied()).collect()
    }
}
