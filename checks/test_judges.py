#!/usr/bin/env python3
"""Gives a judge small records that a trial makes too rarely. test.sh runs this."""

import functools
import unittest
from collections import defaultdict
from types import SimpleNamespace
from unittest import mock

import judge
import judge_options
import options
import promises
import unseen
import workload
from alerts import Alert
from record import Record
from stalls import Stalls
from truth import Truth

FIRST, NEXT = {"incident": "1"}, {"incident": "3"}


def complaints(side, words, lost_at=None):
    """A rule has been on this side since 10 s. Both receivers were told these words: when, with which labels, and whether it fires."""
    status = {"status": side, "epoch": 3, "changed_at_unix_ms": 10_000}
    status["incident"] = {"id": 3, "state": "open", "phase": "open"} if side == "FIRING" else None
    alert = SimpleNamespace(
        name="errors",
        group=(),
        events=[{"at": 10_000, "status": status}],
    )
    truth = SimpleNamespace(
        plain_alerts=[],
        option_alerts=[alert],
        ended=20_000,
        stalls=Stalls([]),
        coordinators_can_work=lambda *span: True,
        webhook_is_held_up=lambda *span: False,
        store_losses=lambda *span: [],
        outages=lambda _, start, end: [{"began": lost_at}] if lost_at and lost_at <= end else [],
    )
    record = defaultdict(list)
    for at, more, fires in words:
        labels = {"alertname": "errors", "rule": "errors", **more}
        record["alertmanager_turn"].append({"at": at, "labels": labels, "fires": fires})
        record["page"].append({"at": at, "page": {"state": "firing" if fires else "resolved", "alert": {"labels": labels}}})
    return sum(1 for _, complaint in judge_options.each_group_and_partial_finding_is_paged(record, truth) if complaint)


def is_explained(side, their_errors, cut=1050, has_leave=True, back=400_000, how="kill", errors_after=None, a_fails_until=0, rule=None, first_cut=1005, customer=None, opened=0, disk="kept", reason=None, has_failed_over=False, has_mirror=True, errors_of_a_after=None, errors_of_a_before=None):
    """Site a has 100 requests, of which 40 fail if it fires. Site b has 100 too, and is away from 100 s until it is back."""
    errors = {"a": 40 if side == "FIRING" else 0, "b": their_errors}
    errors = errors if errors_of_a_before is None else errors | {"a": errors_of_a_before}
    later = errors if errors_after is None else errors | {"b": errors_after}
    later = later if errors_of_a_after is None else later | {"a": errors_of_a_after}

    def errors_of(site, tick):
        return 100 if site == "a" and tick <= a_fails_until else (errors if tick <= 1000 else later)[site]

    truth = SimpleNamespace(
        option_rules={"errors"},
        acks={"b": [{"at": back + 100}]},
        ended=500_000,
        lease_ms=1000,
        window_ms=10_000,
        requests=functools.cache(lambda sites, _: {tick: (100 * len(sites), sum(errors_of(it, tick) for it in sites)) for tick in range(900, 2400)}),
        outages=lambda _, start, end: [{"node": "b", "began": 100_000, "down": 100_000, "up": back, "back": back, "how": how, "disk": disk}] if 100_000 <= end and start <= back else [],
        may_be_in_maintenance=lambda *_: has_leave,
        takeovers=[101_000] * has_failed_over,
        coordinators_can_work=lambda *_: has_mirror,
        stalls=Stalls([]),
    )
    alert = SimpleNamespace(name="errors", truth=truth, rule=rule or options.Rule(), customer=customer, sites=frozenset("ab"), deadline_ms=lambda fires: 3000)
    alert.value = lambda *_: errors["a"] / 100
    alert.events = [{"status": {"missing_sites": ["b"], "excluded_sites": [], "cut_tick": tick, "changed_at_unix_ms": 100 * at}} for tick, at in ((first_cut, 1015), (1020, 1020))]
    return unseen.explain_the_page(alert, {"status": side, "reason_code": reason, "changed_at_unix_ms": 100 * cut, "cut_tick": cut, "incident": {"phase": "held", "started_at_unix_ms": opened}})


