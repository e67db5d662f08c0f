//! What is wrong with the monitoring itself: with a site, its input, a rule, or the coordinators.
//!
//! One missing site makes every rule UNCERTAIN. It is still one trouble, of that site, and none of any rule.

use std::collections::{BTreeMap, HashMap, HashSet};

use safezone_protocol::store::{Member, Stored};
use safezone_protocol::{Caveat, Group, LogId, Reason, RecentInput, RuleView, SiteId, SiteView, TICK_MS};
use safezone_rules::Rule;
use safezone_rules::table::Tables;

use crate::evidence::{self, filter_of};
use crate::labels;
use crate::{Alert, Evidence, Health, Kind, Labels, LaggingSource, NotifyArgs};

/// A rule that has just been applied is UNCERTAIN until its first cut. That alone pages nobody for this long.
const FILL_GRACE_MS: u64 = 10_000;

/// Some records of any large stream are malformed. An alert takes this share of a site's input.
const REJECTED_SHARE_MIN: f64 = 0.001;

/// A coordinator that has just started takes a few seconds to measure its round trips, and its first measure may be high.
const MEASURING_MS: u64 = 10_000;

/// A receiver that restarts fails for a few seconds, and that is no ticket.
const UNDELIVERED_MS: u64 = 10_000;

/// A new leader takes this long to hear how each site is faring.
pub(crate) const HEARING_MS: u64 = 3000;

/// Why a ticket is called for. Each cause has a wait of its own.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Cause {
    /// Any trouble of a site can hide it.
    #[default]
    Lasting,
    /// It ends by itself, so its wait starts again after a spell in which it was hidden.
    Passing,
    /// A rule cannot see some of this site's records. Only that site's absence hides it.
    BlindAt(SiteId),
}

/// Something that is wrong now, or may be.
#[derive(Clone, Debug)]
pub(crate) struct Trouble {
    pub alert: Alert,
    /// The cause that is seen now, and for how long it must last before the alert fires.
    pub seen: Option<(Cause, u64)>,
    /// Whether there may be causes that cannot be seen just now. Their waits go on, and their tickets stay open.
    pub may_hide_causes: bool,
}

impl Trouble {
    fn seen(alert: Alert, delay_ms: u64) -> Self {
        Self { alert, seen: Some((Cause::Lasting, delay_ms)), may_hide_causes: false }
    }

    fn hidden(alert: Alert) -> Self {
        Self { alert, seen: None, may_hide_causes: true }
    }
}

/// All that is wrong now.
#[derive(Debug, Default)]
pub(crate) struct Troubles {
    /// By [subject](labels::subject_of_ticket).
    pub found: BTreeMap<Labels, Trouble>,
    pub absent_sites: HashSet<SiteId>,
    /// The rules of which nothing at all is known just now.
    pub unseen_rules: HashSet<String>,
}

impl Troubles {
    /// It takes the place of any earlier one about the same thing.
    pub fn add(&mut self, trouble: Trouble) {
        self.found.insert(labels::subject_of_ticket(&trouble.alert.labels), trouble);
    }
}

impl Kind {
    /// How long a trouble must stay away before its alert resolves.
    pub(crate) fn clears_after_ms(self) -> u64 {
        match self {
            Self::Crossing | Self::Storm | Self::Missed | Self::Generation => 0,
            Self::Uncertain | Self::Unconfirmed => 0,
            Self::SiteMissing
            | Self::SiteFaulty
            | Self::PairDownToOne
            | Self::InputStopped
            | Self::RecordsRejected
            | Self::SourceLagging => HEARING_MS,
            Self::PagesUndelivered => UNDELIVERED_MS,
            Self::TooFarApart => MEASURING_MS,
        }
    }
}

/// Finds the troubles in the leader's views.
pub(crate) struct Inspector {
    site_missing_after_ms: u64,
    input_stopped_after_ms: u64,
    /// Each site's count of late records when its input was last seen to be flowing.
    late_while_flowing: HashMap<SiteId, u64>,
    /// Where each site's log ended when its input was last seen to be stopped.
    stopped_at: HashMap<SiteId, (Option<LogId>, u64)>,
    rejecting: HashMap<SiteId, Rejecting>,
    /// Once it has looked, until when each rule is new.
    new_until_ms: Option<HashMap<String, u64>>,
}

