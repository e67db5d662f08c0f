#!/usr/bin/env python3
"""Holds the judge to each edge of a promise. test.sh runs this."""

import unittest

from verdicts import Heard, answers_come, due_ticks, is_exact, longest_wait, owed_spans


class Edges(unittest.TestCase):
    def test_a_value_is_exact_to_nine_digits_and_none_is_not_zero(self):
        pairs = [(1 + 1e-10, 1), (None, None), (-2, -2), (1 + 1e-8, 1), (None, 0), (0, None), (1, float("nan"))]
        self.assertEqual([is_exact(*pair) for pair in pairs], [True] * 3 + [False] * 4)

    def test_a_word_is_held_from_its_deadline_to_the_end_of_its_span(self):
        def broken_at(*words):
            at, complaint = Heard("SAFE", words).holds("it", ["FIRING"], 3000, 9000)
            return complaint and at

        self.assertIsNone(broken_at((3000, "FIRING"), (9001, "SAFE")))
        self.assertEqual([broken_at(), broken_at((3001, "FIRING")), broken_at((10, "FIRING"), (9000, "SAFE"))], [3000, 3000, 9000])

    def test_a_broken_wait_begins_again_and_an_excuse_only_puts_it_off(self):
        due = due_ticks(range(30), lambda tick, _: 2 <= tick < 20 and tick != 4, lambda tick: tick < 20, lambda _: 5, {10, 15})
        self.assertEqual(list(owed_spans(range(30), dict.fromkeys(due, False).get)), [(False, 1200, 2000)])

    def test_a_dip_ends_a_wait_only_if_a_look_must_have_seen_it(self):
        self.assertEqual([longest_wait(50, 0, gap, lambda tick: not 20 < tick < 35) for gap in (14, 15)], [15, 50])

    def test_a_blackout_excuses_only_its_own_part_of_a_silence(self):
        def is_broken(*times):
            return any(complaint for _, complaint in answers_come(times, lambda start, end: start < 20_000 and 10_000 < end))

        spans = [(0, 3000), (7500, 22_500), (0, 3001), (6500, 20_000), (10_000, 23_500)]
        self.assertEqual([is_broken(*span) for span in spans], [False] * 2 + [True] * 3)


if __name__ == "__main__":
    unittest.main()
