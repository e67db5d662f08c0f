# A site that restarted while nobody led is called missing, and its rule is late

**Open**, in part. The plan `restarted-site-is-missing-under-two-leaders` still fails under half of its timings.

**How it showed.** A site restarted while no coordinator led. The next leader called it missing although it answered at once, and lost the store before it could correct that. The leader after it
did the same, and SAFE came 0.75 s late.

**Cause.** A new leader gives a site that was missing 350 ms to answer. But a new process is believed only once the last one has left a probe unanswered for 350 ms, so it could never be in time. A probe
that is sent before the leader has its majority does not count either, and the next came 350 ms later.

**Fix.** When a new process speaks for a site that the leader has yet to hear, the site gets 700 ms more, once. Such a site is probed as soon as the leader has its majority.

**Test.** `a_new_leader_gives_a_restarted_site_the_time_to_be_believed`, in `sites/tests.rs`, which fails without the fix.

**Cost.** If that process is never believed, the leader's first UNCERTAIN for the site comes up to 700 ms later.

**What is left.** If the first leader loses the store before it has stored the new process, the second has to wait the 350 ms again, and its first status can be late. Passing the
belief on in the leader's view would mend that, and was not tried.
