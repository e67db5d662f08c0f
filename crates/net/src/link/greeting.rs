//! The first frame in each direction. Its layout never changes, so any two releases can either talk or tell each other
//! why they cannot.
//!
//! A hello is [`MAGIC`], the dialer's wire version in two bytes, the role in one, and lines of text: the name, the URL,
//! the incarnation, any labels with tabs between them, any edition, and any question for the [`RULES`]. An answer that admits is a zero byte and the listener's version in two. Any other is the reason
//! for refusing. Further lines of a hello and further bytes of an admission are skipped.

use std::collections::BTreeMap;
use std::fmt;

use safezone_protocol::message::Lane;
use safezone_protocol::pair::MemberId;
use safezone_protocol::wire::{VERSION, WireError};
use safezone_protocol::{Edition, LogId, Tick};

use super::LinkError;

const MAGIC: &[u8] = b"SZLK";

/// The longest hello, and the longest answer.
pub(super) const MAX_GREETING_BYTES: usize = 2048;

/// Part of the reason for refusing a site that nobody has added, or that was retired.
pub(super) const NO_MEMBER: &str = " is not in the fleet; ";

/// The first byte of the answer to a site that asks for the rules. Their text follows, unless the site has them.
pub(super) const RULES: u8 = 1;

/// The answer that opens a link.
pub(super) fn admission() -> Vec<u8> {
    [&[0], &VERSION.to_be_bytes()[..]].concat()
}

/// Succeeds if the answer opens a link.
pub(super) fn read_answer(answer: &[u8]) -> Result<(), LinkError> {
    let &[0, high, low, ..] = answer else {
        return Err(LinkError::Refused(String::from_utf8_lossy(answer).into_owned()));
    };
    check_version("the coordinator", u16::from_be_bytes([high, low]), "this node")
}

fn check_version(other: &str, version: u16, own: &str) -> Result<(), LinkError> {
    if version == VERSION {
        return Ok(());
    }
    let older = if version < VERSION { other } else { own };
    Err(LinkError::Refused(format!(
        "{other} speaks wire version {version} and {own} speaks {VERSION}, so they cannot link; upgrade {older}"
    )))
}

/// What kind of node is dialing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A site.
    Site = 0,
    /// Another coordinator.
    Peer = 1,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Site => "site",
            Self::Peer => "coordinator",
        })
    }
}

/// Who is dialing. With credentials, the listener has checked the role and the name against the certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// Its kind.
    pub role: Role,
    /// Its name.
    pub name: String,
    /// Where a site says that it serves HTTP. Nothing checks this.
    pub url: Option<String>,
    /// The process that is dialing. A site's reports name it in the same way.
    pub incarnation: Option<u64>,
    /// The labels that a site would like to join with. They have no control characters.
    pub labels: BTreeMap<String, String>,
    /// The edition that a site follows. It can say so here even if it is no member.
    pub edition: Option<Edition>,
    /// Whether a site that has one was last told that it is no member.
    pub was_turned_away: bool,
    /// The digest of a site's rules, if it wants no link and only asks for the running ones.
    pub asks_with_rules: Option<u64>,
    /// A site's log as its process started, if that had records. That shows a new name to be an old site's.
    pub log: Option<LogId>,
    /// Which of a coordinator's links to another this is.
    pub lane: Lane,
    /// Which member of a pair it is, if it wants a [`Channel`](super::Channel) and no link.
    pub member: Option<MemberId>,
}

impl Hello {
    /// A site's hello.
    pub fn site(name: impl Into<String>, url: impl Into<String>) -> Self {
        Self {
            role: Role::Site,
            name: name.into(),
            url: Some(url.into()),
            incarnation: None,
            labels: BTreeMap::new(),
            edition: None,
            was_turned_away: false,
            asks_with_rules: None,
            log: None,
            lane: Lane::MAIN,
            member: None,
        }
    }

    /// A coordinator's hello to another.
    pub fn peer(name: impl Into<String>) -> Self {
        Self {
            role: Role::Peer,
            name: name.into(),
            url: None,
            incarnation: None,
            labels: BTreeMap::new(),
            edition: None,
            was_turned_away: false,
            asks_with_rules: None,
            log: None,
            lane: Lane::MAIN,
            member: None,
        }
    }

