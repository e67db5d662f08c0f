"""Short stories of ordinary operations and faults, on real processes. In most, one site is down throughout."""

import argparse
import multiprocessing
import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path

from scene import BATCH_S, CUSTOMERS, FIELDS, RECORDS, SETTLES_S, SITES, Scene, scene

Story = Callable[[Scene], None]
# Each has its number of coordinators, and the file in journal/bugs/ for which it is expected to fail.
STORIES: dict[str, tuple[Story, int, str]] = {}
ERRORS, SALES = "errors customer-errors", "sales customer-sales"
STORM = 1200
STORM_RULE = '[[rule]]\nname = "storm"\nvalue = "mean(failed)"\nby = ["customer"]\nabove = 0.02\n'
WITH_STATUS = FIELDS + 'status = { type = "number" }\n'


def story(coordinators: int = 1, known_issue: str = "") -> Callable[[Story], Story]:
    def add(function: Story) -> Story:
        STORIES[function.__name__] = function, coordinators, known_issue
        return function

    return add


def errors(options: str = "", value: str = "mean(failed)", above: float = 0.02) -> str:
    text = f'value = "{value}"\nabove = {above}\n{options}\n'
    return f'[[rule]]\nname = "errors"\n{text}[[rule]]\nname = "customer-errors"\nby = ["customer"]\n{text}'


def sales(sites: float = 3.5, options: str = "") -> str:
    """They fire below the traffic of so many sites."""
    rate, text = sites * RECORDS / BATCH_S, f'value = "rate(sold)"\n{options}\n'
    keyed = f'[[rule]]\nname = "customer-sales"\nby = ["customer"]\nwhere = "customer == \'acme\'"\nbelow = {rate / 4}\n'
    return f'[[rule]]\nname = "sales"\nbelow = {rate}\n{text}{keyed}{text}'


def begin(it: Scene, rules: str) -> None:
    it.apply(rules)
    time.sleep(4)
    it.kill(it.sites[SITES - 1])
    time.sleep(5)


def begin_failing(it: Scene, rules: str) -> None:
    begin(it, rules)
    it.fail(0)
    it.expect_pages(ERRORS, 1, 1)


def begin_held(it: Scene) -> None:
    begin_failing(it, errors())
    it.kill(it.sites[0])
    it.expect_pages(ERRORS, 1, 1, 8)


def back_up(it: Scene) -> None:
    lone = it.cluster.coordinators[0]
    it.kill(lone)
    lone.copy_disk()
    it.start(lone)


def restore(it: Scene, disk: str = "old") -> None:
    lone = it.cluster.coordinators[0]
    it.kill(lone)
    lone.replace_disk(disk)
    it.start(lone)


def restart_pages_nobody(it: Scene, meanwhile: Callable[[], None]) -> None:
    begin(it, sales())
    it.kill(it.sites[0])
    it.expect_pages(SALES, 0, 0, 6)
    meanwhile()
    it.expect_pages(SALES, 0, 0, 8)
    it.start(it.sites[0])
    it.expect_pages(SALES, 0, 0)


@story()
def restart_under_a_total(it: Scene) -> None:
    restart_pages_nobody(it, lambda: None)


@story(coordinators=3)
def failover_during_a_restart(it: Scene) -> None:
    restart_pages_nobody(it, it.lose_leader)


@story()
def new_limit_during_a_restart(it: Scene) -> None:
    restart_pages_nobody(it, lambda: it.apply(sales(3.4)))


@story()
def new_window_during_a_restart(it: Scene) -> None:
    restart_pages_nobody(it, lambda: it.apply(sales(options='window = "5s"')))


@story()
def empty_disk_under_a_total(it: Scene) -> None:
    begin(it, sales())
    it.kill(it.sites[0])
    it.sites[0].replace_disk("empty")
    it.start(it.sites[0])
    it.expect_pages(SALES, 0, 0)


def roll_coordinators(it: Scene) -> None:
    for node in it.cluster.coordinators:
        it.note(f"{node.name} restarts")
        it.cluster.restart([node])
        time.sleep(3)


