"""Holds a record of operations.py against the promises. Each judge yields, for each check, when it was and any complaint."""

import itertools
from collections import Counter, defaultdict

from clients import alerts, is_made_up
from customers import RULES
from judge_groups import tick_at, ticks_in
from owed import History, span
from record import PROMISE_MS, TICK_MS
from verdicts import Delivery, Heard, answers_come, is_exact, owed_spans, repeats_can_be_dropped, summary, webhook_epochs_rise

# pages.md allows 10 s more for 1,000 pages if the receiver takes 10 ms over each. The stand-in takes about 7 ms.
MS_FOR_A_PAGE = 10


def group_of(labels):
    return labels.get("customer") or labels.get("site.region") or labels.get("site_region")


def is_raised(status):
    return status["status"] == "FIRING" or bool((status.get("partial") or {}).get("across"))


def acknowledgements_hold(record, history):
    for site, answers in history.batches.items():
        for before, answer in itertools.pairwise(answers):
            is_next = answer["log"] == before["log"] and answer["position"] == before["position"] + 1 and answer["tick"] >= before["tick"]
            yield answer["tick"] * TICK_MS, not is_next and f"{site} answered {answer} after {before}"
    for ack in record["ack"]:
        yield ack["at"], ack["answer"]["accepted"] != sum(size * count for size, count, _ in ack["shapes"].values()) and f"not all were accepted: {ack}"
    for repeat in record["repeat"]:
        yield repeat["at"], repeat["answer"] != repeat["first"] and f"a repeated key got another answer: {repeat}"


def every_record_is_counted_once(record, history):
    ledger, statuses = history.alert("ledger", None), [it["status"] for it in record["event"] if it["status"]["rule"] == "ledger"]
    last = statuses[-1] if statuses else {"status": None}
    true = last["status"] == "FIRING" and ledger.value(last["cut_tick"], ledger.members(last["cut_tick"])[0])
    yield record["end"][0]["at"], not (true and last["value"] == true) and f"the acknowledged records add up to {true or 'more than the limit'}: {last}"


def changes_are_true_at_their_cuts(record, history):
    for entry in (it for it in record["cut"] if it["code"] == 200):
        cut, group = entry["cut"], group_of(entry["cut"].get("group") or {})
        if bool(group) != ("by" in RULES[cut["rule"]]) or cut["tick"] < history.begin:
            continue
        alert, tick, sites = history.alert(cut["rule"], group), cut["tick"], {site["site"] for site in cut["sites"]}
        value, (sure, possible) = alert.value(tick, sites), alert.members(tick)
        yield entry["at"], not is_exact(cut["value"] or 0, value or 0) and f"the value was {value}: {cut}"
        yield entry["at"], not (sites <= possible and (cut["partial"] or sure <= sites)) and f"{cut['rule']} {group} has the sites {sorted(sure)}, and its cut {sorted(sites)}"
        for site in cut["sites"]:
            inside = [answer["position"] for answer in history.batches[site["site"]] if tick - alert.window < answer["tick"] <= tick] or [None]
            yield entry["at"], (site["first"], site["last"]) != (inside[0], inside[-1]) and f"the batches were {inside[0]} to {inside[-1]}: {site} of {cut['rule']} at {tick}"


def answers(record, history, applies):
    for poll in record["poll"]:
        alert, ticks = history.alert(poll["rule"], poll["group"]), range(tick_at(poll["sent"]), tick_at(poll["at"]) + 2)
        if poll["code"] == 200 and all(history.begin < tick < history.end and applies(alert, tick) for tick in ticks):
            yield poll


def never(word, polls):
    for poll in polls:
        status = poll["status"]
        facts = {key: status[key] for key in ("epoch", "reason", "pending_since_tick") if status.get(key)}
        yield poll["at"], status["status"] == word and f"{poll['rule']} {poll['group']} was {word} at {poll['node']}: {facts}"


def nothing_is_safe_over_a_failure(record, history):
    return never("SAFE", answers(record, history, lambda alert, tick: tick in alert.not_safe))


def nothing_fires_after_its_recovery(record, history):
    return never("FIRING", answers(record, history, lambda alert, tick: tick in alert.not_firing))


