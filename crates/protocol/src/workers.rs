//! Doing the work of several rules or streams at once. The caller owns the threads.
//!
//! Jobs share nothing that they can change, and a step waits for them all. So no outcome depends on their timing.

/// Work that any thread may do.
pub type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// Does some jobs, in any order or all at once, and returns when they are done. It is best to begin them in their order.
/// By default it takes them in turn.
#[derive(Clone, Copy, Debug)]
pub struct Workers(pub fn(Vec<Job<'_>>));

impl Default for Workers {
    fn default() -> Self {
        Self(|jobs| jobs.into_iter().for_each(|job| job()))
    }
}

/// What one rule has to work with.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Crew {
    pub workers: Workers,
    /// Its part of their time in this step: how many statements it may enter, judge and query, and how many directives it may write.
    pub statements: usize,
    pub directives: usize,
}

/// About how many statements a job has: in all, and in the longest piece that cannot be split.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cost {
    pub all: usize,
    pub piece: usize,
}

/// Waking threads takes about as long as dealing with this many statements.
const LEAST_STATEMENTS: usize = 2_000;

/// A job has so many keys.
const JOB_KEYS: usize = 128;

impl Workers {
    /// These, unless so many statements are not worth waking them for.
    #[must_use]
    pub fn for_statements(self, statements: usize) -> Self {
        if statements < LEAST_STATEMENTS { Self::default() } else { self }
    }

    /// Does jobs of about so many statements. The longest begin first, so that all workers finish together.
    pub(crate) fn run(self, mut jobs: Vec<(usize, Job<'_>)>) {
        jobs.sort_by_key(|(statements, _)| std::cmp::Reverse(*statements));
        let beside_first = jobs.iter().skip(1).map(|(statements, _)| statements).sum();
        self.for_statements(beside_first).0(jobs.into_iter().map(|(_, job)| job).collect());
    }

    /// What `work` gives for each run of items, in their order. Each item takes about as long as to judge a key.
    pub(crate) fn map_keys<T: Send, U: Send>(
        self,
        items: impl IntoIterator<Item = T>,
        work: impl Fn(Vec<T>) -> U + Sync,
    ) -> Vec<U> {
        let mut items = items.into_iter();
        let runs = std::iter::repeat_with(|| Vec::from_iter(items.by_ref().take(JOB_KEYS)));
        self.map(runs.take_while(|run| !run.is_empty()).collect(), work)
    }

    /// What `work` gives for each item, in their order.
    pub(crate) fn map<T: Send, U: Send>(self, items: Vec<T>, work: impl Fn(T) -> U + Sync) -> Vec<U> {
        if items.len() < 2 {
            return items.into_iter().map(work).collect();
        }
        let (mut results, work) = (Vec::from_iter(items.iter().map(|_| None)), &work);
        let jobs = items.into_iter().zip(&mut results);
        self.0(jobs.map(|(item, result)| Box::new(move || *result = Some(work(item))) as Job<'_>).collect());
        results.into_iter().map(|result| result.expect("every job is done")).collect()
    }
}
