//! The sums that a site pushes of one bucket.

use std::sync::Arc;

use smallvec::SmallVec;

/// Stands for a key. Two keys with the same id count as one.
pub type KeyId = u64;

/// One key's sums.
pub type Sums = SmallVec<[i128; 4]>;

/// A row whose sums take no more bytes than this needs no allocation.
const SHORT_BYTES: usize = 15;

/// The sums of a bucket's keys, in the order of their ids. There is seldom more than one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Rows(Form);

/// Rows take the first of these that can hold them, so equal rows have equal forms.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
enum Form {
    #[default]
    Empty,
    /// Most rows are of a ratio, and have a small count.
    Pair(u16, i32, KeyId),
    Short(Varints<SHORT_BYTES>, KeyId),
    /// Each key's id, and then its sums.
    Long(Arc<[i128]>),
}

impl Rows {
    /// Those of a bucket with no key.
    pub const NONE: Self = Self(Form::Empty);

    /// Those of a bucket with one key.
    #[inline(always)]
    pub fn one(id: KeyId, sums: &[i128]) -> Self {
        if let [count, sum] = *sums
            && let (Ok(count), Ok(sum)) = (count.try_into(), sum.try_into())
        {
            return Self::pair(count, sum, id);
        }
        Self(match Varints::of(sums) {
            Some(short) => Form::Short(short, id),
            None => Form::Long(std::iter::once(id.into()).chain(sums.iter().copied()).collect()),
        })
    }

    /// Whether there is no key.
    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self.0, Form::Empty)
    }

    /// The keys, if the rule has `dims` sums.
    #[inline]
    pub fn ids(&self, dims: usize) -> impl ExactSizeIterator<Item = KeyId> + Clone {
        (0..self.len(dims)).map(move |nth| self.id(nth, dims))
    }

    /// Each key and its sums, of which the rule has `dims`.
    #[inline]
    pub fn iter(&self, dims: usize) -> impl ExactSizeIterator<Item = (KeyId, Sums)> + Clone {
        (0..self.len(dims)).map(move |nth| (self.id(nth, dims), self.sums(nth, dims)))
    }

    /// One key's sums.
    #[inline]
    pub fn get(&self, key: KeyId, dims: usize) -> Option<Sums> {
        Some(self.sums(self.ids(dims).position(|id| id == key)?, dims))
    }

    /// Gives `take` each of the nth key's sums, after its place among them.
    #[inline(always)]
    pub fn each_sum(&self, nth: usize, dims: usize, mut take: impl FnMut(usize, i128)) {
        match &self.0 {
            Form::Empty => {}
            &Form::Pair(count, sum, _) => {
                take(0, count.into());
                take(1, sum.into());
            }
            Form::Short(short, _) => {
                (0..dims).zip(short.numbers()).for_each(|(at, sum)| take(at, sum.into()))
            }
            Form::Long(all) => {
                (0..dims).zip(&all[nth * (1 + dims) + 1..]).for_each(|(at, sum)| take(at, *sum))
            }
        }
    }

    /// The first sum of the first key, which is a count of records.
    #[inline(always)]
    pub fn first_sum(&self) -> Option<i128> {
        match &self.0 {
            Form::Empty => None,
            Form::Pair(count, ..) => Some((*count).into()),
            Form::Short(sums, _) => sums.numbers().next().map(i128::from),
            Form::Long(numbers) => numbers.get(1).copied(),
        }
    }

    #[inline]
    pub(super) fn pair(count: u16, sum: i32, id: KeyId) -> Self {
        Self(Form::Pair(count, sum, id))
    }

    #[inline]
    pub(super) fn as_pair(&self) -> Option<(u16, i32, KeyId)> {
        if let Form::Pair(count, sum, id) = self.0 { Some((count, sum, id)) } else { None }
    }

    /// The one key and its sums, if they are no such pair and fit in so many bytes.
    #[inline]
    pub(super) fn narrow<const BYTES: usize>(&self) -> Option<(KeyId, Varints<BYTES>)> {
        if let Form::Short(sums, id) = &self.0 { Some((*id, sums.resized()?)) } else { None }
    }

    /// The reverse.
    #[inline]
    pub(super) fn widen<const BYTES: usize>(id: KeyId, sums: Varints<BYTES>) -> Self {
        const { assert!(BYTES <= SHORT_BYTES) };
        Self(Form::Short(sums.resized().expect("they get more room"), id))
    }

    #[inline]
    fn len(&self, dims: usize) -> usize {
        match &self.0 {
            Form::Empty => 0,
            Form::Pair(..) | Form::Short(..) => 1,
            Form::Long(numbers) => numbers.len() / (1 + dims),
        }
    }

    #[inline]
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it was made from an id")]
    fn id(&self, nth: usize, dims: usize) -> KeyId {
        match &self.0 {
            Form::Empty => 0,
            Form::Pair(.., id) | Form::Short(_, id) => *id,
            Form::Long(numbers) => numbers[nth * (1 + dims)] as KeyId,
        }
    }

    #[inline]
    fn sums(&self, nth: usize, dims: usize) -> Sums {
        match &self.0 {
            Form::Empty => Sums::new(),
            &Form::Pair(count, sum, _) => Sums::from_buf_and_len([count.into(), sum.into(), 0, 0], 2),
            Form::Short(short, _) => short.sums(dims),
            Form::Long(numbers) => Sums::from_slice(&numbers[nth * (1 + dims) + 1..][..dims]),
        }
    }
}

