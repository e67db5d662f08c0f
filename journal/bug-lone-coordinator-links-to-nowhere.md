# A lone coordinator's pages linked to `0.0.0.0`

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** With `--listen 0.0.0.0:9000`, no `--peer` and no `--external-url`, every link in a page began with `http://0.0.0.0:9000`.

**The cause.** Without peers, a coordinator knows only the address on which it listens.

**The fix.** If that is every address, links have the machine's name. The fleet's name in Alertmanager does not change. `--external-url` is still needed if on-call cannot reach that name, as with a container.

**What it cost.** A leader whose store has lost an alert knows it in Alertmanager by its link. It no longer knows those that were sent before this upgrade, or under another name of the machine.

**The test.** `a_link_has_the_machines_name_in_place_of_every_address`.
