//! Sets of ticks or of instants, as ranges that are in order and apart.

use std::ops::Range;

pub type Ranges = Vec<Range<u64>>;

/// The union of any ranges.
pub fn merged(ranges: impl IntoIterator<Item = Range<u64>>) -> Ranges {
    let mut ranges: Ranges = ranges.into_iter().filter(|range| !range.is_empty()).collect();
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let joins = next.start <= last.end;
        last.end = if joins { last.end.max(next.end) } else { last.end };
        joins
    });
    ranges
}

/// What is left of some ranges without some others.
pub fn without(ranges: Ranges, holes: &[Range<u64>]) -> Ranges {
    if holes.is_empty() {
        return ranges;
    }
    let mut left = Vec::new();
    for mut range in ranges {
        for hole in holes.iter().filter(|hole| hole.start < range.end) {
            left.push(range.start..hole.start);
            range.start = range.start.max(hole.end);
        }
        left.push(range);
    }
    left.retain(|range| !range.is_empty());
    left
}

/// The parts of some ranges that lie in a span.
pub fn within(ranges: &[Range<u64>], span: &Range<u64>) -> Ranges {
    let parts = ranges.iter().map(|range| range.start.max(span.start)..range.end.min(span.end));
    parts.filter(|part| !part.is_empty()).collect()
}

/// Where at least `least` of these ranges overlap. `least` must be positive.
pub fn shared_by(least: usize, ranges: impl IntoIterator<Item = Range<u64>>) -> Ranges {
    let ranges = ranges.into_iter().filter(|range| !range.is_empty());
    let mut edges = Vec::from_iter(ranges.flat_map(|range| [(range.start, true), (range.end, false)]));
    edges.sort_unstable();
    let mut depth = 0;
    merged(edges.windows(2).filter_map(|pair| {
        depth = if pair[0].1 { depth + 1 } else { depth - 1 };
        (depth >= least).then_some(pair[0].0..pair[1].0)
    }))
}

pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

pub fn holds(ranges: &[Range<u64>], at: u64) -> bool {
    ranges.iter().any(|range| range.contains(&at))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_joined_cut_and_counted() {
        assert_eq!(merged([5..7, 0..2, 2..3, 6..9, 4..4]), [0..3, 5..9]);
        assert_eq!(without(vec![2..10, 12..14], &[0..3, 5..6, 9..13]), [3..5, 6..9, 13..14]);
        assert_eq!(within(&[0..2, 3..6, 7..9], &(4..8)), [4..6, 7..8]);
        assert_eq!(shared_by(2, [0..4, 2..6, 4..5, 8..9, 8..12]), [2..5, 8..9]);
    }
}
