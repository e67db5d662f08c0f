//! What all the keys of a monitor come to.

use std::sync::Arc;

use super::watches::Mark;
use super::{Cover, Monitor, Prover, Summary};
use crate::monitor::scope::Scope;
use crate::{Cut, Reason, Tick};

impl<P: Prover + ?Sized> Monitor<P> {
    /// Why the keys that are watched are not all SAFE or FIRING.
    pub(super) fn flaw(&self) -> Option<Reason> {
        // No wait starts on a round that is not whole, so a slow rule's calm keys cannot fire before the next.
        let of_round =
            self.cover.as_ref().filter(|_| !self.subject.cadence.is_slow).and_then(|it| it.flaw.as_ref());
        let of_cut = self.latest.as_ref().and_then(|latest| latest.flaw.as_ref());
        // A key that has been given up may never be cut again, and keeps the flaw of a doubt that is long over.
        let mut with_room = self.keys.marked(Mark::Flawed).filter(|(slot, _)| !self.keys.is_given_up(*slot));
        self.doubt
            .as_ref()
            .or(of_round)
            .or(of_cut)
            .or_else(|| with_room.find_map(|(_, it)| it.flaw.as_ref()))
            .cloned()
    }

    /// The `latest` cut, unless every key that is across is still open at it, and so may have recovered. Then it is the last cut
    /// of one of those. See `a_grouped_rule_fires_only_on_a_cut_on_which_a_key_is_across`.
    fn cut_with_a_key_across(&self, latest: Arc<Cut>, is_whole: bool) -> Arc<Cut> {
        let across = || self.keys.marked(Mark::ShownAcross);
        let tick = latest.tick.min(self.keys.round());
        if !self.rule().is_keyed() || across().any(|(slot, _)| self.keys.settled_through(slot) >= tick) {
            return latest;
        }
        // It must not undo the rule's last finding on an older cut.
        let calm_at =
            self.summary.as_ref().filter(|old| !old.firing).and_then(|old| Some(old.cut.as_ref()?.tick));
        let cuts = across()
            .filter(|(_, watch)| watch.flaw.is_none() == is_whole)
            .filter_map(|(_, watch)| watch.cut());
        cuts.filter(|cut| Some(cut.tick) > calm_at).max_by_key(|cut| cut.tick).cloned().unwrap_or(latest)
    }

    /// A cut between two rounds is only of the keys that were asked for, so any other may have recovered by then. This is
    /// one of the same sites on which a key is known to be across.
    fn cut_in_place_of(&self, between: &Cut, is_whole: bool) -> Option<Arc<Cut>> {
        (self.rule().is_keyed() && between.tick > self.keys.round()).then_some(())?;
        let (slot, watch) = self.keys.marked(Mark::ShownAcross).next()?;
        // A key that was cut since the round may have crossed only then.
        let was_across = |cover: &&Cover| {
            self.keys.settled_through(slot) >= cover.tick
                && watch.cut().is_none_or(|it| it.tick <= cover.tick)
        };
        let cover = self.cover.as_ref().filter(was_across);
        let cuts =
            [(watch.cut(), &watch.flaw)].into_iter().chain(cover.map(|it| (it.cut.as_ref(), &it.flaw)));
        let has_its_sites = |cut: &&Arc<Cut>| {
            (cut.fleet_version, &cut.excluded) == (between.fleet_version, &between.excluded)
                && cut.inputs.iter().map(|it| it.site).eq(between.inputs.iter().map(|it| it.site))
        };
        let cuts = cuts.filter_map(|(cut, flaw)| cut.filter(|_| flaw.is_none() || !is_whole));
        cuts.filter(has_its_sites).max_by_key(|cut| cut.tick).cloned()
    }

    /// The `latest` cut, unless that lies between two rounds and ended a `keep_firing_for`. Only the keys whose waits ended
    /// were looked at there. They were back at the round before too, and every other key was checked at that.
    fn cut_with_no_key_across(&self, latest: Arc<Cut>) -> Arc<Cut> {
        let fired_at = self.summary.as_ref().and_then(|old| Some(old.cut.as_ref()?.tick));
        let will_do = |cut: &Arc<Cut>| {
            self.rule().keep_firing_for_ms > 0
                && fired_at <= Some(cut.tick)
                && cut.tick < latest.tick
                && (cut.fleet_version, &cut.excluded) == (latest.fleet_version, &latest.excluded)
        };
        let of_round =
            self.cover.as_ref().filter(|cover| cover.flaw.is_none()).and_then(|cover| cover.cut.clone());
        of_round.filter(will_do).unwrap_or(latest)
    }

    /// The tick of the latest cut, if no key fires and that cannot show that none is across. A cut between two rounds is
    /// only of the keys that were asked for. Under a `for` any other is SAFE whatever its value, and see above for the other wait.
    pub(super) fn inconclusive_cut(&self) -> Option<Tick> {
        let (rule, tick) = (self.rule(), self.latest.as_ref()?.cut.as_ref()?.tick);
        let has_no_wait = rule.for_ms == 0 && rule.keep_firing_for_ms == 0;
        let is_between = rule.is_keyed() && self.subject.cadence.judged_at(tick) != tick;
        (has_no_wait && is_between && !self.keys.any(Mark::ShownAcross)).then_some(tick)
    }

