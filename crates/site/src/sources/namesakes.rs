//! Which source a request is of, when several processes give one name.
//!
//! Each process gets an entry of its own: `NAME`, `NAME #2` and so on. Two that are heard at the same time stay two sources. One
//! that began after another's last word may be that one's successor. They then become one source, with a hole if they left one.
//! A process says whose state it began with. If it does not, it succeeds the smallest, so that no large one goes unmissed.

use std::collections::BTreeSet;
use std::ops::Bound;

use safezone_protocol::Tick;

use super::source::{GRACE_TICKS, Holder, Origin, ProcessId, Source};
use super::weights::Weights;
use super::{Claim, Sources};

/// A state that has missed more restarts than this is not known as its source's.
const FORMER_PROCESSES: usize = 16;

/// `NAME`, of `NAME #2`.
fn given_name(listed: &str) -> Option<&str> {
    listed.rsplit_once(" #").filter(|(_, number)| number.parse::<u32>().is_ok()).map(|(name, _)| name)
}

impl Sources {
    /// The entries that are listed under a name, with or without a number.
    pub(super) fn namesakes(&self, name: &str) -> impl Iterator<Item = (&String, &Source)> {
        let prefix = format!("{name} #");
        let numbered = self.by_name.range::<str, _>((Bound::Excluded(prefix.as_str()), Bound::Unbounded));
        let numbered = numbered.take_while(move |(listed, _)| listed.starts_with(&prefix));
        let numbered =
            numbered.filter(move |(listed, _)| given_name(listed).map(str::len) == Some(name.len()));
        self.by_name.get_key_value(name).into_iter().chain(numbered)
    }

    /// The entry of a process, and the name that it is listed under.
    pub(super) fn held_by(&self, name: &str, shipper: Option<&str>) -> Option<(&String, &Source)> {
        self.namesakes(name).find(|(_, source)| source.is_held_by(name, shipper))
    }

    fn free_name(&self, name: &str) -> String {
        let mut names =
            [name.to_owned()].into_iter().chain((2..=u32::MAX).map(|number| format!("{name} #{number}")));
        names.find(|it| !self.by_name.contains_key(it)).expect("there are more numbers than sources")
    }

    /// The name under which a request's process is listed. One that is new gets an entry.
    pub(super) fn enter(&mut self, claim: &Claim) -> String {
        if let Some((listed, _)) = self.held_by(&claim.name, claim.shipper.as_deref()) {
            return listed.clone();
        }
        let former = claim.replaces.iter().filter(|it| **it != claim.name).flat_map(|it| self.namesakes(it));
        if let Some(former) = former.min_by_key(|(_, it)| it.heard).map(|(listed, _)| listed.clone()) {
            let renamed = self.free_name(&claim.name);
            tracing::info!(source = renamed, former, "a source has been renamed");
            self.by_name.remove(&former).map(|source| self.by_name.insert(renamed, source));
        }
        let holder = Holder {
            name: claim.name.clone(),
            shipper: claim.shipper.clone(),
            began: claim.sent,
            transit: None,
            unsaved_through: Tick(0),
        };
        let [own, follows] =
            [&claim.shipper, &claim.follows].map(|it| Some(ProcessId::of(&claim.name, it.as_ref()?)));
        let place = self.retired.iter().position(|it| [own, follows].contains(&Some(*it)));
        let was_retired = place.and_then(|place| self.retired.remove(place)).is_some();
        let source = Source {
            holder: Some(holder),
            origin: (!was_retired).then_some(Origin { sent: claim.sent, from: claim.from, follows }),
            state: super::State::Up,
            every_ticks: claim.every_ticks,
            heard: claim.sent,
            listed: safezone_protocol::source_lists::SourceState::Up,
            ..Source::unheard(self.new_id(), claim.from.unwrap_or(claim.to()))
        };
        let listed = self.free_name(&claim.name);
        self.by_name.insert(listed.clone(), source);
        self.note_news();
        listed
    }

