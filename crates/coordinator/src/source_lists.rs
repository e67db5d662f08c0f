//! Keeps the leader's [copies](safezone_protocol::source_lists) of the sites' lists of sources fresh, and in the store.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use safezone_notify::LaggingSource;
use safezone_protocol::source_lists::{self, SiteList, SourceState};
use safezone_protocol::store::Fleet;
use safezone_protocol::{SiteId, Term};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::replica::Replica;

/// The store's note holds a [`Note`] as JSON.
const NOTE: &str = "sources";
const TURN_EVERY: Duration = Duration::from_millis(250);
/// One turn asks at most so many sites, so that their answers do not crowd out the reports.
const SITES_IN_A_TURN: usize = 16;
/// The note is written again no sooner than this allows. It is about a megabyte for 24,000 sources, before it is compressed.
const NOTE_BYTES_PER_MS: usize = 100;

/// The note remembers so many calls for each site.
const CALLS_MAX: usize = 4;

/// What the store keeps of the sources.
#[derive(Default)]
pub struct Note {
    pub lists: BTreeMap<SiteId, SiteList>,
    /// The digests of the last calls that retired sources. A call is listed among the edits only after its note is written.
    calls: BTreeMap<SiteId, VecDeque<u64>>,
}

/// One site's part, as it is stored under the site's name. Earlier releases read and write only the list.
#[derive(Serialize, Deserialize)]
struct Entry {
    #[serde(flatten)]
    list: SiteList,
    site: Option<SiteId>,
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    calls: VecDeque<u64>,
}

impl Note {
    fn read(json: &[u8], fleet: &Fleet) -> serde_json::Result<Self> {
        let mut note = Self::default();
        for (name, Entry { list, site, calls }) in serde_json::from_slice::<BTreeMap<String, Entry>>(json)? {
            let had_name = |site: &SiteId| fleet.sites[site.index()].former_names.contains(&name);
            let renamed = || fleet.members().map(|(site, _)| site).find(had_name);
            if let Some(site) = site.or_else(|| fleet.id_of(&name)).or_else(renamed) {
                note.lists.insert(site, list);
                note.calls.insert(site, calls);
            }
        }
        Ok(note)
    }

    fn write(&self, fleet: &Fleet) -> Vec<u8> {
        let entry = |(site, name)| {
            let (list, calls) = (self.lists.get(&site)?.clone(), self.calls.get(&site).cloned());
            Some((name, Entry { list, site: Some(site), calls: calls.unwrap_or_default() }))
        };
        let entries: BTreeMap<&str, _> = fleet.members().filter_map(entry).collect();
        serde_json::to_vec(&entries).expect("the maps have strings for keys")
    }

    pub fn has_followed(&self, site: SiteId, call: Option<u64>) -> bool {
        self.calls.get(&site).zip(call).is_some_and(|(calls, call)| calls.contains(&call))
    }

    pub fn note_call(&mut self, site: SiteId, call: Option<u64>) {
        let calls = self.calls.entry(site).or_default();
        calls.extend(call);
        calls.drain(..calls.len().saturating_sub(CALLS_MAX));
    }
}

#[derive(Clone, Default)]
pub struct SourceLists {
    held: Arc<Mutex<Option<Held>>>,
    /// Held from before the lists are read until their note is written, so that a later note has the later lists.
    saving: Arc<tokio::sync::Mutex<()>>,
}

struct Held {
    term: Term,
    note: Note,
    is_saved: bool,
    save_due: Instant,
    /// The place among the sites at which the next turn begins.
    next_site: usize,
}

impl SourceLists {
    fn held(&self) -> MutexGuard<'_, Option<Held>> {
        self.held.lock().expect("nothing panics with the lists locked")
    }

    /// Reads or changes the lists, once the leader of this term has read them from the store.
    pub fn with<T>(&self, term: Term, work: impl FnOnce(&mut Note) -> T) -> Option<T> {
        self.held().as_mut().filter(|held| held.term == term).map(|held| work(&mut held.note))
    }

    /// Those that call for a ticket. One that has said that it may be leaving does not.
    pub fn lagging(&self, term: Term, fleet: &Fleet) -> Option<Vec<LaggingSource>> {
        self.with(term, |note| {
            let all = fleet.members().filter_map(|(site, _)| Some((site, note.lists.get(&site)?)));
            let all =
                all.flat_map(|(site, list)| list.listed().map(move |(name, state)| (site, name, state)));
            all.filter(|(.., state)| matches!(state, SourceState::Awaited | SourceState::Tolerated))
                .map(|(site, name, state)| LaggingSource {
                    site,
                    name: name.clone(),
                    is_awaited: state == SourceState::Awaited,
                })
                .collect()
        })
    }
}

