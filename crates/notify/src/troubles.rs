//! What is wrong with the monitoring itself: with a site, its input, a rule, or the coordinators.
//!
//! One missing site makes every rule UNCERTAIN. It is still one trouble, of that site, and none of any rule.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use safezone_protocol::store::{Member, Stored};
use safezone_protocol::{Caveat, Group, InputHealth, LogId, Reason, RuleView, SiteId, SiteView, TICK_MS};
use safezone_rules::Rule;

use crate::labels::{self, Labels};
use crate::{Alert, Evidence, Health, Kind, NotifyArgs};

/// A rule that has just been applied is UNCERTAIN until its first cut. That alone pages nobody for this long.
const FILL_GRACE_MS: u64 = 10_000;

/// Some records of any large stream are malformed. An alert takes this share of a site's input.
const REJECTED_SHARE_MIN: f64 = 0.001;

/// A rise in a site's counts happened since its last report, which is at most about this long ago, or a lease if that is longer.
const REPORT_GAP_MS: u64 = 10_000;

/// A coordinator that has just started takes a few seconds to measure its round trips, and its first measure may be high.
const MEASURING_MS: u64 = 10_000;

/// A receiver that restarts fails for a few seconds, and that is no ticket.
const UNDELIVERED_MS: u64 = 10_000;

/// The delay of a trouble that cannot be seen just now. An open alert stays as it is, and none opens.
pub(crate) const HIDDEN: u64 = u64::MAX;

/// Something that is wrong now. Its alert fires if it stays wrong for `delay_ms`.
#[derive(Clone, Debug)]
pub(crate) struct Trouble {
    pub alert: Alert,
    pub delay_ms: u64,
    /// Whether it is expected to end by itself, so that its delay starts again after a spell in which it was hidden.
    pub is_passing: bool,
}

impl Kind {
    /// How long a trouble must stay away before its alert resolves. A new leader takes a moment to hear of each one.
    pub(crate) fn clears_after_ms(self) -> u64 {
        match self {
            Self::Crossing | Self::PartialFinding | Self::Uncertain => 0,
            Self::SiteMissing | Self::SiteFaulty | Self::InputStopped => 3000,
            Self::PagesUndelivered => UNDELIVERED_MS,
            Self::TooFarApart => MEASURING_MS,
            Self::RecordsRejected => 300_000,
        }
    }
}

/// The records that a site has turned away within some time.
#[derive(Clone, Copy)]
struct Rise {
    rejected: u64,
    late: u64,
    span_ms: u64,
}

impl Rise {
    fn is_large(&self, view: &SiteView) -> bool {
        let turned_away = self.rejected.saturating_add(self.late) as f64;
        let accepted = view.records_per_s * self.span_ms as f64 / 1000.0;
        turned_away > REJECTED_SHARE_MIN * (turned_away + accepted)
    }
}

/// A site's latest rises, oldest first, and when each was seen. A site that reports often has many small ones.
#[derive(Default)]
struct Rises(VecDeque<(u64, Rise)>);

impl Rises {
    /// Takes in a rise, whose span is the longest gap between reports, and adds up those that were seen within that gap.
    fn add(&mut self, now_ms: u64, rise: Rise) -> Rise {
        let gap_ms = rise.span_ms;
        let since_last_ms = self.0.back().map_or(gap_ms, |(at_ms, _)| now_ms.saturating_sub(*at_ms));
        self.0.retain(|(at_ms, _)| now_ms.abs_diff(*at_ms) < gap_ms);
        self.0.push_back((now_ms, Rise { span_ms: since_last_ms.min(gap_ms), ..rise }));
        let sum = |of: fn(&Rise) -> u64| self.0.iter().map(|(_, it)| of(it)).fold(0, u64::saturating_add);
        Rise {
            rejected: sum(|it| it.rejected),
            late: sum(|it| it.late),
            span_ms: sum(|it| it.span_ms).max(gap_ms),
        }
    }
}

/// Finds the troubles in the leader's views.
pub(crate) struct Inspector {
    site_missing_after_ms: u64,
    input_stopped_after_ms: u64,
    /// Each site's counts when they were last looked at.
    inputs: HashMap<SiteId, InputHealth>,
    rises: HashMap<SiteId, Rises>,
    /// Each site's count of late records when its input was last seen to be flowing.
    late_while_flowing: HashMap<SiteId, u64>,
    /// Where each site's log ended when its input was last seen to be stopped.
    stopped_at: HashMap<SiteId, (Option<LogId>, u64)>,
}