def stop_all_coordinators(it: Scene) -> None:
    it.kill(*it.cluster.coordinators)
    it.start(*it.cluster.coordinators)


@story(coordinators=3)
def rolling_restart_and_edits_during_a_restart(it: Scene) -> None:
    def meanwhile() -> None:
        for sites in (3.4, 3.6):
            it.apply(sales(sites))
            roll_coordinators(it)
        stop_all_coordinators(it)

    restart_pages_nobody(it, meanwhile)


@story(coordinators=3)
def restart_together_with_the_leader(it: Scene) -> None:
    begin(it, sales())
    for site in it.sites[:3]:
        it.kill(site)
        it.lose_leader()
        time.sleep(10)
        site.replace_disk("empty")
        it.start(site)
        it.lose_leader()
        time.sleep(3)
    it.expect_pages(SALES, 0, 0)


def sell(it: Scene, sold: int) -> None:
    it.note(f"each record sells {sold}")
    it.usual["sold"] = sold


def outage_pages(it: Scene, before: Callable[[], None], wait_s: int = 0) -> None:
    """Sales stop everywhere while two sites are down, and come back."""
    begin(it, sales(2.5, f'for = "{wait_s}s"'))
    time.sleep(10)
    it.kill(it.sites[0])
    time.sleep(5)
    before()
    sell(it, 0)
    it.expect_pages(SALES, 1, 1, SETTLES_S + wait_s)
    before()
    it.expect_pages(SALES, 1, 1, 5)
    it.start(it.sites[0], it.sites[SITES - 1])
    sell(it, 1)
    it.expect_pages(SALES, 1, 0)


@story(coordinators=3)
def outage_after_a_takeover(it: Scene) -> None:
    outage_pages(it, it.lose_leader)


@story(coordinators=3)
def slow_outage_after_a_rolling_restart(it: Scene) -> None:
    outage_pages(it, lambda: roll_coordinators(it), wait_s=5)


@story(coordinators=3)
def second_absence_has_its_own_two_minutes(it: Scene) -> None:
    """The sites return with empty windows, which is a true dip until their shippers have caught up. The wait outlasts that."""
    it.apply(sales(options='for = "4s"'))
    time.sleep(15)
    it.kill(*it.sites[:2])
    time.sleep(95)
    it.start(*it.sites[:2])
    time.sleep(4)
    it.kill(*it.sites[:2])
    it.lose_leader()
    it.expect_pages(SALES, 0, 0, 45)


@story(coordinators=3)
def outage_under_a_rule_that_is_newer_than_an_absence(it: Scene) -> None:
    it.kill(it.sites[SITES - 1])
    time.sleep(5)
    it.apply(sales())
    it.expect_pages(SALES, 0, 0)
    sell(it, 0)
    it.expect_pages("sales", 1, 1)


@story(coordinators=3)
def outage_after_a_cold_start(it: Scene) -> None:
    outage_pages(it, lambda: stop_all_coordinators(it))


@story()
def outage_after_an_edit_and_a_restart(it: Scene) -> None:
    limits = iter((2.4, 2.6))

    def before() -> None:
        it.apply(sales(next(limits)))
        it.lose_leader()

    outage_pages(it, before)


@story(coordinators=3)
def site_that_has_grown_restarts_with_the_leader(it: Scene) -> None:
    """The sales move to one site, so its earlier sums would not keep the total up."""
    begin(it, sales(2.5))
    it.acme[0] = {"sold": 16}
    time.sleep(7)
    sell(it, 0)
    it.expect_pages(SALES, 0, 0, 25)
    it.kill(it.sites[0])
    it.lose_leader()
    it.expect_pages(SALES, 0, 0, 20)


