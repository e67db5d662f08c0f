//! Asks the sites about one group, or about a rule's keys, for someone who is looking, and adds up their answers.
//!
//! It stands beside the kernel, which never sees these messages, so an answer that is wrong, late or lost cannot change a
//! status. The caller bounds how often it asks.

mod exchange;
mod keys;
mod sums;

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::Rule;

use self::exchange::Exchange;
pub use self::exchange::Route;
pub use self::keys::KeyCount;
use self::keys::KeyTally;
pub use self::sums::GroupReading;
use self::sums::SumsTally;
use crate::cadence::Cadence;
use crate::message::ToSite;
use crate::message::lookup::{Answer, Found, Lookup, MAX_TICKS, Opaque, Question};
use crate::outbox::Outbox;
use crate::store::Stored;
use crate::timing::{CUT_DEADLINE_MS, PATIENCE_MS, Schedule};
use crate::{Group, Now, SiteId, SiteView};

/// Every site has sealed a tick that is this old.
const SEALED_TICKS: u64 = 5;

/// An outcome that nobody has taken is dropped after this long.
const KEEP_MS: u64 = 10_000;

/// What to look up. Rules go by their fingerprints.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// One group of a rule, at the latest ticks that sites still have.
    Group(u64, Group),
    /// How many keys each keyed rule has.
    Keys,
}

/// What the sites' answers came to.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// The group's sums, oldest first. It is empty if no site answered.
    Group(Vec<GroupReading>),
    /// The keys of each rule that some site answered for, by its fingerprint.
    Keys(BTreeMap<u64, KeyCount>),
}

/// What a lookup needs to know of the leader.
pub(crate) struct Setting<'a> {
    pub stored: &'a Stored,
    pub schedule: Schedule,
    pub sites: Vec<SiteView>,
}

/// The lookups that are under way.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lookups {
    last_id: u64,
    open: BTreeMap<u64, Open>,
    pub exchange: Exchange,
    /// Each site's last answer about its [sources](crate::source_lists), until the daemon takes it.
    pub source_lists: BTreeMap<SiteId, Opaque>,
}

#[derive(Clone, Debug)]
struct Open {
    asked_ms: u64,
    /// The question, until it has been repeated.
    to_repeat: Option<Lookup>,
    awaited: BTreeSet<SiteId>,
    tally: Tally,
}

#[derive(Clone, Debug)]
enum Tally {
    Sums(SumsTally),
    /// For each rule in the question: its fingerprint, the sites that count for it, and their keys so far.
    Keys(Vec<(u64, BTreeSet<SiteId>, KeyTally)>),
}

impl Lookups {
    /// Sends the question to each of its sites that is present, and gives its id. `None` if the rule is not running.
    pub fn begin(
        &mut self,
        now: Now,
        subject: &Subject,
        setting: &Setting<'_>,
        outbox: &mut Outbox,
    ) -> Option<u64> {
        let (question, sites, tally) = match subject {
            Subject::Group(rule, group) => setting.ask_for_sums(now, *rule, group)?,
            Subject::Keys => setting.ask_for_keys(now),
        };
        // Ids follow the clock, so that a late answer to an earlier leader matches none.
        self.last_id = now.unix_ms.max(self.last_id + 1);
        let lookup = Lookup { id: self.last_id, question };
        let mut awaited = BTreeSet::new();
        for view in setting.sites.iter().filter(|view| view.present && sites.contains(&view.site)) {
            outbox.send(view.site, view.via, ToSite::Lookup(lookup.clone()));
            awaited.insert(view.site);
        }
        self.open.retain(|_, open| now.steady_ms < open.asked_ms + KEEP_MS);
        self.open
            .insert(lookup.id, Open { asked_ms: now.steady_ms, to_repeat: Some(lookup), awaited, tally });
        Some(self.last_id)
    }

    /// Asks late sites once more, on every route. A calm site's heartbeats go through the standbys, so the leader may
    /// not know that its own link is dead. See `a_lookup_goes_through_a_standby_and_names_a_site_that_does_not_answer`.
    pub fn step(&mut self, now: Now, outbox: &mut Outbox) {
        for open in self.open.values_mut().filter(|open| now.steady_ms >= open.asked_ms + PATIENCE_MS) {
            let Some(lookup) = open.to_repeat.take() else { continue };
            open.awaited
                .iter()
                .for_each(|&site| outbox.send_everywhere(site, ToSite::Lookup(lookup.clone())));
        }
    }

