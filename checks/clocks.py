"""Gives each site and coordinator a wall clock of its own, which can be stepped while it runs."""

import email.utils
import struct
import subprocess
import time
from pathlib import Path

import web


def install(cluster):
    """Restarts the nodes with clock.c preloaded."""
    library = cluster.directory / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock.c")], check=True)
    nodes = cluster.coordinators + cluster.sites
    for node in nodes:
        step_file = cluster.directory / f"{node.name}.clock"
        step_file.write_bytes(bytes(8))
        node.environment |= {"LD_PRELOAD": str(library), "CLOCK_STEP_FILE": str(step_file)}
    cluster.restart(nodes)


def set_step(node, seconds):
    with open(node.environment["CLOCK_STEP_FILE"], "r+b") as file:
        file.write(struct.pack("q", seconds))


def step_shown_by(node):
    """How far off the Date header of its answers is, or None if it gives none."""
    connection = web.connect(node.url, 2)
    try:
        connection.request("GET", "/healthz")
        return email.utils.parsedate_to_datetime(connection.getresponse().getheader("Date")).timestamp() - time.time()
    except web.NO_ANSWER:
        return None
