# A site never recovers from a full Btrfs disk

**Fixed.** This covers `full_btrfs_wedges_site`, and a start on a full disk.

Found by the outside review of `010f926`.

**How it showed.** The site refused every batch and sealed nothing, though all of its log had left the window.

**The cause.** A segment was removed only after `state` said so. Where files are copied on write, overwriting `state` needs room, and so does the rewriting of the last frame at a start.

**The fix**, in `writer/room.rs`.

- When that save fails for lack of room, the segments go first. A crash between the two shows as a loss, which is the safe mistake.
- A seal that cannot be saved makes room too. Only a refused batch did, and a site that is not ready may be sent none.
- A start that cannot save `state` removes the segments whose names show that they are old. It goes on if the last frame cannot be rewritten.
- On Btrfs, `state` is marked not to be copied on write, so seals go on when there is nothing to remove. An existing file is replaced once for that.

On ZFS, a full disk with nothing to remove still stops the seals until there is room, and the site is missing meanwhile.

**The tests** are in `writer/tests/full_disk.rs`. **The cost** is one more save of `state` at a start. Btrfs keeps no checksums of such a file, but each of its pages has its own.
