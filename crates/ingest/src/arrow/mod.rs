//! Arrow IPC streams, column by column.
//!
//! `arrow-ipc` verifies each message's metadata. Its reader is not used, because it panics on some damaged
//! streams: the buffers are read here, in place, with every offset checked.

mod array;
mod nested;
mod schema;

use arrow_ipc::{DictionaryBatch, Message, MessageHeader, RecordBatch};
use flatbuffers::VerifierOptions;
use safezone_rules::Batch;

use self::array::{Array, arrays};
use self::nested::Owners;
use self::schema::{Column, Source};
use crate::slot::{self, ABSENT, Cell, Converter};
use crate::texts::Dictionaries;
use crate::{DecodeError, Decoded, Decoder, Flaws};

pub(crate) const CONTINUATION: [u8; 4] = [0xff; 4];
/// How much larger than its bytes a message may look, with each part counted as often as it is referred to.
const MAX_SHARING: usize = 16;
pub(crate) const FILE_MAGIC: &[u8] = b"ARROW1";

pub(crate) fn decode(
    decoder: &Decoder,
    texts: &Dictionaries,
    mut body: &[u8],
) -> Result<Decoded, DecodeError> {
    if body.starts_with(FILE_MAGIC) {
        return Err(unsupported(
            "Arrow's file format",
            "the stream format, as pyarrow.ipc.new_stream writes it",
        ));
    }
    let schema = take_message(&mut body)?.and_then(|(message, _)| message.header_as_schema());
    let columns =
        schema::flatten(decoder, schema.ok_or_else(|| malformed("it does not start with a schema"))?)?;
    let mut table = Table::new(decoder, texts, &columns);
    while let Some((message, data)) = take_message(&mut body)? {
        match (message.header_as_record_batch(), message.header_as_dictionary_batch()) {
            (Some(batch), _) => table.append(batch, data)?,
            (_, Some(dictionary)) => table.define(dictionary, data)?,
            _ if message.header_type() == MessageHeader::Schema => {
                return Err(malformed("it has two schemas"));
            }
            _ => return Err(malformed("a message is neither records nor a dictionary")),
        }
    }
    if !body.is_empty() {
        return Err(malformed("there are bytes after the end of the stream"));
    }
    Ok(table.finish())
}

/// The next message and its data, or `None` at the end of the stream.
fn take_message<'a>(rest: &mut &'a [u8]) -> Result<Option<(Message<'a>, &'a [u8])>, DecodeError> {
    let cut_short = || malformed("a message is cut short");
    if rest.is_empty() {
        return Ok(None);
    }
    let framed = rest.strip_prefix(&CONTINUATION).unwrap_or(rest);
    let (length, after) = framed.split_first_chunk().ok_or_else(cut_short)?;
    *rest = after;
    let metadata = match u32::from_le_bytes(*length) {
        0 => return Ok(None),
        length => rest.split_off(..length as usize).ok_or_else(cut_short)?,
    };
    // By default each message may cost two gigabytes of checking, and a body can hold hundreds of them.
    let bounds =
        VerifierOptions { max_apparent_size: MAX_SHARING * metadata.len(), ..VerifierOptions::default() };
    let message = arrow_ipc::root_as_message_with_opts(&bounds, metadata)
        .map_err(|_| malformed("a message's metadata is damaged"))?;
    let data = usize::try_from(message.bodyLength()).ok().and_then(|length| rest.split_off(..length));
    Ok(Some((message, data.ok_or_else(cut_short)?)))
}

/// The records so far.
struct Table<'a> {
    decoder: &'a Decoder,
    texts: &'a Dictionaries,
    columns: &'a [Column],
    /// For each slot, the last column that holds its field. A column of its own goes before a map that may have it.
    sources: Vec<Option<&'a Source>>,
    /// For each slot whose column has a dictionary, the cell for each of its entries.
    dictionaries: Vec<Vec<Cell>>,
    batch: Batch,
    flaws: Flaws,
    /// For each slot, the entries of all its dictionaries so far, replaced ones included. A few bytes can define
    /// a million nulls, so it is this total that must be bounded.
    entries_defined: Vec<usize>,
}

impl<'a> Table<'a> {
    fn new(decoder: &'a Decoder, texts: &'a Dictionaries, columns: &'a [Column]) -> Self {
        let slots = decoder.slots.len();
        let mut sources = vec![None; slots];
        let (flat, nested): (Vec<_>, Vec<_>) =
            columns.iter().flat_map(|column| &column.sources).partition(|source| source.is_flat());
        for source in nested.into_iter().chain(flat) {
            source.slots.iter().for_each(|&slot| sources[slot] = Some(source));
        }
        let batch = Batch { records: 0, columns: vec![Vec::new(); slots], ..Batch::default() };
        Self {
            decoder,
            texts,
            columns,
            sources,
            dictionaries: vec![Vec::new(); slots],
            batch,
            flaws: Flaws::default(),
            entries_defined: vec![0; slots],
        }
    }

