"""Shows that the judges can fail: each is given a real record with one falsehood put into it."""

import multiprocessing

import judge
import judge_options
import options
import workload
from alerts import partial_is_across
from lost_edits import is_behind
from record import PROMISE_MS, Record
from truth import Truth


def middle(entries):
    entries = list(entries)
    return entries[len(entries) // 2]


def decided_polls(record, truth):
    """Answers that were given well inside a spell on one side, with the whole fleet up."""
    for poll in (poll for poll in judge.answered_polls(record) if poll["rule"] in workload.RULES):
        ticks = range(int(poll["sent"] / 100) - 35, int(poll["at"] / 100) + 2)
        is_steady = {truth.statuses[poll["rule"]].get(tick) for tick in ticks} == {poll["status"]["status"]}
        span = (poll["sent"] - 3500, poll["at"])
        if is_steady and truth.fleet_is_whole(*span) and truth.coordinators_can_work(*span):
            yield poll


def whole_cut(record):
    """One in which the second site has a batch to falsify. After an outage its window may be empty."""
    cuts = (cut["cut"] for cut in record["cut"] if cut["code"] == 200 and not cut["cut"]["partial"])
    return middle(cut for cut in cuts if cut["rule"] in workload.RULES and cut["sites"][1]["last"] is not None)


def poll_at(record, sent):
    return next(poll for poll in record["poll"] + record["group_poll"] if poll["sent"] == sent)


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
    poll_at(record, at)["status"]["status"] = "SAFE"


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
    cuts = (cut["cut"] for cut in record["cut"] if cut["code"] == 200 and cut["cut"]["partial"] and cut["cut"]["value"])
    disks = lambda cut: {loss["disk"] for loss in truth.losses(cut["tick"] * 100, cut["tick"] * 100)}
    middle(cut for cut in cuts if disks(cut) == {"wiped"})["value"] *= 1 + 2e-9


def a_new_rule_stays_uncertain(record, truth):
    middle(judge.a_new_rule_is_decided_within_3_s(record, truth))
    for event in record["event"]:
        event["status"]["status"] = "UNCERTAIN"


def one_page_is_lost(record, truth):
    middle([] if truth.lost_store(0, truth.ended) else [True])
    # A new leader may page an open incident again, and nobody is owed that page.
    pages = [page["page"] for page in judge.pages_of(record, workload.STEERED)]
    lost = middle([it for it in pages if it["state"] == "resolved" or str(it["alert"]["evidence"]["epoch"]) == it["alert"]["labels"]["incident"]])["id"]
    record["page"][:] = [page for page in record["page"] if page["page"]["id"] != lost]


def a_page_is_made_up(record, _):
    page = middle(judge.pages_of(record, workload.STEERED))["page"]
    page["state"] = "firing" if page["state"] == "resolved" else "resolved"


def alertmanager_is_told_3_s_late(record, _):
    for post in record["alertmanager_turn"]:
        post["at"] += 3100


def the_history_lacks_a_change(record, truth):
    epochs = middle([] if truth.lost_store(0, truth.ended) else record["history"])["epochs"]
    epochs.remove(middle(epochs))


def a_cut_changes_later(record, _):
    middle(again for again in record["cut_again"] if again["code"] == 200)["cut"]["tick"] += 1


def a_status_hides_its_age(record, truth):
    at, _ = middle(judge.a_status_shows_the_age_of_its_evidence(record, truth))
    poll_at(record, at)["status"]["checked_through_tick"] = at // 100 + 1


def statuses_of(record, is_wanted):
    """Every copy of the statuses that clients got, of which there must be some."""
    statuses = [each["status"] for each in judge.sightings(record) + record["group_poll"] if is_wanted(each["status"])]
    middle(statuses)
    return statuses


def delay_events(record, word, by_ms):
    events = [event for event in record["event"] if word in event["status"]["rule"]]
    middle(events)
    for event in events:
        event["at"] += by_ms


def option_cut(record, word):
    cuts = (cut["cut"] for cut in record["cut"] if cut["code"] == 200)
    return middle(cut for cut in cuts if word in cut["rule"] and cut["value"] and not cut["partial"])


def a_key_fires_3_s_late(record, _):
    delay_events(record, "keyed-bare", 3001)


def a_region_fires_3_s_late(record, _):
    delay_events(record, "regional-bare", 3001)


def a_rule_with_for_is_two_leases_late(record, truth):
    delay_events(record, "slow", 2 * truth.lease_ms + 1)


def a_group_has_no_partial_finding(record, truth):
    middle(at for at, _ in judge_options.each_partial_finding_comes_by_its_deadline(record, truth))
    for status in statuses_of(record, lambda status: status.get("group") and partial_is_across(status)):
        status["partial"]["across"] = False


def a_firing_key_is_served_as_safe(record, truth):
    polls = (poll for poll in record["group_poll"] if truth.alert_of(poll["status"]).is_owed(True, poll["sent"], poll["at"]))
    middle(polls)["status"]["status"] = "SAFE"


def a_rule_is_safe_while_a_group_fires(record, _):
    for status in statuses_of(record, lambda status: status["rule"] == "keyed-bare" and not status.get("group")):
        status["status"] = "SAFE"


def the_own_finding_of_a_grouped_rule_is_untrue(record, truth):
    judged = {at for at, _ in judge_options.a_grouped_rule_is_true_at_its_own_cut(record, truth)}
    cuts = (cut["cut"] for cut in record["cut"] if cut["at"] in judged)
    middle(cut for cut in cuts if cut["rule"] == "keyed-bare" and not cut.get("group") and cut["partial"])["across"] ^= True


def a_firing_group_is_not_listed(record, _):
    middle(record["listing"])
    for listing in record["listing"]:
        del listing["groups"][:1]


def turns(truth, fires, is_wanted):
    """The changes in which an alert of such a rule turns to that side."""
    statuses = ((alert, event["status"]) for alert in truth.option_alerts if is_wanted(alert.rule) for event in alert.events)
    side = judge_options.SIDES[fires]
    found = [(alert, status) for alert, status in statuses if status["status"] == side and alert.was_firing_before(status["epoch"]) != fires]
    middle(found)
    return found


def for_is_a_lease_short(_, truth):
    for _, status in turns(truth, True, lambda rule: rule.for_s):
        status["cut_tick"] -= truth.lease_ms // 100


def keep_firing_for_is_a_lease_short(_, truth):
    for _, status in turns(truth, False, lambda rule: rule.keep_s):
        status["cut_tick"] -= truth.lease_ms // 100


def an_alert_recovers_before_recover_at(record, truth):
    """The rule that has no `recover_at` stands in for the one that has."""
    middle(name for name in truth.option_rules if name == "keyed-recover" and "keyed-bare" in truth.option_rules)
    swapped = {"keyed-bare": "keyed-recover", "keyed-recover": "keyed-bare"}
    for each in statuses_of(record, bool) + [cut["cut"] for cut in record["cut"] if cut["code"] == 200]:
        each["rule"] = swapped.get(each["rule"], each["rule"])


def a_wait_is_not_shown(record, truth):
    middle(judge_options.waits_are_shown(record, truth, of_keys=False))
    for status in statuses_of(record, lambda status: status["pending_since_tick"]):
        status["pending_since_tick"] = None


def a_wait_is_made_up(record, truth):
    poll = middle(decided for decided in decided_polls(record, truth) if decided["status"]["status"] == "SAFE")
    poll["status"]["pending_since_tick"] = int(poll["sent"] / 100)


def a_calm_key_fires(record, _):
    middle(event for event in record["event"] if event["status"].get("group"))["status"]["group"] = {"customer": options.CALM_CUSTOMERS[0]}


def a_late_record_is_accepted(record, _):
    answer = middle(ack["answer"] for ack in record["ack"] if ack["answer"]["late"])
    answer["accepted"], answer["late"] = answer["accepted"] + answer["late"], 0


def an_unreadable_field_rejects_its_record(record, _):
    answer = middle(ack["answer"] for ack in record["ack"] if ack["answer"]["unreadable"])
    answer["accepted"], answer["rejected"] = answer["accepted"] - 1, answer["rejected"] + 1


def a_tick_follows_a_wrong_clock(record, _):
    step = middle(record["clock_step"])
    middle(ack for ack in record["ack"] if step["began"] < ack["at"] < step["ended"])["answer"]["tick"] += step["step_s"] * 10


def a_clock_step_makes_a_rule_uncertain(record, truth):
    polls = decided_polls(record, truth)
    middle(poll for poll in polls for step in record["clock_step"] if step["began"] < poll["at"] < step["ended"])["status"]["status"] = "UNCERTAIN"


def the_value_of_a_key_is_off(record, _):
    option_cut(record, "keyed")["value"] *= 1 + 2e-9


def a_cut_has_a_site_of_another_region(record, truth):
    cut = option_cut(record, "eu-")
    cut["sites"].append({"site": record.setup["sites"][1], "log": "0", "first": None, "last": None})


def a_region_waits_for_a_site_of_another(record, truth):
    def is_only_elsewhere(poll):
        span = (poll["sent"] - 3000, poll["at"])
        is_whole = truth.fleet_is_whole(*span, truth.alert_of(poll["status"]).sites)
        return is_whole and not truth.fleet_is_whole(*span) and truth.coordinators_can_work(*span) and poll["at"] < truth.ended

    middle(filter(is_only_elsewhere, record["group_poll"]))["status"]["status"] = "UNCERTAIN"


def nothing_fires_during_maintenance(record, _):
    for status in statuses_of(record, lambda status: status["excluded_sites"] and status["status"] == "FIRING"):
        status["status"] = "SAFE"


def a_site_in_maintenance_is_not_named(record, _):
    for status in statuses_of(record, lambda status: status["excluded_sites"]):
        status["excluded_sites"] = []


def a_site_is_excluded_unasked(record, _):
    middle(record["maintenance"])
    record["maintenance"].clear()


def maintenance_outlasts_its_time(record, _):
    middle(record["maintenance"])
    for each in record["maintenance"]:
        each["until_at_most"] -= 4000


def a_duplicate_site_goes_unnoticed(record, _):
    for status in statuses_of(record, lambda status: status["reason_code"] == "duplicate_site"):
        status["status"] = "SAFE"


def partial_incidents(record, truth):
    openings = (event for alert in truth.plain_alerts for _, event, _, fires in judge.owed_pages(alert.events) if fires)
    judged = {at for at, _ in judge.no_page_is_lost_or_made_up(record, truth)}
    return [event for event in openings if partial_is_across(event["status"]) and event["at"] in judged]


def a_partial_finding_is_not_paged(record, truth):
    """To Alertmanager, which is told only what is so now. So it need not hear of a finding that is over within 3 s."""
    def has_lasted(event):
        end = event["at"] + PROMISE_MS
        later = (each["status"] for each in truth.alert_of(event["status"]).events if each["status"]["epoch"] > event["status"]["epoch"])
        return all(status["changed_at_unix_ms"] > end for status in later) and truth.coordinators_can_work(event["at"], end)

    lost = judge.open_incident(middle(filter(has_lasted, partial_incidents(record, truth)))["status"])
    record["alertmanager_turn"][:] = [turn for turn in record["alertmanager_turn"] if turn["labels"].get("incident") != lost]


def the_page_of_one_partial_finding_is_lost(record, truth):
    lost = middle(partial_incidents(record, truth))["status"]["epoch"]
    record["page"][:] = [page for page in record["page"] if page["page"]["alert"]["evidence"]["epoch"] != lost]


def nothing_is_paged_after_a_lost_store(record, truth):
    """To Alertmanager, which is never excused for being busy."""
    lost_at = middle(truth.store_losses(0, truth.ended)[:1])["back"]
    record["alertmanager_turn"][:] = [turn for turn in record["alertmanager_turn"] if turn["at"] < lost_at]


def a_partial_finding_joins_an_open_alert(record, truth):
    """And is paged all the same, as an incident of its own."""
    judged = {at for at, _ in judge_options.each_group_and_partial_finding_is_paged(record, truth)}
    joins = lambda status: partial_is_across(status) and judge.open_incident(status) != str(status["epoch"])
    events = ((alert, event) for alert in truth.plain_alerts + truth.option_alerts for event in alert.events)
    alert, event = middle((alert, event) for alert, event in events if joins(event["status"]) and event["at"] in judged)
    labels = {"alertname": alert.name, "rule": alert.name, "incident": str(event["status"]["epoch"])}
    record["alertmanager_turn"].append({"at": event["at"], "labels": labels | {name.replace(".", "_"): value for name, value in alert.group}, "fires": True})
    record["alertmanager_turn"].sort(key=lambda turn: turn["at"])


def a_page_comes_again_after_its_resolution(record, truth):
    middle([] if truth.lost_store(0, truth.ended) else [True])
    pages = judge.pages_of(record, workload.STEERED)
    last_ids = {str(page["page"]["alert"]["labels"]): page["page"]["id"] for page in pages}.values()
    first = middle(page for page in pages if page["page"]["id"] not in last_ids)
    record["page"].append(first | {"at": record["page"][-1]["at"]})


def a_new_leader_repeats_a_page_from_long_before(record, truth):
    middle([] if truth.lost_store(0, truth.ended) else [True])
    pages = record["page"]
    for outage in truth.outages("coordinator", truth.began, truth.ended):
        latest = {frozenset(page["page"]["alert"]["labels"].items()): page for page in pages if page["at"] < outage["back"]}
        is_old = lambda page: not any(truth.outages(role, page["at"], page["at"] + PROMISE_MS) for role in ("coordinator", "etcd"))
        # The very last page may always come twice.
        old = [page for page in sorted(latest.values(), key=lambda page: page["at"])[:-1] if page["at"] < outage["began"] and is_old(page)]
        if old:
            pages.insert(sum(page["at"] < outage["back"] for page in pages), old[0] | {"at": outage["back"]})
            return
    middle([])


def the_page_of_a_group_lacks_its_label(record, _):
    middle(turn for turn in record["alertmanager_turn"] if "customer" in turn["labels"])
    for turn in record["alertmanager_turn"]:
        turn["labels"].pop("customer", None)


def one_page_of_a_group_is_lost(record, _):
    pages = (page["page"] for page in record["page"] if page["page"]["alert"]["kind"] == "crossing")
    lost = middle(page for page in pages if page["alert"].get("group"))["id"]
    record["page"][:] = [page for page in record["page"] if page["page"]["id"] != lost]


def a_missing_site_is_not_paged(record, truth):
    middle({at for at, _ in judge_options.a_missing_site_is_one_alert(record, truth)} & {outage["began"] for outage in record["outage"]})
    record["page"][:] = [page for page in record["page"] if page["page"]["alert"]["kind"] != "site_missing"]


def while_an_edit_is_lost(truth, side):
    """A rule, and the start of 3 s in which it was truly on that side and the store surely lacked an edit."""
    starts = ((rule, (tick + 1) * 100) for rule, tick, due, _ in judge.waits(truth.record, truth) if due == side)
    return middle((rule, start) for rule, start in starts if truth.lacks_an_edit(start - PROMISE_MS, start + PROMISE_MS))


def a_lost_edit_leaves_a_rule_safe(record, truth):
    middle(poll for poll in judge.answered_polls(record) if truth.lacks_an_edit(poll["sent"], poll["at"]))["status"]["status"] = "SAFE"


def no_stream_tells_of_a_lost_edit(record, truth):
    while_an_edit_is_lost(truth, "SAFE")
    record["event"][:] = [event for event in record["event"] if not is_behind(event["status"])]


def a_lost_edit_stops_other_rules_from_firing(record, truth):
    while_an_edit_is_lost(truth, "FIRING")
    for each in judge.sightings(record):
        if each["status"]["status"] == "FIRING" and truth.may_lack_an_edit(each["at"], each["at"]):
            each["status"] |= {"status": "UNCERTAIN", "reason_code": "store_behind"}


def one_answer_blames_a_lost_edit_in_place_of_firing(record, truth):
    polls = (poll for poll in decided_polls(record, truth) if poll["status"]["status"] == "FIRING" and truth.lacks_an_edit(poll["sent"], poll["at"]))
    middle(polls)["status"] |= {"status": "UNCERTAIN", "reason_code": "store_behind"}


def a_lost_edit_stops_the_pages_of_other_rules(record, truth):
    firings = [(start, deadline) for rule in workload.RULES for side, start, deadline in judge.lasting_sides(truth, rule) if side == "FIRING"]
    middle(span for span in firings if truth.lacks_an_edit(*span) and not truth.webhook_is_held_up(*span))
    for page in record["page"]:
        if truth.lacks_an_edit(page["at"], page["at"]) or page["at"] < truth.lacks[-1].asked:
            page["page"]["state"] = "resolved"


def a_lost_edit_resolves_a_page(record, truth):
    rule, start = while_an_edit_is_lost(truth, "FIRING")
    record.add("alertmanager_turn", at=start + PROMISE_MS, labels={"alertname": rule, "rule": rule}, fires=False)


def a_lost_edit_raises_no_ticket(record, truth):
    while_an_edit_is_lost(truth, "SAFE")
    record["alertmanager_turn"][:] = [turn for turn in record["alertmanager_turn"] if turn["labels"]["alertname"] != "SafezoneUncertain"]


def a_lost_edit_makes_another_fail(record, truth):
    _, start = while_an_edit_is_lost(truth, "SAFE")
    record.add("apply", rule="added-0", sent=start, code=1, at=start)


def a_store_that_lost_no_edit_is_called_behind(record, truth):
    while_an_edit_is_lost(truth, "SAFE")
    record["apply"].clear()
    record["mend"].clear()
    for loss in record["cold_store"]:
        loss["followed"].clear()


def a_mended_store_is_called_behind_for_3_s(record, truth):
    owed = [((tick + 1) * 100, rule) for rule, tick, due, _ in judge.waits(record, truth) if due == "SAFE"]
    after = [(start - lack.mended, start, rule) for start, rule in owed for lack in truth.lacks if lack.mended < start]
    _, start, rule = sorted(each for each in after if not truth.may_lack_an_edit(each[1], each[1] + PROMISE_MS))[0]
    for event in record["event"]:
        if event["status"]["rule"] == rule and event["at"] <= start + PROMISE_MS:
            event["status"] |= {"status": "UNCERTAIN", "reason_code": "store_behind"}


MUTATIONS = {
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
    a_key_fires_3_s_late: judge_options.each_alert_comes_by_its_deadline,
    a_region_fires_3_s_late: judge_options.each_alert_comes_by_its_deadline,
    a_rule_with_for_is_two_leases_late: judge_options.each_alert_comes_by_its_deadline,
    a_group_has_no_partial_finding: judge_options.each_partial_finding_comes_by_its_deadline,
    a_firing_key_is_served_as_safe: judge_options.no_old_status_is_served_for_any_alert,
    a_rule_is_safe_while_a_group_fires: judge_options.no_old_status_is_served_for_any_alert,
    the_own_finding_of_a_grouped_rule_is_untrue: judge_options.a_grouped_rule_is_true_at_its_own_cut,
    a_firing_group_is_not_listed: judge_options.the_list_of_groups_has_those_that_fire,
    for_is_a_lease_short: judge_options.no_wait_is_cut_short,
    keep_firing_for_is_a_lease_short: judge_options.no_wait_is_cut_short,
    an_alert_recovers_before_recover_at: judge.changes_are_true_at_their_cuts,
    a_wait_is_not_shown: judge_options.a_wait_shows_as_pending,
    a_wait_is_made_up: judge_options.a_wait_shows_as_pending,
    a_calm_key_fires: judge_options.a_calm_key_is_never_mentioned,
    a_late_record_is_accepted: judge.acknowledgements_hold,
    an_unreadable_field_rejects_its_record: judge.acknowledgements_hold,
    a_tick_follows_a_wrong_clock: judge.acknowledgements_hold,
    a_clock_step_makes_a_rule_uncertain: judge.a_healthy_fleet_is_never_uncertain,
    the_value_of_a_key_is_off: judge.changes_are_true_at_their_cuts,
    a_cut_has_a_site_of_another_region: judge.changes_are_true_at_their_cuts,
    a_region_waits_for_a_site_of_another: judge.a_healthy_fleet_is_never_uncertain,
    nothing_fires_during_maintenance: judge_options.the_rest_is_watched_during_maintenance,
    a_site_in_maintenance_is_not_named: judge_options.maintenance_excuses_a_site,
    a_site_is_excluded_unasked: judge_options.a_site_is_excluded_only_while_away_for_maintenance,
    maintenance_outlasts_its_time: judge.a_site_past_its_lease_means_uncertain,
    a_duplicate_site_goes_unnoticed: judge_options.a_duplicate_site_means_uncertain,
    a_partial_finding_is_not_paged: judge_options.each_group_and_partial_finding_is_paged,
    the_page_of_one_partial_finding_is_lost: judge.no_page_is_lost_or_made_up,
    nothing_is_paged_after_a_lost_store: judge_options.each_group_and_partial_finding_is_paged,
    a_partial_finding_joins_an_open_alert: judge_options.each_group_and_partial_finding_is_paged,
    a_page_comes_again_after_its_resolution: judge.no_page_is_lost_or_made_up,
    a_new_leader_repeats_a_page_from_long_before: judge.no_page_is_lost_or_made_up,
    the_page_of_a_group_lacks_its_label: judge_options.each_group_and_partial_finding_is_paged,
    one_page_of_a_group_is_lost: judge_options.no_page_of_a_group_is_lost_or_made_up,
    a_missing_site_is_not_paged: judge_options.a_missing_site_is_one_alert,
    a_lost_edit_leaves_a_rule_safe: judge.a_lost_edit_is_never_taken_for_calm,
    no_stream_tells_of_a_lost_edit: judge.alerts_come_within_3_s,
    a_lost_edit_stops_other_rules_from_firing: judge.alerts_come_within_3_s,
    one_answer_blames_a_lost_edit_in_place_of_firing: judge.a_healthy_fleet_is_never_uncertain,
    a_lost_edit_stops_the_pages_of_other_rules: judge.each_change_of_side_is_paged,
    a_lost_edit_resolves_a_page: judge.a_lost_edit_is_never_taken_for_calm,
    a_lost_edit_raises_no_ticket: judge.a_lost_edit_is_never_taken_for_calm,
    a_lost_edit_makes_another_fail: judge.a_new_rule_is_decided_within_3_s,
    a_store_that_lost_no_edit_is_called_behind: judge.a_healthy_fleet_is_never_uncertain,
    a_mended_store_is_called_behind_for_3_s: judge.alerts_come_within_3_s,
}


def complaints(check, record):
    return sum(1 for _, complaint in check(record, Truth(record)) if complaint)


def is_caught(mutation):
    """None if the record has nothing for it to change. It runs in a fork of its own, so it may spoil the record."""
    try:
        mutation(shared_record, Truth(shared_record))
    except IndexError:
        return None
    return complaints(MUTATIONS[mutation], shared_record) > shared_counts[MUTATIONS[mutation].__name__]


def outcomes(records, processes):
    """Tries each mutation on the first record that suits it. A record is given as its path, and its complaints by judge."""
    global shared_record, shared_counts
    caught = dict.fromkeys(MUTATIONS)
    for path, shared_counts in records:
        if left := [mutation for mutation, outcome in caught.items() if outcome is None]:
            shared_record = Record.load(path)
            with multiprocessing.get_context("fork").Pool(processes, maxtasksperchild=1) as pool:
                caught |= zip(left, pool.map(is_caught, left, chunksize=1))
    return caught
