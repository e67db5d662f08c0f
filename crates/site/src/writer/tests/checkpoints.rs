use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use safezone_protocol::{Caveat, Tick};
use safezone_rules::GroupKey;

use super::{MEAN_OF_X, MINUTE_MS, Site};
use crate::lock;

const AN_HOUR: &str = "window = '1h'\n[fields]\nx = { type = 'number' }\nwho = { type = 'string' }\n\
                       [[rule]]\nname = 'all'\nvalue = 'mean(x)'\nabove = 1\n\
                       [[rule]]\nname = 'each'\nvalue = 'mean(x)'\nby = ['who']\nabove = 1\n";

impl Site {
    pub fn restart_with(&mut self, config: &str) {
        *self = Self::open(config, self.dir.clone(), self.now.clone());
    }

    /// Takes batch number `x` of the customers `a` and `b`, which take turns.
    fn offer_numbered(&mut self, x: u64) -> u64 {
        let record = format!("{{\"x\": {x}, \"who\": \"{}\"}}", ["a", "b"][x as usize % 2]);
        self.offer(Some(&x.to_string()), &record).unwrap().1.position
    }

    fn seal_after(&mut self, ms: u64) {
        self.pass(ms);
        self.try_seal();
    }

    /// Checks that the batches numbered 1 to `last` are each counted once, and that their keys are known.
    fn assert_holds(&mut self, last: u64, when: &str) {
        (1..=last).for_each(|x| assert_eq!(self.offer_numbered(x), x, "{when}"));
        let sealed = self.seal_groups();
        let sums = |xs: Vec<u64>| [xs.len() as i128, xs.iter().sum::<u64>().into()];
        assert_eq!(
            (&sealed.sums[..], &sealed.caveats()[..]),
            (&sums((1..=last).collect())[..], &[][..]),
            "{when}"
        );
        let of_b = sealed.groups[0].1.get(&GroupKey::new(["b"]));
        assert_eq!(of_b.as_deref(), Some(&sums((1..=last).step_by(2).collect())[..]), "{when}");
    }

    fn checkpoint(&self) -> PathBuf {
        self.dir.path().join("checkpoint")
    }
}