def a_healthy_fleet_is_never_uncertain(record, history):
    return never("UNCERTAIN", answers(record, history, lambda alert, tick: tick not in alert.may_be_uncertain))


def silences(record, history, rules):
    """The spans with no answer. A rule with few groups is seldom asked for, so its span runs from the first refusal to the last."""
    polls = sorted((it for it in record["poll"] if it["rule"] in rules), key=lambda it: it["at"])
    if {"customers", "slow"} & set(rules):
        return itertools.pairwise([0, *(it["at"] for it in polls if it["code"] == 200), history.end * TICK_MS])
    replicas = {it["node"] for it in polls}
    runs = (list(run) for is_answered, run in itertools.groupby(polls, lambda it: it["code"] == 200) if not is_answered)
    return ((run[0]["at"], run[-1]["at"]) for run in runs if {it["node"] for it in run} == replicas)


def some_replica_answers_in_any_3_s(record, history):
    excused = history.during("blackout", "lost store", after=0)
    for rules in list(RULES), *([rule] for rule in RULES):
        for before, at in silences(record, history, rules):
            times = (max(it, (history.begin + 1) * TICK_MS) for it in (before, at))
            for _, complaint in answers_come(times, lambda start, end: not excused.isdisjoint(range(tick_at(start), tick_at(end)))):
                yield before, complaint and f"{complaint}, for any of {rules}"


def epochs_rise(record, _):
    for before, event in itertools.pairwise(sorted(record["event"], key=lambda event: event["client"])):
        is_fresh = event["client"] != before["client"] or event["after"] is None and before["after"] is not None
        yield event["at"], int(event["id"]) <= int(before["id"]) and not is_fresh and f"the stream gave {event['id']} after {before['id']}"
    yield from webhook_epochs_rise(Delivery.of(it["at"], it["page"]) for it in record["page"])


def told(record, whom):
    """For each alert, what that client heard: (when, which of its alerts, whether it is open, at which cut, whether it wakes anybody)."""
    heard, ids = defaultdict(list), set()
    if whom.startswith("stream"):
        for event in sorted((it for it in record["event"] + record["gone"] if it["client"] == whom), key=lambda it: it["at"]):
            status = event.get("status")
            for which in [(status["rule"], group_of(status.get("group") or {}))] if status else heard:
                heard[which].append((event["at"], None, bool(status) and is_raised(status), None, False))
        return heard
    for entry in record["page" if whom == "webhook" else "alertmanager_turn"]:
        if page := entry.get("page"):
            if page["id"] in ids:
                continue
            ids.add(page["id"])
            entry = {"at": entry["at"], "labels": page["alert"]["labels"], "fires": page["state"] == "firing", "cut_tick": (page["alert"].get("evidence") or {}).get("cut_tick")}
        labels, cut = entry["labels"], entry["cut_tick"] and int(entry["cut_tick"])
        if labels.get("rule") in RULES and labels["alertname"] == labels["rule"]:
            heard[labels["rule"], group_of(labels)].append((entry["at"], labels["incident"], entry["fires"], cut, True))
    return heard


def behind_a_flood(heard, rule):
    """The spans in which the webhook was taking a flood's pages one by one, as far as the stand-in's own slowness explains them."""
    bursts = []
    for at in sorted(page[0] for which, pages in heard.items() if which[0] == rule and is_made_up(which[1]) for page in pages):
        if not bursts or at - bursts[-1][-1] > 1000:
            bursts.append([])
        bursts[-1].append(at)
    return [(tick_at(burst[0]), tick_at(min(burst[-1] + 1000, burst[0] + MS_FOR_A_PAGE * len(burst)))) for burst in bursts]


def held_up(history, heard, whom, rule, group):
    """The ticks at which a stream's replica was lost, a receiver was refusing this alert, or its rule's flood was ahead of it."""
    spans = [span(it) for it in history.deeds["refusal"] if it["whom"] == whom or whom == "webhook" and it["whom"] == group]
    spans += [span(it) for it in history.coordinator_outages if whom == f"stream at {it['node']}"]
    return ticks_in(spans + (behind_a_flood(heard, rule) if whom == "webhook" else []))


