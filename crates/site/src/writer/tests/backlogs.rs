//! Batches that are dated before their arrival, on their way through the disk.

use std::fs;
use std::sync::Mutex;

use safezone_protocol::{Caveat, MachineTime, Tick};
use tempfile::TempDir;

use super::{MEAN_OF_X, MINUTE_MS, Site, Submission};
use crate::lock;
use crate::log::reread::reread;

#[test]
fn a_batch_keeps_its_date_and_its_answer_through_the_log_and_a_checkpoint() {
    for has_checkpoint in [false, true] {
        let mut site = Site::new(MEAN_OF_X);
        site.take_x(1);
        let first = site.take_aged(Some("k"), r#"{"x": 10}"#, 4 * MINUTE_MS);
        assert_eq!(first.age_ticks, 2400);
        site.pass(5000);
        site.try_seal();
        if has_checkpoint {
            site.save_checkpoint();
        }
        site.restart();
        assert_eq!(site.window(), (vec![2, 11], None));
        assert_eq!(site.take_aged(Some("k"), "", 0), first);
        site.pass(MINUTE_MS);
        assert_eq!(site.window(), (vec![1, 1], None));
    }
}

#[test]
fn batches_of_one_write_each_have_their_own_date_and_those_under_two_seconds_old_have_none() {
    let mut site = Site::new(MEAN_OF_X);
    let now_ms = lock(&site.now).steady_ms.cast_signed();
    let aged = |(x, age_ms): (i64, i64)| {
        let (batch, outcome) = site.submission(None, &format!("{{\"x\": {x}}}"));
        (Submission { time_steady_ms: Some(now_ms - age_ms), ..batch }, outcome)
    };
    let (batches, outcomes): (Vec<_>, Vec<_>) =
        [(1, 240_000), (10, 1900), (100, 2000), (1000, 240_000), (10_000, -5000)]
            .map(aged)
            .into_iter()
            .unzip();
    site.writer.commit_all(batches);
    let ages = outcomes.into_iter().map(|mut it| it.try_recv().unwrap().unwrap().1.age_ticks);
    assert_eq!(Vec::from_iter(ages), [2400, 0, 20, 2400, 0]);
    assert_eq!(site.window(), (vec![5, 11_111], None));
    site.pass(MINUTE_MS);
    for _ in 0..2 {
        assert_eq!(site.window(), (vec![3, 10_110], None));
        let span = site.try_seal().unwrap().spans[0].unwrap();
        assert_eq!((span.first, span.last), (2, 5));
        site.restart();
    }
}

/// The files are those of a site of b222729a. It was sent a fresh record, one that was 100 s old, and one that was late.
#[test]
fn a_log_and_a_checkpoint_from_before_batches_had_dates_open_whole() {
    const SEGMENT: &str = "0000000000000001-17995487473.log";
    let fixture = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("src/writer/tests/format-3");
    let config = fs::read_to_string(fixture.join("rules.toml")).unwrap();
    for has_checkpoint in [true, false] {
        let dir = TempDir::new().unwrap();
        fs::create_dir(dir.path().join("log")).unwrap();
        fs::copy(fixture.join(SEGMENT), dir.path().join("log").join(SEGMENT)).unwrap();
        for name in ["state", "checkpoint"].into_iter().take(1 + usize::from(has_checkpoint)) {
            fs::copy(fixture.join(name), dir.path().join(name)).unwrap();
        }
        let rules = safezone_rules::RuleSet::parse(&config).unwrap().into();
        assert_eq!(
            crate::checkpoint::Checkpoint::read(dir.path(), &rules).unwrap().is_some(),
            has_checkpoint
        );
        let now = MachineTime { wall_ms: 1_799_548_800_000, steady_ms: 1_000_000 };
        let state =
            crate::state::StateFile::open(&dir.path().join("state")).unwrap().save(|it| it.boot = None);
        state.unwrap();
        let mut site = Site::open(&config, dir.into(), Mutex::new(now).into());
        assert_eq!(site.window(), (vec![2, 8, 0, 0], None));
        assert_eq!(site.take_aged(Some("k"), "", 0).tick, Tick(17_995_487_473));
        site.take_aged(None, r#"{"who": "b", "x": 20}"#, 10 * MINUTE_MS);
        site.pass(5000);
        site.try_seal();
        site.save_checkpoint();
        site.restart_with(&config);
        let groups = site.seal_groups().groups.remove(0).1;
        let sums = groups.iter().map(|(_, key, sums)| (String::from_iter(key.values()), sums.to_vec()));
        assert_eq!(Vec::from_iter(sums), [("a".into(), vec![1, 3]), ("b".into(), vec![2, 25])]);

        let catalog = lock(&site.writer.shared.catalog).clone();
        let gaps = reread(&catalog, &rules, Tick(0)..Tick(u64::MAX), |_, _, _| ()).unwrap();
        let doubt = gaps.within(&rules.rules()[2], Tick(17_995_487_473));
        assert_eq!(doubt, Some(&Caveat::LateRecords), "an audit would contradict that release's cuts");
    }
}
