//! One key's seen value at one round, and its value with the last words of the sites that the round lacks.

use std::borrow::Cow;
use std::cell::{LazyCell, OnceCell};
use std::iter::repeat;

use itertools::{Either, Itertools, izip};
use safezone_rules::Rule;
use safezone_zones::{Finding, KeyZones, Limit, Undefined};

use super::absences::{Absent, Lacks, Run};
use super::comeback::{Comeback, say_too_little};
use super::machine::first_opened;
use super::ranges::Zones;
use crate::message::Goal;
use crate::monitor::parts::Crowded;
use crate::monitor::parts::alone::{Total, recount};
use crate::monitor::parts::evidence::{excess_under, fires_on_silence};
use crate::monitor::parts::rows::{KeyId, add_scaled, is_negative, stretch};
use crate::store::Track;
use crate::sums::{add_up, difference};
use crate::{Bounds, Cut, SiteId, Tick};

/// What the rest of a window may add to a sum: from one record to more than any window holds.
const AMOUNTS: [i128; 4] = [1, 1 << 20, 1 << 40, 1 << 62];

/// So many records of a key may be waiting at a site whose table has grown well past its bound.
const WAITING_RECORDS: u64 = 64 * Bounds::BUSY_RECORDS;

/// Where a value lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::monitor) enum Level {
    /// Back past `recover_at`, or else the limit.
    Back,
    /// Enough to keep an incident open, and not to open one.
    Between,
    Across,
}

/// One key at one round.
#[derive(Clone)]
pub(in crate::monitor) struct Values<'a> {
    /// With the key's own limit.
    pub rule: &'a Rule,
    pub lacks: &'a Lacks<'a>,
    pub run: Run,
    pub key: KeyId,
    pub sums: &'a [i128],
    /// What those say of the rule's limit.
    pub finding: Finding,
    /// A key that no site has heard of is not across, whatever its sums are.
    pub is_known: bool,
    /// Whether only a missing site has.
    pub is_deserted: bool,
    /// The sites that have had no room for it, and since when.
    pub crowded: (&'a Crowded, Tick),
    /// It has had a finding without each site whose [absence](Absent::serial) is no later than this.
    pub met: u64,
    /// Its sums at its last cut, and that cut.
    pub last: Option<(&'a [i128], &'a Cut)>,
    /// See [`Self::have_others_worsened`].
    pub has_worsened: bool,
    /// The sites of its run that have a last word of it.
    pub words: OnceCell<Vec<(&'a Absent<'a>, Word<'a>)>>,
}

/// What a site last said of one key.
#[derive(Clone, Copy)]
pub(in crate::monitor) enum Word<'a> {
    Sums(&'a [i128]),
    /// See [`LastWord::floors`](crate::monitor::parts::LastWord::floors).
    Floor(f64),
}

/// What fills the holes of a site that is back, where its last word still may.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Prefer {
    Words,
    Records,
}

/// The two values.
impl<'a> Values<'a> {
    pub fn tick(&self) -> Tick {
        self.lacks.tick
    }

    /// A rule without groups has no level while it has no value.
    fn level(&self, sums: &[i128], track: &Track) -> Option<Level> {
        let keeps_firing = || matches!(Goal::limit_for(self.rule, true).judge(sums), Finding::Across(_));
        match if sums == self.sums { self.finding } else { self.rule.condition.judge(sums) } {
            Finding::Across(_) => Some(Level::Across),
            Finding::Safe(_) if self.rule.recover_at.is_some() && keeps_firing() => Some(Level::Between),
            Finding::Safe(_) => Some(Level::Back),
            Finding::Undefined(_) if !self.rule.is_grouped() => None,
            // A group that has its records and loses its value has not been seen to be back. All of its requests may be failing.
            Finding::Undefined(why) if track.incident.is_some() && why != Undefined::TooFewRecords => {
                Some(Level::Between)
            }
            Finding::Undefined(_) => Some(Level::Back),
        }
    }

    pub fn seen(&self, track: &Track) -> Option<Level> {
        match self.level(self.sums, track) {
            Some(Level::Between | Level::Across) if self.has_no_site() => None,
            Some(_) if !self.is_known => Some(Level::Back),
            seen => seen,
        }
    }

    /// Whether the records at hand are across without those of some sites.
    pub fn is_across_without(&self, track: &Track, except: &[SiteId]) -> bool {
        self.level(&self.sums_without(except), track) == Some(Level::Across)
    }

