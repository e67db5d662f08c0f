# A reader filled a standby's memory with request bodies

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** 1,000 connections each sent `GET /v1/sites` with all but the last byte of a 2 MB body. The standby went from 20 MiB to 1,962 MiB, and its 4,096 connections allow four times that.

**Cause.** A standby reads the whole body of a call before it passes the call on to the leader.

**Fix.** No call of a reader has a body, so any that it sends is dropped unread. The standby now stays at 21 MiB.

**Test.** `readers::a_standby_holds_no_body_for_a_reader`.

**Cost.** None.
