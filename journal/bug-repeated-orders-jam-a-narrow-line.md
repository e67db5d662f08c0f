# Orders that are sent again jam a narrow line, and healthy sites are then missing

**Open.** It came with [the fix for names on a dead direct link](bug-key-is-late-after-an-edit.md), `d8a325cc`, and is in no release.

**How it shows.** In seed 950147826, with no fault at all, three of five sites each get 150 failing keys of 1,000 random bytes, behind a line of 824 kbit/s. The line stays full for up to 20 s.
Healthy sites are called missing, and answers are 3 to 9 s late in the shrunk plan. In the seed itself a key stayed SAFE for 12 s past its deadline. Of 24 timings 10 fail, and none does at `c576ea75`.

**The cause.** A site on a full line is heard through a standby, just as one whose direct link has died. The leader then sends its large orders again, and that commit raised the bound on those from 48 KiB to 2 MiB for coordinators that are close together.
With the old bound all 24 timings pass. Switching off either of that commit's other two repeats leaves 8 failing.

**What is left to do.** Put `MAX_SHORT_DETOUR_BYTES` back to the old bound, or apply it only while the line is not full. The first may bring back the older bug, in which hundreds of keys were 1.4 s late, and that is the smaller harm.

**The test.** The plan `repeated-orders-jam-a-narrow-line`, which is marked as a known failure.
