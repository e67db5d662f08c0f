//! What a page says about why it was sent.

use safezone_protocol::blame::Blame;
use safezone_protocol::store::Fleet;
use safezone_protocol::{Change, Decision, Epoch, Mover, Phase, RegionMover, SiteId, Status, Tick};
use safezone_rules::Rule;
use safezone_zones::Limit;
use serde::{Deserialize, Serialize};

use crate::text::{PART_BYTES, SUMMARY_BYTES, clipped};
use crate::{CategoryShare, Counts, category_shares};

/// A page is read on a phone. The cut has the full lists.
const NAMED_SITES_MAX: usize = 5;

/// A change in brief, or for an alert that follows no change, only a summary.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Evidence {
    /// The change's epoch, which also names its cut. With no change, the last epoch at the time.
    pub epoch: Epoch,
    /// `SAFE`, `FIRING` or `UNCERTAIN`. An alert about a site has none.
    pub status: Option<String>,
    /// One sentence for people.
    pub summary: String,
    /// The rule's `where`.
    #[serde(rename = "where")]
    pub filter: Option<String>,
    /// The tick of the cut, if there is one.
    pub cut_tick: Option<Tick>,
    /// The value at that cut.
    pub value: Option<f64>,
    /// How many records it is over, and how many of them failed.
    pub counts: Option<Counts>,
    /// Where it is across: `everywhere`, `at oslo, lima` or `in region eu`. Null if the sites were not compared.
    pub blame: Option<String>,
    /// The first few of the sites that are clearly worse than the rest.
    pub movers: Vec<String>,
    /// The same sites, each with its own value.
    pub sites: Vec<OwnValue>,
    /// The regions that are clearly worse than the rest.
    pub regions: Vec<OwnValue>,
    /// The categories whose shares moved most.
    pub categories: Vec<CategoryShare>,
    /// The first few of the sites that were missing.
    pub missing_sites: Vec<String>,
    /// The first few of the sites that were away for maintenance.
    pub excluded_sites: Vec<String>,
    /// Why the alert stays open although the data at hand are back, and what can be done about that.
    pub waiting: Option<String>,
    /// Why the data are incomplete, if they are.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub incomplete: Option<String>,
}

/// A rule's value over the records of one site or one region alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnValue {
    /// The site or the region.
    pub name: String,
    /// Null if those records give no value.
    pub value: Option<f64>,
}

