//! The ways to choose some of a few things, and a sample of the ways to choose some of many.

use std::collections::BTreeSet;

/// Up to this many things are chosen from in every way.
const EVERY_WAY_MAX: usize = 4;

/// Choices from some things, beginning with none of them.
///
/// Of many, those are none, all, each half, and the `witnesses`. A caller gives as those the choices that the product says
/// it made, so that the sample is never held against an answer which is right for the choice behind it.
pub fn choices<T: Clone>(
    things: &[T],
    witnesses: impl IntoIterator<Item = impl Fn(&T) -> bool>,
) -> Vec<Vec<T>> {
    let count = things.len();
    let places = |test: &dyn Fn(usize) -> bool| Vec::from_iter((0..count).filter(|place| test(*place)));
    let all: BTreeSet<Vec<usize>> = if count <= EVERY_WAY_MAX {
        (0..1_usize << count).map(|bits| places(&|place| bits >> place & 1 == 1)).collect()
    } else {
        let plain = [0..0, 0..count, 0..count / 2, count / 2..count].map(Vec::from_iter);
        witnesses.into_iter().map(|has| places(&|place| has(&things[place]))).chain(plain).collect()
    };
    all.into_iter().map(|places| places.into_iter().map(|place| things[place].clone()).collect()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_things_are_chosen_from_in_every_way_and_many_as_the_witnesses_did() {
        let is_odd = [|it: &u8| it % 2 == 1];
        assert_eq!(choices(&[7, 8], is_odd), [&[][..], &[7], &[7, 8], &[8]]);
        let sample = [&[][..], &[1, 2], &[1, 2, 3, 4, 5], &[1, 3, 5], &[3, 4, 5]];
        assert_eq!(choices(&[1, 2, 3, 4, 5], is_odd), sample);
    }
}