/// A site that has taken a batch every half minute.
fn site_with(batches: u64) -> Site {
    let mut site = Site::new(AN_HOUR);
    for x in 1..=batches {
        site.offer_numbered(x);
        site.seal_after(MINUTE_MS / 2);
    }
    site
}

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn files(dir: &Path) -> Files {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| {
        if path.is_dir() { files(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
    };
    paths.flat_map(read).collect()
}

/// Starts a site on a copy of these files of another, at that other's time.
fn start_on(files: &Files, original: &Site) -> Site {
    let dir = tempfile::TempDir::new().unwrap();
    fs::create_dir(dir.path().join("log")).unwrap();
    for (path, bytes) in files {
        fs::write(dir.path().join(path.strip_prefix(original.dir.path()).unwrap()), bytes).unwrap();
    }
    Site::open(AN_HOUR, dir.into(), std::sync::Mutex::new(*lock(&original.now)).into())
}

#[test]
fn an_hours_sums_and_keys_survive_a_restart_though_the_log_keeps_minutes() {
    let mut site = site_with(90);
    assert!(site.segments().len() <= 14);
    site.restart_with(AN_HOUR);
    site.assert_holds(90, "after a restart");
    site.seal_after(61 * MINUTE_MS);
    assert_eq!(site.window(), (vec![0, 0], None));
}

/// The log, the state and the checkpoint are written by two threads, so a crash can find either one ahead.
#[test]
fn every_acknowledged_batch_counts_once_wherever_a_crash_falls_among_checkpoints() {
    let mut site = site_with(1);
    let mut checkpoints = 0;
    for x in 2..=60 {
        site.offer_numbered(x);
        let before = files(site.dir.path());
        site.seal_after(MINUTE_MS / 2);
        let after = files(site.dir.path());
        start_on(&before, &site).assert_holds(x, "before the maintenance");
        start_on(&after, &site).assert_holds(x, "after it");

        let mut unremoved = before.clone();
        unremoved.extend(after.clone());
        start_on(&unremoved, &site).assert_holds(x, "before old segments were unlinked");

        let Some(new) =
            after.get(&site.checkpoint()).filter(|new| before.get(&site.checkpoint()) != Some(new))
        else {
            continue;
        };
        checkpoints += 1;
        for written in [0, new.len() / 2, new.len()] {
            let mut torn = before.clone();
            torn.insert(site.checkpoint().with_added_extension("new"), new[..written].to_vec());
            start_on(&torn, &site).assert_holds(x, "while the checkpoint was written");
        }
        let mut renamed = before;
        renamed.insert(site.checkpoint(), new.clone());
        start_on(&renamed, &site).assert_holds(x, "before the state was saved again");
    }
    assert!(checkpoints >= 5);
}

#[test]
fn a_site_that_was_down_keeps_its_log_until_a_checkpoint_has_it() {
    let mut site = site_with(8);
    lock(&site.now).wall_ms += 30 * MINUTE_MS;
    lock(&site.now).steady_ms += 30 * MINUTE_MS;
    for _ in 0..3 {
        site.restart_with(AN_HOUR);
        site.assert_holds(8, "after half an hour");
    }
}

#[test]
fn a_damaged_checkpoint_is_not_used_and_what_only_it_held_is_missed() {
    for (batches, caveat) in [(8, None), (40, Some(Caveat::ShortLog))] {
        let site = site_with(batches);
        let intact = files(site.dir.path());
        for at in (0..intact[&site.checkpoint()].len()).step_by(37) {
            let mut damaged = intact.clone();
            damaged.get_mut(&site.checkpoint()).unwrap()[at] ^= 1 << (at % 8);
            let (sums, found) = start_on(&damaged, &site).window();
            assert_eq!((sums[0] == batches.into(), &found), (caveat.is_none(), &caveat), "byte {at}");
        }
    }
}

#[test]
fn damage_behind_the_checkpoint_is_reported_and_changes_no_sum() {
    let mut site = site_with(20);
    let segments = site.segments();
    fs::remove_file(&segments[0]).unwrap();
    let mut bytes = fs::read(&segments[1]).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&segments[1], bytes).unwrap();
    site.restart_with(AN_HOUR);
    site.writer.start_scrub().unwrap().join().unwrap();
    assert_eq!(site.writer.shared.metrics.damaged_segments.get(), 2);
    site.assert_holds(20, "with damaged records");
}

#[test]
fn a_log_that_ends_before_the_checkpoint_or_is_damaged_after_it_is_a_loss() {
    let mut site = site_with(4);
    let mut rolled_back = files(site.dir.path());
    for x in 5..=20 {
        site.offer_numbered(x);
        site.seal_after(MINUTE_MS / 2);
    }
    rolled_back.insert(site.checkpoint(), fs::read(site.checkpoint()).unwrap());
    let mut damaged = files(site.dir.path());
    *damaged.get_mut(site.segments().last().unwrap()).unwrap().last_mut().unwrap() ^= 1;
    for files in [rolled_back, damaged] {
        let mut restarted = start_on(&files, &site);
        assert_eq!(restarted.window().1, Some(Caveat::LostInput));
        assert_ne!(restarted.writer.state.get().log, site.writer.state.get().log);
        assert!(restarted.take_x(1).position > 10);
    }
}

#[test]
fn a_busy_site_reads_only_the_end_of_its_log_when_it_starts() {
    let mut site = Site::new(MEAN_OF_X);
    let wide = "{\"x\": 1000000000000000000}\n{\"x\": -1000000000000000000}\n".repeat(50_000);
    for _ in 0..40 {
        site.take(&wide);
        site.seal_after(4000);
    }
    site.restart();
    let skipped: u64 = site.writer.unread.iter().map(|segment| segment.bytes).sum();
    let whole = lock(&site.writer.shared.catalog).bytes();
    assert!(whole > 28 << 20 && whole - skipped < 16 << 20, "it skipped {skipped} of {whole} bytes");
    assert_eq!(site.window(), (vec![4_000_000, 0], None));
}

#[test]
fn a_filled_rule_is_not_filled_again_after_a_restart() {
    let mut site = site_with(10);
    let changed = AN_HOUR.replace("mean(x)", "variance(x)");
    super::rules::install(&mut site, &changed);
    assert_eq!(site.window(), (vec![10, 55, 385], None));
    (0..20).for_each(|_| site.seal_after(MINUTE_MS));
    site.restart();
    let sealed = site.try_seal().unwrap();
    assert_eq!((site.segments().len(), sealed.sums, sealed.gaps), (0, vec![10, 55, 385], vec![]));
}

#[test]
fn a_restart_knows_which_keys_were_turned_away_and_how_old_the_others_are() {
    let mut site = Site::new(&format!("{AN_HOUR}max_groups = 1"));
    (1..=2).for_each(|x| _ = site.offer_numbered(x));
    site.idle(30);
    let known = |site: &mut Site| {
        let table = site.seal_groups().groups.remove(0).1;
        (["a", "b", "c"].map(|key| table.turned_away().contains(key.as_bytes())), table.seniority(Some(0)))
    };
    let before = known(&mut site);
    assert_eq!(before.0, [true, false, false]);
    site.restart_with(&format!("{AN_HOUR}max_groups = 1"));
    assert_eq!(known(&mut site), before);
}

#[test]
fn a_checkpoint_follows_an_edit_and_its_fill_within_seconds() {
    let mut site = site_with(4);
    super::rules::install(&mut site, &AN_HOUR.replace("mean(x)", "variance(x)"));
    site.window();
    (0..12).for_each(|_| site.seal_after(1000));
    site.restart();
    assert_eq!(site.try_seal().unwrap().caveats(), []);
}

#[test]
fn a_checkpoint_from_before_totals_were_saved_opens_whole() {
    let rules = safezone_rules::RuleSet::parse(AN_HOUR).unwrap().into();
    let found = crate::checkpoint::Checkpoint::decode(include_bytes!("format-4.checkpoint"), &rules);
    let mut window = found.unwrap().window;
    let sealed = window.seal(Tick((window.tick().0 + 1).next_multiple_of(600)), |_, _| true);
    let of = |who| sealed.groups[0].1.get(&GroupKey::new([who])).unwrap().to_vec();
    assert_eq!((&sealed.sums[..], of("a"), of("b")), (&[3, 14][..], vec![1, 3], vec![2, 11]));
}

/// Its panes, its segments and its checkpoint are each large enough to be shared among threads.
#[test]
fn a_restart_with_many_keys_gives_every_key_its_sums_until_they_have_left() {
    const KEYS: u64 = 40_000;
    let config = "window = '4s'\n[fields]\nx = { type = 'number' }\nwho = { type = 'string' }\n[[rule]]\nname = 'r'\n\
                  value = 'mean(x) - (mean(x) offset 2s)'\nby = ['who']\nabove = 1\n";
    let mut sites = [config; 2].map(Site::new);
    for step in 0..24 {
        let record = |key| format!("{{\"who\": \"{key}\", \"x\": {}}}\n", key * 1_000 + step);
        let records = String::from_iter((0..KEYS).filter(|key| step < 8 && key % 8 != step).map(record));
        let groups = sites.each_mut().map(|site| {
            site.take(&records);
            let groups = site.seal_groups().groups;
            BTreeMap::from_iter(groups[0].1.iter().map(|(_, key, sums)| (key.to_key(), sums.to_vec())))
        });
        assert!(groups[0] == groups[1] && (step != 7 || groups[0].len() as u64 == KEYS), "at step {step}");
        match step {
            5 => sites[1].save_checkpoint(),
            2 | 12 => sites[1].restart_with(config),
            _ => {}
        }
    }
}
