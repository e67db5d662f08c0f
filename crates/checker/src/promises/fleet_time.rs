//! A fleet that takes its time from wrong clocks keeps every promise by that time, so it is judged by that time.

use super::{Ask, Broken, Channel, DEADLINE_MS, Evidence, Hearing, Question, Record, Verdict, WrongTime};

/// Replaces what a verdict says of the run after the fleet's time went wrong, as far as that compares ticks with clocks.
pub fn judge_again(record: &Record, time: &WrongTime, ask: Ask, mut verdict: Verdict) -> Verdict {
    let true_ms = |ms: u64| ms.saturating_add_signed(-time.ahead_ms);
    let ask = |question: Question| ask(Question { at_ms: true_ms(question.at_ms), ..question });
    let shifted = shifted(record, time);
    let again = super::judge(&shifted, &Evidence::of(&shifted), Some(&ask));
    let lists = [(&mut verdict.broken, again.broken), (&mut verdict.late_under_loss, again.late_under_loss)];
    for (list, later) in lists {
        list.retain(|it| it.at_ms < time.moving_ms.start || !it.promise.needs_the_true_time());
        let later =
            later.into_iter().filter(|it| shifted.from_ms <= it.at_ms && it.promise.needs_the_true_time());
        list.extend(later.map(|it| Broken { at_ms: true_ms(it.at_ms), ..it }));
    }
    verdict.sort();
    verdict
}

/// The record that clients with the fleet's last time would have made, had they begun to watch once it was steady.
fn shifted(record: &Record, time: &WrongTime) -> Record {
    let mut record = record.clone();
    record.from_ms = record.from_ms.max(time.moving_ms.end + DEADLINE_MS).min(record.until_ms);
    let mut instants = vec![&mut record.from_ms, &mut record.until_ms];
    instants.extend(record.configs.iter_mut().flat_map(|it| [&mut it.asked_ms, &mut it.settled_ms]));
    instants.extend(record.faults.iter_mut().flat_map(|it| [&mut it.from_ms, &mut it.until_ms]));
    instants.extend(record.relabels.iter_mut().flat_map(|it| [&mut it.asked_ms, &mut it.stored_ms]));
    instants.extend(record.pages.iter_mut().flatten().map(|it| &mut it.at_ms));
    instants.extend(record.hearing.iter_mut().flat_map(Hearing::instants_ms));
    for leave in &mut record.maintenance {
        instants.extend([&mut leave.asked_ms, &mut leave.stored_ms, &mut leave.until_ms]);
    }
    let restarts = record.restarts.iter_mut().map(|it| &mut it.when_ms);
    for span in record
        .refusals
        .iter_mut()
        .map(|it| &mut it.when_ms)
        .chain(restarts)
        .chain(record.ledger.row_edits_ms())
    {
        instants.extend([&mut span.start, &mut span.end]);
    }
    for seen in &mut record.sightings {
        instants.push(&mut seen.at_ms);
        if let Channel::Poll { asked_ms } = &mut seen.channel {
            instants.push(asked_ms);
        }
    }
    // These two stand for always and never.
    instants.retain(|ms| !matches!(**ms, 0 | u64::MAX));
    instants.into_iter().for_each(|ms| *ms = ms.saturating_add_signed(time.ahead_ms));
    record
}
