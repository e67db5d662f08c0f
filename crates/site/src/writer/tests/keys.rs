use safezone_protocol::Tick;

use super::rules::install;
use super::{MEAN_OF_X, MINUTE_MS, Site};
use crate::inbox::{Outcome, Refusal};
use crate::keys::{FlawCounts, Key};
use crate::writer::Retention;

const RECORD: &str = r#"{"x": 4}"#;

#[test]
fn a_key_sent_three_times_at_once_counts_once_and_gets_one_answer() {
    let mut site = Site::new(MEAN_OF_X);
    let (batches, outcomes): (_, Vec<_>) = (0..3).map(|_| site.submission(Some("k"), RECORD)).unzip();
    site.writer.commit_all(batches);
    let answers: Vec<_> =
        outcomes.into_iter().map(|mut outcome| outcome.try_recv().unwrap().unwrap()).collect();
    assert_eq!(answers, [answers[0]; 3]);
    assert_eq!(site.window(), (vec![1, 4], None));
}

#[test]
fn a_key_outlives_a_restart_and_a_window() {
    let mut site = Site::new(MEAN_OF_X);
    let first = site.offer(Some("k"), RECORD).unwrap();
    site.pass(6 * MINUTE_MS);
    site.restart();
    site.pass(0);
    assert_eq!(site.offer(Some("k"), RECORD).unwrap(), first);
}

#[test]
fn at_the_limit_new_keys_are_refused_and_old_ones_are_not_forgotten_early() {
    let mut site = Site::new(MEAN_OF_X);
    for key in 0..100 {
        site.offer(Some(&key.to_string()), RECORD).unwrap();
    }
    site.pass(4 * MINUTE_MS);
    assert!(matches!(site.offer(Some("new"), RECORD), Err(Refusal::TooManyKeys)));
    assert_eq!(site.offer(Some("0"), RECORD).unwrap().1.position, 1);
    site.pass(2 * MINUTE_MS);
    assert_eq!(site.offer(Some("new"), RECORD).unwrap().1.position, 101);
}

/// Offers one record as a numbered batch, which may have been sent before.
fn offer_numbered(site: &mut Site, number: u32, first_sent: Option<Tick>) -> Outcome {
    let (mut batch, mut outcome) = site.submission(None, RECORD);
    (batch.key, batch.first_sent) = (Some(Key::numbered(b"shipper", number)), first_sent);
    batch.flaws = FlawCounts { rejected: 1, late: 2, unreadable: number };
    site.writer.commit_all(vec![batch]);
    outcome.try_recv().unwrap()
}

#[test]
fn numbered_batches_never_fill_the_keys_and_only_the_newest_may_be_repeated() {
    let mut site = Site::new(MEAN_OF_X);
    let last = (1..=150).map(|number| offer_numbered(&mut site, number, None).unwrap()).last();
    site.restart();
    site.pass(0);
    assert_eq!(offer_numbered(&mut site, 150, None).ok(), last);
    assert!(matches!(offer_numbered(&mut site, 149, None), Err(Refusal::Overtaken)));
    assert_eq!(site.window(), (vec![150, 600], None));
}

#[test]
fn a_retry_of_a_batch_whose_key_may_have_been_forgotten_is_not_taken() {
    let mut site = Site::new(MEAN_OF_X);
    let sent = offer_numbered(&mut site, 1, None).unwrap().1.tick;
    site.pass(60 * MINUTE_MS);
    assert!(matches!(offer_numbered(&mut site, 1, Some(sent)), Err(Refusal::Forgotten)));
    let a_minute_ago = sent + 59 * 600;
    assert!(offer_numbered(&mut site, 2, Some(a_minute_ago)).is_ok());
}

/// A batch whose key is no longer needed, which a longer window has then brought back from the log.
fn brought_back(max_keys: usize) -> (Site, Tick) {
    let mut site = Site::new(&MEAN_OF_X.replace("5m", "2s"));
    site.writer.retention = Retention { audit_ticks: 0, max_keys, ..site.writer.retention };
    let sent = offer_numbered(&mut site, 1, None).unwrap().1.tick;
    for _ in 0..8 {
        site.take_x(0);
        site.pass(3000);
    }
    install(&mut site, MEAN_OF_X);
    assert_eq!(site.window().0, [9, 4]);
    (site, sent)
}

#[test]
fn a_retry_does_not_count_twice_after_the_window_is_lengthened() {
    let (mut site, _) = brought_back(100);
    assert_eq!(offer_numbered(&mut site, 1, None).unwrap().1.position, 1);

    // With little room for keys, this one has gone.
    let (mut site, sent) = brought_back(2);
    assert!(matches!(offer_numbered(&mut site, 1, Some(sent)), Err(Refusal::Forgotten)));
    assert!(offer_numbered(&mut site, 2, Some(sent + 200)).is_ok());
    site.restart();
    assert!(site.writer.may_have_forgotten(sent));
}

#[test]
fn a_shipper_that_gives_digests_learns_what_became_of_its_last_batch_however_long_ago_that_seems() {
    let offer = |site: &mut Site, name: &[u8], number, first_sent| {
        let (mut batch, mut outcome) = site.submission(None, RECORD);
        (batch.key, batch.digest, batch.first_sent) =
            (Some(Key::numbered(name, number)), Some(7), first_sent);
        site.writer.commit_all(vec![batch]);
        outcome.try_recv().unwrap().map(|(_, receipt)| receipt.position).ok()
    };
    let mut site = Site::new(MEAN_OF_X);
    offer(&mut site, b"a", 1, None);
    site.pass(60 * MINUTE_MS);
    site.restart();
    assert_eq!(site.segments().len(), 0);
    let retries =
        [(b"a", 1), (b"a", 2), (b"b", 1)].map(|(name, number)| offer(&mut site, name, number, Some(Tick(1))));
    assert_eq!(retries, [Some(1), Some(2), Some(3)]);

    std::fs::remove_file(site.dir.path().join("shippers")).unwrap();
    site.restart();
    assert_eq!(offer(&mut site, b"c", 1, Some(Tick(1))), None);
}

#[test]
fn a_shipper_may_begin_its_numbers_again_once_its_key_has_been_forgotten() {
    let offer = |site: &mut Site, number, first_sent| {
        let (mut batch, mut outcome) = site.submission(None, RECORD);
        (batch.key, batch.digest, batch.first_sent) =
            (Some(Key::numbered(b"a", number)), Some(7), first_sent);
        site.writer.commit_all(vec![batch]);
        outcome.try_recv().unwrap()
    };
    let mut site = Site::new(MEAN_OF_X);
    offer(&mut site, 9, None).unwrap();
    assert!(matches!(offer(&mut site, 1, None), Err(Refusal::Overtaken)));
    site.idle(60);
    assert!(matches!(offer(&mut site, 1, Some(Tick(1))), Err(Refusal::Forgotten)));
    assert_eq!([1, 2].map(|number| offer(&mut site, number, None).unwrap().1.position), [2, 3]);
}
