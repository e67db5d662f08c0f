# Nobody led while a standby had started without the store

**Fixed.** This covers `standby_starts_without_the_store` and the plan `standby-restarts-without-the-store`.

Found by the outside review of `010f926`.

**How it showed.** A standby started while it could not reach etcd. When the leader was then lost, the third coordinator had no majority, although it could reach both that standby and etcd.

**The cause.** The daemon read the store before it dialled or accepted any peer.

**The fix.** It waits 2 s for the store, and then votes without it. Until it has read the store it does not stand, takes the time only from a peer, and refuses sites, whose ids it cannot know.
The wait is what makes its vote safe. Its last process may have helped to begin a term that it has forgotten, and it must not confirm a leader of an earlier one. Such a leader steps down
after 1.5 s without a majority, and a majority without this coordinator includes one that knows of the later term.

**The tests.** The plan, and `a_standby_that_starts_without_the_store_lets_the_other_take_over`. The simulator's coordinators now start as the daemon does.

**The cost.** None. For its first 2 s such a standby still counts as lost.

**Review.** The argument for the wait was read again for a paused leader and for five coordinators, and no hole was found. Those cases were not run.
