# A killed container's last piece spoiled the next one's first line

**Fixed.** Found by a tester of the connectors, as the case `container` of `leads`.

**How it showed.** The first good line after the restart was rejected. ff81bee6 counted it.

**Cause.** Pieces are joined across files, for the sake of rotations.

**Fix.** They are kept apart if the next line is a record alone, and is none when joined. The site counts the pieces as rejected.

**Test.** `the_last_piece_of_a_killed_container_spoils_no_line_of_the_next`.

**Cost.** None.
