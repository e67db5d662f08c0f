//! Tokens for the HTTP APIs. A node holds only their hashes, so its disk gives none away.

use std::fmt;

use anyhow::Context;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ring::digest::{SHA256, digest};
use subtle::ConstantTimeEq;

use crate::http::ApiError;

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Sending records to a site.
    Ingest,
    /// Reading a node's metrics.
    Metrics,
    /// Reading statuses, cuts and metrics.
    Read,
    /// Having sites read the values of any field from their logs. No token has only this.
    Query,
    /// Reading, and the changes that its [`Permit`] names.
    Edit,
    /// Any change, and reading.
    Admin,
}

impl Scope {
    fn covers(self, needed: Self, token: &Token) -> bool {
        let reads = matches!(self, Self::Read | Self::Edit | Self::Admin);
        match needed {
            Self::Metrics => reads || self == needed,
            Self::Read => reads,
            Self::Query => reads && token.may_query(),
            Self::Edit => matches!(self, Self::Edit | Self::Admin),
            Self::Ingest | Self::Admin => self == needed,
        }
    }

    fn only_reads(self) -> bool {
        matches!(self, Self::Metrics | Self::Read | Self::Query)
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Ingest => "ingest",
            Self::Metrics => "metrics",
            Self::Read | Self::Query => "read",
            Self::Edit | Self::Admin => "admin",
        })
    }
}

/// The one thing that a limited token may change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Permit {
    /// The rules of this namespace.
    Namespace(String),
    /// The rows of this table.
    Table(String),
    /// Sites' maintenance.
    Maintenance,
}

impl Permit {
    /// Reads its displayed form from the start of a token's name, such as `table.customers.portal`.
    pub(crate) fn at_start_of(name: &str) -> Option<Self> {
        let mut words =
            name.split('.').filter(|word| !word.is_empty() && !word.contains(char::is_whitespace));
        match words.next()? {
            "namespace" => Some(Self::Namespace(words.next()?.into())),
            "table" => Some(Self::Table(words.next()?.into())),
            "maintenance" => Some(Self::Maintenance),
            _ => None,
        }
    }
}

impl fmt::Display for Permit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Namespace(name) => write!(f, "namespace.{name}"),
            Self::Table(name) => write!(f, "table.{name}"),
            Self::Maintenance => f.write_str("maintenance"),
        }
    }
}

/// The line that makes a node accept a token, which has a [`Scope`] or a [`Permit`].
pub(crate) fn token_line(scope: impl fmt::Display, token: &str, name: &str) -> String {
    format!("{scope} {} {name}\n", hash(token))
}

fn hash(token: &str) -> String {
    digest(&SHA256, token.as_bytes()).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The tokens that a node accepts.
#[derive(Default)]
pub(super) struct Tokens(Vec<(Scope, String, Token)>);

/// The token that a request showed. A request that needed one has this among its extensions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    /// Its name.
    pub name: String,
    /// What it is limited to, if its scope is [`Scope::Edit`].
    pub permit: Option<Permit>,
}

impl Token {
    /// The values of fields are more than those need who only keep a table or the sites' maintenance.
    pub fn may_query(&self) -> bool {
        !matches!(self.permit, Some(Permit::Table(_) | Permit::Maintenance))
    }
}

/// Why a request was not served.
#[derive(Debug, PartialEq)]
pub(super) enum Denial {
    Unknown { needed: Scope },
    WrongScope { needed: Scope },
}

fn parse_line(line: &str) -> Option<(Scope, String, Token)> {
    let mut words = line.trim().splitn(3, ' ');
    let (scope, hash) = (words.next()?, words.next().filter(|hash| hash.len() == 64)?);
    let name = words.next().unwrap_or(scope).to_owned();
    let permit = Permit::at_start_of(scope);
    let whole = [Scope::Ingest, Scope::Metrics, Scope::Read, Scope::Admin]
        .into_iter()
        .find(|it| it.to_string() == scope);
    let scope = whole.or(permit.as_ref().map(|_| Scope::Edit))?;
    Some((scope, hash.to_ascii_lowercase(), Token { name, permit }))
}

/// The hash on a line of a node's list, and whether a `#` has withdrawn it.
pub(crate) fn listed(line: &str) -> Option<(String, bool)> {
    let (_, hash, _) = parse_line(line.trim().trim_start_matches('#'))?;
    Some((hash, line.trim().starts_with('#')))
}

impl Tokens {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        // To put a `#` before a token must withdraw it. Were that a mistake in the file, the token would stay good.
        let is_in_force = |line: &str| line.trim().chars().next().is_some_and(|first| first != '#');
        let tokens = (1..).zip(text.lines()).filter(|(_, line)| is_in_force(line)).map(|(number, line)| {
            parse_line(line).with_context(|| {
                format!("line {number} is not a scope, such as read or admin, and a SHA-256")
            })
        });
        let tokens: Vec<_> = tokens.collect::<Result<_, _>>()?;
        // An empty file may be half copied. One whose last token has been withdrawn is not.
        anyhow::ensure!(text.lines().any(|line| listed(line).is_some()), "it is empty");
        Ok(Self(tokens))
    }

    pub fn check(&self, needed: Scope, headers: &HeaderMap) -> Result<Token, Denial> {
        let shown = hash(&shown_token(needed, headers).ok_or(Denial::Unknown { needed })?);
        let mut verdict = Err(Denial::Unknown { needed });
        for (scope, hash, name) in &self.0 {
            if bool::from(hash.as_bytes().ct_eq(shown.as_bytes())) && verdict.is_err() {
                verdict = if scope.covers(needed, name) {
                    Ok(name.clone())
                } else {
                    Err(Denial::WrongScope { needed })
                };
            }
        }
        verdict
    }
}

