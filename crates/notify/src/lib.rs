//! Pages for Alertmanager and webhooks.
//!
//! A status is the truth, and changes as often as the truth does. An [`Alert`] is what on-call is told: a status,
//! damped. The leader folds the stored changes into alerts ([`Ledger`]), keeps Alertmanager's picture of them fresh,
//! and sends webhooks a [`Page`] when one fires or resolves. Nothing here can delay or alter a status.

mod alert;
mod alertmanager;
mod categories;
mod damper;
mod destination;
mod fence;
mod ledger;
mod notifier;
mod webhook;

use std::sync::Arc;

pub use alert::{Alert, Evidence, Kind};
pub use categories::{CategoryShare, category_shares};
pub use ledger::{Ledger, Page};
pub use notifier::{Notifier, NotifyArgs};
use safezone_protocol::store::Fleet;
use safezone_protocol::{Change, Epoch, Term};
use safezone_rules::RuleSet;

/// What a [`Notifier`] needs of its coordinator.
pub trait Source: Send + Sync + 'static {
    /// The term in which this coordinator leads and can vouch for statuses, as far as it knows.
    fn leading(&self) -> Option<Term>;

    /// Whether it holds another leader's word.
    fn is_following(&self) -> bool;

    /// Waits until it knows of everything that was stored before this call.
    fn confirm(&self) -> impl Future<Output = ()> + Send;

    /// What has been committed after an epoch. It is called at every step, so it must be cheap.
    fn news(&self, after: Epoch) -> News;

    /// Why a change is UNCERTAIN, for people.
    fn explain(&self, change: &Change) -> Option<String>;

    /// What was last saved, by any leader.
    fn load(&self) -> impl Future<Output = anyhow::Result<Option<Vec<u8>>>> + Send;

    /// Makes one attempt to replace it durably, which must fail unless `term` is the stored term.
    fn save(&self, term: Term, ledger: Vec<u8>) -> impl Future<Output = anyhow::Result<()>> + Send;
}

/// The store at one moment.
#[derive(Clone, Debug)]
pub struct News {
    /// The running rules.
    pub rules: Arc<RuleSet>,
    /// The fleet.
    pub fleet: Arc<Fleet>,
    /// The changes, in order. If some are no longer kept, at least each rule's last.
    pub changes: Vec<Arc<Change>>,
}
