# After a second process has used a site's name, the site is doubted for longer than is promised

**Open.** The plans `believed-clone-is-doubted-too-long` and `forgotten-duplicate-is-doubted-again` are known failures.

**How it showed.** In the first plan a rule stays UNCERTAIN with `lost_input` for a window from when the site is believed again, which is 3 s after its clone stopped. In the second the store and the only
coordinator forget that a duplicate has gone, and the site is doubted for another window.

**Cause**, from reading. A leader cannot tell a process that has stopped from one that is cut off and still takes input. So `Identity::admit` dates the loss from when the process failed to answer
a probe, and not from when it was last heard.

**What was tried.** No fix. Dating the loss from the last report would allow SAFE over input that the other process took afterward. The plans had been blamed on the checker, but
[the guarantees](../docs/guarantees.md#when-an-answer-may-be-late) count the window from when the second process stops.