/// When a site was last seen to turn away too many records, and how many it had turned away by then.
struct Rejecting {
    seen_ms: u64,
    count: u64,
    /// Whether it has restarted since, and so no longer counts those.
    is_forgotten: bool,
}

impl Inspector {
    pub fn new(args: &NotifyArgs) -> Self {
        let ms = |duration: humantime::Duration| u64::try_from(duration.as_millis()).unwrap_or(u64::MAX);
        Self {
            site_missing_after_ms: ms(args.site_missing_after),
            input_stopped_after_ms: ms(args.input_stopped_after),
            late_while_flowing: HashMap::new(),
            stopped_at: HashMap::new(),
            rejecting: HashMap::new(),
            new_until_ms: None,
        }
    }

    /// The troubles that there are now.
    pub fn inspect(
        &mut self,
        now_ms: u64,
        stored: &Stored,
        health: &Health,
        explain: impl Fn(&Reason, &[SiteId]) -> String,
    ) -> Troubles {
        let mut of_sites: Vec<(SiteId, Kind, String)> = Vec::new();
        let absent_sites = health.sites.iter().filter(|view| !view.present).map(|view| view.site).collect();
        let mut troubles = Troubles { absent_sites, ..Troubles::default() };
        let paging = stored.rules.set.rules().iter().filter(|rule| !rule.is_shadow);
        let rules: HashMap<_, _> = paging.map(|rule| (&rule.name, rule)).collect();
        let new_until_ms = self.date_rules(now_ms, stored.rules.set.rules());
        let behind = stored.lineage.lost.map(|(site, _)| Reason::StoreBehind(site));
        if let Some(reason) = behind.as_ref().filter(|_| rules.is_empty()) {
            let summary = format!("No rule that pages is running: {}", explain(reason, &[]));
            troubles.add(Trouble::seen(of_fleet(now_ms, Kind::Uncertain, summary), 0));
        }
        for RuleView { name, reason, .. } in &health.view.rules {
            // A rule that fires names no reason, but the store must be mended all the same.
            let (Some(rule), Some(reason)) = (rules.get(name), reason.as_ref().or(behind.as_ref())) else {
                continue;
            };
            let blind = health.blind_rules.get(name);
            let trouble_for = |reason: &Reason| {
                let mut trouble = of_rule(now_ms, rule, reason, &explain(reason, &[]));
                if let Some((_, delay_ms)) = &mut trouble.seen
                    && now_ms < new_until_ms[name]
                    && behind.is_none()
                {
                    *delay_ms = FILL_GRACE_MS.max(*delay_ms);
                }
                if let Some((site, (cause, _))) =
                    reason.site().filter(|_| Some(reason) == blind).zip(trouble.seen.as_mut())
                {
                    *cause = Cause::BlindAt(site);
                }
                trouble
            };
            let faulty_site = match *reason {
                Reason::MissingSites | Reason::Maintenance => None,
                Reason::DuplicateSite(site)
                | Reason::LateRecords(site)
                | Reason::Incomplete(site, Caveat::LostInput | Caveat::InputBlocked | Caveat::SourceDown) => {
                    Some(site)
                }
                _ => {
                    troubles.add(trouble_for(reason));
                    continue;
                }
            };
            of_sites.extend(faulty_site.map(|site| (site, Kind::SiteFaulty, explain(reason, &[]))));
            troubles.add(match blind {
                Some(blind) => Trouble { may_hide_causes: true, ..trouble_for(blind) },
                // A site's trouble hides any other of the rule's own. That one's ticket stays open, or each outage would
                // close and reopen it.
                None => Trouble::hidden(of_rule(now_ms, rule, reason, "").alert),
            });
        }
        self.new_until_ms = Some(new_until_ms);
        for live in health.view.rules.iter().filter(|live| live.unconfirmed) {
            let Some(rule) = rules.get(&live.name) else { continue };
            let unseen = evidence::names(&stored.fleet, &live.unseen);
            troubles.add(Trouble::seen(unconfirmed(now_ms, rule, &unseen), 0));
        }
        // A rule is left out of the view while its many changes are being stored, and has not been seen to be certain.
        let seen: HashSet<_> = health.view.rules.iter().map(|live| &live.name).collect();
        for rule in rules.values().filter(|rule| !seen.contains(&rule.name)) {
            troubles.add(Trouble::hidden(of_rule(now_ms, rule, &Reason::MissingSites, "").alert));
            troubles.add(Trouble::hidden(unconfirmed(now_ms, rule, &[])));
            troubles.unseen_rules.insert(rule.name.clone());
        }
        for view in health.sites.iter() {
            let Some(member) = stored.fleet.sites.get(view.site.index()) else { continue };
            let fault = view.duplicate.then_some(Reason::DuplicateSite(view.site)).or(view.input_fault());
            of_sites.extend(fault.map(|reason| (view.site, Kind::SiteFaulty, explain(&reason, &[]))));
            let found = self.inspect_site(view, member);
            self.note_rejections(now_ms, view, found.iter().any(|(kind, _)| *kind == Kind::RecordsRejected));
            of_sites.extend(found.into_iter().map(|(kind, summary)| (view.site, kind, summary)));
        }
        // These come first, so that what is known replaces them.
        let unseen = health
            .sites
            .iter()
            .flat_map(|view| self.unseen(view).iter().map(|kind| (view.site, *kind, None)));
        let forgetful = self
            .rejecting
            .iter()
            .filter(|(_, it)| it.is_forgotten && now_ms < it.seen_ms + RecentInput::SPAN_MS);
        let unseen = unseen.chain(forgetful.map(|(site, _)| (*site, Kind::RecordsRejected, None)));
        let seen = of_sites.into_iter().map(|(site, kind, summary)| (site, kind, Some(summary)));
        let is_watched = |member: &&Member| !member.retired && member.maintenance_at(now_ms).is_none();
        let watched = |site: SiteId| stored.fleet.sites.get(site.index()).filter(is_watched);
        for (site, kind, summary) in unseen.chain(seen) {
            let Some(member) = watched(site) else { continue };
            let alert = Alert::in_words(
                kind,
                labels::of_site(kind, member),
                now_ms,
                summary.clone().unwrap_or_default(),
            );
            troubles.add(match kind {
                _ if summary.is_none() => Trouble::hidden(alert),
                // Every site that runs the lost rules is missing, and none is at fault. Tickets that are open stay so.
                Kind::SiteMissing if stored.lineage.lost.is_some() => Trouble::hidden(alert),
                Kind::SiteMissing | Kind::PairDownToOne => Trouble::seen(alert, self.site_missing_after_ms),
                _ => Trouble::seen(alert, 0),
            });
        }
        for source in &health.lagging_sources {
            let Some(member) = watched(source.site) else { continue };
            let alert = of_source(now_ms, member, source);
            troubles.add(match troubles.absent_sites.contains(&source.site) {
                true => Trouble::hidden(alert),
                false => Trouble::seen(alert, self.site_missing_after_ms),
            });
        }
        if let Some(summary) = health.too_far_apart.clone() {
            troubles.add(Trouble::seen(of_fleet(now_ms, Kind::TooFarApart, summary), MEASURING_MS));
        }
        troubles
    }

