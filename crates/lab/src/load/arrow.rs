//! Batches as Arrow IPC streams.

use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::{
    ArrayRef, DictionaryArray, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
};
use arrow_ipc::writer::StreamWriter;
use safezone_rules::{Batch, Dictionary, Field, FieldKind};

pub fn write(fields: &[Field], batch: &Batch) -> anyhow::Result<Vec<u8>> {
    let columns = fields
        .iter()
        .enumerate()
        .map(|(index, field)| (&field.path, array(field, &batch.columns[index], batch.dictionary(index))));
    let table = RecordBatch::try_from_iter(columns)?;
    let body = Vec::with_capacity(table.get_array_memory_size() + 4096);
    let mut stream = StreamWriter::try_new(body, &table.schema())?;
    stream.write(&table)?;
    Ok(stream.into_inner()?)
}

fn array(field: &Field, values: &[i64], texts: &Dictionary) -> ArrayRef {
    let mut numbers = Int64Array::from(values.to_vec());
    if values.contains(&Batch::ABSENT) {
        numbers = values.iter().map(|&value| (value != Batch::ABSENT).then_some(value)).collect();
    }
    match &field.kind {
        FieldKind::Number { decimals: 0 } => Arc::new(numbers),
        FieldKind::String => Arc::new(values.iter().map(|&index| texts.get(index)).collect::<StringArray>()),
        FieldKind::Number { decimals } => {
            let unit = 10_f64.powi((*decimals).into());
            let fractions: Float64Array = numbers.unary(|value| value as f64 / unit);
            Arc::new(fractions)
        }
        FieldKind::Category { values } => {
            let keys: Int32Array = numbers.unary(|index| index as i32);
            let names = StringArray::from_iter_values(super::with_other(values));
            Arc::new(DictionaryArray::<Int32Type>::new(keys, Arc::new(names)))
        }
    }
}
