//! Some of the sites. Most buckets concern only one or two, and those take no allocation.

use fixedbitset::{Block, FixedBitSet};
use itertools::Either;
use prefetch_index::prefetch_index;

use crate::SiteId;

const FEW: usize = 3;

#[derive(Clone, Debug)]
pub(super) enum SiteSet {
    /// So many of these, in order.
    Few(u8, [SiteId; FEW]),
    Many(FixedBitSet),
}

impl Default for SiteSet {
    fn default() -> Self {
        Self::Few(0, Default::default())
    }
}

impl SiteSet {
    /// Has the processor fetch a site's bit.
    #[inline]
    pub fn prefetch(&self, site: SiteId) {
        if let Self::Many(bits) = self {
            prefetch_index(bits.as_slice(), site.index() / Block::BITS as usize);
        }
    }

    #[inline]
    pub fn contains(&self, site: SiteId) -> bool {
        match self {
            Self::Few(len, sites) => sites[..usize::from(*len)].contains(&site),
            Self::Many(bits) => bits.contains(site.index()),
        }
    }

    #[inline]
    pub fn set(&mut self, site: SiteId, is_in: bool) {
        match self {
            Self::Many(bits) if is_in => bits.grow_and_insert(site.index()),
            Self::Many(bits) if bits.contains(site.index()) => bits.remove(site.index()),
            Self::Many(_) => {}
            Self::Few(len, sites) => match (sites[..usize::from(*len)].binary_search(&site), is_in) {
                (Ok(place), false) => {
                    sites[place..].rotate_left(1);
                    *len -= 1;
                }
                (Err(_), true) if usize::from(*len) == FEW => {
                    *self = Self::Many(sites.iter().chain([&site]).map(|site| site.index()).collect());
                }
                (Err(place), true) => {
                    sites[place..].rotate_right(1);
                    (sites[place], *len) = (site, *len + 1);
                }
                (Ok(_), true) | (Err(_), false) => {}
            },
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Few(len, _) => usize::from(*len),
            Self::Many(bits) => bits.count_ones(..),
        }
    }

    /// Adds to `all` those that another has too.
    pub fn add_shared(&self, other: &Self, all: &mut FixedBitSet) {
        match (self, other) {
            (Self::Many(own), Self::Many(other)) => {
                all.grow(own.len());
                let shared = own.as_slice().iter().zip(other.as_slice());
                all.as_mut_slice().iter_mut().zip(shared).for_each(|(all, (own, other))| *all |= own & other);
            }
            (few @ Self::Few(..), other) | (other, few) => {
                all.extend(few.iter().filter(|site| other.contains(*site)).map(SiteId::index))
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        match self {
            Self::Few(len, _) => *len == 0,
            Self::Many(bits) => bits.is_clear(),
        }
    }

    /// In order.
    #[expect(clippy::cast_possible_truncation, reason = "it was made from a site")]
    pub fn iter(&self) -> impl Iterator<Item = SiteId> {
        match self {
            Self::Few(len, sites) => Either::Left(sites[..usize::from(*len)].iter().copied()),
            Self::Many(bits) => Either::Right(bits.ones().map(|index| SiteId(index as u32))),
        }
    }

    /// How many are among these too.
    pub fn count_among(&self, others: &FixedBitSet) -> usize {
        match self {
            Self::Few(..) => self.iter().filter(|site| others.contains(site.index())).count(),
            Self::Many(bits) => bits.intersection_count(others),
        }
    }

    /// Takes out of `others` those that it lacks.
    pub fn narrow(&self, others: &mut FixedBitSet) {
        match self {
            Self::Few(..) => {
                *others = self.iter().map(SiteId::index).filter(|it| others.contains(*it)).collect()
            }
            Self::Many(bits) => others.intersect_with(bits),
        }
    }

    /// Takes these out. True if it had any of them.
    pub fn remove_all(&mut self, others: &FixedBitSet) -> bool {
        let had_any = self.count_among(others) > 0;
        match self {
            Self::Many(bits) if had_any => bits.difference_with(others),
            &mut Self::Few(_, sites) if had_any => {
                sites.into_iter().filter(|it| others.contains(it.index())).for_each(|it| self.set(it, false));
            }
            _ => {}
        }
        had_any
    }
}