impl Evidence {
    /// `reason` says why the change is UNCERTAIN, if it is.
    pub fn of(change: &Change, rule: &Rule, fleet: &Fleet, reason: Option<String>) -> Self {
        let decision = change.status.decision();
        let own_rule = decision.and_then(|it| it.limit).map(|own| rule.judged_by(own));
        let rule = own_rule.as_ref().unwrap_or(rule);
        let incomplete = reason.as_ref().map(|reason| clipped(reason, SUMMARY_BYTES));
        let reason = reason.map(|reason| clipped(reason, PART_BYTES));
        let (status, missing) = match &change.status {
            Status::Safe(_) => ("SAFE", &[][..]),
            Status::Firing(_) => ("FIRING", &[][..]),
            Status::Uncertain { missing, .. } => ("UNCERTAIN", &missing[..]),
        };
        let has_ended = change.incident.is_some_and(|incident| !incident.is_live());
        // A phone shows only the start of a page. So a partial finding comes first, and why it is partial comes last.
        let (state, caveat) =
            match (reason.clone(), decision.and_then(|decision| finding(rule, decision, has_ended))) {
                (Some(reason), Some(finding)) => {
                    let side = if decision.is_some_and(|it| it.across) { "FIRING" } else { "not firing" };
                    (
                        format!("{side} on incomplete data: {finding}"),
                        format!(". Incomplete because {reason}"),
                    )
                }
                (Some(reason), None) => {
                    let began = change.incident.filter(|it| it.is_live()).and_then(|it| it.value);
                    let began =
                        began.map(|value| format!(". Its incident is open, and began at {}", short(value)));
                    (format!("{status}: {reason}{}", began.unwrap_or_default()), String::new())
                }
                (None, Some(detail)) => (format!("{status}: {detail}"), String::new()),
                (None, None) => (status.to_owned(), String::new()),
            };
        let is_waiting = change.incident.is_some_and(|incident| match incident.phase {
            Phase::Open => decision.is_some_and(|it| !it.across),
            Phase::Held => true,
            Phase::Ended => false,
        });
        let evidence = Self {
            waiting: match reason {
                _ if !is_waiting => None,
                Some(reason) => Some(waiting(&reason, fleet, &change.holders, missing)),
                None => (status == "SAFE").then(|| waiting_while_safe(fleet, &change.holders)),
            },
            incomplete,
            epoch: change.epoch,
            status: Some(status.into()),
            summary: format!("{} is {state}", clipped(change.alert().to_string(), PART_BYTES)),
            filter: filter_of(rule),
            missing_sites: names(fleet, missing),
            ..Self::default()
        };
        let Some(decision) = decision else { return evidence };
        let counts = Counts::of(rule, decision);
        let mut evidence = Self {
            cut_tick: Some(decision.cut.tick),
            value: decision.value,
            categories: category_shares(rule, decision),
            excluded_sites: names(fleet, &decision.cut.excluded),
            ..evidence
        };
        if let Some(counts) = counts.filter(|_| decision.value.is_some()) {
            evidence.place_blame(rule, decision, fleet);
            let blame = evidence.blame.as_ref().map_or(String::new(), |blame| format!(", {blame}"));
            evidence.summary += &format!(". {counts}{blame}");
            evidence.counts = Some(counts);
        }
        evidence.summary += &caveat;
        if !evidence.excluded_sites.is_empty() {
            let others = if decision.cut.excluded.len() > NAMED_SITES_MAX { " and others" } else { "" };
            let sites = evidence.excluded_sites.join(", ");
            evidence.summary += &format!(". This leaves out {sites}{others}, away for maintenance");
        }
        Self { summary: clipped(evidence.summary, SUMMARY_BYTES), ..evidence }
    }

    /// That of an alert which follows no change.
    pub(crate) fn in_words(summary: String) -> Self {
        Self { summary: clipped(summary, SUMMARY_BYTES), ..Self::default() }
    }

    fn place_blame(&mut self, rule: &Rule, decision: &Decision, fleet: &Fleet) {
        let Some(blame) = Blame::new(rule, decision, fleet.members().count()) else { return };
        let site = |it: &Mover| {
            Some(OwnValue {
                name: name(fleet, it.site).filter(|_| blame.falls_on_site(it))?,
                value: it.own_value,
            })
        };
        let region = |it: &RegionMover| {
            blame
                .falls_on(&it.sums, it.moved_by)?
                .then(|| OwnValue { name: it.region.clone(), value: it.own_value })
        };
        self.sites = decision.movers.iter().filter_map(site).collect();
        self.regions = decision.regions.iter().filter_map(region).collect();
        let others = if self.sites.len() > NAMED_SITES_MAX { " and others" } else { "" };
        self.sites.truncate(NAMED_SITES_MAX);
        self.movers = self.sites.iter().map(|site| site.name.clone()).collect();
        if self.sites.is_empty() && self.regions.is_empty() && !blame.has_every_suspect() {
            return;
        }
        let regions: Vec<_> = self.regions.iter().map(|region| region.name.as_str()).collect();
        self.blame = Some(match (regions.join(", "), self.movers.join(", ")) {
            (regions, sites) if regions.is_empty() && sites.is_empty() => "everywhere".into(),
            (regions, sites) if regions.is_empty() => format!("at {sites}{others}"),
            (regions, sites) if sites.is_empty() => format!("in region {regions}"),
            (regions, sites) => format!("in region {regions}, at {sites}{others}"),
        });
    }
}

pub(crate) fn filter_of(rule: &Rule) -> Option<String> {
    rule.filter.as_ref().map(|filter| clipped(filter, PART_BYTES))
}

