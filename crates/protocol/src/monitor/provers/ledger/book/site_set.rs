//! Some of the sites, in 16 bytes. Most buckets concern only one or two, and those take no allocation.

use fixedbitset::{Block, FixedBitSet};
use itertools::Either;
use prefetch_index::prefetch_index;

use crate::SiteId;

const FEW: usize = 4;

/// Stands for no site among the few.
const NONE: u16 = u16::MAX;

const BLOCK_BITS: usize = Block::BITS as usize;

#[derive(Clone, Debug)]
pub(super) enum SiteSet {
    /// Their indexes, in order.
    Few([u16; FEW]),
    /// A bit for each index.
    Many(Box<[Block]>),
}

impl Default for SiteSet {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl SiteSet {
    pub const EMPTY: Self = Self::Few([NONE; FEW]);

    /// Has the processor fetch a site's bit.
    #[inline]
    pub fn prefetch(&self, site: SiteId) {
        if let Self::Many(blocks) = self {
            prefetch_index(blocks, site.index() / BLOCK_BITS);
        }
    }

    #[inline]
    pub fn contains(&self, site: SiteId) -> bool {
        match self {
            Self::Few(few) => short(site).is_some_and(|site| few.contains(&site)),
            Self::Many(blocks) => blocks.get(site.index() / BLOCK_BITS).is_some_and(|it| it & bit(site) != 0),
        }
    }

    #[inline]
    pub fn insert(&mut self, site: SiteId) {
        match (&mut *self, short(site)) {
            (Self::Many(blocks), _) if site.index() / BLOCK_BITS < blocks.len() => {
                blocks[site.index() / BLOCK_BITS] |= bit(site);
            }
            (Self::Few(few), Some(site)) if few.contains(&site) => {}
            (Self::Few(few @ [.., NONE]), Some(site)) => {
                few.iter_mut().fold(site, |rest, it| rest.max(std::mem::replace(it, rest.min(*it))));
            }
            _ => self.widen(site),
        }
    }

    /// Adds a site that it has no room for.
    fn widen(&mut self, site: SiteId) {
        let last = self.iter().fold(site, SiteId::max);
        let mut blocks = vec![0; (last.index() / BLOCK_BITS + 1).next_multiple_of(2)];
        self.iter().chain([site]).for_each(|site| blocks[site.index() / BLOCK_BITS] |= bit(site));
        *self = Self::Many(blocks.into());
    }

    #[inline]
    pub fn remove(&mut self, site: SiteId) {
        match self {
            Self::Few(few) => {
                let Some(place) = few.iter().position(|it| Some(*it) == short(site)) else { return };
                (place..FEW).for_each(|at| few[at] = few.get(at + 1).copied().unwrap_or(NONE));
            }
            Self::Many(blocks) => {
                let Some(block) = blocks.get_mut(site.index() / BLOCK_BITS) else { return };
                if std::mem::replace(block, *block & !bit(site)) == bit(site) && self.iter().nth(1).is_none()
                {
                    let last = self.iter().next();
                    *self = Self::default();
                    last.into_iter().for_each(|site| self.insert(site));
                }
            }
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Few(_) => self.iter().count(),
            Self::Many(blocks) => blocks.iter().map(|it| it.count_ones() as usize).sum(),
        }
    }

    /// Adds to `all` those that another has too.
    pub fn add_shared(&self, other: &Self, all: &mut FixedBitSet) {
        match (self, other) {
            (Self::Many(own), Self::Many(other)) => {
                all.grow(own.len() * BLOCK_BITS);
                let shared = own.iter().zip(other);
                all.as_mut_slice().iter_mut().zip(shared).for_each(|(all, (own, other))| *all |= own & other);
            }
            (few @ Self::Few(_), other) | (other, few) => {
                all.extend(few.iter().filter(|site| other.contains(*site)).map(SiteId::index))
            }
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Few(few) => few[0] == NONE,
            Self::Many(blocks) => blocks.iter().all(|it| *it == 0),
        }
    }

