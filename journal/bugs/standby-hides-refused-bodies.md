# A standby refused bodies, and nobody was told

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** Nine of ten bodies got 413 at the standby, while the rule stayed SAFE and the site showed nothing rejected. A member with no partner refused OTLP in the wrong encoding.

**The cause.** The standby answered by itself whenever it could not read a body, and its routes lacked the layer that encodes OTLP's refusals.

**The fix.** It passes on the request with the reason in place of the body, and the active member's code counts and answers it. With no active member the answer is 503. An active member of a8ed07c0 does not know that message. A tester found that such a body then got 503 after 6 s, so during an upgrade the standby still refuses it by itself, uncounted.

**The test.** `pairs::front`, which compares a standby's answers and counts with a lone site's.
