//! What the sender of pages may know of this coordinator.

use anyhow::ensure;
use safezone_notify::{News, Source};
use safezone_protocol::{Change, Epoch, Term};

use crate::render;
use crate::replica::Replica;

impl Source for Replica {
    fn leading(&self) -> Option<Term> {
        self.glance(|vouched| (vouched.view.leader == self.id).then_some(vouched.view.term)).flatten()
    }

    fn is_following(&self) -> bool {
        self.glance(|vouched| vouched.view.leader != self.id) == Some(true)
    }

    async fn confirm(&self) {
        self.store.confirm().await;
    }

    fn news(&self, after: Epoch) -> News {
        let copy = self.store.copy();
        News {
            rules: copy.stored.rules.set.clone(),
            fleet: copy.stored.fleet.clone(),
            changes: copy.history.held_after(after).map(|published| published.change.clone()).collect(),
        }
    }

    fn explain(&self, change: &Change) -> Option<String> {
        render::change(change, &self.store.stored().fleet).reason
    }

    async fn load(&self) -> anyhow::Result<Option<Vec<u8>>> {
        Ok(self.store.note("pages").await)
    }

    async fn save(&self, term: Term, ledger: Vec<u8>) -> anyhow::Result<()> {
        ensure!(self.store.set_note(term, "pages", ledger).await, "term {term} is over");
        Ok(())
    }
}
