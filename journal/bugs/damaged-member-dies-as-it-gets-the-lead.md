# A damaged member that died as it got the lead needed `accept-loss`

It was a known issue, which had been found by reading the code.

**The cause.** The store had made its disk the only one in the set. At its next start it had not heard that, found the damage again, and took a new id, so the set listed no disk that existed.

**The fix.** A directory that is only damaged, and no copy, takes its id back when it hears that the set lists nothing else. That is how it would have started had it heard in time.

**The test.** The model no longer allows an operator after two bad disks unless the store has been restored.

**Still open.** After a restore beside a dead member, the other needs `accept-loss`, which now costs it nothing that it has. In one history the dead member had been made the only one, in the part of the store that is lost, and took batches. In the other it just died.
The survivor and the restored store are the same in both.
