//! Under a long `for`, replies about keys that cannot fire yet go with the next heartbeat.

use crate::groups::{FAILING, seconds_to_fire, with_many_keys};
use crate::stage::Stage;

/// A round is judged at this second, and every nine from there.
const ROUND_S: f64 = 93.0;

/// Runs one round in which a new key is open until every site has been asked for it. Gives the transcript.
fn busy_round(stage: &mut Stage, name: &str) -> String {
    stage.set(2, name, [10, 5]);
    stage.set(1, name, [100, 0]);
    stage.run(9_000)
}

/// Rounds have been busy for a while, and the last has just closed. The next is at [`ROUND_S`].
fn busy() -> Stage {
    let mut stage = with_many_keys();
    stage.set(0, "huge", [10_000_000, 0]);
    stage.run_to(ROUND_S - 45.0 + 0.5);
    (0..4).for_each(|nth| _ = busy_round(&mut stage, &format!("early-{nth}")));
    stage
}

fn messages_of_site_2(transcript: &str) -> usize {
    let lines = transcript.lines().filter(|line| !line.ends_with("save the epoch"));
    lines.filter(|line| line.contains("site-2 →") || line.contains("→ site-2")).count()
}

#[test]
fn a_round_that_asks_every_site_takes_two_messages() {
    let mut stage = busy();
    for nth in 0..10 {
        let transcript = busy_round(&mut stage, &format!("new-{nth}"));
        assert_eq!(messages_of_site_2(&transcript), 2, "{transcript}");
    }
}

#[test]
fn a_wait_starts_at_the_tick_of_a_reply_that_has_waited() {
    let mut stage = busy();
    stage.set(1, "acme", FAILING);
    stage.run_to(ROUND_S + 8.0);
    assert!(!stage.is_pending("acme") && stage.is_serving());
    stage.run_to(ROUND_S + 10.0);
    assert!(stage.is_pending("acme"));
    assert_eq!(seconds_to_fire(&mut stage), Some(53));
}

#[test]
fn a_key_fires_in_time_whatever_befalls_a_reply_that_waits() {
    let faults: [fn(&mut Stage); 5] = [
        |stage| stage.restart(2),
        |stage| stage.dead = Some(0),
        |stage| {
            stage.restart(2);
            stage.run(20_000);
            stage.dead = Some(0);
        },
        |stage| stage.stop(2),
        |stage| stage.lost_reports[2] = 1,
    ];
    for (nth, fault) in faults.into_iter().enumerate() {
        for fault_s in [2.0, 8.5, 8.9] {
            let mut stage = busy();
            stage.set(1, "acme", FAILING);
            stage.run_to(ROUND_S + fault_s);
            fault(&mut stage);
            let early = stage.run_to(ROUND_S - 8.5 + 60.0);
            assert!(!stage.has_paged(), "fault {nth} at {fault_s}: {early}");
            let transcript = stage.run_to(ROUND_S - 9.0 + 79.5);
            assert!(stage.has_paged(), "fault {nth} at {fault_s}: {early}{transcript}");
        }
    }
}

/// Has 300 keys fire on floors, and then moves `broken-0` through these numbers of errors at each site, a round for each.
fn recover_through(errors: &[i128]) -> Vec<String> {
    let mut stage = busy();
    for round in 0..14 {
        for (site, key) in (0..3).flat_map(|site| (0..300).map(move |key| (site, key))) {
            stage.set(site, &format!("broken-{key}"), [10_000 + round, 9_000]);
        }
        busy_round(&mut stage, &format!("new-{round}"));
    }
    let round = |errors: &i128| {
        (0..3).for_each(|site| stage.set(site, "broken-0", [10_000, *errors]));
        busy_round(&mut stage, &format!("late-{errors}"))
    };
    errors.iter().map(round).collect()
}

#[test]
fn a_sudden_recovery_does_not_wait_for_the_next_heartbeat() {
    let rounds = recover_through(&[0]);
    assert!(rounds[0].contains("broken-0\"} SAFE"), "{}", rounds[0]);
}

#[test]
fn a_gradual_recovery_is_foreseen_and_takes_no_third_message() {
    let rounds = recover_through(&[7_500, 6_000, 4_500, 3_000, 1_500, 0]);
    assert!(rounds[5].contains("broken-0\"} SAFE"), "{}", rounds[5]);
    assert!(rounds.iter().all(|it| messages_of_site_2(it) == 2), "{rounds:#?}");
}
