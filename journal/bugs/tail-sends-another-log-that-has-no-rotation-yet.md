# `tail` sent a new `access.log.443`

**Fixed.** Such a name needs evidence that it is a rotation.

Found by a tester of the connectors, as `tail_sends_another_log_that_has_no_rotation_yet`.

**How it showed.** A second log was begun beside the first. At the next rotation the site had 400 lines for 200.

**The cause.** A number was taken for a port only once that file had rotations of its own.

**The fix.** A file whose number is 80 or more is read as a missed rotation only if rotations have counted up to it, or the log itself has been found under such a name.

**The test.** `another_log_whose_name_ends_in_a_port_is_not_sent_although_it_is_new`.

**The cost.** None was seen.
