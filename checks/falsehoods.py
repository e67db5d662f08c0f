"""Shows that the judges of judge_operations.py can fail: each is given a real record with one falsehood put into it."""

import copy

import judge_operations as judges
from customers import LEASE_S, SLOW_FOR_S
from mutations import middle
from owed import History


def pages_of(record, rule, customer, state):
    """The first delivery of each. One that comes again under the same id is no further page, so it uses up no repeat that is allowed."""
    labels, by_id = {"rule": rule, "customer": customer}, {}
    for it in record["page"]:
        if labels.items() <= it["page"]["alert"]["labels"].items() and it["page"]["state"] == state:
            by_id.setdefault(it["page"]["id"], it)
    return list(by_id.values())


def forge_a_page(record, original, **changes):
    forged = copy.deepcopy(original)
    forged["page"] |= {"id": "forged", **changes}
    record["page"].insert(record["page"].index(original) + 1, forged)
    return forged["page"]


def misreport(record, history, truly, word, applies):
    middle(poll for poll in judges.answers(record, history, applies) if poll["status"]["status"] == truly)["status"]["status"] = word


def a_batch_is_logged_twice(record, _):
    site = record["ack"][0]["site"]
    for ack in [ack for ack in record["ack"] if ack["site"] == site][50:]:
        ack["answer"]["position"] += 1


def a_repeated_key_counts_again(record, _):
    middle(record["repeat"])["answer"]["position"] += 1


def one_record_is_lost(record, history):
    if any(complaint for _, complaint in judges.every_record_is_counted_once(record, history)):
        raise IndexError("some are lost already")
    record["ack"][0]["shapes"]["calm"][1] += 1


def true_cut(record, history):
    cuts = (it["cut"] for it in record["cut"] if it["code"] == 200 and it["cut"]["tick"] > history.begin)
    return [cut for cut in cuts if cut["rule"] == "customers" and cut["value"] and not cut["partial"]][0]


def a_value_is_a_little_off(record, history):
    true_cut(record, history)["value"] *= 1 + 1e-8


def a_cut_leaves_out_a_member(record, history):
    true_cut(record, history)["sites"].pop()


def a_cut_names_a_batch_too_few(record, history):
    true_cut(record, history)["sites"][0]["last"] -= 1


def a_slow_alert_is_safe_past_its_deadline(record, history):
    misreport(record, history, "FIRING", "SAFE", lambda alert, tick: alert.name == "slow" and tick in alert.not_safe)


def a_silent_key_is_forgotten(record, history):
    misreport(record, history, "FIRING", "SAFE", lambda alert, tick: alert.group == "gone-0" and tick in alert.not_safe)


def a_recovered_key_still_fires(record, history):
    misreport(record, history, "SAFE", "FIRING", lambda alert, tick: tick in alert.not_firing)


def a_calm_key_is_uncertain(record, history):
    misreport(record, history, "SAFE", "UNCERTAIN", lambda alert, tick: tick not in alert.may_be_uncertain)


def a_flood_puts_a_key_that_never_left_in_doubt(record, history):
    flooded = history.during("flood")
    misreport(record, history, "SAFE", "UNCERTAIN", lambda alert, tick: alert.group == "calm-0" and tick in flooded and tick not in alert.may_be_late)


def nobody_answers_for_5_s(record, _):
    for poll in record["poll"]:
        poll["code"] = 503 if poll["at"] > record["end"][0]["at"] - 5000 else poll["code"]


def one_rule_is_refused_for_15_s(record, _):
    for poll in record["poll"]:
        poll["code"] = 503 if poll["rule"] == "east" and poll["at"] > record["end"][0]["at"] - 15_000 else poll["code"]


def one_rule_is_never_answered_for(record, _):
    for poll in record["poll"]:
        poll["code"] = 503 if poll["rule"] == "customers" else poll["code"]


def an_event_comes_twice(record, _):
    record["event"].append(record["event"][-1] | {"after": record["event"][-1]["id"]})


def an_epoch_goes_back_at_the_webhook(record, _):
    forge_a_page(record, record["page"][-1], epoch=1)


def delay(entries):
    for entry in entries:
        entry["at"] += 3000


def events_come_3_s_later(record, _):
    delay(record["event"])


def one_replica_streams_3_s_later(record, _):
    delay(event for event in record["event"] if event["client"] == record["event"][-1]["client"])


def a_trickle_of_made_up_keys_holds_up_the_webhook(record, _):
    late = [it for it in record["page"] if it["page"]["alert"]["labels"].get("rule") == "customers"]
    delay(late)
    for at in range(int(record["begin"][0]["at"]), int(record["end"][0]["at"]), 900):
        forged = copy.deepcopy(late[0]) | {"at": at}
        forged["page"]["id"], forged["page"]["alert"]["labels"]["customer"] = f"forged-{at}", "junk-0"
        record["page"].append(forged)


def an_alert_that_outlasts_the_store_is_left_open(record, history):
    lost = history.deeds["lost store"][0]["began"]
    record["page"][:] = [it for it in record["page"] if it["at"] < lost or it["page"]["alert"]["labels"].get("customer") != "stuck-0"]


def the_webhook_is_told_3_s_later(record, _):
    delay(record["page"])


def alertmanager_is_told_3_s_later(record, _):
    delay(record["alertmanager_turn"])


def a_page_resolves_while_it_fails(record, _):
    forge_a_page(record, pages_of(record, "slow", "stuck-0", "firing")[0], state="resolved")


