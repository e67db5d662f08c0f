# One site's large updates could stop each leader in turn

**Fixed.**

Found by a reviewer who tried to break the fix for [state that outgrows the line](state-outgrows-the-line.md).

**How it showed.** A hostile site announced large updates to a fleet with three coordinators, and sent them when it was asked. Each of two kinds was tried for 35 s.

| What it sent | Before | Now |
|---|---|---|
| 1 MB of empty DEFLATE blocks | 5 terms, and 503 for a rule with no groups | 1 term |
| 17 parts of 7 kB that each decode to 47 MB, all ended in one report | 4 terms, and 800 MiB at each coordinator | 1 term, and 116 MiB |

**Cause.** The leader decodes a part on the protocol's thread once its last piece has come. The [compression](state-outgrows-the-line.md) had a bound on what comes out, but an empty block gives nothing, takes ten bits, and has
its tables built all the same. And a site's link charges it for the memory that a message decodes to, but sees a piece only as bytes. That was so before parts were compressed, when each of the 17 took 108 kB, and they had the same effect.

**Fix.** A compressed part may have one block for each 4 KiB that it may grow to. A site's parts may decode to 48 MiB in 250 ms, as its messages may, and one that is malformed counts as that much.
While a site is further ahead than that, the piece that would end a part is dropped, and asked for again when its turn has come.

**Tests.** `a_part_of_many_empty_blocks_is_refused` and `small_parts_that_decode_to_much_are_taken_no_faster_than_such_messages`. The fuzz target `wire` now reads parts too.

**Cost.** An honest site whose parts take over 48 MiB at once waits for the rest. A hostile one can still keep the protocol's thread about a quarter busy.
