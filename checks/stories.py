"""Short stories of ordinary operations and faults, on real processes. In most, one site is down throughout."""

import argparse
import multiprocessing
import shutil
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from scene import BATCH_S, FIELDS, RECORDS, SETTLES_S, SITES, Scene, scene

Story = Callable[[Scene], None]
# Each has its number of coordinators.
STORIES: dict[str, tuple[Story, int]] = {}
ERRORS, SALES = "errors customer-errors", "sales customer-sales"
STORM = 1200
WITH_STATUS = FIELDS + 'status = { type = "number" }\n'


def story(coordinators: int = 1) -> Callable[[Story], Story]:
    def add(function: Story) -> Story:
        STORIES[function.__name__] = function, coordinators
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


@story()
def failing_site_is_paused(it: Scene) -> None:
    begin_failing(it, errors())
    it.sites[0].signal(signal.SIGSTOP)
    time.sleep(10)
    it.sites[0].signal(signal.SIGCONT)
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


def storm_resolves(it: Scene, sites: int, meanwhile: Callable[[], None]) -> None:
    """The first so many sites serve the storm's customers, and only the first of all fails."""
    begin(it, '[[rule]]\nname = "storm"\nvalue = "mean(failed)"\nby = ["customer"]\nabove = 0.02\n')

    def serve(site: int, failed: int) -> None:
        it.more[site] = b"".join(b'{"customer":"%d","failed":%d}\n' % (nth, failed) for nth in range(STORM))

    for site in range(sites):
        serve(site, 0)
    time.sleep(7)
    serve(0, 1)
    it.expect_pages("storm", STORM, STORM)
    it.kill(it.sites[3])
    time.sleep(6)
    meanwhile()
    serve(0, 0)
    it.expect_pages("storm", STORM, 0, SETTLES_S + 5)


@story()
def bystander_dies_in_a_storm(it: Scene) -> None:
    storm_resolves(it, 3, lambda: None)


@story()
def bystander_and_leader_die_in_a_storm(it: Scene) -> None:
    storm_resolves(it, 4, it.lose_leader)


@story()
def restore_during_an_incident(it: Scene) -> None:
    begin_failing(it, errors())
    back_up(it)
    time.sleep(6)
    restore(it)
    # It may have ended and begun again since the backup, so a new incident takes its place.
    it.expect_pages(ERRORS, 2, 1, adopted=1)


@story()
def restore_as_an_incident_ends(it: Scene) -> None:
    begin_failing(it, errors('keep_firing_for = "5s"'))
    back_up(it)
    it.mend(0)
    time.sleep(6)
    restore(it)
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
    begin(it, errors('for = "10s"'))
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
    function, coordinators = STORIES[name]
    (out / name).mkdir(parents=True)
    with scene(binary, out / name, coordinators) as it:
        function(it)
    print(f"{name}: {'BROKEN' if it.complaints else 'kept'}", *it.complaints, sep="\n  ", flush=True)
    if not it.complaints:
        shutil.rmtree(out / name)
    return not it.complaints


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
