# One unfinished line of a container held back, and then lost, all later ones

**Fixed.** Parts of lines wait in the state.

Found by the outside review of ff81bee6, as `tail_holds_back_lines_behind_an_unfinished_one`.

**How it showed.** A piece on stderr held back 200 failures on stdout, and the rule stayed SAFE. After a rotation they were never sent. A line whose pieces a rotation parted was lost too.

**The cause.** A batch was one extent of one file, so it could end only where both streams had finished their lines.

**The fix.** The cursor always moves on. Unfinished pieces are saved with the place, and go with their last piece, from whichever file that comes. The half of a line that `copytruncate` leaves in the copy is carried in the same way. A renamed file's last line needs no newline if it is whole JSON.

**The test.** Those of `tail/tests/parts.rs`.

**The cost.** The state can hold up to 1 MiB of pieces. A piece that is never finished spoils the next line of its stream, which is counted as rejected.