def restart_after_an_outage(it: Scene, after_s: float) -> None:
    """The sums that were stored during the outage would not keep the total up."""
    begin(it, sales())
    it.start(it.sites[SITES - 1])
    sell(it, 0)
    it.expect_pages(SALES, 1, 1, 20)
    it.acme[0] = {"sold": 100}
    it.expect_pages(SALES, 1, 0, after_s)
    it.kill(*it.sites[:2])
    it.lose_leader()
    it.expect_pages(SALES, 1, 0, 20)


@story(coordinators=3)
def restart_soon_after_an_outage(it: Scene) -> None:
    restart_after_an_outage(it, 20)


@story(coordinators=3)
def restart_just_after_an_outage(it: Scene) -> None:
    restart_after_an_outage(it, 4.2)


@story(coordinators=3)
def death_pages_through_takeovers_and_edits(it: Scene) -> None:
    it.apply(sales())
    time.sleep(15)
    it.kill(*it.sites[:2])
    died = it.now()
    for sites in (3.4, 3.6, 3.5):
        time.sleep(15)
        it.lose_leader()
        time.sleep(15)
        it.apply(sales(sites))
    it.expect_pages(SALES, 0, 0, died + 115 - it.now())
    it.expect_pages(SALES, 1, 1, died + 120 + SETTLES_S - it.now())
    roll_coordinators(it)
    it.start(*it.sites[:2])
    it.expect_pages(SALES, 1, 0, SETTLES_S + 5)


@story(coordinators=3)
def one_page_through_rolling_restarts(it: Scene) -> None:
    begin_failing(it, errors())
    for above in (0.021, 0.022):
        it.apply(errors(above=above))
        roll_coordinators(it)
    it.expect_pages(ERRORS, 1, 1, 3)
    it.mend(0)
    roll_coordinators(it)
    it.expect_pages(ERRORS, 1, 0)


@story(coordinators=3)
def held_through_edits_and_failovers(it: Scene) -> None:
    begin_held(it)
    before = it.get("/v1/incidents")["incidents"]
    it.lose_leader()
    it.apply(errors('window = "5s"'))
    it.expect_pages(ERRORS, 1, 1, 5)
    it.apply(errors(value="mean(status >= 500)"), WITH_STATUS)
    it.lose_leader()
    it.expect_pages(ERRORS, 1, 1, 16)
    starts = [[(each["id"], each["started_at_unix_ms"]) for each in listed] for listed in (before, it.get("/v1/incidents")["incidents"])]
    it.expect(starts[0] == starts[1], f"the incidents have changed: {starts}")
    it.fail(1)
    it.expect_pages(ERRORS, 2, 1)
    it.mend(0)
    it.mend(1)
    it.start(it.sites[0])
    it.expect_pages(ERRORS, 2, 0)


@story()
def holder_is_retired(it: Scene) -> None:
    begin_held(it)
    it.administer("sites", "retire", "site-0")
    it.expect_pages(ERRORS, 1, 0, 7)


@story()
def holder_is_excused(it: Scene) -> None:
    begin_held(it)
    it.lose_leader()
    it.administer("sites", "maintenance", "site-0", "--for", "1h")
    it.expect_pages(ERRORS, 1, 0, 7)


@story()
def holder_returns_failing(it: Scene) -> None:
    """It has been away for longer than the window."""
    begin_held(it)
    it.lose_leader()
    time.sleep(5)
    it.start(it.sites[0])
    it.expect_pages(ERRORS, 1, 1)


@story()
def holder_returns_failing_on_an_empty_disk(it: Scene) -> None:
    begin_held(it)
    it.sites[0].replace_disk("empty")
    it.start(it.sites[0])
    it.expect_pages(ERRORS, 1, 1)


def pages_anew(it: Scene, meanwhile: Callable[[], None], away: list[int], longer_s: int = 0) -> None:
    """Site 1 fails while an incident waits for site 0. In the end those that are `away` come back well."""
    it.fail(1)
    meanwhile()
    it.expect_pages(ERRORS, 2, 1, SETTLES_S + longer_s)
    it.mend(0)
    it.mend(1)
    it.start(*(it.sites[site] for site in away))
    it.expect_pages(ERRORS, 2, 0, SETTLES_S + longer_s)


