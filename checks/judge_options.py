"""The judges of groups, `sites`, `for`, `keep_firing_for`, `recover_at`, maintenance and duplicate sites. See judge.py."""

from collections import defaultdict

import options
import unseen
from alerts import group_of, open_incident, owed_pages, partial_is_across
from judge import FINDS_OUT_MS, answered_polls, left_open, left_open_at_alertmanager, pages_follow_incidents, sightings, verdict, webhook_words
from record import PROMISE_MS, TICK_MS
from truth import SKEW_MS
from verdicts import longest_wait

SIDES = {True: "FIRING", False: "SAFE"}
SITE_MISSING_AFTER_MS = 5000


def shows(alert, fires, start, end):
    is_shown = shows_in_sight(alert, fires, start, end)
    return lambda status: is_shown(status) or not fires and alert.is_rightly_blind(status, end - PROMISE_MS, end)


def shows_in_sight(alert, fires, start, end):
    """A key is mentioned only while it is across, so its last word may be an UNCERTAIN that is not."""
    if alert.key_losses(start, end):
        def is_back(status):
            return not partial_is_across(status) and (bool(status["partial"]) or not holds_a_page(alert, status))

        if fires:
            return lambda status: status["status"] == "FIRING" or partial_is_across(status)
        return lambda status: status["status"] == "SAFE" or status["status"] == "UNCERTAIN" and is_back(status)
    if alert.customer and not fires:
        return lambda status: status["status"] != "FIRING" and not partial_is_across(status) and not holds_a_page(alert, status)
    return lambda status: status["status"] == SIDES[fires]


def holds_a_page(alert, status):
    return status["status"] == "UNCERTAIN" and alert.was_firing_before(status["epoch"])


def each_alert_comes_by_its_deadline(record, truth):
    for alert in truth.option_alerts:
        for fires in SIDES:
            for start, end in alert.debts(fires):
                if truth.fleet_is_whole(start, end, alert.sites) and truth.coordinators_can_work(start, end):
                    wait_ms = alert.wait_ms(start, shows(alert, fires, start, end))
                    yield verdict(start, wait_ms <= end - start, f"{alert}: {SIDES[fires]} came after {wait_ms:.0f} ms, not {end - start}")


def without_one_site(truth, alerts, is_in_maintenance):
    """Each side that an alert owes on the rest of its sites, while one of them is surely away."""
    for outage in truth.outages("site", truth.began, truth.ended):
        since = outage["down"] + truth.lease_ms + SKEW_MS
        if since + PROMISE_MS > outage["up"]:
            continue
        for alert in alerts:
            rest = alert.sites - {outage["node"]}
            for fires in SIDES if rest != alert.sites else []:
                for start, end in alert.debts(fires, rest):
                    if since <= start and end < outage["up"] and truth.fleet_is_whole(start, end, rest) and truth.coordinators_can_work(start, end):
                        excused = truth.is_in_maintenance(outage["node"], outage["began"], end)
                        if excused if is_in_maintenance else not truth.may_be_in_maintenance(outage["node"], start, end):
                            yield alert, fires, start, end, outage


def each_partial_finding_comes_by_its_deadline(record, truth):
    for alert, fires, start, end, outage in without_one_site(truth, truth.option_alerts, is_in_maintenance=False):
        wait_ms = alert.wait_ms(start, lambda status: partial_is_across(status) == fires and status["status"] != "FIRING")
        if fires and wait_ms > end - start and alert.may_be_explained(outage, start, end):
            # Then there need be no finding. One that is not across is true only during a wait.
            wait_ms = alert.wait_ms(start, lambda status: status["status"] == "UNCERTAIN" and (partial_is_across(status) or not status.get("partial")) or alert.rule.for_s)
        yield verdict(start, wait_ms <= end - start, f"{alert}: a partial finding of {fires} came after {wait_ms:.0f} ms, not {end - start}")


def the_rest_is_watched_during_maintenance(record, truth):
    for alert, fires, start, end, _ in without_one_site(truth, truth.plain_alerts + truth.option_alerts, is_in_maintenance=True):
        wait_ms = alert.wait_ms(start, shows(alert, fires, start, end))
        yield verdict(start, wait_ms <= end - start, f"{alert}: {SIDES[fires]} on the other sites came after {wait_ms:.0f} ms")


