//! The keys that are waiting to fire. Every site pushes them, so they need not wait until a round has settled the others.

use std::collections::BTreeSet;

use super::LedgerProver;
use super::findings::{SumsReader, windows_at};
use super::proof::KeyTally;
use crate::Tick;
use crate::monitor::provers::cut::holes_in;
use crate::monitor::scope::Scope;
use crate::monitor::statuses::Keys;
use crate::monitor::statuses::prover::{Round, Slot, Source};

impl LedgerProver {
    /// Those that have been seen at the judged tick before this one, or since.
    pub(super) fn waiting_at(&self, tick: Tick, keys: &Keys) -> impl Iterator<Item = Slot> {
        self.named.after(None).map(|(_, slot)| slot).filter(move |slot| self.is_waiting_at(tick, *slot, keys))
    }

    fn is_waiting_at(&self, tick: Tick, slot: Slot, keys: &Keys) -> bool {
        !keys.must_recover(slot) && keys.waits_seen(slot).any(|seen| seen + self.cadence.interval >= tick)
    }

    /// The sums of those among some that have yet to be seen at the round's tick, if they are exact and `wanted`.
    pub(super) fn round_of_waits(
        &self,
        slots: impl Iterator<Item = Slot>,
        wanted: impl Fn(Option<&KeyTally>) -> bool,
        scope: &Scope,
        keys: &Keys,
    ) -> Round {
        let windows = windows_at(&self.feeds, self.tick);
        let reading = SumsReader::new(&self.rule, &windows, scope);
        let holes = holes_in(windows.iter().map(|(site, window)| (*site, &window.gaps)));
        let if_wanted = |slot: Slot| {
            let id = self.named.id(slot);
            let tally = Some(self.tally(self.hashing.bucket(id))).filter(|tally| tally.is_exact())?;
            let key = tally.keys.iter().find(|key| key.id == id && key.has_rows);
            wanted(key).then(|| self.exact_finding(&reading, (slot, key.map(|it| it.sums.to_vec())), keys))
        };
        let unseen = slots.filter(|slot| keys.waits_seen(*slot).all(|seen| seen < self.tick));
        let (source, flaw) = self.source(scope);
        Round { flaw, holes, ..Round::new(self.tick, source, unseen.filter_map(if_wanted).collect()) }
    }

    /// A cut of the keys whose waits are over, ahead of a round that has steps to take. Their deadline can be much nearer
    /// than that of any other key, and bounds the rule's validity until they have fired or are known to be back.
    pub(super) fn end_waits(&mut self, scope: &Scope, keys: &Keys) -> Option<Round> {
        let has_passed_ticks = keys.round() + self.cadence.interval != self.tick;
        if self.rounds == 0
            || (has_passed_ticks && !self.holds_sites())
            || self.silent_sites().next().is_some()
        {
            return None;
        }
        // A wait that has been carried through those has no cut, and so is not among the kernel's.
        let carried = has_passed_ticks.then(|| self.waiting_at(self.tick, keys)).into_iter().flatten();
        let ended = keys.wait_ends(self.tick).map(|(slot, _)| slot).chain(carried);
        let ended = BTreeSet::from_iter(ended.filter(|slot| self.is_waiting_at(self.tick, *slot, keys)));
        let round = self.round_of_waits(ended.into_iter(), |_| true, scope, keys);
        if round.findings.is_empty() || round.flaw.is_some() || !matches!(round.source, Source::Cut(_)) {
            return None;
        }
        self.at_hand.note_round(&round.source, round.findings.iter().map(|(slot, _)| *slot).collect());
        Some(round)
    }
}
