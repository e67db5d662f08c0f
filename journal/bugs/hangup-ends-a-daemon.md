# SIGHUP ended a coordinator or a site without a line in its log

**Fixed.**

Found by the outside check in `checks/`.

**How it showed.** In one run of `checks/promises.py --trial lone-ambushes --seed 5101`, the coordinator did not come back from a pause, and its log had no panic. [An earlier run](../independent-check.md) of `lone-naps` had lost its
coordinator in the same way.

**Cause.** A coordinator that has started can end by itself in only two ways: by a panic, or on a damaged store. Both write to its log first, and neither can happen while it is paused. The kernel's log had no kill for lack of memory.
So it was a signal. The check had been started in the background. On that machine, a process that is paused gets SIGHUP when the shell that started its job ends, and the job's running processes do not.
That was reproduced with two `sleep` processes, and it fits this run, in which only the paused node was lost. The run did not record the exit status, so it is not proved.

**Fix.** A coordinator, a site and `tail` log SIGHUP and go on. A terminal that closes sends it too, and so do scripts that rotate logs or reload Prometheus. The check now records the exit status of a node that dies by itself.

**Test.** `operations::a_coordinator_and_a_site_live_through_a_hangup`.

**Cost.** A node that was started by hand outlives its terminal. `safezone local` and `demo` still end with theirs, and take their nodes with them.

**Attacked.** When the terminal of `safezone local` was closed, it and all of its nodes ended. A site whose own terminal was closed went on taking records, although it could no longer write its log lines, and SIGTERM then stopped it cleanly.