class Maintenance(unittest.TestCase):
    def test_a_page_parts_from_its_status_only_while_an_excused_sites_true_records_call_for_that(self):
        for side, explaining, other in (("SAFE", 90, 10), ("FIRING", 0, 40)):
            self.assertTrue(is_explained(side, explaining))
            self.assertFalse(is_explained(side, other))
            self.assertFalse(is_explained(side, explaining, has_leave=False))
            self.assertFalse(is_explained(side, explaining, cut=2240))

    def test_a_restart_is_filled_in_until_it_has_left_the_window_and_a_partition_is_not(self):
        def explains(**more):
            """Site b fails until it restarts, which takes 5 s."""
            return is_explained("SAFE", 100, has_leave=False, back=105_000, errors_after=0, **more)

        self.assertEqual([explains(cut=1080), explains(cut=1080, how="cut from coordinator"), explains(cut=1250)], [True, False, False])

    def test_a_restart_can_have_put_off_a_pages_wait_only_at_ticks_that_may_have_been_cut_after_it(self) -> None:
        outage = {"node": "b", "began": 95_000, "down": 95_000, "up": 105_000, "back": 105_000, "how": "kill", "disk": "kept"}
        truth = SimpleNamespace(acks={"b": []}, ended=500_000, lease_ms=1000, window_ms=10_000, outages=lambda *_: [outage], may_be_in_maintenance=lambda *_: False, stalls=Stalls([]))
        alert = SimpleNamespace(truth=truth, rule=options.Rule(for_s=3), sites=frozenset("ab"), deadline_ms=lambda fires: 6000)
        for cut, ticks in ((1060, range(1060, 1018, -1)), (1040, [])):
            status = {"status": "FIRING", "cut_tick": cut, "changed_at_unix_ms": 100 * cut + 200}
            self.assertEqual([tick for tick, _ in unseen.absences(alert, status)], list(ticks))

    def test_a_site_that_took_the_failure_holds_its_page_only_until_it_is_seen_again(self):
        def explains(cut):
            """Half of its last word is too little to fail."""
            return is_explained("SAFE", 60, cut=cut, has_leave=False, back=105_000, errors_after=0)

        self.assertEqual([explains(1070), explains(1100)], [True, False])

    def test_a_healthy_site_holds_no_page_whose_failure_had_been_over_for_3_s_as_it_left(self):
        self.assertEqual([is_explained("SAFE", 0, a_fails_until=tick) for tick in (975, 965)], [True, False])

    def test_only_a_failing_site_holds_a_page_whose_other_sites_recover_by_the_first_cut_without_it(self):
        cases = ((30, 1003), (30, 1008), (0, 1003))
        self.assertEqual([is_explained("SAFE", errors, a_fails_until=tick) for errors, tick in cases], [True, False, False])

    def test_if_the_change_that_misses_a_site_names_a_cut_with_it_the_first_without_is_of_no_later_tick(self):
        cases = ((30, 1012), (30, 1016), (0, 1012))
        self.assertEqual([is_explained("SAFE", errors, a_fails_until=tick, first_cut=995) for errors, tick in cases], [True, False, False])

    def test_a_customers_few_failing_records_keep_its_page_open_only_for_a_site_that_left_during_that(self):
        few = dict(rule=options.Rule(min_records=250), customer="tiny", a_fails_until=2000)
        cases = ({}, {"opened": 101_000}, {"a_fails_until": 0}, {"customer": None}, {"cut": 2240})
        self.assertEqual([is_explained("SAFE", 0, **(few | it)) for it in cases], [True, False, False, False, False])

    def test_a_finding_that_is_across_only_for_lack_of_lost_records_needs_no_page(self):
        lost = dict(has_leave=False, back=100_100, cut=1090, disk="old", reason="lost_input")
        cases = ((0, {}), (40, {}), (0, {"disk": "kept"}), (0, {"reason": None}), (40, {"errors_after": 0}))
        self.assertEqual([is_explained("FIRING", errors, **(lost | it)) for errors, it in cases], [True, False, False, False, False])

    def test_under_a_total_that_is_a_site_with_its_share_of_the_failure(self):
        total = options.Rule("sum(status >= 500)", limit=70, min_records=0)
        cases = ((40, 1003), (40, 1008), (30, 1003), (0, 1003))
        self.assertEqual([is_explained("SAFE", errors, a_fails_until=tick, rule=total) for errors, tick in cases], [True, False, False, False])

    def test_a_page_beside_safe_is_held_within_a_lease_and_3_s(self):
        cases = (("open", 3900, True, 0, True), ("open", 4100, True, 0, False), ("held", 4100, True, 0, True), ("open", 4100, False, 0, True), ("open", 4100, True, 5, True))
        for phase, until_ms, is_back, few_errors, holds in cases:
            requests = dict.fromkeys(range(50), (5, few_errors))
            truth = SimpleNamespace(lease_ms=1000, may_have_failed_over=lambda *_: False, option_rules={"errors"}, requests=lambda *_, requests=requests: requests)
            alert = SimpleNamespace(name="errors", customer="a", truth=truth, rule=options.Rule(), sites=frozenset("ab"), deadline_ms=lambda fires: 3000)
            alert.calls_for = lambda *_, is_back=is_back: is_back
            status = {"changed_at_unix_ms": 0, "cut_tick": 0, "excluded_sites": [], "incident": {"phase": phase}}
            self.assertEqual(unseen.is_held_in_time(alert, status, until_ms), holds)

    def test_a_pages_deadline_stands_still_only_between_recover_at_and_the_limit(self):
        rule = SimpleNamespace(limit=0.25, recover_at=0.125, side="above")
        for side, value, first in (("SAFE", 0.2, 870), ("FIRING", 0.2, 870), ("SAFE", 0.1, 970), ("FIRING", 0.3, 970)):
            alert = SimpleNamespace(rule=rule, value=lambda tick, value=value: value if tick >= 900 else None)
            status = {"status": side, "cut_tick": 1000, "incident": {"started_at_unix_ms": 0}}
            self.assertEqual(unseen.first_tick_unsettled(alert, status, 30), first)


