#!/usr/bin/env python3
"""Gives a judge small records that a trial makes too rarely. test.sh runs this."""

import unittest
from collections import defaultdict
from types import SimpleNamespace

import judge_options

JOINED, PLAIN = {"paged_as": "SafezonePartialFinding"}, {}


def complaints(side, words):
    """A rule has been on this side since 10 s. Both receivers were told these words: when, with which labels, and whether it fires."""
    status = {"status": side, "epoch": 3, "changed_at_unix_ms": 10_000}
    alert = SimpleNamespace(
        name="errors",
        group=(),
        rule=SimpleNamespace(keep_s=0),
        events=[{"at": 10_000, "status": status}],
        was_firing_before=lambda epoch: epoch > 3 and side == "FIRING",
    )
    truth = SimpleNamespace(
        plain_alerts=[],
        option_alerts=[alert],
        ended=20_000,
        coordinators_can_work=lambda *span: True,
        webhook_is_held_up=lambda *span: False,
        store_losses=lambda *span: [],
    )
    record = defaultdict(list)
    for at, more, fires in words:
        labels = {"alertname": "errors", "rule": "errors", **more}
        record["alertmanager_turn"].append({"at": at, "labels": labels, "fires": fires})
        record["page"].append({"at": at, "page": {"state": "firing" if fires else "resolved", "alert": {"labels": labels}}})
    return sum(1 for _, complaint in judge_options.each_group_and_partial_finding_is_paged(record, truth) if complaint)


class JoinedAlerts(unittest.TestCase):
    def test_the_end_of_a_joined_alert_is_not_the_end_of_the_next_incident(self):
        self.assertEqual(complaints("FIRING", [(5000, JOINED, True), (10_090, PLAIN, True), (10_090, JOINED, False)]), 0)

    def test_a_next_incident_that_is_untold_late_or_resolved_is_caught(self):
        for words in [
            [(10_090, JOINED, False)],
            [(10_090, JOINED, False), (13_001, PLAIN, True)],
            [(10_090, PLAIN, True), (10_090, JOINED, False), (11_000, PLAIN, False)],
            [(10_090, PLAIN, True), (10_090, PLAIN, False)],
        ]:
            with self.subTest(words):
                self.assertEqual(complaints("FIRING", [(5000, JOINED, True), *words]), 2)

    def test_an_alert_that_is_resolved_under_other_labels_is_caught(self):
        self.assertEqual(complaints("SAFE", [(5000, JOINED, True), (10_090, JOINED, False)]), 0)
        self.assertEqual(complaints("SAFE", [(5000, JOINED, True), (10_090, PLAIN, False)]), 2)
        self.assertEqual(complaints("SAFE", [(5000, PLAIN, True), (10_090, JOINED, False)]), 2)


if __name__ == "__main__":
    unittest.main()