def maintenance_excuses_a_site(record, truth):
    """That it does so for no longer than was asked is part of `a_site_past_its_lease_means_uncertain`."""
    for outage in truth.outages("site", truth.began, truth.ended):
        site = outage["node"]
        for poll in answered_polls(record) + record["group_poll"]:
            status, span = poll["status"], (poll["sent"] - PROMISE_MS, poll["at"])
            if not (outage["began"] < poll["sent"] < outage["back"] + PROMISE_MS and truth.is_in_maintenance(site, outage["began"], poll["at"])):
                continue
            alert = truth.alert_of(status)
            if site in alert.sites and truth.fleet_is_whole(*span, alert.sites - {site}) and truth.coordinators_can_work(*span) and not truth.stalls.within(*span):
                is_surely_away = outage["down"] + truth.lease_ms + SKEW_MS < poll["sent"] and poll["at"] < outage["up"]
                holds = alert.is_certain_enough(status, *span) and (site in status["excluded_sites"] or not is_surely_away)
                yield verdict(poll["sent"], holds, f"{site} is away for maintenance, yet {status}")


def a_site_is_excluded_only_while_away_for_maintenance(record, truth):
    for poll in answered_polls(record) + record["group_poll"]:
        for site in poll["status"]["excluded_sites"]:
            holds = truth.may_be_excluded(site, poll["sent"] - PROMISE_MS, poll["at"])
            yield verdict(poll["sent"], holds, f"{site} is excluded without cause: {poll['status']}")


def a_duplicate_site_means_uncertain(record, truth):
    for duplicate in record["duplicate"]:
        start, end = duplicate["serving"] + PROMISE_MS, duplicate["killed"]
        for poll in answered_polls(record):
            status = poll["status"]
            if start < poll["sent"] and poll["at"] < end and duplicate["site"] in truth.alert_of(status).sites:
                yield verdict(poll["sent"], status["status"] == "UNCERTAIN", f"{duplicate['site']} runs twice, yet {status}")


def a_lost_disk_may_have_held_a_silent_key(record, truth):
    """So a rule that silence fires is not SAFE until such a key would have been forgotten."""
    for poll in answered_polls(record) + record["group_poll"]:
        alert, status = truth.alert_of(poll["status"]), poll["status"]
        wipes = [loss for loss in alert.key_losses(poll["at"], poll["at"]) if loss["disk"] == "wiped" and loss["node"] not in status["excluded_sites"]]
        if any(truth.noticed(loss) + PROMISE_MS < poll["sent"] for loss in wipes) and not truth.lost_store(0, poll["at"]):
            yield verdict(poll["sent"], status["status"] != "SAFE", f"{alert} is SAFE, though a site has lost its keys")


def no_old_status_is_served_for_any_alert(record, truth):
    """A grouped rule is FIRING while any of its groups is."""
    for poll in answered_polls(record) + record["group_poll"]:
        alert, said = truth.alert_of(poll["status"]), poll["status"]["status"]
        if alert.name in truth.option_rules and said != "UNCERTAIN":
            members = truth.alerts_of(alert.name) if alert.is_summary else [alert]
            is_wrong = (any if said == "SAFE" else all)(each.is_owed(said == "SAFE", poll["sent"], poll["at"]) for each in members)
            yield verdict(poll["sent"], not is_wrong, f"{poll['node']} says that {alert} is {said}, after its deadline for the other side")


def the_list_of_groups_has_those_that_fire(record, truth):
    for listing in record["listing"]:
        listed = {group_of(status): status for status in listing["groups"]}
        span = (listing["sent"], listing["at"])
        for alert in truth.alerts_of(listing["rule"]):
            status = listed.pop(alert.group, None)
            if alert.is_owed(True, *span) and truth.coordinators_can_work(span[0] - PROMISE_MS, span[1]):
                is_listed = status and (status["status"] == "FIRING" or alert.key_losses(*span) and partial_is_across(status))
                yield verdict(listing["sent"], is_listed, f"{alert} fires, and is listed as {status}")
            elif alert.is_owed(False, *span):
                yield verdict(listing["sent"], not status or status["status"] != "FIRING", f"{alert} is back, and is listed as {status}")
        yield verdict(listing["sent"], not listed, f"{listing['rule']} lists groups that were never across: {list(listed)}")