    /// Whether a coordinator would read all of it.
    pub fn fits(&self) -> bool {
        self.encode().len() <= MAX_GREETING_BYTES
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        const FIRST_LINES: usize = 3;
        let hex = |number: Option<u64>| number.map(|it| format!("{it:x}")).unwrap_or_default();
        let labels = Vec::from_iter(self.labels.iter().map(|(name, value)| format!("{name}={value}")));
        let edition = self.edition.map(|Edition { since, digest, members, labels }| {
            format!("{:x} {digest:x} {members:x} {labels:x} {}", since.0, u8::from(self.was_turned_away))
        });
        let lines = [
            self.name.clone(),
            self.url.clone().unwrap_or_default(),
            hex(self.incarnation),
            labels.join("\t"),
            edition.unwrap_or_default(),
            hex(self.asks_with_rules),
            hex(self.log.map(|log| log.0)),
            self.member.map(|member| member.to_string()).unwrap_or_default(),
        ];
        let count = lines.iter().rposition(|line| !line.is_empty()).map_or(0, |last| last + 1);
        let text = lines[..count.max(FIRST_LINES)].join("\n");
        [MAGIC, &VERSION.to_be_bytes(), &[self.role as u8 + self.lane.0], text.as_bytes()].concat()
    }

    /// Refuses a dialer of another wire version, by its name.
    pub(super) fn decode(bytes: &[u8]) -> Result<Self, LinkError> {
        let malformed = || WireError("not a safezone greeting");
        let (version, rest) =
            bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or_else(malformed)?;
        let (role, lane, text) = match rest {
            [0, text @ ..] => (Role::Site, Lane::MAIN, text),
            [kind @ 1..=u8::MAX, text @ ..] => (Role::Peer, Lane(kind - 1), text),
            _ => return Err(malformed().into()),
        };
        let mut lines = str::from_utf8(text).map_err(|_| malformed())?.split('\n');
        let mut line = || lines.next().filter(|line| !line.is_empty());
        let (name, url) = (line().ok_or_else(malformed)?.to_owned(), line().map(str::to_owned));
        check_version(
            &format!("{role} {name:?}"),
            u16::from_be_bytes(*version),
            "the coordinator that it dialled",
        )?;
        let incarnation =
            line().map(|it| u64::from_str_radix(it, 16)).transpose().map_err(|_| malformed())?;
        let labels = line().unwrap_or_default().split('\t').filter_map(|label| label.split_once('='));
        let labels = labels.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        let (edition, was_turned_away) = line().and_then(read_edition).unzip();
        Ok(Self {
            role,
            name,
            url,
            incarnation,
            labels,
            edition,
            was_turned_away: was_turned_away == Some(true),
            asks_with_rules: line().and_then(|digest| u64::from_str_radix(digest, 16).ok()),
            log: line().and_then(|log| u64::from_str_radix(log, 16).ok()).map(LogId),
            member: line().and_then(|member| member.parse().ok()),
            lane,
        })
    }
}

fn read_edition(line: &str) -> Option<(Edition, bool)> {
    let mut numbers = line.split(' ').map_while(|word| u64::from_str_radix(word, 16).ok());
    let (since, digest) = (Tick(numbers.next()?), numbers.next()?);
    let (members, labels) = (numbers.next()?.try_into().ok()?, numbers.next()?.try_into().ok()?);
    Some((Edition { since, digest, members, labels }, numbers.next()? == 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hello_is_read_as_it_was_written() {
        let labels = [("a".into(), "b=c".into()), ("region".into(), "eu west".into())].into();
        let site =
            Hello { incarnation: Some(u64::MAX), labels, ..Hello::site("site-7", "http://127.0.0.1:9100") };
        let edition = Some(Edition { since: Tick(7), digest: u64::MAX, members: 1, labels: 2 });
        let outsider = Hello { edition, was_turned_away: true, log: Some(LogId(9)), ..Hello::site("a", "b") };
        let newcomer = Hello { asks_with_rules: Some(7), ..site.clone() };
        for hello in [site, outsider, newcomer, Hello::peer("coordinator-1")] {
            assert_eq!(Hello::decode(&hello.encode()).unwrap(), hello);
        }
    }

    #[test]
    fn the_bytes_of_a_greeting_never_change() {
        assert_eq!(
            Hello { incarnation: Some(31), ..Hello::site("a", "b") }.encode(),
            b"SZLK\0\x07\0a\nb\n1f"
        );
        assert_eq!(admission(), b"\0\0\x07");
    }

    #[test]
    fn what_a_later_release_adds_to_a_greeting_is_skipped() {
        assert_eq!(Hello::decode(b"SZLK\0\x07\x01a\n\n\n\nmore=1").unwrap(), Hello::peer("a"));
        read_answer(b"\0\0\x07more").unwrap();
    }

    #[test]
    fn a_node_of_another_version_is_refused_by_name_and_the_older_is_to_be_upgraded() {
        let why = |hello| Hello::decode(hello).unwrap_err().to_string();
        assert_eq!(
            why(b"SZLK\0\x06\0east\n"),
            "refused: site \"east\" speaks wire version 6 and the coordinator that it dialled speaks 7, so they \
             cannot link; upgrade site \"east\""
        );
        assert!(why(b"SZLK\0\x08\0east\n").ends_with("upgrade the coordinator that it dialled"));
        assert!(read_answer(b"\0\0\x06").unwrap_err().to_string().ends_with("upgrade the coordinator"));
    }
}
