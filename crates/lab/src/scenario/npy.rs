//! A scenario's sums as a NumPy array, which is what `backtest --panes` reads.

use std::io::{self, Write};
use std::sync::Arc;

use rayon::prelude::*;
use safezone_backtest::trace::{Shape, Trace};

use super::{SiteTraffic, Story, Traffic};

/// How many ticks are generated at a time.
const BLOCK_TICKS: u64 = 50;
/// NumPy wants the data to start at a multiple of 64 bytes.
const HEADER_BYTES: usize = 128;

/// Streams the first rule's sums over each tick, as little-endian int64 shaped (ticks, sites, dims).
/// A keyed rule's are over each of the scenario's steps, as int32 shaped (steps, sites, keys, dims).
pub fn write_npy(traffic: &Arc<Traffic>, mut out: impl Write) -> io::Result<()> {
    if traffic.rules().rules()[0].is_keyed() {
        return write_tables(&Story::new(traffic.clone()), out);
    }
    let indexes = &traffic.rules().rules()[0].pane_indexes;
    write_header(&mut out, "<i8", (traffic.ticks(), traffic.sites(), indexes.len()))?;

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

fn write_tables(story: &Story, mut out: impl Write) -> io::Result<()> {
    let (Shape { sites, ticks, .. }, step) = (story.shape(), story.step());
    let (keys, dims) = (story.keys(0).len(), story.rules().rules()[0].windows.len());
    write_header(&mut out, "<i4", (ticks / step.ticks(), sites, keys, dims))?;
    for tick in (0..ticks).filter(|tick| step.ends_with(*tick)) {
        let generate = |site| {
            let mut table = vec![[0; 4]; keys * dims];
            for (key, sums) in story.read_groups(tick, site, 0).map_err(io::Error::other)?.iter() {
                for (bytes, sum) in table[key as usize * dims..].iter_mut().zip(sums) {
                    *bytes = i32::try_from(*sum).map_err(io::Error::other)?.to_le_bytes();
                }
            }
            Ok(table.into_flattened())
        };
        let rows: Vec<Vec<u8>> = (0..sites).into_par_iter().map(generate).collect::<io::Result<_>>()?;
        rows.iter().try_for_each(|bytes| out.write_all(bytes))?;
    }
    out.flush()
}

fn write_header(out: &mut impl Write, dtype: &str, shape: impl std::fmt::Debug) -> io::Result<()> {
    let header = format!("{{'descr': '{dtype}', 'fortran_order': False, 'shape': {shape:?}, }}");
    out.write_all(b"\x93NUMPY\x01\x00")?;
    out.write_all(&(HEADER_BYTES as u16 - 10).to_le_bytes())?;
    writeln!(out, "{header:<width$}", width = HEADER_BYTES - 11)
}