def no_wait_is_cut_short(record, truth):
    """The ticks that are judged are under a lease apart. So a chain of such ticks, all on the new side, must span the wait."""
    for alert in truth.option_alerts:
        for event in alert.events:
            status, fires = event["status"], event["status"]["status"] == "FIRING"
            wait_ticks = (alert.rule.for_s if fires else alert.rule.keep_s) * 1000 // TICK_MS
            if not wait_ticks or status["status"] == "UNCERTAIN" or fires == alert.was_firing_before(status["epoch"]):
                continue
            last = status["cut_tick"]
            span = ((last - wait_ticks) * TICK_MS - truth.lease_ms - PROMISE_MS, event["at"])
            if last in truth.ticks and truth.fleet_is_whole(*span, alert.sites) and not truth.uncertain_events(alert.name, *span):
                gap = truth.lease_ms // TICK_MS - 1
                waited = longest_wait(last, last - wait_ticks - gap, gap, lambda tick: alert.calls_for(fires, tick))
                holds = waited >= wait_ticks and event["at"] >= last * TICK_MS
                yield verdict(event["at"], holds, f"{alert}: {status['status']} after {waited} ticks, not {wait_ticks}")


def batches_named_by(cut, truth):
    """By position alone, since a site on an old disk may give its log a new id. None if some are not on record."""
    bodies = []
    for part in (part for part in cut["sites"] if part["first"] is not None):
        acks = truth.acks[part["site"]][slice(*truth.span(part["site"], cut["tick"]))]
        named = [ack for ack in acks if part["first"] <= ack["answer"]["position"] <= part["last"]]
        if len(named) != part["last"] - part["first"] + 1:
            return None
        bodies += [truth.record["body"][ack["body"]] for ack in named if not truth.has_left(ack, cut["tick"])]
    return bodies


def a_grouped_rule_is_true_at_its_own_cut(record, truth):
    """Its own status has no value. But without waits it is across just if a group is, over the batches that its cut names."""
    for entry in (entry for entry in record["cut"] if entry["code"] == 200 and entry["cut"]["tick"] in truth.ticks[:-10]):
        cut, own = entry["cut"], truth.alert_of(entry["cut"])
        sites = {part["site"] for part in cut["sites"]}
        if own.is_summary and not own.rule.for_s and not own.rule.keep_s and sites and batches_named_by(cut, truth) is not None:
            part_of = lambda alert: cut | {"sites": [part for part in cut["sites"] if part["site"] in alert.sites]}
            values = {str(alert): alert.value_of_bodies(batches_named_by(part_of(alert), truth)) for alert in truth.alerts_of(own.name) if sites & alert.sites}
            # A key that no site of the cut remembers does not fire by its silence.
            is_across = any(options.is_beyond(own.rule, value, cut["across"]) for value in values.values() if value or cut["across"])
            yield verdict(entry["at"], is_across == cut["across"], f"{cut['epoch']} says across is {cut['across']} at {values}, over {sorted(sites)}")


def safe_answers(record, truth):
    for poll in answered_polls(record) + record["group_poll"]:
        alert = truth.alert_of(poll["status"])
        if not alert.is_summary and poll["status"]["status"] == "SAFE" and poll["at"] <= truth.ended:
            yield alert, poll


def waits_are_shown(record, truth, of_keys):
    for alert, poll in safe_answers(record, truth):
        start = truth.stalls.before(poll["sent"], truth.lease_ms + PROMISE_MS)
        if alert.rule.for_s and bool(alert.customer) == of_keys and alert.spell_ends(True).get(int(start / TICK_MS), 0) >= poll["at"] // TICK_MS:
            if truth.fleet_is_whole(start, poll["at"], alert.sites) and truth.coordinators_can_work(start, poll["at"]):
                yield verdict(poll["sent"], poll["status"]["pending_since_tick"], f"{alert} has been across for a lease and 3 s, and is not pending")


def a_wait_shows_as_pending(record, truth):
    yield from waits_are_shown(record, truth, of_keys=False)
    for alert, poll in safe_answers(record, truth):
        since = poll["status"]["pending_since_tick"]
        if since is not None and truth.fleet_is_whole(since * TICK_MS - PROMISE_MS, poll["at"], alert.sites):
            yield verdict(poll["sent"], alert.rule.for_s and alert.calls_for(True, since), f"{alert} was not across at {since}")


def the_wait_of_a_key_shows_as_pending(record, truth):
    yield from waits_are_shown(record, truth, of_keys=True)


