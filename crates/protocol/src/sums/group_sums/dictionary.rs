//! The spellings of keys, each once, under small numbers.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use prefetch_index::prefetch_index;

const PAGE_KEYS: usize = 256;
/// How many keys are looked up together, so that their cache misses overlap.
const BATCH_KEYS: usize = 64;

/// Gives each key an id. A clone costs nothing, and no change to either shows in the other.
#[derive(Clone, Debug, Default)]
pub struct Dictionary {
    pages: Arc<Vec<Arc<Page>>>,
    index: Arc<Index>,
    keys: usize,
    key_bytes: usize,
    /// No earlier page has a free id.
    first_with_room: usize,
}

/// The keys of some consecutive ids, end to end. A spare byte follows each, so only a free id takes no bytes.
#[derive(Clone, Debug, Default)]
struct Page {
    ends: Vec<u32>,
    bytes: Vec<u8>,
    keys: usize,
}

/// A hash table of the ids that a key may have. Each is a hint, which a dictionary checks against its own pages.
///
/// Hints are only ever added, and a wrong one does no harm. So clones go on sharing one index as they part, and a
/// dictionary that finds it full makes its own.
#[derive(Debug, Default)]
struct Index {
    /// A power of two of them. One that is used has an id plus one in its low bits, and a part of the hash in the others.
    cells: Box<[AtomicU32]>,
    /// The low bits: one less than the number of cells.
    mask: u32,
    /// No fewer than the cells that are used.
    claimed: AtomicUsize,
    /// Keys come from outside, so the hash has a random seed. No id depends on it.
    hasher: foldhash::fast::RandomState,
}

