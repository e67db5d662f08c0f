//! One end of a stream of frames in both directions, over messages that may be lost, repeated or overtaken.
//!
//! Bytes have offsets, so a chunk may take any route, and nothing that has arrived is ever needed again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::message::ledger::PACKET_BYTES;

/// A message that may be a repeat brings the last chunk again if that had at most this many bytes. Most losses then cost
/// no round trip, and probes on every route cannot multiply the load of a line that is only slow.
const REPEATED_BYTES: u64 = 256;

/// A chunk on another route may only have overtaken the missing bytes, so those are asked for once in this many gaps.
const GAPS_PER_RESEND: u64 = 4;

/// Chunks that have overtaken others are kept, up to so many of them and so many bytes.
const MAX_EARLY_CHUNKS: usize = 64;
const MAX_EARLY_BYTES: usize = 256 << 10;

/// No honest frame is longer.
const MAX_FRAME_BYTES: usize = 256 << 20;

/// Some of one direction's bytes, and how far the other direction has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Chunk {
    /// How many bytes come before these.
    pub offset: u64,
    /// There may be none.
    pub bytes: Vec<u8>,
    /// How many more have been written, and wait for room.
    pub backlog: u64,
    /// How many bytes of the other direction have arrived.
    pub received: u64,
    /// Whether those after them seem to be lost.
    pub resend: bool,
}

impl Chunk {
    /// It then only tells how many there were. They show as a gap, and are asked for again.
    pub fn drop_bytes(&mut self) {
        self.offset = self.offset.saturating_add(std::mem::take(&mut self.bytes).len() as u64);
    }
}

/// The other end has sent what no correct one could. The stream is of no more use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Malformed;

#[derive(Clone, Debug, Default)]
pub(crate) struct Stream {
    /// What has been written, from the offset `acked` on.
    outgoing: VecDeque<u8>,
    /// What has been written after those.
    shared: Shared,
    acked: u64,
    /// `acked <= sent <= written()`.
    sent: u64,
    /// How many new bytes the last chunk with any had.
    last_bytes: u64,
    /// What has arrived and has not been read. It ends at the offset `received`.
    incoming: Vec<u8>,
    received: u64,
    /// The chunks that begin beyond `received`, by their offsets.
    early: BTreeMap<u64, Vec<u8>>,
    /// How many bytes the other end is known to have written.
    announced: u64,
    /// How many chunks have begun beyond `received` since that last rose.
    gaps: u64,
    owes_resend: bool,
}

/// Written bytes that are copied only as they are sent, so that a large frame which goes to every site is held once.
#[derive(Clone, Debug, Default)]
struct Shared {
    /// Each with how many of its bytes have been copied.
    pieces: VecDeque<(Arc<[u8]>, usize)>,
    /// How many have not.
    bytes: usize,
}

impl Shared {
    fn push(&mut self, piece: Arc<[u8]>) {
        self.bytes += piece.len();
        self.pieces.push_back((piece, 0));
    }

    /// Moves bytes to `outgoing` until that has so many.
    fn fill(&mut self, length: usize, outgoing: &mut VecDeque<u8>) {
        while outgoing.len() < length
            && let Some((piece, copied)) = self.pieces.front_mut()
        {
            let count = (piece.len() - *copied).min(length - outgoing.len());
            outgoing.extend(&piece[*copied..][..count]);
            (*copied, self.bytes) = (*copied + count, self.bytes - count);
            self.pieces.pop_front_if(|(piece, copied)| *copied == piece.len());
        }
    }
}

fn length_of(frame: &[u8]) -> Vec<u8> {
    postcard::to_extend(&frame.len(), Vec::new()).expect("a Vec takes any number")
}

impl Stream {
    pub fn write(&mut self, frame: &[u8]) {
        self.append_outgoing(&length_of(frame));
        self.append_outgoing(frame);
    }

    /// The same for a frame that other streams get too.
    pub fn write_shared(&mut self, frame: &Arc<[u8]>) {
        self.append_outgoing(&length_of(frame));
        self.shared.push(frame.clone());
    }

    fn append_outgoing(&mut self, bytes: &[u8]) {
        if self.shared.bytes == 0 { self.outgoing.extend(bytes) } else { self.shared.push(bytes.into()) }
    }

