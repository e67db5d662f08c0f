//! One link to one site.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use safezone_net::link::Incoming;
use safezone_protocol::SiteId;
use safezone_protocol::message::ToSite;
use safezone_protocol::store::Fleet;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::driver::Input;

/// A site that is this far behind gains nothing from the backlog. A new link starts it afresh.
const OUTBOX_MAX: usize = 64;

/// Tells a link from the earlier ones to the same site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkId(pub u64);

/// Where each site last said that it serves HTTP.
pub type SiteUrls = Arc<Mutex<HashMap<SiteId, String>>>;

/// The driver's end of a link. Dropping it closes the connection.
pub struct SiteLink {
    pub id: LinkId,
    name: String,
    outbox: mpsc::Sender<ToSite>,
    _open: DropGuard,
}

impl SiteLink {
    /// Queues a message. If there is no room, the link must be closed: it may not skip a message.
    pub fn send(&self, message: ToSite) -> bool {
        self.outbox.try_send(message).is_ok()
    }

    /// Whether the name that it greeted with is still that of a member with this id.
    pub fn belongs_to(&self, site: SiteId, fleet: &Fleet) -> bool {
        fleet.sites.get(site.0 as usize).is_some_and(|member| !member.retired && member.name == self.name)
    }
}

/// Admits a site, and carries its messages until either end closes the link.
pub async fn serve(incoming: Incoming, site: SiteId, id: LinkId, inputs: mpsc::Sender<Input>) {
    let (outbox, mut queued) = mpsc::channel(OUTBOX_MAX);
    let closed = CancellationToken::new();
    let name = incoming.hello.name.clone();
    let Ok(link) = incoming.admit().await else { return };
    let handle = SiteLink { id, name, outbox, _open: closed.clone().drop_guard() };
    let _ = inputs.send(Input::LinkUp(site, handle)).await;
    let running = link.run(&mut queued, &inputs, |message| Input::Site(site, id, message));
    if let Some(error) = closed.run_until_cancelled(running).await {
        let _ = inputs.send(Input::LinkDown(site, id)).await;
        tracing::debug!(%site, %error, "a link ended");
    }
}