def identity(labels):
    group = {name: labels.get(name.replace(".", "_")) for name in ("customer", "site.region")}
    return labels["alertname"], labels.get("rule"), tuple((name, value) for name, value in group.items() if value)


def told(record):
    """What each receiver was told of each alert."""
    words = defaultdict(list)
    for receiver, all_words in ("the webhook", webhook_words(record["page"])), ("Alertmanager", record["alertmanager_turn"]):
        for word in all_words:
            words[receiver, *identity(word["labels"])].append(word)
    return words


def may_be_removed(record, name, start, end):
    """Each edit replaces the rule that the one before had added, and that resolves its alerts."""
    return any(edit["rule"] != name and edit["sent"] <= end and start <= edit["at"] for edit in record["apply"] + record["mend"])


def each_group_and_partial_finding_is_paged(record, truth):
    """Whatever clients held for 3 s. A receiver holds open that change's incident, and no other."""
    words = told(record)
    added = [truth.alert(applied["rule"], ()) for applied in record["apply"]]
    for alert in truth.plain_alerts + truth.option_alerts + added:
        # A receiver may hear of the next change before a stream does.
        for event, until in zip(alert.events, [*(event["status"]["changed_at_unix_ms"] for event in alert.events[1:]), truth.ended]):
            status, start, deadline = event["status"], event["at"], truth.stalls.after(event["at"], PROMISE_MS)
            if deadline > min(until, truth.ended) or not truth.coordinators_can_work(start, deadline):
                continue
            if alert in added and may_be_removed(record, alert.name, status["changed_at_unix_ms"], deadline):
                continue
            lost_at = max((loss["back"] for loss in truth.store_losses(0, deadline)), default=0)
            for receiver in ["Alertmanager"] + ([] if truth.webhook_is_held_up(start, deadline) else ["the webhook"]):
                own = words[receiver, alert.name, alert.name, alert.group]
                opened, due = left_open(own, deadline), open_incident(status)
                stale = opened if receiver == "the webhook" else left_open_at_alertmanager(truth, own, deadline)
                # A page that the store has forgotten stays open at a webhook, and at Alertmanager until it is SAFE.
                keeps_lost = receiver == "the webhook" or status["status"] != "SAFE"
                others = [incident for incident, at in stale.items() if incident != due and not (keeps_lost and at < lost_at)]
                is_owed = due and status["incident"]["phase"] != "unknown"
                yield verdict(start, not others and (due in opened or not is_owed), f"{receiver} holds {opened} open for {alert}: {status}")


def parts_from_its_page(status):
    return (status["status"] != "UNCERTAIN" or partial_is_across(status)) and bool(open_incident(status)) == (status["status"] == "SAFE")


def only_the_rules_part_a_page_from_its_status(record, truth):
    """The cases that `incidents_follow_the_findings` leaves to it."""
    for alert in truth.plain_alerts + truth.option_alerts:
        for event, until in zip(alert.events, [*(event["status"]["changed_at_unix_ms"] for event in alert.events[1:]), truth.ended]):
            status = event["status"]
            if parts_from_its_page(status) and any(unseen.absences(alert, status)):
                yield verdict(event["at"], unseen.explain_the_page(alert, status), f"no unseen site explains the incident of {status}")
                if status["status"] == "SAFE":
                    yield verdict(event["at"], unseen.is_held_in_time(alert, status, min(until, truth.ended)), f"the page is not held a lease after {status}")


def pages_open_and_end_by_both_values(record, truth):
    """While a site is unseen or has a hole, the seen value alone opens no page, and ends none."""
    for alert in truth.plain_alerts + truth.option_alerts:
        for before, event, _, fires in owed_pages(alert.events):
            status = event["status"]
            if before is not event and status["cut_tick"] in truth.ticks and not (open_incident(before["status"]) and open_incident(status)):
                given = unseen.turns(alert, status, None if fires else before["status"]["incident"]["started_at_unix_ms"])
                if given is not None:
                    yield verdict(event["at"], fires in given, f"the filled value {'opens' if fires else 'ends'} no page at {status}")


