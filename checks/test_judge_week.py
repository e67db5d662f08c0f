"""The judge of the ordinary week notices each way in which a page can be wrong."""

import unittest

from judge_week import Incident, Outage, Pages, complaints
from verdicts import Delivery, complaints_of_order


def verdict(turns, outages=(), wait_s=0):
    pages = Pages(lag_s=0)
    for at, fires in turns:
        pages.hear({"rule": "errors"}, fires, at)
    incident = Incident(("errors", None), {4}, wait_s, began=100, mended=130)
    return [complaint.split(":")[0] for complaint in complaints([incident], list(outages), pages)]


class Verdicts(unittest.TestCase):
    def test_a_page_that_is_repeated_while_open_is_one_page(self):
        self.assertEqual(verdict([(104, True), (110, True), (136, False), (137, False)]), [])

    def test_each_fault_is_named(self):
        self.assertEqual(verdict([]), ["missed"])
        self.assertEqual(verdict([(110, True), (136, False)]), ["late"])
        self.assertEqual(verdict([(103, True), (136, False)], wait_s=4), ["early"])
        self.assertEqual(verdict([(104, True), (120, False)]), ["resolved early"])
        self.assertEqual(verdict([(104, True)]), ["stuck"])
        self.assertEqual(verdict([(104, True), (131, False), (132, True), (136, False)]), ["false"])
        self.assertEqual(verdict([(136, False)]), ["missed", "unheard"])

    def test_a_page_that_was_open_before_is_not_the_incidents(self):
        self.assertEqual(verdict([(50, True), (136, False)]), ["missed", "false"])

    def test_only_the_outage_of_a_culprit_lets_a_page_stay_open(self):
        turns = [(104, True), (165, False)]
        self.assertEqual(verdict(turns, [Outage(4, 131, 160)]), [])
        self.assertEqual(verdict(turns, [Outage(5, 131, 160)]), ["stuck"])

    def test_a_repeat_must_be_its_alerts_last_page(self):
        first, *others = (Delivery(0, str(nth), 7, {"incident": str(nth)}) for nth in range(1001))
        self.assertEqual(complaints_of_order([first, *others[1:], *others[1:], first]), [])
        self.assertEqual(complaints_of_order([first, *others, first]), [])
        self.assertIn("a later page of its own", *complaints_of_order([first, first._replace(id="end"), first]))
        self.assertIn("got 6 after 7", *complaints_of_order([first, others[0]._replace(epoch=6)]))


if __name__ == "__main__":
    unittest.main()
