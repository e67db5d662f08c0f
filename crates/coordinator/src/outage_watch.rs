//! Keeps a replica's [outages](crate::outages) up to date, and shares them through the store.

use std::time::Duration;

use safezone_net::now;
use tokio::time::sleep;

use crate::replica::Replica;

const NOTE: &str = "watched";
const SAMPLE_EVERY: Duration = Duration::from_millis(100);
const SHARE_EVERY: Duration = Duration::from_secs(2);

impl Replica {
    /// Runs for ever.
    pub async fn keep_noting_outages(self) {
        tokio::join!(self.keep_sampling_lease(), self.keep_sharing_outages());
    }

    async fn keep_sampling_lease(&self) {
        loop {
            self.outages.add(self.read_local(|_| now().unix_ms).map(|ms| (ms, ms)));
            sleep(SAMPLE_EVERY).await;
        }
    }

    async fn keep_sharing_outages(&self) {
        loop {
            let note = self.store.note(NOTE).await.unwrap_or_default();
            self.outages.add(postcard::from_bytes::<Vec<_>>(&note).unwrap_or_default());
            let term = self.read_local(|leased| (leased.view.leader == self.id).then_some(leased.view.term));
            if let Some(term) = term.flatten() {
                let note = postcard::to_stdvec(&self.outages.spans()).expect("spans are plain data");
                self.store.set_note(term, NOTE, note).await;
            }
            sleep(SHARE_EVERY).await;
        }
    }
}
