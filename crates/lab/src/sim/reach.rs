//! Writes down who could reach whom, from the state of the world and never from what the protocol believes.

use std::collections::BTreeSet;
use std::ops::Range;

use safezone_protocol::Tick;
use safezone_protocol::message::FromSite;
use safezone_protocol::timing::{CUT_DEADLINE_MS, MAX_SKEW_MS, PROMISE_MS};
use safezone_simnet::Node;

use super::world::World;
use crate::promises::{FaultKind, FaultSpan, Refusal, WrongTime};

/// A position that a leader has heard is in the store after this long.
const MARKED_MS: u64 = 11_000;
/// A site that is back has linked and been heard after this long.
const RELINK_MS: u64 = 2000;
/// A site has told a coordinator the time and the last term this long after its first message.
const GREETING_MS: u64 = 500;

/// How far one site's honest reports have come.
#[derive(Clone, Copy, Default)]
pub struct Deliveries {
    /// The tick of the last one that it wrote.
    pub sent: Tick,
    /// When the newest one that a coordinator has got was written, and when it came.
    written_ms: u64,
    delivered_ms: u64,
}

impl Deliveries {
    /// A coordinator has read a message in this site's name.
    pub fn note(&mut self, now_ms: u64, message: &FromSite) {
        if let FromSite::Report(report) | FromSite::Clock(_, Some(report)) = message
            && report.through <= self.sent
            && report.through.end_ms().min(now_ms) > self.written_ms
        {
            (self.written_ms, self.delivered_ms) = (report.through.end_ms().min(now_ms), now_ms);
        }
    }
}

