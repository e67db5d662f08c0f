//! A stream's schema: which columns hold declared fields, and how to step over the rest.

use arrow_ipc::{Endianness, Field, Int, Precision, Schema, Type, UnionMode};

use super::{malformed, unsupported};
use crate::paths::Place;
use crate::{DecodeError, Decoder};

/// A column, nested or not, in the order in which a batch lists them.
pub(super) struct Column {
    pub buffers: Buffers,
    /// The declared fields that it holds. A map's values can hold one for each key.
    pub sources: Vec<Source>,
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
    /// The columns that it lies in, outermost first. Where one of them is null, so is it.
    pub parents: Vec<Parent>,
    pub slots: Vec<usize>,
    pub values: Values,
    /// The id of the dictionary that has the values, and the type of the indexes into it.
    pub dictionary: Option<(i64, Integer)>,
}

impl Source {
    /// Whether its rows are the records.
    pub fn is_flat(&self) -> bool {
        self.parents.iter().all(|parent| parent.nesting == Nesting::Struct)
    }
}

/// A column that others lie in.
#[derive(Clone)]
pub(super) struct Parent {
    pub column: usize,
    pub nesting: Nesting,
}

/// Which rows of a nested column belong to a row of its parent.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Nesting {
    /// The same row.
    Struct,
    /// The same row, if the column `keys` has this key there.
    Entry {
        keys: (usize, Values),
        key: Box<[u8]>,
    },
    /// Those between two offsets of 32 bits. A map is such a list of entries.
    List,
    LargeList,
    FixedSizeList(usize),
}

/// A place in a record, and the columns on the way to it.
type Route<'a> = (&'a Place, Vec<Parent>);

/// The types that a field's value may have.
#[derive(Clone, Copy, PartialEq, Eq)]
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

#[derive(Clone, Copy, PartialEq, Eq)]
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
    let mut flattener = Flattener { decoder, columns: Vec::new() };
    for field in schema.fields().into_iter().flatten() {
        flattener.add_member(field, &[(decoder.paths.root(), Vec::new())])?;
    }
    Ok(flattener.columns)
}

struct Flattener<'a> {
    decoder: &'a Decoder,
    columns: Vec<Column>,
}

impl<'a> Flattener<'a> {
    /// Adds a column of the schema or of a struct, which lies at `objects`.
    fn add_member(&mut self, field: Field, objects: &[Route<'a>]) -> Result<(), DecodeError> {
        let name = field.name().unwrap_or_default().as_bytes();
        let follow =
            |(object, parents): &Route<'a>| Some((self.decoder.paths.follow(object, name)?, parents.clone()));
        let routes: Vec<_> = objects.iter().filter_map(follow).collect();
        self.add(field, &routes)
    }

    /// Adds a column and those nested in it. The metadata's verifier has bounded their depth and number.
    fn add(&mut self, field: Field, routes: &[Route<'a>]) -> Result<(), DecodeError> {
        let (column, nesting) = (self.columns.len(), Nesting::of(field));
        let is_map = field.type_type() == Type::Map;
        // A list stands for its elements.
        let is_list = !is_map && nesting.as_ref().is_some_and(|nesting| *nesting != Nesting::Struct);
        let mut sources = Vec::new();
        for route in routes.iter().filter(|_| !is_list) {
            sources.extend(self.source(field, route)?);
        }
        let buffers = if field.dictionary().is_some() { Buffers::Fixed(2) } else { buffers(field)? };
        self.columns.push(Column { buffers, sources });
        let inside: Vec<_> = (routes.iter())
            .filter_map(|(place, parents)| Some((*place, through(parents, column, nesting.clone()?))))
            .collect();
        for child in field.children().into_iter().flatten() {
            match nesting {
                None if routes.iter().any(|(place, _)| place.leads_further()) => {
                    return Err(wrong_type(field));
                }
                None if field.dictionary().is_some() => {}
                Some(Nesting::Struct) => self.add_member(child, &inside)?,
                Some(_) if is_map => self.add_entries(child, &inside)?,
                _ => self.add(child, &inside)?,
            }
        }
        Ok(())
    }

    /// Adds the struct of keys and values that a map at `maps` is a list of.
    fn add_entries(&mut self, entries: Field, maps: &[Route<'a>]) -> Result<(), DecodeError> {
        let (column, paths) = (self.columns.len(), &self.decoder.paths);
        let children: Vec<_> = entries.children().into_iter().flatten().collect();
        let (Some(Nesting::Struct), &[keys, values]) = (Nesting::of(entries), &children[..]) else {
            return Err(malformed("a map's entries are not keys with values"));
        };
        let mut routes = Vec::new();
        for (map, parents) in maps {
            for key in map.next_keys() {
                let key_values = Values::of(keys).filter(|_| keys.dictionary().is_none());
                let keys = (column + 1, key_values.ok_or_else(|| wrong_type(keys))?);
                let parents = through(parents, column, Nesting::Entry { keys, key: key.into() });
                routes.extend(paths.follow(map, key).map(|place| (place, parents)));
            }
        }
        self.columns.push(Column { buffers: buffers(entries)?, sources: Vec::new() });
        self.add(keys, &[])?;
        self.add(values, &routes)
    }

    fn source(&self, field: Field, (place, parents): &Route) -> Result<Option<Source>, DecodeError> {
        const DEFAULT_INDEXES: Integer = Integer { bits: 32, signed: true };
        let Some(values) = Values::of(field) else {
            let is_needed = place.slots.iter().any(|&slot| self.decoder.slots[slot].is_needed());
            return if is_needed { Err(wrong_type(field)) } else { Ok(None) };
        };
        Ok(Some(Source {
            column: self.columns.len(),
            parents: parents.clone(),
            slots: place.slots.clone(),
            values,
            dictionary: field
                .dictionary()
                .map(|it| (it.id(), it.indexType().map_or(DEFAULT_INDEXES, Integer::from))),
        }))
    }
}

impl Nesting {
    /// `None` for a column whose children, if it has any, cannot be read.
    fn of(field: Field) -> Option<Self> {
        Some(match field.type_type() {
            _ if field.dictionary().is_some() => return None,
            Type::Struct_ => Self::Struct,
            Type::List | Type::Map => Self::List,
            Type::LargeList => Self::LargeList,
            Type::FixedSizeList => {
                Self::FixedSizeList(field.type_as_fixed_size_list()?.listSize().try_into().ok()?)
            }
            _ => return None,
        })
    }
}

fn through(parents: &[Parent], column: usize, nesting: Nesting) -> Vec<Parent> {
    [parents, &[Parent { column, nesting }]].concat()
}

fn wrong_type(field: Field) -> DecodeError {
    unsupported(
        format!("the type {:?} of column `{}`", field.type_type(), field.name().unwrap_or_default()),
        "integers, 32- or 64-bit floats, 128-bit decimals, timestamps, booleans or strings, \
         alone or in structs, lists or maps with plain keys",
    )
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