    /// Takes a site's first answer to a lookup that it was asked.
    pub fn take(&mut self, site: SiteId, found: Found) {
        if let Answer::Explain(answer) = found.answer {
            return match found.id {
                crate::source_lists::LOOKUP_ID => drop(self.source_lists.insert(site, answer)),
                id => self.exchange.take(site, id, answer),
            };
        }
        let Some(open) = self.open.get_mut(&found.id) else { return };
        match (open.awaited.remove(&site), &mut open.tally, found.answer) {
            (true, Tally::Sums(tally), Answer::Sums(sums)) => tally.add(site, sums),
            (true, Tally::Keys(rules), Answer::Keys(samples)) => {
                for ((_, sites, tally), sample) in rules.iter_mut().zip(samples) {
                    sample.filter(|_| sites.contains(&site)).into_iter().for_each(|sample| tally.add(sample));
                }
            }
            (false, ..)
            | (true, _, Answer::Explain(_))
            | (true, Tally::Sums(_), Answer::Keys(_))
            | (true, Tally::Keys(_), Answer::Sums(_)) => {}
        }
    }

    /// Ends a lookup if every site has answered, or has had as long as it would for a cut.
    pub fn finish(&mut self, now: Now, id: u64) -> Option<Outcome> {
        let open = self.open.get(&id)?;
        if !open.awaited.is_empty() && now.steady_ms < open.asked_ms + CUT_DEADLINE_MS {
            return None;
        }
        Some(match self.open.remove(&id)?.tally {
            Tally::Sums(tally) => Outcome::Group(tally.readings()),
            Tally::Keys(rules) => Outcome::Keys(
                rules.iter().filter_map(|(rule, _, tally)| Some((*rule, tally.count()?))).collect(),
            ),
        })
    }
}

impl Setting<'_> {
    fn ask_for_sums(
        &self,
        now: Now,
        fingerprint: u64,
        group: &Group,
    ) -> Option<(Question, BTreeSet<SiteId>, Tally)> {
        let rules = &self.stored.rules.set;
        let rule = rules.rules().iter().find(|rule| rule.fingerprint == fingerprint)?;
        let interval = if rule.is_keyed() {
            Cadence::of(rule, rules.lease_ms(), self.schedule).interval
        } else {
            self.schedule.beat_ticks
        };
        let sealed = now.tick() - SEALED_TICKS;
        let latest = sealed - sealed.0 % interval;
        let ticks: Vec<_> = (0..MAX_TICKS as u64).rev().map(|back| latest - back * interval).collect();
        let (key, labels) = group.split(rule);
        let sites = self.sites_of(now, rule, |own| *own == labels);
        // A site on an old disk takes its sums for whole until it has been told of its loss.
        let first = rule.span_at(latest.0).start;
        let doubted = self
            .sites
            .iter()
            .filter(|view| view.duplicate || view.lost_through.is_some_and(|lost| lost.0 >= first));
        let counts = |site: &SiteId| {
            self.stored.fleet.sites.get(site.index()).and_then(|it| it.group_in(rule)).as_ref()
                == Some(&labels)
        };
        let members = self.sites.iter().map(|view| view.site).filter(counts).collect();
        let tally =
            SumsTally::new(&ticks, rule.condition.dims(), &members, doubted.map(|view| view.site).collect());
        Some((Question::Sums { rule: fingerprint, key, ticks }, sites, Tally::Sums(tally)))
    }

    fn ask_for_keys(&self, now: Now) -> (Question, BTreeSet<SiteId>, Tally) {
        let keyed = self.stored.rules.set.rules().iter().filter(|rule| rule.is_keyed());
        let tally = |rule: &Rule| (rule.fingerprint, self.sites_of(now, rule, |_| true), KeyTally::default());
        let rules: Vec<_> = keyed.map(tally).collect();
        let sites = rules.iter().flat_map(|(_, sites, _)| sites).copied().collect();
        (Question::Keys(rules.iter().map(|(rule, ..)| *rule).collect()), sites, Tally::Keys(rules))
    }

    /// A rule's sites whose labels are wanted, but for those that are away for maintenance.
    fn sites_of(&self, now: Now, rule: &Rule, is_wanted: impl Fn(&Group) -> bool) -> BTreeSet<SiteId> {
        let counts = |view: &&SiteView| {
            self.stored.fleet.sites.get(view.site.index()).is_some_and(|member| {
                member.group_in(rule).is_some_and(|labels| is_wanted(&labels))
                    && (view.present || member.maintenance_at(now.unix_ms).is_none())
            })
        };
        self.sites.iter().filter(counts).map(|view| view.site).collect()
    }
}