impl Replica {
    /// The term that this coordinator leads, once it has heard from its sites.
    pub fn term_led(&self) -> Option<Term> {
        self.driver
            .last_step
            .borrow()
            .view
            .as_ref()
            .filter(|view| view.leader == self.id)
            .map(|view| view.term)
    }

    /// Runs for ever.
    pub async fn keep_source_lists(self) {
        loop {
            sleep(TURN_EVERY).await;
            let Some(term) = self.term_led() else { continue };
            self.load_source_lists(term).await;
            self.exchange_source_lists(term).await;
            let is_due = |held: &Held| !held.is_saved && Instant::now() >= held.save_due;
            if self.source_lists.held().as_ref().is_some_and(is_due) {
                self.save_source_lists(term).await;
            }
        }
    }

    /// Reads them from the store, unless that has been done in this term or a later one.
    pub async fn load_source_lists(&self, term: Term) {
        let is_due = |held: &Option<Held>| held.as_ref().is_none_or(|held| held.term < term);
        if !is_due(&self.source_lists.held()) {
            return;
        }
        let note = self.store.note(NOTE).await.and_then(|note| {
            let read = Note::read(&note, &self.store.stored().fleet);
            read.inspect_err(|error| tracing::error!(%error, "ignoring the store's lists of sources")).ok()
        });
        let (note, save_due) = (note.unwrap_or_default(), Instant::now());
        let mut held = self.source_lists.held();
        if is_due(&held) {
            *held = Some(Held { term, note, is_saved: true, save_due, next_site: 0 });
        }
    }

    async fn exchange_source_lists(&self, term: Term) {
        let news = self.driver.call(|machine, now| (machine.take_source_lists(), machine.now(now))).await;
        let Some(((answers, now), views)) = news.zip(self.site_views.of_term(term)) else { return };
        let questions = {
            let mut held = self.source_lists.held();
            let Some(Held { note: Note { lists, .. }, is_saved, next_site, .. }) = held.as_mut() else {
                return;
            };
            for (site, answer) in answers {
                if let Some((list, answer)) = lists.get_mut(&site).zip(source_lists::unpack(&answer)) {
                    let before = list.clone();
                    list.handle_answer(answer);
                    *is_saved &= list.stores_the_same_as(&before);
                }
            }
            let mut questions = Vec::new();
            for view in views.iter().cycle().skip(*next_site % views.len().max(1)).take(views.len()) {
                if questions.len() == SITES_IN_A_TURN {
                    break;
                }
                *next_site += 1;
                let asked = lists.entry(view.site).or_default().poll(now, view);
                questions
                    .extend(asked.map(|(question, route)| (view.site, route, source_lists::pack(&question))));
            }
            questions
        };
        if !questions.is_empty() {
            let ask = move |machine: &mut safezone_protocol::coordinator::Coordinator, _| {
                questions.into_iter().for_each(|(site, route, it)| machine.ask_for_sources(site, route, it));
            };
            self.driver.call(ask).await;
        }
    }

    /// True once the store has the lists as they are now.
    pub async fn save_source_lists(&self, term: Term) -> bool {
        let _turn = self.source_lists.saving.lock().await;
        let fleet = self.store.stored().fleet;
        let note = self.source_lists.held().as_mut().filter(|held| held.term == term).map(|held| {
            // A site that is retired and added again lists its sources afresh.
            held.note.lists.retain(|site, _| fleet.sites.get(site.index()).is_some_and(|it| !it.retired));
            let note = held.note.write(&fleet);
            held.is_saved = true;
            held.save_due = Instant::now() + Duration::from_millis((note.len() / NOTE_BYTES_PER_MS) as u64);
            note
        });
        let Some(note) = note else { return false };
        let is_saved = self.store.set_note(term, NOTE, note).await;
        self.source_lists.held().iter_mut().for_each(|held| held.is_saved &= is_saved);
        is_saved
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_by_the_names_of_sites_is_read_although_one_has_been_renamed_since() {
        let old = r#"{"lima":{"sources":{"web-1":"awaited"},"retiring":{},"log":7,"lost_through":null},
                      "lists":{"sources":{"web-2":"up"},"retiring":{"web-2":5},"log":8,"lost_through":null}}"#;
        let mut fleet = Fleet::of(["lists", "lima-1"].map(String::from));
        fleet.sites[1].former_names.push("lima".into());
        let note = Note::read(old.as_bytes(), &fleet).unwrap();
        assert_eq!(note.lists[&SiteId(0)].retiring.len(), 1);
        assert_eq!(note.lists[&SiteId(1)].sources["web-1"], SourceState::Awaited);
        let written = note.write(&fleet);
        assert_eq!(Note::read(&written, &Fleet::default()).unwrap().lists, note.lists);
        // This is how the last release reads it, if one leads again during an upgrade.
        let by_name: BTreeMap<String, SiteList> = serde_json::from_slice(&written).unwrap();
        assert_eq!(by_name["lima-1"], note.lists[&SiteId(1)]);
    }
}