def incidents_follow_the_findings(record, truth):
    """One opens at a finding that is across, and ends at one that is back. Only one that is held can be replaced."""
    for alert in truth.plain_alerts + truth.option_alerts:
        for event in alert.events:
            status = event["status"]
            if status["status"] != "UNCERTAIN" or partial_is_across(status):
                fits = not parts_from_its_page(status) or any(unseen.absences(alert, status))
                yield verdict(event["at"], fits, f"its incident does not fit {status}")
        for before, event, _, fires in owed_pages(alert.events):
            status = event["status"]
            if fires:
                holds = status["status"] == "FIRING" or partial_is_across(status)
            elif open_incident(status):
                holds = before["status"]["incident"]["phase"] == "held"
            else:
                holds = status["status"] == "SAFE" or bool(status.get("partial")) or alert.is_rightly_blind(status, event["at"] - PROMISE_MS, event["at"])
            if before is not event and not truth.lost_store(before["at"] - PROMISE_MS, event["at"]):
                yield verdict(event["at"], holds, f"an incident {'opened' if fires else 'ended'} at {status}")


def no_page_of_a_group_is_lost_or_made_up(record, truth):
    pages = defaultdict(list)
    for page in record["page"]:
        said = page["page"]["alert"]
        if said["kind"] == "crossing" and said["labels"]["rule"] in truth.option_rules:
            pages[identity(said["labels"])[1:3]].append(page)
    for alert in truth.option_alerts:
        statuses = {event["status"]["epoch"]: event["status"] for event in alert.events}
        yield from pages_follow_incidents(record, truth, alert, pages.pop((alert.name, alert.group), []), statuses)
    for (name, group), stray in pages.items():
        yield stray[0]["at"], f"{name} paged for {group}, which is none of its groups that can cross"


def a_missing_site_is_one_alert(record, truth):
    """None for a site that is there or in maintenance, and none for each of its rules."""
    firing = [page for page in record["page"] if page["page"]["state"] == "firing" and truth.began < page["at"] < truth.ended]
    missing = [(page["at"], page["page"]["alert"]["labels"]["site"]) for page in firing if page["page"]["alert"]["kind"] == "site_missing"]
    for outage in truth.outages("site", truth.began, truth.ended):
        span = (outage["began"], truth.stalls.after(outage["down"], truth.lease_ms + SITE_MISSING_AFTER_MS + PROMISE_MS))
        is_undisturbed = not truth.may_have_failed_over(*span) and not truth.webhook_is_held_up(*span)
        if span[1] < outage["up"] and is_undisturbed and not truth.may_be_in_maintenance(outage["node"], *span):
            yield verdict(span[0], any(site == outage["node"] and span[0] < at <= span[1] for at, site in missing), f"no alert for {outage}")
    for at, site in missing:
        span = (truth.stalls.before(at, FINDS_OUT_MS), at)
        if not truth.webhook_is_held_up(*span) and truth.coordinators_can_work(*span):
            was_away = not truth.fleet_is_whole(*span, {site})
            yield verdict(at, was_away and not truth.is_in_maintenance(site, at - PROMISE_MS, at), f"{site} was paged as missing")
    for page in firing:
        if page["page"]["alert"]["kind"] == "uncertain":
            yield verdict(page["at"], not page["page"]["alert"]["evidence"]["missing_sites"], f"a rule paged for a missing site: {page['page']}")


def a_calm_key_is_never_mentioned(record, truth):
    calm = set(options.CALM_CUSTOMERS)
    for sighting in sightings(record):
        if customer := dict(group_of(sighting["status"])).get("customer"):
            yield verdict(sighting["at"], customer not in calm, f"a key with no error has a change: {sighting['status']}")


JUDGES = {
    each_alert_comes_by_its_deadline: "1",
    each_partial_finding_comes_by_its_deadline: "1",
    no_old_status_is_served_for_any_alert: "1",
    the_list_of_groups_has_those_that_fire: "1",
    a_grouped_rule_is_true_at_its_own_cut: "5",
    no_wait_is_cut_short: "for",
    a_wait_shows_as_pending: "for",
    the_wait_of_a_key_shows_as_pending: "for",
    a_calm_key_is_never_mentioned: "by",
    the_rest_is_watched_during_maintenance: "1",
    maintenance_excuses_a_site: "6",
    a_site_is_excluded_only_while_away_for_maintenance: "4",
    a_duplicate_site_means_uncertain: "4",
    a_lost_disk_may_have_held_a_silent_key: "by",
    each_group_and_partial_finding_is_paged: "page",
    no_page_of_a_group_is_lost_or_made_up: "page",
    incidents_follow_the_findings: "page",
    only_the_rules_part_a_page_from_its_status: "page",
    pages_open_and_end_by_both_values: "page",
    a_missing_site_is_one_alert: "page",
}
