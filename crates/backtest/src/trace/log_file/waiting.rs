//! Records that have been read before their turn. A log that is far out of order has many, so they go to a temporary file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use safezone_protocol::Tick;
use safezone_rules::{Batch, Field};
use safezone_site::columns;

/// A body of an ordinary log packs into far less, so that never needs the disk.
const MAX_MEMORY_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Waiting {
    /// How many records each batch has, and where it is.
    batches: BTreeMap<Tick, Vec<(usize, Packed)>>,
    memory_bytes: usize,
    /// The file, and its length.
    disk: Option<(File, u64)>,
}

enum Packed {
    Memory(Box<[u8]>),
    Disk { offset: u64, bytes: usize },
}

impl Waiting {
    pub fn put(&mut self, tick: Tick, batch: &Batch) -> Result<()> {
        let packed = columns::pack(batch);
        let packed = if self.memory_bytes < MAX_MEMORY_BYTES {
            self.memory_bytes += packed.len() + size_of::<(usize, Packed)>();
            Packed::Memory(packed.into())
        } else {
            self.write(&packed)
                .context("cannot keep the lines that are out of order in a temporary file; set TMPDIR")?
        };
        self.batches.entry(tick).or_default().push((batch.records, packed));
        Ok(())
    }

    /// The batches of a tick, in the order in which they were put.
    pub fn take(&mut self, tick: Tick, fields: &[Field]) -> Result<Vec<Batch>> {
        let batches = self.batches.remove(&tick).unwrap_or_default();
        let unpack = |(records, packed)| {
            let mut batch = Batch::default();
            columns::unpack(&self.read(packed)?, records, fields, &mut batch)
                .context("a temporary file is damaged")?;
            Ok(batch)
        };
        batches.into_iter().map(unpack).collect()
    }

    fn write(&mut self, packed: &[u8]) -> std::io::Result<Packed> {
        let (file, length) = match &mut self.disk {
            Some(disk) => disk,
            none => none.insert((tempfile::tempfile()?, 0)),
        };
        file.write_all(packed)?;
        let offset = std::mem::replace(length, *length + packed.len() as u64);
        Ok(Packed::Disk { offset, bytes: packed.len() })
    }

    fn read(&mut self, packed: Packed) -> Result<Vec<u8>> {
        match packed {
            Packed::Memory(packed) => {
                self.memory_bytes -= packed.len() + size_of::<(usize, Packed)>();
                Ok(packed.into())
            }
            Packed::Disk { offset, bytes } => {
                let (mut packed, (file, _)) =
                    (vec![0; bytes], self.disk.as_ref().expect("they were written to it"));
                file.read_exact_at(&mut packed, offset).context("cannot read a temporary file")?;
                Ok(packed)
            }
        }
    }

    /// The memory that its records take.
    #[cfg(test)]
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}
