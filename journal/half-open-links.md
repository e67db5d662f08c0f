# Half-open links

**The problem.** Both standbys lost power and came back, and then the leader paused. No site was heard for 28 s. Sites spoke only to
the leader, whose kernel took every byte, and nobody who could reach them was left to ask them to test their other links.

So the site itself must touch a standby's link about once a lease. A calm site sends one message every 9 s, which is two packets with
TCP's acknowledgement. The costs below are counted from that, and not measured.

| Cure | Messages | Packets | Finds a dead link in |
|---|--:|--:|---|
| The leader acknowledges heartbeats | +100% | +50 to 100% | 9 s |
| TCP keep-alives on both idle links, every 10 s | 0 | +180% | 10 s |
| The same, within 5% | 0 | +5% | 6 minutes |
| Coordinators dial sites | 0 | 0 | Sites are behind NAT |
| **Heartbeats go through the standbys in turn** | **0** | **+3.9%** | **9 s for one link, and then the site tests all** |

The 3.9% is a keep-alive every 230 s on the link to the leader, which is now the idle one, so that NAT gateways keep it. Each heartbeat
also crosses one link between coordinators. A site that pushes sends one report in six that way. Urgent reports always go directly.

**What it costs in a fault.** A standby that is paused loses a report, and the leader probes for it. The site then sends that standby's next
report to the leader too, and its next ten if it loses another. Ten from the first time on [cost 5% under random loss](one-kernel.md#what-it-costs). When the leader loses a standby it asks every site, once, to test that link: two messages each. With a lease under 2 s there is no
room for a probe, and heartbeats go directly.

**On separate machines**, once, with the coordinators 30, 70 and 150 ms apart: both standbys lost power behind a partition, so that no site saw
a reset. The leader was frozen 2.6 s after they had been started again, for 28 s. Both served SAFE throughout the freeze, with no site missing.
