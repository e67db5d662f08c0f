//! When the longest wait of each grouped rule began.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use safezone_protocol::Tick;

/// That tick for the rules that have been asked about since the alerts' states last changed.
///
/// Finding it means a look at every state, and a rule's status must be cheap however many ask for it.
#[derive(Clone, Debug, Default)]
pub(crate) struct FirstWaits(Arc<Mutex<HashMap<String, Option<Tick>>>>);

impl FirstWaits {
    pub fn get_or_find(&self, rule: &str, find: impl FnOnce() -> Option<Tick>) -> Option<Tick> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner).entry(rule.to_owned()).or_insert_with(find)
    }
}