    fn date_rules(&mut self, now_ms: u64, rules: &[Rule]) -> HashMap<String, u64> {
        let until_ms = if self.new_until_ms.is_some() { now_ms + FILL_GRACE_MS } else { 0 };
        let mut known = self.new_until_ms.take().unwrap_or_default();
        rules
            .iter()
            .map(|it| known.remove_entry(&it.name).unwrap_or_else(|| (it.name.clone(), until_ms)))
            .collect()
    }

    fn note_rejections(&mut self, now_ms: u64, view: &SiteView, are_too_many: bool) {
        let Some(count) = view.input.map(|input| input.rejected.saturating_add(input.late)) else { return };
        if are_too_many {
            self.rejecting.insert(view.site, Rejecting { seen_ms: now_ms, count, is_forgotten: false });
        } else if let Some(last) = self.rejecting.get_mut(&view.site) {
            last.is_forgotten |= count < last.count;
        }
    }

    /// The troubles of which it cannot be told whether a site still has them.
    fn unseen(&self, view: &SiteView) -> &'static [Kind] {
        if !view.present {
            &[Kind::SiteFaulty, Kind::PairDownToOne, Kind::InputStopped, Kind::RecordsRejected]
        } else if self.stopped_at.get(&view.site) == Some(&(view.log, view.position)) {
            // A restart can forget for how long the site has been idle, but it has logged no batch since.
            &[Kind::InputStopped]
        } else {
            &[]
        }
    }

    fn inspect_site(&mut self, view: &SiteView, Member { name, .. }: &Member) -> Vec<(Kind, String)> {
        if !view.present {
            return vec![(
                Kind::SiteMissing,
                format!("{name} is missing, so the rules that it counts for are UNCERTAIN"),
            )];
        }
        let mut found = Vec::from_iter(view.pair.filter(|set| set.standby.is_none()).map(|set| {
            let (own, other) = (set.active.member, set.active.member.other());
            let summary = format!("Member {other} of {name} is down or behind, so new records are only on the disk of member {own}");
            (Kind::PairDownToOne, summary)
        }));
        let Some(input) = view.input else { return found };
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
        let RecentInput { accepted, rejected, late, .. } = input.recent;
        let turned_away = rejected.saturating_add(late) as f64;
        if turned_away > REJECTED_SHARE_MIN * (turned_away + accepted as f64) {
            let summary = format!(
                "{name} is turning records away: in five minutes, {rejected} as malformed and {late} as too old, and it accepted {accepted}"
            );
            found.push((Kind::RecordsRejected, summary));
        }
        found
    }
}

