//! An alert's templates, made to give on a page what they give in Prometheus.

use std::collections::BTreeMap;

use safezone_rules::series::SeriesField;
use safezone_rules::template::{self, Label};

use crate::vector::Branch;

/// Where the labels of an alert's series are on its page.
pub struct Places<'a> {
    branch: &'a Branch,
    /// The name on the page of each entry of `by`.
    names: BTreeMap<String, String>,
    /// That of the entry which lists a series' labels, if there is one.
    series: Option<String>,
}

impl<'a> Places<'a> {
    pub fn new(branch: &'a Branch, mut names: BTreeMap<String, String>) -> Self {
        let series = names.extract_if(.., |entry, _| SeriesField::named(entry).is_some()).next();
        Self { branch, names, series: series.map(|(_, name)| name) }
    }

    pub fn translate(&self, text: &str) -> String {
        let known = self.names.keys().chain(self.branch.constants.keys());
        let listed =
            BTreeMap::from_iter(known.map(|name| (name, format!("{name}:{{{{ $labels.{name} }}}}"))));
        let rest = self.series.iter().map(|name| format!("{{{{ $labels.{name} }}}}"));
        let all = format!("map[{}]", Vec::from_iter(listed.into_values().chain(rest)).join(" "));
        let text = ["{{ $labels }}", "{{$labels}}", "{{ .Labels }}", "{{.Labels}}"]
            .into_iter()
            .fold(text.to_owned(), |text, spelling| text.replace(spelling, &all));
        template::with_labels(&text, |name| match (self.branch.constants.get(name), self.names.get(name)) {
            (Some(constant), _) => Label::Text(constant.clone()),
            (_, Some(name)) => Label::Named(name.clone()),
            _ if self.branch.grouping.has(name) => Label::Named(name.into()),
            // Prometheus writes nothing for a label that the series lacks.
            _ => Label::Text(String::new()),
        })
    }
}

/// Whether a label only says that it is itself.
pub fn restates(name: &str, text: &str) -> bool {
    let bare = text.replace(' ', "");
    ["$labels", ".Labels"].iter().any(|labels| bare == format!("{{{{{labels}.{name}}}}}"))
}

pub fn shows_value(text: &str) -> bool {
    text.contains("$value") || text.contains(".Value")
}
