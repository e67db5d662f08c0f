//! Shippers that give the same name, as those of cloned servers do. Each has an entry of its own: `NAME`, `NAME #2` and so on.
//!
//! One that starts cannot be told from one that has rebooted, so it takes over an entry. If the shipper that held that
//! entry lives, it is heard again. It then takes one that has been silent since, or else a new one. So there are as many
//! entries as there have been shippers at one time.

use safezone_protocol::{TICK_MS, Tick};
use xxhash_rust::xxh3::xxh3_64;

use super::{Notice, Source, Sources, State};

/// For so long after an entry is taken over, another shipper's request may be one that was sent before that.
const REORDER_TICKS: u64 = 1_000 / TICK_MS;

/// The shipper that an entry stands for. The entry's `reads` have its id too, which is all that a restart keeps.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    /// A hash of [`Notice::shipper`].
    pub id: u64,
    heard: Tick,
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
        let holder = |took_over| Some(Holder { id, heard: tick, took_over });
        if let Some((name, own)) = self.held(name, id) {
            return (name.clone(), holder(own.holder.and_then(|it| it.took_over)));
        }
        if notice.reads.is_some() {
            let stalest = self.namesakes(name).min_by_key(freshness).map_or(name, |(name, _)| name);
            return (stalest.clone(), holder(Some(tick)));
        }
        if let Some((name, _)) = self.unclaimed(name) {
            return (name.clone(), holder(None));
        }
        let takeovers = self.namesakes(name).filter_map(|entry| Some((entry.1.holder?.took_over?, entry)));
        if let Some((then, (taken_name, taken))) = takeovers.max_by_key(|(then, _)| *then) {
            if then.0.abs_diff(tick.0) <= REORDER_TICKS {
                return (taken_name.clone(), taken.holder);
            }
            let silent = self.namesakes(name).filter(|(_, it)| it.holder.is_some_and(|it| it.heard < then));
            if let Some((name, _)) = silent.min_by_key(freshness) {
                return (name.clone(), holder(None));
            }
        }
        let mut names = [name.clone()].into_iter().chain((2_usize..).map(|nth| format!("{name} #{nth}")));
        let free = names.find(|it| !self.by_name.contains_key(it)).filter(|it| self.admits(it));
        (free.unwrap_or_else(|| name.clone()), holder(None))
    }

    /// The name under which a shipper is listed, if it is.
    pub fn listed_as(&self, name: &str, shipper: &str) -> Option<String> {
        let own = self.held(name, xxh3_64(shipper.as_bytes())).or_else(|| self.unclaimed(name));
        own.map(|(name, _)| name.clone())
    }

    fn held(&self, name: &str, id: u64) -> Option<Entry<'_>> {
        self.namesakes(name)
            .find(|(_, it)| it.holder.map_or(it.reads.contains(&id), |holder| holder.id == id))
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

/// One that was stopped in good order is the likeliest to be starting again.
fn freshness((_, source): &Entry) -> (bool, bool, Tick) {
    (source.state != State::Stopping, source.state == State::Up, source.covered)
}

#[cfg(test)]
mod tests {
    use safezone_protocol::Gaps;

    use super::super::FILE;
    use super::*;

    fn say(sources: &mut Sources, tick: u64, shipper: &str, is_starting: bool) {
        sources.hear(Tick(tick), notice(shipper, is_starting), None, false);
    }

    fn notice(shipper: &str, is_starting: bool) -> Notice {
        Notice {
            source: "a".into(),
            every_ms: 1_000,
            state: State::Up,
            age_ms: None,
            since_ms: None,
            reads: is_starting.then(|| shipper.into()),
            shipper: Some(shipper.into()),
        }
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
    fn a_namesake_that_reboots_while_another_is_away_leaves_no_entry_behind() {
        let mut sources = three_clones();
        run(&mut sources, 210, &["x", "z"]);
        say(&mut sources, 310, "x has rebooted", true);
        assert_eq!(run(&mut sources, 310, &["x has rebooted", "z"]), (2, 1));
        assert_eq!(run(&mut sources, 410, &["x has rebooted", "y", "z"]), (3, 0));
    }

    #[test]
    fn a_namesake_whose_reboot_its_site_had_not_saved_keeps_the_entry_that_is_left() {
        let (mut sources, data) = (three_clones(), tempfile::tempdir().unwrap());
        for tick in [210, 410] {
            std::fs::write(data.path().join(FILE), sources.take_news().unwrap()).unwrap();
            sources = Sources::load(data.path(), Tick(tick));
            assert_eq!(sources.held("a", xxh3_64(b"x has rebooted")).is_some(), tick == 410);
            assert_eq!(run(&mut sources, tick, &["y", "z", "x has rebooted"]), (3, 0));
        }
    }

    #[test]
    fn a_namesake_that_was_stopped_and_has_rebooted_does_not_stand_for_a_dead_one() {
        let mut sources = three_clones();
        run(&mut sources, 210, &["y", "z"]);
        sources.hear(Tick(310), Notice { state: State::Stopping, ..notice("y", false) }, None, false);
        say(&mut sources, 315, "y has rebooted", true);
        assert!(sources.gaps(Tick(316)).is_growing());
    }

    #[test]
    fn namesakes_that_are_renamed_leave_no_entry_behind() {
        let mut sources = three_clones();
        for shipper in ["y", "x", "z"] {
            sources.hear(Tick(210), Notice { source: shipper.into(), ..notice(shipper, true) }, None, false);
        }
        assert_eq!(Vec::from_iter(sources.states().into_keys()), ["x", "y", "z"]);
    }

    #[test]
    fn a_namesake_that_restarts_with_its_site_does_not_stand_for_a_dead_one() {
        let (mut sources, data) = (three_clones(), tempfile::tempdir().unwrap());
        run(&mut sources, 210, &["y", "z"]);
        std::fs::write(data.path().join(FILE), sources.take_news().unwrap()).unwrap();
        let mut sources = Sources::load(data.path(), Tick(310));
        say(&mut sources, 315, "y", true);
        assert!(sources.gaps(Tick(316)).is_growing());
    }

    #[test]
    #[should_panic(expected = "an old entry is left")]
    fn cloned_scrapers_that_get_another_metric_leave_no_entry_behind() {
        let mut sources = Sources::default();
        for (name, start) in [("old", 100), ("new", 300)] {
            for (tick, shipper) in (start..start + 100).step_by(5).zip(["x", "y"].into_iter().cycle()) {
                let reads = (tick < start + 10).then(|| "metric".into());
                sources.hear(
                    Tick(tick),
                    Notice { source: name.into(), reads, ..notice(shipper, false) },
                    None,
                    false,
                );
            }
        }
        assert_eq!(sources.states().len(), 2, "an old entry is left");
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
