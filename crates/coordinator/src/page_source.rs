//! What the sender of pages may know of this coordinator.

use safezone_notify::{Health, News, Source};
use safezone_protocol::{Epoch, Reason, SiteId, Term};

use crate::render;
use crate::replica::Replica;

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

    fn news(&self, after: Epoch) -> News {
        let copy = self.store.copy();
        let changes = copy.retained_after(after).into_iter().map(|published| published.change.clone());
        News { stored: copy.stored.clone(), changes: changes.collect() }
    }

    fn health(&self) -> Option<Health> {
        let view = self.driver.last_step.borrow().view.clone()?;
        Some(Health { sites: self.site_views.of_term(view.term)?, view })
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