@story()
def bystander_returns_as_another_site_fails(it: Scene) -> None:
    begin_held(it)
    pages_anew(it, lambda: it.start(it.sites[SITES - 1]), [0])


@story(coordinators=3)
def bystander_and_leader_restart_as_another_site_fails(it: Scene) -> None:
    begin_held(it)
    pages_anew(it, lambda: it.cluster.restart([it.sites[2], it.cluster.leader()]), [0])


def one_of_two_holders_returns(it: Scene, meanwhile: Callable[[], None]) -> None:
    it.fail(2)
    begin_failing(it, errors())
    it.kill(it.sites[0], it.sites[2])
    it.mend(2)
    it.expect_pages(ERRORS, 1, 1, 10)
    it.sites[2].start()
    pages_anew(it, meanwhile, [0])


@story()
def one_holder_returns_well_as_another_site_fails(it: Scene) -> None:
    one_of_two_holders_returns(it, lambda: None)


@story(coordinators=3)
def one_holder_returns_well_to_a_new_leader(it: Scene) -> None:
    one_of_two_holders_returns(it, it.lose_leader)


@story(coordinators=3)
def another_site_fails_under_both_waits(it: Scene) -> None:
    begin(it, errors('for = "4s"\nkeep_firing_for = "4s"\nrecover_at = 0.01'))
    it.fail(0)
    it.expect_pages(ERRORS, 1, 1, SETTLES_S + 4)
    it.kill(it.sites[0])
    it.expect_pages(ERRORS, 1, 1, 14)
    pages_anew(it, it.lose_leader, [0], 7)


@story(coordinators=3)
def failing_site_keeps_crashing(it: Scene) -> None:
    begin_failing(it, errors())
    for down_s, up_s in ((8, 0.5), (4, 2), (8, 1), (1, 4), (8, 0)):
        it.kill(it.sites[0])
        time.sleep(down_s)
        it.start(it.sites[0])
        time.sleep(up_s)
    it.lose_leader()
    it.expect_pages(ERRORS, 1, 1)


@story(coordinators=3)
def holder_returns_failing_as_the_leader_dies(it: Scene) -> None:
    begin_failing(it, errors())
    for after_s in (0, 0.05, 0.1, 0.2, 0, 0.4):
        it.kill(it.sites[0])
        time.sleep(8)
        it.start(it.sites[0])
        time.sleep(after_s)
        it.lose_leader()
        time.sleep(3)
    it.expect_pages(ERRORS, 1, 1, 3)


@story()
def failing_site_is_paused(it: Scene) -> None:
    begin_failing(it, errors())
    it.pause(it.sites[0], 10)
    it.expect_pages(ERRORS, 1, 1)


@story()
def failure_moves_and_goes_dark(it: Scene) -> None:
    begin_failing(it, errors())
    it.fail(1)
    it.mend(0)
    it.expect_pages(ERRORS, 1, 1)
    it.kill(it.sites[1])
    it.expect_pages(ERRORS, 1, 1, 8)
    it.lose_leader()
    it.expect_pages(ERRORS, 1, 1)


@story(coordinators=3)
def failure_moves_and_goes_dark_with_the_leader(it: Scene) -> None:
    begin_failing(it, errors())
    it.fail(1)
    it.mend(0)
    it.expect_pages(ERRORS, 1, 1)
    it.kill(it.sites[1])
    it.lose_leader()
    it.expect_pages(ERRORS, 1, 1)


@story()
def failure_spreads_to_a_site_that_goes_dark(it: Scene) -> None:
    begin_failing(it, errors())
    it.fail(1)
    time.sleep(SETTLES_S)
    it.kill(it.sites[1])
    time.sleep(6)
    it.lose_leader()
    time.sleep(6)
    it.mend(0)
    it.expect_pages(ERRORS, 1, 1)


@story()
def bystander_dies_as_the_failure_ends(it: Scene) -> None:
    begin_failing(it, errors())
    it.mend(0)
    time.sleep(2)
    it.kill(it.sites[1])
    it.lose_leader()
    it.expect_pages(ERRORS, 1, 0)


