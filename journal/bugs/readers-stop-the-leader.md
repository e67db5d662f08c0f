# A crowd of readers had each leader in turn replaced

**Fixed.** Its reproduction is `readers_stop_the_leader`.

Found by the outside review of `010f926`.

**How it showed.** 1,500 connections asked for `/v1/coverage` of 800 sites and 100 rules. Each leader missed its heartbeats, and the page was late or never came.

**Cause.** Each call had the protocol's thread describe every site, and a step waited for all the calls that were queued. Beside that, the calls filled both threads that serve statuses and events, and listing many groups held the lock that a commit needs.

**Fix.** One question to the protocol's thread answers everyone who asked before it, and none is put for a caller who has left. All calls but a rule's status, the leader's name and open streams take turns on one thread (`api/turns.rs`). A list of groups is made from a snapshot, with no lock held.

**Test.** `readers::a_crowd_that_asks_about_every_site_under_every_rule_delays_no_alert`.

**Cost.** Those calls have one thread where they had two. A crowd still makes other readers of them wait, since they all hold the same token and cannot be told apart.

**Review.** A leader was paused for ten lengths from 0.1 s to 1.9 s, to see whether heartbeats that are sent for it on waking hold up a takeover. A standby served each crossing within 1 s.
