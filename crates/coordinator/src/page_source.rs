//! What the sender of pages may know of this coordinator.

use std::collections::HashMap;
use std::sync::Arc;

use safezone_notify::{Counts, Health, News, Source};
use safezone_protocol::{Change, Cut, Epoch, Group, Reason, SiteId, Status, Term, Tick};
use safezone_rules::Rule;

use crate::render;
use crate::replica::Replica;
use crate::store::Published;

impl Source for Replica {
    fn leading(&self) -> Option<Term> {
        self.read_local(|leased| (leased.view.leader == self.id).then_some(leased.view.term)).flatten()
    }

    fn is_following(&self) -> bool {
        self.read_local(|leased| leased.view.leader != self.id) == Some(true)
    }

    async fn confirm(&self) {
        self.store.confirm().await;
    }

    fn extra_round_trip_ms(&self) -> u64 {
        self.apart().extra_ms()
    }

    fn news(&self, after: Epoch) -> News {
        let (stored, published): (_, Vec<_>) = {
            let copy = self.store.copy();
            (copy.stored.clone(), copy.retained_after(after).into_iter().cloned().collect())
        };
        let mut cuts = HashMap::new();
        News { stored, changes: published.iter().map(|it| with_partial_inputs(it, &mut cuts)).collect() }
    }

    fn latest_counts(&self, rule: &Rule, group: &Group) -> Option<(Tick, Counts)> {
        self.group_values
            .read(rule, group, |line| Some((line.latest().tick, line.latest().counts.clone()?)))?
    }

    fn urls(&self) -> Vec<String> {
        let linked = self.linked.borrow();
        let (near, far): (Vec<_>, Vec<_>) = self.others().partition(|(id, _)| linked.contains(id));
        let peers = near.into_iter().chain([(self.id, self.me())]).chain(far);
        peers.map(|(_, peer)| peer.url.clone()).collect()
    }

    fn health(&self) -> Option<Health> {
        let view = self.driver.last_step.borrow().view.clone()?;
        Some(Health {
            sites: self.site_views.of_term(view.term)?,
            view,
            too_far_apart: self.apart().warning(),
        })
    }

    fn explain(&self, reason: &Reason, missing: &[SiteId]) -> String {
        render::explain(reason, missing, &self.store.stored().fleet)
    }

    async fn load(&self, name: &str) -> Option<Vec<u8>> {
        self.store.note(name).await
    }

    async fn save(&self, term: Term, name: &str, bytes: Vec<u8>) -> bool {
        self.store.set_note(term, name, bytes).await
    }
}

/// The copy keeps a cut's inputs packed. The groups of a storm share one cut, so `cuts` has those already unpacked.
fn with_partial_inputs(published: &Published, cuts: &mut HashMap<*const Cut, Arc<Cut>>) -> Arc<Change> {
    let mut change = published.change.clone();
    if matches!(change.status, Status::Uncertain { .. })
        && let Status::Uncertain { partial: Some(found), .. } = &mut Arc::make_mut(&mut change).status
    {
        let unpack =
            || Arc::new(Cut { inputs: published.inputs().unwrap_or_default(), ..Cut::clone(&found.cut) });
        found.cut = cuts.entry(Arc::as_ptr(&found.cut)).or_insert_with(unpack).clone();
    }
    change
}