impl World<'_> {
    pub fn note_fault(&mut self, when: Range<u64>, kind: FaultKind) {
        if when.end != u64::MAX {
            self.healed_ms = self.healed_ms.max(when.end);
        }
        self.outside.record.faults.push(FaultSpan { from_ms: when.start, until_ms: when.end, kind });
    }

    /// Opens and closes each site's faults, after something has gone wrong or been put right.
    pub fn survey_reach(&mut self) {
        let now_ms = self.outside.agenda.now_ms;
        for site in 0..self.reach.len() {
            self.release_last_messages(site);
            let kind = self.reach_of(site);
            if kind.as_ref() != self.reach[site].as_ref().map(|(kind, _)| kind)
                && let Some((ended, from_ms)) =
                    std::mem::replace(&mut self.reach[site], kind.map(|kind| (kind, now_ms)))
            {
                self.note_fault(from_ms..now_ms, ended);
            }
        }
    }

    /// TCP may still deliver what a site wrote while it was unreachable: the network heals just as the site stops or begins
    /// to lie, or a paused coordinator wakes just as the site is cut off. Its lease then runs from that report.
    fn release_last_messages(&mut self, site: usize) {
        let Some((FaultKind::Unreachable(_), from_ms)) = self.reach[site] else { return };
        let Deliveries { written_ms, delivered_ms, .. } = self.outside.deliveries[site];
        if written_ms > from_ms {
            self.note_fault(from_ms..delivered_ms, FaultKind::Unreachable(site));
            self.reach[site] = Some((FaultKind::Unreachable(site), written_ms));
        }
    }

    /// Looks again, for as long as links may be dying of a fault that has ended.
    pub fn watch_reach(&mut self) {
        if self.outside.plan.has_pairs || self.is_recovering() || self.reach.iter().any(Option::is_some) {
            self.survey_reach();
        }
    }

    fn is_recovering(&self) -> bool {
        self.outside.agenda.now_ms < self.last_end_ms + self.outside.configs.longest_lease_ms()
    }

    fn reach_of(&self, site: usize) -> Option<FaultKind> {
        let plan = self.outside.plan;
        if plan.has_pairs && plan.hits_only_members() {
            return None;
        }
        let (active, partner) = self.seats(site);
        let (node, network) = (Node::Site(active), &self.outside.network);
        let running =
            || (0..self.replicas.len()).map(Node::Coordinator).filter(|other| !self.stopped.contains(other));
        let is_mute = |host| {
            let is_cut_off = !running().any(|other| network.passes(Node::Site(host), other));
            self.stopped.contains(&Node::Site(host)) || self.sites[host].lie.is_some() || is_cut_off
        };
        if is_mute(active) || !self.is_served(site) {
            // A duplicate can renew the lease that is in its name.
            let has_duplicate = (0..self.sites.len()).any(|host| {
                plan.is_duplicate(host)
                    && self.sites[host].site == site
                    && !self.stopped.contains(&Node::Site(host))
            });
            return Some(if has_duplicate || !is_mute(active) || !is_mute(partner) {
                FaultKind::Impaired(site)
            } else {
                FaultKind::Unreachable(site)
            });
        }
        let is_sound = |other: &Node| !self.active.values().any(|active| active.lost == Some(*other));
        let mut ways = running().filter(is_sound).filter(|other| network.joins(node, *other));
        // Coordinators never dial. If a fault has broken all of a silent site's links without its knowledge, none
        // can reach it until it next speaks, which it must within its lease.
        let is_recovering = self.is_recovering();
        let is_dead_end = |other: Node| {
            is_recovering
                && matches!(other, Node::Coordinator(index) if self.sites[active].is_deceived_about(index, network))
        };
        ways.all(is_dead_end).then_some(FaultKind::Impaired(site))
    }

    /// Nobody leads while no majority of the coordinators is in touch. They answer 503.
    pub fn excuse_lost_majority(&mut self) {
        let turns_ms = self.outside.lost_votes.iter().flat_map(|(_, when)| [when.start, when.end]).collect();
        let lacks_majority = |ms| {
            let lost = self.outside.lost_votes.iter().filter(|(_, when)| when.contains(&ms));
            2 * lost.map(|(coordinator, _)| coordinator).collect::<BTreeSet<_>>().len() >= self.replicas.len()
        };
        self.excuse_coordinators(spans_where(turns_ms, lacks_majority));
    }

    /// A lone coordinator that starts on a store which has heard of no site, or with a wall clock that is behind the store
    /// or years ahead, cannot tell which epochs would rise. Only then does it answer 503 until it has heard a site.
    pub fn excuse_lone_start(&mut self) {
        let faults = &self.outside.record.faults;
        let turns_ms = faults.iter().flat_map(|fault| [fault.from_ms, fault.until_ms]).collect();
        let hears_no_site = |ms| {
            let holds =
                |kind| faults.iter().any(|it| it.kind == kind && (it.from_ms..it.until_ms).contains(&ms));
            let kinds = [FaultKind::Unreachable, FaultKind::Impaired, FaultKind::NotInFleet];
            (0..self.reach.len()).all(|site| kinds.iter().any(|kind| holds(kind(site))))
        };
        let after_start = |span: Range<u64>| {
            let mut starts_ms = self.outside.timeless_starts_ms.iter().copied();
            let has_heard = |start_ms: u64| {
                self.outside.first_heard_ms.iter().any(|ms| start_ms <= *ms && ms + GREETING_MS <= span.start)
            };
            let start_ms = starts_ms
                .find(|ms| span.start <= ms.saturating_add(RELINK_MS) && *ms < span.end && !has_heard(*ms))?;
            Some(start_ms..span.end)
        };
        if self.replicas.len() == 1 {
            let spans = spans_where(turns_ms, hears_no_site).into_iter().filter_map(after_start).collect();
            self.excuse_coordinators(spans);
        }
    }

    /// A site that gets no records turns none away, so a refusal that is under way is total only until now.
    pub fn note_drought(&mut self, site: usize) {
        let (refusals, now_ms) = (&mut self.outside.record.refusals, self.outside.agenda.now_ms);
        let is_under_way = |it: &&mut Refusal| it.site == site && it.is_total && it.when_ms.contains(&now_ms);
        if let Some(whole) = refusals.iter_mut().find(is_under_way) {
            whole.is_total = false;
            let when_ms = whole.when_ms.start..now_ms;
            refusals.push(Refusal { site, when_ms, is_total: true });
        }
    }

    /// A wall clock has stepped.
    pub fn count_wrong_clocks(&mut self) {
        let clocks = self.sites.iter().map(|it| it.clock).chain(self.replicas.iter().map(|it| it.clock));
        if 2 * clocks.clone().filter(|it| it.offset_ms.unsigned_abs() > MAX_SKEW_MS).count() > clocks.count()
        {
            self.wrong_clocks_ms.get_or_insert(self.outside.agenda.now_ms);
        }
    }

    /// A fleet that starts while most clocks are wrong has no other source of the time, and keeps theirs.
    pub fn note_wrong_time(&mut self) {
        let Some(since_ms) = self.wrong_clocks_ms else { return };
        let (leader, agenda) = (&self.replicas[self.leader()], &self.outside.agenda);
        let now = leader.process.as_ref().map(|it| it.machine.now(leader.clock.read(agenda)));
        let Some(ahead_ms) = now.map(|now| now.unix_ms.cast_signed() - agenda.now_ms.cast_signed()) else {
            return;
        };
        let time = &mut self.outside.record.wrong_time;
        if time.as_ref().map_or(0, |it| it.ahead_ms).abs_diff(ahead_ms) > 2 * MAX_SKEW_MS {
            *time = Some(WrongTime { moving_ms: since_ms..agenda.now_ms, ahead_ms });
        }
    }

    /// A fleet that has found the true time again is judged by that throughout.
    pub fn forget_corrected_time(&mut self) {
        self.outside.record.wrong_time.take_if(|it| it.ahead_ms.unsigned_abs() <= 2 * MAX_SKEW_MS);
    }

    fn excuse_coordinators(&mut self, spans: Vec<Range<u64>>) {
        let fault = |span: Range<u64>| FaultSpan {
            from_ms: span.start,
            until_ms: span.end,
            kind: FaultKind::TooFewCoordinators,
        };
        self.outside.record.faults.extend(spans.into_iter().map(fault));
    }

    /// A duplicate is believed only if the real site cannot be heard. Its empty log then looks like a loss of input.
    pub fn prolong_believed_duplicates(&mut self) {
        let window_ms = self.longest_window_ms();
        for (index, ended_ms) in self.doubts.clone() {
            // While an earlier duplicate is believed, a later one keeps the site from taking its name back.
            let faults = self.outside.record.faults.clone();
            let FaultSpan { kind: FaultKind::Duplicate { site, .. }, from_ms, until_ms } =
                &mut self.outside.record.faults[index]
            else {
                continue;
            };
            let hides_site = |other: &FaultSpan| {
                let concerns = other.kind.muffles(*site) && other.kind != FaultKind::SlowDisk(*site)
                    || [FaultKind::Moving(*site), FaultKind::NewLog(*site)].contains(&other.kind);
                concerns && other.from_ms <= ended_ms + RELINK_MS && *from_ms <= other.until_ms + RELINK_MS
            };
            if faults.iter().any(hides_site) {
                // Only a probe that goes unanswered shows that it has stopped, and a new leader must send its own.
                let losses = faults.iter().filter(|it| matches!(it.kind, FaultKind::CoordinatorLost(_)));
                let near = losses.filter(|it| it.from_ms <= ended_ms + CUT_DEADLINE_MS);
                let probed_ms = near.map(|it| it.from_ms + PROMISE_MS / 2).fold(ended_ms, u64::max);
                *until_ms = (probed_ms + window_ms).max(*until_ms);
                let new_log =
                    FaultSpan { kind: FaultKind::NewLog(*site), from_ms: *from_ms, until_ms: *until_ms };
                self.doubts.push((self.outside.record.faults.len(), ended_ms));
                self.outside.record.faults.push(new_log);
            }
        }
    }

    /// A loss or a duplicate is found out only when the site is next heard, and the doubt runs from then.
    pub fn prolong_doubts(&mut self) {
        let mut faults = self.outside.record.faults.clone();
        faults.sort_by_key(|fault| fault.from_ms);
        for (index, ended_ms) in self.doubts.clone() {
            let FaultSpan { kind, until_ms, .. } = &mut self.outside.record.faults[index];
            // A site that is retired is not heard either, until it is added again.
            let was_retired = |other: &FaultSpan, site| {
                other.kind == FaultKind::NotInFleet(site) && other.from_ms > 0 && other.until_ms < u64::MAX
            };
            let delays = |other: &&FaultSpan| {
                kind.site().is_some_and(|site| other.kind.muffles(site) || was_retired(other, site))
            };
            let heard_ms = faults.iter().filter(delays).fold(ended_ms, |heard_ms, other| {
                if other.from_ms <= heard_ms + RELINK_MS { heard_ms.max(other.until_ms) } else { heard_ms }
            });
            *until_ms += heard_ms - ended_ms;
            // Once the site itself has been heard again, only the doubt is left of a duplicate.
            if let FaultKind::Duplicate { site, .. } = *kind {
                let until_ms = std::mem::replace(until_ms, heard_ms);
                let kind = FaultKind::Suspected(site);
                self.outside.record.faults.push(FaultSpan { from_ms: heard_ms, until_ms, kind });
            } else {
                // A site that is told soon afterward to take a new log id is in doubt for a window from then.
                // It cannot be told while a second process has its name, since neither is believed.
                let told_ms = heard_ms + self.outside.configs.longest_lease_ms() + RELINK_MS;
                let told_ms = faults.iter().fold(told_ms, |told_ms, other| match other.kind {
                    FaultKind::Duplicate { site, .. }
                        if kind.site() == Some(site) && other.from_ms < told_ms =>
                    {
                        told_ms.max(other.until_ms + RELINK_MS)
                    }
                    _ => told_ms,
                });
                let soon_ms = heard_ms..told_ms;
                let mut renewals = self.outside.renewals.iter();
                let renewal = renewals.find(|(site, ms)| kind.site() == Some(*site) && soon_ms.contains(ms));
                *until_ms += renewal.map_or(0, |(_, ms)| ms - heard_ms);
            }
        }
    }

    /// A slow coordinator that never led meanwhile is no worse than a lost one, as which it has been noted too.
    pub fn drop_slow_standbys(&mut self) {
        let record = &mut self.outside.record;
        for (index, coordinator) in self.slow_coordinators.drain(..).rev() {
            if !record.may_have_led(coordinator, record.faults[index].from_ms..record.faults[index].until_ms)
            {
                record.faults.remove(index);
            }
        }
    }

    /// Decides which losses of input the coordinators were bound to notice.
    ///
    /// They are bound to once the site has had a lease in which to report the input, and either that leader
    /// stayed or it had time to store the mark.
    pub fn settle_losses(&mut self) {
        let lease_ms = self.outside.configs.longest_lease_ms();
        let (lossy, faults): (Vec<_>, Vec<_>) =
            self.outside.record.faults.iter().cloned().partition(|fault| fault.kind == FaultKind::Lossy);
        // The report that would have told of the input may itself be lost.
        let lease_ms = if lossy.is_empty() { lease_ms } else { 2 * lease_ms };
        for fault in &mut self.outside.record.faults {
            let FaultKind::InputLost { site, ticks, noticeable } = &mut fault.kind else { continue };
            let from_ms = Tick::end_ms(*ticks.start()).max(self.outside.record.from_ms);
            let concerns = |other: &&FaultSpan| other.kind.site().is_none_or(|other| other == *site);
            let later = |other: &&FaultSpan| other.until_ms > from_ms;
            let first_trouble_ms =
                faults.iter().filter(concerns).filter(later).map(|other| other.from_ms).min();
            let calm_ms = first_trouble_ms.unwrap_or(0).saturating_sub(from_ms);
            let leader_stayed = !faults.iter().filter(later).any(|other| other.kind.site().is_none());
            *noticeable =
                !self.has_rolled_back && calm_ms > lease_ms + if leader_stayed { 0 } else { MARKED_MS };
        }
    }
}

/// The longest spans in which something `holds` that changes only at `turns_ms`.
fn spans_where(turns_ms: BTreeSet<u64>, holds: impl Fn(u64) -> bool) -> Vec<Range<u64>> {
    let mut spans = Vec::<Range<u64>>::new();
    for (&from_ms, &until_ms) in turns_ms.iter().zip(turns_ms.iter().skip(1)).filter(|(ms, _)| holds(**ms)) {
        match spans.last_mut() {
            Some(last) if last.end == from_ms => last.end = until_ms,
            _ => spans.push(from_ms..until_ms),
        }
    }
    spans
}
