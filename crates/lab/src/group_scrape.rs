//! Reading what a site serves at `/v1/sums/RULE`.

use std::collections::BTreeMap;

use safezone_rules::GroupKey;

use crate::cluster::Cluster;

/// One keyed rule's groups at one site.
#[derive(Debug, Default)]
pub struct GroupScrape {
    /// The last tick of the window.
    pub tick: u64,
    /// Why the sums are incomplete, or some groups are not watched.
    pub incomplete: Option<String>,
    /// Each group's sums.
    pub groups: BTreeMap<GroupKey, Vec<i128>>,
}

impl GroupScrape {
    /// `None` if the site does not answer, or has sealed no groups for that rule.
    pub async fn fetch(cluster: &Cluster, site_url: &str, rule: &str) -> Option<Self> {
        let response = cluster.http().get(format!("{site_url}/v1/sums/{rule}")).send().await.ok()?;
        Self::parse(&response.error_for_status().ok()?.text().await.ok()?)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut scrape = Self::default();
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            let (name, rest) = line.split_once('{')?;
            let (labels, number) = rest.rsplit_once("} ")?;
            match (name, &label_values(labels)[..]) {
                ("safezone_group_tick", [_rule]) => scrape.tick = number.parse().ok()?,
                ("safezone_group_incomplete", [_rule, reason]) => scrape.incomplete = Some(reason.clone()),
                ("safezone_group_value", [_rule, _sum, key @ ..]) => {
                    scrape.groups.entry(GroupKey::new(key)).or_default().push(number.parse().ok()?);
                }
                _ => return None,
            }
        }
        Some(scrape)
    }
}

/// The values in `a="x",b="y"`, without their escapes.
fn label_values(labels: &str) -> Vec<String> {
    let (mut values, mut letters) = (Vec::new(), labels.chars());
    while letters.any(|letter| letter == '"') {
        let mut value = String::new();
        while let Some(letter) = letters.next().filter(|letter| *letter != '"') {
            let escaped = if letter == '\\' { letters.next() } else { None };
            value.push(if escaped == Some('n') { '\n' } else { escaped.unwrap_or(letter) });
        }
        values.push(value);
    }
    values
}
