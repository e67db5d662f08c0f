//! The people and programs who watch: some poll, some stream, and all move between replicas.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use safezone_coordinator::json::{self, RuleStatus};
use safezone_protocol::{AlertId, Epoch};
use safezone_simnet::Node;
use safezone_store::{Leased, LocalCopy, ServedRule, render};

use super::invariants;
use super::visits::Visit;
use super::world::{Event, World};
use crate::promises::{Channel, Sighting};

/// Clients 0 and 1 stream, and the next two poll.
pub const STREAMS: usize = 2;
pub const CLIENTS: usize = STREAMS + 2;
/// A client leaves a stream that has been silent for this long, although it should have a comment every 500 ms.
const STREAM_SILENCE_MS: u64 = 1000;
/// If a replica has not opened the stream after this long, the client asks the next, as the API's reference says to.
const HEAD_START_MS: u64 = 250;
/// Now and then a client moves for no reason: once in this many looks.
const RESTLESSNESS: u32 = 500;

#[derive(Default)]
pub struct Clients {
    streams: [Stream; STREAMS],
    /// The epochs whose cuts are in the record.
    fetched: BTreeSet<Epoch>,
    /// For each client that polls, the last epoch through which it has read the groups.
    polled: BTreeMap<usize, Epoch>,
    /// And the last change of each group that it has learnt of.
    learnt: BTreeMap<(usize, AlertId), Epoch>,
    /// Every poll that was answered, in order.
    pub visits: Vec<Visit>,
    pub key_visits: super::key_visits::KeyVisits,
}

#[derive(Clone, Copy, Default)]
struct Stream {
    /// How often it has moved. That and its number decide the replica.
    moves: usize,
    cursor: Option<Epoch>,
    /// When it gives up on a replica that stays silent.
    leaves_ms: u64,
    /// Whether the history that it was following has been lost since its last event.
    has_gap: bool,
}

