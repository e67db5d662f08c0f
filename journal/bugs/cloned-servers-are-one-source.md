# Two servers with one host name are one source

**Open.** Found by a tester of the connectors, with `same-name-sources tail`.

**How it showed.** Two `tail`s had the same host name and path. One died in an incident, the rule was SAFE and its page resolved. ff81bee6 waited for no `tail` at all.

**Cause.** A source is known by that name.

**What was weighed.** A clone shares everything that outlasts a reboot. With the boot or the address in the name, every reboot would leave a dead source that must be retired. The site could tell two living ones apart by their states. That was not built.

**Test.** `two_shippers_of_one_name_are_each_waited_for` is expected to fail.