def serve(it: Scene, site: int, failed: int, customers: int = STORM) -> None:
    it.more[site] = b"".join(b'{"customer":"%d","failed":%d}\n' % (nth, failed) for nth in range(customers))


def storm_resolves(it: Scene, sites: int, meanwhile: Callable[[], None]) -> None:
    """The first so many sites serve the storm's customers, and only the first of all fails."""
    begin(it, STORM_RULE)
    for site in range(sites):
        serve(it, site, 0)
    time.sleep(7)
    serve(it, 0, 1)
    it.expect_pages("storm", STORM, STORM)
    it.kill(it.sites[3])
    time.sleep(6)
    meanwhile()
    serve(it, 0, 0)
    it.expect_pages("storm", STORM, 0, SETTLES_S + 5)


@story()
def bystander_dies_in_a_storm(it: Scene) -> None:
    storm_resolves(it, 3, lambda: None)


@story()
def bystander_and_leader_die_in_a_storm(it: Scene) -> None:
    storm_resolves(it, 4, it.lose_leader)


@story(coordinators=3)
def culprit_of_a_storm_dies_with_the_leader(it: Scene) -> None:
    begin(it, STORM_RULE)
    for site in range(3):
        serve(it, site, 0)
    time.sleep(7)
    serve(it, 0, 1)
    time.sleep(5)
    it.kill(it.sites[0])
    it.lose_leader()
    it.expect_pages("storm", STORM, STORM, 3 * SETTLES_S)


def needed_culprit_dies(it: Scene, culprits: int, value: str, above: float, after_the_first: Callable[[], None] = lambda: None) -> None:
    """The value is across only with all of them."""
    begin(it, errors("where = \"customer == 'acme'\"", value, above))
    for site in range(culprits):
        it.fail(site)
        time.sleep(6)
        if site == 0:
            after_the_first()
    it.expect_pages(ERRORS, 1, 1)
    it.kill(it.sites[0])
    it.lose_leader()
    it.expect_pages(ERRORS, 1, 1)
    it.lose_leader()
    it.start(it.sites[0])
    it.expect_pages(ERRORS, 1, 1)
    for site in range(culprits):
        it.mend(site)
    it.expect_pages(ERRORS, 1, 0)


@story(coordinators=3)
def first_of_two_culprits_dies_with_the_leader(it: Scene) -> None:
    needed_culprit_dies(it, 2, "mean(failed)", 0.36)


@story()
def first_of_three_culprits_of_a_total_dies_with_the_leader(it: Scene) -> None:
    needed_culprit_dies(it, 3, "rate(failed)", 2.5 * RECORDS / BATCH_S / len(CUSTOMERS))


@story()
def culprit_from_before_a_takeover_dies_with_the_next_leader(it: Scene) -> None:
    needed_culprit_dies(it, 3, "rate(failed)", 2.5 * RECORDS / BATCH_S / len(CUSTOMERS), it.lose_leader)


@story()
def maintenance_moves_on_to_the_next_site(it: Scene) -> None:
    it.apply(errors() + sales(1))
    it.fail(0)
    it.expect_pages(ERRORS, 1, 1)
    before = max(it.get(f"/v1/rules/{rule}")["epoch"] for rule in f"{ERRORS} {SALES}".split())
    for site in it.sites[1:4]:
        it.administer("sites", "maintenance", site.name, "--for", "1m")
        it.pause(site, 8)
        time.sleep(4)
    doubts = [change for change in it.changes_after(before) if change["status"] == "UNCERTAIN"]
    it.expect(not doubts, f"maintenance should make nothing UNCERTAIN: {doubts[:1]}")