    /// In order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = SiteId> {
        match self {
            Self::Few(few) => {
                Either::Left(few.iter().filter(|it| **it != NONE).map(|it| SiteId((*it).into())))
            }
            Self::Many(blocks) => {
                Either::Right((0..).step_by(BLOCK_BITS).zip(blocks).flat_map(|(first, block)| {
                    let rests = std::iter::successors(Some(*block), |rest| Some(rest & rest.wrapping_sub(1)));
                    rests.take_while(|rest| *rest != 0).map(move |rest| SiteId(first + rest.trailing_zeros()))
                }))
            }
        }
    }

    /// How many are among these too.
    #[inline]
    pub fn count_among(&self, others: &FixedBitSet) -> usize {
        match self {
            Self::Few(_) => self.iter().filter(|site| others.contains(site.index())).count(),
            Self::Many(blocks) => blocks
                .iter()
                .zip(others.as_slice())
                .map(|(own, other)| (own & other).count_ones() as usize)
                .sum(),
        }
    }

    /// Takes out of `others` those that it lacks.
    pub fn narrow(&self, others: &mut FixedBitSet) {
        match self {
            Self::Few(_) => {
                *others = self.iter().map(SiteId::index).filter(|it| others.contains(*it)).collect()
            }
            Self::Many(blocks) => {
                let own = blocks.iter().chain(std::iter::repeat(&0));
                others.as_mut_slice().iter_mut().zip(own).for_each(|(other, own)| *other &= own);
            }
        }
    }

    /// Takes these out. True if it had any of them.
    pub fn remove_all(&mut self, others: &FixedBitSet) -> bool {
        let had_any = self.count_among(others) > 0;
        match self {
            Self::Many(blocks) => {
                blocks.iter_mut().zip(others.as_slice()).for_each(|(own, other)| *own &= !other)
            }
            &mut Self::Few(few) => {
                let gone = few.into_iter().filter(|it| others.contains((*it).into()));
                gone.for_each(|it| self.remove(SiteId(it.into())));
            }
        }
        had_any
    }
}

#[inline]
fn short(site: SiteId) -> Option<u16> {
    site.0.try_into().ok().filter(|it| *it != NONE)
}

#[inline]
fn bit(site: SiteId) -> Block {
    1 << (site.index() % BLOCK_BITS)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    fn index() -> impl Strategy<Value = u32> {
        prop_oneof![8 => 0..6_u32, 2 => 62..66_u32, 2 => 190..194_u32, 1 => 65_534..65_537_u32]
    }

    proptest! {
        #[test]
        fn it_holds_what_a_set_does_as_it_grows_and_shrinks(
            deeds in vec((index(), any::<bool>()), 0..40),
            others in btree_set(index(), 0..9),
        ) {
            let (mut sites, mut set, mut other_sites) = (SiteSet::default(), BTreeSet::new(), SiteSet::default());
            let bits = FixedBitSet::from_iter(others.iter().map(|it| *it as usize));
            others.iter().for_each(|it| other_sites.insert(SiteId(*it)));
            for (index, is_in) in deeds {
                match is_in {
                    true => _ = (sites.insert(SiteId(index)), set.insert(index)),
                    false => _ = (sites.remove(SiteId(index)), set.remove(&index)),
                }
                prop_assert!(sites.iter().map(|site| site.0).eq(set.iter().copied()));
                prop_assert_eq!((sites.len(), sites.is_empty()), (set.len(), set.is_empty()));
                prop_assert!(others.iter().all(|it| sites.contains(SiteId(*it)) == set.contains(it)));

                let shared = Vec::from_iter(set.intersection(&others).map(|it| *it as usize));
                let (mut narrowed, mut added, mut rest) = (bits.clone(), FixedBitSet::new(), sites.clone());
                sites.narrow(&mut narrowed);
                sites.add_shared(&other_sites, &mut added);
                prop_assert_eq!(sites.count_among(&bits), shared.len());
                prop_assert_eq!([narrowed, added].map(|it| Vec::from_iter(it.ones())), [shared.clone(), shared.clone()]);
                prop_assert_eq!(rest.remove_all(&bits), !shared.is_empty());
                prop_assert!(rest.iter().map(|site| site.0).eq(set.difference(&others).copied()));
            }
        }
    }
}
