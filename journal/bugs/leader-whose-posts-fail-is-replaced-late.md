# A leader whose `POST` alone fails at a webhook is replaced late

**Partly fixed.** Two worlds give every coordinator the same answers: the webhook fails every `POST`, or only the leader's. The first must cost no failover, since a visitor can choose a key on which a receiver fails, and the second needs one at once. Only leading tells them apart, so each standby gets one turn after 20 s. No page is lost, and `SafezonePagesUndelivered` opens after 10 s. The test is `a_leader_whose_posts_alone_fail_at_a_webhook_gives_way_after_20_s`. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a reviewer who tried to break the fix for [a leader that cannot reach its receivers](leader-cannot-reach-receivers.md).

**How it shows.** Something between the leader and a receiver fails its `POST`, and lets its `HEAD` through as usual: a proxy's policy, a wrong secret, or a path that loses large packets. The standbys could page.

**The cause.** The coordinators compared their ways to a receiver by `HEAD` alone.

**What is fixed.** They probe Alertmanager with a `POST` of no alerts, padded to 4 KiB, so the leader gives way at once. A webhook can be posted nothing but pages, so there a coordinator goes by what became of its own.
If they are answered 401 or 407, or have all failed for 20 s, it gives way to a standby whose own have not. Each coordinator gets one such turn for as long as the trouble lasts.
`a_leader_whose_posts_alone_fail_at_alertmanager_gives_way` and `a_leader_whose_signature_a_webhook_refuses_gives_way_to_each_standby_once` show that.

**What it cost.** A webhook that answers `HEAD` and fails everyone's pages in those ways costs one failover for each standby.

**What was ruled out.** Giving way sooner would cost those failovers whenever a receiver has a bad few seconds. A standby could post the failing page itself, but that repeat could arrive after the leader's next page of the same alert, and undo it.
The same repeat could arrive after other rules' pages, and take the epoch back.

So the leader cannot tell this from a webhook that fails everyone, except by giving way. To be in time it would have to do that after a second of failures, and twice within 3 s if the first standby's fail too.
Any short outage of a webhook would then cost a failover, and so would one page that it answers with 500, whose key a visitor can choose. That would put statuses and Alertmanager's pages at risk, which this bug does not.

**The test.** `a_leader_whose_posts_alone_fail_at_a_webhook_gives_way_in_time` is expected to fail.