def resolves_in_a_flood(it: Scene, meanwhile: Callable[[], None], before: Callable[[], None] = lambda: None) -> None:
    begin(it, errors())
    it.pages["webhook"].answers_after_s = 0.2
    serve(it, 1, 1, 10_000)
    time.sleep(5)
    it.fail(0)
    before()
    time.sleep(SETTLES_S)
    own = [page for page in it.pages["webhook"].all if page.alert == ("customer-errors", "acme")]
    it.expect(len(own) == 1, f"acme should have had one page: {own}")
    it.mend(0)
    meanwhile()
    time.sleep(SETTLES_S)
    it.expect(all(page.resolved < it.now() for page in own), "its resolution waits behind the flood")


@story()
def resolution_goes_past_a_flood(it: Scene) -> None:
    resolves_in_a_flood(it, lambda: None)


@story()
def resolution_goes_past_a_flood_that_ends_with_it(it: Scene) -> None:
    def end_in_one_cut() -> None:
        it.more[1] = b""
        it.pause(it.cluster.coordinators[0], 7)

    resolves_in_a_flood(it, end_in_one_cut)


def storm_pages_once(it: Scene, fault: Callable[[], None]) -> None:
    """The faults come while the webhook has a backlog, first of pages and then of resolutions."""
    begin(it, STORM_RULE)
    it.pages["webhook"].answers_after_s = 0.004
    for failed in (1, 0):
        serve(it, 0, failed, 3 * STORM)
        for _ in range(4):
            time.sleep(4)
            fault()
        # The receiver sets the pace, so the backlog may last for as long as pages keep coming.
        taken = 0
        while taken < (taken := len(it.pages["webhook"].deliveries)) < 12 * STORM:
            time.sleep(3)
        it.expect_pages("storm", 3 * STORM, 3 * STORM * failed, 0)


@story(coordinators=3)
def storm_through_takeovers(it: Scene) -> None:
    storm_pages_once(it, it.lose_leader)


@story(coordinators=3)
def storm_through_pauses(it: Scene) -> None:
    storm_pages_once(it, lambda: it.pause(it.cluster.leader(), 1.5))


@story(coordinators=3)
def incident_goes_past_a_flood_through_takeovers(it: Scene) -> None:
    resolves_in_a_flood(it, it.lose_leader, it.lose_leader)


@story(coordinators=3)
def outage_after_a_takeover_beside_many_alerts(it: Scene) -> None:
    """Only site 1 has the customers that sell nothing, so the site that is down is a small one."""
    it.pages["webhook"].answers_after_s = 0.2
    it.more[1] = b"".join(b'{"customer":"%d","sold":0}\n' % nth for nth in range(11_000))
    it.apply('[[rule]]\nname = "sales"\nvalue = "rate(sold)"\nby = ["customer"]\nbelow = 500\n')
    time.sleep(20)
    it.kill(it.sites[SITES - 1])
    time.sleep(15)
    it.lose_leader()
    it.acme = [{"sold": 0} for _ in it.sites]
    time.sleep(SETTLES_S)
    listed = it.get("/v1/incidents?rule=sales&group.customer=acme")
    it.expect(listed and len(listed["incidents"]) == 1, f"acme should have one incident: {listed}")


@story()
def restore_during_an_incident(it: Scene) -> None:
    begin_failing(it, errors())
    back_up(it)
    time.sleep(6)
    restore(it)
    # The store no longer knows that the failure began after the dead site had left, so that site may explain it.
    time.sleep(SETTLES_S)
    for name, pages in it.pages.items():
        it.expect([page.resolved > it.now() for page in pages.all] == [True, True], f"{name} should hold only the old pages: {pages.all}")
    it.start(it.sites[SITES - 1])
    # It may have ended and begun again since the backup, so a new incident takes its place.
    it.expect_pages(ERRORS, 2, 1)


@story()
def restore_as_an_incident_ends(it: Scene) -> None:
    begin_failing(it, errors('keep_firing_for = "5s"'))
    back_up(it)
    it.mend(0)
    time.sleep(6)
    restore(it)
    # The store no longer knows that the dead site is healthy.
    time.sleep(SETTLES_S + 5)
    it.expect(all(page.resolved > it.now() for pages in it.pages.values() for page in pages.all), "a page has ended before each site was heard")
    it.start(it.sites[SITES - 1])
    it.expect_pages(ERRORS, 1, 0, SETTLES_S + 5)


