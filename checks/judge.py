"""Holds a record against each promise of docs/guarantees.md.

Each judge yields one (time, complaint) for each thing that it checks; the complaint is None if all was well.
"""

import bisect
import itertools
from collections import defaultdict

import options
import unseen
import workload
from alerts import group_of, open_incident, owed_pages, partial_is_across
from lost_edits import is_behind
from record import PROMISE_MS, TICK_MS
from truth import SKEW_MS
from verdicts import Delivery, answers_come, is_exact, webhook_epochs_rise

# A leader finds out within 10 s that its store has gone backward, and then claims a new term.
FINDS_OUT_MS = 10_000 + PROMISE_MS
# Alertmanager is shown each page for so long, and the store knows that within a second more.
SHOWN_MS = 2000


def verdict(at, holds, complaint):
    return at, None if holds else complaint


def answered_polls(record):
    return [poll for poll in record["poll"] if poll["code"] == 200]


def sightings(record):
    return sorted(record["event"] + answered_polls(record), key=lambda sighting: sighting["at"])


def is_due(truth, due, status, start, end):
    """While the store lacks an edit, `store_behind` is owed in place of SAFE. FIRING is owed as ever, since no edit touches these rules."""
    if due == "SAFE" and is_behind(status):
        return truth.may_lack_an_edit(start, end)
    if due == "SAFE" and status["reason_code"] == "late_records":
        return truth.alert_of(status).is_rightly_blind(status, start, end)
    return status["status"] == due and not (due == "SAFE" and truth.lacks_an_edit(start, end))


def waits(record, truth):
    """For each tick that begins 3 s on one side: how long after its end a stream held that status."""
    for rule in workload.RULES:
        for tick in truth.ticks:
            start, due = (tick + 1) * TICK_MS, truth.steady_status(rule, tick)
            span = (start, truth.stalls.after(start, PROMISE_MS))
            if due not in ("SAFE", "FIRING") or not (truth.fleet_is_whole(*span) and truth.coordinators_can_work(*span)):
                continue
            yield rule, tick, due, truth.alert(rule, ()).wait_ms(start, lambda status: is_due(truth, due, status, *span))


def alerts_come_within_3_s(record, truth):
    for rule, tick, due, wait_ms in waits(record, truth):
        start = (tick + 1) * TICK_MS
        yield verdict(start, start + wait_ms <= truth.stalls.after(start, PROMISE_MS), f"{rule}: {due} came after {wait_ms:.0f} ms")


