//! A Reed–Solomon code over a prime field: a few checks on a list of numbers, from which a reader that has guessed most of
//! the list works out the rest. A number that it lacks takes one check, and one that it has wrong takes two.

/// A number has at most this many bits, and a check one more.
pub const NUMBER_BITS: u32 = 38;
pub const CHECK_BITS: u32 = 39;

const PRIME: u64 = (1 << CHECK_BITS) - 7;

/// The `count` checks of a list. The kth is the sum of each number times its place, counted from 1, to the power k.
pub fn checks(numbers: impl IntoIterator<Item = u64>, count: usize) -> Vec<u64> {
    let mut terms = Vec::from_iter(numbers);
    let next = |_| {
        (1..)
            .zip(&mut terms)
            .fold(0, |sum, (place, term)| add(sum, std::mem::replace(term, times(*term, place))))
    };
    (0..count).map(next).collect()
}

/// The list that has these checks and is nearest to the guesses. With too few checks it is `None`, or another list.
pub fn mend(guesses: &[Option<u64>], wanted: &[u64]) -> Option<Vec<u64>> {
    let places = || (1..).zip(guesses);
    let mut faulty = Vec::from_iter(places().filter(|(_, guess)| guess.is_none()).map(|(place, _)| place));
    if faulty.len() > wanted.len() {
        return None;
    }
    let mut numbers = Vec::from_iter(guesses.iter().map(|guess| guess.unwrap_or(0)));
    let found = checks(numbers.iter().copied(), wanted.len());
    let excess = Vec::from_iter(wanted.iter().zip(found).map(|(wanted, found)| less(wanted % PRIME, found)));

    // This takes the lacking numbers out of the checks. What is left is a sum of powers of the places that are wrong.
    let lacking = with_roots(&faulty);
    let rest = Vec::from_iter(excess.windows(lacking.len()).map(|some| weighed(&lacking, some)));
    let (wrong, lacked) = (recurrence(&rest), faulty.len());
    faulty
        .extend(places().filter(|(at, guess)| guess.is_some() && value(&wrong, *at) == 0).map(|(at, _)| at));
    if faulty.len() - lacked != wrong.len() - 1 {
        return None;
    }

    let all = with_roots(&faulty);
    for &place in &faulty {
        let others = without_root(&all, place);
        let error = times(weighed(&others, &excess[..others.len()]), inverse(value(&others, place)));
        let number = &mut numbers[usize::try_from(place - 1).ok()?];
        *number = Some(add(*number, error)).filter(|number| number >> NUMBER_BITS == 0)?;
    }
    Some(numbers)
}

// A polynomial is its coefficients, from that of the highest power down.

fn with_roots(roots: &[u64]) -> Vec<u64> {
    let mut product = vec![1];
    for &root in roots {
        product.push(0);
        for at in (1..product.len()).rev() {
            product[at] = less(product[at], times(root, product[at - 1]));
        }
    }
    product
}

fn without_root(polynomial: &[u64], root: u64) -> Vec<u64> {
    let mut quotient = polynomial[..polynomial.len() - 1].to_vec();
    for at in 1..quotient.len() {
        quotient[at] = add(quotient[at], times(root, quotient[at - 1]));
    }
    quotient
}

fn value(polynomial: &[u64], at: u64) -> u64 {
    polynomial.iter().fold(0, |sum, coefficient| add(times(sum, at), *coefficient))
}

/// The sum of each coefficient times a term. The highest power goes with the last term.
fn weighed(polynomial: &[u64], terms: &[u64]) -> u64 {
    polynomial.iter().zip(terms.iter().rev()).fold(0, |sum, (a, b)| add(sum, times(*a, *b)))
}

/// The polynomial of the shortest linear recurrence that gives these terms, by Berlekamp and Massey's algorithm.
fn recurrence(terms: &[u64]) -> Vec<u64> {
    let (mut best, mut before, mut miss_before, mut since) = (vec![1], vec![1], 1, 0);
    for seen in 0..terms.len() {
        since += 1;
        let miss = weighed(&best, &terms[..=seen]);
        if miss == 0 {
            continue;
        }
        let (old, scale) = (best.clone(), times(miss, inverse(miss_before)));
        best.resize(old.len().max(before.len() + since), 0);
        best[since..].iter_mut().zip(&before).for_each(|(it, other)| *it = less(*it, times(scale, *other)));
        if best.len() > old.len() {
            (before, miss_before, since) = (old, miss, 0);
        }
    }
    best
}

fn add(a: u64, b: u64) -> u64 {
    (a + b).min((a + b).wrapping_sub(PRIME))
}

fn less(a: u64, b: u64) -> u64 {
    add(a, PRIME - b)
}

#[expect(clippy::cast_possible_truncation, reason = "two folds leave under 40 bits")]
fn times(a: u64, b: u64) -> u64 {
    let fold = |number: u128| (number >> CHECK_BITS) * 7 + (number & ((1 << CHECK_BITS) - 1));
    add(fold(fold(u128::from(a) * u128::from(b))) as u64, 0)
}

fn inverse(number: u64) -> u64 {
    (0..CHECK_BITS).rev().fold(1, |power, bit| {
        let square = times(power, power);
        if (PRIME - 2) >> bit & 1 == 1 { times(square, number) } else { square }
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_lacking_number_takes_one_check_and_a_wrong_one_two(
            list in vec((prop_oneof![0..2_u64, 0..1_u64 << NUMBER_BITS], 0..12_u8), 1..120),
            spare in 0..3_usize,
        ) {
            let guess = |&(number, fate): &(u64, u8)| (fate > 0).then_some(number ^ u64::from(fate == 1));
            let needed: usize = list.iter().map(|(_, fate)| [1, 2, 0][usize::from(*fate).min(2)]).sum();
            let numbers = Vec::from_iter(list.iter().map(|(number, _)| *number));
            let checks = checks(numbers.iter().copied(), needed + spare);
            prop_assert_eq!(mend(&Vec::from_iter(list.iter().map(guess)), &checks), Some(numbers));
        }
    }
}
