# Orders that are sent again jam a narrow line, and healthy sites are then missing

**Fixed.** It came with [the fix for names on a dead direct link](key-is-late-after-an-edit.md), `d8a325cc`, and is in no release.

Found by a sweep of the simulator.

**How it shows.** In seed 950147826, with no fault at all, three of five sites each get 150 failing keys of 1,000 random bytes, behind a line of 824 kbit/s. The line stays full for up to 20 s.
Healthy sites are called missing, and answers are 3 to 9 s late in the shrunk plan. In the seed itself a key stayed SAFE for 12 s past its deadline. Of 24 timings 10 fail, and none does at `c576ea75`.

**The cause.** A site on a full line is heard through a standby, just as one whose direct link has died. The leader then sends its large orders again, and that commit raised the bound on those from 48 KiB to 2 MiB for coordinators that are close together.
With the old bound all 24 timings pass. Switching off either of that commit's other two repeats leaves 8 failing.

**The fix.** The leader already measures the most bytes that its line has carried within 250 ms. It now repeats no more than four times that, and never less than 48 KiB or more than 2 MiB.
A narrow line thus gets about the old bound.

**The cost.** A leader that has yet to see its line carry much repeats less. If its direct links die just then, its larger orders wait 1.4 s, as they did before `d8a325cc`.
This entry first said that fetching many names over a fast line proves enough. That was untrue: [the first storm after calm is late](small-storm-is-late-on-dead-links.md) on any line.

**The test.** The plan `repeated-orders-jam-a-narrow-line` now passes under all 24 timings, and so does the seed itself. `many_keys_fire_in_time_although_the_leader_is_cut_off_as_it_fetches_their_names` still passes.
