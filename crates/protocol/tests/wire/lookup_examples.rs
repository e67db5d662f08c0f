//! Every kind of lookup and answer.

use safezone_protocol::message::lookup::{Answer, Found, KeySample, Lookup, Opaque, Question, SiteSums};
use safezone_protocol::message::{FromSite, PeerMessage, ToSite};
use safezone_protocol::{SiteId, Tick};
use safezone_rules::GroupKey;

const ID: u64 = 1_799_000_000_000;

pub fn to_site() -> Vec<ToSite> {
    let ticks = || vec![Tick(17_990_000_000), Tick(17_990_000_090)];
    let questions = [
        Question::Sums { rule: u64::MAX, key: Some(GroupKey::new(["acme", "/é"])), ticks: ticks() },
        Question::Sums { rule: 7, key: None, ticks: ticks() },
        Question::Keys(vec![7, u64::MAX]),
        Question::Explain(Opaque(vec![0, 200, 7])),
    ];
    (ID..).zip(questions).map(|(id, question)| ToSite::Lookup(Lookup { id, question })).collect()
}

fn answers() -> impl Iterator<Item = Found> {
    let known = SiteSums { sums: Some(vec![1_000, -7]), is_whole: true };
    let answers = [
        Answer::Sums(vec![None, Some(known), Some(SiteSums { sums: None, is_whole: false })]),
        Answer::Keys(vec![Some(KeySample { count: 3, hashes: vec![5, 1 << 20, 1 << 39] }), None]),
        Answer::Explain(Opaque(vec![3, 255])),
    ];
    (ID..).zip(answers).map(|(id, answer)| Found { id, answer })
}

pub fn from_site() -> Vec<FromSite> {
    answers().map(FromSite::Found).collect()
}

pub fn between_peers() -> Vec<PeerMessage> {
    let down = to_site().into_iter().map(|lookup| PeerMessage::Down(SiteId(17), lookup));
    down.chain(answers().map(|found| PeerMessage::Found(SiteId(17), found))).collect()
}
