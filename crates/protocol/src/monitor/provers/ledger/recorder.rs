//! The leader's codec for one stream, which keeps a transcript for the standbys and can go on from a standby's copy.

use std::collections::VecDeque;
use std::sync::Arc;

use super::copy::{MOST_MIRRORED, StreamCopy, new_codec};
use crate::message::ledger::{
    Bucket, Entry, Frame, KeyId, Layout, MOST_INHERITED, Request, Resumption, Statement, StreamMark,
    Transcript,
};
use crate::message::stream::{Malformed, Stream};
use crate::outputs::event::Resumptions;

#[derive(Clone, Debug)]
enum Origin {
    /// The stream began from nothing.
    New,
    /// The site has yet to say whether it goes on from the copy. These requests have been written meanwhile.
    Offered(Vec<Request>),
    /// It does.
    Resumed,
    /// It does not, so the stream began from nothing.
    Declined,
}

/// What a site has stated since the copy that it goes on from. With that, the book must have this digest of its statements.
#[derive(Clone, Debug)]
pub(super) struct CatchUp {
    pub changes: Vec<(Bucket, Statement)>,
    pub digest: u64,
    /// About how many statements it was the work of.
    pub statements: usize,
}

#[derive(Clone, Debug)]
pub(super) struct Recorder {
    copy: StreamCopy,
    origin: Origin,
    /// Whether the site still takes requests for early ones. An empty one ends that.
    is_early: bool,
    /// The requests that the site may lack, each with the offset of its end. They are not in the transcript yet, so no
    /// standby is ever ahead of the site.
    unacked: VecDeque<(u64, Entry)>,
    /// The frame that lacks ids, which is not in the transcript either.
    lacking: Option<Arc<[u8]>>,
}

impl Recorder {
    pub fn new(layout: Layout) -> Self {
        Self {
            copy: StreamCopy::new(layout),
            origin: Origin::New,
            is_early: false,
            unacked: VecDeque::new(),
            lacking: None,
        }
    }

    pub fn offering(copy: StreamCopy) -> Self {
        Self {
            copy,
            origin: Origin::Offered(Vec::new()),
            is_early: true,
            unacked: VecDeque::new(),
            lacking: None,
        }
    }

    /// See [`LedgerOrder::mirrored`](crate::message::ledger::LedgerOrder::mirrored).
    pub fn offer(&self) -> Option<StreamMark> {
        matches!(self.origin, Origin::Offered(_)).then(|| self.copy.transcript.mark())
    }

    /// Whether the site's first update changes what the book has, and does not replace it.
    pub fn is_resumed(&self) -> bool {
        matches!(self.origin, Origin::Resumed)
    }

    /// Whether that is so, or the site has yet to say.
    pub fn has_copy(&self) -> bool {
        matches!(self.origin, Origin::Offered(_) | Origin::Resumed)
    }

    pub fn count_in(&self, counts: &mut Resumptions) {
        *match self.origin {
            Origin::New => &mut counts.unmirrored,
            Origin::Offered(_) => &mut counts.unanswered,
            Origin::Resumed => &mut counts.resumed,
            Origin::Declined => &mut counts.declined,
        } += 1;
    }

    pub fn copy(&self) -> &StreamCopy {
        &self.copy
    }

    pub fn trim(&mut self) {
        self.copy.transcript.trim();
    }

    /// Whether the codec has seen just what the transcript has.
    pub fn is_at_rest(&self) -> bool {
        self.unacked.is_empty() && self.lacking.is_none()
    }

    pub fn into_copy(mut self) -> StreamCopy {
        self.note_acked(u64::MAX);
        // Early requests leave the copy as it was.
        if self.is_at_rest() || self.offer().is_some() {
            self.copy
        } else {
            StreamCopy::new(self.copy.layout)
        }
    }

    pub fn write(&mut self, request: &Request, stream: &mut Stream) {
        let entry = if let Origin::Offered(early) = &mut self.origin {
            early.push(request.clone());
            Entry::EarlyRequest(new_codec(self.copy.layout).encode(request).into())
        } else {
            if std::mem::take(&mut self.is_early) {
                stream.write(&[]);
            }
            Entry::Request(self.copy.codec.encode(request).into())
        };
        stream.write(entry.bytes());
        self.unacked.push_back((stream.acked() + stream.unacked(), entry));
    }

