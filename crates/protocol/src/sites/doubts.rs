//! What stands in the way of SAFE or FIRING for a set of sites.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::Rule;

use crate::message::RuleIndex;
use crate::store::lineage::FleetLoss;
use crate::{Caveat, Edition, Gap, Gaps, Inputs, Lineage, LogId, Reason, SiteId, Tick};

/// One site's gaps, for each rule that has any.
pub(super) type SiteGaps = Arc<Vec<(RuleIndex, Gaps)>>;

/// The doubts about one set of sites, gathered once for all the rules over that set.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Doubts {
    /// The sites that are not present, in the order in which the set was given.
    pub missing: Vec<SiteId>,
    /// A site that keeps dropping out.
    pub flapping: Option<SiteId>,
    /// A site that has followed an edit which the store lacks. No rule is SAFE while there is one.
    pub ahead: Option<SiteId>,
    /// What such edits may have changed of the fleet. A rule that this touches is not FIRING either.
    pub fleet_loss: FleetLoss,
    /// Whether they may have changed a table.
    pub may_lack_rows: bool,
    /// Whether more than one site's word says that the store lacks an edit.
    pub is_loss_believed: bool,
    pub(super) duplicate: Option<SiteId>,
    /// The latest loss of input.
    pub(super) loss: Option<(Tick, SiteId)>,
    /// The present site whose input reaches furthest back, and how far.
    pub(super) first_input: Option<(Tick, SiteId)>,
    /// One site whose sums are not whole, for each rule that has any.
    flaws: BTreeMap<RuleIndex, (SiteId, Caveat)>,
    crowded: BTreeMap<RuleIndex, SiteId>,
    /// What the present sites have said that their sums do not cover. Each rule may take a copy in each step.
    gaps: Arc<Vec<(SiteId, SiteGaps)>>,
    /// Those that forbid SAFE, by rule. After a restart of many sites they are far fewer.
    lasting: Arc<BTreeMap<RuleIndex, Vec<(SiteId, Gap)>>>,
    /// The last tick of the input that each present site was found to have lost. It may not know that yet.
    losses: Vec<(SiteId, Tick)>,
    /// The last tick of the input that each site was found to have lost, whether or not it is present.
    pub last_losses: BTreeMap<SiteId, Tick>,
    /// The logs that have been put back to an older copy, and when that copy was started.
    pub(super) replaced_logs: BTreeMap<SiteId, (LogId, Tick)>,
}

impl Doubts {
    /// Why no cut at `tick` could decide a rule.
    pub fn reason(&self, rule: RuleIndex, reach_ticks: u64, tick: Tick) -> Option<Reason> {
        let missing = (!self.missing.is_empty()).then_some(Reason::MissingSites);
        let lost = self.lost_input(reach_ticks, tick).map(|site| Reason::Incomplete(site, Caveat::LostInput));
        let flaw = || self.flaws.get(&rule).map(|(site, caveat)| Reason::Incomplete(*site, caveat.clone()));
        let duplicate = self.duplicate.map(Reason::DuplicateSite);
        let reason = duplicate.or(missing).or(lost).or_else(flaw)?;
        // A store that is behind may be the cause: a site says that it is filling a rule which it defines otherwise.
        Some(self.ahead.map_or(reason, Reason::StoreBehind))
    }

    /// The present sites whose sums for a rule have gaps at `tick`. Turned-away keys are left out: see [`Self::crowded_site`].
    ///
    /// A site reports at once when a cause begins or ends, but the extent of a gap at a cut is that in its sample.
    pub fn gaps(&self, index: RuleIndex, rule: &Rule, tick: Tick) -> BTreeMap<SiteId, Gaps> {
        let all = self.gaps.iter().map(|(site, gaps)| (*site, Gaps::of_rule(gaps, index).of_every_key()));
        let mut gaps = BTreeMap::from_iter(all.filter(|(_, gaps)| !gaps.is_empty()));
        for (site, through) in self.losses.iter().filter(|(_, through)| tick < *through + rule.reach_ticks())
        {
            gaps.entry(*site).or_default().note(Caveat::LostInput, *through);
        }
        gaps
    }

    /// The last tick of the input that a present site was found to have lost.
    pub fn lost_through(&self, site: SiteId) -> Option<Tick> {
        self.losses.iter().find(|(it, _)| *it == site).map(|(_, through)| *through)
    }

