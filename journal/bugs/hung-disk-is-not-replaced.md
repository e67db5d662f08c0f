# A hung disk stopped a pair whose members stayed ready

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** Nobody took over if the hang was met in `sources.json`, or if the active member's newest segment was deleted. A standby whose disk hung stayed ready.

**The cause.** Only two kinds of write were timed, in one slot that either cleared. A standby's readiness was set by a thread that was waiting for the disk.

**The fix.** One watchdog has every read and write that is under way, and both health and readiness ask it. A state that cannot be saved makes the member give way too.

**The test.** `pairs::files`, which hangs the disk at each file in turn.
