//! Parses the punctuation and keys between one value of a record and the next.

use jiter::Jiter;

use super::scalar::Scalar;
use crate::paths::{Paths, PlaceId};

const MAX_DEPTH: usize = 16;
const MAX_BYTES: usize = 512;

/// The objects and lists that are open, the outermost first.
pub(super) type Nest = Vec<Open>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Open {
    /// With its place, if a declared field may lie in it.
    Object(Option<PlaceId>),
    /// No declared field lies in it.
    List,
}

/// A bit for each key in a link that has fields under it. Two such keys may share one.
pub(super) type ParentBits = u64;

/// What follows a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Leads {
    /// A scalar that no field has.
    Nowhere,
    /// A scalar at this place.
    To(PlaceId),
    /// A list or an object that is itself a field's value, or a list that fields lie in.
    Whole(PlaceId),
    /// The record has ended.
    Out,
}

#[derive(Clone, Copy)]
enum Expected {
    Value(Option<PlaceId>),
    /// A member or an element, or the end of an empty object or list.
    First,
    Next,
    CommaOrEnd,
}

/// The length of the link that `text` starts with, which takes `nest` to where it ends. An empty nest is the start of a
/// record. `None` if the link is not valid, has a newline, is beyond the bounds, or leads to a scalar that is not plain.
/// Nor does it parse one that may have a parent's key twice.
pub(super) fn parse(text: &[u8], nest: &mut Nest, paths: &Paths) -> Option<(usize, Leads, ParentBits)> {
    let past_blanks = |at: usize| at + text[at..].iter().take_while(|byte| b" \t".contains(byte)).count();
    let (mut at, mut expected, mut parents) = (0, Expected::CommaOrEnd, 0);
    if nest.is_empty() {
        expected = text.starts_with(b"{").then_some(Expected::Value(Some(Paths::ROOT)))?;
    }
    loop {
        at = Some(past_blanks(at)).filter(|&at| at < MAX_BYTES && nest.len() < MAX_DEPTH)?;
        expected = match (expected, *text.get(at)?, nest.last().copied()) {
            (Expected::Value(Some(place)), byte @ (b'[' | b'{'), _)
                if byte == b'[' || !paths[place].slots.is_empty() =>
            {
                return Some((at, Leads::Whole(place), parents));
            }
            (Expected::Value(place), byte @ (b'[' | b'{'), _) => {
                nest.push(if byte == b'[' { Open::List } else { Open::Object(place) });
                Expected::First
            }
            (Expected::Value(place), ..) => {
                return Scalar::at(text, at).map(|_| (at, place.map_or(Leads::Nowhere, Leads::To), parents));
            }
            (Expected::First | Expected::CommaOrEnd, b'}', Some(Open::Object(_)))
            | (Expected::First | Expected::CommaOrEnd, b']', Some(Open::List)) => {
                nest.pop();
                if nest.is_empty() {
                    return Some((at + 1, Leads::Out, parents));
                }
                Expected::CommaOrEnd
            }
            (Expected::CommaOrEnd, b',', _) => Expected::Next,
            (Expected::First | Expected::Next, _, Some(Open::List)) => {
                expected = Expected::Value(None);
                continue;
            }
            (Expected::First | Expected::Next, b'"', Some(Open::Object(object))) => {
                let mut json = Jiter::new(&text[at..]);
                let key = json.next_str().ok()?.as_bytes();
                let place = object.and_then(|object| paths[object].follow(key));
                let bit = place
                    .and_then(|place| paths[place].parent)
                    .map_or(0, |number| 1 << (number % ParentBits::BITS as usize));
                parents = (parents & bit == 0).then_some(parents | bit)?;
                at =
                    Some(past_blanks(at + json.current_index())).filter(|&at| text.get(at) == Some(&b':'))?;
                Expected::Value(place)
            }
            _ => return None,
        };
        at += 1;
    }
}
