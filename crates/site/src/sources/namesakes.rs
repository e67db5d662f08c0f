//! Shippers that give the same name, as those of cloned servers do. Each has an entry of its own: `NAME`, `NAME #2` and so on.
//!
//! One that starts cannot be told from one that has rebooted, so it takes over an entry. If the shipper that held that
//! entry lives, it is heard again, and gets a new one.

use safezone_protocol::{TICK_MS, Tick};
use xxhash_rust::xxh3::xxh3_64;

use super::{Notice, Source, Sources, State};

/// For so long after an entry is taken over, another shipper's request may be one that was sent before that.
const REORDER_TICKS: u64 = 1_000 / TICK_MS;

/// The shipper that an entry stands for. It is not saved, since a stale one would make a namesake of a rebooted server.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    /// A hash of [`Notice::shipper`].
    id: u64,
    /// When it took the entry over as it started.
    took_over: Option<Tick>,
}

type Entry<'a> = (&'a String, &'a Source);

impl Sources {
    /// The name of the entry that a notice is for, and who holds that from now on.
    pub(super) fn entry_for(&self, tick: Tick, notice: &Notice) -> (String, Option<Holder>) {
        let name = &notice.source;
        let Some(shipper) = &notice.shipper else { return (name.clone(), None) };
        let id = xxh3_64(shipper.as_bytes());
        if let Some((name, own)) = self.held(name, id) {
            return (name.clone(), own.holder);
        }
        if notice.reads.is_some() {
            let stalest = self.namesakes(name).min_by_key(freshness).map_or(name, |(name, _)| name);
            return (stalest.clone(), Some(Holder { id, took_over: Some(tick) }));
        }
        let holder = Some(Holder { id, took_over: None });
        if let Some((name, _)) = self.unclaimed(name) {
            return (name.clone(), holder);
        }
        let is_recent = |then: Tick| then.0.abs_diff(tick.0) <= REORDER_TICKS;
        let is_just_taken = |(_, it): &Entry| it.holder.and_then(|it| it.took_over).is_some_and(is_recent);
        if let Some((name, taken)) = self.namesakes(name).find(is_just_taken) {
            return (name.clone(), taken.holder);
        }
        let mut names = [name.clone()].into_iter().chain((2_usize..).map(|nth| format!("{name} #{nth}")));
        let free = names.find(|it| !self.by_name.contains_key(it)).filter(|it| self.admits(it));
        (free.unwrap_or_else(|| name.clone()), holder)
    }

    /// The name under which a shipper is listed, if it is.
    pub fn listed_as(&self, name: &str, shipper: &str) -> Option<String> {
        let own = self.held(name, xxh3_64(shipper.as_bytes())).or_else(|| self.unclaimed(name));
        own.map(|(name, _)| name.clone())
    }

    fn held(&self, name: &str, id: u64) -> Option<Entry<'_>> {
        self.namesakes(name).find(|(_, it)| it.holder.is_some_and(|holder| holder.id == id))
    }

    /// The entry that a running shipper most likely had before the site restarted.
    fn unclaimed(&self, name: &str) -> Option<Entry<'_>> {
        self.namesakes(name).filter(|(_, it)| it.holder.is_none()).max_by_key(freshness)
    }

    fn namesakes<'a>(&'a self, name: &str) -> impl Iterator<Item = Entry<'a>> + use<'a> {
        let (numbered, start) = (format!("{name} #")..format!("{name} $"), name.len() + " #".len());
        let others = self.by_name.range(numbered).filter(move |(it, _)| it[start..].parse::<usize>().is_ok());
        self.by_name.get_key_value(name).into_iter().chain(others)
    }
}

fn freshness((_, source): &Entry) -> (bool, Tick) {
    (source.state == State::Up, source.covered)
}

#[cfg(test)]
mod tests {
    use safezone_protocol::Gaps;

    use super::super::FILE;
    use super::*;

    fn say(sources: &mut Sources, tick: u64, shipper: &str, is_starting: bool) {
        let notice = Notice {
            source: "a".into(),
            every_ms: 1_000,
            state: State::Up,
            age_ms: None,
            since_ms: None,
            reads: is_starting.then(|| shipper.into()),
            shipper: Some(shipper.into()),
        };
        sources.hear(Tick(tick), notice, None, false);
    }

    /// Has these shippers go on for ten seconds, and gives how many entries are then up, and how many are not.
    fn run(sources: &mut Sources, from: u64, shippers: &[&str]) -> (usize, usize) {
        for tick in (from..from + 100).step_by(10) {
            shippers.iter().for_each(|shipper| say(sources, tick, shipper, false));
            sources.gaps(Tick(tick));
        }
        let up = sources.states().into_values().filter(|it| *it == State::Up).count();
        assert_eq!(sources.gaps(Tick(from + 100)).iter().next().is_none(), up == sources.by_name.len());
        (up, sources.by_name.len() - up)
    }

    fn three_clones() -> Sources {
        let mut sources = Sources::default();
        ["x", "y", "z"].into_iter().for_each(|shipper| say(&mut sources, 100, shipper, true));
        assert_eq!(run(&mut sources, 110, &["x", "y", "z"]), (3, 0));
        sources
    }

    #[test]
    fn two_shippers_of_one_name_are_each_waited_for() {
        for living in [["x", "y"], ["x", "z"], ["y", "z"]] {
            assert_eq!(run(&mut three_clones(), 210, &living), (2, 1));
        }
    }

    #[test]
    fn a_namesake_that_reboots_takes_its_own_place() {
        let mut sources = three_clones();
        run(&mut sources, 210, &["x", "z"]);
        say(&mut sources, 310, "rebooted", true);
        assert_eq!(run(&mut sources, 310, &["x", "z", "rebooted"]), (3, 0));
    }

    #[test]
    fn a_request_that_its_successors_has_overtaken_makes_no_namesake() {
        let mut sources = Sources::default();
        say(&mut sources, 100, "x", true);
        say(&mut sources, 500, "rebooted", true);
        say(&mut sources, 501, "x", false);
        assert_eq!(run(&mut sources, 510, &["rebooted"]), (1, 0));
    }

    #[test]
    fn a_restarted_site_waits_for_as_many_namesakes() {
        let (mut sources, data) = (three_clones(), tempfile::tempdir().unwrap());
        run(&mut sources, 210, &["x", "y"]);
        std::fs::write(data.path().join(FILE), sources.take_news().unwrap()).unwrap();
        assert_eq!(run(&mut Sources::load(data.path(), Tick(310)), 320, &["y", "x"]), (2, 1));
        assert_eq!(run(&mut Sources::load(data.path(), Tick(310)), 320, &["y"]), (1, 2));
    }

    #[test]
    fn a_namesake_retires_only_itself() {
        let mut sources = three_clones();
        let name = sources.listed_as("a", "x").unwrap();
        assert!(sources.retire(Tick(210), &name, &mut Gaps::default()));
        assert_eq!(sources.listed_as("a", "x"), None);
        assert_eq!(run(&mut sources, 210, &["y", "z"]), (2, 0));
    }
}
