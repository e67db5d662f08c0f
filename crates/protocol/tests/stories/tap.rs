//! Listens to the streams of keyed rules, and puts their requests and frames into words.

use std::collections::BTreeMap;

use safezone_protocol::message::ledger::{
    Answer, Bucket, Chunk, Frame, Hashing, Mode, Request, Statement, StreamId, Update,
};
use safezone_protocol::message::{Order, Report};
use safezone_protocol::wire::ledger::{LeaderCodec, SiteCodec};
use safezone_rules::{GroupKey, RuleSet};

use crate::tell::time;

/// A longer list is only counted.
const LISTED: usize = 6;

/// One direction of a stream.
#[derive(Default)]
struct Bytes {
    offset: u64,
    unread: Vec<u8>,
}

impl Bytes {
    /// The frames that a chunk completes, and words for the bytes that it leaves open.
    fn take(&mut self, chunk: &Chunk) -> (Vec<Vec<u8>>, Option<String>) {
        let known = self.offset.checked_sub(chunk.offset).and_then(|known| chunk.bytes.get(known as usize..));
        let new = known.unwrap_or_default();
        self.offset += new.len() as u64;
        self.unread.extend(new);
        let mut frames = Vec::new();
        while let Ok((frame, rest)) = postcard::take_from_bytes::<&[u8]>(&self.unread) {
            frames.push(frame.to_vec());
            self.unread = rest.to_vec();
        }
        (frames, (chunk.backlog > 0).then(|| format!("announces {} bytes", chunk.backlog)))
    }
}

struct Tapped {
    hashing: Hashing,
    dims: usize,
    requests: (Bytes, SiteCodec),
    frames: (Bytes, LeaderCodec),
    /// Until the site has answered an offer: the codecs of its last stream, and the requests so far.
    offered: Option<(SiteCodec, LeaderCodec, Vec<Request>)>,
    /// Whether each request has had a new codec.
    is_early: bool,
}

/// By site, rule and stream.
#[derive(Default)]
pub struct Tap(BTreeMap<(usize, usize, StreamId), Tapped>);

impl Tap {
    pub fn order(&mut self, site: usize, order: &Order, rules: &RuleSet, keys: &[&String]) -> Vec<String> {
        let mut words = Vec::new();
        for (rule, section) in &order.ledgers {
            let Some(dims) = rules.rules().get(*rule).map(|rule| rule.condition.dims()) else { continue };
            let hashing = section.terms.hashing;
            let mut earlier = self.0.range((site, *rule, StreamId::default())..(site, *rule, section.stream));
            let last = section.mirrored.and(earlier.rfind(|(_, it)| it.offered.is_none()));
            let offered = last.map(|(_, it)| (it.requests.1.clone(), it.frames.1.clone(), Vec::new()));
            let tapped = self.0.entry((site, *rule, section.stream)).or_insert_with(|| {
                let all = if section.terms.pushes_all { " of every key" } else { "" };
                words.push(format!("start a stream{all} at {}", time(section.terms.from)));
                let requests = (Bytes::default(), SiteCodec::new(hashing, dims));
                Tapped {
                    hashing,
                    dims,
                    requests,
                    frames: (Bytes::default(), LeaderCodec::new(hashing, dims)),
                    is_early: offered.is_some(),
                    offered,
                }
            });
            let (frames, rest) = tapped.requests.0.take(&section.chunk);
            for request in Vec::from_iter(frames.iter().filter_map(|it| tapped.read_request(it))) {
                words.extend(tapped.request(&request, keys));
            }
            words.extend(rest);
        }
        words
    }

    pub fn report(&mut self, site: usize, report: &Report, keys: &[&String]) -> Vec<String> {
        let mut words = Vec::new();
        for (rule, section) in &report.ledgers {
            let Some(tapped) = self.0.get_mut(&(site, *rule, section.stream)) else { continue };
            let (frames, rest) = tapped.frames.0.take(&section.chunk);
            for frame in Vec::from_iter(frames.iter().filter_map(|it| tapped.read_frame(it, keys))) {
                match frame {
                    Frame::Update(update) => words.extend(tapped.update(&update, keys)),
                    Frame::Reply(reply) => {
                        words.extend(reply.earlier.iter().map(|answer| tapped.answer(answer)));
                        words.extend(tapped.update(&reply.update, keys));
                        words.extend(list(&reply.names, name).map(|names| format!("names {names}")));
                    }
                    Frame::Limits(_) => {}
                    Frame::Answer(answer) => words.push(tapped.answer(&answer)),
                }
            }
            words.extend(rest);
        }
        words
    }
}

