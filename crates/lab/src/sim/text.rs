//! How a plan is written down: as TOML, with one line for each rule and for each episode.

use std::fmt::Write;

use toml::{Table, Value};

/// A value that is longer than this is spread over several lines, if it can be.
const WIDTH: usize = 110;

/// The text of a table. The keys in `first` come before the others, in that order.
pub fn layout(table: &Table, first: &[&str]) -> String {
    let mut entries: Vec<_> = table.iter().collect();
    entries.sort_by_key(|(key, _)| first.iter().position(|name| name == key).unwrap_or(first.len()));
    let (mut text, mut sections) = (String::new(), String::new());
    for (key, value) in entries {
        match value {
            Value::Table(section) if value.to_string().len() > WIDTH => {
                let _ = writeln!(sections, "\n[{}]", quoted(key));
                section.iter().for_each(|(key, value)| write_entry(&mut sections, &quoted(key), value));
            }
            Value::Array(configs) if configs.iter().any(|config| config.get("rule").is_some()) => {
                for section in configs.iter().filter_map(Value::as_table) {
                    let _ = writeln!(sections, "\n[[{}]]", quoted(key));
                    section.iter().for_each(|(key, value)| write_entry(&mut sections, &quoted(key), value));
                }
            }
            _ => write_entry(&mut text, &quoted(key), value),
        }
    }
    text + &sections
}

fn write_entry(text: &mut String, key: &str, value: &Value) {
    let line = format!("{key} = {value}\n");
    match value {
        Value::Table(table) if line.len() > WIDTH => {
            for (inner, value) in table {
                write_entry(text, &format!("{key}.{}", quoted(inner)), value);
            }
        }
        Value::Array(items) if line.len() > WIDTH && items.iter().any(Value::is_table) => {
            let lines: String = items.iter().map(|item| format!("    {item},\n")).collect();
            let _ = writeln!(text, "{key} = [\n{lines}]");
        }
        _ => text.push_str(&line),
    }
}

fn quoted(key: &str) -> String {
    let is_bare = !key.is_empty() && key.chars().all(|it| it.is_ascii_alphanumeric() || "_-".contains(it));
    if is_bare { key.into() } else { Value::from(key).to_string() }
}

/// Saves a set of rules as a table, which is easier to read than a long string.
pub mod rules {
    use std::sync::Arc;

    use safezone_rules::RuleSet;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
    use toml::Table;

    pub fn serialize<S: Serializer>(rules: &Arc<RuleSet>, to: S) -> Result<S::Ok, S::Error> {
        rules.source().parse::<Table>().map_err(ser::Error::custom)?.serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<RuleSet>, D::Error> {
        RuleSet::parse(&Table::deserialize(from)?.to_string()).map(Arc::new).map_err(de::Error::custom)
    }
}

/// The same for the texts of some configurations.
pub mod configs {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};
    use toml::Table;

    pub fn serialize<S: Serializer>(texts: &[String], to: S) -> Result<S::Ok, S::Error> {
        let tables: Result<Vec<Table>, _> = texts.iter().map(|text| text.parse()).collect();
        tables.map_err(ser::Error::custom)?.serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
        Ok(Vec::<Table>::deserialize(from)?.iter().map(Table::to_string).collect())
    }
}
