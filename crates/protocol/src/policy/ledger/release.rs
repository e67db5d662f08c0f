//! Finding the pushed keys that floors would prove, and choosing when to tell their sites.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use safezone_zones::KeyZones;

use crate::SiteId;
use crate::advice::LedgerAdvice;
use crate::message::ledger::{Bucket, KeyId, Mode, Statement};
use crate::monitor::ledger::LedgerMonitor;

/// A review goes through at least this many statements in one step of the leader. It ends once so many for each tick of its
/// round have been found to need pushing.
const CELLS_PER_STEP: usize = 25_000;
const CELLS_PER_TICK: usize = 30_000;

/// A bucket takes as long to find as this many statements to add up.
const CELLS_PER_BUCKET: usize = 8;

/// An order and its reply are worth sending only to release this many keys, or any key after this many rounds.
const RELEASES_FOR_AN_ORDER: usize = 16;
const RELEASE_ROUNDS: u64 = 20;

/// While rounds need orders, the next is likely to carry the releases for nothing. Then it takes this many.
const PILED_UP: usize = 256;

/// With the 3 s deadline, a site that would then push nothing is told after this many, since it can then fall silent.
const LAST_RELEASE_ROUNDS: u64 = 3;

/// While no more keys than this are across, they are cheap to push. That keeps their values and their worst sites fresh.
const FEW_ACROSS: usize = 200;

/// Keys on close floors open more often. With no more pushed keys than this, the orders would cost more than the floors save.
pub(super) const FEW_PUSHED: usize = 2_000;

/// A key that fires is given floors only if it has this many times the records that it needs.
const SPARE_RECORDS: i128 = 2;

/// And only if its margin would last for so many passes like the last.
const LASTING_PASSES: f64 = 8.0;

/// A key keeps its largest lenders: at least so many, and enough to cover its debts and their noise so many times more.
const LEAST_LENDERS: usize = 8;
const AMPLE_COVER: f64 = 3.0;

/// A key that fires needs room for so many times its noise, since no reply about it can wait once it is open.
const FIRING_ROOM: f64 = 2.0;

/// What floors lose moves by about this part too, as they are rounded anew.
const LOSS_NOISE: f64 = 0.15;

/// A release that goes with the next round's order is still sent if its key then has this part of the room that it needed.
const LEAST_ROOM: f64 = 0.6;

#[derive(Clone, Debug, Default)]
pub(super) struct Releases {
    /// The review goes on from this bucket, for this many more statements.
    next: Bucket,
    cells_left: usize,
    /// What each site could keep floors for, and has yet to be told.
    found: BTreeMap<SiteId, Vec<(Bucket, Mode)>>,
    /// The same buckets, each with how far under its margin the floors would be.
    losses: HashMap<Bucket, (Mode, f64), FixedState>,
    /// The sites that would still push something.
    pushing: FixedBitSet,
    /// The records and the cover of each key that could fire on floors, in this pass through the keys and in the last. One that stays
    /// the same costs nothing to push, and one that wanes would soon be open again.
    records: [HashMap<Bucket, (i128, f64), FixedState>; 2],
}

impl Releases {
    /// A round has closed, so what was found before it is out of date.
    pub fn begin_review(&mut self, monitor: &LedgerMonitor) {
        let ticks = usize::try_from(monitor.cadence().interval).unwrap_or(1);
        self.cells_left = CELLS_PER_TICK.saturating_mul(ticks);
        self.found.clear();
        self.losses.clear();
        self.pushing.clear();
    }

    /// Goes on with the review. True if it ends with this step.
    pub fn review(&mut self, monitor: &LedgerMonitor) -> bool {
        if self.cells_left == 0 {
            return false;
        }
        let (prover, mut work) = (monitor.prover(), 0);
        let (book, crew) = (prover.book(), prover.crew());
        let rest = prover.pushed().range(self.next..).copied().filter(|it| !prover.is_on_roster(*it));
        let mut rest = book.fetching(rest, |bucket| *bucket).peekable();
        let (most, mut slice) =
            (self.cells_left.clamp(CELLS_PER_STEP, crew.statements.max(CELLS_PER_STEP)), Vec::new());
        while let Some(bucket) = rest.next_if(|_| work < most) {
            let cost = CELLS_PER_BUCKET + book.holder_count(bucket);
            work += cost;
            slice.push((bucket, cost));
        }
        let weighed = book.map_buckets(
            &slice,
            |(bucket, _)| *bucket,
            |&(bucket, _)| {
                let prospect = Prospect::of(monitor, bucket);
                let firing =
                    prospect.as_ref().filter(|it| it.mode == Mode::Fire).map(|it| (it.records, it.cover));
                let is_worth = |(records, cover): (i128, f64)| {
                    let last = self.records[1].get(&bucket);
                    last.is_some_and(|last| last.0 != records && cover > LASTING_PASSES * (last.1 - cover))
                };
                let prospect = prospect.filter(|_| firing.is_none_or(is_worth));
                let mode = prospect.as_ref().and_then(|it| it.bearable_loss(monitor, bucket));
                let spare = prospect.zip(mode).filter(|(_, (mode, _))| *mode == Mode::Lend);
                let spare = spare.and_then(|(it, (_, loss))| it.spare_lenders(monitor, bucket, loss));
                (firing, mode, spare.unwrap_or_default())
            },
        );
        for ((bucket, cost), (firing, mode, spare)) in slice.into_iter().zip(weighed) {
            if self.cells_left == 0 {
                self.next = bucket;
                return true;
            }
            self.records[0].extend(firing.map(|records| (bucket, records)));
            self.losses.extend(mode.map(|mode| (bucket, mode)));
            self.cells_left = self.cells_left.saturating_sub(if mode.is_none() { cost } else { 0 });
            match mode {
                Some((mode, _)) => book.row_pushers(bucket).for_each(|site| {
                    let mode = if spare.contains(site.index()) { Mode::Owe } else { mode };
                    self.found.entry(site).or_default().push((bucket, mode));
                }),
                None => book.add_row_pushers(bucket, &mut self.pushing),
            }
        }
        if let Some(bucket) = rest.next() {
            self.next = bucket;
            return self.cells_left == 0;
        }
        (self.next, self.cells_left) = (0, 0);
        self.records[1] = std::mem::take(&mut self.records[0]);
        true
    }

