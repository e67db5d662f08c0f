//! The presumed sums of a cut: those at hand, with stand-ins in their gaps.

use std::cell::OnceCell;
use std::iter::repeat;
use std::rc::Rc;

use safezone_rules::Rule;
use safezone_zones::{DefaultZone, Limit};

use super::evidence::excess_under;
use super::scope::Return;
use super::stand_ins::{KeyId, Rows, StandIn, add_scaled, fires_on_silence, memory_ticks, stretch};
use crate::message::Goal;
use crate::sites::Departure;
use crate::store::Blame;
use crate::timing::{ABSENCE_TICKS, PROMISE_MS};
use crate::{Caveat, Gap, GapKind, Gaps, SiteId, TICK_MS, Tick, Uncovered};

/// Until sums cover [`ABSENCE_TICKS`], the rest of their window may hold this many times what they suggest.
const UNKNOWN_TIMES: f64 = (1 << 20) as f64;

/// The sites at hand show how a total has fallen only if they had this part of it. A few may fall for reasons of their own.
const TELLING_PART: f64 = 0.5;

/// A value that is off by so many of its standard errors is not so by chance.
const STANDARD_ERRORS: f64 = 4.0;

/// What the sums of a cut lack of one site.
#[derive(Clone, Debug)]
pub(super) enum Lack {
    /// Everything, since this tick at the first.
    Missing(Tick),
    Gaps(Gaps),
}

/// A site that is missing from a cut, or whose sums have gaps.
#[derive(Debug)]
pub(super) struct Absent<'a> {
    pub site: SiteId,
    pub lack: Lack,
    pub departure: Option<Departure>,
    pub stand_in: Option<&'a StandIn>,
    /// For each sum.
    uncovered: Vec<Uncovered>,
    /// The length of the shortest window that lacks something.
    shortest_ticks: u64,
}

impl<'a> Absent<'a> {
    /// `None` if the gaps have left the rule's windows.
    pub fn new(
        rule: &Rule,
        tick: Tick,
        site: SiteId,
        lack: Lack,
        departure: Option<Departure>,
        stand_in: Option<&'a StandIn>,
    ) -> Option<Self> {
        let of = |window| match &lack {
            Lack::Missing(_) => Uncovered { unseen: 1.0, refused: 0.0 },
            Lack::Gaps(gaps) => gaps.uncovered(window, tick),
        };
        let alike = rule.windows.chunk_by(PartialEq::eq);
        let uncovered = Vec::from_iter(alike.flat_map(|it| std::iter::repeat_n(of(it[0]), it.len())));
        let lacking = rule.windows.iter().zip(&uncovered).filter(|(_, it)| **it != Uncovered::default());
        let shortest_ticks = lacking.map(|(window, _)| window.ticks).min()?;
        Some(Self { site, lack, departure, stand_in, uncovered, shortest_ticks })
    }

    pub fn is_missing(&self) -> bool {
        matches!(self.lack, Lack::Missing(_))
    }

    /// Whether it is missing, and no leader has heard it since `tick`. Marks are stored with every cut.
    pub fn had_left_by(&self, tick: Tick) -> bool {
        self.is_missing() && self.departure.is_none_or(|it| it.heard < tick)
    }

    /// The worse kind of gap that it has.
    pub fn kind(&self) -> GapKind {
        if self.uncovered.iter().any(|it| it.unseen > 0.0) { GapKind::Unseen } else { GapKind::Refused }
    }

    /// Whether it could be failing unseen in an incident that opened at `start`. A short gap that is over could not.
    pub fn may_hide(&self, start: Tick) -> bool {
        let Lack::Gaps(gaps) = &self.lack else { return true };
        let is_wide = self.uncovered.iter().any(|it| it.unseen + it.refused >= 0.5);
        // What is left of a wide refusal may hide a key's few records, although their stand-in rounds to none.
        let was_wide = |gap: &Gap| {
            is_wide
                || (gap.cause.kind() == GapKind::Refused
                    && 2 * gap.through.since(gap.from) >= self.shortest_ticks)
        };
        gaps.iter()
            .any(|gap| gap.is_growing || (start <= gap.through && (gap.from <= start || was_wide(gap))))
    }
}