    /// The next frame, if all of it has come.
    pub fn read(&mut self) -> Result<Option<Vec<u8>>, Malformed> {
        let (length, rest) = match postcard::take_from_bytes::<usize>(&self.incoming) {
            Ok((length, rest)) if length <= MAX_FRAME_BYTES => (length, rest),
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(None),
            _ => return Err(Malformed),
        };
        let Some((frame, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        let frame = frame.to_vec();
        self.incoming = rest.to_vec();
        Ok(Some(frame))
    }

    /// The next chunk to send. It has at most `most` bytes, and none over `window` beyond those that are acknowledged.
    /// `repeats` says that the last may have been lost.
    pub fn chunk(&mut self, window: u64, most: usize, repeats: bool) -> Chunk {
        let again = if repeats && self.last_bytes <= REPEATED_BYTES {
            REPEATED_BYTES.min(most as u64 / 2)
        } else {
            0
        };
        let offset = self.sent.saturating_sub(again).max(self.acked);
        let end = self.written().min(self.acked.saturating_add(window));
        let end = end.clamp(offset, offset.saturating_add(most as u64));
        if end > self.sent {
            (self.last_bytes, self.sent) = (end - self.sent, end);
        }
        self.shared.fill(self.place_of(end), &mut self.outgoing);
        Chunk {
            offset,
            bytes: self.outgoing.range(self.place_of(offset)..self.place_of(end)).copied().collect(),
            backlog: self.written() - end,
            received: self.received,
            resend: std::mem::take(&mut self.owes_resend),
        }
    }

    /// Takes in any chunk of the other end's, and asks for the bytes that are missing before it.
    pub fn take(&mut self, chunk: &Chunk) -> Result<(), Malformed> {
        self.take_patiently(chunk)?;
        if chunk.offset > self.received {
            self.owes_resend |= self.gaps.is_multiple_of(GAPS_PER_RESEND);
            self.gaps += 1;
        }
        Ok(())
    }

    /// The same, but it takes any missing bytes to be on their way.
    pub fn take_patiently(&mut self, chunk: &Chunk) -> Result<(), Malformed> {
        let end = chunk.offset.checked_add(chunk.bytes.len() as u64).ok_or(Malformed)?;
        if chunk.received > self.written() {
            return Err(Malformed);
        }
        if chunk.received >= self.acked {
            self.shared.fill(self.place_of(chunk.received), &mut self.outgoing);
            self.outgoing.drain(..self.place_of(chunk.received));
            if self.outgoing.is_empty() {
                self.outgoing = VecDeque::new();
            }
            self.acked = chunk.received;
            self.sent = if chunk.resend { self.acked } else { self.sent.max(self.acked) };
        }
        self.announced = self.announced.max(end.saturating_add(chunk.backlog));
        if chunk.offset > self.received {
            self.keep_early(chunk);
            return Ok(());
        }
        self.append(chunk.offset, &chunk.bytes);
        while let Some(next) = self.early.first_entry().filter(|next| *next.key() <= self.received) {
            let (offset, bytes) = next.remove_entry();
            self.append(offset, &bytes);
        }
        Ok(())
    }

    fn keep_early(&mut self, Chunk { offset, bytes, .. }: &Chunk) {
        let has_room = self.early.len() < MAX_EARLY_CHUNKS
            && self.early.values().map(Vec::len).sum::<usize>() + bytes.len() <= MAX_EARLY_BYTES;
        if has_room && bytes.len() > self.early.get(offset).map_or(0, Vec::len) {
            self.early.insert(*offset, bytes.clone());
        }
    }

    /// Takes what is new of some bytes that leave no gap.
    fn append(&mut self, offset: u64, bytes: &[u8]) {
        let known = usize::try_from(self.received - offset).unwrap_or(usize::MAX);
        if known < bytes.len() {
            self.incoming.extend_from_slice(&bytes[known..]);
            (self.received, self.gaps, self.owes_resend) = (offset + bytes.len() as u64, 0, false);
        }
    }

    /// Has the next chunk ask for the bytes that have not come.
    pub fn ask_again(&mut self) {
        self.owes_resend = true;
    }

    /// Has the next chunk repeat the bytes that are not acknowledged, and ask for those that have not come. Each is only if
    /// they are not known to be more than `most`.
    pub fn repeat_both_ways(&mut self, most: u64) {
        if self.unacked() <= most {
            self.sent = self.acked;
        }
        self.owes_resend |= self.announced - self.received <= most;
    }

    /// How many bytes of the next frame have arrived.
    pub fn unread(&self) -> usize {
        self.incoming.len()
    }

    /// How many bytes have arrived.
    pub fn received(&self) -> u64 {
        self.received
    }

    /// How many bytes the other end is known to have written.
    pub fn announced(&self) -> u64 {
        self.announced
    }

    /// How many bytes have been written and not acknowledged.
    pub fn unacked(&self) -> u64 {
        (self.outgoing.len() + self.shared.bytes) as u64
    }

    /// How many bytes have been acknowledged.
    pub fn acked(&self) -> u64 {
        self.acked
    }

    /// How many of those that are not acknowledged have been sent. A chunk within this window has no new ones.
    pub fn in_flight(&self) -> u64 {
        self.sent - self.acked
    }

    /// Whether the other end has written bytes that have not come.
    pub fn lacks_bytes(&self) -> bool {
        self.received < self.announced
    }

    /// Whether its first bytes wait for a wider window than this. See [`PACKET_BYTES`].
    pub fn is_withheld_under(&self, window: u64) -> bool {
        self.sent == 0 && window <= PACKET_BYTES as u64 && self.unacked() > window
    }

    /// Whether a chunk would have new bytes within this window, or ask for lost ones.
    pub fn has_news(&self, window: u64) -> bool {
        self.owes_resend || self.sent < self.written().min(self.acked.saturating_add(window))
    }

    fn written(&self) -> u64 {
        self.acked + self.unacked()
    }

    fn place_of(&self, offset: u64) -> usize {
        usize::try_from(offset - self.acked).expect("it is within the bytes that are held")
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn frames_arrive_whole_and_in_order_whatever_becomes_of_the_chunks(
            frames in vec(vec(any::<u8>(), 0..3_000), 1..8),
            fates in vec((0..4_u8, any::<prop::sample::Index>()), 0..60),
        ) {
            let (mut writer, mut reader) = (Stream::default(), Stream::default());
            frames.iter().for_each(|frame| writer.write(frame));
            let (mut chunks, mut acks) = (vec![Chunk::default()], vec![Chunk::default()]);
            for (fate, which) in fates {
                match fate {
                    0 => chunks.push(writer.chunk(4_000, 700, false)),
                    1 => acks.push(reader.chunk(0, 0, false)),
                    2 => reader.take(which.get(&chunks)).unwrap(),
                    _ => writer.take(which.get(&acks)).unwrap(),
                }
            }
            for _ in 0..100 {
                reader.take(&writer.chunk(4_000, 700, true)).unwrap();
                writer.take(&reader.chunk(0, 0, true)).unwrap();
            }
            prop_assert_eq!(Vec::from_iter(std::iter::from_fn(|| reader.read().unwrap())), frames);
            prop_assert!(writer.unacked() == 0 && !reader.lacks_bytes());
        }
    }

    #[test]
    fn chunks_that_overtake_each_other_need_not_be_sent_again() {
        let (mut writer, mut reader) = (Stream::default(), Stream::default());
        let frame = Vec::from_iter(0..99);
        writer.write(&frame);
        let chunks = [(); 4].map(|()| writer.chunk(1_000, 25, false));
        [2, 1, 3, 0].into_iter().for_each(|nth| reader.take(&chunks[nth]).unwrap());
        assert_eq!(reader.read(), Ok(Some(frame)));
        assert!(!reader.chunk(0, 0, false).resend);
    }

    #[test]
    fn chunks_beyond_a_gap_that_is_never_filled_take_bounded_room() {
        for length in [1, 100_000] {
            let mut reader = Stream::default();
            for offset in 1..1_000 {
                reader.take(&Chunk { offset, bytes: vec![0; length], ..Chunk::default() }).unwrap();
            }
            assert!(reader.early.len() <= MAX_EARLY_CHUNKS.min(MAX_EARLY_BYTES / length));
        }
    }

    #[test]
    fn bytes_beyond_the_window_are_only_announced() {
        let (mut writer, mut reader) = (Stream::default(), Stream::default());
        writer.write(&[7; 99]);
        reader.take(&writer.chunk(10, 1_000, false)).unwrap();
        assert!(reader.received() == 10 && reader.lacks_bytes() && !writer.has_news(10));
    }

    #[test]
    fn an_acknowledgement_of_bytes_that_were_never_written_is_refused() {
        assert_eq!(Stream::default().take(&Chunk { received: 1, ..Chunk::default() }), Err(Malformed));
    }
}