    fn sums_without(&self, except: &[SiteId]) -> Vec<i128> {
        let parts = except.iter().filter_map(|site| self.lacks.part(*site, self.key));
        let mut sums = parts.fold(self.sums.to_vec(), |sums, part| difference(&sums, &part));
        if self.rule.is_distinct() && sums != self.sums {
            let others =
                self.lacks.at_hand.iter().copied().filter(|it| !except.contains(it) && !self.is_crowded(*it));
            recount(&mut sums, self.sums, (self.lacks.count_over)(self.key, &Vec::from_iter(others)));
        }
        sums
    }

    /// Rule 1, with neither the records nor the last words of the sites in `except`.
    pub fn filled(&self, track: &Track, except: &[SiteId]) -> Option<Level> {
        self.filled_as(track, except, Prefer::Records)
    }

    pub fn is_filled_back(&self, track: &Track) -> bool {
        let is_back = |prefer| self.filled_as(track, &[], prefer) <= Some(Level::Back);
        let mut all = self.absent().chain(self.returned());
        is_back(Prefer::Records)
            || (all.any(|it| it.comeback > Comeback::NotYet && it.word.is_some()) && is_back(Prefer::Words))
    }

    /// Rule 1: whether a site's own sums fill its holes. Once its comeback is complete, its last word counts only while those
    /// are long, and during an incident only if that was open as it left.
    fn speaks_for_itself(&self, absent: &'a Absent<'a>, track: &Track, prefer: Prefer) -> bool {
        let word = match (absent.comeback, absent.word) {
            (Comeback::NotYet, _) => return false,
            (Comeback::Recent, _) => self.words_of(absent).next(),
            (Comeback::Complete, None) => None,
            (Comeback::Complete, Some(last)) if track.incident.is_none() && absent.has_long_holes => {
                let has_word = self.words_of(absent).next().is_some();
                let has_none = || {
                    self.lacks
                        .part(absent.site, self.key)
                        .is_some_and(|own| self.rule.condition.count(&own) == 0)
                };
                return match prefer {
                    Prefer::Words => !has_word && last.may_lack(self.key),
                    // A customer that sends in batches may have had no records since.
                    Prefer::Records => !(has_word && absent.is_just_back && has_none()),
                };
            }
            (Comeback::Complete, _) => {
                self.words_of(absent).next().filter(|_| self.has_left_during(absent, track))
            }
        };
        let says_enough = |word| {
            let had = match word {
                Word::Sums(sums) => self.rule.condition.count(sums) as f64,
                Word::Floor(floor) => self.zones().of_limit.as_ref().map_or(0.0, |it| -floor / it.unit()),
            };
            let expected = had * (1.0 - absent.weights(self.run, false)[0]);
            self.lacks
                .part(absent.site, self.key)
                .is_some_and(|own| !say_too_little(self.rule, &own, expected))
        };
        let may_end = prefer == Prefer::Records && track.incident.is_some() && !absent.lacks_a_window;
        word.is_none_or(|word| may_end && says_enough(word))
    }

    fn filled_as(&self, track: &Track, except: &[SiteId], prefer: Prefer) -> Option<Level> {
        if let Some(level) = except.is_empty().then(|| self.level_of_range(track)).flatten() {
            return Some(level);
        }
        let Some((sums, floors)) = self.fill(track, except, prefer) else { return Some(Level::Back) };
        let level = self.level(&sums, track);
        let [debts, credits] =
            [-1.0, 1.0].map(|sign| floors.iter().map(|it| (sign * it).max(0.0)).sum::<f64>());
        let is_covered =
            || self.zones().of_limit.as_ref().is_some_and(|it| covers(it, it.calm(1.0, &sums), credits));
        let is_in_debt = || self.zones().of_recovery.as_ref().is_some_and(|it| it.margin(1.0, &sums) < debts);
        match level {
            Some(Level::Across) if credits > 0.0 && is_covered() => Some(Level::Between),
            Some(Level::Back) if debts > 0.0 && is_in_debt() => Some(Level::Between),
            level => level,
        }
    }

    /// Whether that is across, and a rule that has only just begun has seen enough to say so. No word lasts for a new incident.
    pub fn is_filled_across(&self, track: &Track, except: &[SiteId]) -> bool {
        let is_across = |prefer| self.filled_as(&Track::default(), except, prefer) == Some(Level::Across);
        // A backlog with no dates counts as it arrives, and would dilute a failure elsewhere if it were stretched too.
        let is_across = is_across(Prefer::Records)
            || self.returned().any(|it| it.has_long_holes) && is_across(Prefer::Words);
        (is_across || self.goes_on_without_excused(track, except))
            && !self.is_too_young()
            && !self.may_be_tilted(track)
    }