def partial_findings_come_within_3_s(record, truth):
    for name, rule in workload.RULES.items():
        for outage, ticks in truth.stragglers():
            alert, rest = truth.alert(name, ()), truth.sites - {site := outage["node"]}
            sides = [workload.status_of(rule, workload.value_of(rule, truth.sums(tick, rest))) for tick in range(ticks.start, ticks.stop + 31)]
            for nth, tick in enumerate(ticks):
                start, end = (tick + 1) * TICK_MS, truth.stalls.after((tick + 1) * TICK_MS, PROMISE_MS)
                if end <= outage["up"] and set(sides[nth : int(end // TICK_MS) - ticks.start]) in ({"SAFE"}, {"FIRING"}) and truth.coordinators_can_work(start, end):
                    wait_ms = alert.wait_ms(start, lambda status: (status.get("partial") or {}).get("across") == (sides[nth] == "FIRING"))
                    if sides[nth] == "FIRING" and wait_ms > end - start and alert.may_be_explained(outage, start, end):
                        # Then there need be no finding, but one that is not across must go.
                        wait_ms = alert.wait_ms(start, lambda status: status["status"] == "UNCERTAIN" and (partial_is_across(status) or not status.get("partial")))
                    yield verdict(start, wait_ms <= end - start, f"{name} without {site} is {sides[nth]}, and that came after {wait_ms:.0f} ms")


def a_new_rule_is_decided_within_3_s(record, truth):
    for applied in record["apply"]:
        span = (applied["sent"], truth.stalls.after(applied["at"], PROMISE_MS))
        if span[1] < truth.ended and truth.fleet_is_whole(*span) and truth.coordinators_can_work(*span):
            if truth.may_lack_an_edit(*span):
                # No site runs a new rule meanwhile, and its ticket is owed. The edit must be taken all the same.
                yield verdict(applied["at"], applied["code"] == 0, f"{applied} failed")
                continue
            said = {event["status"]["status"] for event in truth.alert(applied["rule"], ()).events if event["at"] <= span[1]}
            yield verdict(applied["at"], applied["code"] == 0 and said - {"UNCERTAIN"}, f"{applied} was followed by {said}")
            pages = [page for page in record["page"] if page["page"]["alert"]["labels"].get("rule") == applied["rule"] and page["at"] <= span[1]]
            yield verdict(applied["at"], all(page["page"]["alert"]["kind"] != "uncertain" for page in pages), f"{applied} paged on-call")


def no_old_status_is_served(record, truth):
    """Whatever has become of the coordinators: they may answer 503, but not with the wrong side."""
    for poll in answered_polls(record):
        said, start = poll["status"]["status"], truth.stalls.before(poll["sent"], PROMISE_MS)
        if poll["rule"] in workload.RULES and said != "UNCERTAIN" and truth.fleet_is_whole(start - TICK_MS, poll["at"]):
            due = truth.steady_status(poll["rule"], int(start / TICK_MS) - 1)
            is_back = truth.statuses[poll["rule"]].get(int(poll["at"] / TICK_MS), said) == said
            yield verdict(poll["sent"], due in (None, said) or is_back, f"{poll['rule']}: {said} after 3 s of {due}")


def some_replica_answers(record, truth):
    answers = (poll["at"] for poll in answered_polls(record) if truth.began < poll["at"] < truth.ended)
    return answers_come([truth.began, *answers, truth.ended], lambda *span: not truth.coordinators_can_work(*span), truth.stalls.after)


def acknowledgements_hold(record, truth):
    for site, acks in truth.acks.items():
        for before, ack in zip([None, *acks], acks):
            answer, body = ack["answer"], record["body"][ack["body"]]
            is_whole = answer["accepted"] == body["records"] and all(answer.get(key, 0) == body[key] for key in ("rejected", "late", "unreadable"))
            # The fleet's time is kept in whole milliseconds.
            is_timely = (ack["sent"] - 1) // TICK_MS <= answer["tick"] <= (ack["at"] + SKEW_MS) // TICK_MS
            # Only a batch with times is dated, and never before the second in which it was written.
            is_timely &= "dated_tick" not in answer or "written" in body and body["written"] - SKEW_MS - TICK_MS <= answer["dated_tick"] * TICK_MS
            yield verdict(ack["at"], is_whole and is_timely, f"{site}: wrong count or tick in {answer}")
            if before is None:
                continue
            losses = [o for o in truth.outages("site", before["at"] - PROMISE_MS, ack["at"]) if o["node"] == site and o["disk"] != "kept"]
            is_same_log = before["answer"]["log"] == answer["log"]
            if all(truth.noticed(loss) < before["at"] for loss in losses):
                follows = is_same_log and answer["position"] > before["answer"]["position"]
                yield verdict(ack["at"], follows, f"{site}: {answer} follows {before['answer']}")
    for repeat in record["repeat"]:
        yield verdict(repeat["at"], repeat["answer"] == repeat["first"], f"a repeated key got a new answer: {repeat}")


def a_lost_disk_gets_a_new_log(record, truth):
    for loss in record["outage"]:
        if loss["role"] == "site" and loss["disk"] != "kept":
            acks = truth.acks[loss["node"]]
            before = {ack["answer"]["log"] for ack in acks if ack["at"] < loss["down"]}
            noticed = loss["back"] + (PROMISE_MS if loss["disk"] == "old" else 0)
            after = {ack["answer"]["log"] for ack in acks if ack["sent"] > noticed}
            yield verdict(loss["back"], not before & after, f"{loss['node']} kept its log's id on a {loss['disk']} disk")


def epochs_rise(record, _):
    last = {}
    for event in record["event"]:
        epoch, client = event["status"]["epoch"], event["client"]
        # After a 410 a client starts again, from the statuses in force.
        restarted = any(gone["client"] == client and last.get(client, (0, 0))[1] < gone["at"] < event["at"] for gone in record["gone"])
        rises = restarted or epoch > last.get(client, (0, 0))[0]
        yield verdict(event["at"], rises and event["id"] == str(epoch) and epoch < 2**53, f"{client} went back to {epoch}")
        last[client] = (epoch, event["at"])
    yield from webhook_epochs_rise(Delivery.of(it["at"], it["page"]) for it in record["page"])


def no_answer_is_older_than_one_already_given(record, _):
    highest = defaultdict(lambda: [(0, 0)])
    for sighting in sightings(record):
        rule, epoch = (sighting["status"]["rule"], group_of(sighting["status"])), sighting["status"]["epoch"]
        if "sent" in sighting:
            known = highest[rule][bisect.bisect(highest[rule], (sighting["sent"],)) - 1][1]
            yield verdict(sighting["sent"], epoch >= known, f"{sighting['node']} gave {epoch} after {known} was seen")
        if epoch > highest[rule][-1][1]:
            highest[rule].append((sighting["at"], epoch))


def an_epoch_has_one_meaning(record, _):
    meanings = {}
    for sighting in sightings(record):
        status = sighting["status"]
        meaning = [status.get(key) for key in ("rule", "group", "status", "value")]
        meaning += [(status.get("partial") or {}).get(key) for key in ("across", "value")]
        first = meanings.setdefault(status["epoch"], meaning)
        yield verdict(sighting["at"], first == meaning, f"{status['epoch']} is both {first} and {meaning}")


def a_resumed_stream_misses_nothing(record, truth):
    epochs = sorted({sighting["status"]["epoch"] for sighting in sightings(record)})
    for event in record["event"]:
        if event["after"] is not None:
            missed = epochs[bisect.bisect_right(epochs, event["after"]) : bisect.bisect_left(epochs, event["status"]["epoch"])]
            yield verdict(event["at"], not missed, f"{event['client']} missed {missed}")
    for gone in record["gone"]:
        yield verdict(gone["at"], truth.lost_store(gone["at"] - FINDS_OUT_MS, gone["at"]), f"{gone['client']} got 410 with no history lost")


def the_history_is_kept(record, truth):
    """All that clients saw since the store was last lost is still there at the end, on every replica."""
    seen = {sighting["status"]["epoch"]: sighting["status"]["changed_at_unix_ms"] for sighting in sightings(record)}
    for history in record["history"]:
        if not truth.lost_store(0, truth.ended):
            missed = {epoch for epoch, at in seen.items() if at < truth.ended} - set(history["epochs"])
            is_in_order = history["epochs"] == sorted(set(history["epochs"]))
            yield verdict(history["at"], is_in_order and not missed, f"{history['node']}'s history lacks {missed}, or is out of order")
    for first, again in zip(record["cut"], record["cut_again"]):
        if first["code"] == 200 and (again["code"] == 200 or not truth.lost_store(seen[first["epoch"]] - FINDS_OUT_MS, truth.ended)):
            yield verdict(again["at"], again["cut"] == first["cut"], f"the cut of {first['epoch']} is now {again['cut']}")


def polls_about(record, truth, outage):
    """The answers that were given while a site was surely away, about the rules and groups that it counts for."""
    for poll in answered_polls(record) + record["group_poll"]:
        if outage["down"] < poll["sent"] and poll["at"] < outage["up"] and outage["node"] in truth.alert_of(poll["status"]).sites:
            yield poll


def a_status_shows_the_age_of_its_evidence(record, truth):
    """SAFE or FIRING never claims to be checked through a tick that some site cannot have reported."""
    for outage in truth.outages("site", 0, truth.ended):
        for poll in polls_about(record, truth, outage):
            if poll["status"]["status"] != "UNCERTAIN" and outage["node"] not in poll["status"]["excluded_sites"]:
                ahead = poll["status"]["checked_through_tick"] - outage["down"] // TICK_MS
                yield verdict(poll["sent"], ahead <= 0, f"checked {ahead:.0f} ticks past the loss of {outage['node']}: {poll['status']}")


def a_site_past_its_lease_means_uncertain(record, truth):
    for outage in truth.outages("site", 0, truth.ended):
        lease_end = outage["down"] + truth.lease_ms + SKEW_MS
        for poll in polls_about(record, truth, outage):
            if lease_end < poll["sent"] and not truth.may_be_in_maintenance(outage["node"], poll["sent"], poll["at"]):
                status = poll["status"]
                holds = status["status"] == "UNCERTAIN" and outage["node"] in status["missing_sites"]
                yield verdict(poll["sent"], holds, f"{outage['node']} is past its lease, yet {status}")


def changes_are_true_at_their_cuts(record, truth):
    cuts = {cut["epoch"]: cut for cut in record["cut"]}
    for epoch, sighting in {each["status"]["epoch"]: each for each in reversed(sightings(record))}.items():
        status, at = sighting["status"], sighting["at"]
        if at > truth.ended - 1000 or (status["status"] == "UNCERTAIN" and not status.get("partial")):
            continue
        if status["rule"] in truth.option_rules and status["changed_at_unix_ms"] < truth.began:
            continue  # The sites were still being labelled.
        cut = cuts.get(epoch, {"code": None, "at": truth.ended})
        if cut["code"] == 200:
            yield at, next((f"{epoch}: {flaw}" for flaw in flaws_of(status, at, cut["cut"], truth)), None)
        else:
            yield verdict(at, truth.lost_store(at, cut["at"]), f"{epoch} has no cut: {cut['code']}")
    for audit in record["audit"]:
        since = cuts[audit["epoch"]]["at"]
        may_lack_records = truth.lost_input(since, audit["at"]) or truth.lost_store(since - FINDS_OUT_MS, audit["at"])
        yield verdict(audit["at"], audit["code"] == 0 or audit["code"] == 3 and may_lack_records, f"audit {audit['epoch']}: {audit['said']}")


def flaws_of(status, seen_at, cut, truth):
    alert, tick, partial = truth.alert_of(status), cut["tick"], status.get("partial")
    sites = [part["site"] for part in cut["sites"]]
    if (cut["rule"], group_of(cut), cut["epoch"], tick) != (status["rule"], group_of(status), status["epoch"], status["cut_tick"]):
        yield "the cut is another change's"
    if alert.is_summary:
        return
    excluded = set(cut["excluded_sites"])
    if len(set(sites)) != len(sites) or set(sites) - alert.sites or not partial and set(sites) != alert.sites - excluded:
        yield f"the cut is over {sites}"
    if not all(truth.may_be_excluded(site, tick * TICK_MS - PROMISE_MS, seen_at) for site in excluded):
        yield f"the cut excludes {excluded} without cause"
    # A partial finding is over the data at hand. A new disk may answer for a tick from just before the loss.
    losses = truth.losses(tick * TICK_MS, seen_at) if partial else []
    for loss, part in itertools.product(losses, cut["sites"]):
        if loss["disk"] == "old" and loss["node"] == part["site"]:
            logs_before = {ack["answer"]["log"] for ack in truth.acks[part["site"]] if ack["at"] < loss["began"]}
            if loss["began"] < (tick + 1) * TICK_MS or part["log"] not in logs_before:
                return  # A client cannot tell which batches an old disk has left.
    bodies = []
    for part in cut["sites"]:
        acks = truth.acks[part["site"]][slice(*truth.span(part["site"], tick))]
        if any(loss["node"] == part["site"] for loss in losses):
            acks = [ack for ack in acks if ack["answer"]["log"] == part["log"]]
        acks = list(itertools.dropwhile(lambda ack: truth.has_left(ack, tick), acks))
        bodies += [truth.record["body"][ack["body"]] for ack in acks if not truth.has_left(ack, tick)]
        answers = [ack["answer"] for ack in acks]
        due = (answers[0]["position"], answers[-1]["position"]) if answers else (None, None)
        if (part["first"], part["last"]) != due or any(answer["log"] != part["log"] for answer in answers):
            yield f"the cut names {part}, but {due} of {({answer['log'] for answer in answers})} were acknowledged"
    exact = alert.value_of_bodies(bodies)
    fires = partial["across"] if partial else status["status"] == "FIRING"
    if fires not in sides_allowed(alert, status, exact):
        yield f"{alert} is {'across' if fires else 'not across'} at a true value of {exact and float(exact)}"
        return
    for value in (cut["value"], (partial or status)["value"]):
        if not is_exact(value, exact):
            yield f"the value of {alert} is {value}, not {exact and float(exact)}"


def sides_allowed(alert, status, exact):
    """Whether a change may be across at this value. Under `for` and `keep_firing_for` it may still be on the side it was."""
    if exact is None and not alert.group:
        return set()
    before = {alert.was_firing_before(status["epoch"])}
    if status.get("partial"):
        # A partial finding goes on from the last one, or from the last status.
        last = next((each for each in alert.statuses_before(status["epoch"]) if each["status"] != "UNCERTAIN" or each.get("partial")), None)
        before = {bool(last) and (last["status"] == "FIRING" or partial_is_across(last))}
    elif alert.has_recovered_unseen(status):
        before.add(False)
    waiting = {fired for fired in before if (alert.rule.keep_s if fired else alert.rule.for_s)}
    if status.get("partial") and last and open_incident(last) and open_incident(last) == open_incident(status):
        # An incident that was held has not recovered, so `recover_at` may still be its limit.
        before.add(True)
    return waiting | {options.is_beyond(alert.rule, exact, fired) for fired in before}


def a_healthy_fleet_is_never_uncertain(record, truth):
    for sighting in sightings(record) + record["group_poll"]:
        status, alert = sighting["status"], truth.alert_of(sighting["status"])
        # A stream may hand on a change late, so an event is judged at the time of its change.
        at = sighting.get("sent") or status["changed_at_unix_ms"]
        span = (at - PROMISE_MS, sighting["at"])
        if truth.stalls.within(*span):
            continue  # The sites were truly silent. The judges of deadlines say by when the status must be back.
        # A rule with a long `for` sees the trial's first records at a heartbeat.
        first_at = truth.began + (truth.lease_ms + PROMISE_MS if alert.rule.for_s * 1000 >= truth.lease_ms else 0)
        if alert.rule is not workload.ADDED and first_at <= at < truth.ended and truth.fleet_is_whole(*span, alert.sites) and truth.coordinators_can_work(*span):
            stands_for_safe = is_behind(status) and truth.may_lack_an_edit(*span) and not alert.is_owed(True, at, sighting["at"])
            yield verdict(at, stands_for_safe or alert.is_certain_enough(status, *span), f"{alert} is UNCERTAIN: {status['reason']}")


def a_lost_edit_is_never_taken_for_calm(record, truth):
    """Until the store is mended nothing is SAFE, no page of a rule resolves, and a ticket is open."""
    for sighting in sightings(record):
        status = sighting["status"]
        if truth.lacks_an_edit(at := sighting.get("sent") or status["changed_at_unix_ms"], sighting["at"]):
            yield verdict(at, status["status"] != "SAFE", f"the store lacks an edit, yet {status}")
    pages = [{"at": page["at"], "labels": page["page"]["alert"]["labels"], "fires": page["page"]["state"] == "firing"} for page in record["page"]]
    for word in pages + record["alertmanager_turn"]:
        if word["labels"]["alertname"] in workload.RULES and truth.lacks_an_edit(word["at"], word["at"]):
            # The resolution of an incident that ended before the loss may still have been waiting.
            said = (event["status"]["status"] for event in reversed(truth.alert(word["labels"]["alertname"], ()).events) if event["at"] <= word["at"])
            was_over = next((status for status in said if status != "UNCERTAIN"), None) == "SAFE"
            # One that another takes the place of leaves on-call with an open page.
            own = [it for it in (pages if word in pages else record["alertmanager_turn"]) if it["labels"]["alertname"] == word["labels"]["alertname"]]
            is_replaced = any(int(incident or 0) > int(word["labels"].get("incident", 1 << 63)) for incident in left_open(own, word["at"]))
            yield verdict(word["at"], word["fires"] or was_over or is_replaced, f"the store lacks an edit, yet {word['labels']} resolved")
    for poll in answered_polls(record):
        span = (truth.stalls.before(poll["sent"], 2 * PROMISE_MS), poll["at"])
        if is_behind(poll["status"]) and truth.lacks_an_edit(*span) and truth.coordinators_can_work(*span):
            tickets = {str(turn["labels"]): turn["fires"] for turn in record["alertmanager_turn"] if turn["at"] <= poll["at"] and turn["labels"]["alertname"] == "SafezoneUncertain"}
            yield verdict(poll["sent"], any(tickets.values()), "the store lacks an edit, and Alertmanager has no ticket")


def lasting_sides(truth, rule):
    """Each SAFE or FIRING that clients held for 3 s: the side of its page, its start, and the end of those 3 s.

    That is the status's own side, unless an unseen site explains why the page is on the other.
    """
    alert = truth.alert(rule, ())
    events = alert.events
    for event, following in zip(events, events[1:]):
        side, deadline = event["status"]["status"], truth.stalls.after(event["at"], PROMISE_MS)
        # A receiver may hear of the next change before a stream does. Two beats are just 3 s, so that is often within a moment of the deadline.
        if side != "UNCERTAIN" and deadline <= following["status"]["changed_at_unix_ms"] and truth.coordinators_can_work(event["at"], deadline):
            of_page = "FIRING" if open_incident(event["status"]) else "SAFE"
            yield of_page if of_page != side and unseen.explain_the_page(alert, event["status"]) else side, event["at"], deadline


def pages_of(record, rule):
    return [page for page in record["page"] if page["page"]["alert"]["labels"]["alertname"] == rule]


def each_change_of_side_is_paged(record, truth):
    """Except a recovery from a page that a lost store has forgotten."""
    for rule in workload.RULES:
        for side, start, deadline in lasting_sides(truth, rule):
            if not truth.webhook_is_held_up(start, deadline):
                opened = left_open(webhook_words(pages_of(record, rule)), deadline)
                holds = bool(opened) if side == "FIRING" else all(truth.lost_store(at, deadline) for at in opened.values())
                yield verdict(start, holds, f"{rule} is {side}, but its open pages are {opened}")


def webhook_words(pages):
    return [{"at": page["at"], "labels": page["page"]["alert"]["labels"], "fires": page["page"]["state"] == "firing"} for page in pages]


def left_open(words, deadline):
    """The incidents that a receiver holds open by then, each with the time of its last page."""
    last = {word["labels"].get("incident"): word for word in words if word["at"] <= deadline}
    return {incident: word["at"] for incident, word in last.items() if word["fires"]}


def left_open_at_alertmanager(truth, words, deadline):
    """A leader that takes over from one that had yet to show a page for 2 s shows it for 2 s itself, before it resolves it."""
    def is_resolved_in_time(incident):
        paged = next(word["at"] for word in words if word["labels"].get("incident") == incident)
        span = (paged - PROMISE_MS, paged + SHOWN_MS + 1000)
        losses = [it["began"] for it in truth.outages("coordinator", *span)] + [began for began, _ in truth.stalls.within(*span)]
        losses = [began for began in losses if began >= span[0]]
        return bool(losses) and incident not in left_open(words, truth.stalls.after(max(losses), PROMISE_MS + SHOWN_MS))

    return {incident: at for incident, at in left_open(words, deadline).items() if not is_resolved_in_time(incident)}


def pages_follow_incidents(record, truth, alert, pages, statuses):
    """Each opening and each end has a page that names its change, and no page rests on a change that does not call for it.

    A page is worded as it is sent, so an incident's first may name a later finding that is across.
    """
    said = [(page["page"]["alert"]["evidence"]["epoch"], word["labels"].get("incident"), word["fires"]) for page, word in zip(pages, webhook_words(pages))]
    firsts = {incident: (page, epoch) for page, (epoch, incident, fires) in reversed(list(zip(pages, said))) if fires}
    is_across = lambda status: status and (status["status"] == "FIRING" or partial_is_across(status))
    reworded = {incident: page for incident, (page, epoch) in firsts.items() if is_across(statuses.get(epoch))}
    for before, event, incident, fires in owed_pages(alert.events):
        until = max([event["at"], *(r["ended"] for r in record["refusal"] if r["began"] <= event["at"])]) + FINDS_OUT_MS
        if until < truth.ended and not truth.lost_store(before["at"] - FINDS_OUT_MS, until):
            is_paged = (event["status"]["epoch"], incident, fires) in said or fires and incident in reworded and reworded[incident]["at"] <= until
            yield verdict(event["at"], is_paged, f"no page for {event['status']}")
    for page, (epoch, incident, fires) in zip(pages, said):
        status = statuses.get(epoch)
        paged_at = min(it["at"] for it, (_, other, _) in zip(pages, said) if other == incident)
        if not fires and truth.lost_store(paged_at, page["at"]) and not (status and status.get("incident")):
            # The store has forgotten this page, so no change ends it. It resolves once its rule is SAFE, or has another.
            latest = statuses.get(max((it for it in statuses if it <= epoch), default=None))
            holds = latest and (latest["status"] == "SAFE" or open_incident(latest) not in (None, incident))
            yield verdict(page["at"], holds, f"a forgotten page resolves at {latest}: {page['page']}")
        elif page["at"] < truth.ended and (status or not truth.lost_store(page["at"], page["at"] + PROMISE_MS)):
            holds = status and (open_incident(status) == incident) == fires
            if holds and fires and incident != str(epoch) and page is not reworded.get(incident):
                # After an outage, an open alert is paged again at its next finding that is across.
                at = status["changed_at_unix_ms"]
                holds = truth.lost_store(0, at) or truth.may_have_failed_over(at - FINDS_OUT_MS, at)
            yield verdict(page["at"], holds, f"a page rests on the change {status}: {page['page']}")


def no_page_is_lost_or_made_up(record, truth):
    """However short the spell, and however long the receiver refused. Only a lost store excuses anything."""
    for rule in workload.RULES:
        statuses = {each["status"]["epoch"]: each["status"] for each in answered_polls(record) + record["event"] if each["status"]["rule"] == rule}
        yield from pages_follow_incidents(record, truth, truth.alert(rule, ()), pages_of(record, rule), statuses)
    last_seen, last_of_alert = {}, {}
    for nth, page in enumerate(record["page"]):
        name, labels = page["page"]["id"], frozenset(page["page"]["alert"]["labels"].items())
        before, at = last_seen.get(name, (nth - 1, None))
        # A new leader repeats the pages whose delivery was not recorded. Each is the last of its alert, and was
        # delivered during an outage or just before one.
        is_handed_over = at and last_of_alert[labels] == name
        is_handed_over = is_handed_over and truth.may_have_failed_over(at, min(page["at"], at + PROMISE_MS))
        yield verdict(page["at"], before == nth - 1 or is_handed_over or truth.lost_store(at, page["at"]), f"{name} came again after other pages")
        last_seen[name], last_of_alert[labels] = (nth, page["at"]), name


def alertmanager_is_told_within_3_s(record, truth):
    for rule in workload.RULES:
        for side, start, deadline in lasting_sides(truth, rule):
            words = [turn for turn in record["alertmanager_turn"] if turn["labels"]["alertname"] == rule]
            opened = left_open(words, deadline) if side == "FIRING" else left_open_at_alertmanager(truth, words, deadline)
            yield verdict(start, bool(opened) == (side == "FIRING"), f"{rule} is {side}, but Alertmanager holds {opened}")


def nodes_keep_running(record, truth):
    yield truth.ended, None
    for trouble in record["trouble"]:
        yield truth.ended, trouble["what"]


JUDGES = {
    alerts_come_within_3_s: "1",
    partial_findings_come_within_3_s: "1",
    no_old_status_is_served: "1",
    some_replica_answers: "1",
    each_change_of_side_is_paged: "1",
    no_page_is_lost_or_made_up: "1",
    alertmanager_is_told_within_3_s: "1",
    acknowledgements_hold: "2",
    a_lost_disk_gets_a_new_log: "2",
    nodes_keep_running: "2",
    epochs_rise: "3",
    no_answer_is_older_than_one_already_given: "3",
    an_epoch_has_one_meaning: "3",
    a_resumed_stream_misses_nothing: "3",
    the_history_is_kept: "3, 5",
    a_site_past_its_lease_means_uncertain: "4",
    a_status_shows_the_age_of_its_evidence: "4",
    changes_are_true_at_their_cuts: "2, 5",
    a_healthy_fleet_is_never_uncertain: "6",
    a_new_rule_is_decided_within_3_s: "6",
    a_lost_edit_is_never_taken_for_calm: "store",
}