impl World<'_> {
    pub fn handle_client(&mut self, client: usize) {
        let wait_ms = if client < STREAMS {
            self.stream(client);
            5..=25
        } else {
            self.poll(client);
            10..=150
        };
        self.outside.agenda.after(wait_ms, Event::Client(client));
    }

    /// The store has gone backward, so a stream may have missed a change that it no longer holds.
    pub fn excuse_gaps(&mut self) {
        self.clients.streams.iter_mut().for_each(|stream| stream.has_gap = true);
    }

    /// Notes the changes that the pager took in and no client got, so that every page's cause is judged.
    ///
    /// A change can be stored and then replaced while no replica may answer. A poll then gets only the later one, and
    /// so does a stream that had not yet opened.
    pub fn note_unseen_changes(&mut self) {
        let (visits, mut read) = (std::mem::take(&mut self.clients.visits), Epoch::default());
        for Visit { at_ms, copy, .. } in &visits {
            for published in copy.history.held_after(read) {
                let change = &*published.change();
                read = change.epoch;
                if !self.clients.fetched.contains(&read) {
                    let status = render::change(change, &copy.stored.fleet);
                    self.keep(
                        Sighting { client: CLIENTS, channel: Channel::Store, at_ms: *at_ms, status },
                        copy,
                    );
                }
            }
        }
        self.outside.record.sightings.sort_by_key(|seen| (seen.at_ms, seen.channel != Channel::Store));
        self.clients.visits = visits;
    }

    /// Asks a random replica for every rule. It first makes sure that its copy of the store is current.
    fn poll(&mut self, client: usize) {
        let index = self.outside.agenda.rng.random_range(0..self.replicas.len());
        let (replica, asked_ms) = (&mut self.replicas[index], self.outside.agenda.now_ms);
        let is_paused = self.paused.contains_key(&Node::Coordinator(index));
        let (Some(process), Some(log), false) =
            (&mut replica.process, self.outside.read_store(index), is_paused)
        else {
            return;
        };
        let now = replica.clock.read(&self.outside.agenda);
        process.catch_up(log);
        process.note_election(now, self.outside.store.elections);
        let copy = process.copy.clone();
        let Some(view) = process.linearizable_lease(now).is_some().then(|| process.view.clone()).flatten()
        else {
            return;
        };
        let rules: Vec<ServedRule> = Leased { view: &view, copy: &copy }.rules().collect();
        for rule in &rules {
            let status = rule.status();
            invariants::assert_is_stored(&status, &copy);
            self.note(client, Channel::Poll { asked_ms }, status, &copy);
        }
        // It also asks for each group that has changed since it last looked.
        let known = self.clients.polled.get(&client).copied();
        let unread =
            copy.history.newest_first().map(|it| it.change()).take_while(|change| Some(change.epoch) > known);
        let mut listed = BTreeSet::new();
        for change in unread.filter(|change| !change.group.is_empty() && listed.insert(change.alert())) {
            let served = rules.iter().find(|served| served.rule.name == change.rule);
            let answer = served.and_then(|served| served.look_up(&change.group));
            let own = render::change(&change, &copy.stored.fleet);
            // The store may have lost a later change, which the client has had from another replica. An answer that is
            // later still does not take it back to this one.
            let learnt = self.clients.learnt.entry((client, change.alert())).or_default();
            let answer = answer.filter(|answer| change.epoch >= *learnt || answer.epoch < learnt.0);
            if let Some(answer) = answer.and_then(|answer| as_sighting_of(own, answer)) {
                *learnt = change.epoch;
                self.note(client, Channel::Poll { asked_ms }, answer, &copy);
            }
        }
        // The groups of a rule that is not served yet are still to be read.
        if rules.len() == copy.stored.rules.set.rules().len()
            && rules.iter().all(ServedRule::knows_every_group)
        {
            self.clients.polled.insert(client, copy.stored.epoch.max(known.unwrap_or(copy.stored.epoch)));
        }
        drop(rules);
        let is_leader = usize::from(view.leader.0) == index;
        self.clients.visits.push(Visit { at_ms: asked_ms, copy, view, is_leader });
    }

    fn stream(&mut self, client: usize) {
        let (now_ms, mut stream) = (self.outside.agenda.now_ms, self.clients.streams[client]);
        let index = (client + stream.moves) % self.replicas.len();
        let node = Node::Coordinator(index);
        let is_silent = self.paused.contains_key(&node) || self.outside.network.unpowered.contains(&node);
        let process = self.replicas[index].process.as_ref();
        let copy = process
            .filter(|process| process.stream_grace.is_running(now_ms))
            .map(|process| process.copy.clone());
        let stays = match copy {
            _ if is_silent => now_ms < stream.leaves_ms,
            Some(copy) => {
                stream.leaves_ms = now_ms + STREAM_SILENCE_MS;
                self.read_on(client, &mut stream, &copy);
                !self.outside.agenda.rng.random_ratio(1, RESTLESSNESS)
            }
            None => false,
        };
        if !stays {
            (stream.moves, stream.leaves_ms) = (stream.moves + 1, now_ms + HEAD_START_MS);
        }
        self.clients.streams[client] = stream;
    }

    fn read_on(&mut self, client: usize, stream: &mut Stream, copy: &LocalCopy) {
        if stream.cursor >= Some(copy.stored.epoch) {
            return;
        }
        let unread = stream.cursor.and_then(|cursor| copy.history.after(cursor, usize::MAX).ok());
        let goes_on = unread.is_some();
        let mut changes = unread.unwrap_or_else(|| copy.in_force().cloned().collect());
        changes.sort_by_key(|it| it.epoch());
        for published in changes.iter() {
            let change = &*published.change();
            let starts_term = stream.cursor.is_none_or(|last| last.term() != change.epoch.term());
            let resumed = goes_on && !(stream.has_gap && starts_term);
            self.note(client, Channel::Stream { resumed }, render::change(change, &copy.stored.fleet), copy);
            stream.cursor = Some(change.epoch);
        }
    }

    fn note(&mut self, client: usize, channel: Channel, status: RuleStatus, copy: &LocalCopy) {
        self.keep(Sighting { client, channel, at_ms: self.outside.agenda.now_ms, status }, copy);
    }

    /// Records a sighting, and fetches its cut if no client has yet.
    fn keep(&mut self, seen: Sighting, copy: &LocalCopy) {
        let (record, epoch) = (&mut self.outside.record, Epoch(seen.status.epoch));
        record.sightings.push(seen);
        if self.clients.fetched.insert(epoch)
            && let Some(published) = copy.change(epoch)
        {
            record.cuts.extend(published.cut(&copy.stored.fleet).expect("a stored cut can be read"));
        }
    }
}

/// The answer about a group as a sighting of the group's last change, if it tells the client of that change.
///
/// Once its rule has a later change, a group that has recovered is served with that one's epoch and cut, and without a
/// value. The client has learnt of the recovery all the same.
fn as_sighting_of(change: RuleStatus, answer: RuleStatus) -> Option<RuleStatus> {
    let is_safe = |it: &RuleStatus| it.status == json::State::Safe;
    if is_safe(&change) && is_safe(&answer) && answer.epoch > change.epoch {
        let same_rules = answer.rules_version == change.rules_version;
        let RuleStatus { excluded_sites, pending_since_tick, .. } = answer;
        return same_rules.then_some(RuleStatus { excluded_sites, pending_since_tick, ..change });
    }
    let gist = |it: &RuleStatus| {
        (
            it.epoch,
            it.cut_tick,
            it.status,
            it.value,
            it.partial.map(|partial| (partial.across, partial.value)),
        )
    };
    (gist(&answer) == gist(&change)).then_some(answer)
}
