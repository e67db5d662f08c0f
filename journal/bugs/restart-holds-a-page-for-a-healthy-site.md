# After a restart, a page waits for a healthy site

**Fixed.** A site that did not move the value no longer holds an incident whose movers are seen to be well. It was found by the story that replaced the test of [the upgrade's false page](upgrade-gap-pages-falsely.md).

**How it shows.** An entropy rule with `keep_firing_for` fires because of one site. Another site, whose sums never moved, goes missing. The failure ends just as the lone coordinator restarts.
The incident is still live 35 s later, although the data at hand are back and its `keep_firing_for` is 20 s. It ends once that site has returned.

**What was ruled out.** It is the same with and without the sites' marks in the store, and with and without a calm cut from before the incident.

**The test.** `an_incident_that_ends_while_no_leader_runs_does_not_wait_for_a_healthy_site`.