@story()
def restore_after_an_incident(it: Scene) -> None:
    begin_failing(it, errors())
    back_up(it)
    it.mend(0)
    it.expect_pages(ERRORS, 1, 0)
    restore(it)
    time.sleep(8)
    it.administer("store", "confirm")
    it.expect_pages(ERRORS, 1, 0, 7)
    it.fail(1)
    it.expect_pages(ERRORS, 2, 1)
    it.mend(1)
    it.expect_pages(ERRORS, 2, 0)


@story()
def incident_after_a_restore(it: Scene) -> None:
    begin(it, errors('for = "2s"'))
    back_up(it)
    time.sleep(6)
    restore(it)
    time.sleep(6)
    it.fail(1)
    it.expect_pages(ERRORS, 1, 1)
    it.lose_leader()
    it.mend(1)
    it.expect_pages(ERRORS, 1, 0)


@story()
def incident_ends_during_a_long_stop(it: Scene) -> None:
    begin_failing(it, errors('for = "4s"'))
    it.kill(*it.cluster.coordinators)
    it.mend(0)
    time.sleep(SETTLES_S)
    it.start(*it.cluster.coordinators)
    it.expect_pages(ERRORS, 1, 0)
    it.fail(1)
    it.expect_pages(ERRORS, 2, 1)


@story()
def new_field_is_taken_back(it: Scene) -> None:
    begin_failing(it, errors('for = "4s"'))
    for _ in range(2):
        it.apply(errors('for = "4s"', "mean(status >= 500)"), WITH_STATUS)
        it.kill(it.sites[0])
        it.start(it.sites[0])
        time.sleep(2)
        it.apply(errors('for = "4s"'))
        time.sleep(2)
    it.expect_pages(ERRORS, 1, 1)
    it.start(it.sites[SITES - 1])
    it.mend(0)
    it.expect_pages(ERRORS, 1, 0, SETTLES_S + 3)
    it.expect_status(ERRORS, "SAFE")


@story()
def failure_begins_before_a_switch(it: Scene) -> None:
    it.apply(errors('for = "10s"'))
    time.sleep(9)
    it.apply(errors('for = "10s"', "mean(status >= 500)"), WITH_STATUS.replace('failed = { type = "number" }\n', ""))
    it.fail(0)
    it.expect_pages(ERRORS, 0, 0, 10)
    it.expect_pages(ERRORS, 1, 1, 9)


@story()
def held_rule_is_removed_and_added(it: Scene) -> None:
    begin_held(it)
    it.apply(sales(1))
    it.expect_pages(ERRORS, 1, 0, 5)
    it.apply(errors())
    it.expect_pages(ERRORS, 1, 0, 5)
    it.start(it.sites[0])
    it.expect_pages(ERRORS, 2, 1)


def limited_by(table: str) -> str:
    return f'[[rule]]\nname = "tiers"\nby = ["customer"]\nvalue = "mean(failed)"\ntable = "{table}"\nabove = {{ column = "limit" }}\n'


@story(coordinators=3)
def table_is_missing(it: Scene) -> None:
    def set_limit(limit: float) -> None:
        path = it.cluster.directory / "limits.csv"
        path.write_text(f"customer,limit\nacme,{limit}\nbolt,0.5\n")
        it.administer("tables", "apply", "limits", str(path))

    it.apply(limited_by("limits"))
    it.fail(0)
    it.expect_pages("tiers", 0, 0, 7)
    it.expect_status("tiers", "UNCERTAIN")
    it.kill(it.sites[SITES - 1])
    set_limit(0.02)
    it.expect_pages("tiers", 1, 1, 7)
    it.apply(limited_by("typo"))
    it.expect_pages("tiers", 1, 1, 7)
    it.lose_leader()
    it.expect_pages("tiers", 1, 1, 7)
    it.apply(limited_by("limits"))
    it.expect_pages("tiers", 1, 1, 7)
    set_limit(0.9)
    it.lose_leader()
    it.expect_pages("tiers", 1, 0, 7)
    set_limit(0.1)
    it.lose_leader()
    it.expect_pages("tiers", 2, 1, 7)


