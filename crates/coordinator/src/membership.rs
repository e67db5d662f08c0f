//! Which fleets are valid, and how one becomes the next.

use std::collections::HashSet;

use anyhow::ensure;
use safezone_protocol::store::{Fleet, Member};

use crate::json::FleetChange;

const NAME_BYTES_MAX: usize = 128;

/// The next version of a fleet, or the same one if it is already as wanted.
///
/// A name that was retired may join again. It gets a new id, and so a clean record.
pub fn changed(fleet: &Fleet, change: &FleetChange) -> anyhow::Result<Fleet> {
    let mut next = fleet.clone();
    for name in &change.retire {
        ensure!(!change.add.contains(name), "{name} cannot be both added and retired");
        ensure!(fleet.sites.iter().any(|site| site.name == *name), "no site is named {name:?}");
        next.sites.iter_mut().filter(|site| site.name == *name).for_each(|site| site.retired = true);
    }
    let mut members: HashSet<_> = fleet.members().map(|(_, name)| name).collect();
    for name in change.add.iter().filter(|name| members.insert(name)) {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        ensure!(
            plain && (1..=NAME_BYTES_MAX).contains(&name.len()),
            "{name:?} cannot name a site: use up to {NAME_BYTES_MAX} letters, digits, '-', '_' and '.'"
        );
        next.sites.push(Member::new(name.clone()));
    }
    ensure!(next.members().next().is_some(), "a fleet needs at least one site");
    next.version += u64::from(next.sites != fleet.sites);
    Ok(next)
}

#[cfg(test)]
mod tests {
    use safezone_protocol::SiteId;

    use super::*;

    fn change(fleet: &Fleet, add: &[&str], retire: &[&str]) -> anyhow::Result<Fleet> {
        let names = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
        changed(fleet, &FleetChange { add: names(add), retire: names(retire) })
    }

    fn pair() -> Fleet {
        Fleet::of(["a".into(), "b".into()])
    }

    #[test]
    fn a_change_made_twice_is_made_once() {
        let once = change(&pair(), &["c", "c"], &["a"]).unwrap();
        assert_eq!((once.version, once.members().count()), (2, 2));
        assert_eq!(change(&once, &["c"], &["a"]).unwrap(), once);
    }

    #[test]
    fn a_name_that_returns_gets_a_new_id() {
        let fleet = change(&change(&pair(), &[], &["a"]).unwrap(), &["a"], &[]).unwrap();
        assert_eq!(fleet.members().collect::<Vec<_>>(), [(SiteId(1), "b"), (SiteId(2), "a")]);
    }

    #[test]
    fn a_typing_mistake_or_an_empty_fleet_is_refused() {
        assert!(change(&pair(), &[], &["c"]).is_err());
        assert!(change(&pair(), &["c d"], &[]).is_err());
        assert!(change(&pair(), &[], &["a", "b"]).is_err());
    }
}
