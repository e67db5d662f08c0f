# A clone that ran just after a link was reset leaves its rules in doubt

**Open.** It is shrunk but not traced, and no fix has been tried. `1551cbac` has it too.

Found by a sweep of the simulator.

**How it shows.** In seed 950420239 a site's link to the leader is reset, and a clone of the site runs for the next 0.75 s. Its rules then stay UNCERTAIN with `lost_input` for 3 to 4.5 s more than a lease beyond any fault, which the checker calls wrong.
No SAFE or FIRING is untrue.

**The likely cause.** The leader may have believed the clone, and then rightly doubts its input for a window, as in [the doubt after a duplicate](bug-doubt-after-a-duplicate-lasts-too-long.md).

**The test.** The plan `brief-clone-after-a-reset-is-doubted-for-a-window` is marked as a known failure.