class Returns(unittest.TestCase):
    """The window is 20 s, and the lease 3 s. Site a has 10 requests at each tick. Site b has 30, and is down from 30 s to 38 s."""

    @staticmethod
    def alert(errors_of_a, before, after, rule="fleet-bare"):
        """The errors at each tick: a's as a function of it, and b's before and after its outage."""
        record = Record()
        record.add("setup", at=0, window_s=20, lease_s=3, sites=["a", "b"], regions={}, option_rules="bare", coordinators=1)
        record.add("end", at=70_000)
        record.add("outage", node="b", role="site", how="kill", disk="kept", began=30_000, down=30_000, up=38_000, back=38_000)
        for tick in range(700):
            for site, counts in [("a", [10, errors_of_a(tick)])] + [("b", [30, before if tick < 300 else after])] * (not 300 <= tick < 380):
                record.add("body", requests={"acme": counts})
                record.add("ack", site=site, body=len(record["body"]) - 1, sent=100 * tick, at=100 * tick + 1, answer={"tick": tick, "position": tick})
        return Truth(record).alert(rule, ())

    @staticmethod
    def change(side, tick, missing=()):
        times = {"cut_tick": tick, "changed_at_unix_ms": 100 * tick + 200, "incident": {"started_at_unix_ms": 0}}
        return {"status": side, "missing_sites": list(missing), "excluded_sites": [], **times}

    def test_a_site_that_returns_failing_keeps_no_page_from_opening_once_it_has_been_back_for_a_lease(self):
        alert = self.alert(lambda _: 0, before=0, after=24)
        self.assertTrue(alert.calls_for(True, 450) and not unseen.explain_the_page(alert, self.change("FIRING", 450)))
        alert = self.alert(lambda _: 0, before=0, after=30)
        self.assertEqual([unseen.turns(alert, self.change("FIRING", tick), None) for tick in (405, 440)], [{False}, {True}])

    def test_a_page_may_open_by_the_word_of_a_site_that_is_back_only_while_its_hole_is_long(self):
        alert = self.alert(lambda tick: 10 if tick % 40 else 0, before=30, after=0)
        self.assertEqual([True in unseen.turns(alert, self.change("FIRING", tick), None) for tick in (540, 570)], [True, False])
        alert = self.alert(lambda tick: 10 if tick % 40 else 0, before=0, after=0)
        self.assertEqual(unseen.turns(alert, self.change("FIRING", 540), None), {False})

    def test_the_seen_value_alone_opens_no_page_and_ends_none(self):
        without_b = self.change("UNCERTAIN", 350, missing="b")
        self.assertEqual([unseen.turns(self.alert(lambda _: 4, it, it), without_b, None) for it in (0, 9)], [{False}, {True}])
        self.assertEqual([unseen.turns(self.alert(lambda _: 0, it, it), without_b, 0) for it in (0, 15)], [{False}, {True}])

    def test_a_change_that_comes_after_the_trials_end_is_held_against_the_true_sums(self):
        truth = self.alert(lambda _: 0, 0, 0).truth
        truth.record["end"][0]["at"] = 60_000
        truth.record.add("event", at=65_000)
        self.assertEqual(list(Truth(truth.record).requests(frozenset("a"), None)[640]), [2000, 0])

    def test_a_site_that_is_lost_with_the_leader_hides_a_later_crossing_only_if_no_mirror_was_left(self):
        later = dict(errors_of_a_before=0, errors_of_a_after=60, customer="acme", has_failed_over=True)
        self.assertEqual([is_explained("FIRING", 0, has_mirror=it, **later) for it in (True, False)], [False, True])

    def test_a_site_with_a_last_word_explains_nothing(self):
        """The others were across without it as it left, and have since got worse."""
        for has_failed_over in (False, True):
            self.assertEqual(is_explained("FIRING", 0, errors_of_a_after=60, has_failed_over=has_failed_over), has_failed_over)