/// Which gaps to fill, and with what.
#[derive(Clone, Copy, Debug)]
pub(super) struct Filling<'a> {
    /// Stand-ins are as old as they were at this tick, unless their sites had left by then.
    pub aged_at: Tick,
    /// But not those of these movers, which may have left during the incident that this one has replaced.
    pub movers: &'a [Blame],
    /// With [`GapKind::Refused`], gaps of both kinds are filled.
    pub up_to: GapKind,
    /// Whether it is to tell if an incident is over, and not if one opens.
    pub holds: bool,
    /// These sites, which are in order, get nothing.
    pub except: &'a [SiteId],
}

/// The gaps of one round, for all its keys.
pub(super) struct Absences<'a> {
    pub rule: &'a Rule,
    pub tick: Tick,
    pub lease_ticks: u64,
    /// In order.
    pub sites: Rc<[Absent<'a>]>,
    /// If the sums of every site at hand begin late, as those of a new rule do: the place of a typical one in `sites`.
    young: Option<usize>,
    pub fires_on_silence: bool,
    /// Whether every site at hand has been away within its window, so that none shows how a total has fallen.
    pub are_all_refilling: bool,
    /// The sites at hand whose processes have only just started, each with its stand-in from before.
    pub restarted: Rc<[(Return, &'a StandIn)]>,
    /// The sites at hand that have lately been down, each with that time and its stand-in from before.
    pub downtimes: Rc<[(SiteId, Gaps, &'a StandIn)]>,
    /// The sites that have [never been heard](super::never_heard), and are not just restarting, in order.
    pub given_up: Rc<[SiteId]>,
    /// With what a harmless record adds to its margin.
    zone: OnceCell<Option<(DefaultZone, f64)>>,
    recovery_zone: OnceCell<Option<DefaultZone>>,
    /// The sites in the cut, in order, each with its own sums once they have been asked for.
    parts: Rc<[(SiteId, OnceCell<Rows>)]>,
    part_of: &'a dyn Fn(SiteId) -> Rows,
}

/// Those that statuses go by, and the same with the sites that have only just left on maintenance, if any has. Pages go by both.
pub(super) type BothAbsences<'a> = (&'a Absences<'a>, Option<&'a Absences<'a>>);

impl<'a> Absences<'a> {
    /// `part_of` gives the sums of one of the sites `at_hand`.
    pub fn new(
        rule: &'a Rule,
        (tick, lease_ticks): (Tick, u64),
        sites: Vec<Absent<'a>>,
        at_hand: &[SiteId],
        part_of: &'a dyn Fn(SiteId) -> Rows,
    ) -> Self {
        let is_short = |nth: &usize| !sites[*nth].is_missing() && sites[*nth].kind() == GapKind::Unseen;
        let mut short = Vec::from_iter((0..sites.len()).filter(is_short));
        let uncovered = |nth: &usize| sites[*nth].uncovered.iter().map(|it| it.unseen).sum::<f64>();
        short.sort_by(|a, b| uncovered(a).total_cmp(&uncovered(b)));
        let was_heard = |it: &Absent<'_>| {
            it.stand_in.is_some() && matches!(&it.lack, Lack::Gaps(gaps) if gaps.has(&Caveat::LostInput))
        };
        let known = short.iter().filter(|nth| was_heard(&sites[**nth])).count();
        let are_young = short.len() == at_hand.len() && 2 * known < short.len();
        Self {
            rule,
            tick,
            lease_ticks,
            young: are_young.then(|| short[short.len() / 2]),
            fires_on_silence: fires_on_silence(rule),
            are_all_refilling: false,
            restarted: Rc::default(),
            downtimes: Rc::default(),
            given_up: Rc::default(),
            recovery_zone: OnceCell::new(),
            sites: sites.into(),
            zone: OnceCell::new(),
            parts: at_hand.iter().map(|site| (*site, OnceCell::new())).collect(),
            part_of,
        }
    }

    /// The same for a key that has a limit of its own.
    pub fn under<'b>(&self, rule: &'b Rule) -> Absences<'b>
    where
        'a: 'b,
    {
        let (sites, parts) = (self.sites.clone(), self.parts.clone());
        Absences {
            rule,
            sites,
            parts,
            restarted: self.restarted.clone(),
            downtimes: self.downtimes.clone(),
            given_up: self.given_up.clone(),
            recovery_zone: OnceCell::new(),
            zone: OnceCell::new(),
            fires_on_silence: fires_on_silence(rule),
            ..*self
        }
    }

    pub fn get(&self, site: SiteId) -> Option<&Absent<'a>> {
        self.sites.binary_search_by_key(&site, |it| it.site).ok().map(|nth| &self.sites[nth])
    }

    pub fn at_hand(&self) -> impl Iterator<Item = SiteId> {
        self.parts.iter().map(|(site, _)| *site)
    }

    pub fn is_at_hand(&self, site: SiteId) -> bool {
        self.parts.binary_search_by_key(&site, |(site, _)| *site).is_ok()
    }

    pub fn part(&self, site: SiteId, key: KeyId) -> Option<&[i128]> {
        let nth = self.parts.binary_search_by_key(&site, |(site, _)| *site).ok()?;
        self.parts[nth].1.get_or_init(|| (self.part_of)(site)).get(key)
    }

    /// A key's sums less the parts of some sites. `None` if one of those is at hand, and its part is not known.
    pub fn without(&self, key: KeyId, sums: &[i128], sites: &[SiteId]) -> Option<Vec<i128>> {
        let mut at_hand = sites.iter().filter(|site| self.is_at_hand(**site));
        at_hand.try_fold(sums.to_vec(), |rest, site| Some(super::difference(&rest, self.part(*site, key)?)))
    }

    /// A key's sums with the sites that have just returned as they were before, if any of those had the key. Their
    /// shippers may have yet to send what they have kept meanwhile. One that was paused shows that only by its smaller sums.
    pub fn before_restarts(&self, key: KeyId, sums: &[i128]) -> Option<Vec<i128>> {
        let mut before = None;
        for (back, stand_in) in self.restarted.iter().filter(|(_, it)| it.is_fresh_at(self.tick)) {
            let Some((old, new)) = stand_in.word.sums.get(key).zip(self.part(back.site, key)) else {
                continue;
            };
            if !back.has_restarted && self.rule.condition.statistic.is_per_record() {
                // One that was only cut off has as many records as before, whatever has become of their value.
                let [had, has] = [old, new].map(|sums| self.rule.condition.count(sums) as f64);
                if has < had {
                    add_scaled(
                        self.rule,
                        before.get_or_insert_with(|| sums.to_vec()),
                        old,
                        repeat(1.0 - has / had),
                    );
                }
                continue;
            }
            if !back.has_restarted
                && new.iter().zip(old).all(|(new, old)| new.unsigned_abs() >= old.unsigned_abs())
            {
                continue;
            }
            let rest = super::difference(before.as_deref().unwrap_or(sums), new);
            before = Some(super::add_up(sums.len(), [&rest[..], old]));
        }
        before
    }

    /// What stands in for one site's gaps, unless it has no stand-in for the key, or that has run out.
    pub fn stand_in(&self, absent: &Absent<'_>, key: KeyId, filling: Filling<'_>) -> Option<Vec<i128>> {
        let is_at_fault = filling.movers.iter().any(|it| it.site == absent.site && it.part > 0);
        let aged_at = if absent.had_left_by(filling.aged_at) { self.tick } else { filling.aged_at };
        let (rule, aged_at) = (self.rule, if is_at_fault { absent.stand_in?.since } else { aged_at });
        let stand_in = absent.stand_in.filter(|stand_in| stand_in.counts_at(rule, aged_at))?;
        let row = if filling.holds { stand_in.word.holding() } else { &stand_in.word.sums }.get(key)?;
        let refused = |it: &Uncovered, window| match &absent.lack {
            // A site may have been refusing records for a while before it knew, and its last word lacks those.
            Lack::Gaps(gaps) if filling.up_to == GapKind::Refused && stand_in.word.gaps.is_empty() => {
                it.refused * (1.0 + stretch(gaps.uncovered(window, stand_in.word.tick).refused))
            }
            _ if filling.up_to == GapKind::Refused => it.refused,
            _ => 0.0,
        };
        let parts = (absent.uncovered.iter().zip(&rule.windows))
            .zip(stand_in.weights_at(rule, aged_at))
            .map(|((it, window), most)| most.min(it.unseen + at_worst(refused(it, *window), row)));
        let mut sums = vec![0; row.len()];
        add_scaled(rule, &mut sums, row, parts);
        Some(sums)
    }

    /// Each site that may only be restarting, if nothing tells how many records it has. A takeover or an edit has lost
    /// its stand-in, or it was only a witness for the key, and it has no covered part to go by.
    pub fn unknown_shares(&self, key: KeyId) -> impl Iterator<Item = SiteId> {
        let lacks_key = move |it: &StandIn| it.word.may_lack_keys && it.word.sums.get(key).is_none();
        let unknown = self.sites.iter().filter(move |absent| absent.stand_in.is_none_or(lacks_key));
        let is_recent = |absent: &&Absent<'_>| match &absent.lack {
            Lack::Missing(since)
                if absent.departure.is_none() && self.given_up.binary_search(&absent.site).is_ok() =>
            {
                self.tick < *since + self.lease_ticks
            }
            Lack::Missing(since) => {
                self.tick < absent.departure.map_or(*since, |it| it.missed) + ABSENCE_TICKS
            }
            Lack::Gaps(gaps) => gaps.iter().any(|gap| gap.cause == Caveat::LostInput && self.is_recent(gap)),
        };
        unknown.filter(is_recent).map(|it| it.site)
    }

    /// Whether a missing site had records of a key that fires on silence. It is then known, although no site at hand knows it.
    pub fn has_taken_along(&self, key: KeyId) -> bool {
        let mut rows = self
            .sites
            .iter()
            .filter(|it| it.is_missing() && !self.has_forgotten(it))
            .filter_map(|it| it.stand_in?.word.sums.get(key));
        self.fires_on_silence && !self.parts.is_empty() && rows.any(|sums| sums.iter().any(|sum| *sum != 0))
    }

    /// Whether a site has been missing for so long that it would have forgotten every key that it had.
    pub fn has_forgotten(&self, absent: &Absent<'_>) -> bool {
        absent.is_missing()
            && absent.stand_in.is_some_and(|it| self.tick >= it.since + memory_ticks(self.rule))
    }

    /// Shippers take a while to find a site that has come back on a new disk.
    fn is_recent(&self, gap: &Gap) -> bool {
        self.tick < gap.through + self.lease_ticks
    }

    /// What fills the gaps of a site at hand that has no stand-in: more of what it has.
    pub fn stretched(&self, absent: &Absent<'_>, key: KeyId, filling: Filling<'_>) -> Option<Vec<i128>> {
        let fills_refused = filling.up_to == GapKind::Refused;
        (absent.kind() == GapKind::Unseen || fills_refused).then_some(())?;
        // A site that had vouched for nothing under a key may never have had it. Its few records since must not hide a failure.
        let lacked_key = |it: &StandIn| it.word.sums.get(key).is_none() && it.word.floors.get(key).is_none();
        let is_new_key = self.rule.condition.statistic.is_per_record()
            && matches!(&absent.lack, Lack::Gaps(gaps) if gaps.has(&Caveat::LostInput))
            && absent.stand_in.is_some_and(lacked_key);
        (filling.holds || !is_new_key).then_some(())?;
        let part = self.part(absent.site, key)?;
        let refused = |it: &Uncovered| if fills_refused { at_worst(stretch(it.refused), part) } else { 0.0 };
        let times = |it: &Uncovered| stretch(it.unseen) + refused(it);
        let mut sums = vec![0; part.len()];
        add_scaled(self.rule, &mut sums, part, absent.uncovered.iter().map(times));
        Some(sums)
    }

    /// A key's presumed sums.
    pub fn presume(&self, key: KeyId, seen: &[i128], filling: Filling<'_>) -> Vec<i128> {
        let (rule, mut sums) = (self.rule, seen.to_vec());
        // Records that are only imagined at the other sites are no failure elsewhere.
        if let Some(typical) = self.young.filter(|_| filling.except.is_empty() || self.fires_on_silence) {
            self.stretch_young(&mut sums, &self.sites[typical]);
        }
        let mut filled = vec![0; sums.len()];
        let is_filled = |it: &&Absent<'_>| {
            filling.except.binary_search(&it.site).is_err() && (it.is_missing() || self.young.is_none())
        };
        for absent in self.sites.iter().filter(is_filled) {
            if let Some(stand_in) = self.stand_in(absent, key, filling) {
                add_scaled(rule, &mut filled, &stand_in, repeat(1.0));
            } else if let Some(stretched) = self.stretched(absent, key, filling) {
                add_scaled(rule, &mut sums, &stretched, repeat(1.0));
            }
        }
        let falls = self.falls(key, &sums, filling.aged_at).unwrap_or_default();
        add_scaled(rule, &mut sums, &filled, falls.into_iter().chain(repeat(1.0)));
        sums
    }

    /// The `presumed` sums of a total with the records that sites on new disks are still due. Their stand-ins shrink with
    /// every tick, while their records come in batches.
    pub fn with_next_batches(&self, key: KeyId, mut presumed: Vec<i128>) -> Vec<i128> {
        let is_refilling = |it: &&Absent<'_>| {
            !self.rule.condition.statistic.is_per_record()
                && matches!(&it.lack, Lack::Gaps(gaps) if gaps.has(&Caveat::LostInput))
        };
        for absent in self.sites.iter().filter(is_refilling) {
            let had = absent.stand_in.and_then(|it| it.word.sums.get(key));
            let Some((had, has)) = had.zip(self.part(absent.site, key)) else { continue };
            let each = had.iter().zip(has).zip(absent.uncovered.iter().zip(&self.rule.windows));
            let due = each.map(|((&had, &has), (it, window))| {
                let lacking = 1.0 - it.unseen - has as f64 / had as f64;
                lacking.max(0.0).min((PROMISE_MS / TICK_MS) as f64 / window.ticks as f64)
            });
            add_scaled(self.rule, &mut presumed, had, due);
        }
        presumed
    }

    /// The `seen` sums of a new rule if nothing has changed between its windows: each sum is like the same one in the window
    /// that is covered best. A formula for a change either way is across with too few records and with too many, but not with these.
    pub fn as_if_steady(&self, seen: &[i128]) -> Option<Vec<i128>> {
        let (uncovered, windows) = (&self.sites[self.young?].uncovered, &self.rule.windows);
        windows.iter().any(|window| *window != windows[0]).then_some(())?;
        let keys = self.rule.sum_keys();
        let like = |nth: usize| {
            let twins = (0..seen.len()).filter(|it| keys.get(*it) == keys.get(nth));
            let best =
                twins.min_by(|a, b| uncovered[*a].unseen.total_cmp(&uncovered[*b].unseen)).unwrap_or(nth);
            let lengths = windows[nth].ticks as f64 / windows[best].ticks as f64;
            (seen[best], lengths * (1.0 + stretch(uncovered[best].unseen)))
        };
        let (best, times): (Vec<_>, Vec<_>) = (0..seen.len()).map(like).unzip();
        let mut sums = vec![0; seen.len()];
        add_scaled(self.rule, &mut sums, &best, times.into_iter());
        Some(sums.into_iter().zip(seen).map(|(guess, seen)| guess.max(*seen)).collect())
    }

    /// Whether the `seen` sums of a new rule are across, and yet cover so little that the rest of the window could undo that.
    pub fn is_too_young(&self, seen: &[i128]) -> bool {
        let Some(typical) = self.young.map(|nth| &self.sites[nth]) else { return false };
        let brief = self.rule.windows.iter().zip(&typical.uncovered).filter(|it| is_brief(*it));
        let Some(unseen) = brief.map(|(_, it)| it.unseen).reduce(f64::max) else { return false };
        let (condition, excess) = (&self.rule.condition, excess_under(&self.rule.condition));
        if !condition.statistic.is_per_record() {
            // A band is across with too few records and with too many, and not between.
            let [few, more, most] = [1.0, 2.0, UNKNOWN_TIMES * UNKNOWN_TIMES].map(|times| {
                let (mut sums, some) =
                    (seen.to_vec(), Vec::from_iter(seen.iter().map(|it| if *it == 0 { 1 } else { *it })));
                let times = typical.uncovered.iter().map(|it| if it.unseen > 0.0 { times } else { 0.0 });
                add_scaled(self.rule, &mut sums, &some, times);
                excess(&sums)
            });
            return more < few && few < most;
        }
        // A field that has only just been declared is in a handful of records. Those count if they are further across than
        // chance would take them, or if the window would be across with all its earlier records at their `best`.
        let best = match condition.limit {
            Limit::Below(limit) if (0.0..=1.0).contains(&limit) => 1.0 - limit,
            Limit::Above(limit) | Limit::Below(limit) => limit.abs(),
        };
        let records = condition.count(seen) as f64;
        // A share's variance follows from its limit. Any other value is taken to vary by no more than that limit.
        let chance = if best <= 1.0 {
            STANDARD_ERRORS * ((best / records).sqrt() + 1.0 / records)
        } else {
            best / records.sqrt()
        };
        matches!(&typical.lack, Lack::Gaps(gaps) if matches!(gaps.flaw(), Some(Caveat::LacksField(_))))
            && excess(seen).is_some_and(|excess| excess < chance.min(best * stretch(unseen)))
    }

    fn stretch_young(&self, sums: &mut [i128], typical: &Absent<'_>) {
        let is_total = !self.rule.condition.statistic.is_per_record();
        let windows = || self.rule.windows.iter().zip(&typical.uncovered);
        let is_brief = |it| is_total && is_brief(it);
        // Records come in batches, so a sum that is 0 over a few seconds says nothing of the rest.
        let covered = Vec::from_iter(
            sums.iter().zip(windows()).map(|(sum, it)| if *sum == 0 && is_brief(it) { 1 } else { *sum }),
        );
        let times = windows().map(|it| {
            if is_brief(it) {
                UNKNOWN_TIMES / (1.0 - it.1.unseen).max(1.0 / it.0.ticks as f64)
            } else {
                stretch(it.1.unseen)
            }
        });
        add_scaled(self.rule, sums, &covered, times);
    }

    /// For each sum, the part of it that the sites at hand have kept since the stand-ins were heard. A total's
    /// stand-ins fall as much, or else a site that is restarting would hide an outage everywhere.
    fn falls(&self, key: KeyId, at_hand: &[i128], aged_at: Tick) -> Option<Vec<f64>> {
        if self.are_all_refilling {
            return None;
        }
        self.sites.iter().find(|absent| absent.stand_in.is_some_and(|it| !it.word.totals.is_empty()))?;
        // A site that has lost most of its window has few records for that reason alone.
        let is_blank = |absent: &Absent<'_>| absent.uncovered.iter().any(|it| it.unseen > 0.5);
        self.at_hand().find(|site| self.young.is_some() || !self.get(*site).is_some_and(is_blank))?;
        let unseen = self.sites.iter().filter(|absent| absent.kind() == GapKind::Unseen);
        let stand_ins = unseen.filter_map(|absent| {
            Some((absent, absent.stand_in?, absent.stand_in?.word.part_of_totals(key)?))
        });
        let counted =
            stand_ins.clone().map(|(_, stand_in, _)| stand_in).filter(|it| it.counts_at(self.rule, aged_at));
        // Only the oldest totals are sure to have all the others.
        let first = counted.min_by_key(|it| it.word.totals_tick.min(it.since))?;
        let total = first.word.totals.get(key)?;
        let mut expected = total.to_vec();
        for (absent, stand_in, sums) in
            stand_ins.filter(|(_, it, _)| it.since >= first.word.totals_tick.min(first.since))
        {
            let has_just_returned =
                matches!(&absent.lack, Lack::Gaps(gaps) if gaps.iter().any(|gap| self.is_recent(gap)));
            let least = if stand_in.is_fresh_at(self.tick) || has_just_returned { 1.0 } else { 0.0 };
            let parts = absent.uncovered.iter().map(|it| -it.unseen.max(least));
            add_scaled(self.rule, &mut expected, sums, parts);
        }
        // Records that a site has turned away did come, so they show no fall at any other site.
        let mut at_hand = at_hand.to_vec();
        for absent in self.sites.iter().filter(|it| it.kind() == GapKind::Refused) {
            let filling =
                Filling { aged_at, movers: &[], up_to: GapKind::Refused, holds: false, except: &[] };
            let refused = self.stand_in(absent, key, filling).unwrap_or_default();
            add_scaled(self.rule, &mut at_hand, &refused, repeat(1.0));
        }
        Some(parts_kept(&at_hand, &expected, total))
    }

    /// The missing sites that left only a debt under a key, if its presumed sums are back by less than those debts.
    pub fn debtors(&self, key: KeyId, seen: &[i128], filling: Filling<'_>) -> Vec<SiteId> {
        let debt = |absent: &Absent<'_>| {
            let stand_in = absent.stand_in.filter(|it| it.word.sums.get(key).is_none())?;
            let floor = stand_in.word.floors.get(key)?[0];
            let aged_at = if absent.had_left_by(filling.aged_at) { self.tick } else { filling.aged_at };
            let debt = -floor * stand_in.weights_at(self.rule, aged_at).fold(0.0, f64::max);
            (debt > 0.0).then_some((absent.site, debt))
        };
        let (sites, debts): (Vec<_>, Vec<_>) =
            self.sites.iter().filter(|it| it.is_missing()).filter_map(debt).unzip();
        let is_short =
            |zone: &DefaultZone| zone.margin(1.0, &self.presume(key, seen, filling)) < debts.iter().sum();
        let zone = || self.recovery_zone.get_or_init(|| Goal::limit_for(self.rule, true).default_zone());
        if !sites.is_empty() && zone().as_ref().is_some_and(is_short) { sites } else { Vec::new() }
    }

    /// Whether the floors that absent sites last kept under a key, whose sums they never sent, make up for these sums.
    pub fn do_floors_cover(&self, key: KeyId, sums: &[i128], except: &[SiteId]) -> bool {
        let floor = |absent: &Absent<'_>| {
            let stand_in = absent.stand_in.filter(|_| except.binary_search(&absent.site).is_err())?;
            let weight = stand_in.weights_at(self.rule, self.tick).fold(absent.uncovered[0].unseen, f64::min);
            Some(stand_in.word.floors.get(key)?[0].max(0.0) * weight)
        };
        self.is_covered_by(self.sites.iter().filter_map(floor).sum(), sums)
    }

    /// The same for the sites that have just returned with fewer records of it than their floors had stood for.
    pub fn do_returns_cover(&self, key: KeyId, sums: &[i128]) -> bool {
        let lacking = |(back, stand_in): &(Return, &StandIn)| {
            let floor = stand_in.word.floors.get(key).filter(|_| stand_in.is_fresh_at(self.tick))?[0];
            let has = self.part(back.site, key).map_or(0, |part| self.rule.condition.count(part));
            Some((floor - has as f64).max(0.0))
        };
        self.rule.condition.statistic.is_per_record()
            && self.is_covered_by(self.restarted.iter().filter_map(lacking).sum(), sums)
    }

    /// Whether so many harmless records would take these sums back.
    fn is_covered_by(&self, floors: f64, sums: &[i128]) -> bool {
        let condition = &self.rule.condition;
        let zone = || Some((condition.default_zone()?, condition.key_zones()?.harmless_record()));
        floors > 0.0
            && self
                .zone
                .get_or_init(zone)
                .as_ref()
                .is_some_and(|(zone, record)| zone.margin(1.0, sums) + floors * record >= 0.0)
    }
}