    /// Call it before the frames of each report are decoded. It reads the site's answer to an offer, once that has come.
    /// No frame may be decoded until the book has passed the check of what that gives.
    pub fn begin_report(&mut self, credit: usize, stream: &mut Stream) -> Result<Option<CatchUp>, Malformed> {
        let mut catch_up = None;
        if let Origin::Offered(early) = &mut self.origin
            && let Some(bytes) = stream.read()?
        {
            let early = std::mem::take(early);
            if let Some(resumption) = Resumption::decode(&bytes)? {
                self.copy.codec.begin_report(credit);
                catch_up = Some(resume(&mut self.copy, resumption)?);
                self.origin = Origin::Resumed;
            } else {
                (self.copy, self.origin) = (StreamCopy::new(self.copy.layout), Origin::Declined);
            }
            early.iter().for_each(|request| self.copy.codec.expect_answer_to(request));
        }
        self.note_acked(stream.acked());
        self.copy.codec.begin_report(credit);
        Ok(catch_up)
    }

    /// As [`LeaderCodec::decode`](crate::wire::ledger::LeaderCodec::decode).
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Option<Frame>, Malformed> {
        if !crate::wire::ledger::is_spelling(bytes) {
            self.lacking = Some(bytes.into());
        }
        self.copy.codec.decode(bytes).map(|frame| self.record(frame)).map_err(|_| Malformed)
    }

    pub fn fill(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) -> Result<Option<Frame>, Malformed> {
        self.copy.codec.fill(guess).map(|frame| self.record(frame)).map_err(|_| Malformed)
    }

    fn record(&mut self, frame: Option<Frame>) -> Option<Frame> {
        if let Some(bytes) = self.lacking.take_if(|_| frame.is_some()) {
            self.copy.transcript.append(Entry::Frame(bytes, self.copy.codec.last_spelling().map(Into::into)));
        }
        if frame.as_ref().is_some_and(|frame| frame.size() > MOST_MIRRORED) {
            self.copy.transcript = Transcript::at(self.copy.transcript.mark());
        }
        frame
    }

    pub fn rate_guesses(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) {
        self.copy.codec.rate_guesses(guess);
    }

    pub fn ask_for_ids(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) -> Option<Request> {
        self.copy.codec.ask_for_ids(guess)
    }

    fn note_acked(&mut self, acked: u64) {
        while self.offer().is_none()
            && let Some((_, entry)) = self.unacked.pop_front_if(|(end, _)| *end <= acked)
        {
            self.copy.transcript.append(entry);
        }
    }
}

/// Brings a copy to where the site is.
fn resume(copy: &mut StreamCopy, Resumption { entries, digest }: Resumption) -> Result<CatchUp, Malformed> {
    let (mut changes, mut statements) = (Vec::new(), 0);
    for entry in entries.into_iter().chain([Entry::Takeover]) {
        statements += copy.follow(entry, &mut changes)?;
        if statements > MOST_INHERITED {
            return Err(Malformed);
        }
    }
    Ok(CatchUp { changes, digest, statements })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::ledger::{Direction, Hashing, Mode, Reply, Rows, Update};
    use crate::wire::ledger::SiteCodec;

    const LAYOUT: Layout = Layout { hashing: Hashing { secret: 7, bits: 26 }, dims: 2, pushes_all: false };

    /// Whether a standby that had all before a frame of so many statements is sent that frame.
    fn is_mirrored(statements: u32, is_reply: bool) -> bool {
        let (mut recorder, mut site) = (Recorder::new(LAYOUT), SiteCodec::new(LAYOUT.hashing, LAYOUT.dims));
        let buckets = (0..statements).map(|nth| nth * 400 + nth.wrapping_mul(nth) % 397);
        let update = |statement: Statement| Update {
            changes: buckets.clone().map(|bucket| (bucket, statement.clone())).collect(),
            ..Update::default()
        };
        let frame = if is_reply {
            let directives = buckets.clone().map(|bucket| (bucket, Mode::Push)).collect();
            let request = Request::Direct(Direction { directives, ..Direction::default() });
            site.decode(&recorder.copy.codec.encode(&request)).unwrap();
            Frame::Reply(Reply { update: update(Statement::Pushes(Rows::default())), ..Reply::default() })
        } else {
            Frame::Update(update(Statement::Owes { key: None, floor: -1 }))
        };
        let before = recorder.copy().transcript.mark();
        recorder.begin_report(1 << 20, &mut Stream::default()).unwrap();
        assert!(
            recorder.decode(&site.encode(&frame)).unwrap() == Some(frame),
            "the leader has it either way"
        );

        // A snapshot has this mark, so a standby can go on from one.
        let transcript = &recorder.copy().transcript;
        assert_ne!(transcript.mark(), before);
        assert_eq!(transcript.since(transcript.mark()), Some(Vec::new()));
        transcript.since(before).is_some()
    }

    /// No reply goes in parts, and no update from a site of an earlier release.
    #[test]
    fn a_frame_that_would_keep_a_standby_from_its_pings_is_not_mirrored() {
        for is_reply in [false, true] {
            assert!(is_mirrored(131_072, is_reply));
            assert!(!is_mirrored(131_073, is_reply));
        }
    }
}
