//! A scenario's sums as a NumPy array, which is what `backtest --panes` reads.

use std::io::{self, Write};
use std::sync::Arc;

use rayon::prelude::*;

use super::{SiteTraffic, Traffic};

/// How many ticks are generated at a time.
const BLOCK_TICKS: u64 = 50;
/// NumPy wants the data to start at a multiple of 64 bytes.
const HEADER_BYTES: usize = 128;

/// Streams the first rule's sums over each tick, as little-endian int64 shaped (ticks, sites, dims).
pub fn write_npy(traffic: &Arc<Traffic>, mut out: impl Write) -> io::Result<()> {
    let indexes = &traffic.rules().rules()[0].pane_indexes;
    let shape = (traffic.ticks(), traffic.sites(), indexes.len());
    let header = format!("{{'descr': '<i8', 'fortran_order': False, 'shape': {shape:?}, }}");
    out.write_all(b"\x93NUMPY\x01\x00")?;
    out.write_all(&(HEADER_BYTES as u16 - 10).to_le_bytes())?;
    writeln!(out, "{header:<width$}", width = HEADER_BYTES - 11)?;

    let mut sites: Vec<SiteTraffic> = (0..traffic.sites()).map(|site| traffic.site(site)).collect();
    let row_bytes = 8 * indexes.len();
    for start in (0..traffic.ticks()).step_by(BLOCK_TICKS as usize) {
        let ticks = start..traffic.ticks().min(start + BLOCK_TICKS);
        let generate = |site: &mut SiteTraffic| {
            let mut pane = vec![0; traffic.rules().pane_keys().len()];
            let mut rows = Vec::with_capacity(row_bytes * BLOCK_TICKS as usize);
            for tick in ticks.clone() {
                site.pane(tick, &mut pane);
                for index in indexes {
                    rows.extend(i64::try_from(pane[*index]).map_err(io::Error::other)?.to_le_bytes());
                }
            }
            Ok(rows)
        };
        let blocks: Vec<Vec<u8>> = sites.par_iter_mut().map(generate).collect::<io::Result<_>>()?;
        for row in 0..ticks.count() {
            let rows: Vec<&[u8]> = blocks.iter().map(|rows| &rows[row * row_bytes..][..row_bytes]).collect();
            out.write_all(&rows.concat())?;
        }
    }
    out.flush()
}