class StalledMachines(unittest.TestCase):
    def test_only_a_stall_beyond_the_timing_model_excuses_a_silence_and_only_near_it(self):
        def is_caught(stall_at, stall_ms):
            """No replica answers from 10 s to 14 s."""
            record = Record()
            record.add("setup", at=0, window_s=5, lease_s=3, sites=["a"], regions={}, option_rules="", coordinators=3)
            record.add("end", at=20_000)
            record.add("stall", what="fsync", at=stall_at, ms=stall_ms)
            for at in (*range(0, 10_001, 500), *range(14_000, 20_000, 500)):
                record.add("poll", code=200, at=at)
            return any(complaint for _, complaint in judge.some_replica_answers(record, Truth(record)))

        self.assertEqual([is_caught(*it) for it in ((10_000, 1500), (10_000, 700), (7000, 1500), (14_500, 1500))], [False, True, True, True])

    def test_a_deadline_ends_later_by_as_much_as_it_overlaps_stalls(self):
        stalls = Stalls({"at": at, "ms": ms} for at, ms in ((10_000, 900), (10_500, 1400), (14_000, 900), (16_000, 700)))
        for start, end in ((5000, 8000), (8000, 13_000), (9500, 15_500), (11_000, 16_000), (15_000, 18_000)):
            self.assertEqual(stalls.after(start, 3000), end)
        self.assertEqual([stalls.before(end, 3000) for end in (8000, 13_000, 15_500, 18_500)], [5000, 8000, 9500, 15_500])

    def test_a_stall_excuses_a_late_alert_or_an_old_status_by_its_length_and_no_more(self):
        def are_caught(fired_at, stall_ms):
            """The rule is across from 10 s on, and the machine stalls at 11 s."""
            record = Record()
            record.add("setup", at=0, window_s=60, lease_s=3, sites=["a"], regions={}, option_rules="", coordinators=3)
            record.add("end", at=30_000)
            record.add("stall", what="fsync", at=11_000, ms=stall_ms)
            for nth, (tick, origins) in enumerate(((0, [10] * 4), (99, [1000, 0, 0, 0]))):
                record.add("body", sums=origins + [0] * (workload.SUMS - 4))
                record.add("ack", site="a", body=nth, at=100 * tick, answer={"tick": tick, "position": nth})
            safe, firing = ({"rule": workload.STEERED, "epoch": epoch, "status": side, "reason_code": None} for epoch, side in enumerate(["SAFE", "FIRING"]))
            record.add("event", at=100, status=safe)
            record.add("event", at=fired_at, status=firing)
            record.add("poll", code=200, rule=workload.STEERED, sent=fired_at - 50, at=fired_at - 40, status=safe)
            return [any(it for _, it in check(record, Truth(record))) for check in (judge.alerts_come_within_3_s, judge.no_old_status_is_served)]

        self.assertEqual([are_caught(*it) for it in ((13_900, 900), (13_900, 700), (14_200, 900))], [[False] * 2, [True] * 2, [True] * 2])


