# A calm fleet was asked for all its keys, and that deposed the leader

**Fixed.**

Found by a run of the backtest's suite.

**How it showed.** Under 1% loss, with the coordinators 70 ms apart, the suite's row `customers-calm` rose from 36 to 306 bytes for each site and second. A standby took over 8 s after the start, with no fault.

**Causes.** There were two.

- When a rule starts, thousands of healthy keys are open until the largest sites lend. The policy waited 2.8 s for those floors. But since [open keys are cut at once](restart-puts-off-a-slow-alert.md),
  the kernel asked for them itself after 350 ms. One lost packet was thus enough to send every site 40 kB of names, and have it push all those keys.
- A site that has lost a packet is probed on every route, and is often heard through a standby first. The next order followed that way, however large. On a long and lossy link between the coordinators,
  a few such orders hold up the leader's heartbeats for longer than a standby waits.

**Fix.** The kernel and the policy now share one patience, `Monitor::patience_ms`. In the first round of a new keyed rule with a long `for` it is a third of the heartbeat interval, up to 2.8 s. It is used only while new lenders are awaited and over an eighth of the keys are open.
The large orders of such a rule keep to the direct link until a site has been heard only through standbys for 700 ms.

| `customers-calm`, 100 sites, seed 1 | Messages | Bytes | With loss: messages | Bytes |
|---|--:|--:|--:|--:|
| `010f926` | 0.125 | 33 | 0.136 | 36 |
| `928f132` | 0.123 | 44 | 0.187 | 306 |
| With this fix, and compressed parts | 0.123 | 42 | 0.142 | 50 |

**What failed.** Waiting for the very last lender gave 33 and 36 bytes, but 0.140 and 0.152 messages, which misses the row's target. The keys that are covered last have the thinnest margins, and each then cost a query when it opened.

**Cost.** The row was not run at 800 sites. In a new rule's first round, a site's restart can lose the first tick of a wait for up to 2.8 s, where it was 0.35 s.
If the leader really has been cut off from a site, a slow rule's large order in those 700 ms is lost, and is sent again after 1.4 s.

**Review.** The fix was too wide in both parts. At first the long patience held in every round, so a storm lost its first tick, and fired a heartbeat later, if one new lender was slow and another site restarted.
`a_storm_keeps_its_first_tick_although_a_new_lender_is_slow_and_another_site_restarts` fails without the limit to a new rule. And fetches and the orders of every rule kept to the direct link,
which [made keys late](keys-recovery-is-late-after-an-edit-and-a-stall.md). The table was measured again with both narrowed. The eighth changes only traffic, and only the suite's row guards it.

**Tests.** `calm_keys_are_not_asked_for_while_lenders_are_slow` and `a_large_order_does_not_go_through_a_standby_for_one_lost_packet`. Both fail without the fix.
