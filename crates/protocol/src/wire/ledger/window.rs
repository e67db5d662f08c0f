//! What a frame's sums are made of, given the same for the frame before.

use super::arithmetic::Way;
use super::chances::Topic;
use super::coder::Coder;
use crate::message::ledger::Window;
use crate::sums::gaps::size_codes;
use crate::wire::WireError;
use crate::{Gaps, KeySet, Span};

/// Honest gaps take far fewer bytes.
const MAX_GAP_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Windows {
    first: u64,
    last: u64,
    gaps: Gaps,
    gap_bytes: Vec<u8>,
    unwatched: KeySet,
}

impl Windows {
    /// Those of the last frame.
    pub fn gaps(&self) -> Gaps {
        gaps_of(&self.gap_bytes).unwrap_or_default()
    }

    pub fn code(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        kind: u32,
        window: &Window,
    ) -> Result<Window, WireError> {
        let Span { first, last } = window.span.unwrap_or(Span { first: 0, last: 0 });
        let span = if coder.flag(Topic::Span.given([0, 0]), window.span.is_some()) {
            Some(Span {
                first: coder.after(Topic::Span.given([1, kind]), &mut self.first, first)?,
                last: coder.after(Topic::Span.given([2, kind]), &mut self.last, last)?,
            })
        } else {
            None
        };
        if coder.flag(Topic::Span.given([3, 0]), window.gaps != self.gaps) {
            coder.text(&mut self.gap_bytes, &gap_bytes(&window.gaps))?;
            self.gaps = gaps_of(&self.gap_bytes).ok_or(WireError("gaps are malformed"))?;
        } else if !self.gaps.is_empty() {
            // A standby's copy of this state has the gaps without their sizes.
            self.gaps = gaps_of(&self.gap_bytes).ok_or(WireError("gaps are malformed"))?;
        }
        let crowded = coder.flag(Topic::Span.given([4, 0]), window.crowded);
        if coder.flag(Topic::Span.given([5, 0]), window.unwatched != self.unwatched) {
            self.unwatched = self.unwatched(coder, &window.unwatched)?;
        }
        Ok(Window { span, gaps: self.gaps.clone(), crowded, unwatched: self.unwatched.clone() })
    }

    /// The keys that have left the set are told by their places in it, and those that have joined by their hashes.
    fn unwatched(&self, coder: &mut Coder<'_, impl Way>, keys: &KeySet) -> Result<KeySet, WireError> {
        if coder.flag(Topic::Span.given([6, 0]), keys.hashes().is_none()) {
            return Ok(KeySet::ALL);
        }
        let (old, new) = (self.unwatched.hashes().unwrap_or_default(), keys.hashes().unwrap_or_default());
        coder.spend(size_of_val(old))?;
        let left = (0..).zip(old).filter(|(_, hash)| new.binary_search(hash).is_err()).map(|(at, _)| at);
        let left = coder.subset(Topic::Span.given([7, 0]), old.len() as u64, &Vec::from_iter(left))?;
        let joined = Vec::from_iter(new.iter().copied().filter(|hash| old.binary_search(hash).is_err()));
        let joined = coder.subset(Topic::Span.given([8, 0]), 1 << u32::BITS, &joined)?;
        let stayed = (0..).zip(old).filter(|(at, _)| left.binary_search(at).is_err()).map(|(_, hash)| *hash);
        Ok(KeySet::of(stayed.chain(joined)))
    }
}

/// Their sizes follow them, where an earlier reader does not look.
fn gap_bytes(gaps: &Gaps) -> Vec<u8> {
    let mut bytes = postcard::to_allocvec(gaps).expect("a Vec takes any gaps");
    bytes.extend(size_codes(gaps.iter()).into_iter().flat_map(u16::to_le_bytes));
    bytes
}

fn gaps_of(bytes: &[u8]) -> Option<Gaps> {
    let (mut gaps, sizes) =
        postcard::take_from_bytes::<Gaps>(bytes).ok().filter(|_| bytes.len() <= MAX_GAP_BYTES)?;
    gaps.0
        .iter_mut()
        .zip(sizes.as_chunks().0)
        .for_each(|(gap, code)| gap.set_size_code(u16::from_le_bytes(*code)));
    Some(gaps)
}