    pub(super) fn summarize(&mut self, scope: &Scope) {
        let [fires, firing, lacks_a_value] =
            [Mark::ShownFiring, Mark::ShownAcross, Mark::ShownWithoutValue].map(|it| self.keys.any(it));
        let (flaw, cut) = (self.flaw(), self.latest.as_ref().and_then(|latest| latest.cut.clone()));
        let are_settled = self.cover.as_ref().is_some_and(|cover| self.keys.are_settled_at(cover.tick));
        let crowded = self.cover.as_ref().and_then(|cover| cover.crowded_site);
        if crowded.is_some() {
            self.note_keys_left_out();
        }
        let unwatched = crowded.or_else(|| Some(self.keys.unwatched().next()?.1));
        self.unwatched = unwatched.or(self.unwatched.filter(|_| !are_settled));
        let not_yet = || self.keys.marked(Mark::NotYetSafe).find_map(|(_, it)| it.why_not_safe());
        let reason = flaw.clone().or(self.blind_spot(scope).or_else(not_yet).filter(|_| !fires));
        let has_basis = cut.is_some() || reason.is_some();
        // In a storm some key is open at every moment, so the first statuses wait only for each to have had its turn.
        let has_begun = (self.cover.as_mut())
            .and_then(|cover| cover.first.take_if(|first| has_basis && self.keys.are_settled_at(*first)));
        let is_conclusive = self.inconclusive_cut().is_none();
        let is_settled = is_conclusive && ((are_settled && has_basis) || has_begun.is_some());
        let has_all_at_hand = self.cover.as_ref().is_some_and(|it| it.flaw == self.doubt)
            && !scope.is_filling(self.subject.index)
            && !self.awaits_every_key();
        if let Some(cut) =
            cut.as_ref().filter(|_| are_settled && has_all_at_hand && self.store_lacks(scope).is_none())
        {
            self.past.settle(self.keys.round(), cut, self.subject.names.rule(), scope);
        }
        let round = self.cover.as_ref().filter(|_| has_all_at_hand).map(|cover| cover.tick);
        self.mended_rows.take_if(|(_, tick)| round >= Some(*tick) && self.keys.are_settled_at(*tick));
        // While keys are open, bad news goes out at once. The findings do not become whole until those keys are settled,
        // since they may have been proved only over the sites that were at hand.
        let is_urgent = |old: &Summary| match (old.is_whole, flaw.is_none()) {
            (true, false) => true,
            (false, true) => false,
            // The end of its firing waits for the open keys' query, in a flood as at any other time. Calm keys would have no
            // cut to be SAFE on meanwhile.
            (true, true) if old.firing && !firing && self.blindness.is_none() => false,
            _ if reason.is_some() => firing || old.reason.is_none(),
            _ => fires || (lacks_a_value && old.reason.is_none() && !old.firing),
        };
        let is_held = self.held_since_ms.is_some();
        // A rule with no keys has no other to wait for. Its one key may be open again by the time that its cut comes.
        let is_only_key =
            !self.rule().is_keyed() && self.keys.alerts().all(|(_, it)| it.last_cut().is_some());
        if !is_held && (is_settled || is_only_key || self.summary.as_ref().is_some_and(is_urgent)) {
            // A key that is still open may be across at the latest cut, so bad news cannot say that none is. Whole findings
            // keep the last cut that did.
            let is_known = |cut: &Arc<Cut>| {
                is_settled || is_only_key || firing || (is_conclusive && self.keys.are_settled_at(cut.tick))
            };
            let cut = cut.map(|latest| {
                if firing {
                    self.cut_with_a_key_across(latest, flaw.is_none())
                } else {
                    self.cut_with_no_key_across(latest)
                }
            });
            let calm = self.summary.as_ref().filter(|old| flaw.is_none() && !old.firing);
            let cut = cut.filter(is_known).or_else(|| calm?.cut.clone().filter(|_| !is_settled && !firing));
            let cut = cut.filter(|cut| scope.can_date(cut));
            let lacks_keys = self.crowded_site(scope).is_some()
                || self.cover.as_ref().is_some_and(|it| it.leans_on_lost_sites)
                || self.keys.any(Mark::Undecided);
            let is_whole = flaw.is_none();
            let has_unknown_alerts = self.keys.any(Mark::Unknown);
            let fires_on = cut.as_ref().and_then(|cut| self.cut_in_place_of(cut, is_whole));
            self.summary = Some(Summary {
                reason,
                firing,
                cut,
                fires_on: fires_on.filter(|cut| scope.can_date(cut)),
                is_whole,
                lacks_a_value,
                lacks_keys,
                has_unknown_alerts,
            });
        }
        let Some(cover) = self.cover.as_ref().filter(|cover| cover.first.is_none()) else { return };
        let validity = Some(self.validity_under(cover));
        self.validity = if is_held { self.validity.min(validity) } else { validity };
    }
}