    /// The filled sums, and the floors that add to their margin. `None` if no site that counts knows the key.
    fn fill(&self, track: &Track, except: &[SiteId], prefer: Prefer) -> Option<(Vec<i128>, Vec<f64>)> {
        let (mut sums, mut floors, mut is_known) = (self.sums_without(except), Vec::new(), self.is_known);
        let has_some = except.iter().any(|site| self.lacks.is_at_hand(*site));
        // A total that fires on silence is across without any site, so such a crossing is no other's.
        if !except.is_empty() && (self.is_deserted || has_some) && fires_on_silence(self.rule) {
            return None;
        }
        let speaks = |it: &'a Absent<'a>| self.speaks_for_itself(it, track, prefer);
        let is_stretched = |it: &&'a Absent<'a>| !is_in(except, it) && (speaks(it) || self.is_evened(it));
        self.absent().filter(is_stretched).for_each(|it| self.even_out(&mut sums, it));
        let kept = self.returned().filter(|it| !speaks(it));
        let kept = Vec::from_iter(kept.flat_map(|it| repeat(it).zip(self.words_of(it))));
        if let Some(young) = self.lacks.young(self.run) {
            let covered = sums.clone();
            add_scaled(self.rule, &mut sums, &covered, young.uncovered.iter().copied().map(stretch));
        }
        let is_low = !self.words().is_empty() && fires_on_silence(self.rule);
        let (others, mut total) = (OnceCell::new(), Total::of(sums));
        for (absent, word) in
            self.words().iter().chain(&kept).filter(|(it, _)| !is_in(except, it) && !speaks(it))
        {
            // Rule 4.
            let has_run_out = absent.has_run_out && (is_low || !self.has_left_during(absent, track));
            let weights = absent.weights(self.run, has_run_out);
            let most = weights.iter().copied().fold(0.0, f64::max);
            match *word {
                Word::Sums(_) if self.lacks_its_past(absent) => {}
                Word::Sums(_) if is_low && self.have_others_halved(absent, &others) => {}
                Word::Sums(word) => {
                    let alone = self.lacks.alone.get(&(absent.site, self.key)).filter(|_| absent.is_missing);
                    total.add(self.rule, word, weights, alone.copied());
                }
                // A floor is of all windows together, and the hole of a site that is stretched has been filled.
                Word::Floor(_) if !absent.is_missing && most < 1.0 && self.is_evened(absent) => {}
                Word::Floor(floor) => floors.push(floor * most),
            }
            is_known |= most > 0.0;
        }
        let mut sums = total.into_sums();
        self.returned().filter(is_stretched).for_each(|it| self.even_out(&mut sums, it));
        is_known.then_some((sums, floors))
    }

    /// Whether a site's hole has reached a window of the past, of which its last word has nothing.
    fn lacks_its_past(&self, absent: &'a Absent<'a>) -> bool {
        let Some(Word::Sums(word)) = self.words_of(absent).next().filter(|_| !absent.is_missing) else {
            return false;
        };
        let each = izip!(&self.rule.windows, absent.weights(self.run, false), word);
        let past = each.filter(|(window, weight, _)| window.offset_ticks > 0 && **weight > 0.0);
        past.map(|(.., sum)| *sum).all_equal_value() == Ok(0)
    }

    /// Whether a site's hole tilts a comparison of windows, and it has no last sums to fill that with.
    fn is_evened(&self, absent: &'a Absent<'a>) -> bool {
        let has_sums = || matches!(self.words_of(absent).next(), Some(Word::Sums(_)));
        !self.rule.windows.iter().all_equal() && (!has_sums() || self.lacks_its_past(absent))
    }

    /// Stretches a site's part of some sums over its holes. One that lacks a whole window is left out of every window.
    fn even_out(&self, sums: &mut Vec<i128>, absent: &Absent<'_>) {
        let Some(own) = self.lacks.part(absent.site, self.key) else { return };
        let uncovered = absent.weights(self.run, absent.has_run_out);
        if absent.lacks_a_window || uncovered.iter().any(|part| *part >= 1.0) {
            *sums = difference(sums, &own);
        } else {
            add_scaled(self.rule, sums, &own, uncovered.iter().copied().map(stretch));
        }
    }

