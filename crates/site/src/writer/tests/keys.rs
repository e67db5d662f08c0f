use super::{MEAN_OF_X, MINUTE_MS, Site};
use crate::writer::Refusal;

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
