//! Arrow IPC streams, column by column.
//!
//! `arrow-ipc` verifies each message's metadata. Its reader is not used, because it panics on some damaged
//! streams: the buffers are read here, in place, with every offset checked.

mod array;
mod nested;
mod rows;
mod schema;

use arrow_ipc::{DictionaryBatch, Message, MessageHeader, RecordBatch};
use flatbuffers::VerifierOptions;
use safezone_rules::Batch;

use self::array::arrays;
use self::rows::{Input, Rows};
use self::schema::Column;
use crate::slot::Cell;
use crate::texts::Dictionaries;
use crate::{DecodeError, Decoded, Decoder, Flaws};

pub(crate) const CONTINUATION: [u8; 4] = [0xff; 4];
/// How much larger than its bytes a message may look, with each part counted as often as it is referred to.
const MAX_SHARING: usize = 16;
/// Each column that holds a field is read in full, and a few bytes can claim a column of a million nulls.
const MAX_INPUTS: usize = 32;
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
    let mut table = Table::new(decoder, texts, &columns)?;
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

/// Where the last whole batch of records ends in the start of a stream, and the messages that later ones depend on.
pub(crate) fn cut(start: &[u8]) -> Option<(usize, Vec<u8>)> {
    let (mut rest, mut needed, mut cut) = (start, Vec::new(), None);
    loop {
        let before = rest;
        let Ok(Some((message, _))) = take_message(&mut rest) else { break };
        let dictionary = message.header_as_dictionary_batch();
        if let Some(replaced) = dictionary.filter(|it| !it.isDelta()).map(|it| it.id()) {
            needed.retain(|(id, _)| *id != Some(replaced));
        }
        match message.header_type() {
            MessageHeader::RecordBatch => cut = Some((start.len() - rest.len(), needed.clone())),
            _ => needed.push((dictionary.map(|it| it.id()), &before[..before.len() - rest.len()])),
        }
    }
    cut.map(|(end, needed)| (end, needed.into_iter().flat_map(|(_, bytes)| bytes).copied().collect()))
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
    /// For each slot, the columns that hold its field. Of those that have a value for a record, the last wins.
    inputs: Vec<Vec<Input<'a>>>,
    batch: Batch,
    flaws: Flaws,
    /// For each slot, the entries of all its dictionaries so far, replaced ones included. A few bytes can define
    /// a million nulls, so it is this total that must be bounded.
    entries_defined: Vec<usize>,
}

impl<'a> Table<'a> {
    fn new(
        decoder: &'a Decoder,
        texts: &'a Dictionaries,
        columns: &'a [Column],
    ) -> Result<Self, DecodeError> {
        let slots = decoder.slots.len();
        let mut inputs = vec![Vec::new(); slots];
        let (flat, nested): (Vec<_>, Vec<_>) =
            columns.iter().flat_map(|column| &column.sources).partition(|source| source.is_flat());
        for source in nested.into_iter().chain(flat) {
            source.slots.iter().for_each(|&slot| inputs[slot].push(Input { source, dictionary: Vec::new() }));
        }
        if inputs.iter().any(|inputs| inputs.len() > MAX_INPUTS) {
            return Err(DecodeError::TooLarge { limit: MAX_INPUTS, unit: "columns for one field" });
        }
        let batch = Batch { records: 0, columns: vec![Vec::new(); slots], ..Batch::default() };
        Ok(Self {
            decoder,
            texts,
            columns,
            inputs,
            batch,
            flaws: Flaws::default(),
            entries_defined: vec![0; slots],
        })
    }

    /// Converts a dictionary's entries once, so that each record costs only a look-up.
    fn define(&mut self, dictionary: DictionaryBatch, data: &[u8]) -> Result<(), DecodeError> {
        let batch = dictionary.data().ok_or_else(|| malformed("a dictionary has no data"))?;
        let inputs = self
            .inputs
            .iter_mut()
            .enumerate()
            .flat_map(|(slot, all)| all.iter_mut().map(move |it| (slot, it)));
        for (slot, Input { source, dictionary: cells }) in inputs {
            if source.dictionary.is_none_or(|(id, _)| id != dictionary.id()) {
                continue;
            }
            let entries = arrays(&[source.values.buffers()], batch, data)?.remove(0);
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
            self.texts.charge_cells(0)?;
        }
        Ok(())
    }

    fn append(&mut self, batch: RecordBatch, data: &[u8]) -> Result<(), DecodeError> {
        let length =
            usize::try_from(batch.length()).map_err(|_| malformed("a batch has a negative length"))?;
        let records = self.batch.records.saturating_add(length);
        self.decoder.limits.check_records(records)?;
        let given = self.inputs.iter().filter(|inputs| !inputs.is_empty()).count();
        self.texts.charge_cells(length.saturating_mul(given + 1))?;
        let arrays =
            arrays(&self.columns.iter().map(|column| column.buffers).collect::<Vec<_>>(), batch, data)?;
        // An element takes a byte or more, unless it is a null or a boolean, of which a few bytes can claim any number.
        let rows =
            Rows { arrays, records: length, max_elements: data.len() + length, charge: &self.texts.charge };
        for (slot, (inputs, column)) in self.inputs.iter().zip(&mut self.batch.columns).enumerate() {
            if inputs.is_empty() {
                continue;
            }
            column.reserve(length);
            let push = |cell| column.push(self.decoder.settle(slot, cell, column.len() + 1, &mut self.flaws));
            let converter = self.decoder.slots[slot].converter(self.texts.of(slot));
            match &inputs[..] {
                [only] => rows.read(only, converter, push)?,
                several => rows.read_last_of(several, converter, push)?,
            }
            column.resize(records, Batch::ABSENT);
            self.texts.charge_cells(0)?;
        }
        self.batch.records = records;
        Ok(())
    }

    fn finish(self) -> Decoded {
        Decoded { batch: self.batch, flaws: self.flaws, ..Decoded::default() }
    }
}

fn malformed(reason: &str) -> DecodeError {
    DecodeError::Malformed { format: "Arrow", reason: reason.to_owned() }
}

fn unsupported(what: impl Into<String>, instead: &'static str) -> DecodeError {
    DecodeError::Unsupported { what: what.into(), instead }
}