    /// The other entries that may be of the same source.
    fn siblings<'a>(&'a self, listed: &'a str) -> impl Iterator<Item = (&'a String, &'a Source)> {
        let names = [Some(listed), given_name(listed)].into_iter().flatten();
        names.flat_map(|name| self.namesakes(name)).filter(move |(name, _)| *name != listed)
    }

    /// The entry whose share a process's loss has. One that has just restarted has brought no records yet, and has not been
    /// joined with its predecessor.
    pub(super) fn loser(&self, id: u64) -> u64 {
        let Some((listed, own)) = self.by_name.iter().find(|(_, it)| it.id == id) else { return id };
        self.predecessors(listed, own).map(|(_, it)| it).max_by_key(|it| it.heard).map_or(id, |it| it.id)
    }

    /// The entries that a new one may go on from: that of the process that it follows, or any if that is not known.
    fn predecessors<'a>(
        &'a self,
        listed: &'a str,
        next: &'a Source,
    ) -> impl Iterator<Item = (&'a String, &'a Source)> {
        let is_known = self.siblings(listed).any(|(_, it)| is_followed(it, next));
        let may_be = move |it: &Source| is_successor(it, next) && (!is_known || is_followed(it, next));
        self.siblings(listed).filter(move |(_, it)| may_be(it))
    }

    /// Joins each silent source with its successor, if it has one.
    pub(super) fn find_successors(&mut self, tick: Tick) {
        let (mut newcomers, mut stragglers) = (BTreeSet::new(), Vec::new());
        for (name, former) in self.by_name.iter().filter(|(_, it)| it.is_silent(tick)) {
            for (later, next) in self.siblings(name).filter(|(_, next)| has_outlived(former, next, tick)) {
                if is_successor(former, next) {
                    // Those that say whom they follow choose first.
                    newcomers.insert((!is_followed(former, next), later.clone()));
                } else if is_straggler(former, next) {
                    stragglers.push((later.clone(), name.clone()));
                }
            }
        }
        for (_, name) in newcomers {
            let Some(next) = self.by_name.get(&name) else { continue };
            // One that has not been heard since the newcomer began may yet turn out to have ended.
            let is_open = |it: &Source| match it.is_silent(tick) {
                true => has_outlived(it, next, tick),
                false => next.origin.is_some_and(|origin| it.heard <= origin.sent),
            };
            let open = self.predecessors(&name, next).filter(|(_, it)| is_open(it));
            let smallest =
                open.min_by(|(_, a), (_, b)| size(a).total_cmp(&size(b)).then(b.heard.cmp(&a.heard)));
            if let Some((former, _)) = smallest.filter(|(_, it)| it.is_silent(tick)) {
                self.join(&former.clone(), &name);
            }
        }
        for (live, dead) in stragglers {
            let both = self.by_name.get(&dead).zip(self.by_name.get(&live));
            if both.is_some_and(|(dead, live)| is_straggler(dead, live)) {
                self.absorb(&live, &dead);
            }
        }
    }

    /// The former entry stays, with its name and its weights, and goes on as the next one does.
    fn join(&mut self, former_name: &str, next_name: &str) {
        let Some(mut next) = self.absorb(former_name, next_name) else { return };
        let Some(former) = self.by_name.remove(former_name) else { return };
        if is_followed(&former, &next) {
            next.last_batch = next.last_batch.max(former.last_batch);
            next.former_processes.splice(..0, former.processes());
            next.former_processes.drain(..next.former_processes.len().saturating_sub(FORMER_PROCESSES));
        }
        // The earlier process did not say which metrics it read, so it may have read these all along.
        if former.metrics.is_empty() {
            self.metrics.extend(next.metrics.iter().map(|metric| (metric.clone(), Tick(0))));
        }
        let weights = match former.weights {
            Some(weights) if weights.has_records() => Some(weights),
            weights => next.weights.clone().or(weights),
        };
        let Source { id, covered, origin, shares, has_lost_peers, listed, .. } = former;
        let joined = Source { id, covered, origin, shares, has_lost_peers, listed, weights, ..next };
        self.by_name.insert(former_name.to_owned(), joined);
    }

    /// Removes one entry, and gives another all that it has covered, and its holes.
    fn absorb(&mut self, kept: &str, dropped: &str) -> Option<Source> {
        let dropped = self.by_name.remove(dropped)?;
        let kept = self.by_name.get_mut(kept)?;
        let from = dropped.origin.and_then(|it| it.from).unwrap_or(kept.covered);
        super::cover(&mut self.holes, kept, from, dropped.covered);
        let holes = self.holes.iter_mut().chain(&mut self.old_holes);
        holes.filter(|hole| hole.source == dropped.id).for_each(|hole| hole.source = kept.id);
        self.customers.join(kept.id, dropped.id);
        self.pending.iter_mut().filter(|it| it.source == dropped.id).for_each(|it| it.source = kept.id);
        self.note_news();
        Some(dropped)
    }
}

fn is_followed(former: &Source, next: &Source) -> bool {
    next.origin.and_then(|it| it.follows).is_some_and(|follows| former.processes().any(|it| it == follows))
}

fn has_outlived(former: &Source, next: &Source, tick: Tick) -> bool {
    !next.is_silent(tick) || next.heard > former.heard
}

/// Its records in a tick. Of one that only the coordinators have named, nothing is known.
fn size(source: &Source) -> f64 {
    let weights = source.weights.as_ref();
    source.holder.as_ref().map_or(0.0, |_| weights.map_or(f64::INFINITY, Weights::records_per_tick))
}

fn is_successor(former: &Source, next: &Source) -> bool {
    next.origin.is_some_and(|origin| former.holder.is_none() || former.heard <= origin.sent + GRACE_TICKS)
}

/// The last request of a dead process may reach a site that was paused only after its successor's first.
fn is_straggler(dead: &Source, live: &Source) -> bool {
    let both = dead.origin.zip(live.holder.as_ref());
    both.is_some_and(|(origin, holder)| {
        holder.began <= origin.sent + GRACE_TICKS && dead.heard <= holder.began + GRACE_TICKS
    })
}