impl Dictionary {
    /// A dictionary with the key of each id, if that has one. `None` if a key comes twice.
    pub fn of<'a>(keys: impl Iterator<Item = Option<&'a [u8]>>) -> Option<Self> {
        let mut pages: Vec<Page> = Vec::new();
        for (id, key) in keys.enumerate().filter_map(|(id, key)| Some((id, key?))) {
            pages.resize_with(id / PAGE_KEYS + 1, Page::default);
            pages[id / PAGE_KEYS].replace(id % PAGE_KEYS, Some(key));
        }
        let keys = pages.iter().map(|page| page.keys).sum();
        let key_bytes = pages.iter().map(|page| page.bytes.len() - page.keys).sum();
        let pages = Arc::new(pages.into_iter().map(Arc::new).collect());
        let mut all = Self { pages, keys, key_bytes, ..Self::default() };
        all.make_index();
        all.iter().all(|(id, key)| all.find(key) == Some(id)).then(|| all.clone())
    }

    /// The key with an id.
    #[inline]
    pub fn key(&self, id: usize) -> Option<&[u8]> {
        self.pages.get(id / PAGE_KEYS)?.key(id % PAGE_KEYS)
    }

    /// The id of a key.
    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        self.index.hints(self.index.hash(key)).find(|&id| self.key(id) == Some(key))
    }

    /// The id of a key, which is the lowest free one if the key is new.
    pub fn intern(&mut self, key: &[u8]) -> usize {
        self.find(key).unwrap_or_else(|| self.insert(key))
    }

    /// [Interns](Self::intern) keys in order, and faster than one at a time.
    pub fn intern_all(&mut self, keys: &[&[u8]]) -> Vec<usize> {
        let found = self.find_all(keys).into_iter().zip(keys);
        found.map(|(id, key)| id.map_or_else(|| self.intern(key), |id| id as usize)).collect()
    }

    /// [Finds](Self::find) keys. A look-up misses the cache four times in a row, so each step is taken for many keys at once.
    pub fn find_all(&self, keys: &[&[u8]]) -> Vec<Option<u32>> {
        let (mut ids, index, pages) = (Vec::with_capacity(keys.len()), &*self.index, &self.pages[..]);
        for keys in keys.chunks(BATCH_KEYS) {
            let (mut hashes, mut hints) = ([0; BATCH_KEYS], [usize::MAX; BATCH_KEYS]);
            for (hash, key) in hashes.iter_mut().zip(keys) {
                *hash = index.hash(key);
                prefetch_index(&index.cells, index.place(*hash, 0));
            }
            let hints = &mut hints[..keys.len()];
            for (hint, &hash) in hints.iter_mut().zip(&hashes) {
                *hint = index.hints(hash).next().unwrap_or(usize::MAX);
            }
            let places =
                || hints.iter().filter_map(|id| Some((&**pages.get(id / PAGE_KEYS)?, id % PAGE_KEYS)));
            places().for_each(|(page, place)| prefetch_index(&page.ends, place));
            for (page, span) in places().filter_map(|(page, place)| Some((page, page.span(place)?))) {
                prefetch_index(&page.bytes, span.start);
                prefetch_index(&page.bytes, span.end.saturating_sub(1));
            }
            ids.extend(keys.iter().zip(&*hints).map(|(&key, &hint)| match hint {
                usize::MAX => None,
                _ if self.key(hint) == Some(key) => u32::try_from(hint).ok(),
                _ => u32::try_from(self.find(key)?).ok(),
            }));
        }
        ids
    }

    /// Frees an id.
    pub fn remove(&mut self, id: usize) {
        if let Some(bytes) = self.key(id).map(<[u8]>::len) {
            self.key_bytes -= bytes;
            let pages = Arc::make_mut(&mut self.pages);
            Arc::make_mut(&mut pages[id / PAGE_KEYS]).replace(id % PAGE_KEYS, None);
            while pages.pop_if(|page| page.keys == 0).is_some() {}
            self.first_with_room = self.first_with_room.min(id / PAGE_KEYS);
            self.keys -= 1;
        }
    }

    /// How many keys it has.
    pub fn keys(&self) -> usize {
        self.keys
    }

    /// The length of them all.
    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    /// Every id is below this.
    pub fn end(&self) -> usize {
        self.pages.split_last().map_or(0, |(last, others)| others.len() * PAGE_KEYS + last.ends.len())
    }

    /// Whether one is a clone of the other, and neither has changed since.
    pub fn is_clone_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.pages, &other.pages)
    }

    /// Its ids under which another dictionary has another key, or none.
    pub(crate) fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = usize> {
        let is_shared =
            |number, page| other.pages.get(number).is_some_and(|theirs| Arc::ptr_eq(page, theirs));
        let own = self.pages.iter().enumerate().filter(move |&(number, page)| !is_shared(number, page));
        let ids = own.flat_map(|(number, page)| (number * PAGE_KEYS..).take(page.ends.len()));
        ids.filter(|&id| self.key(id) != other.key(id))
    }

    pub(super) fn held_bytes(&self) -> usize {
        let pages = self.pages.iter().map(|page| page.bytes.capacity() + size_of_val(page.ends.as_slice()));
        pages.sum::<usize>() + size_of_val(&*self.index.cells)
    }

    fn iter(&self) -> impl Iterator<Item = (usize, &[u8])> {
        (0..self.end()).filter_map(|id| Some((id, self.key(id)?)))
    }

    fn insert(&mut self, key: &[u8]) -> usize {
        let pages = Arc::make_mut(&mut self.pages);
        while pages.get(self.first_with_room).is_some_and(|page| page.keys == PAGE_KEYS) {
            self.first_with_room += 1;
        }
        if self.first_with_room == pages.len() {
            pages.push(Arc::default());
        }
        let page = Arc::make_mut(&mut pages[self.first_with_room]);
        let place = page.first_free();
        page.replace(place, Some(key));
        self.keys += 1;
        self.key_bytes += key.len();
        let id = self.first_with_room * PAGE_KEYS + place;
        match self.index.claim_cell(id) {
            true => self.index.add(self.index.hash(key), id),
            false => self.make_index(),
        }
        id
    }

    /// Makes an index of its own, which is at most half full.
    fn make_index(&mut self) {
        let cells = (2 * self.keys).max(self.end() + 1).max(16).next_power_of_two();
        let index = Index {
            cells: std::iter::repeat_with(AtomicU32::default).take(cells).collect(),
            mask: u32::try_from(cells - 1).expect("`max_groups` bounds the keys"),
            claimed: self.keys.into(),
            hasher: Default::default(),
        };
        self.iter().for_each(|(id, key)| index.add(index.hash(key), id));
        self.index = Arc::new(index);
    }
}