    /// Drops the releases of these buckets, which are open again. In a round's first step, it also drops those that the new
    /// sums no longer bear: such a key would open at once, and cost its sites another order.
    pub fn withdraw(&mut self, monitor: &LedgerMonitor, open: &[Bucket], is_first_step: bool) {
        let before = self.losses.len();
        open.iter().for_each(|bucket| _ = self.losses.remove(bucket));
        if is_first_step {
            let mut all = Vec::from_iter(self.losses.iter().map(|(bucket, loss)| (*bucket, *loss)));
            all.sort_unstable_by_key(|(bucket, _)| *bucket);
            let are_borne = monitor.prover().book().map_buckets(
                &all,
                |(bucket, _)| *bucket,
                |&(bucket, (mode, loss))| {
                    Prospect::of(monitor, bucket).is_some_and(|it| {
                        it.mode == mode.widened() && it.cover - loss >= LEAST_ROOM * it.room(loss)
                    })
                },
            );
            for ((bucket, _), _) in all.iter().zip(are_borne).filter(|(_, is_borne)| !is_borne) {
                self.losses.remove(bucket);
            }
        }
        if self.losses.len() < before {
            self.found
                .values_mut()
                .for_each(|all| all.retain(|(bucket, _)| self.losses.contains_key(bucket)));
        }
    }

    /// Those of some sites, which are in order.
    pub fn of_sites(&mut self, sites: &[SiteId]) -> Vec<LedgerAdvice> {
        self.found.extract_if(.., |site, _| sites.binary_search(site).is_ok()).flat_map(advice).collect()
    }

    /// Those of the sites that have very many, and are not among the `asked`, which are in order. The largest sites may settle
    /// every round for a long time.
    pub fn piled_up(&mut self, asked: &[SiteId]) -> Vec<LedgerAdvice> {
        let is_worth =
            |site: &SiteId, all: &mut Vec<_>| all.len() >= PILED_UP && asked.binary_search(site).is_err();
        self.found.extract_if(.., is_worth).flat_map(advice).collect()
    }

    /// Those of the sites that have enough for an order of their own. `opened` is the latest round that needed orders.
    pub fn worth_an_order(
        &mut self,
        monitor: &LedgerMonitor,
        round: u64,
        opened: Option<u64>,
    ) -> Vec<LedgerAdvice> {
        let expects_orders = !monitor.cadence().is_slow
            && monitor.prover().pushed().len() <= FEW_PUSHED
            && opened.is_some_and(|opened| round < opened + RELEASE_ROUNDS);
        let is_worth = |site: &SiteId, all: &mut Vec<_>| {
            let may_fall_silent = !monitor.cadence().is_slow && !self.pushing.contains(site.index());
            if expects_orders && !may_fall_silent {
                return all.len() >= PILED_UP;
            }
            all.len() >= RELEASES_FOR_AN_ORDER
                || round.is_multiple_of(if may_fall_silent { LAST_RELEASE_ROUNDS } else { RELEASE_ROUNDS })
        };
        self.found.extract_if(.., is_worth).flat_map(advice).collect()
    }
}

fn advice((site, all): (SiteId, Vec<(Bucket, Mode)>)) -> impl Iterator<Item = LedgerAdvice> {
    Mode::ALL.into_iter().filter_map(move |mode| {
        let buckets = Vec::from_iter(all.iter().filter(|(_, its)| *its == mode).map(|(bucket, _)| *bucket));
        (!buckets.is_empty()).then(|| LedgerAdvice::Direct { sites: vec![site], buckets, mode })
    })
}

