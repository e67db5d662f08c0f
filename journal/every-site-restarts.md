# The target, with pairs and a restart of every site

**The question.** [The third run](where-the-time-goes-after-the-mends.md) left healthy sites that a new leader called missing, and a quick rule that fell silent whenever sites restarted. Both have had a mend, which was tried only in the simulator.
Do the mends hold at 800 real sites with a million customers, also while every site restarts, and while pairs on two machines each lose a member? And of which kinds are the 4.7 messages for each site and second?

One machine holds about 100 such sites, so this takes the same 164 hosts. A rehearsal on one machine, with 24 sites, a pair and the same faults but for the power loss, broke no promise.
