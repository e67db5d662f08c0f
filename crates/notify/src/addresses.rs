//! Which outbox is a webhook's, although its URL has changed.

use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::fingerprint::fingerprint;

/// Where an outbox's pages go. It holds only digests, since it is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Address {
    /// The name of the outbox, and of its notes. It is the digest of the URL for which it was made.
    pub receiver: String,
    /// The whole URL.
    url: String,
    /// Its origin and path.
    place: String,
    /// Its fragment, which no request carries. By that an operator says that two URLs are one receiver.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    name: Option<String>,
}

impl Address {
    fn of(url: &Url) -> Self {
        let place = fingerprint(&format!("{}{}", url.origin().ascii_serialization(), url.path()));
        Self {
            receiver: fingerprint(url.as_str()),
            url: fingerprint(url.as_str()),
            place,
            name: url.fragment().map(fingerprint),
        }
    }

    /// The addresses of these webhooks, in their order. One that is new takes the outbox of a `known` one that is gone and had
    /// the same name, or else the same place. If several are, they are paired in order, unless more or fewer are new.
    pub fn all(urls: &[Url], known: &[Self]) -> Vec<Self> {
        let fresh = Vec::from_iter(urls.iter().map(Self::of));
        let kin = |address: &Self| {
            let is_kept = |name: &&String| {
                [&fresh[..], known].iter().all(|all| all.iter().any(|it| it.name.as_ref() == Some(name)))
            };
            address.name.as_ref().filter(is_kept).unwrap_or(&address.place).clone()
        };
        let only_in = |these: &[Self], those: &[Self], like: &Self| {
            let is_only = |it: &&Self| kin(it) == kin(like) && those.iter().all(|other| other.url != it.url);
            Vec::from_iter(these.iter().filter(is_only).cloned())
        };
        let inherited = |address: &Self| {
            let (new, gone) = (only_in(&fresh, known, address), only_in(known, &fresh, address));
            let replaced = new.iter().position(|it| it == address).filter(|_| new.len() == gone.len());
            let same = known.iter().find(|it| it.url == address.url);
            same.or(replaced.map(|nth| &gone[nth])).map(|it| it.receiver.clone())
        };
        let named = |address: &Self| {
            let receiver = inherited(address).unwrap_or_else(|| {
                // A URL may come back beside the one that has inherited its outbox.
                let mut name = address.receiver.clone();
                while known.iter().any(|it| it.receiver == name) {
                    name = fingerprint(&name);
                }
                name
            });
            Self { receiver, ..address.clone() }
        };
        fresh.iter().map(named).collect()
    }

    /// Whether its outbox was `known` under another URL.
    pub fn has_changed(&self, known: &[Self]) -> bool {
        known.iter().any(|it| it.receiver == self.receiver && it.url != self.url)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_webhook_that_is_given_a_name_keeps_its_outbox_when_it_moves() {
        let mut known = Address::all(&["http://old/".parse().unwrap()], &[]);
        let outbox = known[0].receiver.clone();
        for (url, keeps_it) in
            [("http://old/#pager", true), ("http://new/x#pager", true), ("http://other/#chat", false)]
        {
            known = Address::all(&[url.parse().unwrap()], &known);
            assert_eq!(known[0].receiver == outbox, keeps_it, "{url}");
        }
    }

    #[test]
    fn a_webhook_inherits_only_the_outbox_of_one_that_is_gone_from_the_same_place() {
        let after = |known: &[Address], urls: &[&str]| {
            Address::all(&Vec::from_iter(urls.iter().map(|url| url.parse().unwrap())), known)
        };
        let outboxes = |known: &[Address], urls: &[&str]| {
            let place = |new: &Address| known.iter().position(|old| old.receiver == new.receiver);
            Vec::from_iter(after(known, urls).iter().map(place))
        };
        let first = after(&[], &["http://h/?a", "http://h/?b"]);
        assert_eq!(outboxes(&first, &["http://h/?b", "http://u:p@h/?a"]), [Some(1), Some(0)]);
        assert_eq!(outboxes(&first, &["http://h/?c", "http://h/?d"]), [Some(0), Some(1)]);
        assert_eq!(outboxes(&first, &["http://h/?c"]), [None]);
        assert_eq!(outboxes(&first, &["http://h/x?a", "http://h:1/?b"]), [None, None]);
        let second = after(&first, &["http://h/?c", "http://h/?b"]);
        assert_eq!(
            outboxes(&second, &["http://h/?a", "http://h/?b", "http://h/?c"]),
            [None, Some(1), Some(0)]
        );
    }
}