/// A bearer token, or for reading also the password of basic authentication.
///
/// That is how a browser gets in. It then sends the password unasked, on any page's behalf, so it must never write.
fn shown_token(needed: Scope, headers: &HeaderMap) -> Option<String> {
    let (scheme, value) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(value.trim().to_owned());
    }
    if !needed.only_reads() || !scheme.eq_ignore_ascii_case("basic") {
        return None;
    }
    let pair = String::from_utf8(BASE64_STANDARD.decode(value.trim()).ok()?).ok()?;
    pair.split_once(':').map(|(_user, password)| password.to_owned())
}

impl IntoResponse for Denial {
    fn into_response(self) -> Response {
        match self {
            Self::Unknown { needed } => {
                let challenge = if needed.only_reads() { "Basic realm=\"safezone\"" } else { "Bearer" };
                let message = format!(
                    "this needs the {needed} token, as `Authorization: Bearer TOKEN` or --token-file"
                );
                ([(WWW_AUTHENTICATE, challenge)], ApiError::new(StatusCode::UNAUTHORIZED, message))
                    .into_response()
            }
            Self::WrongScope { needed: Scope::Query } => {
                let message =
                    "this token cannot query, since that reads the values of any field; use the read token";
                ApiError::new(StatusCode::FORBIDDEN, message).into_response()
            }
            Self::WrongScope { needed } => {
                let message = format!("this needs the {needed} token, and was given one of another scope");
                ApiError::new(StatusCode::FORBIDDEN, message).into_response()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Scope::{Admin, Ingest, Read};
    use super::*;

    fn check(needed: Scope, authorization: &str) -> Result<(), Denial> {
        let lines = [Ingest, Read, Admin].map(|scope| token_line(scope, &format!("{scope}-secret"), "name"));
        let headers = HeaderMap::from_iter([(AUTHORIZATION, authorization.parse().unwrap())]);
        Tokens::parse(&lines.concat()).unwrap().check(needed, &headers).map(drop)
    }

    #[test]
    fn a_token_opens_its_own_scope_and_an_admin_may_also_read() {
        let allowed = [(Ingest, Ingest), (Read, Read), (Admin, Admin), (Admin, Read)];
        for held in [Ingest, Read, Admin] {
            for needed in [Ingest, Read, Admin] {
                let expected = if allowed.contains(&(held, needed)) {
                    Ok(())
                } else {
                    Err(Denial::WrongScope { needed })
                };
                assert_eq!(check(needed, &format!("Bearer {held}-secret")), expected);
            }
        }
    }

    #[test]
    fn a_limited_token_reads_and_edits_with_its_permit_and_is_no_admin() {
        let permit = Permit::at_start_of("table.customers.portal").unwrap();
        let tokens = Tokens::parse(&token_line(&permit, "secret", "portal")).unwrap();
        let headers = HeaderMap::from_iter([(AUTHORIZATION, "Bearer secret".parse().unwrap())]);
        assert_eq!(
            tokens.check(Scope::Edit, &headers).unwrap().permit,
            Some(Permit::Table("customers".into()))
        );
        assert_eq!([Read, Admin, Ingest].map(|it| tokens.check(it, &headers).is_ok()), [true, false, false]);
        assert_eq!(check(Scope::Edit, "Bearer read-secret"), Err(Denial::WrongScope { needed: Scope::Edit }));
    }

    #[test]
    fn a_token_that_is_commented_out_is_withdrawn() {
        let text = format!("# {}{}", token_line(Read, "stolen", "old"), token_line(Read, "secret", "new"));
        let headers = HeaderMap::from_iter([(AUTHORIZATION, "Bearer stolen".parse().unwrap())]);
        assert_eq!(
            Tokens::parse(&text).unwrap().check(Read, &headers),
            Err(Denial::Unknown { needed: Read })
        );
    }

    #[test]
    fn the_only_token_can_be_commented_out_too() {
        assert!(Tokens::parse(&format!("# {}", token_line(Ingest, "stolen", "old"))).unwrap().0.is_empty());
        assert!(Tokens::parse("# The tokens of site 7.\n").is_err() && Tokens::parse("").is_err());
    }

    #[test]
    fn a_stolen_hash_is_not_a_token() {
        assert_eq!(
            check(Read, &format!("Bearer {}", hash("read-secret"))),
            Err(Denial::Unknown { needed: Read })
        );
    }

    #[test]
    fn a_browsers_password_can_read_and_never_write() {
        let basic = format!("Basic {}", BASE64_STANDARD.encode("anyone:admin-secret"));
        assert_eq!(check(Read, &basic), Ok(()));
        assert_eq!(check(Admin, &basic), Err(Denial::Unknown { needed: Admin }));
    }
}