fn waiting(reason: &str, fleet: &Fleet, holders: &[SiteId], missing: &[SiteId]) -> String {
    let awaited = names(fleet, if holders.is_empty() { missing } else { holders });
    let until = match holders.len() {
        0 => format!("while {reason}"),
        1..=NAMED_SITES_MAX => format!("until there are complete data from {}", awaited.join(", ")),
        all => format!("until there are complete data from {all} sites, such as {}", awaited.join(", ")),
    };
    let remedy = awaited.first().map(|site| {
        format!(" Excusing a site can resolve this page although the failure goes on there: safezone sites maintenance {site} --for 2h")
    });
    let remedy = remedy.unwrap_or_default();
    format!("The data at hand no longer show the failure, but this stays open {until}.{remedy}")
}

fn waiting_while_safe(fleet: &Fleet, holders: &[SiteId]) -> String {
    match names(fleet, holders).join(", ") {
        sites if sites.is_empty() => {
            "This stays open until it has recovered with the sites that were away for maintenance.".into()
        }
        sites => format!(
            "The other sites no longer show the failure, but this stays open for {sites}. \
             A site that is away for maintenance gets two minutes to return."
        ),
    }
}

fn finding(rule: &Rule, decision: &Decision, has_ended: bool) -> Option<String> {
    let Some(value) = decision.value else {
        return has_ended
            .then(|| "no data. It has too few records to be judged, and may not have recovered".into());
    };
    let (side, limit) = match rule.condition.limit {
        Limit::Above(limit) => ("above", limit),
        Limit::Below(limit) => ("below", limit),
    };
    let verdict = match (rule.condition.limit.is_across(value), decision.across) {
        _ if rule.own_limit().threshold().is_none() => "and it has no limit".into(),
        (true, true) => format!("{side} {limit}"),
        // The key has been forgotten.
        (true, false) if has_ended => format!("{side} {limit}, but it is no longer watched"),
        (true, false) => format!("{side} {limit}, but not yet for long enough"),
        (false, true) => format!("no longer {side} {limit}, but not yet recovered"),
        (false, false) => format!("not {side} {limit}"),
    };
    let filter = filter_of(rule).map_or(String::new(), |filter| format!(" (where {filter})"));
    Some(format!("{} = {}, {verdict}{filter}", clipped(&rule.value, PART_BYTES), beside(value, limit)))
}

/// A value to four digits, or as many more as it takes to show on which side of the limit it is. Its whole part is kept.
fn beside(value: f64, limit: f64) -> f64 {
    let rounded = |decimals: usize| format!("{value:.decimals$e}").parse::<f64>().ok();
    let is_fair =
        |shown: &f64| shown.partial_cmp(&limit) == value.partial_cmp(&limit) && (shown - value).abs() <= 0.5;
    (3..16).filter_map(rounded).find(is_fair).unwrap_or(value)
}

/// A value with the seven digits or so that a person would read.
#[expect(clippy::cast_possible_truncation, reason = "losing digits is the purpose")]
pub fn short(value: f64) -> f32 {
    value as f32
}

fn name(fleet: &Fleet, site: SiteId) -> Option<String> {
    fleet.sites.get(site.index()).map(|member| member.name.clone())
}

pub(crate) fn names(fleet: &Fleet, sites: &[SiteId]) -> Vec<String> {
    sites.iter().filter_map(|&site| name(fleet, site)).take(NAMED_SITES_MAX).collect()
}

#[cfg(test)]
mod tests {
    use super::beside;

    #[test]
    fn a_value_is_short_but_never_rounded_onto_its_limit() {
        assert_eq!(beside(11.0 / 90.0, 0.05).to_string(), "0.1222");
        assert_eq!(beside(0.050_000_123, 0.05).to_string(), "0.0500001");
        assert_eq!(beside(0.05, 0.05).to_string(), "0.05");
        assert_eq!(beside(1_234_567.0, 1000.0).to_string(), "1234567");
    }
}
