//! A stream's schema: which columns hold declared fields, and how to step over the rest.

use arrow_ipc::{Endianness, Field, Int, Precision, Schema, Type, UnionMode};

use super::{malformed, unsupported};
use crate::names::{self, Name};
use crate::paths::Place;
use crate::{DecodeError, Decoder};

/// A column, nested or not, in the order in which a batch lists them.
pub(super) struct Column {
    pub buffers: Buffers,
    /// `None` if it holds no declared field.
    pub source: Option<Source>,
    /// Its name, if it lies where a declared field could and leads to none.
    pub undeclared: Option<Name>,
}

/// How many buffers a column has in a batch.
#[derive(Clone, Copy)]
pub(super) enum Buffers {
    Fixed(usize),
    /// Two, and as many more as the batch says.
    Variadic,
}

/// A column that holds a declared field.
pub(super) struct Source {
    pub column: usize,
    /// The structs that it lies in. Where one of them is null, so is it.
    pub parents: Vec<usize>,
    pub slots: Vec<usize>,
    pub values: Values,
    /// The id of the dictionary that has the values, and the type of the indexes into it.
    pub dictionary: Option<(i64, Integer)>,
}

/// The types that a field's value may have.
#[derive(Clone, Copy)]
pub(super) enum Values {
    Null,
    Bool,
    Integer(Integer),
    Float32,
    Float64,
    Decimal128 { scale: i32 },
    Text,
    LargeText,
    TextView,
}

#[derive(Clone, Copy)]
pub(super) struct Integer {
    pub bits: i32,
    pub signed: bool,
}

impl From<Int<'_>> for Integer {
    fn from(int: Int) -> Self {
        Self { bits: int.bitWidth(), signed: int.is_signed() }
    }
}

impl Values {
    fn of(field: Field) -> Option<Self> {
        Some(match field.type_type() {
            Type::Null => Self::Null,
            Type::Bool => Self::Bool,
            Type::Int => Self::Integer(field.type_as_int()?.into()),
            Type::Timestamp => Self::Integer(Integer { bits: 64, signed: true }),
            Type::FloatingPoint => match field.type_as_floating_point()?.precision() {
                Precision::SINGLE => Self::Float32,
                Precision::DOUBLE => Self::Float64,
                _ => return None,
            },
            Type::Decimal => {
                Self::Decimal128 { scale: field.type_as_decimal().filter(|d| d.bitWidth() == 128)?.scale() }
            }
            Type::Utf8 | Type::Binary => Self::Text,
            Type::LargeUtf8 | Type::LargeBinary => Self::LargeText,
            Type::Utf8View | Type::BinaryView => Self::TextView,
            _ => return None,
        })
    }

    pub fn buffers(self) -> Buffers {
        match self {
            Self::Null => Buffers::Fixed(0),
            Self::Text | Self::LargeText => Buffers::Fixed(3),
            Self::TextView => Buffers::Variadic,
            _ => Buffers::Fixed(2),
        }
    }
}

pub(super) fn flatten(decoder: &Decoder, schema: Schema) -> Result<Vec<Column>, DecodeError> {
    if schema.endianness() != Endianness::Little {
        return Err(unsupported("big-endian Arrow", "little-endian"));
    }
    let mut flattener = Flattener { decoder, columns: Vec::new(), parents: Vec::new() };
    for field in schema.fields().into_iter().flatten() {
        flattener.add(field, Some(decoder.paths.root()))?;
    }
    Ok(flattener.columns)
}

struct Flattener<'a> {
    decoder: &'a Decoder,
    columns: Vec<Column>,
    parents: Vec<usize>,
}

impl Flattener<'_> {
    /// Adds a column and those nested in it. The metadata's verifier has bounded their depth and number.
    fn add(&mut self, field: Field, object: Option<&Place>) -> Result<(), DecodeError> {
        let name = field.name().unwrap_or_default();
        let place = object.and_then(|object| self.decoder.paths.follow(object, name.as_bytes()));
        let source = place
            .filter(|place| !place.slots.is_empty())
            .map(|place| self.source(field, place))
            .transpose()?;
        let undeclared = (object.is_some() && place.is_none()).then(|| names::digest(name.as_bytes()));
        if field.dictionary().is_some() {
            self.columns.push(Column { buffers: Buffers::Fixed(2), source, undeclared });
            return Ok(());
        }
        self.parents.push(self.columns.len());
        self.columns.push(Column { buffers: buffers(field)?, source, undeclared });
        for child in field.children().into_iter().flatten() {
            self.add(child, place.filter(|_| field.type_type() == Type::Struct_))?;
        }
        self.parents.pop();
        Ok(())
    }

    fn source(&self, field: Field, place: &Place) -> Result<Source, DecodeError> {
        const DEFAULT_INDEXES: Integer = Integer { bits: 32, signed: true };
        let values = Values::of(field).ok_or_else(|| {
            let what =
                format!("the type {:?} of column `{}`", field.type_type(), field.name().unwrap_or_default());
            unsupported(
                what,
                "integers, 32- or 64-bit floats, 128-bit decimals, timestamps, booleans or strings",
            )
        })?;
        Ok(Source {
            column: self.columns.len(),
            parents: self.parents.clone(),
            slots: place.slots.clone(),
            values,
            dictionary: field
                .dictionary()
                .map(|it| (it.id(), it.indexType().map_or(DEFAULT_INDEXES, Integer::from))),
        })
    }
}

fn buffers(field: Field) -> Result<Buffers, DecodeError> {
    if let Some(values) = Values::of(field) {
        return Ok(values.buffers());
    }
    Ok(Buffers::Fixed(match field.type_type() {
        Type::RunEndEncoded => 0,
        Type::Struct_ | Type::FixedSizeList => 1,
        Type::Union if field.type_as_union().is_some_and(|union| union.mode() == UnionMode::Sparse) => 1,
        Type::ListView | Type::LargeListView => 3,
        known if known != Type::NONE && known.variant_name().is_some() => 2,
        _ => return Err(malformed("a column has an unknown type")),
    }))
}
