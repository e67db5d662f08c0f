//! The first frame in each direction. Its start never changes, so any two versions can tell each other why they
//! cannot talk.
//!
//! A hello is [`MAGIC`], the wire version in two bytes, the role in one, the name, a newline and the URL.
//! The answer is empty to admit, and otherwise the reason for refusing.

use std::fmt;

use safezone_protocol::wire::{VERSION, WireError};

use super::LinkError;

const MAGIC: &[u8] = b"SZLK";

/// The longest hello, and the longest answer.
pub(super) const MAX_GREETING_BYTES: usize = 2048;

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

    pub(super) fn encode(&self) -> Vec<u8> {
        let text = format!("{}\n{}", self.name, self.url.as_deref().unwrap_or_default());
        [MAGIC, &VERSION.to_be_bytes(), &[self.role as u8], text.as_bytes()].concat()
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, LinkError> {
        let malformed = || WireError("not a safezone greeting");
        let (version, rest) =
            bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or_else(malformed)?;
        let version = u16::from_be_bytes(*version);
        if version != VERSION {
            return Err(LinkError::Refused(format!(
                "this coordinator speaks wire version {VERSION}, not {version}; upgrade the older of the two"
            )));
        }
        let (role, text) = match rest {
            [0, text @ ..] => (Role::Site, text),
            [1, text @ ..] => (Role::Peer, text),
            _ => return Err(malformed().into()),
        };
        let (name, url) =
            str::from_utf8(text).ok().and_then(|text| text.split_once('\n')).ok_or_else(malformed)?;
        Ok(Self { role, name: name.to_owned(), url: (!url.is_empty()).then(|| url.to_owned()) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hello_is_read_as_it_was_written() {
        for hello in [Hello::site("site-7", "http://127.0.0.1:9100"), Hello::peer("coordinator-1")] {
            assert_eq!(Hello::decode(&hello.encode()).unwrap(), hello);
        }
    }

    #[test]
    fn another_version_is_told_what_to_do() {
        let mut bytes = Hello::peer("coordinator-1").encode();
        bytes[MAGIC.len()] = 0xff;
        assert!(matches!(Hello::decode(&bytes), Err(LinkError::Refused(why)) if why.contains("upgrade")));
    }
}