def open_from(words, forgotten):
    """When a client heard something, and whether it then held any alert as open. It leaves out alerts that opened in a forgotten span."""
    states, is_open = {}, []
    for at, name, fires, *_ in words:
        fires = fires and not any(first <= at < last for first, last in forgotten)
        states[name] = fires
        is_open.append((at, any(states.values())))
    return Heard(False, is_open)


def keeps_each_deadline(record, history, whom, excuses=held_up):
    heard = told(record, whom)
    for rule, group in alerts():
        excused, alert = excuses(history, heard, whom, rule, group), history.alert(rule, group)
        for owed, due, until in owed_spans(range(history.begin, history.end), lambda tick: None if tick in excused else alert.owed.get(tick)):
            is_open = open_from(heard[rule, group], alert.forgotten(due) if whom == "webhook" and not owed else [])
            yield is_open.holds(f"{whom}: {rule} {group} {'open' if owed else 'over'}", [owed], due, until)


def the_stream_keeps_each_deadline(record, history):
    """Each stream must be in time unless its own replica is lost, and one of them must be in any case."""
    clients = {f"stream at {poll['node']}" for poll in record["poll"]}
    for client in clients:
        yield from keeps_each_deadline(record, history, client)
    for verdicts in zip(*(keeps_each_deadline(record, history, client, lambda *_: ()) for client in clients)):
        yield min(verdicts, key=lambda verdict: bool(verdict[1]))


def the_webhook_is_told_by_each_deadline(record, history):
    return keeps_each_deadline(record, history, "webhook")


def alertmanager_is_told_by_each_deadline(record, history):
    return keeps_each_deadline(record, history, "alertmanager")


def pages_by_alert(record, history):
    for whom in "webhook", "alertmanager":
        for (rule, group), pages in told(record, whom).items():
            if not is_made_up(group):
                yield f"{whom}: {rule} {group}", history.alert(rule, group), pages


def no_page_resolves_in_its_incident(record, history):
    for words, alert, pages in pages_by_alert(record, history):
        fired = {}
        for at, name, fires, cut, _ in pages:
            if fires:
                fired.setdefault(name, cut or tick_at(at))
            elif since := fired.pop(name, None):
                is_replaced = fired and any(since <= tick_at(it["at"]) and it["began"] < at for it in history.deeds["lost store"])
                yield at, not is_replaced and not alert.may_have_been_back(since, tick_at(at)) and f"{words} resolved, and has been across ever since it fired"


def no_page_is_false_or_early(record, history):
    for words, alert, pages in pages_by_alert(record, history):
        for at, _, fires, cut, _ in pages:
            if fires:
                yield at, not alert.may_have_waited(cut or tick_at(at)) and f"{words} fired at tick {cut}, when it had not been across for all of its `for`"


def held_by_a_blackout(record, history):
    """When the webhook got each page whose change was made before a blackout, and which came only after that had begun."""
    made = {event["status"]["epoch"]: event["status"]["changed_at_unix_ms"] for event in record["event"]}
    held = set()
    for blackout in history.deeds["blackout"]:
        down = max((it["down"] for it in record["outage"] if it["role"] != "site" and blackout["began"] <= it["began"] <= blackout["at"]), default=0)
        for page in (it for it in record["page"] if it["at"] > blackout["began"]):
            if made.get((page["page"]["alert"].get("evidence") or {}).get("epoch"), down) < down:
                held.add(page["at"])
    return held


def one_incident_is_one_page(record, history):
    """After each blackout, what still fires may be paged once more, also when it has waited anew. What has resolved may not.

    If the blackout came between an incident's first change and its page, that page is still owed, and the repeat follows it.
    """
    held = held_by_a_blackout(record, history)
    for words, alert, pages in pages_by_alert(record, history):
        last, states, repeats = None, {}, history.during("blackout", "lost store", after=100) | alert.lost_waits
        paged_at, was_held = 0, False
        for at, name, fires, cut, wakes in pages:
            if fires and wakes:
                cut = cut or tick_at(at)
                # A page that was on its way may arrive just after a blackout has begun.
                is_first_repeat = tick_at(at) in repeats and any(paged_at - 1000 < it["began"] < at for it in history.deeds["blackout"])
                is_first_repeat |= was_held and tick_at(at) in repeats
                is_new = last is None or alert.may_have_been_back(last, cut)
                is_allowed = is_new or any(states.values()) and is_first_repeat
                yield at, not is_allowed and f"{words} paged for tick {cut}, after a page for tick {last} and with no recovery between them"
                last, paged_at, was_held = max(cut, last or 0), at, is_new and at in held
            states[name] = fires


