//! The channels of pairs' members. Any coordinator announces what its copy of the store says, and the leader acts on asks.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use safezone_net::link::{Channel, Incoming, LinkError};
use safezone_protocol::pair::{Announcement, Ask, InSyncSet, MemberId, ToMember};
use safezone_protocol::store::{Fleet, Stored};
use safezone_protocol::{Lineage, SiteId};
use tokio::sync::{mpsc, watch};

use crate::driver;
use crate::json::PairMember;

const MAX_ASK_BYTES: usize = 1024;

/// A member's asks are read no faster than this, whatever it sends.
const ASK_GAP: Duration = Duration::from_millis(5);

/// The members that have a channel to this coordinator. Its clones share them.
#[derive(Clone, Default)]
pub struct Members {
    /// A newer channel of a member replaces the one before.
    channels: Arc<Mutex<HashMap<(SiteId, MemberId), Linked>>>,
    stored: watch::Sender<(Arc<Fleet>, Arc<Lineage>)>,
}

struct Linked {
    url: Option<String>,
    /// Dropping it closes the channel.
    calls: mpsc::Sender<()>,
}

impl Members {
    /// The copy of the store has moved on.
    pub fn follow(&self, Stored { fleet, lineage, .. }: &Stored) {
        self.stored.send_if_modified(|(known_fleet, known)| {
            let is_news = !Arc::ptr_eq(known_fleet, fleet)
                || (known.generation.began, &known.pairs) != (lineage.generation.began, &lineage.pairs);
            (*known_fleet, *known) = (fleet.clone(), lineage.clone());
            is_news
        });
    }

    /// Sends both members of a site a [`ToMember::Call`].
    pub fn call(&self, site: SiteId) {
        let channels = self.channels();
        let linked =
            [MemberId::A, MemberId::B].into_iter().filter_map(|member| channels.get(&(site, member)));
        linked.for_each(|linked| _ = linked.calls.try_send(()));
    }

    /// Both members of a site that has this set.
    pub fn describe(&self, site: SiteId, set: InSyncSet) -> Vec<PairMember> {
        let describe = |member: MemberId| PairMember {
            member: member.to_string(),
            active: set.active.member == member,
            in_sync: set.disks().any(|disk| disk.member == member),
            url: self.channels().get(&(site, member)).and_then(|linked| linked.url.clone()),
        };
        [MemberId::A, MemberId::B].map(describe).into()
    }

    fn channels(&self) -> MutexGuard<'_, HashMap<(SiteId, MemberId), Linked>> {
        self.channels.lock().expect("nothing panics with the channels locked")
    }
}

/// Admits a member, and serves it until either end closes the channel or its site leaves the fleet.
pub async fn serve(incoming: Incoming, (site, member): (SiteId, MemberId), driver: driver::Handle) {
    let (name, url) = (incoming.hello.name.clone(), incoming.hello.url.clone());
    let Ok(Channel { mut sender, mut receiver }) = incoming.open::<ToMember, Ask>(MAX_ASK_BYTES).await else {
        return;
    };
    let ((calls, mut called), mut stored) = (mpsc::channel(1), driver.members.stored.subscribe());
    driver.members.channels().insert((site, member), Linked { url, calls });
    stored.mark_changed();
    let sending = async {
        let mut announced = None;
        loop {
            tokio::select! {
                call = called.recv() => sender.send(&call.map(|()| ToMember::Call).ok_or(LinkError::Closed)?).await?,
                Ok(()) = stored.changed() => {
                    let (fleet, lineage) = stored.borrow_and_update().clone();
                    // A site that has just been added may have been admitted from a later copy than this.
                    let Some(entry) = fleet.sites.get(site.0 as usize) else { continue };
                    if entry.retired || entry.name != name {
                        return Err::<(), _>(LinkError::Closed);
                    }
                    let news = Announcement { era: lineage.generation.began, set: lineage.pairs.get(&site).copied() };
                    if announced.replace(news) != Some(news) {
                        sender.send(&ToMember::Announce(news)).await?;
                    }
                }
            }
        }
    };
    let receiving = async {
        while let Ok(ask) = receiver.recv().await {
            driver.pass_on_ask(site, ask).await;
            tokio::time::sleep(ASK_GAP).await;
        }
    };
    tokio::select! {
        _ = sending => {}
        () = receiving => {}
    }
}