@story(coordinators=3)
def customers_have_their_own_limits_and_owners(it: Scene) -> None:
    """A quarter of every customer's records fail. The last one has no row."""
    begin(it, limited_by("limits") + 'labels = { team = "{{ $row.owner }}" }\n')
    it.more[0] = b"".join(b'{"customer":"%s","failed":1}\n' % name.encode() for name in CUSTOMERS) * (RECORDS // 3)
    path, ever = it.cluster.directory / "limits.csv", 0
    firing: set[str] = set()
    for limits in ((0.1, 0.4, 0.6), (0.15, 0.05, 0.4), (0.5, 0.15, 0.1), (0.1, 0.4, 0.6), (0.4, 0.5, 0.6)):
        path.write_text("customer,limit,owner\n" + "".join(f"{name},{limit},team-{name}\n" for name, limit in zip(CUSTOMERS, limits)))
        it.administer("tables", "apply", "limits", str(path))
        it.lose_leader()
        across = {name for name, limit in zip(CUSTOMERS, limits) if limit < 0.25}
        ever, firing = ever + len(across - firing), across
        it.expect_pages("tiers", ever, len(firing), 7)
        for receiver, pages in it.pages.items():
            held = [dict(labels) for labels, page in pages.latest.items() if page.resolved > it.now()]
            owners = {labels["customer"]: labels.get("team") for labels in held}
            it.expect(owners == {name: f"team-{name}" for name in firing}, f"{receiver} should page the owners of {firing}: {owners}")


@story()
def loss_is_accepted(it: Scene) -> None:
    it.apply(errors('window = "30d"'))
    time.sleep(5)
    for _ in range(2):
        it.expect_status(ERRORS, "SAFE")
        it.kill(it.sites[0], it.sites[1])
        it.sites[0].replace_disk("empty")
        it.start(it.sites[0])
        time.sleep(5)
        it.administer("sites", "accept-loss", "site-0")
        time.sleep(2)
        it.expect_status(ERRORS, "UNCERTAIN")
        it.kill(it.sites[0])
        it.start(it.sites[0], it.sites[1])
        it.lose_leader()
        time.sleep(7)
    it.expect_status(ERRORS, "SAFE")
    it.kill(it.sites[0])
    it.sites[0].replace_disk("empty")
    it.start(it.sites[0])
    it.expect_pages(ERRORS, 0, 0, 7)
    it.expect_status(ERRORS, "UNCERTAIN")


def tell(name: str, binary: Path, out: Path) -> bool:
    function, coordinators, known_issue = STORIES[name]
    (out / name).mkdir(parents=True)
    with scene(binary, out / name, coordinators) as it:
        function(it)
    print(f"{name}: {'BROKEN' if it.complaints else 'kept'}{known_issue and f', and is expected to fail for {known_issue}'}", *it.complaints, sep="\n  ", flush=True)
    if not it.complaints:
        shutil.rmtree(out / name)
    return bool(it.complaints) == bool(known_issue)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder, for the records of the stories that fail")
    parser.add_argument("--binary", type=Path, default=Path("target/release/safezone"))
    parser.add_argument("--story", action="append", choices=STORIES, help="only these; may be repeated")
    parser.add_argument("--jobs", type=int, default=8, help="how many run at once; a core is enough for four")
    args = parser.parse_args()
    with multiprocessing.Pool(args.jobs) as pool:
        told = []
        for name in args.story or STORIES:
            told.append(pool.apply_async(tell, (name, args.binary.resolve(), args.out.resolve())))
            time.sleep(1)  # Clusters that start together could choose the same free ports.
        pool.close()
        pool.join()
    return int(not all(each.get() for each in told))


if __name__ == "__main__":
    sys.exit(main())
