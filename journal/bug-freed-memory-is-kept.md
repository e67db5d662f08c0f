# Under waves of made-up keys, the coordinator's memory never stopped rising

**Fixed.**

**How it showed.** After [resolved alerts were bounded](bug-resolved-alerts-pile-up.md), waves of 20,000 made-up hosts still took a coordinator to 1,831 MiB in 105 waves, and it was still rising.

**Cause.** Nothing leaked: by the allocator's own count, no more than about 600 MiB were in use from the third wave to the last. The rest had been freed. glibc keeps a heap for each thread and gives back only its top,
and the work of a wave moves from thread to thread.

**Fix.** While it has over 1 GiB, a coordinator has glibc give back all free pages every 10 s. With the same call made every 5 s from outside the program, 220 waves ended at 945 MiB, and none ended above 1,168 MiB.
A debug build with the fix itself ended 60 waves at 1,052 MiB, and none above 1,498 MiB.

**Test.** `memory_that_was_freed_between_what_is_still_used_goes_back_to_the_system`, in `coordinator/src/memory.rs`.

**Cost.** Giving back took up to 0.23 s of one thread, during which it locks the heaps one after another. It is the project's only `unsafe` declaration. Limiting glibc to two heaps also helped, but would have every thread contend for them all the time.

**Review.** By reading, the call is sound, and is left out of builds without glibc. No such build was made. Whether it can cost a leader its term is not settled: a standby takes over after 0.4 s of silence, which is longer than any call that was measured.
Three coordinators that shared three cores in a storm of 120,000 groups lost terms with the call and without it.
