//! How far the pager had got, as a few sites remember it.
//!
//! After a cold start, a store that nobody has written to since looks just like a backup. A resolution that waits in the one
//! must be sent, and one that waits in the other must not. So once a leader has recorded that a webhook took a resolution,
//! it leaves a [`Bookmark`] for that record with a few sites. A store that lacks the latest has gone backward.

use std::collections::{BTreeMap, BTreeSet};

use crate::SiteId;
use crate::message::{Bookmark, ToSite};
use crate::outbox::Outbox;
use crate::store::Fleet;

/// So many sites are given each bookmark.
const KEEPERS: usize = 3;

/// What the sites that have answered say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmarks {
    /// The latest that any has.
    pub latest: Option<Bookmark>,
    /// The latest that two have reached, or the fleet's only site. One alone may be lying.
    pub seconded: Option<Bookmark>,
    /// Whether so many have answered that one of those who were given the last bookmark must be among them.
    pub are_enough: bool,
}

/// A coordinator's dealings with the sites that keep bookmarks. It uses only its own links.
#[derive(Clone, Debug, Default)]
pub(crate) struct Keepers {
    given: Option<Bookmark>,
    given_to: BTreeSet<SiteId>,
    /// The sites that have been asked, each with its answer once it has given one.
    asked: BTreeMap<SiteId, Option<Option<Bookmark>>>,
}

impl Keepers {
    /// Gives the bookmark to as many sites as still lack it. False if too few are linked.
    pub fn leave(&mut self, bookmark: Bookmark, fleet: &Fleet, outbox: &mut Outbox) -> bool {
        if self.given.replace(bookmark) != Some(bookmark) {
            self.given_to.clear();
        }
        for (site, _) in fleet.members() {
            if self.given_to.len() < KEEPERS && outbox.links.contains_key(&site) && self.given_to.insert(site)
            {
                outbox.send(site, None, ToSite::Bookmark(Some(bookmark)));
            }
        }
        self.given_to.len() >= KEEPERS.min(fleet.members().count())
    }

    /// Asks the linked sites that have not been asked, or all of them `afresh`. Gives the answers so far.
    pub fn ask(&mut self, afresh: bool, fleet: &Fleet, outbox: &mut Outbox) -> Bookmarks {
        self.asked.retain(|site, answer| !afresh && (answer.is_some() || outbox.links.contains_key(site)));
        let (mut answers, mut unheard) = (Vec::new(), 0);
        for (site, _) in fleet.members() {
            if outbox.links.contains_key(&site) && !self.asked.contains_key(&site) {
                self.asked.insert(site, None);
                outbox.send(site, None, ToSite::Bookmark(None));
            }
            match self.asked.get(&site).copied().flatten() {
                Some(kept) => answers.push(kept),
                None => unheard += 1,
            }
        }
        answers.sort_unstable();
        let nth_latest = |nth| answers.iter().rev().nth(nth).copied().flatten();
        let seconded = nth_latest(usize::from(answers.len() + unheard > 1));
        Bookmarks { latest: nth_latest(0), seconded, are_enough: unheard < KEEPERS.min(answers.len()) }
    }

    pub fn take(&mut self, site: SiteId, kept: Option<Bookmark>) {
        self.asked.entry(site).and_modify(|answer| *answer = Some(answer.flatten().max(kept)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outbox::Output;
    use crate::{CoordinatorId, Term};

    const BOOKMARK: Bookmark = Bookmark { term: Term(1), at_unix_ms: 5 };

    fn with_links_to(sites: &[u32]) -> (Fleet, Outbox) {
        let links = sites.iter().map(|&site| (SiteId(site), vec![None])).collect();
        let outbox = Outbox { me: CoordinatorId(0), coordinators: 1, links, outputs: Default::default() };
        (Fleet::of((0..6).map(|nth| nth.to_string())), outbox)
    }

    fn addressees(outbox: &mut Outbox) -> Vec<usize> {
        let site = |output| if let Output::Site(site, _) = output { Some(site.index()) } else { None };
        outbox.outputs.drain(..).filter_map(site).collect()
    }

    #[test]
    fn a_bookmark_goes_to_three_sites_once_each_whenever_they_are_linked() {
        let (mut keepers, (fleet, mut outbox)) = (Keepers::default(), with_links_to(&[2, 4]));
        assert!(!keepers.leave(BOOKMARK, &fleet, &mut outbox));
        outbox.links.extend([(SiteId(3), vec![None]), (SiteId(5), vec![None])]);
        assert!(keepers.leave(BOOKMARK, &fleet, &mut outbox));
        assert_eq!(addressees(&mut outbox), [2, 4, 3]);
    }

    #[test]
    fn the_answers_are_not_enough_while_all_three_keepers_could_be_among_the_rest() {
        let (mut keepers, (fleet, mut outbox)) = (Keepers::default(), with_links_to(&[0, 1, 2, 3]));
        keepers.ask(true, &fleet, &mut outbox);
        (0..3).for_each(|site| keepers.take(SiteId(site), None));
        assert_eq!(keepers.ask(false, &fleet, &mut outbox), Bookmarks::default());
        keepers.take(SiteId(3), Some(BOOKMARK));
        assert_eq!(
            keepers.ask(false, &fleet, &mut outbox),
            Bookmarks { latest: Some(BOOKMARK), seconded: None, are_enough: true }
        );
        assert_eq!(addressees(&mut outbox), [0, 1, 2, 3]);
    }
}