class IdleJudges(unittest.TestCase):
    def test_one_that_has_checked_nothing_fails_a_run_that_stages_an_occasion_for_it(self):
        names = {check.__name__ for check in promises.JUDGES}
        self.assertLess(promises.NOT_IN_SHORT, names)
        self.assertEqual(promises.idle_judges(names - promises.NOT_IN_SHORT, is_short=True), [])
        self.assertEqual(promises.idle_judges(names - promises.NOT_IN_SHORT, is_short=False), sorted(promises.NOT_IN_SHORT))
        self.assertEqual(promises.idle_judges(names - {"epochs_rise"}, is_short=True), ["epochs_rise"])


class PartialFindings(unittest.TestCase):
    def test_one_that_is_across_may_be_withheld_only_while_the_missing_sites_last_sums_take_it_back(self):
        def is_caught(their_records, partial):
            """Site b goes at 5 s. From 9 s on, all of a's traffic is to one origin."""
            record = Record()
            record.add("setup", at=0, window_s=60, lease_s=3, sites=["a", "b"], regions={}, option_rules="", coordinators=1)
            record.add("end", at=20_000)
            record.add("outage", node="b", role="site", how="kill", disk="kept", began=5000, down=5000, up=15_000, back=15_000)
            for nth, (site, tick, origins) in enumerate((("a", 1, [10] * 4), ("b", 1, [their_records] * 4), ("a", 90, [1000, 0, 0, 0]))):
                record.add("body", sums=origins + [0] * (workload.SUMS - 4))
                record.add("ack", site=site, body=nth, at=100 * tick, answer={"tick": tick, "position": nth})
            record.add("event", at=9500, status={"rule": workload.STEERED, "epoch": 1, "status": "UNCERTAIN", "partial": partial})
            return any(complaint for _, complaint in judge.partial_findings_come_within_3_s(record, Truth(record)))

        self.assertEqual([is_caught(*it) for it in ((1000, None), (1000, {"across": False}), (1, None), (1, {"across": True}))], [False, True, True, False])


class LateRecords(unittest.TestCase):
    def test_they_excuse_uncertain_in_place_of_safe_only_for_a_lease_after_they_were_most_of_a_window(self):
        def is_excused(next_tick, fires=False, start=10_000, reason="late_records"):
            """A site is down from 1.5 s to 10 s. The batch that has waited is late, and the next is not."""
            record = Record()
            record.add("setup", at=0, window_s=5, lease_s=3, sites=["a"], regions={}, option_rules="fleet-bare")
            record.add("end", at=20_000)
            for nth, (tick, accepted, late) in enumerate(((15, 500, 0), (100, 0, 95), (next_tick, 100, 0))):
                record.add("ack", site="a", at=100 * tick, answer={"tick": tick, "position": nth, "accepted": accepted, "late": late})
            shows = judge_options.shows(Truth(record).alert("fleet-bare", ()), fires, start, start + 3000)
            return bool(shows({"status": "UNCERTAIN", "reason_code": reason}))

        cases = [is_excused(101), is_excused(100), is_excused(101, fires=True), is_excused(101, start=13_100), is_excused(101, reason="lost_input")]
        self.assertEqual(cases, [True, False, False, False, False])


class Incidents(unittest.TestCase):
    def test_the_end_of_one_incident_is_not_the_end_of_the_next(self):
        self.assertEqual(complaints("FIRING", [(5000, FIRST, True), (10_090, NEXT, True), (10_090, FIRST, False)]), 0)

    def test_a_next_incident_that_is_untold_late_or_resolved_is_caught(self):
        for words in [
            [(10_090, FIRST, False)],
            [(10_090, FIRST, False), (13_001, NEXT, True)],
            [(10_090, NEXT, True), (10_090, FIRST, False), (11_000, NEXT, False)],
            [(10_090, NEXT, True), (10_090, NEXT, False)],
        ]:
            with self.subTest(words):
                self.assertEqual(complaints("FIRING", [(5000, FIRST, True), *words]), 2)

    def test_an_alert_that_is_resolved_under_other_labels_is_caught(self):
        self.assertEqual(complaints("SAFE", [(5000, FIRST, True), (10_090, FIRST, False)]), 0)
        self.assertEqual(complaints("SAFE", [(5000, FIRST, True), (10_090, NEXT, False)]), 2)
        self.assertEqual(complaints("SAFE", [(5000, NEXT, True), (10_090, FIRST, False)]), 2)


