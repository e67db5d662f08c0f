# The target on the changed leader

**The question.** With a million customers under ten rules at 800 sites, [the last runs](every-site-restarts.md) left keyed rules without an answer for 7 to 330 s.
Since then the leader has been relieved of much of its work for holes, restarts, takeovers and storms, and each change was measured with at most 400 sites and a leader of one core.
Do those gains hold at the target, on a leader of eight cores? What does each phase wait for now? And if a million customers still break a promise, which is the largest number that does not?

One machine holds about a tenth of the target's load, and a leader's work grows with sites times keys. So this takes the 164 hosts of the earlier runs.