/// For each sum, the part that some sites have `now` of what they had `before`, when all sites had `total`. It is 1 where
/// that tells nothing of the others.
pub(super) fn parts_kept(now: &[i128], before: &[i128], total: &[i128]) -> Vec<f64> {
    let kept = |((&now, &before), &total): ((&i128, &i128), &i128)| {
        // Negative records are no part of a total that could fall with the rest.
        let is_telling = (1..=total).contains(&before) && before as f64 >= TELLING_PART * total as f64;
        if is_telling { (now as f64 / before as f64).clamp(0.0, 1.0) } else { 1.0 }
    };
    now.iter().zip(before).zip(total).map(kept).collect()
}

/// Whether sums cover under [`ABSENCE_TICKS`] of a window, and not all of it.
fn is_brief((window, it): (&safezone_rules::Window, &Uncovered)) -> bool {
    it.unseen > 0.0 && (1.0 - it.unseen) * (window.ticks as f64) < ABSENCE_TICKS as f64
}

/// How many times these `sums` a site is taken to have refused, if so many are `likely`. Refused records only ever hold an
/// incident, so the guess errs high, and no sum rounds to nothing.
fn at_worst(likely: f64, sums: &[i128]) -> f64 {
    let least = sums.iter().map(|sum| sum.unsigned_abs()).filter(|sum| *sum > 0 && likely > 0.0).min();
    least.map_or(0.0, |least| (2.0 * likely).max(1.0 / least as f64))
}
