# A site that restarted while nobody led was called missing, and its rule was late

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A site restarted while no coordinator led. The next leader called it missing although it answered at once, and lost the store before it could correct that. The leader after it
did the same, and SAFE came 0.75 s late.

**Cause.** A new leader gives a site that was missing 350 ms to answer. But a new process is believed only once the last one has left a probe unanswered for 350 ms, so it could never be in time. A probe
that is sent before the leader has its majority does not count either, and the next came 350 ms later. And if the first leader never stored the new process, the second had to wait all over again.

**Fix.** When a new process speaks for a site that the leader has yet to hear, the site gets 700 ms more, once. Such a site is probed as soon as the leader has its majority.
A process also says whether any leader has acknowledged it. If so, and the stored mark is from before its start, a new leader believes it without that wait, just as if the mark had been stored.

**Test.** `a_new_leader_gives_a_restarted_site_the_time_to_be_believed`, in `sites/tests.rs`, and the plan `restarted-site-is-missing-under-two-leaders`. Each fails without its part of the fix.

**Cost.** One bit in each report, in wire version 6. If a new process is never believed, the leader's first UNCERTAIN for the site comes up to 700 ms later.

**How it was attacked.** A reviewer read for a clone, or a hostile process, that says that it was acknowledged. It gains only the 350 ms: it must still be the only one with a link and be on time, its log is held against the mark,
and the site is in doubt as soon as the other process is heard.
