"""Stories of restores, receivers that refuse and takeovers, each with its opposite. They are told as those of stories.py are."""

import contextlib
import itertools
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator

import stories
import web
from cluster import Node
from judge_week import DEADLINE_S, LEASE_S, WINDOW_S
from scene import SETTLES_S, Scene
from stories import ERRORS, SALES, back_up, begin, errors, restore, sales, sell, stop_all_coordinators, story

stories.STORIES.clear()
WAITS = 'for = "4s"\nkeep_firing_for = "4s"'


def expect_told(it: Scene, rules: str, ever: int, still_open: int, after_s: float = SETTLES_S) -> None:
    """Of the receivers alone, since a restore takes incidents out of the list."""
    time.sleep(after_s)
    for rule, (name, pages) in itertools.product(rules.split(), it.pages.items()):
        own = [page for page in pages.all if page.alert[0] == rule]
        counts = (len(own), sum(page.resolved > it.now() for page in own))
        it.expect(counts == (ever, still_open), f"{name} should have had {ever} pages of {rule} with {still_open} open: {own}")


def expect_no_gap(it: Scene, rules: str) -> None:
    for rule, (name, pages) in itertools.product(rules.split(), it.pages.items()):
        for page, successor in itertools.pairwise(page for page in pages.all if page.alert[0] == rule):
            it.expect(successor.opened <= page.resolved + pages.lag_s, f"{name} had no page of {rule} between {page} and {successor}")


@contextlib.contextmanager
def never(it: Scene, rules: str, word: str, after_s: float) -> Iterator[None]:
    """From so long after the start of the block to its end, no replica may give this status, for a rule or for acme."""
    since, is_over = it.now() + after_s, threading.Event()
    paths = [f"/v1/rules/{rule}" for rule in rules.split()]
    paths += [f"{path}/group?customer=acme" for path in paths if "customer" in path]

    def poll(node: Node) -> None:
        for path in itertools.takewhile(lambda _: not is_over.wait(0.02), itertools.cycle(paths)):
            sent, (code, status) = it.now(), web.get(node.url, path)
            if sent > since and code == 200 and status["status"] == word:
                it.expect(False, f"{node.name} should not say {word}: {status}")
                return

    threads = [threading.Thread(target=poll, args=(node,)) for node in it.cluster.coordinators]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_over.set()
        for thread in threads:
            thread.join()


@contextlib.contextmanager
def refusing(it: Scene) -> Iterator[None]:
    it.note("the webhook refuses")
    it.pages["webhook"].refuses = True
    yield
    it.note("the webhook takes pages again")
    it.pages["webhook"].refuses = False


def fail_after_a_backup(it: Scene, rules: str, wait_s: int = 0) -> None:
    it.apply(rules)
    time.sleep(4)
    back_up(it)
    it.fail(0)
    expect_told(it, ERRORS, 1, 1, SETTLES_S + wait_s)


def restore_beside_a_dark_culprit(it: Scene, meanwhile: Callable[[], None] = lambda: None) -> None:
    fail_after_a_backup(it, errors())
    it.kill(it.sites[0])
    time.sleep(8)
    restore(it)
    time.sleep(2)
    meanwhile()
    expect_told(it, ERRORS, 1, 1)


@story()
def dark_culprit_returns_failing_after_a_restore(it: Scene) -> None:
    restore_beside_a_dark_culprit(it, it.lose_leader)
    it.start(it.sites[0])
    expect_told(it, ERRORS, 2, 1)
    expect_no_gap(it, ERRORS)
    it.mend(0)
    expect_told(it, ERRORS, 2, 0)


@story()
def dark_culprit_returns_well_after_a_restore(it: Scene) -> None:
    restore_beside_a_dark_culprit(it, lambda: it.apply(errors(above=0.021)))
    it.mend(0)
    it.start(it.sites[0])
    expect_told(it, ERRORS, 1, 0, SETTLES_S + WINDOW_S)


@story()
def another_site_fails_beside_a_dark_culprit_after_a_restore(it: Scene) -> None:
    restore_beside_a_dark_culprit(it)
    it.fail(1)
    expect_told(it, ERRORS, 2, 1)
    expect_no_gap(it, ERRORS)


