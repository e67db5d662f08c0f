//! The first frame in each direction, in which the two ends agree on the newest wire version that both speak. Its
//! layout never changes, so any two releases can either talk or tell each other why they cannot.
//!
//! A hello is [`MAGIC`], the dialer's newest version in two bytes, the role in one, the name, a newline and the URL.
//! An answer that admits is a zero byte and the link's version in two. Any other is the reason for refusing.

use std::fmt;

use safezone_protocol::wire::{Version, WireError};

use super::LinkError;

const MAGIC: &[u8] = b"SZLK";

/// The longest hello, and the longest answer.
pub(super) const MAX_GREETING_BYTES: usize = 2048;

/// The flag that holds a node back to an older wire version.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct WireArgs {
    // By default nothing is held back. Holding a node back lets you roll out the program first and the format later.
    // That gain was not measured. It is off because each link agrees on a version by itself, and an older one lacks
    // what later ones carry. Set it during an upgrade that you want in two steps (docs/guides/deploy.md). No journal
    // entry covers the flag; journal/wire.md is about the format.
    /// The newest wire version to speak. Each link uses the newest that both of its ends speak
    #[arg(long, value_name = "N", env = "SAFEZONE_MAX_WIRE_VERSION", default_value_t, value_parser = parse_version)]
    pub max_wire_version: Version,
}

fn parse_version(text: &str) -> Result<Version, String> {
    text.parse()
        .ok()
        .and_then(Version::from_number)
        .ok_or_else(|| format!("this release speaks {}", up_to(Version::default())))
}

/// Names the versions that a node speaks.
fn up_to(newest: Version) -> String {
    match Version::ALL[0] {
        oldest if oldest == newest => format!("wire version {newest}"),
        oldest => format!("wire versions {oldest} to {newest}"),
    }
}

/// The answer that opens a link.
pub(super) fn admission(version: Version) -> Vec<u8> {
    [&[0], &version.number().to_be_bytes()[..]].concat()
}

/// The version of the link that an answer opens, for a dialer that speaks up to `newest`.
pub(super) fn read_answer(answer: &[u8], newest: Version) -> Result<Version, LinkError> {
    let &[0, high, low] = answer else {
        return Err(LinkError::Refused(String::from_utf8_lossy(answer).into_owned()));
    };
    let chosen = u16::from_be_bytes([high, low]);
    Version::from_number(chosen).filter(|version| *version <= newest).ok_or_else(|| {
        let ours = up_to(newest);
        LinkError::Refused(format!("this node speaks {ours}, not {chosen}; upgrade the older of the two"))
    })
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
}

impl Hello {
    /// A site's hello.
    pub fn site(name: impl Into<String>, url: impl Into<String>) -> Self {
        Self { role: Role::Site, name: name.into(), url: Some(url.into()) }
    }

    /// A coordinator's hello to another.
    pub fn peer(name: impl Into<String>) -> Self {
        Self { role: Role::Peer, name: name.into(), url: None }
    }

    pub(super) fn encode(&self, newest: Version) -> Vec<u8> {
        let text = format!("{}\n{}", self.name, self.url.as_deref().unwrap_or_default());
        [MAGIC, &newest.number().to_be_bytes(), &[self.role as u8], text.as_bytes()].concat()
    }

    /// Also gives the version that the link is to have, for a listener that speaks up to `newest`.
    pub(super) fn decode(bytes: &[u8], newest: Version) -> Result<(Self, Version), LinkError> {
        let malformed = || WireError("not a safezone greeting");
        let (version, rest) =
            bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or_else(malformed)?;
        let offered = u16::from_be_bytes(*version);
        let version = Version::from_number(offered.min(newest.number())).ok_or_else(|| {
            let ours = up_to(newest);
            LinkError::Refused(format!(
                "this coordinator speaks {ours}, not {offered}; upgrade the older of the two"
            ))
        })?;
        let (role, text) = match rest {
            [0, text @ ..] => (Role::Site, text),
            [1, text @ ..] => (Role::Peer, text),
            _ => return Err(malformed().into()),
        };
        let (name, url) =
            str::from_utf8(text).ok().and_then(|text| text.split_once('\n')).ok_or_else(malformed)?;
        Ok((Self { role, name: name.to_owned(), url: (!url.is_empty()).then(|| url.to_owned()) }, version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hello_is_read_as_it_was_written() {
        for hello in [Hello::site("site-7", "http://127.0.0.1:9100"), Hello::peer("coordinator-1")] {
            assert_eq!(Hello::decode(&hello.encode(Version::V4), Version::V4).unwrap().0, hello);
        }
    }

    #[test]
    fn the_bytes_of_a_greeting_never_change() {
        assert_eq!(Hello::site("a", "b").encode(Version::V4), b"SZLK\0\x04\0a\nb");
        assert_eq!(admission(Version::V3), b"\0\0\x03");
    }

    #[test]
    fn a_dialer_of_a_future_release_is_offered_our_newest_version() {
        assert_eq!(Hello::decode(b"SZLK\0\x63\x01a\n", Version::V4).unwrap().1, Version::V4);
    }

    #[test]
    fn either_end_says_what_to_do_if_the_other_is_too_old() {
        let errors = [
            Hello::decode(b"SZLK\0\x02\x01a\n", Version::V4).err(),
            read_answer(b"\0\0\x02", Version::V4).err(),
        ];
        for error in errors {
            assert!(error.unwrap().to_string().contains("speaks wire versions 3 to 4, not 2; upgrade"));
        }
    }
}