    /// The level of the filled value, if all of its range is across or all is back. That spares a look at each site.
    fn level_of_range(&self, track: &Track) -> Option<Level> {
        let has_range = self.is_known && self.run != Run::Whole && self.lacks.young(self.run).is_none();
        let range = self.lacks.ranges.of(self.key, self.sums).filter(|_| has_range)?;
        let (level, zones) = (self.level(&range.low, track)?, self.zones());
        let is_everywhere = match level {
            Level::Across => {
                let zones = zones.of_limit.as_ref()?;
                let is_across = match self.sums.len() {
                    1 => self.level(&range.high, track) == Some(level),
                    _ => range.least(|sums| zones.firing(1.0, sums)) > 0.0,
                };
                let may_be_covered =
                    || covers(zones, range.most(|sums| zones.calm(1.0, sums)), range.credits);
                is_across && !(range.credits > 0.0 && may_be_covered())
            }
            Level::Back => {
                let zone = zones.of_recovery.as_ref()?;
                range.least(|sums| zone.margin(1.0, sums)) >= range.debts
            }
            Level::Between => false,
        };
        is_everywhere.then_some(level)
    }

    fn zones(&self) -> Cow<'a, Zones> {
        self.lacks.ranges.zones(self.rule)
    }

    /// Whether the sites that lack nothing now had half of a total as this one left, and have lost half of that since.
    /// `others` keeps their sums, and what the rest had of the total, the last to leave first.
    fn have_others_halved(&self, absent: &Absent<'_>, others: &OnceCell<Others>) -> bool {
        let Some((word, total)) = absent.word.and_then(|it| Some((it, it.totals.get(self.key)?))) else {
            return false;
        };
        let (now, theirs) = others.get_or_init(|| self.others());
        let left_later = theirs.partition_point(|(since, _)| *since >= word.totals_tick.min(absent.left));
        let Some((_, theirs)) = theirs[..left_later].last() else { return false };
        let value = |sums: &[i128]| self.rule.condition.estimate(sums);
        let values = value(total).zip(value(&difference(total, theirs))).zip(value(now));
        self.lacks.at_hand.iter().any(|site| self.get(*site).is_none())
            && values.is_some_and(|((all, then), now)| then > 0.0 && 2.0 * then >= all && 2.0 * now < then)
    }

    /// Rule 4: whether the sites that lack nothing have doubled their value since a crossing's `onset`, or halved it under
    /// `below`. A site that comes or goes moves that value too, so the onset is then noted afresh.
    pub fn have_others_worsened(&self, onset: &mut Option<Box<Onset>>) -> bool {
        let whole = self.lacks.at_hand.len() - self.absent().filter(|it| !it.is_missing).count();
        let sites = (self.lacks.serial, whole, self.crowded.0.sites.len());
        let Some(now) = self.rule.condition.estimate(&self.others().0) else { return false };
        onset.take_if(|it| it.0 != sites);
        let then = onset.get_or_insert_with(|| Box::new((sites, now))).1;
        match self.rule.condition.limit {
            Limit::Above(limit) => then.max(limit) > 0.0 && now > 2.0 * then.max(limit),
            Limit::Below(limit) => then.min(limit) > 0.0 && 2.0 * now < then.min(limit),
        }
    }

    fn others(&self) -> Others {
        let at_hand = self.absent().filter_map(|it| self.lacks.part(it.site, self.key));
        let mut now = at_hand.fold(self.sums.to_vec(), |sums, part| difference(&sums, &part));
        self.returned().for_each(|it| self.even_out(&mut now, it));
        // A site at hand is taken for a part of every total. It may have been away, so a negative one is not taken out.
        let since = |it: &Absent<'_>| if self.lacks.is_at_hand(it.site) { Tick(u64::MAX) } else { it.left };
        let part = |it: &Absent<'_>| Some((since(it), it.word?.part_of_totals(self.key)?.to_vec()));
        let mut theirs = Vec::from_iter(self.absent().filter_map(part));
        theirs.retain(|(since, part)| *since < Tick(u64::MAX) || !is_negative(self.rule, part));
        theirs.sort_by_key(|(since, _)| std::cmp::Reverse(*since));
        for nth in 1..theirs.len() {
            theirs[nth].1 = add_up(now.len(), [&theirs[nth - 1].1[..], &theirs[nth].1]);
        }
        (now, theirs)
    }

    /// Whether a new rule has covered less than `unseen_for`, and the rest of its window could bring the value nearer to the limit.
    fn is_too_young(&self) -> bool {
        let Some(young) = self.lacks.young(self.run).filter(|it| it.is_brief) else { return false };
        self.may_come_nearer(|nth| young.uncovered[nth] > 0.0)
    }

    /// Whether the value is across only with sites that lack the past of one of its metrics, and that past could take it back.
    /// It is taken to have had nothing that the metric has not had since, such as a NaN.
    fn may_be_tilted(&self, track: &Track) -> bool {
        self.lacks.young(self.run).is_some_and(|young| {
            !young.tilted.is_empty()
                && self.may_come_nearer(|nth| young.lacks_metric[nth] && self.sums[nth] != 0)
                && !self.is_across_without(track, &young.tilted)
        })
    }

    /// Whether adding to the sums that pass a test could bring the value nearer to the limit.
    fn may_come_nearer(&self, is_open: impl Fn(usize) -> bool) -> bool {
        let open = Vec::from_iter((0..self.sums.len()).filter(|nth| is_open(*nth)));
        let excess = excess_under(&self.rule.condition);
        let comes_nearer = |(more, amount): (&[usize], i128)| {
            let mut sums = self.sums.to_vec();
            more.iter().for_each(|nth| sums[*nth] = sums[*nth].saturating_add(amount));
            excess(&sums) < excess(self.sums)
        };
        // A band is across with too few records and with too many, and not between.
        open.chunks(1).chain([&open[..]]).flat_map(|more| repeat(more).zip(AMOUNTS)).any(comes_nearer)
    }

    /// A status does not allow for sites on maintenance. But its wait of `for` goes on while the records that they have left
    /// in the window keep the value across.
    fn goes_on_without_excused(&self, track: &Track, except: &[SiteId]) -> bool {
        let mut excused = self.lacks.sites.iter().filter(|it| it.is_excused).peekable();
        if self.run == Run::Page || track.opening.is_none() || excused.peek().is_none() {
            return false;
        }
        let Some((mut sums, _)) = self.fill(track, except, Prefer::Words) else { return false };
        for absent in excused {
            let had = absent.word.and_then(|it| it.sums.get(self.key)).unwrap_or_default();
            add_scaled(self.rule, &mut sums, had, absent.left_behind(self.rule, self.tick()));
        }
        self.level(&sums, track) == Some(Level::Across)
    }
}