@story()
def dark_culprit_is_retired_after_a_restore(it: Scene) -> None:
    restore_beside_a_dark_culprit(it)
    it.administer("sites", "retire", "site-0")
    expect_told(it, ERRORS, 1, 0)


@story()
def restore_twice_before_the_repeat(it: Scene) -> None:
    fail_after_a_backup(it, errors(WAITS), 4)
    restore(it)
    time.sleep(1.5)
    back_up(it)
    with never(it, ERRORS, "SAFE", 0):
        restore(it)
        expect_told(it, ERRORS, 2, 1, SETTLES_S + 4)
    expect_no_gap(it, ERRORS)
    it.mend(0)
    expect_told(it, ERRORS, 2, 0, SETTLES_S + 6)


@story()
def restore_and_restarts_in_a_row(it: Scene) -> None:
    fail_after_a_backup(it, errors())
    restore(it)
    for up_s in (0.3, 0.8, 1.3, 1.8):
        time.sleep(up_s)
        stop_all_coordinators(it)
    expect_told(it, ERRORS, 2, 1)
    expect_no_gap(it, ERRORS)
    it.mend(0)
    expect_told(it, ERRORS, 2, 0)


@story()
def restore_between_the_limits(it: Scene) -> None:
    fail_after_a_backup(it, errors("recover_at = 0.005", above=0.04))
    it.acme[0] = {}
    it.more[0] = b'{"customer":"acme","failed":1}\n' * 8
    time.sleep(WINDOW_S + 1)
    with never(it, ERRORS, "SAFE", 0):
        restore(it)
        time.sleep(6)
        it.lose_leader()
        expect_told(it, ERRORS, 1, 1)
    it.more[0] = b""
    expect_told(it, ERRORS, 1, 0)
    it.expect_status(ERRORS, "SAFE")


@story()
def incident_ends_while_the_store_is_lost(it: Scene) -> None:
    fail_after_a_backup(it, errors(WAITS), 4)
    it.mend(0)
    it.kill(*it.cluster.coordinators)
    time.sleep(WINDOW_S + 1)
    it.cluster.coordinators[0].replace_disk("old")
    it.start(*it.cluster.coordinators)
    expect_told(it, ERRORS, 1, 0, SETTLES_S + 4)
    it.fail(1)
    expect_told(it, ERRORS, 2, 1, SETTLES_S + 4)


@story()
def restore_from_before_an_edit_of_labels(it: Scene) -> None:
    it.apply(errors('labels.team = "a"'))
    back_up(it)
    it.apply(errors('labels.team = "b"'))
    it.fail(0)
    expect_told(it, ERRORS, 1, 1)
    with never(it, ERRORS, "SAFE", 0):
        restore(it)
        time.sleep(8)
        it.apply(errors('labels.team = "b"'))
        expect_told(it, ERRORS, 2, 1)
    expect_no_gap(it, ERRORS)
    it.mend(0)
    expect_told(it, ERRORS, 2, 0)


@story()
def empty_store_during_an_incident(it: Scene) -> None:
    fail_after_a_backup(it, errors())
    restore(it, "empty")
    expect_told(it, ERRORS, 1, 1)
    it.apply(errors())
    expect_told(it, ERRORS, 2, 1)
    expect_no_gap(it, ERRORS)
    it.mend(0)
    expect_told(it, ERRORS, 2, 0)


def restore_during_a_restart(it: Scene) -> None:
    it.apply(sales(4.5))
    time.sleep(4)
    back_up(it)
    time.sleep(12)
    it.kill(it.sites[0])
    time.sleep(6)
    restore(it)
    expect_told(it, SALES, 0, 0)


@story()
def restore_during_a_restart_pages_no_low_total(it: Scene) -> None:
    restore_during_a_restart(it)
    it.start(it.sites[0])
    expect_told(it, SALES, 0, 0)


@story()
def outage_after_a_restore_during_a_restart(it: Scene) -> None:
    restore_during_a_restart(it)
    it.start(it.sites[0])
    sell(it, 0)
    expect_told(it, SALES, 1, 1, SETTLES_S + WINDOW_S)