class Receivers(unittest.TestCase):
    def test_only_alertmanager_waits_for_a_new_leader_to_show_a_brief_page_for_2_s(self):
        cases = ((8600, 13_400, 10_500, 1), (8600, 15_600, 10_500, 2), (7000, 13_400, 10_500, 2), (8600, 13_400, None, 2))
        for paged, resolved, lost_at, count in cases:
            self.assertEqual(complaints("SAFE", [(paged, FIRST, True), (resolved, FIRST, False)], lost_at), count)

    def test_firing_is_owed_no_page_only_while_an_unseen_site_explains_that(self):
        events = [{"at": at, "status": {"status": "FIRING", "changed_at_unix_ms": at}} for at in (1000, 9000)]
        truth = SimpleNamespace(alert=lambda *_: SimpleNamespace(events=events), coordinators_can_work=lambda *_: True, stalls=Stalls([]))
        for is_explained_so, count in ((True, 0), (False, len(workload.RULES))):
            with mock.patch.object(unseen, "explain_the_page", return_value=is_explained_so):
                self.assertEqual(sum(1 for _, complaint in judge.alertmanager_is_told_within_3_s(defaultdict(list), truth) if complaint), count)

    def test_an_incidents_first_page_may_name_a_later_finding_that_is_across(self):
        def count(pages, is_across=True):
            """Each page has the epoch of its evidence, and its time."""
            incident = {"id": 1, "state": "open"}
            statuses = {1: {"status": "FIRING"}, 2: {"status": "UNCERTAIN", "partial": {"across": is_across}}}
            statuses = {epoch: it | {"epoch": epoch, "incident": incident, "changed_at_unix_ms": 1000} for epoch, it in statuses.items()}
            alert = SimpleNamespace(events=[{"at": 1000, "status": it} for it in statuses.values()])
            truth = SimpleNamespace(ended=60_000, lost_store=lambda *_: False, may_have_failed_over=lambda *_: False)
            pages = [{"at": at, "page": {"state": "firing", "alert": {"labels": FIRST, "evidence": {"epoch": epoch}}}} for epoch, at in pages]
            return sum(1 for _, complaint in judge.pages_follow_incidents(defaultdict(list), truth, alert, pages, statuses) if complaint)

        self.assertEqual([count([(1, 1100)]), count([(2, 1100)])], [0, 0])
        self.assertEqual([count([]), count([(2, 15_000)]), count([(1, 1100), (2, 1200)]), count([(2, 1100)], is_across=False)], [1, 1, 1, 2])


class HeldIncidents(unittest.TestCase):
    def test_a_status_waits_for_its_for_again_beside_an_open_page_only_if_it_has_truly_recovered(self):
        def may_be_safe(back_ticks, was_across=False):
            rule = options.rules(3, "-")["keyed-slow-damped"]
            truth = SimpleNamespace(rule_named=lambda _: rule, sites=frozenset("a"), regions={})
            alert, incident = Alert(truth, "errors", (("customer", "a"),)), {"id": 1, "state": "open"}
            said = [{"epoch": 1, "status": "FIRING"}, {"epoch": 2, "status": "UNCERTAIN", "partial": {"across": was_across}, "cut_tick": 100}]
            alert.events = [{"status": it | {"incident": incident, "reason_code": None}} for it in said]
            alert.spells[False, None] = dict.fromkeys(range(70, 70 + back_ticks), 69 + back_ticks)
            return False in judge.sides_allowed(alert, {"epoch": 3, "status": "SAFE", "cut_tick": 160}, 1)

        self.assertEqual([may_be_safe(41), may_be_safe(40), may_be_safe(41, was_across=True)], [True, False, False])

    def test_only_one_that_is_still_open_is_across_again_short_of_the_limit(self):
        def may_be_across(value, state, next_id):
            last = {"status": "UNCERTAIN", "partial": {"across": False}, "incident": {"id": 1, "state": state}}
            status = {"epoch": 3, "partial": {"across": True}, "incident": {"id": next_id, "state": "open"}}
            rule = options.rules(3, "-")["keyed-recover"]
            alert = SimpleNamespace(rule=rule, group=(), was_firing_before=lambda _: True, statuses_before=lambda _: [last])
            return True in judge.sides_allowed(alert, status, value)

        cases = [(0.16, "open", 1), (0.12, "open", 1), (0.16, "open", 3), (0.16, "ended", 3)]
        self.assertEqual([may_be_across(*case) for case in cases], [True, False, False, False])


if __name__ == "__main__":
    unittest.main()