fn of_fleet(now_ms: u64, kind: Kind, summary: String) -> Alert {
    Alert::in_words(kind, labels::of_kind(kind), now_ms, summary)
}

fn ticket(now_ms: u64, kind: Kind, rule: &Rule, summary: String) -> Alert {
    let (evidence, tables) =
        (Evidence { filter: filter_of(rule), ..Evidence::in_words(summary) }, Tables::default());
    Alert::new(kind, labels::of_rule(kind, rule, &Group::default(), &tables), now_ms, evidence)
        .worded_by(rule, &tables)
}

fn of_source(now_ms: u64, site: &Member, source: &LaggingSource) -> Alert {
    let effect = match source.is_awaited {
        true => "Its rules are not SAFE until it is back, or `safezone sources retire` has retired it",
        false => "That is within source_tolerance, so the rules go on without its records",
    };
    let summary = format!(
        "The source {} of {} is silent, is behind or cannot read its input. {effect}",
        source.name, site.name
    );
    let labels = labels::of_site(Kind::SourceLagging, site).with("source", Some(&source.name));
    Alert::in_words(Kind::SourceLagging, labels, now_ms, summary)
}

/// The trouble of a receiver that has failed to take some pages.
pub(crate) fn of_destination(now_ms: u64, destination: &str) -> Trouble {
    let summary = format!(
        "The {destination} has not taken some pages, which are still being tried. The leader's log says why"
    );
    let labels = labels::of_kind(Kind::PagesUndelivered).with("destination", Some(destination));
    Trouble::seen(Alert::in_words(Kind::PagesUndelivered, labels, now_ms, summary), UNDELIVERED_MS)
}

/// The leader has already waited for a lease.
fn unconfirmed(now_ms: u64, rule: &Rule, unseen: &[String]) -> Alert {
    let sites = if unseen.is_empty() { String::new() } else { format!(": {}", unseen.join(", ")) };
    let summary = format!(
        "{} is across its limit over the sites at hand, and has not paged, since input that cannot be seen may explain that{sites}. \
         It pages once that input is back, or once `unseen_for` has run out",
        rule.name
    );
    ticket(now_ms, Kind::Unconfirmed, rule, summary)
}

fn of_rule(now_ms: u64, rule: &Rule, reason: &Reason, explanation: &str) -> Trouble {
    let state =
        if matches!(reason, Reason::StoreBehind(_)) { "UNCERTAIN unless it fires" } else { "UNCERTAIN" };
    let mut alert = ticket(now_ms, Kind::Uncertain, rule, format!("{} is {state}: {explanation}", rule.name));
    alert.evidence.status = Some("UNCERTAIN".into());
    let seen = match *reason {
        // A store that is behind does not mend by itself.
        Reason::StoreBehind(_) => (Cause::Lasting, 0),
        Reason::Incomplete(_, Caveat::Filling) => (Cause::Passing, rule.uncertain_for_ms.max(FILL_GRACE_MS)),
        // A small customer's only request may fail. That is to wake nobody sooner than it would if it had a value.
        _ if *reason == Reason::OUT_OF_DOMAIN && rule.is_grouped() => {
            (Cause::Lasting, rule.uncertain_for_ms.max(rule.for_ms))
        }
        _ => (Cause::Lasting, rule.uncertain_for_ms),
    };
    Trouble { alert, seen: Some(seen), may_hide_causes: false }
}
