//! From cuts to statuses, with `for`, `keep_firing_for` and `recover_at`. It shares no code with the product's.

use std::collections::BTreeMap;

use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::{GroupKey, Rule};
use safezone_zones::{Condition, Finding, Side};

use crate::{Change, State};

/// A status, and whether the alert fires over the sites at hand.
type Gist = (State, Option<bool>);

/// One rule, or one group of a rule.
#[derive(Clone, Copy, Debug, Default)]
struct Alert {
    is_firing: bool,
    /// Since when the value has been on the side that would change that.
    since: Option<Tick>,
    told: Option<Gist>,
}

impl Alert {
    fn observe(&mut self, rule: &Rule, tick: Tick, across: bool) {
        self.since = (across != self.is_firing).then(|| self.since.unwrap_or(tick));
        let wait_ms = if self.is_firing { rule.keep_firing_for_ms } else { rule.for_ms };
        if self.since.take_if(|since| tick.since(*since) * TICK_MS >= wait_ms).is_some() {
            self.is_firing = across;
        }
    }

    /// The new gist, if it is news. A group is mentioned only when it fires or has fired.
    fn tell(&mut self, across: Option<bool>, is_whole: bool, is_group: bool) -> Option<Gist> {
        let status = match across {
            Some(true) if is_whole => State::Firing,
            Some(false) if is_whole => State::Safe,
            _ => State::Uncertain,
        };
        let is_quiet = is_group && across != Some(true) && self.told.is_none_or(|told| told.1 == Some(false));
        (!is_quiet && self.told.replace((status, across)) != Some((status, across)))
            .then_some((status, across))
    }
}

/// The tick of a cut, and the sites that it does not cover.
pub(super) type Cut<'a> = (Tick, &'a [u32]);

/// One rule's alerts. Their changes still lack an epoch and a time.
pub(super) struct Alerts {
    rule: Rule,
    recovery: Condition,
    own: Alert,
    /// By the coordinator's number for each key.
    groups: Vec<Alert>,
}

impl Alerts {
    pub fn new(rule: &Rule) -> Self {
        Self { rule: rule.clone(), recovery: rule.recovery(), own: Alert::default(), groups: Vec::new() }
    }

    /// Whether it is enough to know that the value stays on its side of the limit.
    pub fn suits_a_zone(&self) -> bool {
        let is_steady = self.own.since.is_none() && !(self.own.is_firing && self.rule.recover_at.is_some());
        is_steady && !self.rule.is_keyed()
    }

    /// Takes the sums of a rule that is not keyed.
    pub fn judge(&mut self, cut: Cut, sums: &[i128]) -> Option<Change> {
        let (value, across) = self.find(self.own, sums);
        // With no value, it goes on firing.
        self.own.observe(&self.rule, cut.0, across || (self.own.is_firing && value.is_none()));
        let gist = self.own.tell(value.map(|_| self.own.is_firing), cut.1.is_empty(), false)?;
        Some(self.change(None, gist, value.map(|_| cut), value))
    }

    /// Takes a keyed rule's table, which has a row for each of `keys`.
    pub fn judge_groups(&mut self, cut: Cut, keys: &[GroupKey], table: &[i128]) -> Vec<Change> {
        self.groups.resize(keys.len(), Alert::default());
        let (mut changes, mut lacks_a_value) = (Vec::new(), false);
        for (index, sums) in table.chunks(self.rule.windows.len()).enumerate() {
            let (value, across) = self.find(self.groups[index], sums);
            let group = &mut self.groups[index];
            // A group that has its records and no value goes on firing.
            let has_records = || self.rule.condition.judge(sums).side() != Some(Side::TooFewRecords);
            group.observe(&self.rule, cut.0, across || (group.is_firing && value.is_none() && has_records()));
            let is_out_of_domain = value.is_none() && self.rule.condition.may_hide_a_crossing(sums);
            let is_in_doubt = is_out_of_domain && !group.is_firing && cut.1.is_empty();
            lacks_a_value |= is_in_doubt;
            let gist =
                group.tell(Some(group.is_firing).filter(|_| !is_in_doubt), cut.1.is_empty(), !is_in_doubt);
            let cut = Some(cut).filter(|_| !is_in_doubt);
            changes.extend(gist.map(|gist| self.change(Some(&keys[index]), gist, cut, value)));
        }
        let fires = self.groups.iter().any(|group| group.is_firing);
        let gist = self.own.tell(Some(fires), cut.1.is_empty() && (fires || !lacks_a_value), false);
        changes.splice(..0, gist.map(|gist| self.change(None, gist, Some(cut), None)));
        changes
    }

    /// A site's lease has run out, and no cut has been taken without it yet.
    pub fn doubt(&mut self, keys: &[GroupKey]) -> Vec<Change> {
        let own = self.own.tell(None, false, false).map(|gist| (None, gist));
        let groups = self.groups.iter_mut().zip(keys);
        let groups = groups.filter_map(|(group, key)| Some((Some(key), group.tell(None, false, true)?)));
        let news: Vec<_> = own.into_iter().chain(groups).collect();
        news.into_iter().map(|(key, gist)| self.change(key, gist, None, None)).collect()
    }

    /// The value, and whether it is beyond the limit that is in force for an alert.
    fn find(&self, alert: Alert, sums: &[i128]) -> (Option<f64>, bool) {
        match if alert.is_firing { &self.recovery } else { &self.rule.condition }.judge(sums) {
            Finding::Safe(value) => (Some(value), false),
            Finding::Across(value) => (Some(value), true),
            Finding::Undefined(_) => (None, false),
        }
    }

    fn change(
        &self,
        key: Option<&GroupKey>,
        (status, across): Gist,
        cut: Option<Cut>,
        value: Option<f64>,
    ) -> Change {
        let labels =
            |key: &GroupKey| self.rule.by_names.iter().cloned().zip(key.values().map(String::from)).collect();
        Change {
            epoch: 0,
            status,
            at_ms: 0,
            cut_tick: cut.map(|(tick, _)| tick.0),
            rule: self.rule.name.clone(),
            group: key.map_or_else(BTreeMap::new, labels),
            value,
            across,
            left_out: cut.map_or_else(Vec::new, |(_, left_out)| left_out.to_vec()),
            reason_code: None,
        }
    }
}
