//! Which source a request is of, when several processes give one name.
//!
//! Each process gets an entry of its own: `NAME`, `NAME #2` and so on. Two that are heard at the same time stay two sources. One
//! that began after another's last word is that one's successor, so they become one source, with a hole if they left one.

use std::cmp::Reverse;
use std::ops::Bound;

use safezone_protocol::Tick;

use super::source::{GRACE_TICKS, Holder, Origin, Source};
use super::{Claim, Sources};

/// `NAME`, of `NAME #2`.
fn given_name(listed: &str) -> Option<&str> {
    listed.rsplit_once(" #").filter(|(_, number)| number.parse::<u32>().is_ok()).map(|(name, _)| name)
}

impl Sources {
    /// The entries that are listed under a name, with or without a number.
    fn namesakes(&self, name: &str) -> impl Iterator<Item = (&String, &Source)> {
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
        let source = Source {
            holder: Some(holder),
            origin: Some(Origin { sent: claim.sent, from: claim.from }),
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
        let former = self.siblings(listed).map(|(_, it)| it).filter(|it| is_successor(it, own));
        former.max_by_key(|it| it.heard).map_or(id, |it| it.id)
    }

    /// Joins each silent source with its successor, if it has one.
    pub(super) fn find_successors(&mut self, tick: Tick) {
        let silent = self
            .by_name
            .iter()
            .filter(|(name, it)| it.is_silent(tick) && self.siblings(name).next().is_some());
        // A process that has just ended is likelier to be the one that restarted than one that has long been dead.
        let mut silent = Vec::from_iter(silent.map(|(name, it)| (Reverse(it.heard), name.clone())));
        silent.sort_unstable();
        for (_, name) in silent {
            let Some(former) = self.by_name.get(&name).filter(|it| it.is_silent(tick)) else { continue };
            let find = |is_so: fn(&Source, &Source) -> bool| {
                let mut later = self
                    .siblings(&name)
                    .filter(|(_, next)| !next.is_silent(tick) || next.heard > former.heard);
                later.find(|(_, next)| is_so(former, next)).map(|(name, _)| name.clone())
            };
            match (find(is_successor), find(is_straggler)) {
                (Some(next), _) => self.join(&name, &next),
                (None, Some(live)) => drop(self.absorb(&live, &name)),
                (None, None) => {}
            }
        }
    }

    /// The former entry stays, with its name and its weights, and goes on as the next one does.
    fn join(&mut self, former_name: &str, next_name: &str) {
        let Some(next) = self.absorb(former_name, next_name) else { return };
        let Some(former) = self.by_name.remove(former_name) else { return };
        // The earlier process did not say which metrics it read, so it may have read these all along.
        if former.metrics.is_empty() {
            self.metrics.extend(next.metrics.iter().map(|metric| (metric.clone(), Tick(0))));
        }
        let weights = match former.weights {
            Some(weights) if weights.has_records() => Some(weights),
            weights => next.weights.clone().or(weights),
        };
        let Source { id, covered, origin, shares, listed, .. } = former;
        self.by_name
            .insert(former_name.to_owned(), Source { id, covered, origin, shares, listed, weights, ..next });
    }

    /// Removes one entry, and gives another all that it has covered, and its holes.
    fn absorb(&mut self, kept: &str, dropped: &str) -> Option<Source> {
        let dropped = self.by_name.remove(dropped)?;
        let kept = self.by_name.get_mut(kept)?;
        let from = dropped.origin.and_then(|it| it.from).unwrap_or(kept.covered);
        super::cover(&mut self.holes, kept, from, dropped.covered);
        self.holes.iter_mut().filter(|hole| hole.source == dropped.id).for_each(|hole| hole.source = kept.id);
        self.pending.iter_mut().filter(|it| it.source == dropped.id).for_each(|it| it.source = kept.id);
        self.note_news();
        Some(dropped)
    }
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