    /// Converts a dictionary's entries once, so that each record costs only a look-up.
    fn define(&mut self, dictionary: DictionaryBatch, data: &[u8]) -> Result<(), DecodeError> {
        let batch = dictionary.data().ok_or_else(|| malformed("a dictionary has no data"))?;
        for (slot, source) in self.sources.iter().enumerate() {
            let uses_it = |source: &&Source| source.dictionary.is_some_and(|(id, _)| id == dictionary.id());
            let Some(source) = source.filter(uses_it) else { continue };
            let entries = arrays(&[source.values.buffers()], batch, data)?.remove(0);
            let cells = &mut self.dictionaries[slot];
            if !dictionary.isDelta() {
                cells.clear();
            }
            let (defined, limit) = (&mut self.entries_defined[slot], self.decoder.limits.max_records);
            *defined = defined.saturating_add(entries.length);
            if *defined > limit {
                return Err(DecodeError::TooLarge { limit, unit: "dictionary entries for one column" });
            }
            self.texts.charge.add(entries.length * size_of::<Cell>())?;
            entries.read(source.values, self.decoder.slots[slot].converter(self.texts.of(slot)), |cell| {
                cells.push(cell)
            })?;
            self.texts.charge_records(0)?;
        }
        Ok(())
    }

    fn append(&mut self, batch: RecordBatch, data: &[u8]) -> Result<(), DecodeError> {
        let length =
            usize::try_from(batch.length()).map_err(|_| malformed("a batch has a negative length"))?;
        let records = self.batch.records.saturating_add(length);
        self.decoder.limits.check_records(records)?;
        self.texts.charge_records(length)?;
        let arrays =
            arrays(&self.columns.iter().map(|column| column.buffers).collect::<Vec<_>>(), batch, data)?;
        for slot in 0..self.sources.len() {
            if let Some(source) = self.sources[slot] {
                // An element takes a byte or more, unless it is a null or a boolean, of which a few bytes can claim any number.
                self.append_column(slot, source, &arrays, length, data.len() + length)?;
                self.texts.charge_records(0)?;
            }
            self.batch.columns[slot].resize(records, Batch::ABSENT);
        }
        self.batch.records = records;
        Ok(())
    }

    fn append_column(
        &mut self,
        slot: usize,
        source: &Source,
        arrays: &[Array],
        records: usize,
        max_elements: usize,
    ) -> Result<(), DecodeError> {
        let (column, flaws) = (&mut self.batch.columns[slot], &mut self.flaws);
        column.reserve(records);
        let push = |cell| column.push(self.decoder.settle(slot, cell, column.len() + 1, flaws));
        let converter = self.decoder.slots[slot].converter(self.texts.of(slot));
        let (values, dictionary) = (&arrays[source.column], &self.dictionaries[slot]);
        if source.is_flat() {
            let values =
                values.within(source.parents.iter().map(|parent| &arrays[parent.column]), records)?;
            return read(source, &values, converter, dictionary, push);
        }
        let scratch_bytes =
            Owners::bytes_to_find(source, arrays, max_elements)? + records * size_of::<Cell>();
        self.texts.charge.add(scratch_bytes)?;
        let owners = Owners::of(source, arrays, records)?;
        let (mut cells, mut records) = (vec![ABSENT; records], owners.records());
        read(source, &values.masked(&owners.mask()), converter, dictionary, |cell| {
            if let Some(record) = records.next().flatten() {
                cells[record] = slot::merge(cells[record], cell);
            }
        })?;
        cells.into_iter().for_each(push);
        self.texts.charge.release(scratch_bytes);
        Ok(())
    }

    fn finish(self) -> Decoded {
        Decoded { batch: self.batch, flaws: self.flaws, ..Decoded::default() }
    }
}

fn read(
    source: &Source,
    values: &Array,
    converter: Converter,
    dictionary: &[Cell],
    push: impl FnMut(Cell),
) -> Result<(), DecodeError> {
    match source.dictionary {
        Some((_, indexes)) => values.look_up(indexes, dictionary, push),
        None => values.read(source.values, converter, push),
    }
}

fn malformed(reason: &str) -> DecodeError {
    DecodeError::Malformed { format: "Arrow", reason: reason.to_owned() }
}

fn unsupported(what: impl Into<String>, instead: &'static str) -> DecodeError {
    DecodeError::Unsupported { what: what.into(), instead }
}