impl Inspector {
    pub fn new(args: &NotifyArgs) -> Self {
        let ms = |duration: humantime::Duration| u64::try_from(duration.as_millis()).unwrap_or(u64::MAX);
        Self {
            site_missing_after_ms: ms(args.site_missing_after),
            input_stopped_after_ms: ms(args.input_stopped_after),
            inputs: HashMap::new(),
            rises: HashMap::new(),
            late_while_flowing: HashMap::new(),
            stopped_at: HashMap::new(),
        }
    }

    /// The troubles that there are now, by the labels of their alerts.
    pub fn inspect(
        &mut self,
        now_ms: u64,
        stored: &Stored,
        health: &Health,
        explain: impl Fn(&Reason, &[SiteId]) -> String,
    ) -> BTreeMap<Labels, Trouble> {
        let mut of_sites: Vec<(SiteId, Kind, String)> = Vec::new();
        let mut troubles = Vec::new();
        let rules: HashMap<_, _> = stored.rules.set.rules().iter().map(|rule| (&rule.name, rule)).collect();
        for RuleView { name, reason, .. } in &health.view.rules {
            // A rule that fires names no reason, but the store must be mended all the same.
            let behind = stored.lineage.lost.map(|(site, _)| Reason::StoreBehind(site));
            let (Some(rule), Some(reason)) = (rules.get(name), reason.as_ref().or(behind.as_ref())) else {
                continue;
            };
            let faulty_site = match *reason {
                Reason::MissingSites | Reason::Maintenance => None,
                Reason::DuplicateSite(site)
                | Reason::LateRecords(site)
                | Reason::Incomplete(site, Caveat::LostInput | Caveat::InputBlocked) => Some(site),
                _ => {
                    troubles.push(of_rule(now_ms, rule, reason, &explain(reason, &[])));
                    continue;
                }
            };
            of_sites.extend(faulty_site.map(|site| (site, Kind::SiteFaulty, explain(reason, &[]))));
            troubles.push(match health.blind_rules.get(name) {
                Some(blind) => of_rule(now_ms, rule, blind, &explain(blind, &[])),
                // A site's trouble hides any other of the rule's own. That one's ticket stays open, or each outage would
                // close and reopen it.
                None => Trouble { delay_ms: HIDDEN, ..of_rule(now_ms, rule, reason, "") },
            });
        }
        // A rule is left out of the view while its many changes are being stored, and has not been seen to be certain.
        // See `a_rule_that_has_no_status_for_a_while_keeps_its_ticket`.
        let seen: HashSet<_> = health.view.rules.iter().map(|live| &live.name).collect();
        for rule in rules.values().filter(|rule| !seen.contains(&rule.name)) {
            troubles.push(Trouble { delay_ms: HIDDEN, ..of_rule(now_ms, rule, &Reason::MissingSites, "") });
        }
        let report_gap_ms = stored.rules.set.lease_ms().max(REPORT_GAP_MS);
        for view in health.sites.iter() {
            let Some(member) = stored.fleet.sites.get(view.site.index()) else { continue };
            let fault = view.duplicate.then_some(Reason::DuplicateSite(view.site)).or(view.input_fault());
            of_sites.extend(fault.map(|reason| (view.site, Kind::SiteFaulty, explain(&reason, &[]))));
            let found = self.inspect_site(now_ms, view, member, report_gap_ms);
            of_sites.extend(found.into_iter().map(|(kind, summary)| (view.site, kind, summary)));
        }
        // These come first, so that what is known replaces them.
        let unseen = health
            .sites
            .iter()
            .flat_map(|view| self.unseen(view).iter().map(|kind| (view.site, *kind, None)));
        let seen = of_sites.into_iter().map(|(site, kind, summary)| (site, kind, Some(summary)));
        for (site, kind, summary) in unseen.chain(seen) {
            let is_watched = |member: &&Member| !member.retired && member.maintenance_at(now_ms).is_none();
            let Some(member) = stored.fleet.sites.get(site.index()).filter(is_watched) else { continue };
            let delay_ms = match kind {
                _ if summary.is_none() => HIDDEN,
                // Every site that runs the lost rules is missing, and none is at fault. Tickets that are open stay so.
                Kind::SiteMissing if stored.lineage.lost.is_some() => HIDDEN,
                Kind::SiteMissing => self.site_missing_after_ms,
                _ => 0,
            };
            let evidence = Evidence { summary: summary.unwrap_or_default(), ..Evidence::default() };
            let alert = Alert::new(kind, labels::of_site(kind, member), now_ms, evidence);
            troubles.push(Trouble { alert, delay_ms, is_passing: false });
        }
        troubles.extend(health.too_far_apart.clone().map(|summary| {
            let (kind, evidence) = (Kind::TooFarApart, Evidence { summary, ..Evidence::default() });
            Trouble {
                alert: Alert::new(kind, labels::of_kind(kind), now_ms, evidence),
                delay_ms: MEASURING_MS,
                is_passing: false,
            }
        }));
        troubles.into_iter().map(|trouble| (trouble.alert.labels.clone(), trouble)).collect()
    }