def no_repeat_follows_a_later_page(record, _):
    return repeats_can_be_dropped(Delivery.of(it["at"], it["page"]) for it in record["page"])


def no_page_of_a_flood_stays_open(record, _):
    for whom in "webhook", "alertmanager":
        for (rule, group), pages in told(record, whom).items():
            if is_made_up(group):
                yield pages[-1][0], any({name: fires for _, name, fires, *_ in pages}.values()) and f"{whom}: {rule} {group} is open at the end"


def nothing_else_went_wrong(record, _):
    """No node died or hung, and the faults were real."""
    yield from ((trouble.get("at", record["end"][0]["at"]), trouble["what"]) for trouble in record["trouble"])
    yield from ((loss["at"], not loss["is_real"] and f"the check failed to cut the power of {loss['node']}") for loss in record["power_loss"])
    for deed in (it for it in record["deed"] if it["what"] == "leader cut off from its receivers"):
        yield deed["at"], not any(deed["began"] < it["at"] < deed["at"] for it in record["hang_up"]) and "the check failed to cut the leader off"
    yield record["end"][0]["at"], None


JUDGES = [
    acknowledgements_hold,
    every_record_is_counted_once,
    changes_are_true_at_their_cuts,
    nothing_is_safe_over_a_failure,
    nothing_fires_after_its_recovery,
    a_healthy_fleet_is_never_uncertain,
    some_replica_answers_in_any_3_s,
    epochs_rise,
    the_stream_keeps_each_deadline,
    the_webhook_is_told_by_each_deadline,
    alertmanager_is_told_by_each_deadline,
    no_page_resolves_in_its_incident,
    no_page_is_false_or_early,
    one_incident_is_one_page,
    no_repeat_follows_a_later_page,
    no_page_of_a_flood_stays_open,
    nothing_else_went_wrong,
]


def diagnosis(record, at):
    """The latest deeds before a complaint, and the machine's stalls around it."""
    deeds = [(it["began"], it["at"], " ".join(str(it[key]) for key in it if key not in ("began", "at"))) for it in record["deed"]]
    deeds += [(it["began"], it["back"], f"{it['node']} {it['how']}") for it in record["outage"] if it["role"] != "etcd"]
    words = [f"{what} {(began - at) / 1000:+.1f}..{(end - at) / 1000:+.1f}" for began, end, what in sorted(deeds) if began < at + 500][-3:]
    stalls = [stall for stall in record["stall"] if -PROMISE_MS - stall["ms"] < stall["at"] - at < 500]
    return ", ".join(words + [f"{it['what']} stalled {it['ms']} ms" for it in sorted(stalls, key=lambda it: -it["ms"])[:2]])


def report(record):
    """The lines to print, and the complaints of each judge."""
    history, found, began = History(record), {}, record["begin"][0]["at"]
    deeds = Counter(deed["what"] for deed in record["deed"]) + Counter(outages=len(record["outage"]), power_losses=len(record["power_loss"]))
    lines = [f"{record.setup['name']}, seed {record.setup['seed']}"]
    lines += [f"  {sum(ack['answer']['accepted'] for ack in record['ack']):,} records, {len(record['page']):,} pages, {dict(deeds)}"]
    lines += [f"  {len(record['stall'])} stalls over 100 ms, the worst of {max((stall['ms'] for stall in record['stall']), default=0)} ms"]
    for judge in JUDGES:
        explain = lambda at: f"at {(at - began) / 1000:.1f} s, after: {diagnosis(record, at)}"
        more, complaints = summary(judge.__name__.replace("_", " "), judge(record, history), explain, 10_000)
        lines += more
        found[judge] = set(complaints)
    return lines, found