impl Page {
    #[inline]
    fn span(&self, place: usize) -> Option<Range<usize>> {
        let end = *self.ends.get(place)? as usize;
        Some(place.checked_sub(1).map_or(0, |before| self.ends[before] as usize)..end)
    }

    #[inline]
    fn key(&self, place: usize) -> Option<&[u8]> {
        self.bytes[self.span(place)?].split_last().map(|(_, key)| key)
    }

    fn first_free(&self) -> usize {
        let holes = if self.keys < self.ends.len() { 0..self.ends.len() } else { 0..0 };
        holes.into_iter().find(|&place| self.key(place).is_none()).unwrap_or(self.ends.len())
    }

    fn replace(&mut self, place: usize, key: Option<&[u8]>) {
        self.ends.resize(self.ends.len().max(place + 1), self.ends.last().copied().unwrap_or(0));
        let old = self.span(place).expect("the page reaches this far now");
        let (old_len, new_len, total) = (old.len(), key.map_or(0, |key| key.len() + 1), self.bytes.len());
        self.bytes.resize(total + new_len, 0);
        self.bytes.copy_within(old.end..total, old.start + new_len);
        self.bytes.truncate(total + new_len - old_len);
        key.into_iter().for_each(|key| self.bytes[old.start..][..key.len()].copy_from_slice(key));
        let [less, more] = [old_len, new_len].map(|len| u32::try_from(len).expect("keys are short"));
        self.ends[place..].iter_mut().for_each(|end| *end = *end + more - less);
        self.keys = self.keys + usize::from(new_len > 0) - usize::from(old_len > 0);
        if self.keys == PAGE_KEYS || self.bytes.len() < self.bytes.capacity() / 4 {
            self.bytes.shrink_to_fit();
        }
    }
}

#[inline]
fn load(cell: &AtomicU32) -> u32 {
    cell.load(Relaxed)
}

impl Index {
    #[inline]
    fn hash(&self, key: &[u8]) -> u64 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        hasher.write_usize(key.len());
        hasher.finish()
    }

    /// The part of a hash that a cell holds.
    #[inline]
    fn tag(&self, hash: u64) -> u32 {
        (hash >> 32) as u32 & !self.mask
    }

    /// Where the search for a hash is after so many steps.
    #[inline]
    #[expect(clippy::cast_possible_truncation, reason = "only the low bits of the hash choose the cell")]
    fn place(&self, hash: u64, step: usize) -> usize {
        step.wrapping_add(hash as usize) & self.mask as usize
    }

    /// Every cell, from the one where the search for a hash begins.
    #[inline]
    fn probe(&self, hash: u64) -> impl Iterator<Item = &AtomicU32> {
        (0..self.cells.len()).map(move |step| &self.cells[self.place(hash, step)])
    }

    #[inline]
    fn hints(&self, hash: u64) -> impl Iterator<Item = usize> {
        let used = self.probe(hash).map(load).take_while(|&cell| cell != 0);
        used.filter(move |cell| cell & !self.mask == self.tag(hash))
            .map(|cell| (cell & self.mask) as usize - 1)
    }

    /// Whether there is room for a hint of this id. A quarter of the cells stay empty, so that searches are short.
    fn claim_cell(&self, id: usize) -> bool {
        id < self.mask as usize && self.claimed.fetch_add(1, Relaxed) < self.cells.len() / 4 * 3
    }

    fn add(&self, hash: u64, id: usize) {
        let hint = self.tag(hash) | u32::try_from(id + 1).expect("an id is below the mask");
        let takes_it = |cell: &&AtomicU32| match load(cell) {
            0 => cell.compare_exchange(0, hint, Relaxed, Relaxed).is_ok(),
            used => used == hint,
        };
        self.probe(hash).find(takes_it).expect("a cell was claimed for it");
    }
}
