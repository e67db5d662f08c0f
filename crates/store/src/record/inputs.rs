//! The stored form of a cut's inputs, which are most of a record and are seldom read.

use anyhow::Context;
use bytes::Bytes;
use safezone_protocol::{Inputs, LogId, SiteId, Span};
use serde::{Deserialize, Serialize};

/// A cut's inputs, at about 16 bytes a site. All the changes of a record that rest on one cut share these bytes.
#[derive(Clone, Debug)]
pub struct PackedInputs(pub(super) Bytes);

/// The inputs of the cuts that one change names.
#[derive(Clone, Debug)]
pub struct ChangeInputs {
    pub(crate) own: Option<PackedInputs>,
    /// For each of its scopes.
    pub(crate) of_scopes: Box<[Option<PackedInputs>]>,
}

impl PackedInputs {
    pub(super) fn of(rows: &[Inputs]) -> anyhow::Result<Self> {
        Ok(Self(postcard::to_stdvec(&Columns::of(rows))?.into()))
    }

    pub(crate) fn address(&self) -> usize {
        self.0.as_ptr().addr()
    }

    /// Each site's inputs.
    pub fn unpack(&self) -> anyhow::Result<Vec<Inputs>> {
        Ok(postcard::from_bytes::<Columns>(&self.0).context("a stored cut is damaged")?.rows())
    }
}

/// A cut's inputs, column by column. Cuts over different windows differ only in `lengths`, so
/// compression stores the other columns once.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Columns {
    site_steps: Vec<u32>,
    logs: Vec<[u8; 8]>,
    lasts: Vec<u64>,
    /// 0 for an empty window.
    lengths: Vec<u64>,
}

impl Columns {
    fn of(rows: &[Inputs]) -> Self {
        let mut columns = Self::default();
        let mut site = 0;
        for row in rows {
            columns.site_steps.push(row.site.0.wrapping_sub(site));
            site = row.site.0;
            columns.logs.push(row.log.0.to_le_bytes());
            columns.lasts.push(row.span.map_or(0, |span| span.last));
            columns
                .lengths
                .push(row.span.map_or(0, |span| span.last.wrapping_sub(span.first).wrapping_add(1)));
        }
        columns
    }

    fn rows(&self) -> Vec<Inputs> {
        let mut site = 0u32;
        let columns = self.site_steps.iter().zip(&self.logs).zip(&self.lasts).zip(&self.lengths);
        let row = |(((step, log), &last), &length): (((&u32, &[u8; 8]), &u64), &u64)| {
            site = site.wrapping_add(*step);
            let span = (length > 0).then(|| Span { first: last.wrapping_sub(length - 1), last });
            Inputs { site: SiteId(site), log: LogId(u64::from_le_bytes(*log)), span }
        };
        columns.map(row).collect()
    }
}