impl<Row: AsRef<[i128]>> FromIterator<(KeyId, Row)> for Rows {
    fn from_iter<All: IntoIterator<Item = (KeyId, Row)>>(all: All) -> Self {
        let mut all = all.into_iter();
        let Some(first) = all.next() else { return Self::default() };
        let Some(second) = all.next() else { return Self::one(first.0, first.1.as_ref()) };
        let mut numbers = Vec::new();
        for (id, sums) in [first, second].into_iter().chain(all) {
            numbers.push(id.into());
            numbers.extend_from_slice(sums.as_ref());
        }
        Self(Form::Long(numbers.into()))
    }
}

/// Numbers with their signs in their lowest bits, seven bits to a byte. Zeros follow them without end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Varints<const BYTES: usize>([u8; BYTES]);

/// The bit of a byte which says that its number goes on.
const MORE: u8 = 0x80;

impl<const BYTES: usize> Varints<BYTES> {
    #[inline(always)]
    pub fn of(numbers: &[i128]) -> Option<Self> {
        let (mut all, mut len) = (0_u128, 0);
        for number in numbers {
            let number = i64::try_from(*number).ok()?;
            let (bytes, count) = spread((number << 1 ^ number >> 63).cast_unsigned());
            all |= bytes.wrapping_shl(8 * len);
            len += count;
        }
        (len as usize <= BYTES).then(|| Self::from_bits(all))
    }

    #[inline]
    pub fn numbers(&self) -> impl Iterator<Item = i64> {
        let mut rest = self.bits();
        std::iter::repeat_with(move || {
            let (bits, count) = gather(rest);
            rest = rest.unbounded_shr(8 * count);
            (bits >> 1).cast_signed() ^ -(bits & 1).cast_signed()
        })
    }

    #[inline(always)]
    fn bits(&self) -> u128 {
        let mut bytes = [0; 16];
        bytes[..BYTES].copy_from_slice(&self.0);
        u128::from_le_bytes(bytes)
    }

    #[inline(always)]
    fn from_bits(bits: u128) -> Self {
        Self(*bits.to_le_bytes().first_chunk().expect("there are fewer than 16"))
    }

    #[inline(never)]
    fn sums(&self, dims: usize) -> Sums {
        let mut sums = Sums::new();
        self.numbers().take(dims).for_each(|sum| sums.push(sum.into()));
        sums
    }

    #[inline]
    fn resized<const OTHER: usize>(&self) -> Option<Varints<OTHER>> {
        (OTHER >= BYTES || self.bits() >> (8 * OTHER) == 0).then(|| Varints::from_bits(self.bits()))
    }
}

/// The bytes of a number, and how many they are. Most numbers take one or two, and nothing branches on which.
#[inline(always)]
fn spread(number: u64) -> (u128, u32) {
    let is_long = number >= u64::from(MORE);
    let (bytes, count) =
        if number < 1 << 14 { ((number >> 7).into(), u32::from(is_long)) } else { spread_rest(number >> 7) };
    (bytes << 8 | u128::from((number.to_le_bytes()[0] & !MORE) | (u8::from(is_long) * MORE)), count + 1)
}

#[inline(never)]
fn spread_rest(number: u64) -> (u128, u32) {
    spread(number)
}

/// The reverse, for the number that some bytes begin with.
#[inline(always)]
fn gather(bytes: u128) -> (u64, u32) {
    let [first, second, ..] = bytes.to_le_bytes();
    let is_long = first >= MORE;
    let (rest, count) = if (first & second) < MORE {
        (u64::from(is_long) * u64::from(second), u32::from(is_long))
    } else {
        gather_rest(bytes >> 8)
    };
    (rest << 7 | u64::from(first & !MORE), count + 1)
}

#[inline(never)]
fn gather_rest(bytes: u128) -> (u64, u32) {
    gather(bytes)
}

/// They are stored as one number, so the zeros at their end take no room.
impl<const BYTES: usize> serde::Serialize for Varints<BYTES> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u128(u128::from_le_bytes(self.resized().expect("they get more room").0))
    }
}

impl<'de, const BYTES: usize> serde::Deserialize<'de> for Varints<BYTES> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = u128::deserialize(deserializer)?.to_le_bytes();
        Varints(bytes).resized().ok_or_else(|| serde::de::Error::custom("the sums are too long"))
    }
}
