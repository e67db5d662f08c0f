//! A statement and its bucket in 16 bytes, for whatever holds millions of them.

use super::rows::{KeyId, Rows, Varints};
use super::statement::{Bucket, Hashing, Statement};

/// The room that an id and a tag leave.
const SPARE_BYTES: usize = 7;

/// Only a statement with several keys or large numbers takes more.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Packed(Form);

const _: () = assert!(size_of::<Packed>() == 16);

/// An id gives its bucket. The forms with one have the lowest tags, so that a search of a table has one test for them all.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[repr(u8)]
enum Form {
    UnnamedDebt(Bucket, i64) = 5,
    Debt(i32, KeyId) = 0,
    Lends(i32, KeyId) = 1,
    /// The floor, and the records.
    Fires(Varints<SPARE_BYTES>, KeyId) = 2,
    NoRow(Bucket) = 6,
    Pair(u16, i32, KeyId) = 3,
    Row(Varints<SPARE_BYTES>, KeyId) = 4,
    Other(Bucket, Box<Statement>) = 7,
}

impl Packed {
    /// The statement's keys must be in the bucket.
    #[inline(always)]
    pub fn new(bucket: Bucket, statement: &Statement) -> Self {
        Self(
            Self::short(bucket, statement)
                .unwrap_or_else(|| Form::Other(bucket, Box::new(statement.clone()))),
        )
    }

    #[inline(always)]
    fn short(bucket: Bucket, statement: &Statement) -> Option<Form> {
        Some(match *statement {
            Statement::Owes { key: None, floor } => Form::UnnamedDebt(bucket, floor),
            Statement::Owes { key: Some(key), floor } => Form::Debt(floor.try_into().ok()?, key),
            Statement::Lends { key, floor } => Form::Lends(floor.try_into().ok()?, key),
            Statement::Fires { key, floor, records } => {
                Form::Fires(Varints::of(&[floor.into(), records.into()])?, key)
            }
            Statement::Pushes(ref rows) if rows.is_empty() => Form::NoRow(bucket),
            Statement::Pushes(ref rows) => match rows.as_pair() {
                Some((count, sum, key)) => Form::Pair(count, sum, key),
                None => rows.narrow().map(|(key, sums)| Form::Row(sums, key))?,
            },
        })
    }

    /// The bucket that it is about.
    #[inline]
    pub fn bucket(&self, hashing: Hashing) -> Bucket {
        match self.0 {
            Form::Debt(_, key)
            | Form::Lends(_, key)
            | Form::Fires(_, key)
            | Form::Pair(.., key)
            | Form::Row(_, key) => hashing.bucket(key),
            Form::UnnamedDebt(bucket, _) | Form::NoRow(bucket) | Form::Other(bucket, _) => bucket,
        }
    }

    /// What was packed.
    #[inline(always)]
    pub fn statement(&self) -> Statement {
        match self.0 {
            Form::UnnamedDebt(_, floor) => Statement::Owes { key: None, floor },
            Form::Debt(floor, key) => Statement::Owes { key: Some(key), floor: floor.into() },
            Form::Lends(floor, key) => Statement::Lends { key, floor: floor.into() },
            Form::Fires(ref both, key) => {
                let mut numbers = both.numbers();
                let [floor, records] = [(); 2].map(|()| numbers.next().unwrap_or(0));
                Statement::Fires { key, floor, records: records.cast_unsigned() }
            }
            Form::NoRow(_) => Statement::Pushes(Rows::default()),
            Form::Pair(count, sum, key) => Statement::Pushes(Rows::pair(count, sum, key)),
            Form::Row(sums, key) => Statement::Pushes(Rows::widen(key, sums)),
            Form::Other(_, ref statement) => Statement::clone(statement),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const HASHING: Hashing = Hashing { secret: 0, bits: 26 };

    /// Of every length.
    fn number() -> impl Strategy<Value = i128> {
        (any::<i128>(), prop_oneof![0..128_u32, 100..128_u32, 112..128_u32])
            .prop_map(|(number, shift)| number >> shift)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn a_floor_comes_back_as_it_was(key: KeyId, floor: i64, records: u64, shifts in [0..64_u32, 0..64]) {
            let (floor, records) = (floor >> shifts[0], records >> shifts[1]);
            for statement in [
                Statement::Owes { key: None, floor },
                Statement::Owes { key: Some(key), floor },
                Statement::Lends { key, floor },
                Statement::Fires { key, floor, records },
            ] {
                let packed = Packed::new(HASHING.bucket(key), &statement);
                prop_assert_eq!((packed.bucket(HASHING), packed.statement()), (HASHING.bucket(key), statement));
            }
        }

        #[test]
        fn sums_come_back_as_they_were(key: KeyId, dims in 1..6_usize, numbers in vec(number(), 0..8)) {
            let given = Vec::from_iter((key & !7..).zip(numbers.chunks_exact(dims).map(<[i128]>::to_vec)));
            let packed = Packed::new(HASHING.bucket(key), &Statement::Pushes(given.iter().cloned().collect()));
            let Statement::Pushes(rows) = packed.statement() else { panic!("{packed:?}") };
            prop_assert_eq!(packed.bucket(HASHING), HASHING.bucket(key));
            prop_assert_eq!(Vec::from_iter(rows.iter(dims).map(|(id, sums)| (id, sums.to_vec()))), given);
        }
    }
}
