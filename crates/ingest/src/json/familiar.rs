//! A short cut for records whose shape has been seen before.
//!
//! A record is its scalar values and the *links* between them, such as `},"response":{"status":`. A log has few
//! different links, so each is parsed once. After that it is guessed from the link before it, and confirmed by comparing
//! bytes. At any surprise, the whole record is left to the general reader.

use std::sync::{Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use jiter::Jiter;

use super::general;
use super::link::{self, Leads, Nest, ParentBits};
use super::scalar::Scalar;
use crate::paths::Paths;
use crate::records::Row;
use crate::scan::Literal;

/// Bounds the memory for records in which every key is new.
const MAX_LINKS: usize = 2048;
/// Trying more of a nest's links than this would cost more than parsing the link again.
const MAX_TRIES: usize = 64;
const NO_LINK: usize = usize::MAX;

/// What has been learnt of records. It holds for one decoder's paths.
#[derive(Debug)]
struct Familiar {
    /// The first stands for the start of a record.
    links: Vec<Link>,
    /// Each nest in which a value has lain, with the first links that followed one there.
    nests: Vec<(Nest, Vec<usize>)>,
    /// Each link, by the nest in which it begins, its spelling, and what it leads to.
    indexes: HashMap<(usize, Box<[u8]>, Leads), usize>,
}

#[derive(Debug)]
struct Link {
    spelling: Literal,
    leads: Leads,
    parents: ParentBits,
    /// The nest in which it ends.
    nest: usize,
    /// The two links that have last come after it, the later first.
    next: [usize; 2],
}

/// A link that the text has, and the value after it.
struct Found {
    link: usize,
    start: usize,
    /// `None` after the last link, and for a value that is left to the general reader.
    scalar: Option<(Scalar, usize)>,
}

impl Familiar {
    fn new() -> Self {
        let start =
            Link { spelling: Literal::new(b""), leads: Leads::Out, parents: 0, nest: 0, next: [NO_LINK; 2] };
        Self { links: vec![start], nests: vec![(Nest::new(), Vec::new())], indexes: HashMap::default() }
    }

    /// Whether it can learn no more, and so should make way for a new one.
    fn is_full(&self) -> bool {
        self.links.len() == MAX_LINKS
    }

    /// Reads the object that `text` starts with, if it is all on one line, and gives what follows it. `None` says nothing of
    /// the record's validity, and leaves `row` half filled.
    fn read<'a>(&mut self, text: &'a [u8], row: &mut Row) -> Option<&'a [u8]> {
        let (mut previous, mut at, paths) = (0, 0, &row.decoder.paths);
        let mut parents = 0;
        loop {
            (previous, at) = self.pass_undeclared(previous, text, at);
            let Found { link, start, scalar } = match self.confirm(self.links[previous].next[0], text, at) {
                Some(found) => found,
                None => self.search(previous, text, at, paths)?,
            };
            // A parent's key that comes again takes back what lay under the first.
            parents |= Some(self.links[link].parents).filter(|more| parents & more == 0)?;
            at = match (self.links[link].leads, scalar) {
                (Leads::Nowhere, Some((_, end))) => end,
                (Leads::To(place), Some((scalar, end))) => {
                    let content = scalar.content(&text[start..end]);
                    row.set(&paths[place], |slot| scalar.cell(&content, slot));
                    end
                }
                (Leads::Whole(place), _) => {
                    let mut json = Jiter::new(&text[start..]);
                    general::read_value(&mut json, &paths[place], row).ok()?;
                    // It may have gone past its line, or have escapes that are yet to be mended.
                    let value = Some(json.slice_to_current(0))
                        .filter(|it| memchr::memchr2(b'\n', b'\\', it).is_none());
                    start + value?.len()
                }
                _ => return Some(&text[start..]),
            };
            previous = link;
        }
    }

    /// Goes on for as long as each guess is right and leads to no field. Most of a record is passed here, in a loop that is
    /// small enough to keep all in registers.
    #[inline(never)]
    fn pass_undeclared(&self, mut previous: usize, text: &[u8], mut at: usize) -> (usize, usize) {
        let mut guess = self.links[previous].next[0];
        while let Some(Link { spelling, leads: Leads::Nowhere, parents: 0, next, .. }) = self.links.get(guess)
            && let Some(start) = spelling.end_in(text, at)
            && let Some((_, end)) = Scalar::at(text, start)
        {
            (previous, guess, at) = (guess, next[0], end);
        }
        (previous, at)
    }

    #[inline(always)]
    fn confirm(&self, link: usize, text: &[u8], at: usize) -> Option<Found> {
        let Link { spelling, leads, .. } = self.links.get(link)?;
        let start = spelling.end_in(text, at)?;
        let scalar = match leads {
            Leads::Out => None,
            Leads::Whole(_) if matches!(text.get(start), Some(b'[' | b'{')) => None,
            Leads::Whole(_) => return None,
            _ => Some(Scalar::at(text, start)?),
        };
        Some(Found { link, start, scalar })
    }

    /// Finds or learns the link at `at`, and will guess it after `previous` from now on.
    #[inline(never)]
    fn search(&mut self, previous: usize, text: &[u8], at: usize, paths: &Paths) -> Option<Found> {
        let Link { nest, next: [last, second], .. } = self.links[previous];
        let known = [second].iter().chain(&self.nests[nest].1).find_map(|&link| self.confirm(link, text, at));
        let found = match known {
            Some(found) => found,
            None => self.learn(nest, text, at, paths).and_then(|link| self.confirm(link, text, at))?,
        };
        self.links[previous].next = [found.link, last];
        Some(found)
    }

    #[cold]
    fn learn(&mut self, from: usize, text: &[u8], at: usize, paths: &Paths) -> Option<usize> {
        let mut nest = self.nests[from].0.clone();
        let (length, leads, parents) = link::parse(&text[at..], &mut nest, paths)?;
        let (key, link) = ((from, text[at..at + length].into(), leads), self.links.len());
        if self.is_full() || self.indexes.contains_key(&key) {
            return self.indexes.get(&key).copied();
        }
        self.indexes.insert(key, link);
        let nest = self.nests.iter().position(|(known, _)| *known == nest).unwrap_or_else(|| {
            self.nests.push((nest, Vec::new()));
            self.nests.len() - 1
        });
        self.links.push(Link {
            spelling: Literal::new(&text[at..at + length]),
            leads,
            parents,
            nest,
            next: [NO_LINK; 2],
        });
        self.nests[from].1.push(link);
        self.nests[from].1.truncate(MAX_TRIES);
        Some(link)
    }
}

/// What one body has taught is kept for the next, so that small bodies gain too. Each thread at work has its own.
#[derive(Debug, Default)]
pub(crate) struct Pool(Mutex<Vec<Familiar>>);

/// It goes back to its pool when it is dropped.
pub(crate) struct Lent<'a> {
    pool: &'a Pool,
    familiar: Option<Familiar>,
}

impl Pool {
    pub fn lend(&self) -> Lent<'_> {
        Lent { pool: self, familiar: self.idle().pop().or_else(|| Some(Familiar::new())) }
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Familiar>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Lent<'_> {
    /// See [`Familiar::read`].
    pub fn read<'a>(&mut self, text: &'a [u8], row: &mut Row) -> Option<&'a [u8]> {
        self.familiar.as_mut()?.read(text, row)
    }
}

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        let familiar = self.familiar.take().filter(|it| !it.is_full());
        self.pool.idle().extend(familiar);
    }
}
