# An edit of a setting put thousands of firing keys in doubt for a moment

**Open.** It was seen once, and has not been traced. No fix has been tried.

Found by the outside check in `checks/`.

**How it showed.** In `checks/storm.py` at da4692e5, 6,025 keys of one rule were firing when `coordinators_apart` was edited. No rule changed, and no node was away. The cores were nearly full.
All 12 sites had installed the edit within 0.7 s. About 1.9 s after the edit, every one of those keys became UNCERTAIN with `filling`, and then FIRING again. Both changes bear the same time, and reached the stream about half a second apart.
No poll saw the doubt, and no page resolved. That breaks [promises D3 and R1](../checks/promises.md).

**The cause** is not known. Neither of two records of that check at 1551cbac has it, so it may have come with a later fix, or only with the load. One more run at da4692e5, on cores of its own, did not have it.

**The test.** `python3 checks/storm.py NEW_FOLDER` makes that edit, and reports such a key as "FIRING when due". No test shows it every time.