impl Tapped {
    fn read_request(&mut self, bytes: &[u8]) -> Option<Request> {
        self.is_early &= !bytes.is_empty();
        let mut early = SiteCodec::new(self.hashing, self.dims);
        let codec = if self.is_early || bytes.is_empty() { &mut early } else { &mut self.requests.1 };
        let request = codec.decode(bytes).ok()?;
        self.frames.1.expect_answer_to(&request);
        self.offered.iter_mut().for_each(|(.., requests)| requests.push(request.clone()));
        Some(request)
    }

    fn read_frame(&mut self, bytes: &[u8], keys: &[&String]) -> Option<Frame> {
        let Some((requests, mut frames, early)) = self.offered.take() else {
            return self.frames.1.decode(bytes).ok()?.or_else(|| {
                let ids = keys.iter().map(|key| self.hashing.id(key.as_bytes()));
                let ids = BTreeMap::from_iter(ids.map(|id| (self.hashing.bucket(id), id)));
                self.frames.1.fill(|bucket| ids.get(&bucket).copied()).ok()?
            });
        };
        if !bytes.is_empty() {
            frames.forget_requests();
            early.iter().for_each(|request| frames.expect_answer_to(request));
            (self.requests.1, self.frames.1) = (requests, frames);
        }
        None
    }

    fn key(&self, bucket: Bucket, keys: &[&String]) -> String {
        let key = keys.iter().find(|key| self.hashing.bucket(self.hashing.id(key.as_bytes())) == bucket);
        key.map_or("a key that has gone".to_owned(), |key| key.to_string())
    }

    fn request(&self, request: &Request, keys: &[&String]) -> Vec<String> {
        let buckets = |buckets: &[Bucket]| list(buckets, |bucket| self.key(*bucket, keys));
        match request {
            Request::Direct(direction) => {
                let directive = |(bucket, mode): &(Bucket, Mode)| {
                    let verb = [
                        "owe for",
                        "lend for",
                        "keep firing floors for",
                        "lend closely for",
                        "keep close firing floors for",
                        "push",
                    ][*mode as usize];
                    format!("{verb} {}", self.key(*bucket, keys))
                };
                let directives = list(&direction.directives, directive).unwrap_or("speak".to_owned());
                let names = buckets(&direction.names).map(|names| format!("name {names}"));
                [format!("{directives} at {}", time(direction.tick))].into_iter().chain(names).collect()
            }
            Request::Query { tick, buckets: asked } => {
                vec![format!("send {} at {}", buckets(asked).unwrap_or("a cut".to_owned()), time(*tick))]
            }
            Request::Hold(tick) => vec![tick.map_or("go on".into(), |it| format!("stay at {}", time(it)))],
            Request::Limits => vec!["take these limits".into()],
            Request::Spell(wanted) => vec![format!("spell {} ids", wanted.places.len())],
            Request::Reserve(keys) => {
                Vec::from_iter(list(keys, name).map(|it| format!("keep room for {it}")))
            }
        }
    }

    fn update(&self, update: &Update, keys: &[&String]) -> Option<String> {
        let change = |(bucket, statement): &(Bucket, Statement)| {
            let key = self.key(*bucket, keys);
            match statement {
                Statement::Owes { floor, .. } => format!("owes {} for {key}", -floor),
                Statement::Lends { floor, .. } => format!("lends {floor} for {key}"),
                Statement::Fires { floor, .. } => format!("{key} is over by {floor}"),
                Statement::Pushes(rows) => {
                    format!("{key} is {:?}", Vec::from_iter(rows.iter(self.dims).flat_map(|(_, sums)| sums)))
                }
            }
        };
        let changes = list(&update.changes, change).unwrap_or("no change".to_owned());
        Some(format!("{changes} at {}", time(update.tick)))
    }

    fn answer(&self, answer: &Answer) -> String {
        let row = |rows: &safezone_protocol::message::ledger::Rows| {
            format!("{:?}", Vec::from_iter(rows.iter(self.dims).flat_map(|(_, sums)| sums)))
        };
        format!("answers {} at {}", list(&answer.rows, row).unwrap_or("[]".to_owned()), time(answer.tick))
    }
}

fn name(key: &GroupKey) -> String {
    key.values().collect()
}

fn list<T>(items: &[T], word: impl Fn(&T) -> String) -> Option<String> {
    match items.len() {
        0 => None,
        1..=LISTED => Some(Vec::from_iter(items.iter().map(word)).join(" and ")),
        many => Some(format!("{many} keys")),
    }
}
