//! A change that has been committed, as a replica holds it.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use safezone_protocol::store::Fleet;
use safezone_protocol::{Change, Cut, Epoch, Inputs};

use crate::record::{ChangeInputs, PackedInputs, Stamp};
use crate::{json, render};

/// A committed change.
#[derive(Debug)]
pub struct Published {
    /// The change. Its cut's inputs are left packed: see [`Self::inputs`].
    pub change: Arc<Change>,
    /// The change as a server-sent event, made once for all streams.
    pub event: OnceLock<Bytes>,
    /// The record that holds it.
    pub stamp: Stamp,
    pub(crate) previous: Epoch,
    pub(crate) inputs: ChangeInputs,
    /// Its share of that record's size.
    pub(crate) bytes: usize,
}

impl Published {
    /// The inputs of the change's cut; none if it has no cut.
    pub fn inputs(&self) -> anyhow::Result<Vec<Inputs>> {
        self.inputs.own.as_ref().map_or(Ok(Vec::new()), PackedInputs::unpack)
    }

    /// What the change and the statuses of its scopes were computed from, if any of them has a cut.
    pub fn cut(&self, fleet: &Fleet) -> anyhow::Result<Option<json::Cut>> {
        let of_scopes = self.change.scopes.iter().map(|scope| &scope.status).zip(&self.inputs.of_scopes);
        let all = [(&self.change.status, &self.inputs.own)].into_iter().chain(of_scopes);
        let cuts = all.filter_map(|(status, inputs)| status.decision().zip(inputs.as_ref()));
        let cuts = cuts.map(|(found, inputs)| Ok(Cut { inputs: inputs.unpack()?, ..Cut::clone(&found.cut) }));
        Ok(render::cut(&self.change, &cuts.collect::<anyhow::Result<Vec<_>>>()?, fleet))
    }

    /// Whether a client that has seen everything up to `cursor` misses nothing if this comes next.
    pub(crate) fn follows(&self, cursor: Epoch) -> bool {
        // A cursor in the gap between two changes is either a number that was skipped, or a change that
        // the store lost. The store's going backward always starts a new term, which tells them apart.
        let skipped = cursor.term() >= self.stamp.term || cursor.term().0 == 0;
        self.previous == cursor || (self.previous < cursor && skipped)
    }
}
