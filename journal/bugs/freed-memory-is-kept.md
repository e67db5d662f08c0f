# Under waves of made-up keys, the coordinator's memory never stopped rising

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** After [resolved alerts were bounded](resolved-alerts-pile-up.md), waves of 20,000 made-up hosts still took a coordinator to 1,831 MiB in 105 waves, and it was still rising.

**Cause.** Nothing leaked: by the allocator's own count, no more than about 600 MiB were in use from the third wave to the last. The rest had been freed. glibc keeps a heap for each thread and gives back only its top,
and the work of a wave moves from thread to thread.

**Fix.** While it has over 1 GiB, a coordinator has glibc give back all free pages, at most every 10 s, and only if it has grown by 256 MiB since the last time. With the same call made every 5 s from outside the program, 220 waves ended at 945 MiB, and none ended above 1,168 MiB.
A debug build with the fix itself ended 60 waves at 1,052 MiB, and none above 1,498 MiB.

**Test.** `memory_that_was_freed_between_what_is_still_used_goes_back_to_the_system`, in `coordinator/src/memory.rs`.

**Cost.** Giving back took up to 0.23 s of one thread, during which it locks the heaps one after another. It is the project's only `unsafe` declaration. Limiting glibc to two heaps also helped, but would have every thread contend for them all the time.

**Review.** By reading, the call is sound, and is left out of builds without glibc. No such build was made.

**Can it stall the leader?** Every allocation was timed while the call ran, under waves of 40,000 names of mixed lengths, with 1.1 to 1.2 GiB resident. A call took 68 to 98 ms of processor time, and the protocol's thread waited at most 29 ms.
The time goes by the number of free blocks that lie between used ones, about 0.4 µs for each. In a heap of 2 GiB that was made for the purpose, with every second block freed, it took 0.3 s with blocks of 8 kB, 0.4 s with 1 kB,
and 8.7 s with 100 bytes. A second call took at least a quarter as long again, with nothing to give back.

So a real heap is far from the 2 s after which a stuck leader is replaced, but a large one would have paid every 10 s for nothing. That is why the call now waits for the process to grow. It was kept, since without it
made-up keys take a coordinator past its machine's memory.

A process that has grown by less than 256 MiB keeps what it has freed, so the price is that much more memory.

**Since then.** The program [uses mimalloc](../storms.md), which gives freed pages back by itself. The call to glibc and its `unsafe` declaration are gone. The test is now in `safezone/src/main.rs`.