    /// The troubles of which it cannot be told whether a site still has them.
    fn unseen(&self, view: &SiteView) -> &'static [Kind] {
        if !view.present {
            &[Kind::SiteFaulty, Kind::InputStopped]
        } else if self.stopped_at.get(&view.site) == Some(&(view.log, view.position)) {
            // A restart can forget for how long the site has been idle, but it has logged no batch since.
            &[Kind::InputStopped]
        } else {
            &[]
        }
    }

    fn inspect_site(
        &mut self,
        now_ms: u64,
        view: &SiteView,
        Member { name, .. }: &Member,
        report_gap_ms: u64,
    ) -> Vec<(Kind, String)> {
        if !view.present {
            return vec![(
                Kind::SiteMissing,
                format!("{name} is missing, so the rules that it counts for are UNCERTAIN"),
            )];
        }
        let Some(input) = view.input else { return Vec::new() };
        let mut found = Vec::new();
        let late_before = self.late_while_flowing.entry(view.site).or_insert(input.late);
        if input.idle_ticks.saturating_mul(TICK_MS) < self.input_stopped_after_ms {
            *late_before = input.late;
        } else if input.late > *late_before {
            found.push((
                Kind::InputStopped,
                format!("{name} is running, but the records that reach it are too old to count"),
            ));
        } else {
            found.push((Kind::InputStopped, format!("{name} is running, but no records are reaching it")));
        }
        if !found.is_empty() {
            self.stopped_at.insert(view.site, (view.log, view.position));
        }
        let before = self.inputs.insert(view.site, input).unwrap_or(input);
        let (rejected, late) = (rise(before.rejected, input.rejected), rise(before.late, input.late));
        if (rejected, late) == (0, 0) {
            return found;
        }
        let last = Rise { rejected, late, span_ms: report_gap_ms };
        let together = self.rises.entry(view.site).or_default().add(now_ms, last);
        if let Some(Rise { rejected, late, .. }) = [together, last].iter().find(|it| it.is_large(view)) {
            let summary = format!(
                "{name} is turning records away: lately {rejected} as malformed, and {late} as too old"
            );
            found.push((Kind::RecordsRejected, summary));
        }
        found
    }
}

/// The trouble of a receiver that has failed to take some pages.
pub(crate) fn of_destination(now_ms: u64, destination: &str) -> Trouble {
    let summary = format!(
        "The {destination} has not taken some pages, which are still being tried. The leader's log says what it answered"
    );
    let (kind, evidence) = (Kind::PagesUndelivered, Evidence { summary, ..Evidence::default() });
    let mut labels = labels::of_kind(kind);
    labels.insert("destination".into(), destination.into());
    Trouble { alert: Alert::new(kind, labels, now_ms, evidence), delay_ms: UNDELIVERED_MS, is_passing: false }
}

fn of_rule(now_ms: u64, rule: &Rule, reason: &Reason, explanation: &str) -> Trouble {
    let state =
        if matches!(reason, Reason::StoreBehind(_)) { "UNCERTAIN unless it fires" } else { "UNCERTAIN" };
    let summary = format!("{} is {state}: {explanation}", rule.name);
    let evidence = Evidence {
        status: Some("UNCERTAIN".into()),
        summary,
        filter: rule.filter.clone(),
        ..Evidence::default()
    };
    let is_passing = matches!(reason, Reason::Incomplete(_, Caveat::Filling));
    let grace_ms = match reason {
        _ if is_passing => FILL_GRACE_MS,
        // A small customer's only request may fail. That is to wake nobody sooner than it would if it had a value.
        _ if *reason == Reason::OUT_OF_DOMAIN && rule.is_grouped() => rule.for_ms,
        _ => 0,
    };
    Trouble {
        alert: Alert::of_rule(Kind::Uncertain, rule, &Group::default(), now_ms, evidence),
        // A store that is behind does not mend by itself.
        delay_ms: if matches!(reason, Reason::StoreBehind(_)) {
            0
        } else {
            rule.uncertain_for_ms.max(grace_ms)
        },
        is_passing,
    }
}

/// How far a count has risen. One that has fallen began again from zero, because its site restarted.
fn rise(before: u64, after: u64) -> u64 {
    after.checked_sub(before).unwrap_or(after)
}
