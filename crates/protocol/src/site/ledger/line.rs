//! A site's end of one stream: its bytes, its codec, and the transcript from which a new leader can take it over.

use crate::message::ledger::{Entry, Frame, Layout, Request, Resumption, StreamMark, Transcript};
use crate::message::stream::{Malformed, Stream};
use crate::wire::ledger::SiteCodec;

/// What the leader has written.
pub(super) enum LeadersLine {
    Request(Request),
    /// What has followed a [`Request::Limits`].
    Aside(Vec<u8>),
}

#[derive(Clone, Debug)]
pub(super) struct SiteLine {
    pub stream: Stream,
    layout: Layout,
    codec: SiteCodec,
    transcript: Transcript,
    /// Whether the next frame follows a [`Request::Limits`].
    expects_limits: bool,
    /// Whether requests are still [early](Entry::EarlyRequest). An empty one ends that.
    is_early: bool,
}

impl SiteLine {
    /// A stream that begins from nothing. If the leader has offered another, it first declines that.
    pub fn new(layout: Layout, declines: bool, is_urgent: bool) -> Self {
        let (codec, transcript) = (
            SiteCodec::new(layout.hashing, layout.dims).withholding(is_urgent),
            Transcript::starting(layout),
        );
        let mut stream = Stream::default();
        if declines {
            stream.write(&[]);
        }
        Self { stream, layout, codec, transcript, expects_limits: false, is_early: declines }
    }

    /// What a leader whose copy is at this mark lacks, if it can go on from there.
    pub fn since(&self, mark: StreamMark, layout: Layout) -> Option<Vec<Entry>> {
        self.transcript.since(mark).filter(|_| layout == self.layout)
    }

    /// The stream of a new leader, which goes on from this one.
    pub fn resume(mut self, resumption: &Resumption) -> Self {
        let mut stream = Stream::default();
        stream.write(&resumption.encode());
        self.codec.forget_requests();
        self.transcript.push(Entry::Takeover);
        Self { stream, expects_limits: false, is_early: true, ..self }
    }

    pub fn read(&mut self) -> Result<Option<LeadersLine>, Malformed> {
        while let Some(bytes) = self.stream.read()? {
            if std::mem::take(&mut self.expects_limits) {
                return Ok(Some(LeadersLine::Aside(bytes)));
            }
            if self.is_early && bytes.is_empty() {
                self.is_early = false;
                continue;
            }
            match self.decode(bytes)? {
                Request::Limits => self.expects_limits = true,
                Request::Spell(wanted) => {
                    self.stream.write(&self.codec.spell(&wanted).map_err(|_| Malformed)?)
                }
                request => return Ok(Some(LeadersLine::Request(request))),
            }
        }
        Ok(None)
    }

    fn decode(&mut self, bytes: Vec<u8>) -> Result<Request, Malformed> {
        let request;
        if self.is_early {
            let Layout { hashing, dims, .. } = self.layout;
            request = SiteCodec::new(hashing, dims).decode(&bytes).map_err(|_| Malformed)?;
            self.codec.expect_answer_to(&request);
            self.transcript.push(Entry::EarlyRequest(bytes.into()));
        } else {
            request = self.codec.decode(&bytes).map_err(|_| Malformed)?;
            self.transcript.push(Entry::Request(bytes.into()));
        }
        Ok(request)
    }

    pub fn write(&mut self, frame: &Frame) {
        let bytes = self.codec.encode(frame);
        self.stream.write(&bytes);
        self.transcript.push(Entry::Frame(bytes.into(), self.codec.last_spelling().map(Into::into)));
    }
}
