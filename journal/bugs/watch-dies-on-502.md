# Behind a proxy, one dead replica ended `watch` and failed `status`

**Fixed.** `010f926` has the same code.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** Each replica in `--url` was behind nginx, and one was stopped. `watch` exited with 1 when it asked that one's proxy, and `status` failed, although the other two were serving.

**The cause.** Of all answers, the client took only 503 as a reason to ask again. For the same reason, an edit that got a proxy's 504 was reported as refused, although it may have been made.

**The fix.** A 502 or a 504 is treated like a replica that cannot be reached. No coordinator gives either. Every attempt at an edit has the same key, so it is still made once.

**What it cost.** A command whose only proxy answers 502 fails after 10 s, and not at once.

**The test.** `a_proxy_whose_replica_is_dead_is_passed_over`.