@story()
def restore_while_the_webhook_refuses(it: Scene) -> None:
    fail_after_a_backup(it, errors())
    with refusing(it):
        restore(it)
        time.sleep(8)
        it.mend(0)
        time.sleep(SETTLES_S)
        it.lose_leader()
    expect_told(it, ERRORS, 2, 0)


@story(coordinators=3)
def webhook_misses_incidents_of_a_rule_that_is_then_removed(it: Scene) -> None:
    begin(it, errors('labels.team = "a"'))
    with refusing(it):
        for team in "bc":
            it.fail(0)
            time.sleep(6)
            it.lose_leader()
            it.apply(errors(f'labels.team = "{team}"'))
            it.mend(0)
            time.sleep(SETTLES_S)
        it.apply(sales(1))
        stop_all_coordinators(it)
        time.sleep(4)
    expect_told(it, ERRORS, 2, 0)


@story(coordinators=3)
def webhook_misses_the_end_of_a_rule_that_is_added_again(it: Scene) -> None:
    it.apply(errors())
    it.fail(0)
    expect_told(it, ERRORS, 1, 1)
    with refusing(it):
        it.apply(sales(1))
        it.lose_leader()
        it.apply(errors())
        time.sleep(6)
        stop_all_coordinators(it)
    expect_told(it, ERRORS, 2, 1)


@story(coordinators=3)
def leaders_are_paused_while_a_slow_webhook_has_their_pages(it: Scene) -> None:
    begin(it, errors())
    it.pages["webhook"].answers_after_s = 2
    for ever in (1, 2):
        for change in (it.fail, it.mend):
            taken = len(it.pages["webhook"].deliveries)
            change(0)
            deadline = it.now() + SETTLES_S
            while len(it.pages["webhook"].deliveries) == taken and it.now() < deadline:
                time.sleep(0.01)
            it.pause(it.cluster.leader(), 5)
            time.sleep(8)
        expect_told(it, ERRORS, ever, 0, 6)


def settle_slow_rules(it: Scene) -> None:
    """Their statuses last for seconds, so a new leader has some to inherit."""
    it.apply(errors(f'for = "{LEASE_S}s"'))
    time.sleep(4 * LEASE_S)
    it.expect_status(ERRORS, "SAFE")


@story(coordinators=3)
def no_safe_is_inherited_over_a_site_that_dies_with_the_leader(it: Scene) -> None:
    settle_slow_rules(it)
    for site, before_s in zip(it.sites, (0, 1, 2, 2.7)):
        it.kill(site)
        with never(it, ERRORS, "SAFE", LEASE_S + 0.1):
            time.sleep(before_s)
            it.lose_leader()
            time.sleep(2 * LEASE_S)
        it.start(site)
        time.sleep(3 * LEASE_S)
        it.expect_status(ERRORS, "SAFE")


@story(coordinators=3)
def no_safe_is_inherited_over_a_crossing_through_takeovers_in_a_row(it: Scene) -> None:
    settle_slow_rules(it)
    # One batch takes both values across.
    it.acme[0] = {"failed": 1000}
    with never(it, ERRORS, "SAFE", 3 * LEASE_S + 0.5):
        for _ in range(4):
            it.lose_leader()
            time.sleep(DEADLINE_S)
    it.expect_pages(ERRORS, 1, 1, 0)


@story(coordinators=3)
def leader_that_wakes_serves_no_old_safe(it: Scene) -> None:
    it.apply(errors())
    time.sleep(5)
    for ever, asleep_s in enumerate((3.6, 8), 1):
        leader = it.cluster.leader()
        leader.signal(signal.SIGSTOP)
        it.acme[0] = {"failed": 1000}
        with never(it, ERRORS, "SAFE", DEADLINE_S + 0.5):
            time.sleep(asleep_s)
            leader.signal(signal.SIGCONT)
            time.sleep(3)
        it.mend(0)
        it.expect_pages(ERRORS, ever, 0)


if __name__ == "__main__":
    sys.exit(stories.main())
