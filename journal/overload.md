# Overload that feeds itself

## The problem

[With thousands of sites](bugs/thousands-of-sites-overload-the-leader.md) the simulated leader called healthy sites missing, and never recovered. In seed 102 of `bench-failovers --sites 10000 --missing 100`
6,375 sites were missing at the first cut, and all of them 1.4 s later, before any leader was lost. The checker calls that wrong, since it lasts for over a lease.
[Real machines](full-scale.md#10000-sites) had collapsed in the same way, and the bound of 1,000 probes in 350 ms had only slowed that down.

## The loops

| A message that waited in the leader's own queue | So |
|---|---|
| was 350 ms late | Its site was probed, and answered three more times |
| was 700 ms late | It renewed no lease, and its site was asked again |
| was 1.4 s late | Its site was missing, and had to join again |
| had a reading of a clock, as each answer to a probe does | The clock looked wrong, which cost two more messages |

The driver now tells the state machine how long its oldest unhandled message has waited. Probes, deadlines, timeliness and clocks go by the instant at which that one came.
A lease that is held still ends by the true time, since it is a promise. The daemon stamps a message as it is decoded, so time in a socket's buffer is not seen.

The other loop was between the coordinators. Each site sends one routine report in a heartbeat interval through a standby, keyed updates included, and every probe goes through both.
All that shared one connection with the pings, and it carries 250 kB/s over 70 ms with 1% loss. Sites beyond the first 25 are now relayed on 16 other connections.
Each carries an empty message every 250 ms, so that a dead one is found before it is needed. That is 128 messages a second from each of three coordinators, and none to a site.

| Not built | Why not |
|---|---|
| Send large routine reports directly, and test the standby's link with another message | It doubles a calm site's messages |
| Stop all probes while the queue is long | A lost packet would wait for the queue to drain, and one that never drains would hide a dead site |

