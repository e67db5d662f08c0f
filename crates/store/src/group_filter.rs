//! What a reader searches a list of groups or incidents for.

use safezone_protocol::Group;
use safezone_rules::Rule;

/// The parameters `search`, `search.NAME` and `group.NAME` of a query. A group must pass them all.
#[derive(Clone, Debug, Default)]
pub struct GroupFilter(Vec<Test>);

/// A text that is searched for is in lower case.
#[derive(Clone, Debug)]
enum Test {
    /// It may also name one value, as a page does: `customer=acm`, or `customer="acme"` for the whole of it.
    AnyContains(String),
    Contains {
        name: String,
        text: String,
    },
    /// The value as it was given, and as a key has it: `1.5` and `1.50`.
    Is {
        name: String,
        spellings: Vec<String>,
    },
}

impl GroupFilter {
    /// Takes its parameters out of a query, and ignores the others. The groups are those of these `rules`.
    pub fn of_query(query: Vec<(String, String)>, rules: &[Rule]) -> Self {
        let test = |(key, value): (String, String)| match key.split_once('.') {
            Some(("group", name)) => {
                let in_key = rules.iter().find_map(|rule| {
                    let nth = rule.by_names.iter().position(|it| it == name)?;
                    rule.group_value(&rule.by[nth], &value)
                });
                Some(Test::Is { name: name.into(), spellings: in_key.into_iter().chain([value]).collect() })
            }
            _ if value.is_empty() => None,
            Some(("search", name)) => Some(Test::Contains { name: name.into(), text: value.to_lowercase() }),
            _ => (key == "search").then(|| Test::AnyContains(value.to_lowercase())),
        };
        Self(query.into_iter().filter_map(test).collect())
    }

    /// Whether a group passes. In a list of several rules, `search` also finds it by the name of its `rule`.
    pub fn takes(&self, group: &Group, rule: Option<&str>) -> bool {
        let contains = |value: &str, text: &str| value.to_lowercase().contains(text);
        let value_of = |wanted: &str| group.0.iter().find(|(name, _)| name == wanted).map(|(_, value)| value);
        self.0.iter().all(|test| match test {
            Test::AnyContains(text) => {
                let is_named = |(name, value): &(String, String)| {
                    let Some((wanted, text)) = text.split_once('=') else { return false };
                    let whole = text.trim().strip_prefix('"').and_then(|it| it.strip_suffix('"'));
                    name.to_lowercase() == wanted.trim()
                        && whole.map_or_else(|| contains(value, text.trim()), |it| value.to_lowercase() == it)
                };
                group.0.iter().map(|(_, value)| &**value).chain(rule).any(|it| contains(it, text))
                    || group.0.iter().any(is_named)
            }
            Test::Contains { name, text } => value_of(name).is_some_and(|value| contains(value, text)),
            Test::Is { name, spellings } => value_of(name).is_some_and(|value| spellings.contains(value)),
        })
    }
}
