//! The log of records in memory, in place of etcd wherever time is simulated.

use std::ops::Bound;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use safezone_protocol::store::{Reply, Request};

use crate::record::{Packed, Stamp};
use crate::{Append, LocalCopy, Step, Unpacked, Writer, Writing};

/// The records, and the head that names the last. A clone is a backup, and is cheap.
#[derive(Clone, Debug, Default)]
pub struct MemoryLog {
    head: Stamp,
    records: RedBlackTreeMapSync<Stamp, Packed>,
}

impl MemoryLog {
    /// The last record's name.
    pub fn head(&self) -> Stamp {
        self.head
    }

    /// Carries out an append. Says whether that made a new head.
    pub fn append(&mut self, append: &Append) -> bool {
        let follows = self.head == append.expected;
        if follows {
            self.head = append.stamp;
            self.records.insert_mut(append.stamp, append.record.clone());
        }
        follows
    }

    /// Brings a copy up to the head, unless it is ahead. Says whether it had anything to learn.
    pub fn feed(&self, copy: &mut LocalCopy) -> bool {
        let read_into = |copy: &mut LocalCopy| {
            let records = Unpacked::new(self.records_after(copy.stamp), &copy.stored.rules.set);
            copy.take_in(records.expect("a coordinator can read what another wrote"))
        };
        let is_news = read_into(copy);
        if copy.is_astray() {
            let mut fresh = copy.blank();
            read_into(&mut fresh);
            copy.realign(&fresh);
        }
        is_news
    }

    /// Tells a request what its last append has met. `copy` is that of its writer.
    pub fn answer(&self, writing: &mut Writing, copy: &LocalCopy) {
        writing.handle_head(self.head);
        if let Some(seen) = writing.unseen_after(copy) {
            let unseen = Vec::from_iter(self.records_after(seen).cloned());
            writing
                .handle_unseen(copy.stored.clone(), &unseen)
                .expect("a coordinator can read what another wrote");
        }
    }

    /// Carries out all of a request at one instant, for the writer that has `copy`.
    pub fn carry_out(
        &mut self,
        writer: &mut Writer,
        copy: &mut LocalCopy,
        request: Arc<Request>,
    ) -> Option<Reply> {
        let mut writing = Writing::new(request)?;
        self.feed(copy);
        loop {
            let base = writing.base(copy);
            match writer.next(&mut writing, base, None) {
                Step::Append(append) => self.append(&append),
                Step::Reply(reply) => return Some(reply),
            };
            self.feed(copy);
            self.answer(&mut writing, copy);
        }
    }

    /// Deletes the records that a copy has let go of. Gives their number.
    pub fn sweep(&mut self, copy: &LocalCopy) -> usize {
        let needless = copy.needless(self.records.keys().copied().collect());
        needless.iter().filter(|stamp| self.records.remove_mut(stamp)).count()
    }

    fn records_after(&self, stamp: Stamp) -> impl Iterator<Item = &Packed> {
        self.records.range((Bound::Excluded(stamp), Bound::Unbounded)).map(|(_, record)| record)
    }
}
