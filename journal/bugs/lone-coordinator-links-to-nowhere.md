# A lone coordinator's pages link to `0.0.0.0`

**Fixed.** A leader knows its own alerts in Alertmanager by their labels and no longer by their links, so the links have the machine's name again. The test is `a_lone_coordinator_that_listens_on_every_address_links_to_one_that_can_be_reached`. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** With `--listen 0.0.0.0:9000`, no `--peer` and no `--external-url`, every link in a page began with `http://0.0.0.0:9000`.

**The cause.** Without peers, a coordinator knows only the address on which it listens.

**What was tried.** In `65d48ada`, such links had the machine's name.

**Why it was undone.** A leader whose store has lost an alert knows it in Alertmanager by its link. A tester who tried to break the fix lost the store and brought the coordinator back under another name, as a new container has.
Nobody repeated the open page any more, so it would have lapsed after 15 minutes. `--external-url` gives links that work, and has no such flaw.

**The test.** `a_lone_coordinator_that_listens_on_every_address_links_to_one_that_can_be_reached` is expected to fail.