    /// Whether these inputs of a cut at `tick` may come from an older copy of the log that they name. The log had other
    /// batches at that tick, so the cut would be untrue.
    pub fn may_be_of_an_old_copy(&self, inputs: &Inputs, tick: Tick) -> bool {
        self.replaced_logs.get(&inputs.site).is_some_and(|(log, since)| *log == inputs.log && tick < *since)
    }

    /// All that is wrong with the sites for a rule, whichever comes first.
    pub fn reasons(&self, index: RuleIndex) -> impl Iterator<Item = Reason> {
        let missing = (!self.missing.is_empty()).then_some(Reason::MissingSites);
        let gaps = self
            .lasting
            .get(&index)
            .into_iter()
            .flatten()
            .map(|(site, gap)| Reason::of_gap(*site, &gap.cause));
        [self.ahead.map(Reason::StoreBehind), self.duplicate.map(Reason::DuplicateSite), missing]
            .into_iter()
            .flatten()
            .chain(gaps)
    }

    /// Whether a window with an `offset` begins before the input of every present site. Its sums are then too low.
    pub fn lack_some_past(&self, rule: &Rule, tick: Tick) -> bool {
        self.first_input.is_some_and(|(first, _)| rule.pasts_at(tick.0).any(|past| past.start < first.0))
    }

    /// Why a keyed rule cannot be SAFE, if such a window also ends before it. No key has a value then, which would
    /// otherwise pass for calm. A rule with no keys is undefined by itself.
    pub fn missing_past(&self, rule: &Rule, tick: Tick) -> Option<Reason> {
        let (first, site) = self.first_input.filter(|_| rule.is_keyed())?;
        let is_missing = first > Tick(0) && rule.pasts_at(tick.0).any(|past| past.end <= first.0);
        is_missing.then_some(Reason::Incomplete(site, Caveat::ShortLog))
    }

    /// Some input for a rule that a site is still refusing.
    pub fn refusal(&self, index: RuleIndex) -> Option<Reason> {
        self.growing(index, |_| true)
    }

    /// A required field of a rule's that some site's records still lack.
    pub fn absent_field(&self, index: RuleIndex) -> Option<Reason> {
        self.growing(index, |cause| cause.field().is_some())
    }

    fn growing(&self, index: RuleIndex, is_wanted: impl Fn(&Caveat) -> bool) -> Option<Reason> {
        let (site, gap) =
            self.lasting.get(&index)?.iter().find(|(_, gap)| gap.is_growing && is_wanted(&gap.cause))?;
        Some(Reason::of_gap(*site, &gap.cause))
    }

    pub(super) fn add_gaps(&mut self, site: SiteId, reported: &SiteGaps, lost_through: Option<Tick>) {
        self.losses.extend(lost_through.map(|tick| (site, tick)));
        Arc::make_mut(&mut self.gaps).extend((!reported.is_empty()).then(|| (site, reported.clone())));
        for &(rule, ref gaps) in reported.iter().filter(|(_, gaps)| gaps.forbid_safe()) {
            if gaps.has(&Caveat::TooManyGroups) {
                self.crowded.entry(rule).or_insert(site);
            }
            // `Filling` hides other flaws, because it makes even a partial finding useless.
            if let Some(flaw) =
                gaps.flaw().filter(|it| **it == Caveat::Filling || !self.flaws.contains_key(&rule))
            {
                self.flaws.insert(rule, (site, flaw.clone()));
            }
            let lasting = gaps.of_every_key().0.into_iter().filter(Gap::forbids_safe).map(|gap| (site, gap));
            Arc::make_mut(&mut self.lasting).entry(rule).or_default().extend(lasting);
        }
    }

    pub(super) fn add_lost_edition(&mut self, site: SiteId, edition: Edition, lineage: &Lineage) {
        self.ahead.get_or_insert(site);
        self.may_lack_rows |= lineage.may_lack_rows_of(edition);
        lineage.add_fleet_loss(&mut self.fleet_loss, edition);
    }

    /// A site whose lost input still matters at `tick` to a rule that reaches back so far.
    pub fn lost_input(&self, reach_ticks: u64, tick: Tick) -> Option<SiteId> {
        self.loss.filter(|(through, _)| tick < *through + reach_ticks).map(|(_, site)| site)
    }

    /// Whether some site is still filling the rule's window from its log.
    pub fn is_filling(&self, rule: RuleIndex) -> bool {
        matches!(self.flaws.get(&rule), Some((_, Caveat::Filling)))
    }

    /// A site that has no room for some of the rule's keys.
    pub fn crowded_site(&self, rule: RuleIndex) -> Option<SiteId> {
        self.crowded.get(&rule).copied()
    }
}