/// Whether so many harmless records make up for a `calm` margin.
fn covers(zones: &KeyZones, calm: f64, credits: f64) -> bool {
    calm * zones.unit() + credits * zones.harmless_record() >= 0.0
}

fn is_in(sites: &[SiteId], absent: &Absent<'_>) -> bool {
    sites.binary_search(&absent.site).is_ok()
}

/// What tells the sites that lacked nothing at a cut from any others, and their value.
pub(in crate::monitor) type Onset = ((u64, usize, usize), f64);

/// See [`Values::have_others_halved`].
type Others = (Vec<i128>, Vec<(Tick, Vec<i128>)>);

/// The sites that it lacks.
impl<'a> Values<'a> {
    fn absent(&self) -> impl Iterator<Item = &'a Absent<'a>> + use<'a> {
        let Lacks { sites, for_status, .. } = self.lacks;
        match self.run {
            Run::Page => Either::Left(sites.iter()),
            Run::Status => Either::Right(for_status.iter().map(move |nth| &sites[*nth])),
            Run::Whole => Either::Left([].iter()),
        }
    }

    fn returned(&self) -> impl Iterator<Item = &'a Absent<'a>> + use<'a> {
        if self.run == Run::Page { self.lacks.returned.iter() } else { [].iter() }
    }

    fn get(&self, site: SiteId) -> Option<&'a Absent<'a>> {
        self.lacks.get(site).filter(|it| it.counts_in(self.run))
    }

    /// Sums with a hole may have a floor beside them, which fills it.
    fn words_of(&self, absent: &'a Absent<'a>) -> impl Iterator<Item = Word<'a>> + use<'a> {
        let sums = absent.word.and_then(|it| it.sums.get(self.key));
        let floor = absent.word.and_then(|it| it.floor_of(self.key)).filter(|it| sums.is_none() || *it > 0.0);
        sums.map(Word::Sums).into_iter().chain(floor.map(Word::Floor))
    }

    pub fn words(&self) -> &[(&'a Absent<'a>, Word<'a>)] {
        self.words.get_or_init(|| self.absent().flat_map(|it| repeat(it).zip(self.words_of(it))).collect())
    }

    fn is_crowded(&self, site: SiteId) -> bool {
        self.crowded.0.sites.binary_search(&site).is_ok()
    }

    pub fn is_unseen(&self, site: SiteId) -> bool {
        self.is_crowded(site) || self.get(site).is_some_and(|it| it.is_unseen_in(self.run))
    }

    pub fn has_word(&self, site: SiteId) -> bool {
        let is_stale = |it: &Absent<'_>, word| matches!(word, Word::Floor(0.0..)) && it.has_stored_word();
        !self.is_crowded(site)
            && self.get(site).is_some_and(|it| self.words_of(it).any(|word| !is_stale(it, word)))
    }

    pub fn is_unseen_without_a_word(&self, site: SiteId) -> bool {
        self.is_unseen(site) && self.get(site).and_then(|it| self.words_of(it).next()).is_none()
    }

    /// False for a site that rule 8 has dropped.
    pub fn counts(&self, site: SiteId) -> bool {
        self.get(site).is_some()
            || (self.lacks.is_at_hand(site) && self.lacks.dropped.binary_search(&site).is_err())
    }

    /// Whether it has no site to go by, and its sites may only be cut off.
    pub fn has_no_site(&self) -> bool {
        self.lacks.at_hand.iter().all(|site| self.is_crowded(*site)) && !self.lacks.are_all_dead
    }

    /// The sites that are unseen, or have lost input.
    fn lacking(&self) -> impl Iterator<Item = SiteId> {
        let absent = self.absent().filter(|it| it.is_unseen_in(self.run) || it.counts_in(Run::Status));
        absent.map(|it| it.site).chain(self.crowded.0.sites.iter().copied())
    }

    pub fn lacks_any(&self) -> bool {
        self.lacking().next().is_some() || self.lacks.young(self.run).is_some()
    }

    /// Whether its filled value may differ from its seen value.
    pub fn lacks_anything(&self) -> bool {
        self.absent().chain(self.returned()).next().is_some() || self.lacks_any() || self.has_no_site()
    }

    /// The tick of the finding, or that at which the last of its unseen sites was missed if that is later.
    pub fn without_them_since(&self) -> Tick {
        self.absent().filter(|it| it.is_missing).map(|it| it.left).fold(self.tick(), Tick::max)
    }

    fn has_left_during(&self, absent: &Absent<'_>, track: &Track) -> bool {
        first_opened(track).is_some_and(|tick| absent.seen_through >= tick)
    }

    /// The sites that explain a crossing which this finding shows, since it is the first without them. A site that has stated
    /// nothing of a key had no part in the proof that it was calm, so the others were calm without it.
    /// One with a last word gets its verdict too, since a takeover may lose that word.
    pub fn new_explainers(&self, is_retaken: bool) -> impl Iterator<Item = (SiteId, Tick)> {
        // A count that is too high without a site was so with it too.
        let may_be_theirs = LazyCell::new(|| !self.rule.only_counts() || self.may_come_nearer(|_| true));
        let may_explain = move |it: &&'a Absent<'a>| {
            let is_first = is_retaken || it.serial > self.met;
            let may_have_had_it = it.word.is_none_or(|word| word.may_lack(self.key) || it.is_of_another_rule);
            // A proof that had a site's records says nothing of the others without them.
            let is_draining = !it.is_missing && fires_on_silence(self.rule);
            (is_first || is_draining)
                && it.comeback == Comeback::NotYet
                && (may_have_had_it || self.words_of(it).next().is_some())
                && *may_be_theirs
        };
        let (crowded, since) = self.crowded;
        let full =
            crowded.sites.iter().filter(move |_| crowded.has_records && (is_retaken || since == self.tick()));
        let absent = self.absent().filter(may_explain).map(|it| (it.site, it.since));
        absent.chain(full.map(move |site| (*site, since)))
    }

    pub fn still_explains(&self, site: SiteId, since: Tick, lease: u64) -> bool {
        let may_do = self.get(site).is_some_and(|it| it.comeback == Comeback::NotYet) && !self.has_worsened;
        let may_do = if self.is_crowded(site) { self.may_lack_enough(since, lease) } else { may_do };
        may_do && self.tick() < since + self.rule.unseen_for_ticks()
    }

    /// Whether the records that full sites have turned away could take the value back. A site is asked for room as the key
    /// crosses. It counts those that have waited within a lease, drops none of a busy key, and the rest leave with the window.
    fn may_lack_enough(&self, since: Tick, lease: u64) -> bool {
        let may_be_waiting = self.tick() < since + lease && !fires_on_silence(self.rule);
        let at_each = if may_be_waiting { WAITING_RECORDS } else { Bounds::BUSY_RECORDS };
        let (records, condition) =
            (i128::from(at_each) * self.crowded.0.sites.len() as i128, &self.rule.condition);
        let count = condition.count(self.sums).max(1);
        let is_back_with_more = |nth: usize| {
            let mut sums = self.sums.to_vec();
            let each = (sums[nth].saturating_abs() / count).max(1);
            sums[nth] = sums[nth].saturating_add(records.saturating_mul(each));
            !matches!(condition.judge(&sums), Finding::Across(_))
        };
        self.tick() < since + self.rule.span_ticks() + lease
            && ((condition.statistic.is_per_record() && count <= records)
                || (0..self.sums.len()).any(is_back_with_more))
    }

    /// The sites that have just left, if this finding is the first that is back. It may only be the recovery that has asked
    /// for them, so they are cleared if the value is back with their last sums, and was not back without those.
    pub fn new_takers(&self, track: &Track, lease: u64) -> Vec<SiteId> {
        let is_new = |it: &&Absent<'_>| it.is_missing && it.serial > self.met && !it.was_met;
        let left = Vec::from_iter(self.absent().filter(is_new));
        let are_cleared = || {
            let former = self.lacks.former_words.values().filter_map(|word| word.sums.get(self.key));
            let mut without =
                self.last.map_or_else(|| add_up(self.sums.len(), former), |(sums, _)| sums.to_vec());
            let mut with = self.sums.to_vec();
            for absent in &left {
                let word = absent.word?.sums.get(self.key)?;
                with = add_up(word.len(), [&with[..], word]);
                if self.last.is_some_and(|(_, cut)| cut.covers(absent.site)) {
                    without = difference(&without, word);
                }
            }
            (self.last.is_some() || !self.lacks.former_words.is_empty()).then_some(())?;
            // A new leader has no last cut. Its words clear sites that added nothing to the failure well into the incident.
            let is_late = |it: &&Absent<'_>| {
                it.word.zip(first_opened(track)).is_some_and(|(word, opened)| word.tick >= opened + lease)
            };
            let excess = excess_under(&self.rule.condition);
            let had_others = || {
                let all = left.iter().min_by_key(|it| it.seen_through)?.word?.all_sites.get(self.key)?;
                self.level(&difference(all, &difference(&with, self.sums)), track)
            };
            let were_well =
                self.last.is_none() && left.iter().all(is_late) && excess(&with) <= excess(self.sums);
            Some(
                self.level(&with, track) == Some(Level::Back)
                    && (were_well || self.level(&without, track).max(had_others()) > Some(Level::Back)),
            )
        };
        let are_takers = !left.is_empty() && are_cleared() != Some(true);
        let mut takers = Vec::from_iter(left.iter().map(|it| it.site).filter(|_| are_takers));
        if are_takers && self.filled(track, &[]) > Some(Level::Back) {
            takers = self.without_bystanders(track, &left);
        }
        takers.extend(self.crowded.0.sites.iter().filter(|_| self.crowded.1 == self.tick()));
        takers
    }

    /// Leaves out those of some sites whose last words are harmless, unless the filled value is not back without the rest.
    /// A word is harmless if the value is back with it, and would be if each of the sites had said the same.
    fn without_bystanders(&self, track: &Track, sites: &[&'a Absent<'a>]) -> Vec<SiteId> {
        let is_back_with = |word: &[i128], times: usize| {
            let mut sums = self.sums.to_vec();
            add_scaled(self.rule, &mut sums, word, repeat(times as f64));
            self.level(&sums, track) == Some(Level::Back)
        };
        let is_harmless = |absent: &'a Absent<'a>| {
            let own = self.own_word(absent, track);
            match own.as_deref().map(Word::Sums).or_else(|| self.words_of(absent).next()) {
                Some(Word::Sums(word)) => is_back_with(word, 1) && is_back_with(word, sites.len()),
                Some(Word::Floor(floor)) => floor >= 0.0,
                None => false,
            }
        };
        let rest = Vec::from_iter(sites.iter().filter(|it| !is_harmless(it)).map(|it| it.site));
        let suffice = rest.len() < sites.len() && self.filled(track, &rest) <= Some(Level::Back);
        if suffice { rest } else { sites.iter().map(|it| it.site).collect() }
    }

    /// A site's own sums with its holes filled, if they stand for its last word.
    fn own_word(&self, absent: &'a Absent<'a>, track: &Track) -> Option<Vec<i128>> {
        self.speaks_for_itself(absent, track, Prefer::Records).then_some(())?;
        let mut own = self.lacks.part(absent.site, self.key)?.to_vec();
        self.even_out(&mut own, absent);
        Some(own)
    }

    /// The same for the sites that have lost some of their servers during the incident. A last word stands for all of a
    /// site's servers, so it fills such a hole with too little of a failure that only those had.
    pub fn partly_dark_takers(&self, track: &Track) -> Vec<SiteId> {
        let has_left = |it: &&Absent<'_>| it.is_partly_dark && self.has_left_during(it, track);
        let left = Vec::from_iter(self.absent().filter(has_left).take_while(|_| self.run == Run::Page));
        let Some(first) = left.iter().min_by_key(|it| it.seen_through) else { return Vec::new() };
        let (sites, dims) = (Vec::from_iter(left.iter().map(|it| it.site)), self.sums.len());
        let theirs = add_up(dims, left.iter().filter_map(|it| it.word?.sums.get(self.key)));
        let then = first.word.and_then(|it| it.all_sites.get(self.key));
        let others = then.map_or_else(|| self.sums_without(&sites), |all| difference(all, &theirs));
        let is_back = |sums: &[i128]| self.level(sums, track) <= Some(Level::Back);
        if is_back(&others) && !is_back(&add_up(dims, [&others[..], &theirs])) { sites } else { Vec::new() }
    }

    /// The second part of rule 5. Nor is a rule back that an edit has left with less than `unseen_for` of a window.
    pub fn is_short_of_records(&self, track: &Track) -> bool {
        if track.incident.is_some() && self.lacks.young(self.run).is_some_and(|it| it.is_brief) {
            return true;
        }
        let may_bring_some =
            |it: &Absent<'_>| it.is_unseen_in(self.run) && !it.has_run_out && self.has_left_during(it, track);
        self.finding == Finding::Undefined(Undefined::TooFewRecords)
            && self.absent().any(may_bring_some)
            && excess_under(&Goal::limit_for(self.rule, true))(self.sums).is_some_and(|excess| excess > 0.0)
    }

    /// The sites that keep an incident open although the seen value is back.
    pub fn awaited_sites(&self, track: &Track) -> Vec<SiteId> {
        let has_records = |absent: &&'a Absent<'a>| {
            let has_any = |word| !matches!(word, Word::Sums(sums) if sums.iter().all(|sum| *sum == 0));
            let own = self.own_word(absent, track);
            own.map_or_else(|| self.words_of(absent).any(has_any), |own| own.iter().any(|sum| *sum != 0))
        };
        let all = self.absent().merge_by(self.returned(), |a, b| a.site < b.site);
        let with_records = Vec::from_iter(all.filter(has_records));
        let left = with_records.iter().copied().filter(|it| self.has_left_during(it, track));
        let mut sites = self.without_bystanders(track, &Vec::from_iter(left));
        sites.extend(&track.verdicts.takers);
        sites.extend(self.lacking().take_while(|_| !self.rule.resolve_on_partial));
        if sites.is_empty() {
            sites.extend(with_records.iter().filter(|it| !it.has_run_out).map(|it| it.site));
        }
        sites.sort_unstable();
        sites.dedup();
        // A failure at a site whose hole has closed is a new one, unless that hole is what keeps the incident open.
        let lacking =
            Vec::from_iter(self.lacking().filter(|site| sites.binary_search(site).is_ok()).sorted().dedup());
        let are_enough = !lacking.is_empty() && self.filled(track, &lacking) <= Some(Level::Back);
        let sites = if are_enough { lacking } else { sites };
        // A new incident is judged without them, and must not be across from the start for the records of those at hand.
        let missing = Vec::from_iter(sites.iter().copied().filter(|site| !self.lacks.is_at_hand(*site)));
        let tilts = !fires_on_silence(self.rule) && self.is_across_without(track, &sites);
        if tilts && !missing.is_empty() { missing } else { sites }
    }
}
