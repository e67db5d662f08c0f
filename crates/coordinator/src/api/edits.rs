//! Who changed the rules and the fleet, and by which call.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use safezone_net::http::ApiError;
use safezone_net::now;
use safezone_protocol::store::Stored;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::call::Call;
use super::{Answer, Api, Shared};
use crate::json::{Edit, Subject};

/// A summary spells out this many parts of a change, and counts the rest.
const CLAUSES_MAX: usize = 10;

/// The store keeps thousands of edits. A repeat of one with a longer answer gets only its version.
const ANSWER_BYTES_MAX: usize = 8 << 10;

/// The last 1,000 changes of the rules and the last 1,000 of the fleet, newest first, with who made them.
#[utoipa::path(get, path = "/v1/edits", operation_id = "list_edits", responses(
    (status = 200, body = Vec<Edit>), (status = 503, description = "This replica cannot read the store"),
))]
pub async fn list(State(api): Shared) -> Answer<Vec<Edit>> {
    api.replica.confirm().await?;
    Ok(Json(api.replica.store.copy().edits().into_iter().cloned().collect()))
}

impl Call {
    /// The record of this call, which makes `version` and is to get this `answer`. Each clause says one thing that it does, and
    /// to which site, if any.
    pub(super) fn edit(
        &self,
        (subject, version): (Subject, u64),
        clauses: Vec<(Option<String>, String)>,
        answer: &impl Serialize,
    ) -> Edit {
        let (sites, mut clauses): (BTreeSet<_>, Vec<_>) = clauses.into_iter().unzip();
        let left_out = clauses.split_off(clauses.len().min(CLAUSES_MAX)).len();
        if left_out > 0 {
            clauses.push(format!("and {left_out} more"));
        }
        let summary =
            if clauses.is_empty() { "changed only comments or layout".into() } else { clauses.join("; ") };
        let answer = self.digest.and_then(|_| serde_json::to_string(answer).ok());
        Edit {
            subject,
            version,
            at_unix_ms: now().unix_ms,
            author: self.author.clone(),
            summary,
            sites: sites.into_iter().flatten().collect(),
            call: self.digest,
            changed_nothing: false,
            keeps_version: false,
            answer: answer.filter(|it| it.len() <= ANSWER_BYTES_MAX).unwrap_or_default(),
        }
    }
}

impl Api {
    /// If this call has come before, the version that it made, and its answer if that was kept.
    ///
    /// Ask this before any check: a later edit may have made the call invalid, and making it again could undo that edit.
    pub(super) fn first_answer<T: DeserializeOwned>(&self, call: &Call) -> Option<(u64, Option<T>)> {
        let copy = self.replica.store.copy();
        copy.made_by(call.digest?).map(|edit| (edit.version, serde_json::from_str(&edit.answer).ok()))
    }

    /// Stores the key of a call that found things as it wanted them. Somebody else may change them before it is repeated.
    pub(super) async fn note_idle_call(&self, before: &Stored, edit: Edit) -> Result<(), ApiError> {
        if edit.call.is_none() {
            return Ok(());
        }
        let (summary, sites) = Default::default();
        self.record(before, Edit { summary, sites, changed_nothing: true, ..edit }).await
    }

    /// Stores an edit that makes no version of the rules, the fleet or the tables.
    pub(super) async fn record(&self, before: &Stored, edit: Edit) -> Result<(), ApiError> {
        // Its digest is how the store knows that it has it.
        let call = edit.call.unwrap_or_else(rand::random);
        self.announce(Edit { call: Some(call), keeps_version: true, ..edit });
        self.edit(before, |machine, _| machine.commit_soon()).await?;
        self.stored(before, |_| self.replica.store.copy().made_by(call).is_some()).await
    }

    /// Has the store record who made a version.
    pub(super) fn announce(&self, edit: Edit) {
        let Edit { author, summary, .. } = &edit;
        if !edit.changed_nothing {
            tracing::info!(
                token = author.token,
                user = author.user,
                summary,
                "an operator asked for a change"
            );
        }
        self.replica.store.announce(edit);
    }
}