def a_calm_customer_is_paged(record, _):
    forge_a_page(record, pages_of(record, "customers", "stuck-0", "firing")[0])["alert"]["labels"]["customer"] = "calm-0"


def a_wait_is_a_lease_short(record, history):
    pages_of(record, "slow", "stuck-0", "firing")[0]["page"]["alert"]["evidence"]["cut_tick"] = history.begin + 10 * (SLOW_FOR_S - LEASE_S)


def a_page_is_repeated_after_its_resolution(record, _):
    record["page"].append(pages_of(record, "customers", "stuck-0", "firing")[0])


def an_incident_that_is_over_pages_again(record, _):
    first, last = pages_of(record, "customers", "stuck-0", "firing")[0], pages_of(record, "customers", "stuck-0", "resolved")[-1]
    forge_a_page(record, last, state="firing", alert=first["page"]["alert"])


def a_cold_start_pages_twice_more(record, history):
    lost = history.deeds["lost store"][0]["began"]
    forge_a_page(record, [it for it in pages_of(record, "customers", "stuck-0", "firing") if it["at"] > lost][0])


def first_page_and_repeat(record, history):
    """Of an alert that fires throughout. The repeat is the first that came too long after its blackout began to have been on its way."""
    pages = pages_of(record, "customers", "stuck-0", "firing")
    blackouts = [it for it in history.deeds["blackout"] if it["began"] > pages[0]["at"]]
    repeat = [page for page in pages[1:2] if page["at"] > blackouts[0]["began"] + 1000][0]
    return pages[0], repeat


def a_page_that_a_blackout_held_is_repeated_twice(record, history):
    first, repeat = first_page_and_repeat(record, history)
    record["page"].remove(first)
    record["page"].insert(record["page"].index(repeat), first | {"at": repeat["at"] - 0.001})
    forge_a_page(record, repeat)


def a_first_page_made_after_a_blackout_is_repeated(record, history):
    first, repeat = first_page_and_repeat(record, history)
    record["page"].remove(first)
    forge_a_page(record, repeat)


def a_made_up_key_never_resolves(record, _):
    forge_a_page(record, pages_of(record, "customers", "stuck-0", "firing")[0])["alert"]["labels"]["customer"] = "junk-0"


def a_node_dies(record, _):
    record.add("trouble", what="site-0 died by itself")


FALSEHOODS = {
    a_batch_is_logged_twice: judges.acknowledgements_hold,
    a_repeated_key_counts_again: judges.acknowledgements_hold,
    one_record_is_lost: judges.every_record_is_counted_once,
    a_value_is_a_little_off: judges.changes_are_true_at_their_cuts,
    a_cut_leaves_out_a_member: judges.changes_are_true_at_their_cuts,
    a_cut_names_a_batch_too_few: judges.changes_are_true_at_their_cuts,
    a_slow_alert_is_safe_past_its_deadline: judges.nothing_is_safe_over_a_failure,
    a_silent_key_is_forgotten: judges.nothing_is_safe_over_a_failure,
    a_recovered_key_still_fires: judges.nothing_fires_after_its_recovery,
    a_calm_key_is_uncertain: judges.a_healthy_fleet_is_never_uncertain,
    a_flood_puts_a_key_that_never_left_in_doubt: judges.a_healthy_fleet_is_never_uncertain,
    nobody_answers_for_5_s: judges.some_replica_answers_in_any_3_s,
    one_rule_is_refused_for_15_s: judges.some_replica_answers_in_any_3_s,
    one_rule_is_never_answered_for: judges.some_replica_answers_in_any_3_s,
    an_event_comes_twice: judges.epochs_rise,
    an_epoch_goes_back_at_the_webhook: judges.epochs_rise,
    events_come_3_s_later: judges.the_stream_keeps_each_deadline,
    one_replica_streams_3_s_later: judges.the_stream_keeps_each_deadline,
    a_trickle_of_made_up_keys_holds_up_the_webhook: judges.the_webhook_is_told_by_each_deadline,
    an_alert_that_outlasts_the_store_is_left_open: judges.the_webhook_is_told_by_each_deadline,
    the_webhook_is_told_3_s_later: judges.the_webhook_is_told_by_each_deadline,
    alertmanager_is_told_3_s_later: judges.alertmanager_is_told_by_each_deadline,
    a_page_resolves_while_it_fails: judges.no_page_resolves_in_its_incident,
    a_calm_customer_is_paged: judges.no_page_is_false_or_early,
    a_wait_is_a_lease_short: judges.no_page_is_false_or_early,
    an_incident_that_is_over_pages_again: judges.one_incident_is_one_page,
    a_cold_start_pages_twice_more: judges.one_incident_is_one_page,
    a_page_that_a_blackout_held_is_repeated_twice: judges.one_incident_is_one_page,
    a_first_page_made_after_a_blackout_is_repeated: judges.one_incident_is_one_page,
    a_page_is_repeated_after_its_resolution: judges.no_repeat_follows_a_later_page,
    a_made_up_key_never_resolves: judges.no_page_of_a_flood_stays_open,
    a_node_dies: judges.nothing_else_went_wrong,
}


def outcomes(load, found):
    """Whether each falsehood that the record has room for is caught. `load` reads the record afresh, and `found` has its complaints."""
    caught, history = {}, History(load())
    for falsehood, judge in FALSEHOODS.items():
        try:
            falsehood(record := load(), history)
        except IndexError:
            continue
        truth = History(record) if judge in (judges.acknowledgements_hold, judges.every_record_is_counted_once) else history
        caught[falsehood.__name__] = any(verdict[1] and verdict not in found[judge] for verdict in judge(record, truth))
    return caught