/// What the sites that push a bucket's one key could keep floors for.
struct Prospect {
    key: KeyId,
    mode: Mode,
    /// About how many the key has.
    records: i128,
    /// What its other floors add up to, and the same with the margin of the pushed sums.
    floors: f64,
    cover: f64,
    /// The part of a limit on a total that goes with those sums.
    share: f64,
    /// See [`KeyZones::noise`].
    noise: f64,
}

impl Prospect {
    fn of(monitor: &LedgerMonitor, bucket: Bucket) -> Option<Self> {
        let (prover, keys) = (monitor.prover(), monitor.keys());
        let tally = prover.tally(bucket);
        let [key] = &tally.keys[..] else { return None };
        let zones = prover.zones_of(key.id)?;
        let records = monitor.rule().condition.count(&key.sums).saturating_add(key.firing.records);
        let may_fire = |slot| {
            let is_worth = prover.across().len() > FEW_ACROSS
                && records >= SPARE_RECORDS * i128::from(zones.least_records());
            is_worth && keys.may_fire_on_floors(slot) && !keys.is_to_be_restated(slot)
        };
        // The leader keeps the whole of a limit on a total in a proof that a key fires. Otherwise each site takes its share.
        let (mode, floors, share) = match prover.slot_of(key.id).filter(|slot| keys.has_alert(*slot)) {
            None => (Mode::Lend, (key.floors + tally.unnamed_debt) as f64, tally.share()),
            Some(slot) if may_fire(slot) => (Mode::Fire, key.firing.floors as f64, 1.0),
            Some(_) => return None,
        };
        let cover = floors + margin(zones, mode, share, &key.sums);
        Some(Self { key: key.id, mode, records, floors, cover, share, noise: zones.noise(&key.sums) })
    }

    /// The widest floors that leave the room, and how much of the cover they would lose.
    fn bearable_loss(&self, monitor: &LedgerMonitor, bucket: Bucket) -> Option<(Mode, f64)> {
        let (prover, dims) = (monitor.prover(), monitor.rule().condition.dims());
        let zones = prover.zones_of(self.key).filter(|_| self.cover >= self.noise)?;
        let close = if self.mode == Mode::Fire { Mode::FireClosely } else { Mode::LendClosely };
        let (mut floors, mut share) = ([self.mode, close].map(|mode| (mode, self.floors)), self.share);
        for (site, statement) in prover.book().cells(bucket) {
            if let (Statement::Pushes(rows), true) = (statement, prover.panel().is_selective(site)) {
                let own =
                    if self.mode == Mode::Fire { 0.0 } else { prover.panel().share_of(site)?.fraction() };
                let margin = margin(zones, self.mode, own, &rows.get(self.key, dims)?);
                for (mode, total) in &mut floors {
                    *total += mode.floor_under(margin)? as f64;
                }
                share -= own;
            }
        }
        let kept = margin(zones, self.mode, share, &vec![0; dims]);
        let losses = floors.map(|(mode, total)| (mode, self.cover - total - kept));
        let choices = if prover.pushed().len() > FEW_PUSHED { 2 } else { 1 };
        losses.into_iter().take(choices).find(|(_, loss)| self.cover - loss >= self.room(*loss))
    }

    /// The sites that need not lend, if floors at all of them would have this `loss`. Most then have nothing to state.
    fn spare_lenders(&self, monitor: &LedgerMonitor, bucket: Bucket, loss: f64) -> Option<FixedBitSet> {
        let (prover, dims) = (monitor.prover(), monitor.rule().condition.dims());
        let zones = prover.zones_of(self.key).filter(|zones| !zones.needs_witness())?;
        let (mut loans, mut debts) = (Vec::new(), -self.floors.min(0.0));
        for (site, statement) in prover.book().cells(bucket) {
            if let (Statement::Pushes(rows), true) = (statement, prover.panel().is_selective(site)) {
                let (share, sums) = (prover.panel().share_of(site)?.fraction(), rows.get(self.key, dims)?);
                let lent = Mode::Lend.floor_under(zones.calm(share, &sums))?;
                let owed = Mode::Owe.floor_under(zones.tilted(share, &sums))?.min(0);
                loans.push((lent - owed, site));
                debts -= owed as f64;
            }
        }
        loans.sort_unstable();
        loans.truncate(loans.len().saturating_sub(LEAST_LENDERS));
        let mut surplus = self.cover - loss - AMPLE_COVER * (debts + self.noise + zones.slack() as f64);
        let is_spare = |(loan, _): &(i64, SiteId)| {
            surplus -= *loan as f64;
            surplus >= 0.0
        };
        Some(loans.into_iter().take_while(is_spare).map(|(_, site)| site.index()).collect())
    }

    /// What floors that lose so much must leave of the cover.
    fn room(&self, loss: f64) -> f64 {
        self.noise * (if self.mode == Mode::Fire { FIRING_ROOM } else { 1.0 }) + LOSS_NOISE * loss
    }
}

fn margin(zones: &KeyZones, mode: Mode, share: f64, sums: &[i128]) -> f64 {
    if mode == Mode::Fire { zones.firing(share, sums) } else { zones.calm(share, sums) }
}
