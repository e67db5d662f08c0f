"""Shows that the judges can fail: each is given a real record with one lie put into it."""

import judge
import workload
from record import Record
from truth import Truth


def middle(entries):
    entries = list(entries)
    return entries[len(entries) // 2]


def decided_polls(record, truth):
    """Answers that were given well inside a spell on one side, with the whole fleet up."""
    for poll in judge.answered_polls(record):
        ticks = range(int(poll["sent"] / 100) - 35, int(poll["at"] / 100) + 2)
        is_steady = {truth.statuses[poll["rule"]].get(tick) for tick in ticks} == {poll["status"]["status"]}
        span = (poll["sent"] - 3500, poll["at"])
        if is_steady and truth.fleet_is_whole(*span) and truth.coordinators_can_work(*span):
            yield poll


def whole_cut(record):
    return middle(cut["cut"] for cut in record["cut"] if cut["code"] == 200 and not cut["cut"]["partial"])


def events_come_3_s_late(record, _):
    for event in record["event"]:
        event["at"] += 3001


def the_wrong_side_is_served(record, truth):
    status = middle(decided_polls(record, truth))["status"]
    status["status"] = "SAFE" if status["status"] == "FIRING" else "FIRING"


def nobody_answers_for_4_s(record, truth):
    at = middle(decided_polls(record, truth))["at"]
    record["poll"][:] = [poll for poll in record["poll"] if not at - 3600 < poll["at"] < at + 400]


def no_page_is_sent(record, _):
    record["page"].clear()


def a_position_comes_twice(record, _):
    ack = middle(record["ack"])
    record["ack"].append({**ack, "key": "another"})


def a_repeated_key_counts_again(record, _):
    middle(record["repeat"])["answer"]["position"] += 1


def a_lost_disk_keeps_its_log(record, truth):
    middle(truth.lost_input(0, truth.ended))
    for ack in record["ack"]:
        ack["answer"]["log"] = "the same"


def an_acknowledged_record_is_not_counted(record, truth):
    cut = whole_cut(record)
    site = cut["sites"][1]["site"]
    ack = truth.acks[site][truth.span(site, cut["tick"])[0]]
    extra = workload.sums_of({"origin": "west", "latency_ms": 190, "size_kib": 1})
    body = record["body"][ack["body"]]
    record.add("body", **body | {"sums": workload.total([body["sums"], extra])})
    ack["body"] = len(record["body"]) - 1


def an_event_comes_twice(record, _):
    record["event"].append(record["event"][-1])


def a_page_comes_out_of_order(record, _):
    record["page"].append(record["page"][0])


def an_answer_has_an_old_epoch(record, truth):
    middle(decided_polls(record, truth))["status"]["epoch"] = 1


def an_epoch_has_two_values(record, truth):
    middle(decided_polls(record, truth))["status"]["value"] += 1


def a_resumed_stream_skips_a_change(record, _):
    middle(event for event in record["event"] if event["after"])["after"] -= 1


def safe_is_served_past_a_lease(record, truth):
    at, _ = middle(judge.a_site_past_its_lease_means_uncertain(record, truth))
    next(poll for poll in record["poll"] if poll["sent"] == at)["status"]["status"] = "SAFE"


def a_cut_omits_a_site(record, _):
    whole_cut(record)["sites"].pop()


def a_cut_names_another_batch(record, _):
    whole_cut(record)["sites"][1]["last"] -= 1


def a_value_is_off_by_2e_9(record, _):
    whole_cut(record)["value"] *= 1 + 2e-9


def a_healthy_fleet_is_uncertain(record, truth):
    middle(decided_polls(record, truth))["status"]["status"] = "UNCERTAIN"


def no_partial_finding_comes(record, truth):
    middle(judge.partial_findings_come_within_3_s(record, truth))
    for event in record["event"]:
        event["status"]["partial"] = None


def a_partial_finding_after_a_wipe_is_off(record, truth):
    cuts = (cut["cut"] for cut in record["cut"] if cut["code"] == 200 and cut["cut"]["partial"])
    disks = lambda cut: {loss["disk"] for loss in truth.losses(cut["tick"] * 100, cut["tick"] * 100)}
    middle(cut for cut in cuts if disks(cut) == {"wiped"})["value"] *= 1 + 2e-9


def a_new_rule_stays_uncertain(record, truth):
    middle(judge.a_new_rule_is_decided_within_3_s(record, truth))
    for event in record["event"]:
        event["status"]["status"] = "UNCERTAIN"


def one_page_is_lost(record, truth):
    middle([] if truth.lost_store(0, truth.ended) else [True])
    lost = middle(judge.pages_of(record, workload.STEERED))["page"]["id"]
    record["page"][:] = [page for page in record["page"] if page["page"]["id"] != lost]


def a_page_is_made_up(record, _):
    page = middle(judge.pages_of(record, workload.STEERED))["page"]
    page["state"] = "firing" if page["state"] == "resolved" else "resolved"


def alertmanager_is_told_3_s_late(record, _):
    for post in record["alerts"]:
        post["at"] += 3100


def the_history_lacks_a_change(record, truth):
    epochs = middle([] if truth.lost_store(0, truth.ended) else record["history"])["epochs"]
    epochs.remove(middle(epochs))


def a_cut_changes_later(record, _):
    middle(again for again in record["cut_again"] if again["code"] == 200)["cut"]["tick"] += 1


def a_status_hides_its_age(record, truth):
    at, _ = middle(judge.a_status_shows_the_age_of_its_evidence(record, truth))
    next(poll for poll in record["poll"] if poll["sent"] == at)["status"]["checked_through_tick"] = at // 100 + 1


LIES = {
    events_come_3_s_late: judge.alerts_come_within_3_s,
    the_wrong_side_is_served: judge.no_old_status_is_served,
    nobody_answers_for_4_s: judge.some_replica_answers,
    no_page_is_sent: judge.each_change_of_side_is_paged,
    a_position_comes_twice: judge.acknowledgements_hold,
    a_repeated_key_counts_again: judge.acknowledgements_hold,
    a_lost_disk_keeps_its_log: judge.a_lost_disk_gets_a_new_log,
    an_acknowledged_record_is_not_counted: judge.changes_are_true_at_their_cuts,
    an_event_comes_twice: judge.epochs_rise,
    a_page_comes_out_of_order: judge.epochs_rise,
    an_answer_has_an_old_epoch: judge.no_answer_is_older_than_one_already_given,
    an_epoch_has_two_values: judge.an_epoch_has_one_meaning,
    a_resumed_stream_skips_a_change: judge.a_resumed_stream_misses_nothing,
    safe_is_served_past_a_lease: judge.a_site_past_its_lease_means_uncertain,
    a_cut_omits_a_site: judge.changes_are_true_at_their_cuts,
    a_cut_names_another_batch: judge.changes_are_true_at_their_cuts,
    a_value_is_off_by_2e_9: judge.changes_are_true_at_their_cuts,
    a_healthy_fleet_is_uncertain: judge.a_healthy_fleet_is_never_uncertain,
    no_partial_finding_comes: judge.partial_findings_come_within_3_s,
    a_partial_finding_after_a_wipe_is_off: judge.changes_are_true_at_their_cuts,
    a_new_rule_stays_uncertain: judge.a_new_rule_is_decided_within_3_s,
    one_page_is_lost: judge.no_page_is_lost_or_made_up,
    a_page_is_made_up: judge.no_page_is_lost_or_made_up,
    alertmanager_is_told_3_s_late: judge.alertmanager_is_told_within_3_s,
    the_history_lacks_a_change: judge.the_history_is_kept,
    a_cut_changes_later: judge.the_history_is_kept,
    a_status_hides_its_age: judge.a_status_shows_the_age_of_its_evidence,
}


def is_caught(lie, paths):
    """Tries the lie on the first record that has something to tell it about. None if there is no such record."""

    def complaints(record):
        return sum(1 for _, complaint in LIES[lie](record, Truth(record)) if complaint)

    for path in paths:
        record = Record.load(path)
        before = complaints(record)
        try:
            lie(record, Truth(record))
        except IndexError:
            continue
        return complaints(record) > before
    return None
